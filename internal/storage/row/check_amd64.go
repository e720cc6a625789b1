//go:build !purego

package row

import "golang.org/x/sys/cpu"

var hasCheckKernel = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// skipValidRows returns the length of a prefix of rows that passes CheckStructure. The prefix ends before a
// named row, a malformed row, or a valid row with a rare encoding such as a long string. If rules.countsValues,
// it also returns the number of values in the prefix.
//
//go:noescape
func skipValidRows(rows []byte, rules *tagRules) (length, valueCount int)

// tagRules describes the tags from 128 on; all decimals follow the rules of MaxScale. A value is accepted if the
// byte at probeOffsets from its tag, within probeMasks, does not exceed probeLimits.
type tagRules struct {
	sizes                                 [128]byte // With the tag and without text, or 0 to refuse the tag.
	probeOffsets, probeMasks, probeLimits [128]byte
	indexes                               [256]byte // Each byte's own index.
	countsValues                          bool
}

// The tags that the kernel treats apart.
const (
	firstRuleTag   = byte(MaxScale) << 3
	longDecimalTag = byte(MaxScale)<<3 | 7 // Its last payload byte must be 0.
	firstJumpTag   = byte(KindJump) << 3
	shortStringTag = byte(KindString)<<3 | 1 // The probed byte is the length of its text.
)

var checkRules = func() (rules tagRules) {
	accept := func(tag, probeOffset, probeMask, probeLimit byte) {
		index := tag - 128
		rules.sizes[index] = byte(1 + payloadBytes(tag))
		rules.probeOffsets[index] = probeOffset
		rules.probeMasks[index] = probeMask
		rules.probeLimits[index] = probeLimit
	}
	for index := range rules.indexes {
		rules.indexes[index] = byte(index)
		switch tag := byte(index); {
		case tag < 128:
		case uncheckedTags[tag], tag == byte(KindBool)<<3, tag == byte(KindString)<<3, Kind(tag>>3) == KindFloat32 && tag&7 < 4:
			accept(tag, 0, 0, 0)
		case Kind(tag>>3) == KindJump && tag&7 < 4: // No jump follows. The end of the row reads as one.
			accept(tag, 1+tag&7, 0xff, firstJumpTag-1)
		}
	}
	accept(longDecimalTag, 7, 0xff, 2*MaxMantissa>>48-1)
	accept(byte(KindFloat32)<<3|4, 4, 0x7f, 0x7e)
	accept(byte(KindBool)<<3|1, 1, 0xff, 1)
	accept(shortStringTag, 1, 0xff, 127)
	return rules
}()

// validationRules leave the rows that have text to the scalar loop, which checks it.
var validationRules = func() tagRules {
	rules := checkRules
	rules.sizes[shortStringTag-128] = 0
	rules.probeMasks[shortStringTag-128] = 0
	rules.countsValues = true
	return rules
}()

// measureValidPrefix returns the length of some leading rows that pass validateRow, and with checksText their value count.
func measureValidPrefix(rows []byte, checksText bool) (length, valueCount int) {
	switch {
	case !hasCheckKernel && hasAVX2CheckKernel && !checksText:
		return skipValidRowsAVX2(rows, &avx2CheckRules), 0
	case !hasCheckKernel:
		return 0, 0
	case checksText:
		return skipValidRows(rows, &validationRules)
	default:
		return skipValidRows(rows, &checkRules)
	}
}
