// Package latest caches the latest readings of the fields of a shard's recently queried sources. Without it, one
// slow or silent field makes each query decode all rows of its source back to that field's last reading.
//
// Writes never touch the cache. An entry records its log position, and the next query applies only the newer rows.
package latest

import (
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// maxIdleFlushes is the number of flushes that keep an entry current after its last query.
const maxIdleFlushes = 2

// IsWide reports whether a selection has so many of its source's fieldCount fields that an entry tracks them all.
func IsWide(selection catalog.Selection, fieldCount int) bool {
	return 4*len(selection.Fields) >= fieldCount
}

// LogPosition is a position between two rows of a shard's log. The zero value is the start of the log.
type LogPosition[Position any] interface {
	comparable
	IsAfter(other Position) bool
}

// Snapshot is the state of a shard from which a Cache updates its entries.
type Snapshot[Position any] interface {
	Catalog() *catalog.Catalog
	// ReadingsFloor returns the least timestamp that retention keeps.
	ReadingsFloor() int64
	// LocateSource returns a position after the source's rows. It changes only with a new row or a new memtable.
	LocateSource(source row.SourceID) Position
	// ListRows returns the source's rows after a position, in log order. It reports false unless they are few and all
	// in memtables. With skipsOlder, it may omit a row that a later one equals or exceeds in timestamp.
	// The result is valid until the next call.
	ListRows(source row.SourceID, after Position, skipsOlder bool) ([]row.Row, bool)
	// SearchLayers lays the source's readings after a position over those of the selected fields in readings,
	// which must have an element for each. The other fields become absent.
	SearchLayers(selection catalog.Selection, after Position, readings *Readings) error
}

// Cache holds the entries of one shard. It is safe for concurrent use, and valid while the log only adds readings.
type Cache[Position LogPosition[Position]] struct {
	blocks *cache.Cache[row.SourceID, *block[Position]] // By source ID, divided by blockSources.
}

// blockSources is the number of consecutive sources whose entries are cached together. Those of a farm are mostly consecutive.
const blockSources = 8

type block[Position any] struct {
	entries    [blockSources]entry[Position]
	arrayBytes atomic.Int64
}

// recordGrowth charges the change of an entry's estimateBytes.
func (c Cache[Position]) recordGrowth(source row.SourceID, owner *block[Position], growthBytes int64) {
	if growthBytes != 0 {
		cache.Resize(c.blocks, source/blockSources, owner, int64(unsafe.Sizeof(*owner))+owner.arrayBytes.Add(growthBytes))
	}
}

// Prefetch starts to load the entry of source into the processor's cache.
func (c Cache[Position]) Prefetch(source row.SourceID) {
	owner, isFound := c.blocks.Get(source / blockSources)
	if !isFound {
		return
	}
	index := source % blockSources
	if index+1 < blockSources {
		prefetch.Bytes(unsafe.Pointer(&owner.entries[index+1]), int(unsafe.Sizeof(owner.entries[0])))
	}
	current := &owner.entries[index]
	isLocked := current.mutex.TryLock()
	if isLocked {
		current.prefetchArrays()
		current.mutex.Unlock()
	}
}

// NewCache returns an empty cache within budget.
func NewCache[Position LogPosition[Position]](budget *memory.Budget) Cache[Position] {
	return Cache[Position]{cache.New[row.SourceID, *block[Position]](budget, 1)}
}

// CopyRow updates the entry of selection.Source, which has fieldCount fields, and appends the selected readings from
// times.Min on to the empty dst. A reading after times.Max gets KindAbsent, and its field is added to dst.NewerFields.
// CopyRow reports false if the entry is newer than snapshot.
func (c Cache[Position]) CopyRow(dst *Row, snapshot Snapshot[Position], selection catalog.Selection, fieldCount int, times row.TimeRange) (bool, error) {
	source := selection.Source
	position := snapshot.LocateSource(source)
	owner := c.blocks.GetOrCreate(source/blockSources, int64(unsafe.Sizeof(block[Position]{})), func() *block[Position] { return new(block[Position]) })
	current := &owner.entries[source%blockSources]
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.limit.IsAfter(position) || current.countFields() > 0 && current.floor > snapshot.ReadingsFloor() {
		return false, nil
	}
	previousBytes := current.estimateBytes()
	current.limit = position
	isCurrent := current.tracksFields(selection.Fields, fieldCount)
	if isCurrent && current.position != position {
		isCurrent = current.applyNewRows(snapshot, source)
	}
	if !isCurrent {
		if err := current.searchLayers(snapshot, selection, max(fieldCount, current.countFields())); err != nil {
			c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
			return false, err
		}
	}
	current.position = position
	current.idleFlushCount = 0
	c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
	current.copyReadings(dst, selection.Fields, times)
	return true, nil
}

// AdvanceEntries updates the recently used entries whose position is in a memtable that is about to be dropped.
func (c Cache[Position]) AdvanceEntries(snapshot Snapshot[Position], isInMemtable func(Position) bool) {
	for blockIndex, owner := range c.blocks.All() {
		for index := range owner.entries {
			current := &owner.entries[index]
			isLocked := current.mutex.TryLock()
			if !isLocked { // A query is updating it, and may be waiting for the disk.
				continue
			}
			if current.countFields() > 0 && current.idleFlushCount < maxIdleFlushes && isInMemtable(current.position) {
				c.advanceEntry(snapshot, blockIndex*blockSources+row.SourceID(index), owner)
			}
			current.mutex.Unlock()
		}
	}
}

func (c Cache[Position]) advanceEntry(snapshot Snapshot[Position], source row.SourceID, owner *block[Position]) {
	current := &owner.entries[source%blockSources]
	position := snapshot.LocateSource(source)
	if current.limit.IsAfter(position) || !current.tracksFields(nil, snapshot.Catalog().FieldCount(source)) {
		return
	}
	previousBytes := current.estimateBytes()
	current.limit = position
	current.idleFlushCount++
	isApplied := current.applyNewRows(snapshot, source)
	if isApplied {
		current.position = position
	}
	c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
}
