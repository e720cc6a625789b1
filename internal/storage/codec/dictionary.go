package codec

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// minDictionaryBits is the size per value below which a dictionary is not tried.
	minDictionaryBits  = 5
	minDictionaryCount = 64
	// maxProbeCount bounds the work per value when many hashes collide.
	maxProbeCount = 32
	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// resetHashSlots returns an empty open-addressing table for count entries. A slot
// holds an entry's index plus one, and the length is a power of two.
func (e *Encoder) resetHashSlots(count int) []uint16 {
	e.hashSlots, _ = extendSlice(e.hashSlots[:0], 2<<bits.Len(uint(count)))
	clear(e.hashSlots)
	return e.hashSlots
}

// findSlot returns the slot of the entry that isEqual accepts, or else an empty
// slot. After maxProbeCount collisions it evicts an entry, so that callers may
// list an entry twice.
func findSlot(slots []uint16, hash uint64, isEqual func(entryIndex int) bool) *uint16 {
	for probe := uint64(0); ; probe++ {
		slot := &slots[(hash+probe)&uint64(len(slots)-1)]
		if probe == maxProbeCount {
			*slot = 0
		}
		if *slot == 0 || isEqual(int(*slot-1)) {
			return slot
		}
	}
}

// replaceWithDictionary replaces the encoding of values at dst[start:] with their
// sorted distinct values and ranks, if that is shorter. It is for sensors whose
// steps are not a whole number of the last printed digit, and for status codes.
func (e *Encoder) replaceWithDictionary(dst []byte, start int, values []uint64) []byte {
	if len(values) < minDictionaryCount || 8*(len(dst)-start) < minDictionaryBits*len(values) || !hasExcessRepetitions(values) {
		return dst
	}
	maxEntryCount := len(values) / 2
	slots := e.resetHashSlots(maxEntryCount)
	entries, ranks := e.arena.words.allocate(maxEntryCount)[:0], e.arena.words.allocate(len(values))
	least := int64(values[0])
	greatest := int64(values[0])
	for index, value := range values {
		high, low := bits.Mul64(value, hashMultiplier)
		slot := findSlot(slots, (high^low)>>32, func(entryIndex int) bool { return entries[entryIndex] == value })
		if *slot == 0 {
			// Give up early if the first eighth has almost no repetitions.
			if len(entries) == maxEntryCount || index >= len(values)/8+minDictionaryCount && 16*len(entries) > 15*index {
				return dst
			}
			entries = append(entries, value)
			*slot = uint16(len(entries))
			least = min(least, int64(value))
			greatest = max(greatest, int64(value))
		}
		ranks[index] = uint64(*slot - 1)
	}
	if uint64(greatest-least) < 2*uint64(len(entries)) {
		return dst // The values are dense: ranks would have almost the same differences.
	}
	order := e.arena.words.allocate(len(entries))
	rankOfEntry := e.arena.words.allocate(len(entries))
	for index := range order {
		order[index] = uint64(index)
	}
	slices.SortFunc(order, func(a, b uint64) int { return cmp.Compare(int64(entries[a]), int64(entries[b])) })
	for rank, entryIndex := range order {
		rankOfEntry[entryIndex], order[rank] = uint64(rank), entries[entryIndex]
	}
	for index, entryIndex := range ranks {
		ranks[index] = rankOfEntry[entryIndex]
	}
	second := len(dst)
	dst = e.appendIntegers(appendCount(append(dst, headerDictionary), len(order)), order, 1)
	return keepShorter(e.appendIntegers(dst, ranks, 1), start, second)
}

// hasExcessRepetitions reports whether a prefix of values has more deltas of 0 than
// of 1 and -1 together. Values that use every integer have half as many.
func hasExcessRepetitions(values []uint64) bool {
	// A lookup replaces a branch, which would be unpredictable.
	weights := [4]int{-1, 1, -1, 0}
	excess, previous := 0, values[0]
	for _, value := range values[1:min(len(values), 1024)] {
		excess += weights[min(value-previous+1, 3)]
		previous = value
	}
	return excess > 0
}

func (d *Decoder) readDictionary(values []uint64, depth int) {
	entries := d.arena.words.allocate(d.readCount(len(values)))
	d.readIntegers(entries, depth)
	d.readIntegers(values, depth)
	for index, rank := range values {
		if rank >= uint64(len(entries)) {
			d.recordError("rank %d exceeds the dictionary of %d entries", rank, len(entries))
			return
		}
		values[index] = entries[rank]
	}
}
