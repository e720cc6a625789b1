package aggregate

import "slices"

// minDenseCount is the least number of readings for which a sketchHalf allocates counts.
const minDenseCount = 8

// sketchHalf counts the magnitudes of the readings of one sign by key. It takes at most 32 bytes per reading, and 20 per key from
// minKey to maxKey. Adding a reading takes constant amortized time.
type sketchHalf struct {
	count          uint64
	minKey, maxKey int // Valid if count is positive.
	// counts[i] belongs to the key firstKey+i. otherKeys has the key of each reading outside that range, in any order.
	firstKey  int
	counts    []uint64
	otherKeys []int32
}

func (h *sketchHalf) addKey(key int, count uint64) {
	if h.count == 0 && h.counts == nil {
		h.minKey, h.maxKey = key, key
	}
	h.minKey, h.maxKey, h.count = min(h.minKey, key), max(h.maxKey, key), h.count+count
	if uint(key-h.firstKey) >= uint(len(h.counts)) {
		// A malformed sketch can make h.count overflow.
		if max(h.count, count) < uint64(max(minDenseCount, (h.maxKey-h.minKey)/2+1)) {
			for range count {
				h.otherKeys = append(h.otherKeys, int32(key))
			}
			return
		}
		h.growCounts()
	}
	h.counts[key-h.firstKey] += count
}

// growCounts extends counts over all keys, with a margin of half their range on both sides.
func (h *sketchHalf) growCounts() {
	keyCount := h.maxKey - h.minKey + 1
	firstKey, counts := h.minKey-keyCount/2, make([]uint64, 2*keyCount)
	if len(h.counts) > 0 {
		copy(counts[h.firstKey-firstKey:], h.counts)
	}
	for _, other := range h.otherKeys {
		counts[int(other)-firstKey]++
	}
	h.firstKey, h.counts, h.otherKeys = firstKey, counts, nil
}

func (h *sketchHalf) mergeHalf(other *sketchHalf) {
	for index, count := range other.counts {
		if count > 0 {
			h.addKey(other.firstKey+index, count)
		}
	}
	for _, key := range other.otherKeys {
		h.addKey(int(key), 1)
	}
}

// visitBins yields the ascending keys that have readings, with their counts.
func (h *sketchHalf) visitBins(yield func(key int, count uint64) bool) {
	slices.Sort(h.otherKeys)
	visitKeys := func(keys []int32) bool {
		for start, end := 0, 0; start < len(keys); start = end {
			for end < len(keys) && keys[end] == keys[start] {
				end++
			}
			if !yield(int(keys[start]), uint64(end-start)) {
				return false
			}
		}
		return true
	}
	lowerCount, _ := slices.BinarySearch(h.otherKeys, int32(h.firstKey))
	if !visitKeys(h.otherKeys[:lowerCount]) {
		return
	}
	for index, count := range h.counts {
		if count > 0 && !yield(h.firstKey+index, count) {
			return
		}
	}
	visitKeys(h.otherKeys[lowerCount:])
}

// findKey returns the key of the magnitude that has smallerCount others before it.
func (h *sketchHalf) findKey(smallerCount uint64) int {
	for key, count := range h.visitBins {
		if smallerCount < count {
			return key
		}
		smallerCount -= count
	}
	return h.maxKey
}
