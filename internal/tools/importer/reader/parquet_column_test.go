package reader

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestNumberTextMatchesStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		mantissa := (random.Int64N(2*row.MaxMantissa) - row.MaxMantissa) / int64(row.PowersOfTen[random.IntN(17)])
		if mantissa/1e12 == 0 {
			mantissa *= int64(row.PowersOfTen[random.IntN(4)])
		}
		kind := row.Kind(random.IntN(int(row.MaxScale) + 1))
		expected := strconv.FormatFloat(row.ToFloat64(kind, uint64(mantissa)), 'f', -1, 64)
		if actual := string(appendNumberText(nil, kind, uint64(mantissa))); actual != expected {
			t.Fatalf("mantissa %d at scale %d gives %q, expected %q", mantissa, kind, actual, expected)
		}
	}
}

// The pages of the columns end at different rows, and each column takes another path of columnReader.
func TestParquetColumnsStayAlignedAcrossPages(t *testing.T) {
	type record struct {
		Time    int64    `parquet:"time,timestamp(millisecond)"`
		Turbine string   `parquet:"turbine,dict"`
		Power   *float64 `parquet:"power"`
		Pitch   *float64 `parquet:"pitch,dict"`
		Counter *int64   `parquet:"counter"`
		Code    *int32   `parquet:"code"`
		Note    *string  `parquet:"note,plain"`
	}
	random := rand.New(rand.NewPCG(1, 0))
	var content bytes.Buffer
	writer := parquet.NewGenericWriter[record](&content, parquet.PageBufferSize(3000), parquet.MaxRowsPerRowGroup(4000))
	var expected []string
	for index := range 10_000 {
		current := record{Time: 1.7e12 + int64(index), Turbine: fmt.Sprint("t", index/700)}
		key := row.AppendLabel(row.AppendLabel(nil, row.MeasurementLabel, "m"), "turbine", current.Turbine)
		isPresent := func(name string, value row.Value) bool {
			isDrawn := random.IntN(3) < index/1000%4
			if isDrawn {
				expected = append(expected, formatReading(key, []byte(name), current.Time*1e6, value))
			}
			return isDrawn
		}
		if value := random.NormFloat64(); isPresent("power", row.FloatValue(value)) {
			current.Power = &value
		}
		if value := float64(random.IntN(90)) / 10; isPresent("pitch", row.FloatValue(value)) {
			current.Pitch = &value
		}
		if value := int64(random.Uint64()) | math.MinInt64*int64(index%2); isPresent("counter", row.IntValue(value)) {
			current.Counter = &value
		}
		if value := random.Int32(); isPresent("code", row.IntValue(int64(value))) {
			current.Code = &value
		}
		if value := fmt.Sprint("note ", random.IntN(3)); isPresent("note", row.StringValue([]byte(value))) {
			current.Note = &value
		}
		if _, err := writer.Write([]record{current}); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	slices.Sort(expected)
	if actual, err := importReadings(t, content.String(), Options{Measurement: "m", Tags: []string{"turbine"}}); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("%d readings and error %v, expected %d equal ones", len(actual), err, len(expected))
	}
}
