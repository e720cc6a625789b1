// Package latest finds the latest reading of each field of a source, and caches those of recently queried sources. Without the
// cache, one slow or silent field makes each query decode all rows of its source back to that field's last reading.
//
// Writes never touch the cache. An entry records its log position, and the next query applies only the newer rows.
package latest

import (
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// maxIdleFlushes is the number of flushes that keep an entry current after its last query.
const maxIdleFlushes = 2

// isWideSelection reports whether a selection has so many of its source's fieldCount fields that an entry tracks them all.
func isWideSelection(selection catalog.Selection, fieldCount int) bool {
	return 4*len(selection.Fields) >= fieldCount
}

// Cache holds the entries of one shard. It is safe for concurrent use, and valid while the log only adds readings.
type Cache struct {
	blocks  *cache.Cache[row.SourceID, *block] // By source ID, divided by blockSources.
	flushed *cache.Cache[struct{}, *flushedRows]
}

// blockSources is the number of consecutive sources whose entries are cached together. Those of a farm are mostly consecutive.
const blockSources = 8

type block struct {
	entries    [blockSources]entry
	arrayBytes atomic.Int64
}

// recordGrowth charges the change of an entry's estimateBytes.
func (c Cache) recordGrowth(source row.SourceID, owner *block, growthBytes int64) {
	if growthBytes != 0 {
		cache.Resize(c.blocks, source/blockSources, owner, int64(unsafe.Sizeof(*owner))+owner.arrayBytes.Add(growthBytes))
	}
}

// NewCache returns an empty cache within budget.
func NewCache(budget *memory.Budget) Cache {
	return Cache{cache.New[row.SourceID, *block](budget, 1), cache.New[struct{}, *flushedRows](budget, 1)}
}

// copyRow updates the entry of selection.Source, which has fieldCount fields. If all fields of the source are selected and within times, it
// sets reader.pinned. Otherwise it appends the selected readings from times.Min on to the empty reader.result, where
// a reading after times.Max gets KindAbsent, and its field is added to NewerFields.
// copyRow reports false if the entry is newer than the reader's state.
func (c Cache) copyRow(reader *Reader, selection catalog.Selection, fieldCount int, times row.TimeRange) (bool, error) {
	source := selection.Source
	position := reader.state.LocateSource(source)
	if reader.lastBlock == nil || reader.lastBlockIndex != source/blockSources {
		reader.lastBlockIndex = source / blockSources
		reader.lastBlock = c.blocks.GetOrCreate(reader.lastBlockIndex, int64(unsafe.Sizeof(block{})), func() *block { return new(block) })
	}
	owner := reader.lastBlock
	current := &owner.entries[source%blockSources]
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.limit.IsAfter(position) || current.countFields() > 0 && current.floor > reader.readingsFloor {
		return false, nil
	}
	previousBytes := current.estimateBytes()
	current.limit = position
	isCurrent := current.tracksFields(selection.Fields, fieldCount)
	if isCurrent && current.position != position {
		isCurrent = current.applyNewRows(reader, source)
	}
	if !isCurrent {
		if err := current.searchLayers(reader, selection, max(fieldCount, current.countFields())); err != nil {
			c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
			return false, err
		}
	}
	current.position = position
	current.idleFlushCount = 0
	c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
	// The pin of a subset would keep the slots of all fields alive, which no query is charged for.
	if current.subset == nil && len(selection.Fields) == len(current.sortedFields) && current.isWithin(times) {
		current.pinReadings(&reader.pinned)
	} else {
		current.copyReadings(&reader.result, selection.Fields, times)
	}
	return true, nil
}

// advanceEntries updates the recently used entries whose position is in the memtable that starts at log index first.
func (c Cache) advanceEntries(reader *Reader, first topology.LogIndex) {
	for blockIndex, owner := range c.blocks.All() {
		for index := range owner.entries {
			current := &owner.entries[index]
			isLocked := current.mutex.TryLock()
			if !isLocked { // A query is updating it, and may be waiting for the disk.
				continue
			}
			if current.countFields() > 0 && current.idleFlushCount < maxIdleFlushes && current.position.First == first {
				c.advanceEntry(reader, blockIndex*blockSources+row.SourceID(index), owner)
			}
			current.mutex.Unlock()
		}
	}
}

func (c Cache) advanceEntry(reader *Reader, source row.SourceID, owner *block) {
	current := &owner.entries[source%blockSources]
	position := reader.state.LocateSource(source)
	if current.limit.IsAfter(position) || !current.tracksFields(nil, reader.state.Catalog.FieldCount(source)) {
		return
	}
	previousBytes := current.estimateBytes()
	current.limit = position
	current.idleFlushCount++
	isApplied := current.applyNewRows(reader, source)
	if isApplied {
		current.position = position
	}
	c.recordGrowth(source, owner, current.estimateBytes()-previousBytes)
}
