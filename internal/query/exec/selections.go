package exec

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

// maxRetainedSelections bounds the sources, and their fields, that an execution remembers in order to search each catalog only once.
const maxRetainedSelections = 16384

// catalogVersion identifies a store and the definitions of its catalog, which only grow.
type catalogVersion struct {
	generation  uint64
	seriesCount int
	mark        catalog.Mark
}

// readCatalogVersion returns a version whose definitions are all visible, since the catalog counts them last.
func readCatalogVersion(snapshot *store.Snapshot) catalogVersion {
	return catalogVersion{snapshot.Revision().Generation, snapshot.Catalog().SeriesCount(), snapshot.Catalog().Mark()}
}

// minCachedSelections is the number of sources from which a lookup in the selectionCache is clearly cheaper than a search.
const minCachedSelections = 16

// selectionCache holds the results of recent searches of each shard's catalog, which dashboards repeat.
type selectionCache = cache.Cache[selectionKey, cachedSelections]

type selectionKey struct {
	generation uint64 // It identifies the shard too.
	selectors  string // From plan.AppendSelectors.
}

// cachedSelections is immutable, and valid while the catalog has its version.
type cachedSelections struct {
	version     catalogVersion
	selections  []catalog.Selection
	seriesCount int
}

// cacheSelections stores a copy of the selections of task.
func cacheSelections(dst *selectionCache, key selectionKey, task *shardTask, seriesCount int) {
	var fields []row.FieldIndex
	selections := make([]catalog.Selection, len(task.selections))
	for index, selection := range task.selections {
		selections[index] = selection.Retain(&fields)
	}
	// Earlier selections refer to the arrays that fields has outgrown, which are at most four times its size in all.
	sizeBytes := len(key.selectors) + len(selections)*int(unsafe.Sizeof(selections[0])) + 5*cap(fields)*int(unsafe.Sizeof(fields[0]))
	dst.Put(key, cachedSelections{task.version, selections, seriesCount}, int64(sizeBytes))
}

// selectionList retains the selections of some shards, up to maxRetainedSelections.
type selectionList struct {
	selections []catalog.Selection
	fields     []row.FieldIndex
}

var selectionListPool = sync.Pool{New: func() any { return new(selectionList) }}

// release ends the use of all selections that the list has set.
func (l *selectionList) release() {
	l.selections = l.selections[:0]
	l.fields = l.fields[:0]
	selectionListPool.Put(l)
}

// searchCatalog counts the matching series of a task, up to maxCount + 1. It sets the task's selections if they fit.
func (l *selectionList) searchCatalog(w *worker, task *shardTask, maxCount int) (seriesCount int, err error) {
	task.version = readCatalogVersion(task.snapshot) // Before the search, which may see later definitions.
	key := selectionKey{task.version.generation, w.encodedSelectors}
	if cached, isFound := w.executor.selections.Get(key); isFound && cached.version == task.version && cached.seriesCount <= maxCount {
		task.selections = cached.selections
		return cached.seriesCount, w.charge(seriesCost)
	}
	first := len(l.selections)
	isRetained := true
	err = task.snapshot.Catalog().SelectWithBudget(w.plan.Selectors, w.charge, func(selection catalog.Selection) bool {
		isRetained = isRetained && len(l.selections) < maxRetainedSelections && len(l.fields) < maxRetainedSelections
		if isRetained {
			l.selections = append(l.selections, selection.Retain(&l.fields))
		}
		seriesCount += len(selection.Fields)
		return seriesCount <= maxCount
	})
	if err != nil {
		return 0, err
	}
	if isRetained && seriesCount <= maxCount {
		task.selections = slices.Clip(l.selections[first:])
		if len(task.selections) >= minCachedSelections {
			cacheSelections(w.executor.selections, key, task, seriesCount)
		}
	} else {
		l.selections = l.selections[:first]
	}
	return seriesCount, w.charge(seriesCost + task.snapshot.Catalog().SourceCount()/8)
}

// countSeries counts the matching series, so that the series limit refuses a
// query before its first byte. It drops the snapshots that have none.
func (e *execution) countSeries(w *worker, list *selectionList) (total int, err error) {
	if e.plan.Range.Min > e.plan.Range.Max {
		e.releaseSnapshots()
	}
	if e.plan.Operation >= plan.OperationSeries {
		return 0, nil
	}
	defer w.close(&err)
	if err = w.pacer.Resume(w.ctx); err != nil {
		return 0, err
	}
	for index := range e.tasks {
		task := &e.tasks[index]
		seriesCount, err := list.searchCatalog(w, task, e.plan.MaxSeries-total)
		if err != nil {
			return 0, err
		}
		total += seriesCount
		if err := e.plan.CheckSeriesCount(total); err != nil {
			return 0, err
		}
		if seriesCount == 0 {
			task.snapshot.Release()
			task.snapshot = nil
		}
	}
	e.tasks = slices.DeleteFunc(e.tasks, func(task shardTask) bool { return task.snapshot == nil })
	return total, nil
}
