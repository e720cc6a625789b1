package gzipstream

import (
	"hash/crc32"
	"math/bits"
)

// foldBytes is the text that foldText takes in one step.
const foldBytes = 256

// foldFactors carry the two halves of 16 bytes foldBytes further.
var foldFactors = [2]uint64{computeFoldFactor(8*foldBytes + 32), computeFoldFactor(8*foldBytes - 32)}

// computeFoldFactor returns x^exponent modulo the polynomial of CRC-32, in the bit order that a carry-less product needs.
func computeFoldFactor(exponent int) uint64 {
	remainder := bits.Reverse32(1)
	for range exponent {
		remainder = remainder>>1 ^ crc32.IEEE*(remainder&1)
	}
	return uint64(remainder) << 1
}

// updateChecksum is crc32.Update with the IEEE table. With AVX-512, that has one accumulator and waits for each product.
func updateChecksum(checksum uint32, text []byte) uint32 {
	if foldedBytes := len(text) &^ (foldBytes - 1); hasWideKernel && foldedBytes > foldBytes {
		var residue [foldBytes]byte
		foldText(&residue, ^checksum, text[:foldedBytes], &foldFactors)
		checksum, text = crc32.Update(^uint32(0), crc32.IEEETable, residue[:]), text[foldedBytes:]
	}
	return crc32.Update(checksum, crc32.IEEETable, text)
}
