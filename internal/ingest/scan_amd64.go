//go:build !purego

package ingest

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// Every processor with these features also has LZCNT.
var hasVectorScan = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// minVectorPosition keeps the loads that end at a value's last byte within the text.
const minVectorPosition = 32

// scanCommonFields consumes fields while their names come soon after the expected
// slot, their values are plain numbers, lower-case booleans or short plain strings, and output has room.
// It reports whether it consumed a field that no comma follows. Otherwise it has
// stopped at the start of a field, which it leaves to scanAnyField.
func (s *fieldScan) scanCommonFields() (finished bool) {
	return hasVectorScan && s.position >= minVectorPosition && scanFieldsAVX2(s, &vectorTables)
}

//go:noescape
func scanFieldsAVX2(scan *fieldScan, tables *scanTables) (finished bool)

// prefetchLines starts loading two cache lines from address on. They need not exist.
//
//go:noescape
func prefetchLines(address unsafe.Pointer)

// The constants that scan_amd64.s reads from go_asm.h.
//
//nolint:unused // The linter does not read assembly.
const (
	scanKindInt          = row.KindInt
	scanKindBool         = row.KindBool
	scanKindFloat32      = row.KindFloat32
	scanKindFloat64      = row.KindFloat64
	scanKindString       = row.KindString
	scanKindJump         = row.KindJump
	scanMaxShortMantissa = int(row.MaxShortMantissa)
	scanMaxDigits        = int(row.MaxScale)
	// scanFieldBytes is the output space that a jump, a number and the text of a short string need.
	scanFieldBytes = 2*row.MaxNumberBytes + 32
	// scanMaxSkippedSlots is about where a hash lookup becomes cheaper than comparing names in turn.
	scanMaxSkippedSlots = 24
	// scanMaxOutputBytes bounds one call, because assembly cannot be preempted.
	scanMaxOutputBytes = 32 << 10
)

// scanTables holds the constant operands of scanFieldsAVX2.
type scanTables struct {
	minus, point, zero, nine [32]byte
	quote, backslash, space  [32]byte
	tens                     [32]byte   // The weights that combine two digits.
	hundreds, tenThousands   [16]uint16 // The weights that combine two pairs; two quadruples.
	// suffixMask, read from offset n, selects the last n of 32 bytes.
	suffixMask [64]byte
	// The low bits of the tag and the encoded size, by the leading zeros of a payload.
	lengthCodes, sizes [65]byte
	powersOfFive       [len(powersOfFive)]uint64
}

var vectorTables = func() (tables scanTables) {
	for index := range 32 {
		tables.minus[index], tables.point[index], tables.zero[index], tables.nine[index] = '-', '.', '0', 9
		tables.quote[index], tables.backslash[index], tables.space[index] = '"', '\\', ' '
		tables.tens[index] = [2]byte{10, 1}[index%2]
		tables.hundreds[index/2] = [2]uint16{100, 1}[index/2%2]
		tables.tenThousands[index/2] = [2]uint16{10000, 1}[index/2%2]
		tables.suffixMask[32+index] = 0xff
	}
	for zeros := range tables.sizes {
		encoded := row.AppendNumber(nil, 0, ^uint64(0)>>zeros)
		tables.lengthCodes[zeros], tables.sizes[zeros] = encoded[0], byte(len(encoded))
	}
	tables.powersOfFive = powersOfFive
	return tables
}()
