package gunzip

import "math/bits"

// entry is the meaning of the next bits of a stream.
//
//	bits 0 to 5    the number of bits to consume, extra bits included
//	bits 8 to 13   the number of those that precede the extra bits; for a link, the index width of its subtable
//	bits 16 to 31  a literal, the base of a length or distance, or the start of a subtable
type entry uint32

const (
	isLiteral entry = 1 << 6
	// isRare marks an invalid code, unless isLink or isBlockEnd is set too.
	isRare     entry = 1 << 7
	isLink     entry = 1 << 14
	isBlockEnd entry = 1 << 15
)

// The alphabets of RFC 1951, and the index widths of their main tables.
const (
	maxCodeBits                       = 15
	symbolCount, symbolTableBits      = 288, 11
	distanceCount, distanceTableBits  = 32, 8
	lengthCodeCount, lengthsTableBits = 19, 7
	blockEndSymbol                    = 256
	maxUsedSymbols, maxUsedDistances  = 286, 30
	// tableSize holds a main table and its subtables, each of which has at least two codes.
	tableSize = 1 << 13
)

type table [tableSize]entry

// The entries of each alphabet's symbols, without the lengths of their codes.
var symbolEntries, distanceEntries = func() (symbols [symbolCount]entry, distances [distanceCount]entry) {
	for literal := range entry(blockEndSymbol) {
		symbols[literal] = literal<<16 | isLiteral
	}
	symbols[blockEndSymbol] = isRare | isBlockEnd
	fillRanges(symbols[blockEndSymbol+1:maxUsedSymbols], 3, 4)
	symbols[285] = 258 << 16
	symbols[286] = isRare
	symbols[287] = isRare
	fillRanges(distances[:maxUsedDistances], 1, 2)
	distances[30] = isRare
	distances[31] = isRare
	return symbols, distances
}()

// fillRanges describes consecutive ranges from base on. After the first two groups, each group has one more extra bit.
func fillRanges(entries []entry, base entry, groupSize int) {
	for index := range entries {
		extraBits := entry(max(index/groupSize-1, 0))
		entries[index] = base<<16 | extraBits
		base += 1 << extraBits
	}
}

// build fills t for the canonical code with the given lengths. It accepts a complete code,
// an empty one, and one with a single symbol of one bit.
func (t *table) build(lengths []uint8, symbols []entry, tableBits int) bool {
	var counts, starts [maxCodeBits + 1]int
	for _, length := range lengths {
		counts[length&maxCodeBits]++
	}
	unusedCodes := 1
	usedCount := 0
	maxLength := 0
	for length := 1; length <= maxCodeBits; length++ {
		starts[length] = usedCount
		usedCount += counts[length]
		unusedCodes = 2*unusedCodes - counts[length]
		if counts[length] > 0 {
			maxLength = length
		}
	}
	if unusedCodes != 0 && (usedCount > 1 || maxLength > 1) {
		return false
	}
	var sorted [symbolCount]entry
	starts[0] = usedCount
	for symbol, length := range lengths {
		sorted[starts[length&maxCodeBits]] = symbols[symbol]
		starts[length&maxCodeBits]++
	}
	// The stream holds codes reversed, so doubling the table adds a bit that the shorter codes ignore.
	t[0] = isRare
	code := 0
	remaining := sorted[:]
	for length := 1; length <= tableBits; length++ {
		copy(t[1<<(length-1):1<<length], t[:])
		for _, symbol := range remaining[:counts[length]] {
			t[bits.Reverse16(uint16(code))>>(16-length)] = symbol + entry(length)*0x101
			code++
		}
		code = 2 * code
		remaining = remaining[counts[length]:]
	}
	subtableBits := maxLength - tableBits
	subtable := 0
	next := 1 << tableBits
	linkedPrefix := -1
	for length := tableBits + 1; length <= maxLength; length++ {
		for _, symbol := range remaining[:counts[length]] {
			reversed := int(bits.Reverse16(uint16(code)) >> (16 - length))
			if prefix := reversed & (1<<tableBits - 1); prefix != linkedPrefix {
				linkedPrefix = prefix
				subtable = next
				next += 1 << subtableBits
				t[prefix] = entry(subtable<<16|subtableBits<<8|tableBits) | isRare | isLink
			}
			for index := reversed >> tableBits; index < 1<<subtableBits; index += 1 << (length - tableBits) {
				t[subtable+index] = symbol + entry(length-tableBits)*0x101
			}
			code++
		}
		code = 2 * code
		remaining = remaining[counts[length]:]
	}
	return true
}

// followLink returns the entry of a subtable, for the bits after those that link consumes.
func (t *table) followLink(link entry, next uint64) entry {
	return t[(uint64(link>>16)+next&(1<<(link>>8&63)-1))%tableSize]
}

// decodeNumber returns the length or distance that starts at the lowest bit of next.
func (e entry) decodeNumber(next uint64) int {
	return int(e>>16) + int(next&(1<<(e&63)-1)>>(e>>8&63))
}
