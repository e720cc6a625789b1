package codec

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var effortNames = [...]string{Fast: "fast", Compact: "compact"}

func requireEqualColumns(t testing.TB, actual, expected *Column) {
	t.Helper()
	if actual.Len() != expected.Len() {
		t.Fatalf("column has %d values, expected %d", actual.Len(), expected.Len())
	}
	for index := range expected.Len() {
		value := actual.Value(index)
		if !value.Equal(expected.Value(index)) {
			t.Fatalf("value %d of %d = %v, expected %v", index, expected.Len(), value, expected.Value(index))
		}
	}
}

// requireRoundTrip encodes column after a prefix, decodes it after another value,
// and returns the block and the decoded values.
func requireRoundTrip(t testing.TB, encoder *Encoder, decoder *Decoder, column *Column) ([]byte, *Column) {
	t.Helper()
	prefix := []byte("prefix")
	block, hasPrefix := bytes.CutPrefix(encoder.AppendValues(bytes.Clone(prefix), column), prefix)
	if !hasPrefix {
		t.Fatal("AppendValues changed the existing bytes of dst")
	}
	var actual, expected, decoded Column
	actual.Append(row.StringValue(prefix))
	expected.Append(row.StringValue(prefix))
	expected.AppendRange(column, 0, column.Len())
	if err := decoder.DecodeValues(&actual, block, column.Len()); err != nil {
		t.Fatalf("DecodeValues of %d values: %v", column.Len(), err)
	}
	requireEqualColumns(t, &actual, &expected)
	decoded.AppendRange(&actual, 1, actual.Len())
	return block, &decoded
}

func TestIrregularColumnsRoundTrip(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for seed := range uint64(10000) {
		column := generateIrregularColumn(rand.New(rand.NewPCG(seed, 0)))
		// A merge encodes what an earlier block decoded to.
		for _, effort := range []Effort{Effort(seed % 2), Compact} {
			encoder.Effort = effort
			_, column = requireRoundTrip(t, &encoder, &decoder, column)
			for index, kind := range column.Kinds {
				if mantissa := int64(column.Bits[index]); kind <= row.MaxScale && max(mantissa, -mantissa) > row.MaxMantissa {
					t.Fatalf("seed %d: decoded mantissa %d exceeds MaxMantissa", seed, mantissa)
				}
			}
		}
	}
}

func TestEmptyColumnRoundTrips(t *testing.T) {
	if block, _ := requireRoundTrip(t, new(Encoder), new(Decoder), new(Column)); len(block) != 0 {
		t.Fatalf("empty column takes %d bytes, expected 0", len(block))
	}
}

func measureBitsPerValue(t *testing.T, effort Effort, source signal, count int) float64 {
	t.Helper()
	const blockCount = 40
	encoder, byteCount := Encoder{Effort: effort}, 0
	for seed := range uint64(blockCount) {
		block, _ := requireRoundTrip(t, &encoder, new(Decoder), source.generateColumn(seed, count))
		byteCount += len(block)
	}
	return 8 * float64(byteCount) / float64(blockCount*count)
}

func TestSizeIsNearEntropy(t *testing.T) {
	for _, source := range signals {
		fast := measureBitsPerValue(t, Fast, source, 120)
		small, large := measureBitsPerValue(t, Compact, source, 1000), measureBitsPerValue(t, Compact, source, 4096)
		t.Logf("%-21s entropy %5.2f, fast/120 %5.2f, compact/1000 %5.2f, compact/4096 %5.2f bits",
			source.name, source.entropyBits, fast, small, large)
		if limit := 1.1*source.entropyBits + 0.05; source.entropyBits > 0 && large > limit {
			t.Errorf("%s: Compact takes %.2f bits per value, expected at most %.2f", source.name, large, limit)
		}
	}
}

func TestTruncatedBlocksAreRejected(t *testing.T) {
	var decoder Decoder
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		column := generateIrregularColumn(random)
		block := (&Encoder{Effort: Effort(seed % 2)}).AppendValues(nil, column)
		for _, damaged := range [][]byte{block[:random.IntN(len(block))], block[:len(block)-1], append(block, 0)} {
			var decoded Column
			if err := decoder.DecodeValues(&decoded, damaged, column.Len()); !errors.Is(err, ErrMalformed) || decoded.Len() != 0 {
				t.Fatalf("seed %d: %d of %d bytes gave %d values and error %v, expected none and ErrMalformed",
					seed, len(damaged), len(block), decoded.Len(), err)
			}
		}
	}
}

func TestValuesDoNotAllocate(t *testing.T) {
	for _, source := range signals {
		for effort, effortName := range effortNames {
			column := source.generateColumn(0, 2000)
			encoder := Encoder{Effort: Effort(effort)}
			var decoder Decoder
			var block []byte
			var decoded Column
			// The average is rounded down, which leaves out the growth of buffers.
			allocationCount := testing.AllocsPerRun(100, func() {
				block = encoder.AppendValues(block[:0], column)
				decoded.Reset()
				if err := decoder.DecodeValues(&decoded, block, column.Len()); err != nil {
					t.Fatal(err)
				}
			})
			if allocationCount != 0 {
				t.Errorf("%s, %s: %v allocations per block, expected 0", source.name, effortName, allocationCount)
			}
		}
	}
}

func FuzzDecodeValues(f *testing.F) {
	for seed := range uint64(200) {
		column := generateIrregularColumn(rand.New(rand.NewPCG(seed, 3)))
		if block := (&Encoder{Effort: Compact}).AppendValues(nil, column); len(block) < 1000 {
			f.Add(block, uint16(column.Len()))
		}
	}
	var decoder Decoder
	f.Fuzz(func(t *testing.T, block []byte, count uint16) {
		var decoded Column
		if err := decoder.DecodeValues(&decoded, block, int(count)); err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("error %v does not wrap ErrMalformed", err)
			}
			return
		}
		if decoded.Len() != int(count) {
			t.Fatalf("decoded %d values, expected %d", decoded.Len(), count)
		}
		for index := range decoded.Len() {
			if value := decoded.Value(index); value.Kind > row.KindString {
				t.Fatalf("value %d has kind %d", index, value.Kind)
			}
		}
	})
}

func FuzzValuesRoundTrip(f *testing.F) {
	f.Add(uint64(0), uint64(0x7ff8000000000001), uint8(Compact))
	var decoder Decoder
	f.Fuzz(func(t *testing.T, seed, floatBits uint64, effort uint8) {
		column := generateIrregularColumn(rand.New(rand.NewPCG(seed, 4)))
		column.Kinds[0], column.Bits[0] = row.KindFloat64, floatBits
		requireRoundTrip(t, &Encoder{Effort: Effort(effort % 2)}, &decoder, column)
	})
}
