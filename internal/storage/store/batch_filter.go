package store

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// batchTimeIndex finds the segments that may hold a batch. It ascends by times.Min, so the ranges of a
// clock that is ahead do not lengthen the search for the present.
type batchTimeIndex []batchTimes

type batchTimes struct {
	times row.TimeRange
	// greatestMax is the greatest times.Max up to this element.
	greatestMax int64
	rank        int
	lastIndex   topology.LogIndex // Of the segment.
}

func newBatchTimeIndex(segments []*storedSegment) (index batchTimeIndex) {
	for rank, stored := range segments {
		for _, times := range stored.BatchTimes {
			index = append(index, batchTimes{times: times, rank: rank, lastIndex: stored.Last.Index})
		}
	}
	slices.SortStableFunc(index, func(left, right batchTimes) int { return cmp.Compare(left.times.Min, right.times.Min) })
	greatestMax := int64(math.MinInt64)
	for i := range index {
		greatestMax = max(greatestMax, index[i].times.Max)
		index[i].greatestMax = greatestMax
	}
	return index
}

// findRanks yields the ranks of the segments that end after afterIndex and may hold a batch of timestamp, about newest first.
func (x batchTimeIndex) findRanks(timestamp int64, afterIndex topology.LogIndex) iter.Seq[int] {
	return func(yield func(int) bool) {
		end := sort.Search(len(x), func(i int) bool { return x[i].times.Min > timestamp })
		for i := end - 1; i >= 0 && x[i].greatestMax >= timestamp; i-- {
			if x[i].lastIndex > afterIndex && x[i].times.Max >= timestamp && !yield(x[i].rank) {
				return
			}
		}
	}
}

const (
	// minFilteredSegments is the number of segments with batches of one tick from which that tick gets a filter.
	minFilteredSegments = 4
	// At maxBatchesPerWord, about 1 in 1,000 new batches passes a filter.
	maxBatchesPerWord  = 2
	filterBitsPerBatch = 6
	minFilterWords     = 16
)

// tickFilter is a Bloom filter of the batches that are filed under one tick. A clock that is stuck in the future gives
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
	hash := mixBits(content)
	for range filterBitsPerBatch {
		mask |= 1 << (hash & 63)
		hash >>= 6
	}
	return &f.words[content>>32*uint64(len(f.words))>>32], mask
}

func (f *filterState) addBatch(batch segment.Batch) {
	if word, mask := f.locateBits(batch.Content); word.Load()&mask != mask {
		word.Or(mask)
		f.batchCount++
	}
}

// findExcludedIndex returns the log index through which the batch was certainly not applied, or 0.
func (f *filterState) findExcludedIndex(key row.BatchKey) topology.LogIndex {
	if f == nil {
		return 0
	}
	if word, mask := f.locateBits(key.Content); word.Load()&mask == mask {
		return 0
	}
	return f.lastIndex
}

// lookUpFilter returns the cached filter of the key's tick, or nil.
func (s *Store) lookUpFilter(key row.BatchKey) *filterState {
	if filter, isCached := s.batchFilters.Get(segment.NewBatch(key).Tick()); isCached {
		return filter.state.Load()
	}
	return nil
}

// extendFilter returns the filter of the key's tick, after adding the batches of the reader's segments to it.
func (s *Store) extendFilter(reader *Reader, key row.BatchKey) (*filterState, error) {
	tick := segment.NewBatch(key).Tick()
	current := reader.snapshot.version
	filter := s.batchFilters.GetOrCreate(tick, 0, func() *tickFilter { return new(tickFilter) })
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	next := filterState{words: make([]atomic.Uint64, minFilterWords)}
	if previous := filter.state.Load(); previous != nil {
		next = *previous
	}
	// Beyond maxWordCount the filter stays correct, and only passes more batches.
	maxWordCount := int(s.shared.Memory().LimitBytes(memory.Caches) / 10 / 8)
	for next.lastIndex < current.durable.Index {
		recordCount := 0
		for rank := range current.batchTimes.findRanks(key.MaxTimestamp, next.lastIndex) {
			err := reader.openSegment(rank).VisitBatches(tick, func(batch segment.Batch) {
				recordCount++
				next.addBatch(batch)
			})
			if err != nil {
				return nil, err
			}
		}
		next.lastIndex = current.durable.Index
		if next.batchCount > maxBatchesPerWord*len(next.words) && len(next.words) < maxWordCount {
			// A crowded filter undercounts its batches.
			wordCount := 2 * max(next.batchCount, recordCount) / maxBatchesPerWord
			next = filterState{words: make([]atomic.Uint64, min(wordCount, maxWordCount))}
		}
	}
	filter.state.Store(&next)
	cache.Resize(s.batchFilters, tick, filter, 8*int64(len(next.words)))
	return &next, nil
}
