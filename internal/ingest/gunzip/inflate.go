package gunzip

import (
	"encoding/binary"
	"unsafe"
)

// decoder decodes a DEFLATE stream (RFC 1951).
type decoder struct {
	// input and output are followed by PaddingBytes of capacity.
	input, output []byte
	// inputOffset is the first byte that bitCount does not include.
	inputOffset, outputOffset int
	bits                      uint64
	bitCount                  uint32

	symbols, distances table
	lengths            [symbolCount + distanceCount]uint8
}

// maxReadAheadBytes is how far inputOffset can be ahead of the consumed bits.
const maxReadAheadBytes = 8

// inflate reports whether input is one stream that fills output exactly.
func (d *decoder) inflate(output, input []byte) bool {
	_ = input[:len(input)+PaddingBytes-trailerBytes]
	_ = output[:len(output)+PaddingBytes]
	d.input = input
	d.output = output
	d.inputOffset = 0
	d.outputOffset = 0
	d.bits = 0
	d.bitCount = 0
	defer func() {
		d.input = nil
		d.output = nil
	}()
	for isLast := false; !isLast; {
		isLast = d.readBits(1) == 1
		var ok bool
		switch d.readBits(2) {
		case 0:
			ok = d.copyStoredBlock()
		case 1:
			ok = d.decodeFixedBlock()
		case 2:
			ok = d.readTables() && d.decodeSymbols()
		}
		if !ok || d.countConsumedBytes() > len(input) {
			return false
		}
	}
	return d.countConsumedBytes() == len(input) && d.outputOffset == len(output)
}

func (d *decoder) countConsumedBytes() int { return d.inputOffset - int(d.bitCount/8) }

// refill leaves at least 56 bits. Beyond the input they are arbitrary, and inflate fails.
func (d *decoder) refill() {
	offset := min(d.inputOffset, len(d.input)+maxReadAheadBytes)
	d.bits |= binary.LittleEndian.Uint64(d.input[offset:offset+8]) << d.bitCount
	d.inputOffset += int(63-d.bitCount) / 8
	d.bitCount |= 56
}

func (d *decoder) readBits(count uint32) int {
	if d.bitCount < count {
		d.refill()
	}
	value := d.bits & (1<<count - 1)
	d.bits >>= count
	d.bitCount -= count
	return int(value)
}

func (d *decoder) copyStoredBlock() bool {
	d.readBits(d.bitCount % 8)
	size := d.readBits(16)
	complement := d.readBits(16)
	start := d.countConsumedBytes()
	if size^complement != 0xffff || start+size > len(d.input) || d.outputOffset+size > len(d.output) {
		return false
	}
	d.outputOffset += copy(d.output[d.outputOffset:], d.input[start:start+size])
	d.inputOffset = start + size
	d.bits = 0
	d.bitCount = 0
	return true
}

func (d *decoder) decodeFixedBlock() bool {
	// Encoders end a stream with an empty block, whose tables would cost a fourteenth of a small request.
	const blockEndBits = 7 // All are zero.
	d.refill()
	if d.bits%(1<<blockEndBits) == 0 {
		d.readBits(blockEndBits)
		return true
	}
	start := 0
	for _, run := range [...]struct{ end, length int }{{144, 8}, {256, 9}, {280, 7}, {symbolCount, 8}, {len(d.lengths), 5}} {
		for ; start < run.end; start++ {
			d.lengths[start] = uint8(run.length)
		}
	}
	return d.buildTables(symbolCount, distanceCount) && d.decodeSymbols()
}

func (d *decoder) buildTables(usedSymbols, usedDistances int) bool {
	return d.symbols.build(d.lengths[:usedSymbols], symbolEntries[:], symbolTableBits) &&
		d.distances.build(d.lengths[usedSymbols:][:usedDistances], distanceEntries[:], distanceTableBits)
}

var lengthCodeOrder = [lengthCodeCount]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

func (d *decoder) readTables() bool {
	usedSymbols := d.readBits(5) + 257
	usedDistances := d.readBits(5) + 1
	usedLengthCodes := d.readBits(4) + 4
	var codeLengths [lengthCodeCount]uint8
	for _, symbol := range lengthCodeOrder[:usedLengthCodes] {
		codeLengths[symbol] = uint8(d.readBits(3))
	}
	isComplete := d.symbols.build(codeLengths[:], symbolEntries[:], lengthsTableBits)
	if !isComplete || usedSymbols > maxUsedSymbols || usedDistances > maxUsedDistances {
		return false
	}
	for index, end := 0, usedSymbols+usedDistances; index < end; {
		d.refill()
		current := d.symbols[d.bits%(1<<lengthsTableBits)]
		d.readBits(uint32(current & 63))
		length := uint8(current >> 16)
		count := 1
		switch {
		case current&isRare != 0, length == 16 && index == 0:
			return false
		case length == 16:
			length = d.lengths[index-1]
			count = 3 + d.readBits(2)
		case length == 17:
			length = 0
			count = 3 + d.readBits(3)
		case length == 18:
			length = 0
			count = 11 + d.readBits(7)
		}
		if index+count > end {
			return false
		}
		for ; count > 0; index, count = index+1, count-1 {
			d.lengths[index] = length
		}
	}
	return d.buildTables(usedSymbols, usedDistances)
}

func addressAt(data []byte, offset int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(unsafe.SliceData(data)), offset)
}

// decodeSymbols decodes up to the end of a block. Each iteration checks both offsets once. It then
// reads less than 32 bytes of input, and writes less than 48 bytes beyond the output.
func (d *decoder) decodeSymbols() bool {
	in := d.inputOffset
	out := d.outputOffset
	bits := d.bits
	bitCount := d.bitCount
	for in <= len(d.input)+maxReadAheadBytes && out <= len(d.output) {
		bits |= binary.LittleEndian.Uint64((*[8]byte)(addressAt(d.input, in))[:]) << (bitCount & 63)
		in += int(^bitCount >> 3 & 7)
		bitCount |= 56
		current := d.symbols[bits%(1<<symbolTableBits)]
		if current&isLiteral != 0 {
			// Only the low 6 bits of bitCount count, so whole entries are subtracted.
			*(*byte)(addressAt(d.output, out)) = byte(current >> 16)
			out++
			bits >>= current & 63
			bitCount -= uint32(current)
			current = d.symbols[bits%(1<<symbolTableBits)]
			if current&isLiteral != 0 {
				*(*byte)(addressAt(d.output, out)) = byte(current >> 16)
				out++
				bits >>= current & 63
				bitCount -= uint32(current)
				current = d.symbols[bits%(1<<symbolTableBits)]
				if current&isLiteral != 0 {
					*(*byte)(addressAt(d.output, out)) = byte(current >> 16)
					out++
					bits >>= current & 63
					bitCount -= uint32(current)
					current = d.symbols[bits%(1<<symbolTableBits)]
					if current&isLiteral != 0 {
						*(*byte)(addressAt(d.output, out)) = byte(current >> 16)
						out++
						bits >>= current & 63
						bitCount -= uint32(current)
						continue
					}
				}
			}
			bits |= binary.LittleEndian.Uint64((*[8]byte)(addressAt(d.input, in))[:]) << (bitCount & 63)
			in += int(^bitCount >> 3 & 7)
			bitCount |= 56
		}
		if current&isRare != 0 {
			if current&isLink != 0 {
				bits >>= symbolTableBits
				bitCount -= symbolTableBits
				current = d.symbols.followLink(current, bits)
			}
			if current&(isLiteral|isRare) != 0 {
				bits >>= current & 63
				bitCount -= uint32(current)
				if current&isRare != 0 {
					d.inputOffset = in
					d.outputOffset = out
					d.bits = bits
					d.bitCount = bitCount & 63
					return current&isBlockEnd != 0 && out <= len(d.output)
				}
				*(*byte)(addressAt(d.output, out)) = byte(current >> 16)
				out++
				continue
			}
		}
		// A length takes up to 20 bits, and a distance up to 28.
		end := out + current.decodeNumber(bits)
		bits >>= current & 63
		bitCount -= uint32(current)
		current = d.distances[bits%(1<<distanceTableBits)]
		if current&isRare != 0 {
			if current&isLink != 0 {
				bits >>= distanceTableBits
				bitCount -= distanceTableBits
				current = d.distances.followLink(current, bits)
			}
			if current&isRare != 0 {
				return false
			}
		}
		distance := current.decodeNumber(bits)
		bits >>= current & 63
		bitCount -= uint32(current)
		if distance > out || end > len(d.output) {
			return false
		}
		if distance >= 16 {
			for target := addressAt(d.output, out); ; target = unsafe.Add(target, 32) {
				*(*[16]byte)(target) = *(*[16]byte)(unsafe.Add(target, -distance))
				*(*[16]byte)(unsafe.Add(target, 16)) = *(*[16]byte)(unsafe.Add(target, 16-distance))
				out += 32
				if out >= end {
					break
				}
			}
		} else {
			for ; out < end; out++ {
				*(*byte)(addressAt(d.output, out)) = *(*byte)(addressAt(d.output, out-distance))
			}
		}
		out = end
	}
	return false
}
