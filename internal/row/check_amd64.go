//go:build !purego

package row

import "golang.org/x/sys/cpu"

var hasCheckKernel = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// skipValidRows returns the length of a prefix of rows that passes CheckStructure. The prefix ends before a
// named row, a malformed row, or a valid row with a rare encoding such as a long string.
//
//go:noescape
func skipValidRows(rows []byte, rules *tagRules) int

// tagRules describes the tags from 128 on; all decimals follow the rules of MaxScale. A value is accepted if the
// byte at probeOffsets from its tag, within probeMasks, does not exceed probeLimits.
type tagRules struct {
	sizes                                 [128]byte // With the tag and without text, or 0 to refuse the tag.
	probeOffsets, probeMasks, probeLimits [128]byte
	indexes                               [256]byte // Each byte's own index.
}

// The tags that the kernel treats apart.
const (
	firstRuleTag   = byte(MaxScale) << 3     //nolint:unused // Used by the assembly kernel.
	longDecimalTag = byte(MaxScale)<<3 | 7   // Its last payload byte must be 0.
	shortStringTag = byte(KindString)<<3 | 1 // The probed byte is the length of its text.
)

var checkRules = func() (rules tagRules) {
	accept := func(tag, probeOffset, probeMask, probeLimit byte) {
		index := tag - 128
		rules.sizes[index] = byte(1 + payloadBytes(tag))
		rules.probeOffsets[index], rules.probeMasks[index], rules.probeLimits[index] = probeOffset, probeMask, probeLimit
	}
	for index := range rules.indexes {
		rules.indexes[index] = byte(index)
		switch tag := byte(index); {
		case tag < 128:
		case uncheckedTags[tag], tag == byte(KindBool)<<3, tag == byte(KindString)<<3, Kind(tag>>3) == KindFloat32 && tag&7 < 4:
			accept(tag, 0, 0, 0)
		case Kind(tag>>3) == KindJump && tag&7 < 4: // No jump follows. The end of the row reads as one.
			accept(tag, 1+tag&7, 0xff, byte(KindJump)<<3-1)
		}
	}
	accept(longDecimalTag, 7, 0xff, 2*MaxMantissa>>48-1)
	accept(byte(KindFloat32)<<3|4, 4, 0x7f, 0x7e)
	accept(byte(KindBool)<<3|1, 1, 0xff, 1)
	accept(shortStringTag, 1, 0xff, 127)
	return rules
}()

func measureValidPrefix(rows []byte) int {
	if !hasCheckKernel {
		return 0
	}
	return skipValidRows(rows, &checkRules)
}
