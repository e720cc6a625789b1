package codec

import (
	"math"
	"math/bits"
	"slices"
)

const (
	huffmanEscape  = symbolCount - 1
	maxHuffmanBits = 11
	// huffmanShiftReduction is how many more bits than Rice codes the quotients of Huffman codes keep.
	huffmanShiftReduction = 2
	// minHuffmanCount is the number of residuals below which the code lengths cost more than they save.
	minHuffmanCount = 64
)

type symbolCounts [symbolCount]int

func countSymbols(symbols []byte) (counts symbolCounts) {
	// With four tables, consecutive equal symbols do not wait for each other's stores.
	var tables [4][symbolCount]uint16
	for ; len(symbols) >= 8; symbols = symbols[8:] {
		tables[0][symbols[0]%symbolCount]++
		tables[1][symbols[1]%symbolCount]++
		tables[2][symbols[2]%symbolCount]++
		tables[3][symbols[3]%symbolCount]++
		tables[0][symbols[4]%symbolCount]++
		tables[1][symbols[5]%symbolCount]++
		tables[2][symbols[6]%symbolCount]++
		tables[3][symbols[7]%symbolCount]++
	}
	for _, symbol := range symbols {
		tables[0][symbol%symbolCount]++
	}
	for symbol := range counts {
		counts[symbol] = int(tables[0][symbol]) + int(tables[1][symbol]) + int(tables[2][symbol]) + int(tables[3][symbol])
	}
	return counts
}

// boundHuffmanBits returns a lower bound on the result of buildHuffman for total symbols: their entropy, and the code lengths.
func (c *symbolCounts) boundHuffmanBits(total int) int {
	if total > MaxBlockValues {
		return 0
	}
	// The slack covers the rounding of the logarithms, so that the choice of a coder is the same on every processor.
	const slackBits = 4
	entropy, listedCount := weightedLogarithms[total], 0
	for symbol, count := range c {
		entropy -= weightedLogarithms[count]
		if count > 0 && symbol < huffmanEscape {
			listedCount = symbol + 1
		}
	}
	return int(entropy) - slackBits + 8*(3+listedCount/2)
}

// weightedLogarithms holds n*log2(n) at each index n.
var weightedLogarithms = func() (table [MaxBlockValues + 1]float32) {
	for n := 1; n < len(table); n++ {
		table[n] = float32(float64(n) * math.Log2(float64(n)))
	}
	return table
}()

// buildHuffman sets c to a canonical Huffman code for counts, and returns the size
// in bits of its lengths and the code words. With a single symbol no code is possible,
// and the size is math.MaxInt32.
func (c *prefixCode) buildHuffman(counts *symbolCounts) (bitCount int) {
	var buffer [symbolCount]int
	leaves := buffer[:0] // Each is count*symbolCount + symbol.
	for symbol, count := range counts {
		if count > 0 {
			leaves = append(leaves, count*symbolCount+symbol)
		}
	}
	if len(leaves) < 2 {
		return math.MaxInt32
	}
	slices.Sort(leaves)
	// Raising the least weights flattens the tree until it is shallow enough.
	for minWeight := 1 + leaves[len(leaves)-1]/symbolCount>>9; !c.assignLengths(leaves, minWeight); {
		minWeight *= 2
	}
	c.assignWords()
	for symbol, count := range counts {
		bitCount += count * int(c.lengths[symbol])
	}
	return bitCount + 8*(3+c.countListedSymbols()/2)
}

// assignLengths sets the lengths from the sorted leaves, and reports whether none exceeds maxHuffmanBits.
func (c *prefixCode) assignLengths(leaves []int, minWeight int) bool {
	// Nodes are the leaves, then the internal nodes. Both groups ascend by weight.
	var weights [2 * symbolCount]int
	var parents, depths [2 * symbolCount]uint8
	for node, leaf := range leaves {
		weights[node] = max(leaf/symbolCount, minWeight)
	}
	nextLeaf := 0
	nextInternal := len(leaves)
	root := 2*len(leaves) - 2
	for parent := len(leaves); parent <= root; parent++ {
		for range 2 {
			child := nextInternal
			if nextLeaf < len(leaves) && (nextInternal == parent || weights[nextLeaf] <= weights[nextInternal]) {
				child = nextLeaf
				nextLeaf++
			} else {
				nextInternal++
			}
			weights[parent] += weights[child]
			parents[child] = uint8(parent)
		}
	}
	clear(c.lengths[:])
	for node := root - 1; node >= 0; node-- {
		depths[node] = depths[parents[node]] + 1
		if node < len(leaves) {
			c.lengths[leaves[node]%symbolCount] = uint16(depths[node])
		}
	}
	return depths[0] <= maxHuffmanBits // The lightest leaf is the deepest.
}

// assignWords sets the canonical code words from the lengths, which are below 16,
// and reports whether they form a complete code of at most maxHuffmanBits.
func (c *prefixCode) assignWords() bool {
	var lengthCounts, nextWords [16]int
	for _, length := range &c.lengths {
		lengthCounts[length]++
	}
	word := 0
	for length := 1; length <= maxHuffmanBits; length++ {
		nextWords[length] = 2 * word
		word = 2*word + lengthCounts[length]
	}
	for symbol, length := range &c.lengths {
		c.words[symbol] = bits.Reverse16(uint16(nextWords[length])) >> (16 - length)
		nextWords[length]++
	}
	return word == 1<<maxHuffmanBits && slices.Max(lengthCounts[maxHuffmanBits+1:]) == 0
}

// countListedSymbols returns the number of symbols up to the last used one below the escape.
func (c *prefixCode) countListedSymbols() int {
	count := huffmanEscape
	for count > 0 && c.lengths[count-1] == 0 {
		count--
	}
	return count
}

// appendLengths appends a count of bytes, each with two lengths. The escape's length comes first.
func (c *prefixCode) appendLengths(dst []byte) []byte {
	byteCount := c.countListedSymbols()/2 + 1
	dst = append(dst, byte(byteCount))
	for index := range byteCount {
		dst = append(dst, byte(c.lengths[(2*index+huffmanEscape)%symbolCount]|c.lengths[2*index]<<4))
	}
	return dst
}

// huffmanTable maps the next bits of the input to symbol<<8 | length.
type huffmanTable [1 << maxHuffmanBits]uint16

// readHuffman fills residuals with the signed values of Huffman codes.
func (d *Decoder) readHuffman(residuals []uint64) {
	shift := uint64(d.readCount(maxRiceShift))
	var code prefixCode
	for index, pair := range d.readBytes(uint64(d.readCount(symbolCount / 2))) {
		code.lengths[(2*index+huffmanEscape)%symbolCount], code.lengths[2*index] = uint16(pair&15), uint16(pair>>4)
	}
	if !code.assignWords() {
		d.recordError("Huffman code lengths %v are invalid", code.lengths)
		return
	}
	if d.huffman == nil {
		d.huffman = new(huffmanTable)
	}
	d.huffman.fillEntries(&code)
	remainders := d.readRemainders(len(residuals), shift)
	quotients := d.arena.allocateSymbols(len(residuals))
	d.readBytes(d.huffman.readSymbols(quotients, d.data[d.offset:d.end]))
	d.joinSplitCodes(residuals, quotients, remainders, shift, huffmanEscape)
}

func (t *huffmanTable) fillEntries(code *prefixCode) {
	// The entries of shorter code words repeat in both halves of each longer prefix.
	for length := uint16(1); length <= maxHuffmanBits; length++ {
		copy(t[1<<(length-1):1<<length], t[:])
		for symbol := range code.lengths {
			if code.lengths[symbol] == length {
				t[code.words[symbol]] = uint16(symbol)<<8 | length
			}
		}
	}
}

// readSymbols fills symbols from data, and returns the number of bytes that they
// take. That exceeds len(data) if data is truncated.
func (t *huffmanTable) readSymbols(symbols, data []byte) (byteCount uint64) {
	bitOffset := uint64(0)
	bitEnd := 8 * uint64(len(data))
	for ; len(symbols) >= 5 && bitOffset <= bitEnd; symbols = symbols[5:] {
		word := loadBits(data, bitOffset)
		var lengths uint64 // The low byte is the sum of the lengths.
		symbols[0], word, lengths = t.readSymbol(word, lengths)
		symbols[1], word, lengths = t.readSymbol(word, lengths)
		symbols[2], word, lengths = t.readSymbol(word, lengths)
		symbols[3], word, lengths = t.readSymbol(word, lengths)
		symbols[4], _, lengths = t.readSymbol(word, lengths)
		bitOffset += lengths & 0xff
	}
	for ; len(symbols) > 0 && bitOffset <= bitEnd; symbols = symbols[1:] {
		var entry uint64
		symbols[0], _, entry = t.readSymbol(loadBits(data, bitOffset), 0)
		bitOffset += entry & 0xff
	}
	return (bitOffset + 7) / 8
}

func (t *huffmanTable) readSymbol(word, entrySum uint64) (symbol byte, rest, newEntrySum uint64) {
	entry := uint64(t[word%uint64(len(t))])
	return byte(entry >> 8), word >> (entry & 63), entrySum + entry
}
