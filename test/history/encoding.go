package history

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const deletableField = "deletable"

var (
	ledgerStart = time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC)
	// Cells lie in two sources, and before the Unix epoch, in the past and in the far future.
	cellUnits = [...]string{"a", "b"}
	cellTimes = [...]time.Time{time.Unix(-86400, 1), ledgerStart.AddDate(-1, 0, 0), ledgerStart.AddDate(76, 0, 0)}

	extremeValues = []any{
		math.Copysign(0, -1), math.MaxFloat64, math.SmallestNonzeroFloat64, 7.119999900000001, float64(1<<53 + 2),
		int64(math.MinInt64), int64(math.MaxInt64), uint64(math.MaxUint64), uint64(0), "", `\`, strings.Repeat("long ", 500),
	}
)

func getLedgerTime(batch int) time.Time { return ledgerStart.Add(time.Duration(batch) * time.Second) }

// formatGroup returns a turbine name that package load also uses, so that its volume reaches the group's shard.
func formatGroup(group int) string { return fmt.Sprintf("t%d", group) }

// formatFarm gives each farm a few of any consecutive groups.
func formatFarm(measurement string, group int) string {
	if measurement == "cell" {
		return fmt.Sprint("f", group%5)
	}
	return fmt.Sprint("f", group%4)
}

// computeCellValue returns the value that a batch writes to a cell.
func computeCellValue(batch int32, cell int) any {
	random := rand.New(rand.NewPCG(uint64(batch), uint64(cell)))
	switch random.IntN(8) {
	case 0:
		return float64(random.IntN(2_000_000)-1_000_000) / 1000
	case 1:
		return float64(random.Float32() * 1000)
	case 2:
		return math.Float64frombits(random.Uint64() &^ (1 << 52)) // An even exponent is finite.
	case 3:
		return int64(random.Uint64()) >> random.IntN(64)
	case 4:
		return random.Uint64() >> random.IntN(64)
	case 5:
		return random.IntN(2) == 0
	case 6:
		return fmt.Sprintf(`état "%d", a=b \ 風`, batch)
	default:
		return extremeValues[random.IntN(len(extremeValues))]
	}
}

type field struct {
	name  string
	value any
}

// visitLines passes the lines of a batch to visit, which are the same on every call.
func visitLines(seed uint64, batch *Batch, visit func(measurement string, tags map[string]string, timestamp time.Time, fields []field)) {
	const overwritten = int64(-1) // Loses to a later field or line of the same batch.
	for _, part := range batch.Parts {
		visitLine := func(measurement, unit string, timestamp time.Time, fields ...field) {
			visit(measurement, map[string]string{
				"farm": formatFarm(measurement, part.Group), "run": fmt.Sprint(seed), "site": "test", "turbine": formatGroup(part.Group), "unit": unit,
			}, timestamp, fields)
		}
		number := field{"batch", int64(batch.Number)}
		for cell := range cellCount {
			if part.CellMask&(1<<cell) == 0 {
				continue
			}
			unit, timestamp := cellUnits[cell%len(cellUnits)], cellTimes[cell/len(cellUnits)]
			value := field{"value", computeCellValue(int32(batch.Number), cell)}
			switch (batch.Number + cell) % 4 {
			case 0:
				visitLine("cell", unit, timestamp, field{"batch", overwritten}, value)
				visitLine("cell", unit, timestamp, number)
			case 1:
				visitLine("cell", unit, timestamp, field{"value", overwritten}, number, value)
			default:
				visitLine("cell", unit, timestamp, number, value)
			}
		}
		visitLine("ledger", "a", getLedgerTime(batch.Number), number, field{deletableField, number.value})
	}
}

// encodeBatch returns the request body in line protocol.
func encodeBatch(seed uint64, batch *Batch) []byte {
	var encoder lineprotocol.Encoder
	visitLines(seed, batch, func(measurement string, tags map[string]string, timestamp time.Time, fields []field) {
		encoder.StartLine(measurement)
		for _, name := range slices.Sorted(maps.Keys(tags)) {
			encoder.AddTag(name, tags[name])
		}
		for _, field := range fields {
			encoder.AddField(field.name, lineprotocol.MustNewValue(field.value))
		}
		encoder.EndLine(timestamp)
	})
	if err := encoder.Err(); err != nil {
		panic(fmt.Sprintf("encode batch %d: %v", batch.Number, err))
	}
	if batch.HasInvalidLine {
		return append([]byte("cell batch=one 1\n"), encoder.Bytes()...)
	}
	return encoder.Bytes()
}

func formatSelector(seed uint64, measurement string, group int, isByFarm bool) string {
	if isByFarm { // A matcher that accepts the empty string selects no shard.
		return fmt.Sprintf(`{_measurement=%q,run="%d",site="test",farm=%q,turbine=~"%s|"}`, measurement, seed, formatFarm(measurement, group), formatGroup(group))
	}
	return fmt.Sprintf(`{_measurement=%q,run="%d",site="test",turbine=%q}`, measurement, seed, formatGroup(group))
}

// executeRead sends the request that read describes and fills in the answer.
func executeRead(client *apiclient.Client, history *History, read *Read) error {
	query := apiclient.Query{Selector: formatSelector(history.Seed, "ledger", read.Group, read.IsByFarm), IsFollower: read.IsFollower}
	readReadings, decode := client.ReadReadings, decodeLedger
	switch read.Kind {
	case ReadCounts:
		counts, err := readCounts(client, history.Seed, read)
		if err != nil {
			return err
		}
		return decodeCounts(history, read, counts)
	case ReadCells:
		query.Selector, decode = formatSelector(history.Seed, "cell", read.Group, read.IsByFarm), decodeCells
	case ReadLedger:
		query.Start = getLedgerTime(read.FirstBatch)
	case ReadLatest:
		readReadings = client.ReadLatest
	}
	readings, err := readReadings(read.URL, query)
	if err != nil {
		return err
	}
	return decode(read, readings)
}

// readCounts returns the numbers of readings in each ledger series, with its field key in the label "field".
func readCounts(client *apiclient.Client, seed uint64, read *Read) (counts []apiclient.PromQLSeries, err error) {
	selector := fmt.Sprintf(`{_measurement="ledger",run="%d"}`, seed)
	switch {
	case read.UsesPromQL && read.IsStepped:
		// The windows adjoin, and reach beyond the ledger of any run shorter than 6 hours.
		expression := fmt.Sprintf(`sum by (turbine) (count_over_time(batch%s[10m]))`, selector)
		return client.EvaluatePromQL(read.URL, "query_range", read.IsFollower, url.Values{
			"query": {expression}, "start": {ledgerStart.Format(time.RFC3339)}, "end": {ledgerStart.AddDate(0, 0, 30).Format(time.RFC3339)}, "step": {"10m"},
		})
	case read.UsesPromQL:
		expression := fmt.Sprintf(`label_replace(count_over_time(%s[1y]), "field", "$1", "__name__", "(.*)")`, selector)
		return client.EvaluatePromQL(read.URL, "query", read.IsFollower, url.Values{"query": {expression}, "time": {ledgerStart.AddDate(0, 0, 365).Format(time.RFC3339)}})
	}
	parameters := url.Values{"functions": {"count"}}
	if read.IsStepped {
		parameters["step"], parameters["group_by"] = []string{"10m"}, []string{"turbine,__name__"}
	}
	response, err := client.ReadAggregate(read.URL, apiclient.Query{Selector: selector, IsFollower: read.IsFollower, Parameters: parameters})
	for _, series := range response {
		if len(series.Count) != 1 && !read.IsStepped {
			return nil, fmt.Errorf("series %+v, expected one bucket", series)
		}
		series.Labels["field"] = series.Labels["__name__"]
		counts = append(counts, apiclient.PromQLSeries{Labels: series.Labels, Values: series.Count})
	}
	return counts, err
}

func decodeCounts(history *History, read *Read, response []apiclient.PromQLSeries) error {
	read.Counts, read.DeletedCounts = make([]int, history.GroupCount), make([]int, history.GroupCount)
	deletableCounts := make([]int, history.GroupCount)
	for _, series := range response {
		group := 0
		for group < history.GroupCount && series.Labels["turbine"] != formatGroup(group) {
			group++
		}
		counts := read.Counts
		if series.Labels["field"] == deletableField {
			counts = deletableCounts
		}
		if group == history.GroupCount || counts[group] != 0 {
			return fmt.Errorf("unexpected series %+v", series)
		}
		for _, count := range series.Values {
			counts[group] += int(count)
		}
	}
	if read.UsesPromQL && read.IsStepped { // That expression omits the deletable readings.
		read.DeletedCounts = nil
		return nil
	}
	for group, count := range read.Counts {
		read.DeletedCounts[group] = count - deletableCounts[group]
	}
	return nil
}

func decodeLedger(read *Read, readings []apiclient.Reading) error {
	var deletable []int32
	for _, reading := range readings {
		batches := &read.Batches
		if reading.Field == deletableField {
			batches = &deletable
		}
		previous := int64(read.FirstBatch - 1)
		if len(*batches) > 0 {
			previous = int64((*batches)[len(*batches)-1])
		}
		number, _ := reading.Value.(int64)
		if number <= previous || reading.Timestamp != getLedgerTime(int(number)).UnixNano() {
			return fmt.Errorf("unexpected reading %+v after batch %d", reading, previous)
		}
		*batches = append(*batches, int32(number))
	}
	if read.Kind == ReadLatest {
		if len(deletable) > 1 || len(read.Batches) > 1 || slices.Compare(deletable, read.Batches) > 0 {
			return fmt.Errorf("the latest readings are %v, and the latest deletable ones %v", read.Batches, deletable)
		}
		read.LatestDeletable = append(deletable, 0)[0]
		return nil
	}
	for _, batch := range read.Batches {
		if len(deletable) > 0 && deletable[0] == batch {
			deletable = deletable[1:]
		} else {
			read.DeletedBatches = append(read.DeletedBatches, batch)
		}
	}
	if len(deletable) > 0 {
		return fmt.Errorf("batch %d has a deletable reading and no ledger reading", deletable[0])
	}
	return nil
}

func decodeCells(read *Read, readings []apiclient.Reading) error {
	for _, reading := range readings {
		cell := 0
		for cell < cellCount && (reading.Tags["unit"] != cellUnits[cell%len(cellUnits)] || reading.Timestamp != cellTimes[cell/len(cellUnits)].UnixNano()) {
			cell++
		}
		number, _ := reading.Value.(int64)
		switch {
		case cell < cellCount && reading.Field == "batch" && number > 0 && read.Cells[cell] == 0:
			read.Cells[cell] = int32(number)
		case cell < cellCount && reading.Field == "value" && read.Values[cell] == "":
			read.Values[cell] = apiclient.FormatValue(reading.Value)
		default:
			return fmt.Errorf("unexpected reading %+v", reading)
		}
	}
	return nil
}
