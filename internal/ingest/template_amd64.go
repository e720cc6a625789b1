//go:build !purego

package ingest

import (
	"bytes"

	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

var hasTemplateKernel = hasVectorScan && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2

const (
	// minTemplateBytes is the size of fields and timestamp from which the kernels repay their start.
	minTemplateBytes = 96
	// maxTemplatePause is the most lines that skip the kernel after it has refused many in a row.
	maxTemplatePause = 63
	// The kernel's stores exceed what it has produced by up to these amounts.
	spareEndCount, spareOutputBytes = 16, 32
)

// templateScan converts lines that have consecutive fields of their layout, and only short numbers.
type templateScan struct {
	ends []uint32 // The kernel's scratch memory.
	// pause is the lines to skip after the next refusal, and skipCount the rest of the current pause.
	pause, skipCount int
}

// scanLine consumes all fields of the line that ends at newline, or reports false and changes nothing in scan.
func (t *templateScan) scanLine(scan *fieldScan, known *layout, newline int) bool {
	if !hasTemplateKernel || newline-scan.position < minTemplateBytes || !known.isSequential || scan.position < minVectorPosition {
		return false
	}
	if t.skipCount > 0 {
		t.skipCount--
		return false
	}
	if !t.convertLine(scan, known.dictionary) {
		t.skipCount, t.pause = t.pause, min(2*t.pause+1, maxTemplatePause)
		return false
	}
	t.pause /= 2
	return true
}

func (t *templateScan) convertLine(scan *fieldScan, names *dictionary) bool {
	first := 0
	if !bytes.HasPrefix(scan.text[scan.position:], names.name(0)) {
		if first = names.findSlot(scan.text, scan.position); first < 0 {
			return false
		}
	}
	slots, fields := names.slots[first:], (*byte)(scan.text.address(scan.position))
	if len(t.ends) < len(slots)+spareEndCount {
		t.ends = make([]uint32, 2*len(slots)+spareEndCount)
	}
	count, namesBytes := matchNamesAVX512(fields, names.text[slots[0].offset:], t.ends[:len(slots)], &templateConstants)
	// An escaped equals sign in a name would make the kernel count two fields for one slot.
	if count == 0 || int(slots[count-1].offset+slots[count-1].length-slots[0].offset) != namesBytes ||
		cap(scan.output)-len(scan.output) < (count+1)*row.MaxNumberBytes+spareOutputBytes {
		return false
	}
	output := scan.output
	if first > 0 {
		output = row.AppendNumber(output, row.KindJump, uint64(first))
	}
	valuesBytes := convertValuesAVX512(fields, t.ends[:count], output[len(output):], &templateConstants)
	if valuesBytes > 0 {
		scan.output, scan.position, scan.fieldCount = output[:len(output)+valuesBytes], scan.position+int(t.ends[count-1]), count
	}
	return valuesBytes > 0
}

// matchNamesAVX512 counts the fields up to the next space or control character. It returns 0 unless there are at most
// len(ends), and their names and equals signs together are the first namesBytes of names. It sets ends to the
// offset after each value, and repeats the last 3 times.
//
//go:noescape
func matchNamesAVX512(fields *byte, names []byte, ends []uint32, tables *templateTables) (count, namesBytes int)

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
