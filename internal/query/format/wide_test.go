package format

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

func TestWideCSV(t *testing.T) {
	measured := Table{LabelNames: []string{row.MeasurementLabel}}
	for _, test := range []struct {
		table    Table
		series   []testSeries
		expected string
	}{
		{measured, []testSeries{
			{"t2", "wind", []int64{1e9}, [][]any{{7.0}}}, {"t1", "power", []int64{1e9 + 1, 2e9}, [][]any{{int64(-2), 1.5}}}, {"t1", "a,b", []int64{2e9}, [][]any{{"x\r\n\"y"}}},
		}, "turbine,_measurement,timestamp,\"a,b\",power,wind,_types\nt1,,1000000001,,-2,,|int|\nt1,,2000000000,\"x\r\n\"\"y\",1.5,,string|float|\nt2,,1000000000,,,7,||float\n"},
		{measured, []testSeries{{"t1", "turbine", []int64{0}, [][]any{{"on"}}}, {"t1", "timestamp", []int64{0}, [][]any{{true}}}},
			"label:turbine,_measurement,timestamp,field:timestamp,turbine\nt1,,0,true,on\n"},
		{measured, []testSeries{{"t1", "p", []int64{0}, [][]any{{1e15}}}}, "turbine,_measurement,timestamp,p,_types\nt1,,0,1000000000000000,float\n"},
		{Table{}, []testSeries{{"a,b", "p", []int64{0}, [][]any{{1.0}}}, {"WTG 1", "p", []int64{0}, [][]any{{2.0}}}, {"WTG", "p", []int64{0}, [][]any{{3.0}}}},
			"turbine,timestamp,p,_types\nWTG,0,3,float\nWTG 1,0,2,float\n\"a,b\",0,1,float\n"},
		{measured, nil, "turbine,_measurement,timestamp\n"},
		{Table{}, []testSeries{{"t1", "p", []int64{0}, [][]any{{1.0}}}}, "turbine,timestamp,p,_types\nt1,0,1,float\n"},
		{Table{Columns: []Column{{Name: "min"}, {Name: "max"}}}, []testSeries{{"", "p", []int64{0, 1}, [][]any{{nil, nil}, {int64(4), nil}}}, {"", "a,b", []int64{0}, [][]any{{1.0}, {2.0}}}},
			"turbine,timestamp,\"a,b_min\",\"a,b_max\",p_min,p_max\n,0,1,2,,4\n,1,,,,\n"},
		{Table{Columns: []Column{{Name: "min"}, {Name: "max"}}}, []testSeries{{"t1", "", []int64{0}, [][]any{{int64(4)}, {int64(math.MaxInt64)}}}},
			"turbine,timestamp,min,max,_types\nt1,0,4,9223372036854775807,float|int\n"},
	} {
		test.table.IsWide = true
		if actual, err := encodeTestSeries("csv", test.table, test.series); err != nil || string(actual) != test.expected {
			t.Errorf("%v: actual %q, %v; expected %q", test.series, actual, err, test.expected)
		}
	}
}

// generateWideTable returns shuffled series with equal, nested and disjoint timestamps, which fill a temporary file, and their rows.
func generateWideTable(random *rand.Rand) (all []testSeries, expected []record) {
	drawValues := map[string]func() any{
		"power": func() any { return random.NormFloat64() }, "count": func() any { return random.Uint64() }, "int:x": func() any { return random.IntN(2) == 0 },
		"note":  func() any { return []string{"", "a", "=b,c"}[random.IntN(3)] },
		"mixed": func() any { return []any{1.25, int64(random.IntN(9))}[random.IntN(2)] },
	}
	for turbine := range 12 {
		rows := map[int64]record{}
		for _, name := range slices.Sorted(maps.Keys(drawValues)) {
			current := testSeries{turbine: fmt.Sprintf("t%02d", turbine), name: name, columns: make([][]any, 1)}
			timestamp, interval, maxJitter := random.Int64N(2)*random.Int64N(9000)-5, 1+random.Int64N(3), 1+random.Int64N(2)*4
			for range []int{0, 1, 2048, 7000, 8192}[(turbine+len(name))%5] {
				timestamp += interval + random.Int64N(maxJitter)
				value, column := drawValues[name](), strings.Replace(name, "int:", "field:int:", 1)
				current.timestamps, current.columns[0] = append(current.timestamps, timestamp), append(current.columns[0], value)
				if name == "mixed" {
					column = typeNames[convertValue(value).Type()] + ":mixed"
				}
				if rows[timestamp] == nil {
					rows[timestamp] = record{"turbine": current.turbine, "timestamp": timestamp}
				}
				rows[timestamp][column] = value
			}
			if len(current.timestamps) > 0 {
				all = append(all, current)
			}
		}
		expected = append(expected, slices.SortedFunc(maps.Values(rows), func(first, second record) int {
			return cmp.Compare(first["timestamp"].(int64), second["timestamp"].(int64))
		})...)
	}
	random.Shuffle(len(all), func(first, second int) { all[first], all[second] = all[second], all[first] })
	return all, expected
}

// spoolObserver records the size of the temporary files.
type spoolObserver struct {
	unlimitedResources
	maxBytes int64
}

func (o *spoolObserver) ReserveMemory(int) error {
	o.maxBytes = max(o.maxBytes, spool.TotalBytes.Load())
	return nil
}

func TestWideTableMatchesModel(t *testing.T) {
	all, expected := generateWideTable(rand.New(rand.NewPCG(1, 0)))
	observer := &spoolObserver{}
	table := Table{IsWide: true, Resources: observer}
	for formatName := range recordReaders {
		requireRecords(t, formatName, table, all, expected)
	}
	encoded, err := encodeTestSeries("csv", table, all)
	requireNoError(t, err)
	lines, err := csv.NewReader(bytes.NewReader(encoded)).ReadAll()
	requireNoError(t, err)
	if header := strings.Join(lines[0], ","); header != "turbine,timestamp,count,int:x,mixed,note,power,_types" || len(lines)-1 != len(expected) {
		t.Fatalf("CSV has the header %s and %d rows, expected %d", header, len(lines)-1, len(expected))
	}
	for index, cells := range lines[1:] {
		actual := record{"turbine": cells[0], "timestamp": parseTypedText(t, cells[1], "int")}
		for column, typeName := range strings.Split(cells[7], "|") {
			if name := []string{"count", "field:int:x", typeName + ":mixed", "note", "power"}[column]; typeName != "" || cells[2+column] != "" {
				actual[name] = parseTypedText(t, UnguardText(cells[2+column]), typeName)
			}
		}
		if !maps.Equal(actual, expected[index]) {
			t.Fatalf("CSV row %d = %v, expected %v", index, actual, expected[index])
		}
	}
	if remainingBytes := spool.TotalBytes.Load(); observer.maxBytes == 0 || remainingBytes != 0 {
		t.Errorf("temporary files held %d bytes and still hold %d, expected some and then none", observer.maxBytes, remainingBytes)
	}
}

func TestWideAggregatesKeepEmptyRows(t *testing.T) {
	table := Table{IsWide: true, Columns: []Column{{"count", ColumnInt}, {"max", ColumnFloat}}}
	all := []testSeries{{"t1", "b", []int64{1, 2}, [][]any{{int64(1), nil}, {int64(7), nil}}}, {"t1", "a", []int64{0, 1}, [][]any{{int64(2), int64(3)}, {nil, 1.5}}}}
	for formatName := range recordReaders {
		requireRecords(t, formatName, table, all, []record{
			{"turbine": "t1", "timestamp": int64(0), "a_count": int64(2)},
			{"turbine": "t1", "timestamp": int64(1), "a_count": int64(3), "a_max": 1.5, "b_count": int64(1), "b_max": 7.0},
			{"turbine": "t1", "timestamp": int64(2)},
		})
	}
}

func TestWideTableIsRefusedBeforeItsFirstByte(t *testing.T) {
	var manyFields []testSeries
	for index := range maxWideColumns + 1 {
		manyFields = append(manyFields, testSeries{"t1", fmt.Sprint("f", index), []int64{0}, [][]any{{1.0}}})
	}
	cells := [][]any{{1.0}, {1.0}}
	for _, test := range []struct {
		columns      []Column
		series       []testSeries
		spooledBytes int64 // Of other answers.
		expected     error
	}{
		{nil, manyFields, 0, query.ErrLimit},
		{nil, generateFloatSeries(30), maxWideSpoolBytes, query.ErrLimit},
		{[]Column{{Name: "mean"}, {Name: "circular_mean"}}, []testSeries{{"t1", "a", []int64{0}, cells}, {"t1", "a_circular", []int64{0}, cells}}, 0, query.ErrInvalid},
	} {
		spool.TotalBytes.Add(test.spooledBytes)
		if encoded, err := encodeTestSeries("arrow", Table{IsWide: true, Columns: test.columns}, test.series); !errors.Is(err, test.expected) || len(encoded) > 0 {
			t.Errorf("%d series gave %d bytes and error %v, expected only %v", len(test.series), len(encoded), err, test.expected)
		}
		spool.TotalBytes.Add(-test.spooledBytes)
	}
}
