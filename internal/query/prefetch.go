package query

import "github.com/juniper-grid/sensorlog/internal/store"

// minPrefetchedSources is the number of sources from which overlapping their cache misses repays a second pass.
const minPrefetchedSources = 4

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
