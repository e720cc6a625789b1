//go:build !purego

package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func newPaddedText(t *testing.T, text string) paddedText {
	return padText(guardtest.Clone(t, []byte(text), paddingBytes))
}

func TestVectorLineSearchAgreesWithScalar(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	for range 5000 {
		var built strings.Builder
		for range random.IntN(300) {
			built.WriteString(pick(random, " ", `\ `, `\`, "\n", "\n", "\t", "é", "m", strings.Repeat("x", random.IntN(130))))
		}
		text := newPaddedText(t, built.String())
		limit := random.IntN(len(text) + 1)
		var expected, actual [lookaheadLines]lookahead
		expectedCount, expectedEnd := text.findLinesScalar(&expected, 0, limit)
		count, end := text.findLines(&actual, 0, limit)
		if count != expectedCount || end != expectedEnd || actual != expected {
			t.Fatalf("%q up to %d: lines %v end at %d, expected %v and %d", text, limit, actual[:count], end, expected[:expectedCount], expectedEnd)
		}
	}
}

// The scalar parser takes over whatever the vector loop declines, so only this test shows that the loop finds names by hashName.
func TestVectorLoopFindsFieldsInAnyOrder(t *testing.T) {
	if !hasVectorScan {
		t.Skip("the processor has no AVX2")
	}
	random := rand.New(rand.NewPCG(6, 0))
	var names []byte
	var ends []uint32
	var indexes []row.FieldIndex
	var fields []string
	for index := range 200 {
		start := len(names)
		names = appendEscapedName(names, fmt.Appendf(nil, "%s%s%d", pick(random, "", "a=b"), strings.Repeat("n", index/2), index))
		ends = append(ends, uint32(len(names)))
		indexes = append(indexes, row.FieldIndex(index))
		fields = append(fields, string(names[start:])+pick(random, "1.5", "1.250000e+02", "-2.5E-7", "1e6", "7u", "-3i", "t", "F", "True", "false", `"ok"`))
	}
	random.Shuffle(len(fields), func(first, second int) { fields[first], fields[second] = fields[second], fields[first] })
	known := newDictionary(names, ends)
	scan := fieldScan{
		text: newPaddedText(t, strings.Repeat(" ", minVectorPosition)+strings.Join(fields, ",")), position: minVectorPosition,
		output: make([]byte, 0, 1<<14), layout: &layout{indexes: indexes, nameList: known.nameList, dictionary: known},
	}
	if !scan.scanCommonFields() || scan.fieldCount != len(fields) {
		t.Fatalf("the loop stopped after %d of %d fields, at %.80q", scan.fieldCount, len(fields), scan.text[scan.position:])
	}
	complete := scan
	memory := guardtest.Allocate[byte](t, len(complete.output), 0)
	for capacity := range memory {
		scan = fieldScan{text: complete.text, position: minVectorPosition, output: memory[len(memory)-capacity:][:0], layout: complete.layout}
		if scan.scanCommonFields() || !bytes.HasPrefix(complete.output, scan.output) {
			t.Fatalf("an output of the capacity %d became %x, expected a part of %x", capacity, scan.output, complete.output)
		}
	}
}
