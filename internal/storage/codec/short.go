package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxShortCount is the most values whose Rice quotients appendShortDeltas collects in one word.
const maxShortCount = 20

// appendShortDeltas is appendIntegers for a few readings, as a flush has of each source of one sensor. It writes their deltas as
// Rice codes, since the choice of a predictor and the vector kernels would take three times as long (journal/narrow-sources.md).
func (e *Encoder) appendShortDeltas(dst []byte, values []uint64) []byte {
	if len(values) < 2 || len(values) > maxShortCount {
		return e.appendIntegers(dst, values, 0)
	}
	var buffer [maxShortCount - 1]uint64
	codes := buffer[:len(values)-1]
	var sum, union uint64
	for index := range codes {
		code := encodeZigzag(values[index+1] - values[index])
		codes[index], sum, union = code, sum+code, union|code
	}
	if union == 0 || union >= 1<<24 {
		return e.appendIntegers(dst, values, 0)
	}
	// The mean is less than 2<<shift, so the code words have fewer than three bits on average.
	shift := uint(bits.Len32(uint32(sum)/uint32(len(codes))|1)-1) & 63
	if union>>shift >= riceEscape {
		return e.appendIntegers(dst, values, 0)
	}
	dst = appendSigned(append(dst, byte(predictDelta)<<coderBits|byte(shift)), values[0])
	dst = slices.Grow(dst, 3*len(codes)+16)
	output, bitOffset := dst[len(dst):cap(dst)], uint(0)
	var remainders, words uint64
	var wordBits uint
	for _, code := range codes {
		remainders |= code & (1<<shift - 1) << (bitOffset & 7)
		binary.LittleEndian.PutUint64(output[bitOffset/8:], remainders)
		remainders >>= (bitOffset&7 + shift) &^ 7 & 63
		bitOffset += shift
		wordBits += uint(code>>shift) + 1
		words |= 1 << ((wordBits - 1) & 63)
	}
	remainderBytes := (bitOffset + 7) / 8
	binary.LittleEndian.PutUint64(output[remainderBytes:], words)
	return dst[:len(dst)+int(remainderBytes+(wordBits+7)/8)]
}
