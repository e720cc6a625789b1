package dashboard

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
)

// seriesKey is zero for the series of a combined query.
type seriesKey struct{ turbine, field, state string }

type answer map[seriesKey][]sample

// record is one row of a native answer, as text by column. A null is empty.
type record map[string]string

func (q *query) decodeAnswer(body []byte) (answer, error) {
	if q.usesPromQL {
		return q.decodePromQL(body)
	}
	if q.endpoint == influxQLEndpoint {
		return q.decodeInfluxQL(body)
	}
	if q.endpoint == remoteReadEndpoint {
		return q.decodeRemoteRead(body)
	}
	decode := map[string]func([]byte) ([]record, error){"csv": decodeCSV, "parquet": decodeParquet, "arrow": decodeArrow}[q.parameters.Get("format")]
	if decode == nil {
		return q.decodeJSON(body)
	}
	records, err := decode(body)
	if err != nil {
		return nil, err
	}
	if q.parameters.Get("layout") == "wide" {
		if records, err = q.convertWideRecords(records); err != nil {
			return nil, err
		}
	}
	result := answer{}
	for len(records) > 0 {
		first := records[0]
		var samples []sample
		for len(records) > 0 && records[0]["turbine"] == first["turbine"] && records[0]["__name__"] == first["__name__"] {
			current := records[0]
			parsed, err := q.parseSample(current["timestamp"], cmp.Or(current[q.getValueColumn()], current["value"], current["value_float"], current["value_int"]))
			if err != nil {
				return nil, err
			}
			samples = append(samples, parsed)
			records = records[1:]
		}
		if err := q.addSeries(result, first, samples); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (q *query) getValueColumn() string {
	if q.function == gapFunction {
		return "end"
	}
	return cmp.Or(q.function, "values")
}

func parseMilliseconds(text string) (int64, error) {
	nanoseconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil || nanoseconds%1e6 != 0 {
		return 0, fmt.Errorf("timestamp %q, expected the nanoseconds of a whole millisecond", text)
	}
	return nanoseconds / 1e6, nil
}

// parseSample returns NaN for an empty value.
func (q *query) parseSample(timestamp, value string) (sample, error) {
	time, err := parseMilliseconds(timestamp)
	if q.binWidth > 0 {
		time, err = strconv.ParseInt(timestamp, 10, 64)
	}
	if err != nil || value == "" {
		return sample{time, math.NaN()}, err
	}
	if q.function == gapFunction {
		end, err := parseMilliseconds(value)
		return sample{time, float64(end)}, err
	}
	number, err := strconv.ParseFloat(value, 64)
	if math.IsNaN(number) {
		err = fmt.Errorf("value %q at %d, expected a number", value, time)
	}
	return sample{time, number}, err
}

func (q *query) decodeJSON(body []byte) (answer, error) {
	var decoded struct{ Series []map[string]json.RawMessage }
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, err
	}
	result, timeColumn := answer{}, "timestamps"
	if q.binWidth > 0 {
		timeColumn = "bins"
	}
	var ranked []sample
	for _, series := range decoded.Series {
		var labels map[string]string
		var timestamps, values []json.Number
		err := errors.Join(json.Unmarshal(series["labels"], &labels), json.Unmarshal(series[timeColumn], &timestamps), json.Unmarshal(series[q.getValueColumn()], &values))
		if err != nil || len(values) != len(timestamps) {
			return nil, errors.Join(fmt.Errorf("series %v has %d timestamps and %d values", labels, len(timestamps), len(values)), err)
		}
		samples := make([]sample, len(values))
		for index := range samples {
			samples[index], err = q.parseSample(string(timestamps[index]), string(values[index]))
			if err != nil {
				return nil, err
			}
		}
		if err := q.addSeries(result, labels, samples); err != nil {
			return nil, err
		}
		ranked = append(ranked, samples[0])
	}
	if q.limit > 0 {
		return result, q.checkRanking(result, ranked)
	}
	return result, nil
}

func decodeCSV(body []byte) (records []record, err error) {
	lines, err := csv.NewReader(bytes.NewReader(body)).ReadAll()
	for index := 1; index < len(lines); index++ {
		current := record{}
		for column, text := range lines[index] {
			current[lines[0][column]] = text
		}
		records = append(records, current)
	}
	return records, err
}

func decodeParquet(body []byte) (records []record, err error) {
	file, err := parquet.OpenFile(bytes.NewReader(body), int64(len(body)))
	if err != nil {
		return nil, err
	}
	reader := parquet.NewReader(file)
	columns := file.Schema().Columns()
	rows := make([]parquet.Row, 256)
	for err == nil {
		var rowCount int
		rowCount, err = reader.ReadRows(rows)
		for _, values := range rows[:rowCount] {
			current := record{}
			for _, value := range values {
				switch {
				case value.IsNull():
				case value.Kind() == parquet.Double: // String rounds to 32 bits.
					current[columns[value.Column()][0]] = strconv.FormatFloat(value.Double(), 'g', -1, 64)
				default:
					current[columns[value.Column()][0]] = value.String()
				}
			}
			records = append(records, current)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return records, reader.Close()
}

func decodeArrow(body []byte) (records []record, err error) {
	if !bytes.HasSuffix(body, []byte("\xff\xff\xff\xff\x00\x00\x00\x00")) {
		return nil, errors.New("the Arrow stream has no end marker")
	}
	reader, err := ipc.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	for reader.Next() {
		batch := reader.RecordBatch()
		for index := range int(batch.NumRows()) {
			current := record{}
			for column, cells := range batch.Columns() {
				if times, isTime := cells.(*array.Timestamp); isTime && cells.IsValid(index) {
					current[batch.ColumnName(column)] = strconv.FormatInt(int64(times.Value(index)), 10)
				} else if cells.IsValid(index) {
					current[batch.ColumnName(column)] = cells.ValueStr(index)
				}
			}
			records = append(records, current)
		}
	}
	return records, reader.Err()
}

// convertWideRecords returns the records of the long layout. A row without a value belongs to the first field of q.
func (q *query) convertWideRecords(rows []record) (records []record, err error) {
	for _, current := range rows {
		previousCount := len(records)
		addRecord := func(field, value string) {
			records = append(records, record{"farm": current["farm"], "turbine": current["turbine"], "__name__": field, "timestamp": current["timestamp"], "value": value})
		}
		for _, field := range fieldNames {
			column := strings.TrimSuffix(field+"_"+q.function, "_")
			if value := cmp.Or(current[column], current["float:"+column], current["int:"+column]); value != "" {
				addRecord(field, value)
			}
		}
		if len(records) == previousCount {
			addRecord(fieldNames[q.fields[0]], "")
		}
	}
	if !slices.IsSortedFunc(rows, func(first, second record) int { return cmp.Compare(first["turbine"]+",", second["turbine"]+",") }) {
		return nil, errors.New("the wide rows do not ascend by turbine")
	}
	slices.SortStableFunc(records, func(first, second record) int { return cmp.Compare(first["__name__"], second["__name__"]) })
	return records, nil
}

func (q *query) decodePromQL(body []byte) (answer, error) {
	var decoded struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]json.Number
				Values [][2]json.Number
			}
		}
	}
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, err
	}
	result := answer{}
	for _, series := range decoded.Data.Result {
		if series.Values == nil {
			series.Values = append(series.Values, series.Value)
		}
		var samples []sample
		for _, point := range series.Values {
			seconds, timeErr := point[0].Float64()
			value, valueErr := point[1].Float64()
			if err := cmp.Or(timeErr, valueErr); err != nil {
				return nil, err
			}
			samples = append(samples, sample{int64(math.Round(seconds * 1000)), value})
		}
		if err := q.addSeries(result, series.Metric, samples); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (q *query) addSeries(result answer, labels map[string]string, samples []sample) error {
	key := seriesKey{labels["turbine"], cmp.Or(labels["__name__"], labels["sensor"]), labels["_state"]}
	if !q.isCombined {
		if key.field == "" && q.usesPromQL && len(q.fields) == 1 { // The function has dropped the name.
			key.field = fieldNames[q.fields[0]]
		}
		if !slices.ContainsFunc(q.turbines, func(t *turbine) bool { return t.name == key.turbine && t.farmName == labels["farm"] }) {
			return fmt.Errorf("unexpected labels %v", labels)
		}
	}
	if len(samples) == 0 || result[key] != nil {
		return fmt.Errorf("series %v is empty or repeated", labels)
	}
	result[key] = samples
	return nil
}
