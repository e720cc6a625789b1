package format

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Equal timestamps share one slot of text, so the output is much longer than that text.
func TestBlockOfEqualTimestampsStaysInItsBuffer(t *testing.T) {
	var texts valueTexts
	texts.printTimestamps(slices.Repeat([]int64{1.7e18}, blockValues), &Table{Precision: 1})
	expected := strings.Repeat(",1700000000000000000", blockValues)
	memory := guardtest.Allocate[byte](t, 2*len(expected), 0)
	for capacity := range memory {
		if actual := texts.appendBlock(memory[len(memory)-capacity:][:0], blockValues, true); string(actual) != expected {
			t.Fatalf("the capacity %d gives %s, expected %s", capacity, actual, expected)
		}
	}
}

func TestPrintingKernelsStayInTheirBuffers(t *testing.T) {
	longestValues := []row.Value{
		row.IntValue(-1234567), row.FloatValue(-1.2345678901234567e-6), row.FloatValue(-math.MaxFloat64), row.StringValue(bytes.Repeat([]byte{1}, 33)),
	}
	for _, allowsWide := range []bool{true, false} {
		limitKernels(t, true, allowsWide)
		for _, count := range []int{1, 3, 4, 9, blockValues - 1, blockValues} {
			for _, value := range longestValues {
				checkSeriesBounds(t, value, count)
			}
		}
	}
}

// checkSeriesBounds prints count series into buffers of every capacity up to one that the printer does not replace.
func checkSeriesBounds(t *testing.T, value row.Value, count int) {
	var printer SeriesPrinter
	var column codec.Column
	var names, expected []byte
	for index := range count {
		column.Append(value)
		names = wire.AppendStrings(names, "n")
		expected = appendJSONCell(append(expected, `"n"-9223372036854775808`...), value.Kind, column.Bits[index], &column, index)
	}
	column.Kinds, column.Bits = guardtest.Clone(t, column.Kinds, 0), guardtest.Clone(t, column.Bits, 0)
	printer.layout.BeforeName, printer.layout.AfterName = []byte{'"'}, []byte{'"'}
	printer.names = guardtest.Clone(t, names, copyBlockBytes)
	printer.timestamps.text = guardtest.Allocate[byte](t, 0, blockValues*numberSlotBytes+copyBlockBytes)
	printer.values.text = guardtest.Allocate[byte](t, 0, blockValues*numberSlotBytes+copyBlockBytes)
	names = printer.beginSource(names)
	timestamps := guardtest.Clone(t, slices.Repeat([]int64{math.MinInt64}, count), 0)
	printer.timestamps.printTimestamps(timestamps, &Table{Precision: 1})
	printer.values.printValues(&column, 0, count)
	memory := guardtest.Allocate[byte](t, 4*len(expected)+2*piecePaddingBytes, 0)
	for capacity := len(expected) / 2; capacity <= len(memory); capacity++ {
		buffer := memory[len(memory)-capacity:][:0]
		actual, _ := printer.joinBlock(buffer, names, count)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("%d series with the capacity %d give %s, expected %s", count, capacity, actual, expected)
		}
		if &actual[0] == &buffer[:1][0] {
			return
		}
	}
	t.Fatalf("%d series did not fit %d bytes, expected them to", count, len(memory))
}
