package query

import "github.com/juniper-grid/sensorlog/internal/store"

// minPrefetchedSources is the number of sources from which overlapping their cache misses repays a second pass.
const minPrefetchedSources = 4

// prefetchSources runs before the source with the given index in task. Unless that has been prefetched, it takes it and the next ones.
func (w *worker) prefetchSources(task *shardTask, index int) {
	switch {
	case w.plan.operation == operationLatest:
		w.prefetchLatest(task, index)
	case w.aggregator != nil && index%store.PrefetchSources == 0 && len(task.selections)-index >= minPrefetchedSources:
		var prefetcher store.Prefetcher
		for _, selection := range task.selections[index:min(len(task.selections), index+store.PrefetchSources)] {
			if len(selection.Fields) == 1 {
				prefetcher.AddSource(task.snapshot, selection)
			}
		}
		prefetcher.PrefetchWindows()
	}
}

// prefetchLatest continues into the tasks that no worker has taken, since a farm has only a few sources in each shard.
func (w *worker) prefetchLatest(task *shardTask, index int) {
	if w.prefetchedCount--; w.prefetchedCount > 0 {
		return
	}
	var prefetcher store.Prefetcher
	w.taskMutex.Lock() // Keeps the snapshots of those tasks.
	defer w.taskMutex.Unlock()
	w.prefetchedCount = 0
	for next := w.nextTask; ; task, index, next = &w.tasks[next], 0, next+1 {
		for ; index < len(task.selections) && !prefetcher.IsFull(); index++ {
			prefetcher.AddSource(task.snapshot, task.selections[index])
			w.prefetchedCount++
		}
		if prefetcher.IsFull() || next == len(w.tasks) {
			break
		}
	}
	if w.prefetchedCount >= minPrefetchedSources {
		prefetcher.PrefetchLatest()
	}
}
