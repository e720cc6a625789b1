package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// seriesOverheadBytes is the memory that a series needs outside the catalog: its encoded definition during a start or a merge.
const seriesOverheadBytes = 8

// catalogState belongs to whoever modifies or replaces Store.catalog. Its mutex is never held during I/O.
type catalogState struct {
	mutex sync.Mutex
	// dropIndex is 0, or the log index of the last drop whose definitions are still in memory.
	dropIndex    topology.LogIndex
	chargedBytes int64
	isClosed     bool
	lastStep     *definitionStep
}

// Catalog returns the current catalog. A later deletion replaces it.
func (s *Store) Catalog() *catalog.Catalog { return s.catalog.Load() }

// dropSeries returns the catalog without dropped, for the caller to publish. It requires catalogState.mutex.
func (s *Store) dropSeries(index topology.LogIndex, dropped series.Set) *catalog.Catalog {
	if len(dropped) == 0 {
		return s.catalog.Load()
	}
	s.setDropIndex(max(s.catalogState.dropIndex, index))
	return s.catalog.Load().Drop(dropped)
}

// setDropIndex requires catalogState.mutex.
func (s *Store) setDropIndex(index topology.LogIndex) {
	s.shared.freeingCatalogCount.Add(int64(min(index, 1)) - int64(min(s.catalogState.dropIndex, 1)))
	s.catalogState.dropIndex = index
}

// IsFreeingCatalogs reports whether CatalogMemory includes dropped series, which the next flushes free.
func (s *Shared) IsFreeingCatalogs() bool { return s.freeingCatalogCount.Load() > 0 }

// chargeCatalog accounts for the current size of the catalog. It requires catalogState.mutex.
func (s *Store) chargeCatalog() {
	var sizeBytes int64
	if names := s.catalog.Load(); !s.catalogState.isClosed {
		sizeBytes = names.SizeBytes() + seriesOverheadBytes*int64(names.SeriesCount())
	}
	growthBytes := sizeBytes - s.catalogState.chargedBytes
	s.catalogState.chargedBytes = sizeBytes
	s.shared.catalogBytes.Add(growthBytes)
	s.shared.Memory().ForceCharge(memory.Series, growthBytes)
}

// compactCatalog frees dropped definitions, once no memtable can need them for its segment. It requires flushMutex.
func (s *Store) compactCatalog() {
	state := &s.catalogState
	state.mutex.Lock()
	dropIndex, original := state.dropIndex, s.catalog.Load()
	state.mutex.Unlock()
	s.mutex.Lock()
	firstUnflushedIndex := s.findOldestMemtable().First
	s.mutex.Unlock()
	if dropIndex == 0 || dropIndex >= firstUnflushedIndex {
		return
	}
	compaction := original.BeginCompaction()

	state.mutex.Lock()
	defer state.mutex.Unlock()
	s.catalog.Store(compaction.Finish(s.catalog.Load()))
	s.chargeCatalog()
	if state.dropIndex == dropIndex {
		s.setDropIndex(0)
	}
}

// findOldestMemtable requires Store.mutex.
func (s *Store) findOldestMemtable() *memtable.Table {
	if len(s.frozen) > 0 {
		return s.frozen[0]
	}
	return s.active
}

// recentBatchesDivisor is the ratio of the memory class Series to the part that recent batch IDs may use.
const recentBatchesDivisor = 5

// CatalogMemory returns what the catalogs of the node hold, and the size at which new series are refused.
func (s *Shared) CatalogMemory() (usedBytes, limitBytes int64) {
	limitBytes = s.Memory().LimitBytes(memory.Series)
	return s.catalogBytes.Load(), limitBytes - limitBytes/recentBatchesDivisor
}

// hasSpareIDs reports whether a catalog is far from exhausting its 31-bit source IDs and 32-bit series numbers.
// The margin exceeds what the unapplied entries of a log can define.
func hasSpareIDs(mark catalog.Mark) bool {
	const margin = 1 << 28
	return mark.Sources < math.MaxInt32-margin && mark.Series < math.MaxUint32-margin
}

var errLaterInstall = errors.New("a segment has defined further series since the snapshot was taken")

// definitionStep is one extension of the catalog. Steps form a list under catalogState.mutex, of which each
// snapshot retains the part that follows it.
type definitionStep struct {
	fields []series.Range
	// isInstall means that a received segment has defined series that fields does not list.
	isInstall bool
	next      *definitionStep
}

// addDefinitionStep requires catalogState.mutex.
func (s *Store) addDefinitionStep(step *definitionStep) {
	s.catalogState.lastStep.next = step
	s.catalogState.lastStep = step
}

// FindLaterSeries returns the series that Catalog has defined so far, and that did not exist at the snapshot's index.
// Without it, they look like series whose readings have all expired. It requires a result of Store.Snapshot.
func (s *Snapshot) FindLaterSeries() (later series.Set, err error) {
	var ranges []series.Range
	s.store.catalogState.mutex.Lock()
	for step := s.definitionStep.next; step != nil; step = step.next {
		ranges = append(ranges, step.fields...)
		if step.isInstall {
			err = errLaterInstall
		}
	}
	s.store.catalogState.mutex.Unlock()
	slices.SortFunc(ranges, func(left, right series.Range) int { return cmp.Compare(left.First, right.First) })
	for _, added := range ranges {
		later = later.Add(added)
	}
	return later, err
}
