package reader

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// randomColumn is a tag or a field of a generated table. getCell returns the cell with a decimal point, and the value as formatRow prints it.
type randomColumn struct {
	name    string
	isTag   bool
	getCell func(source, rowIndex int) (cell, value string)
}

// randomTable is a file, the flags that state its truth, and that truth.
type randomTable struct {
	content  string
	explicit Options
	rows     []string
}

func selectOne[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// generateSourceColumn omits what no content can decide: a name like "status", and fractional names that mostly have one row.
func generateSourceColumn(random *rand.Rand, hasRecurringSources bool) randomColumn {
	spellings := []string{"T%d", "%d", "-%d", "10%d", "0%d", "01:0%d", "1.1.1%d", "#%d", "north %d"}
	if hasRecurringSources {
		spellings = append(spellings, "1.%d", "%d0.5", "%d.0")
	}
	spelling := selectOne(random, spellings...)
	name := selectOne(random, "turbine", "TURBINE_ID", "sensor", "Mast", "site", "unit", "Anlage", "V1", "meter", "power_station", "temp_probe", "code", "serial no", "height", "x")
	return randomColumn{name: name, isTag: true, getCell: func(source, _ int) (string, string) {
		cell := fmt.Sprintf(spelling, source+1)
		return cell, cell
	}}
}

func generateFieldColumn(random *rand.Rand, name string, rowCount int) randomColumn {
	kind, digitCount, scale := random.IntN(5), selectOne(random, 1, 2, 3), selectOne(random, 9.0, 2000)
	firstFilledRow := selectOne(random, 0, 0, rowCount*3/4)
	return randomColumn{name: name, getCell: func(_, rowIndex int) (string, string) {
		var cell string
		switch {
		case rowIndex < firstFilledRow:
			return selectOne(random, "", "NaN", "-"), ""
		case kind == 0:
			cell = selectOne(random, "Run", "Stop")
			return cell, strconv.Quote(cell)
		case kind == 1:
			cell = strconv.Itoa(random.IntN(3))
		default:
			cell = strconv.FormatFloat(1+scale*random.Float64(), 'f', digitCount, 64)
		}
		number, _ := strconv.ParseFloat(cell, 64)
		return cell, strconv.FormatFloat(number, 'f', -1, 64)
	}}
}

// compactDatePattern matches Unix time of 2024 that may be the year or day 17, a month, a day or year, an hour and a minute.
var compactDatePattern = regexp.MustCompile(`^17(0[1-9]|1[0-2])\d\d([01]\d|2[0-3])[0-5]\d$`)

func generateTable(random *rand.Rand) randomTable {
	sourceCount, stepCount := 1+random.IntN(4), selectOne(random, 1, 2, 2, 9, 9, 9, 40, 40, 40, 40, 40, 800)
	if sourceCount == 1 && stepCount == 800 {
		stepCount = 2900
	}
	rowCount := sourceCount * stepCount
	columns := []randomColumn{generateSourceColumn(random, stepCount > 2)}
	fieldNames := []string{"power", "Wind speed (m/s)", "state", "Yaw error", "P", "V2", "Nacelle", "Betrieb"}
	for _, index := range random.Perm(len(fieldNames))[:1+random.IntN(3)] {
		columns = append(columns, generateFieldColumn(random, fieldNames[index], rowCount))
	}
	if random.IntN(4) == 0 {
		columns = append(columns, randomColumn{name: selectOne(random, "id", "RECORD"), getCell: func(_, rowIndex int) (string, string) {
			return strconv.Itoa(rowIndex + 1), strconv.Itoa(rowIndex + 1)
		}})
	}
	table := randomTable{explicit: Options{Tags: []string{columns[0].name}, TimeZone: "+02:00", Decimal: "point"}}
	layout := selectOne(random, time.RFC3339, time.DateTime, "02.01.2006 15:04:05", "1/2/2006 3:04:05 PM", "s", "ms")
	table.explicit.DateOrder = map[byte]string{'0': "dmy", '1': "mdy"}[layout[0]]
	timeName := selectOne(random, "time", "Timestamp", "event_time")
	table.explicit.TimeColumns = []string{timeName}
	separator := selectOne(random, ",", ";", "\t")
	if separator != "," && random.IntN(2) == 0 {
		table.explicit.Decimal = "comma"
	}
	zone := time.FixedZone("", 7200)
	var moment time.Time
	isEachTimeADate := layout == "s"
	formatMoment := func(_, _ int) (string, string) {
		if unit := timeUnits[layout]; unit != 0 {
			return fmt.Sprint(moment.UnixNano() / int64(unit)), ""
		}
		return moment.Format(layout), ""
	}
	columns = append(columns, randomColumn{name: timeName, getCell: formatMoment})
	if random.IntN(6) == 0 {
		columns = append(columns, randomColumn{name: "date", getCell: func(_, _ int) (string, string) {
			return moment.Format(time.DateOnly), strconv.Quote(moment.Format(time.DateOnly))
		}})
	}
	random.Shuffle(len(columns), func(first, second int) { columns[first], columns[second] = columns[second], columns[first] })
	var names []string
	for _, current := range columns {
		names = append(names, current.name)
	}
	lines := []string{strings.Join(names, separator)}
	isSortedBySource, sharesTimes := random.IntN(2) == 0, random.IntN(2) == 0
	start := time.Date(2024, time.Month(1+random.IntN(12)), 1+random.IntN(28), random.IntN(24), 0, 0, 0, zone)
	for rowIndex := range rowCount {
		source, step := rowIndex%sourceCount, rowIndex/sourceCount
		if isSortedBySource {
			source, step = rowIndex/stepCount, rowIndex%stepCount
		}
		if !sharesTimes {
			step = rowIndex
		}
		moment = start.Add(time.Duration(step) * 10 * time.Minute)
		isEachTimeADate = isEachTimeADate && compactDatePattern.MatchString(fmt.Sprint(moment.Unix()))
		var cells, fields []string
		var tag string
		for _, current := range columns {
			cell, value := current.getCell(source, rowIndex)
			if current.isTag {
				tag = current.name + "=" + value
			} else if value != "" {
				fields = append(fields, current.name+"="+value)
				if table.explicit.Decimal == "comma" {
					cell = strings.ReplaceAll(cell, ".", ",")
				}
			}
			cells = append(cells, cell)
		}
		lines = append(lines, strings.Join(cells, separator))
		if slices.Sort(fields); len(fields) > 0 {
			table.rows = append(table.rows, fmt.Sprintf("{%s} %s %s", tag, strings.Join(fields, ","), moment.UTC().Format(time.RFC3339Nano)))
		}
	}
	if isEachTimeADate { // Any other unit must be inferred.
		table.explicit.Precision = layout
	}
	table.content = strings.Join(lines, "\n") + "\n"
	return table
}

func TestRandomTablesAreImportedExactlyOrRefused(t *testing.T) {
	t.Parallel()
	const tableCount = 400
	acceptedCount := 0
	for seed := range uint64(tableCount) {
		table := generateTable(rand.New(rand.NewPCG(seed, 23)))
		expected := strings.Join(table.rows, "\n")
		actual := parseContent(t, table.content, Options{TimeZone: "+02:00"})
		if actual == expected {
			acceptedCount++
			continue
		}
		if !strings.HasPrefix(actual, "error: ") || !strings.Contains(actual, "--") {
			t.Errorf("seed %d:\n%.400s\ngave\n%.400s\nexpected an error that names a flag, or\n%.400s", seed, table.content, actual, expected)
		}
		checkSchemaRoundTrip(t, table.content, table.explicit)
		if actual := parseContent(t, table.content, table.explicit); actual != expected {
			t.Errorf("seed %d:\n%.400s\nwith %+v gave\n%.400s\nexpected\n%.400s", seed, table.content, table.explicit, actual, expected)
		}
	}
	if acceptedCount < tableCount/20 {
		t.Errorf("%d of %d tables needed no flag, expected at least 5%%", acceptedCount, tableCount)
	}
}
