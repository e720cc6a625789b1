//go:build !purego

package ingest

import (
	"bytes"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Every processor with these features also has LZCNT.
var hasVectorScan = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// minVectorPosition keeps the loads that end at a value's last byte within the text.
const minVectorPosition = 32

// scanCommonFields consumes fields while their names are cached,
// their values are common numbers, booleans or short plain strings, and output has room.
// It reports whether it consumed a field that no comma follows. Otherwise it has
// stopped at the start of a field, which it leaves to scanAnyField.
func (s *fieldScan) scanCommonFields() (finished bool) {
	return hasVectorScan && s.position >= minVectorPosition && scanFieldsAVX2(s, &vectorTables)
}

//go:noescape
func scanFieldsAVX2(scan *fieldScan, tables *scanTables) (finished bool)

// findLines describes the lines that start from position on and before limit, and returns the start of the next one.
func (t paddedText) findLines(lines *[lookaheadLines]lookahead, position, limit int) (count, end int) {
	if !hasVectorScan {
		return t.findLinesScalar(lines, position, limit)
	}
	return findLinesAVX2(unsafe.SliceData(t), lines, position, limit, &vectorTables)
}

//go:noescape
func findLinesAVX2(text *byte, lines *[lookaheadLines]lookahead, position, limit int, tables *scanTables) (count, end int)

// prefetchLines starts loading two cache lines from address on. They need not exist.
//
//go:noescape
func prefetchLines(address unsafe.Pointer)

// prefetchLayouts starts loading the names and indexes of sources. Between two requests they leave the processor's cache,
// and the field loop would wait for each cache line in turn.
//
//go:noescape
func prefetchLayouts(sources []foundSource)

// The constants that scan_amd64.s reads from go_asm.h.
//
//nolint:unused // The linter does not read assembly.
const (
	scanKindInt           = row.KindInt
	scanKindUint          = row.KindUint
	scanKindBool          = row.KindBool
	scanKindFloat32       = row.KindFloat32
	scanKindFloat64       = row.KindFloat64
	scanKindString        = row.KindString
	scanKindJump          = row.KindJump
	scanMaxShortMantissa  = int(row.MaxShortMantissa)
	scanMaxDigits         = int(row.MaxScale)
	scanBindingMultiplier = uint64(row.BindingMultiplier)
	// scanExponentFlag is added to the kind of a mantissa that an exponent follows. It exceeds every kind.
	scanExponentFlag = 64
	// scanFieldBytes is the output space that a jump, a number and the text of a short string need.
	scanFieldBytes = 2*row.MaxNumberBytes + 32
	// scanMaxSkippedSlots is about where a hash lookup becomes cheaper than comparing names in turn.
	scanMaxSkippedSlots = 24
	// scanMaxPrefetchBytes is where the processor's own prefetching takes over.
	scanMaxPrefetchBytes = 2048
	// scanMaxDecimalPrefix bounds the bits of a mantissa from bit 47 on.
	scanMaxDecimalPrefix = maxLongMantissa >> 47
	// scanMaxOutputBytes bounds one call, because assembly cannot be preempted.
	scanMaxOutputBytes = 32 << 10
)

// scanTables holds the constant operands of scanFieldsAVX2.
type scanTables struct {
	minus, point, zero, nine  [32]byte
	quote, backslash, space   [32]byte
	newline, equals, exponent [32]byte
	tens                      [32]byte   // The weights that combine two digits.
	hundreds, tenThousands    [16]uint16 // The weights that combine two pairs; two quadruples.
	// suffixMask, read from offset n, selects the last n of 32 bytes.
	suffixMask [64]byte
	// The low bits of the tag and the encoded size, by the leading zeros of a payload.
	lengthCodes, sizes [65]byte
	powersOfFive       [len(powersOfFive)]uint64
	// prefixMask, read from offset 32-n, selects the first n of 32 bytes.
	prefixMask      [64]byte
	nameMultipliers [len(nameMultipliers)]uint64
	// suffixKinds has the kind of a number by its last character, or 0.
	suffixKinds [256]row.Kind
}

var vectorTables = func() (tables scanTables) {
	fill := func(character byte) [32]byte { return [32]byte(bytes.Repeat([]byte{character}, 32)) }
	tables = scanTables{
		minus: fill('-'), point: fill('.'), zero: fill('0'), nine: fill(9), quote: fill('"'), backslash: fill('\\'), space: fill(' '),
		newline: fill('\n'), equals: fill('='), exponent: fill('e'), nameMultipliers: nameMultipliers,
		suffixKinds: [256]row.Kind{'i': row.KindInt, 'u': row.KindUint},
	}
	for index := range 32 {
		tables.tens[index] = [2]byte{10, 1}[index%2]
		tables.hundreds[index/2] = [2]uint16{100, 1}[index/2%2]
		tables.tenThousands[index/2] = [2]uint16{10000, 1}[index/2%2]
		tables.suffixMask[32+index] = 0xff
		tables.prefixMask[index] = 0xff
	}
	for zeros := range tables.sizes {
		encoded := row.AppendNumber(nil, 0, ^uint64(0)>>zeros)
		tables.lengthCodes[zeros] = encoded[0]
		tables.sizes[zeros] = byte(len(encoded))
	}
	tables.powersOfFive = powersOfFive
	return tables
}()
