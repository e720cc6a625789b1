package dedup

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// State is what a store knows about a batch key.
type State uint8

const (
	// Absent means that the batch was not applied.
	Absent State = iota
	// Applied means that the batch was applied.
	Applied
	// Conflict means that the node recently applied the same ID with other content.
	Conflict
	// NeedsDisk means that only FindOnDisk can tell.
	NeedsDisk
	// Partial means that the batch was applied without the rows that FindOmittedRows returns.
	Partial
)

// Layers is what an Index needs of its store.
type Layers interface {
	// LockLayers returns the records of the memtables, oldest first, and the time index of the segments. The store
	// changes neither, and Records.Add is not called, until UnlockLayers.
	LockLayers() (memtables []*Records, times TimeIndex)
	UnlockLayers()
	// PinSegments returns the current segments. The caller must release them.
	PinSegments() Segments
}

// Segments is a fixed list of a store's segments, which one goroutine reads.
type Segments interface {
	Times() TimeIndex
	// DurableIndex returns the index through which the segments cover the log.
	DurableIndex() topology.LogIndex
	// OpenSegment returns a reader of the segment with a rank of Times.
	OpenSegment(rank int) *segment.Reader
	Release()
}

// Index answers whether one store has applied a batch. It is safe for concurrent use.
type Index struct {
	layers  Layers
	recent  *RecentTable
	budget  *memory.Budget
	filters *cache.Cache[int64, *tickFilter] // By tick.
}

// NewIndex returns the index of a store. Its Bloom filters are cached within budget.
func NewIndex(layers Layers, recent *RecentTable, budget *memory.Budget) *Index {
	return &Index{layers: layers, recent: recent, budget: budget, filters: cache.New[int64, *tickFilter](budget, 1)}
}

// Find looks key up in memory. checkedThrough is 0, or the log index up to which FindOnDisk found nothing.
func (x *Index) Find(key row.BatchKey, checkedThrough topology.LogIndex) State {
	memtables, times := x.layers.LockLayers()
	defer x.layers.UnlockLayers()
	recent := x.recent.lookup(key)
	for _, records := range slices.Backward(memtables) {
		if records.contains(key, recent) {
			return records.findState(key, recent)
		}
	}
	if times.mayHold(key, recent, checkedThrough) && times.mayHold(key, recent, max(checkedThrough, x.lookUpFilter(key).findExcludedIndex(key, x.recent))) {
		return NeedsDisk
	}
	if recent.conflict || slices.ContainsFunc(memtables, func(records *Records) bool { return records.containsDroppedID(key, recent) }) && x.recent.lacksRecentIDs() {
		return Conflict
	}
	return Absent
}

// FindOnDisk looks key up in the segments, which cover the log through checkedThrough. Conflict implies that they lack key.
func (x *Index) FindOnDisk(key row.BatchKey) (state State, checkedThrough topology.LogIndex, err error) {
	segments := x.layers.PinSegments()
	defer segments.Release()
	var ranks []int
	for rank := range segments.Times().findSegments(key.MaxTimestamp, 0) {
		ranks = append(ranks, rank)
	}
	if len(ranks) >= MinFilteredSegments {
		filter, err := x.extendFilter(segments, key)
		if err != nil {
			return Absent, 0, err
		}
		if excludedIndex := filter.findExcludedIndex(key, x.recent); excludedIndex > 0 {
			return Absent, excludedIndex, nil
		}
	}
	for i := 0; i < len(ranks) && state == Absent && err == nil; i++ {
		state, err = findSegmentBatch(segments.OpenSegment(ranks[i]), key)
	}
	searchesID := state == Absent && x.recent.lacksRecentIDs()
	for i := 0; searchesID && i < len(ranks) && state == Absent && err == nil; i++ {
		var isReused bool
		if isReused, err = segments.OpenSegment(ranks[i]).HasBatchID(key); isReused {
			state = Conflict
		}
	}
	return state, segments.DurableIndex(), err
}

// findSegmentBatch returns Absent, Applied or Partial.
func findSegmentBatch(reader *segment.Reader, key row.BatchKey) (State, error) {
	isFound, err := reader.HasBatch(key)
	if !isFound {
		return Absent, err
	}
	isPartial, err := reader.HasBatch(deriveOmissionKey(key, partialFingerprint))
	if isPartial {
		return Partial, err
	}
	return Applied, err
}
