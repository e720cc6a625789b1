package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/juniper-grid/sensorlog/test/apiclient"
)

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

// encodeBatch returns the request body, which is the same on every call.
func encodeBatch(seed uint64, batch *Batch) []byte {
	const overwritten = int64(-1) // Loses to a later field or line of the same batch.
	var encoder lineprotocol.Encoder
	for _, part := range batch.Parts {
		encodeLine := func(measurement, unit string, timestamp time.Time, fields ...any) {
			encoder.StartLine(measurement)
			encoder.AddTag("run", fmt.Sprint(seed))
			encoder.AddTag("site", "test")
			encoder.AddTag("turbine", formatGroup(part.Group))
			encoder.AddTag("unit", unit)
			for i := 0; i < len(fields); i += 2 {
				encoder.AddField(fields[i].(string), lineprotocol.MustNewValue(fields[i+1]))
			}
			encoder.EndLine(timestamp)
		}
		number := int64(batch.Number)
		for cell := range cellCount {
			if part.CellMask&(1<<cell) == 0 {
				continue
			}
			unit, timestamp := cellUnits[cell%len(cellUnits)], cellTimes[cell/len(cellUnits)]
			value := computeCellValue(int32(batch.Number), cell)
			switch (batch.Number + cell) % 4 {
			case 0:
				encodeLine("cell", unit, timestamp, "batch", overwritten, "value", value)
				encodeLine("cell", unit, timestamp, "batch", number)
			case 1:
				encodeLine("cell", unit, timestamp, "value", overwritten, "batch", number, "value", value)
			default:
				encodeLine("cell", unit, timestamp, "batch", number, "value", value)
			}
		}
		encodeLine("ledger", "a", getLedgerTime(batch.Number), "batch", number)
	}
	if err := encoder.Err(); err != nil {
		panic(fmt.Sprintf("encode batch %d: %v", batch.Number, err))
	}
	if batch.HasInvalidLine {
		return append([]byte("cell batch=one 1\n"), encoder.Bytes()...)
	}
	return encoder.Bytes()
}

// executeRead sends the request that read describes and fills in the answer.
func executeRead(client *apiclient.Client, history *History, read *Read) error {
	selectGroup := func(measurement string) string {
		return fmt.Sprintf(`{_measurement=%q,run="%d",site="test",turbine=%q}`, measurement, history.Seed, formatGroup(read.Group))
	}
	query := apiclient.Query{Selector: selectGroup("ledger"), IsFollower: read.IsFollower}
	readReadings, decode := client.ReadReadings, decodeLedger
	switch read.Kind {
	case ReadCounts:
		query.Selector = fmt.Sprintf(`{_measurement="ledger",run="%d"}`, history.Seed)
		query.Parameters = url.Values{"functions": {"count"}}
		response, err := client.ReadAggregate(read.URL, query)
		if err != nil {
			return err
		}
		return decodeCounts(history, read, response)
	case ReadCells:
		query.Selector, decode = selectGroup("cell"), decodeCells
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

func decodeCounts(history *History, read *Read, response []apiclient.AggregateSeries) error {
	read.Counts = make([]int, history.GroupCount)
	for _, series := range response {
		group := 0
		for group < history.GroupCount && series.Labels["turbine"] != formatGroup(group) {
			group++
		}
		if group == history.GroupCount || len(series.Count) != 1 || read.Counts[group] != 0 {
			return fmt.Errorf("unexpected series %+v", series)
		}
		read.Counts[group] = int(series.Count[0])
	}
	return nil
}

func decodeLedger(read *Read, readings []apiclient.Reading) error {
	previous := int64(read.FirstBatch - 1)
	for _, reading := range readings {
		number, _ := reading.Value.(int64)
		if number <= previous || reading.Timestamp != getLedgerTime(int(number)).UnixNano() {
			return fmt.Errorf("unexpected reading %+v after batch %d", reading, previous)
		}
		read.Batches, previous = append(read.Batches, int32(number)), number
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
