package dedup

import (
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/bitmix"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// MinFilteredSegments is the number of segments with batches of one tick from which that tick gets a filter.
	MinFilteredSegments = 4
	// At maxBatchesPerWord, about 1 in 1,000 new batches passes a filter.
	maxBatchesPerWord  = 2
	filterBitsPerBatch = 6
	minFilterWords     = 16
)

// tickFilter is a Bloom filter of the content and ID hashes that are filed under one tick. A clock that is stuck in the future gives
// all batches of its gateway one tick, and without a filter each of them would search every segment.
type tickFilter struct {
	mutex sync.Mutex // Serializes extensions.
	state atomic.Pointer[filterState]
}

// filterState holds at least the batches of the log through lastIndex. A later state may share its words.
type filterState struct {
	words      []atomic.Uint64
	batchCount int
	lastIndex  topology.LogIndex
}

func (f *filterState) locateBits(content uint64) (word *atomic.Uint64, mask uint64) {
	hash := bitmix.Mix(content)
	for range filterBitsPerBatch {
		mask |= 1 << (hash & 63)
		hash >>= 6
	}
	return &f.words[content>>32*uint64(len(f.words))>>32], mask
}

func (f *filterState) addBatch(batch segment.Batch) {
	f.addHash(batch.Content)
	if batch.HasID {
		f.addHash(batch.ID)
	}
}

func (f *filterState) addHash(hash uint64) {
	if word, mask := f.locateBits(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.batchCount++
	}
}

func (f *filterState) mayContain(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}

// findExcludedIndex returns the log index through which the batch was certainly not applied, or 0.
// If recent lacks IDs, no other batch up to that index has the ID either.
func (f *filterState) findExcludedIndex(key row.BatchKey, recent *RecentTable) topology.LogIndex {
	if f == nil || f.mayContain(key.Content) || f.mayContain(key.ID) && recent.lacksRecentIDs() {
		return 0
	}
	return f.lastIndex
}

// lookUpFilter returns the cached filter of the key's tick, or nil.
func (x *Index) lookUpFilter(key row.BatchKey) *filterState {
	if filter, isCached := x.filters.Get(segment.NewBatch(key).Tick()); isCached {
		return filter.state.Load()
	}
	return nil
}

// extendFilter returns the filter of the key's tick, after adding the batches of segments to it.
func (x *Index) extendFilter(segments Segments, key row.BatchKey) (*filterState, error) {
	tick := segment.NewBatch(key).Tick()
	filter := x.filters.GetOrCreate(tick, 0, func() *tickFilter { return new(tickFilter) })
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	next := filterState{words: make([]atomic.Uint64, minFilterWords)}
	if previous := filter.state.Load(); previous != nil {
		next = *previous
	}
	// Beyond maxWordCount the filter stays correct, and only passes more batches.
	maxWordCount := int(x.budget.LimitBytes(memory.Caches) / 10 / 8)
	for next.lastIndex < segments.DurableIndex() {
		recordCount := 0
		for rank := range segments.Times().findSegments(key.MaxTimestamp, next.lastIndex) {
			err := segments.OpenSegment(rank).VisitBatches(tick, func(batch segment.Batch) {
				recordCount++
				next.addBatch(batch)
			})
			if err != nil {
				return nil, err
			}
		}
		next.lastIndex = segments.DurableIndex()
		if next.batchCount > maxBatchesPerWord*len(next.words) && len(next.words) < maxWordCount {
			// A crowded filter undercounts its batches.
			wordCount := 2 * max(next.batchCount, recordCount) / maxBatchesPerWord
			next = filterState{words: make([]atomic.Uint64, min(wordCount, maxWordCount))}
		}
	}
	filter.state.Store(&next)
	cache.Resize(x.filters, tick, filter, 8*int64(len(next.words)))
	return &next, nil
}
