package format

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"unique"

	"github.com/juniper-grid/sensorlog/internal/api/compactanswer"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// generateSources returns sources whose names are most of a range of nameCount, and whose timestamps repeat.
func generateSources(random *rand.Rand, nameCount int) []query.LatestReadings {
	values := generateReadings(random)
	sources := make([]query.LatestReadings, random.IntN(12))
	prefix := strings.Repeat(awkwardTexts[random.IntN(len(awkwardTexts))], random.IntN(2)*random.IntN(40))
	ordinal := 1
	for index := range sources {
		source := &sources[index]
		source.FirstOrdinal = ordinal
		if index > 0 {
			source.Key = row.AppendLabel(nil, []byte("tag"), fmt.Append(nil, awkwardTexts[index%len(awkwardTexts)], index))
		}
		first, timestampCount := random.IntN(2)*random.IntN(nameCount), 1+random.Int64N(1<<random.IntN(10))
		for number := first; number < first+nameCount; number++ {
			if number == first || random.IntN(20) > 0 || index%3 == 0 {
				source.Names = wire.AppendBytes(source.Names, fmt.Append(nil, prefix, number))
				source.Timestamps = append(source.Timestamps, 1.7e18-random.Int64N(timestampCount)*1e16)
				source.Values.Append(convertValue(values[random.IntN(len(values))].value))
				ordinal++
			}
		}
		if random.IntN(3) > 0 {
			source.SharedNames = unique.Make(string(source.Names)).Value()
		}
	}
	return sources
}

// printAnswer returns the text that write produces in a format, and its gzip stream.
func printAnswer(t *testing.T, formatName string, write func(Writer) error) (text, compressed []byte) {
	outputFormat, _ := Lookup(formatName)
	compressor := gzipstream.AcquireEncoder()
	defer compressor.Release()
	writer := outputFormat.NewWriter(func(data []byte, isLast bool) error {
		text = append(text, data...)
		compressor.CompressPiece(data, isLast)
		return nil
	}, Table{Precision: 1, Compressor: compressor})
	defer writer.Close()
	if err := errors.Join(write(writer), writer.Finish()); err != nil {
		t.Fatal(err)
	}
	compressed = bytes.Clone(compressor.TakeOutput())
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, text) {
		t.Fatalf("the gzip stream gives %d bytes and the error %v, expected the %d bytes of %s", len(actual), err, len(text), formatName)
	}
	return text, compressed
}

func describeReading(name, tag string, timestamp int64, value any) string {
	if number, isFloat := value.(float64); isFloat {
		return fmt.Sprintf("%q %q %d float %x", name, tag, timestamp, math.Float64bits(number))
	}
	return fmt.Sprintf("%q %q %d %T %v", name, tag, timestamp, value, value)
}

func TestCompactAnswerRestoresEveryReading(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := range 30 {
		limitKernels(t, iteration < 24, iteration < 18)
		sources := generateSources(random, []int{1, 5, 70, 300, 1500, maxTableNames + 500}[iteration%6])
		write := func(writer Writer) (err error) {
			for index := range sources {
				err = errors.Join(err, NewLatestVisitor(writer)(&sources[index]))
			}
			return err
		}
		printAnswer(t, "json", write)
		text, _ := printAnswer(t, CompactName, write)
		var expected []string
		for index := range sources {
			_ = sources[index].VisitSeries(func(series *query.Series, timestamps []int64, values *codec.Column) error {
				value := values.Value(0)
				typed := [...]any{value.Float64(), int64(value.Bits), value.Bits, value.Bits != 0, string(value.Text)}[value.Type()]
				expected = append(expected, describeReading(string(series.Name), series.Labels().Get("tag"), timestamps[0], typed))
				return nil
			})
		}
		count := 0
		for reading, err := range compactanswer.Read(bytes.NewReader(text)) {
			actual := describeReading(reading.Labels[row.FieldLabel], reading.Labels["tag"], reading.Timestamp, reading.Value)
			if err != nil || count == len(expected) || actual != expected[count] {
				t.Fatalf("answer %d: reading %d is %s with the error %v, expected %s", iteration, count, actual, err, expected[min(count, len(expected)-1)])
			}
			count++
		}
		if count != len(expected) {
			t.Fatalf("answer %d has %d readings, expected %d", iteration, count, len(expected))
		}
	}
}

// Without its hints, the fixed code would save at most half.
func TestHintsCompressTheTimestampsOfReadings(t *testing.T) {
	var timestamps []int64
	var values codec.Column
	for index := range int64(40_000) {
		timestamps = append(timestamps, 1.7e18+index*5e8)
		values.Append(row.FloatValue(float64(index%977) / 10))
	}
	text, compressed := printAnswer(t, "json", func(writer Writer) error {
		return NewReadingsVisitor(writer)(&query.Series{Ordinal: 1, Name: []byte("power")}, timestamps, &values)
	})
	if 3*len(compressed) > len(text) {
		t.Errorf("%d bytes were compressed to %d, expected at most a third", len(text), len(compressed))
	}
}
