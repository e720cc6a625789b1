//go:build !purego

package row

import (
	"bytes"

	"golang.org/x/sys/cpu"
)

var hasAVX2CheckKernel = cpu.X86.HasAVX2

// skipValidRowsAVX2 is skipValidRows with checkRules. It reads past the rows within a page of memory, and stops
// at a row that ends too close to the end of one.
//
//go:noescape
func skipValidRowsAVX2(rows []byte, rules *nibbleRules) int

// nibbleRules holds the kernel's vectors. Those for VPSHUFB repeat after 16 bytes.
type nibbleRules struct {
	// A tag is valid with any payload if its two nibbles select a common bit.
	lowNibbleBits, highNibbleBits [32]byte
	sizes, laneIndexes            [32]byte
	indexes                       [256]byte
	repeated                      [256][32]byte // Each byte, in every lane.
}

var avx2CheckRules = func() (rules nibbleRules) {
	for index := range 256 {
		tag := byte(index)
		rules.indexes[index] = tag
		rules.repeated[index] = [32]byte(bytes.Repeat([]byte{tag}, 32))
		// The high nibbles below that of firstRuleTag hold only decimals, and share a bit.
		bit := byte(1) << max(index>>4-int(firstRuleTag>>4)+1, 0)
		rule := max(tag, firstRuleTag|tag&7) - 128
		for lane := 0; lane < 32; lane += 16 {
			rules.sizes[lane+index&15] = byte(1 + payloadBytes(tag))
			rules.laneIndexes[lane+index&15] = tag & 15
			rules.highNibbleBits[lane+index>>4] = bit
			if checkRules.sizes[rule] > 0 && checkRules.probeMasks[rule] == 0 {
				rules.lowNibbleBits[lane+index&15] |= bit
			}
		}
	}
	return rules
}()
