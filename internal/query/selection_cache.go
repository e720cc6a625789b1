package query

import (
	"encoding/binary"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cache"
	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
)

const (
	// maxRetainedSelections and maxRetainedFields bound what an execution remembers in order to search each catalog only once.
	maxRetainedSelections = 16384
	maxRetainedFields     = 16384
)

// matchedSeries is what some selectors match in a list of shards. It is immutable once cached.
type matchedSeries struct {
	shards      []shardMatch
	seriesCount int
	sizeBytes   int64
}

type shardMatch struct {
	version     catalogVersion
	seriesCount int
	selections  []catalog.Selection // Nil if they were too many to retain.
}

func (m *shardMatch) holdsSelections(version catalogVersion) bool {
	return m.version == version && (m.selections != nil || m.seriesCount == 0)
}

// catalogVersion identifies a store and the definitions of its catalog, which only grow.
type catalogVersion struct {
	generation  uint64
	seriesCount int
}

func readCatalogVersion(snapshot *store.Snapshot) catalogVersion {
	return catalogVersion{snapshot.Revision().Generation, snapshot.Catalog().SeriesCount()}
}

// selectionCache holds the matches of recent queries over several shards, by their selectors.
type selectionCache = cache.Cache[string, *matchedSeries]

// isCurrent reports whether m, which may be nil, is of the tasks' catalogs.
func (m *matchedSeries) isCurrent(tasks []shardTask) bool {
	for index := range tasks {
		if m == nil || m.shards[index].version != readCatalogVersion(tasks[index].snapshot) {
			return false
		}
	}
	return true
}

// matchSeries returns the query's series in the shard of each task.
func (e *execution) matchSeries(w *worker) (*matchedSeries, error) {
	if len(e.tasks) <= 1 {
		return e.searchCatalogs(w, nil)
	}
	key := appendSelectors(binary.AppendUvarint(make([]byte, 0, 256), uint64(len(e.tasks))), e.plan.Selectors)
	cached, _ := e.service.selections.Get(string(key))
	if cached.isCurrent(e.tasks) {
		return cached, e.plan.checkSeriesCount(cached.seriesCount)
	}
	matched, err := e.searchCatalogs(w, cached)
	if err == nil {
		e.service.selections.Put(string(key), matched, matched.sizeBytes+int64(len(key)))
	}
	return matched, err
}

// searchCatalogs copies from previous, unless that is nil, the shards whose catalogs have not changed.
func (e *execution) searchCatalogs(w *worker, previous *matchedSeries) (matched *matchedSeries, err error) {
	defer w.close(&err)
	if err = w.pacer.resume(w.ctx); err != nil {
		return nil, err
	}
	matched = &matchedSeries{shards: make([]shardMatch, len(e.tasks))}
	var selections []catalog.Selection
	var fields []row.FieldIndex
	for index, task := range e.tasks {
		shard, start, isRetained := &matched.shards[index], len(selections), true
		shard.version = readCatalogVersion(task.snapshot) // Before the search, which may see later definitions.
		addSelection := func(selection catalog.Selection) error {
			if isRetained = isRetained && len(selections) < maxRetainedSelections && len(fields) < maxRetainedFields; isRetained {
				selections = append(selections, selection.Retain(&fields))
			}
			shard.seriesCount += len(selection.Fields)
			return e.plan.checkSeriesCount(matched.seriesCount + shard.seriesCount)
		}
		if previous == nil || !previous.shards[index].holdsSelections(shard.version) {
			err = w.selectSources(task.snapshot.Catalog(), addSelection)
		} else {
			for reused := previous.shards[index].selections; len(reused) > 0 && err == nil; reused = reused[1:] {
				err = addSelection(reused[0])
			}
		}
		if err != nil {
			return nil, err
		}
		if matched.seriesCount += shard.seriesCount; isRetained {
			shard.selections = selections[start:]
		} else {
			selections = selections[:start]
		}
	}
	offset := 0
	for index := range matched.shards { // Drops the arrays that append has outgrown.
		if shard := &matched.shards[index]; shard.selections != nil {
			shard.selections, offset = selections[offset:offset+len(shard.selections)], offset+len(shard.selections)
		}
	}
	// The outgrown arrays of fields remain, and sum to at most four times the last.
	const entryBytes, fieldBytes = 128, 5 * 4
	matched.sizeBytes = int64(entryBytes + len(e.tasks)*int(unsafe.Sizeof(shardMatch{})) +
		cap(selections)*int(unsafe.Sizeof(catalog.Selection{})) + cap(fields)*fieldBytes)
	return matched, nil
}
