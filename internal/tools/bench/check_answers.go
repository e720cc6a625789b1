package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/api/compactanswer"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// answerSeries is one series of a native JSON answer.
type answerSeries struct {
	Labels     map[string]string
	Timestamps []int64
	Values     []json.RawMessage
	Mean       []float64
}

// seriesName identifies a series of one turbine.
type seriesName struct{ field, nodeID string }

// answerChecker compares one sampled dashboard answer with the batches that were acknowledged before its request,
// and with those that were in flight until its end.
type answerChecker struct {
	*checker
	sample *answerSample
	oracle oracle
	// period is the part of the query's range that only this run has written.
	period timeRange
}

func (c *checker) compareAnswer(sample *answerSample, ledgers []ledger, period timeRange) {
	q := sample.query
	a := &answerChecker{checker: c, sample: sample, oracle: oracle{ledgers: sample.buildLedgers(ledgers)}}
	a.period = timeRange{max(period.start, q.period.start), min(period.end, q.period.end)}
	c.mutex.Lock()
	c.result.Answers[q.kind]++
	c.mutex.Unlock()
	answer, err := sample.decodeAnswer()
	if err != nil {
		a.report("the answer is invalid: %v", err)
		return
	}
	if q.kind == "fleet-mean" {
		a.compareMean(answer)
		return
	}
	byTurbine := a.groupByTurbine(answer)
	for _, turbine := range sample.turbines {
		if q.kind == "sensor-hour" {
			a.compareRange(turbine, byTurbine[turbine.Name])
		} else {
			a.compareLatest(turbine, byTurbine[turbine.Name])
		}
		delete(byTurbine, turbine.Name)
	}
	for name := range byTurbine {
		a.report("turbine %q was not selected", name)
	}
}

// decodeAnswer undoes the compression and the compact format, if the answer has them.
func (s *answerSample) decodeAnswer() (series []answerSeries, err error) {
	var body io.Reader = bytes.NewReader(s.body)
	if isGzip(s.body) {
		if body, err = gzip.NewReader(body); err != nil {
			return nil, err
		}
	}
	if s.query.parameters.Get("format") != "compact" {
		text, err := io.ReadAll(body)
		if err != nil {
			return nil, err
		}
		var answer struct{ Series []answerSeries }
		err = json.Unmarshal(text, &answer)
		return answer.Series, err
	}
	for reading, err := range compactanswer.Read(body) {
		if err != nil {
			return nil, err
		}
		value, err := json.Marshal(reading.Value)
		if err != nil {
			return nil, err
		}
		series = append(series, answerSeries{Labels: reading.Labels, Timestamps: []int64{reading.Timestamp}, Values: []json.RawMessage{value}})
	}
	return series, nil
}

func (a *answerChecker) report(format string, arguments ...any) {
	q := a.sample.query
	a.addMismatch(fmt.Sprintf("%s of %s: %s", q.kind, q.parameters.Get("match[]"), fmt.Sprintf(format, arguments...)))
}

// groupByTurbine returns the readings of each turbine, without those that precede this run.
func (a *answerChecker) groupByTurbine(answer []answerSeries) map[string]map[readingKey]json.RawMessage {
	byTurbine := map[string]map[readingKey]json.RawMessage{}
	for _, series := range answer {
		if len(series.Timestamps) != len(series.Values) {
			a.report("series %v has %d timestamps and %d values", series.Labels, len(series.Timestamps), len(series.Values))
			continue
		}
		turbine := series.Labels["turbine"]
		for index, timestamp := range series.Timestamps {
			if timestamp < a.period.start && timestamp >= a.sample.query.period.start {
				continue
			}
			if byTurbine[turbine] == nil {
				byTurbine[turbine] = map[readingKey]json.RawMessage{}
			}
			key := readingKey{series.Labels["__name__"], series.Labels["id"], timestamp}
			if byTurbine[turbine][key] != nil || index > 0 && timestamp < series.Timestamps[index-1] {
				a.report("%s of %s at %d is returned twice or out of order", key.field, turbine, timestamp)
			}
			byTurbine[turbine][key] = series.Values[index]
		}
	}
	return byTurbine
}

// compareReadings compares actual with the turbine's readings in period. isExpected says which of the
// acknowledged ones the answer must have.
func (a *answerChecker) compareReadings(turbine checkedTurbine, period timeRange, actual map[readingKey]json.RawMessage, isExpected func(readingKey) bool) {
	unseen := maps.Clone(actual)
	a.oracle.visitReadings(turbine, period, a.sample.query.sensor, func(key readingKey, expected expectedReading) {
		switch value, exists := unseen[key]; {
		case !exists && expected.required && isExpected(key):
			a.report("%s of %s at %d was acknowledged before the request, and is missing", key.field, turbine.Name, key.timestamp)
		case exists && !isEqualJSON(value, expected.value) && !isEqualJSON(value, expected.alternative):
			a.report("%s of %s at %d is %s, expected %s", key.field, turbine.Name, key.timestamp, value, expected.value.AppendLineProtocol(nil))
		}
		delete(unseen, key)
	})
	for key := range unseen {
		a.report("%s of %s at %d was not written, or not selected", key.field, turbine.Name, key.timestamp)
	}
}

func (a *answerChecker) compareRange(turbine checkedTurbine, actual map[readingKey]json.RawMessage) {
	a.compareReadings(turbine, a.period, actual, func(readingKey) bool { return true })
}

func (a *answerChecker) compareLatest(turbine checkedTurbine, actual map[readingKey]json.RawMessage) {
	latest := map[seriesName]int64{}
	sensorCount, oldest := 0, a.period.end
	for key := range actual {
		name := seriesName{key.field, key.nodeID}
		if _, exists := latest[name]; exists {
			a.report("%s of %s has several latest readings", key.field, turbine.Name)
		} else if key.field != generator.QualityField {
			sensorCount++
		}
		latest[name], oldest = key.timestamp, min(oldest, key.timestamp)
	}
	period := a.period
	if sensorCount == len(turbine.Sensors()) { // Otherwise an omitted sensor may have had its only reading at any time.
		period.start = max(period.start, oldest)
	}
	a.compareReadings(turbine, period, actual, func(key readingKey) bool {
		name := seriesName{key.field, key.nodeID}
		timestamp, exists := latest[name]
		if exists && key.timestamp < timestamp {
			return false
		}
		latest[name] = math.MaxInt64 // One mismatch per series suffices.
		return true
	})
}

// compareMean checks that some allowed choice of readings has the answer's mean, so that their deviations from it can sum to 0.
func (a *answerChecker) compareMean(answer []answerSeries) {
	if len(answer) != 1 || len(answer[0].Mean) != 1 {
		a.report("the answer is %.200s, expected one mean", a.sample.body)
		return
	}
	mean := answer[0].Mean[0]
	var count, low, high, magnitude float64
	for _, turbine := range a.sample.turbines {
		a.oracle.visitReadings(turbine, a.period, a.sample.query.sensor, func(_ readingKey, expected expectedReading) {
			first, second := expected.value.Float64()-mean, expected.alternative.Float64()-mean
			least, greatest := min(first, second), max(first, second)
			if !expected.required {
				least, greatest = min(least, 0), max(greatest, 0)
			}
			count, low, high, magnitude = count+1, low+least, high+greatest, magnitude+math.Abs(mean)+max(-least, greatest)
		})
	}
	if tolerance := (count + 2) * 0x1p-52 * magnitude; count == 0 || low > tolerance || high < -tolerance {
		a.report("the mean is %v, expected about %v to %v from %.0f readings", mean, mean+low/count, mean+high/count, count)
	}
}

// isEqualJSON compares a JSON value exactly. JSON does not tell an integer from a whole float.
func isEqualJSON(actual json.RawMessage, expected generator.Value) bool {
	switch expected.Kind {
	case generator.KindInteger:
		return string(actual) == strconv.FormatInt(int64(expected.Bits), 10)
	case generator.KindBoolean:
		return string(actual) == strconv.FormatBool(expected.Bits != 0)
	case generator.KindString:
		var text string
		return json.Unmarshal(actual, &text) == nil && text == expected.Text()
	default:
		number, err := strconv.ParseFloat(string(actual), 64)
		return err == nil && math.Float64bits(number) == math.Float64bits(expected.Float64())
	}
}
