package ingest

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

var hasTemplateKernel = hasVectorScan && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2

const (
	// minTemplateFields is the number of fields from which the kernel repays its start.
	minTemplateFields = 8
	// maxTemplatePause is the most lines that skip the kernel after it has refused many in a row.
	maxTemplatePause = 63
	// The kernel's stores exceed what it has produced by up to these amounts.
	spareEndCount, spareOutputBytes = 16, 32
)

// templateScan converts lines that have exactly the fields of their layout, in order, and only short numbers.
type templateScan struct {
	ends []uint32 // The kernel's scratch memory.
	// pause is the lines to skip after the next refusal, and skipCount the rest of the current pause.
	pause, skipCount int
}

// scanLine consumes all fields of a line, or reports false and changes nothing in scan.
func (t *templateScan) scanLine(scan *fieldScan, known *layout) bool {
	fieldCount := len(known.indexes)
	if !hasTemplateKernel || fieldCount < minTemplateFields || !known.isSequential || scan.position < minVectorPosition ||
		cap(scan.output)-len(scan.output) < fieldCount*row.MaxNumberBytes+spareOutputBytes {
		return false
	}
	if t.skipCount > 0 {
		t.skipCount--
		return false
	}
	if len(t.ends) < fieldCount+spareEndCount {
		t.ends = make([]uint32, 2*fieldCount+spareEndCount)
	}
	ends, fields := t.ends[:fieldCount], (*byte)(scan.text.address(scan.position))
	outputBytes := 0
	if matchNamesAVX512(fields, known.dictionary.text, ends, &templateConstants) {
		outputBytes = convertValuesAVX512(fields, ends, scan.output[len(scan.output):], &templateConstants)
	}
	if outputBytes == 0 {
		t.skipCount, t.pause = t.pause, min(2*t.pause+1, maxTemplatePause)
		return false
	}
	t.pause /= 2
	scan.output, scan.position, scan.fieldCount = scan.output[:len(scan.output)+outputBytes], scan.position+int(ends[fieldCount-1]), fieldCount
	return true
}

// matchNamesAVX512 reports whether the text from fields to the next space or control character has len(ends) fields, whose
// names and equals signs together are names. It sets ends to the offset after each value, and repeats the last 3 times.
//
//go:noescape
func matchNamesAVX512(fields *byte, names []byte, ends []uint32, tables *templateTables) bool

// convertValuesAVX512 encodes the values that precede ends into the capacity of output, and returns their
// size. It returns 0 unless each is a plain decimal or integer of at most 15 characters.
//
//go:noescape
func convertValuesAVX512(fields *byte, ends []uint32, output []byte, tables *templateTables) int

// templateTables holds the constant operands of both kernels.
type templateTables struct{ indexes, laneIndexes, reversedLaneIndexes [64]byte }

var templateConstants = func() (tables templateTables) {
	for index := range byte(64) {
		tables.indexes[index], tables.laneIndexes[index], tables.reversedLaneIndexes[index] = index, index%16, 15-index%16
	}
	return tables
}()
