package format

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// reading is a row in a form that every decoder below can produce.
type reading struct {
	name, measurement, tag string // The tag is called "value", like a column.
	timestamp              int64
	value                  any
}

var awkwardTexts = []string{`=1+1`, `-x`, ` @a`, `'quoted`, `a,b "c"`, `é=ü; x`, `back\slash`}

func generateReadings(random *rand.Rand) (readings []reading) {
	for seriesIndex, text := range awkwardTexts {
		for index := range []int{1, 40, 3000, 150_000, 7, 2, 900}[seriesIndex] {
			readings = append(readings, reading{text + "_field", "m " + text, text, int64(index) - 5, []any{
				float64(random.Int64N(2e6)-1e6) / row.PowersOfTen[random.IntN(9)], random.NormFloat64() * math.Pow(10, float64(random.IntN(60)-30)),
				float64(random.Float32()), math.Copysign(0, -1), int64(random.Uint64()), random.Uint64(), random.IntN(2) == 0,
				awkwardTexts[random.IntN(len(awkwardTexts))] + "\n\t<", "",
			}[random.IntN(9)]})
		}
	}
	return readings
}

func convertValue(value any) row.Value {
	switch typed := value.(type) {
	case float64:
		return row.FloatValue(typed)
	case int64:
		return row.IntValue(typed)
	case uint64:
		return row.UintValue(typed)
	case bool:
		return row.BoolValue(typed)
	default:
		return row.StringValue([]byte(value.(string)))
	}
}

func encodeReadings(t *testing.T, name string, readings []reading) []byte {
	var encoded []byte
	outputFormat, _ := Lookup(name)
	writer := outputFormat.NewWriter(func(data []byte, _ bool) error { encoded = append(encoded, data...); return nil },
		Table{LabelNames: []string{row.FieldLabel, row.MeasurementLabel, "value"}, Precision: 1})
	defer writer.Close()
	for series := (query.Series{}); len(readings) > 0; {
		first := readings[0]
		if first.name != string(series.Name) {
			key := row.AppendSourceKey(nil, []row.Label{{Name: row.MeasurementLabel, Value: first.measurement}, {Name: "value", Value: first.tag}})
			series = query.Series{Ordinal: series.Ordinal + 1, Key: key, Name: []byte(first.name)}
		}
		var timestamps []int64
		columns := make([]codec.Column, 1)
		for ; len(readings) > 0 && readings[0].name == first.name && len(timestamps) < 500; readings = readings[1:] {
			timestamps = append(timestamps, readings[0].timestamp)
			columns[0].Append(convertValue(readings[0].value))
		}
		requireNoError(t, writer.WriteRows(&series, timestamps, columns))
	}
	requireNoError(t, writer.Finish())
	return encoded
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func parseTypedText(t *testing.T, text, typeName string) (value any) {
	var err error
	switch typeName {
	case "float":
		var bits uint64
		value, err = strconv.ParseFloat(text, 64)
		if err != nil {
			_, err = fmt.Sscanf(text, "NaN(0x%x)", &bits)
			value = math.Float64frombits(bits)
		}
	case "int":
		value, err = strconv.ParseInt(text, 10, 64)
	case "uint":
		value, err = strconv.ParseUint(text, 10, 64)
	case "bool":
		value, err = strconv.ParseBool(text)
	default:
		value = text
	}
	requireNoError(t, err)
	return value
}

// decodeJSON takes the types, which JSON does not show, from expected.
func decodeJSON(t *testing.T, encoded []byte, expected []reading) (readings []reading) {
	var result struct {
		Series []struct {
			Labels     map[string]string
			Timestamps []int64
			Values     []any
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	requireNoError(t, decoder.Decode(&result))
	for _, series := range result.Series {
		for index, value := range series.Values {
			if number, ok := value.(json.Number); ok {
				original := expected[len(readings)].value
				if shortest, _ := json.Marshal(original); len(number) > len(shortest)+1 { // An exponent may have a leading zero.
					t.Fatalf("number %s is longer than %s", number, shortest)
				}
				value = parseTypedText(t, number.String(), typeNames[convertValue(original).Type()])
			}
			readings = append(readings, reading{series.Labels["__name__"], series.Labels["_measurement"], series.Labels["value"], series.Timestamps[index], value})
		}
	}
	return readings
}

func decodeCSV(t *testing.T, encoded []byte, _ []reading) (readings []reading) {
	records, err := csv.NewReader(bytes.NewReader(encoded)).ReadAll()
	requireNoError(t, err)
	if header := strings.Join(records[0], ","); header != "__name__,_measurement,label:value,timestamp,value,type" {
		t.Fatalf("header is %s", header)
	}
	for _, record := range records[1:] {
		for column, cell := range record {
			if isText := column < 3 || column == 4 && record[5] == "string"; isText && strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
				t.Fatalf("cell %q is a formula", cell)
			}
			record[column] = UnguardText(cell)
		}
		readings = append(readings, reading{record[0], record[1], record[2], parseTypedText(t, record[3], "int").(int64), parseTypedText(t, record[4], record[5])})
	}
	return readings
}

func decodeLines(t *testing.T, encoded []byte, _ []reading) (readings []reading) {
	for decoder := lineprotocol.NewDecoderWithBytes(encoded); decoder.Next(); {
		var current reading
		measurement, measurementError := decoder.Measurement()
		current.measurement = string(measurement)
		_, tag, tagError := decoder.NextTag()
		current.tag = string(tag)
		name, value, fieldError := decoder.NextField()
		requireNoError(t, errors.Join(measurementError, tagError, fieldError))
		current.name, current.value = string(name), value.Interface()
		instant, err := decoder.Time(lineprotocol.Nanosecond, time.Time{})
		requireNoError(t, err)
		current.timestamp = instant.UnixNano()
		readings = append(readings, current)
	}
	return readings
}

func decodeParquet(t *testing.T, encoded []byte, _ []reading) (readings []reading) {
	rows, err := parquet.Read[struct {
		Name        string   `parquet:"__name__,optional"`
		Measurement string   `parquet:"_measurement,optional"`
		Tag         string   `parquet:"label:value,optional"`
		Timestamp   int64    `parquet:"timestamp,timestamp(nanosecond)"`
		Float       *float64 `parquet:"value_float"`
		Int         *int64   `parquet:"value_int"`
		Uint        *uint64  `parquet:"value_uint"`
		Bool        *bool    `parquet:"value_bool"`
		String      *string  `parquet:"value_string"`
	}](bytes.NewReader(encoded), int64(len(encoded)))
	requireNoError(t, err)
	for _, decoded := range rows {
		values := slices.Concat(listPresent(decoded.Float), listPresent(decoded.Int), listPresent(decoded.Uint), listPresent(decoded.Bool), listPresent(decoded.String))
		if len(values) != 1 {
			t.Fatalf("row has values %v, expected one", values)
		}
		readings = append(readings, reading{decoded.Name, decoded.Measurement, decoded.Tag, decoded.Timestamp, values[0]})
	}
	return readings
}

func listPresent[T any](optional *T) []any {
	if optional == nil {
		return nil
	}
	return []any{*optional}
}

func TestReadingsRoundTrip(t *testing.T) {
	for name, decode := range map[string]func(*testing.T, []byte, []reading) []reading{
		"json": decodeJSON, "csv": decodeCSV, "line": decodeLines, "parquet": decodeParquet, "arrow": decodeArrow,
	} {
		t.Run(name, func(t *testing.T) {
			expected := generateReadings(rand.New(rand.NewPCG(1, 0)))
			if name != "line" { // Line protocol has no such numbers.
				expected[0].value, expected[1].value = math.Inf(1), math.Inf(-1)
			}
			if name == "parquet" || name == "csv" || name == "arrow" {
				expected[2].value = math.Float64frombits(0x7ff0000000000002)
			}
			actual := decode(t, encodeReadings(t, name, expected), expected)
			if len(actual) != len(expected) {
				t.Fatalf("%d readings, expected %d", len(actual), len(expected))
			}
			if name == "json" {
				expected[0].value, expected[1].value = "+Inf", "-Inf"
			}
			for index, decoded := range actual {
				original := expected[index]
				isEqual := convertValue(decoded.value).Equal(convertValue(original.value))
				decoded.value, original.value = nil, nil
				if !isEqual || decoded != original {
					t.Fatalf("reading %d = %#v, expected %#v", index, actual[index], expected[index])
				}
			}
			if empty := decode(t, encodeReadings(t, name, nil), nil); len(empty) != 0 {
				t.Fatalf("an empty result decodes to %v", empty)
			}
		})
	}
}

func TestAppendTimestampMatchesStrconv(t *testing.T) {
	timestamps := []int64{math.MinInt64, 0, 1e18 - 1, 1e18, math.MaxInt64}
	for digits := range int64(10000) { // Every value of each group of four digits.
		timestamps = append(timestamps, (100+digits%822)*1e16+digits*(1e12+1e4)+(9999-digits)*(1e8+1))
	}
	for _, timestamp := range timestamps {
		if actual := string(appendTimestamp(nil, timestamp)); actual != strconv.FormatInt(timestamp, 10) {
			t.Fatalf("appendTimestamp(%d) = %s", timestamp, actual)
		}
	}
}

func TestRenderTable(t *testing.T) {
	var actual strings.Builder
	rowCount, err := RenderTable(&actual, strings.NewReader("turbine,timestamp,mean\nt2,1000000000,\n'=\x1b[0m,0,1.5\n"), time.FixedZone("", 3600), false)
	expected := fmt.Sprintln("turbine     timestamp                  mean") +
		fmt.Sprintln(`"=\x1b[0m"  1970-01-01T01:00:00+01:00  1.5`) +
		fmt.Sprintln("t2          1970-01-01T01:00:01+01:00  -")
	if err != nil || rowCount != 2 || actual.String() != expected {
		t.Errorf("RenderTable = %d, %v:\n%s, expected:\n%s", rowCount, err, &actual, expected)
	}
	if _, err = RenderTable(io.Discard, strings.NewReader("turbine,timestamp,mean\nt2,10"), time.UTC, false); err == nil {
		t.Error("a truncated result gave no error")
	}
}

func TestAppendDecimalMatchesStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		mantissa := (random.Int64N(2e9) - 1e9) / int64(row.PowersOfTen[random.IntN(11)]) * int64(row.PowersOfTen[random.IntN(5)])
		kind := row.Kind(random.IntN(7))
		expected := "," + strconv.FormatFloat(row.ToFloat64(kind, uint64(mantissa)), 'f', -1, 64)
		if actual := string(appendJSONCell([]byte(","), kind, uint64(mantissa), nil, 0)); actual != expected {
			t.Fatalf("mantissa %d at scale %d gives %q, expected %q", mantissa, kind, actual, expected)
		}
	}
}

func TestIsPlainTextChecksEveryByte(t *testing.T) {
	for length := 1; length <= 25; length++ {
		for position := range length {
			for character := range 256 {
				text := bytes.Repeat([]byte{"a !#[]~"[(length+position)%7]}, length)
				text[position] = byte(character)
				expected := character >= ' ' && character < 0x80 && character != '"' && character != '\\'
				if actual := isPlainText(text); actual != expected {
					t.Fatalf("isPlainText(%q) = %v, expected %v", text, actual, expected)
				}
			}
		}
	}
}

func TestAppendFloatMatchesStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	numbers := []float64{0, math.Copysign(0, -1), 1e-6, math.Nextafter(1e-6, 0), 1 << 52, 1<<52 - 0.5, 1e21, 1e15, 0.3, math.MaxFloat64, 5e-324}
	for range 200_000 {
		number := math.Ldexp(random.Float64()-0.5, random.IntN(80)-22)
		short := float64(random.Int64N(1e6)) / row.PowersOfTen[random.IntN(12)]
		numbers = append(numbers, number, float64(float32(number)), short, math.Nextafter(short, 0), float64(float32(short)), math.Round(number))
	}
	for _, number := range numbers {
		notation := byte('f')
		if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
			notation = 'e'
		}
		if actual, expected := string(AppendFloat([]byte(","), number)), ","+strconv.FormatFloat(number, notation, -1, 64); actual != expected {
			t.Fatalf("AppendFloat(%b) = %q, expected %q", number, actual, expected)
		}
	}
}

func TestTimestampArrayMatchesStrconv(t *testing.T) {
	random, timestamps := rand.New(rand.NewPCG(1, 0)), []int64{math.MinInt64, 0, 1e18 - 1, 1e18, math.MaxInt64, 1.7e18, 1.7e18 + 5e8 + 7, 1.7e18 + 1e9 + 7}
	for range 10_000 {
		timestamps = append(timestamps, timestamps[len(timestamps)-1]+(random.Int64N(2e11)-5e10)>>random.IntN(40))
	}
	expected, _ := json.Marshal(timestamps) // Integers always marshal.
	writer := jsonWriter{jsonScratch: new(jsonScratch), table: Table{Precision: 1}}
	if actual := append(writer.appendTimestamps([]byte("["), timestamps, false), ']'); !bytes.Equal(actual, expected) {
		t.Fatalf("appendTimestamps gives %.500s, expected %.500s", actual, expected)
	}
}
