package irregular

import (
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"
)

var (
	formats    = []string{"json", "csv", "line"}
	precisions = map[string]time.Duration{"ns": time.Nanosecond, "us": time.Microsecond, "ms": time.Millisecond, "s": time.Second}
)

// query reads one turbine, or with a nil turbine the farm.
type query struct {
	endpoint, format, precision string
	turbine                     *turbine
	start, end                  int64 // Zero is unbounded.
	step                        time.Duration
	isFollower                  bool
}

// answer has the rows of each series as text, which is equal exactly if the timestamps and the values' bits are.
type answer map[string][]string

func (g *gateway) drawQuery() query {
	q := query{endpoint: "latest", format: pickRandom(g.random, "json", "json", "json", "csv", "line"), precision: "ns"}
	if g.random.IntN(4) == 0 {
		q.precision = pickRandom(g.random, "us", "ms", "s")
	}
	t := pickRandom(g.random, g.turbines...)
	last := len(t.timestamps) - 1
	q.turbine = pickRandom(g.random, t, t, nil)
	switch g.random.IntN(8) {
	case 0, 1, 2:
		q.endpoint = "readings"
		q.turbine = t
		first := pickRandom(g.random, max(0, last-g.random.IntN(100)), g.random.IntN(last+1))
		q.start = t.timestamps[first]
		q.end = t.timestamps[min(last, first+g.random.IntN(300))] + 1
	case 3:
		q.endpoint = "aggregate"
		q.format = "json"
		q.turbine = t
		q.step = pickRandom(g.random, 10*time.Minute, time.Hour, 24*time.Hour)
		q.start = pickRandom(g.random, t.timestamps...) / int64(q.step) * int64(q.step)
		q.end = q.start + int64(q.step)*(1+g.random.Int64N(6))
	case 4:
		q.end = pickRandom(g.random, t.timestamps...)
	}
	return q
}

func (g *gateway) formatURL(baseURL string, q query) string {
	matchers := fmt.Sprintf("farm=%q", g.farm)
	if q.turbine != nil {
		matchers = fmt.Sprintf("turbine=%q", q.turbine.name)
	}
	parameters := url.Values{"format": {q.format}, "precision": {q.precision}}
	if q.step != 0 {
		matchers += `,__name__=~"` + floatPrefix + `.*"`
		parameters.Set("step", fmt.Sprint(int(q.step.Seconds()), "s"))
		parameters.Set("functions", "count,min,max,first,last")
	}
	parameters.Set("match[]", "{"+matchers+"}")
	for name, bound := range map[string]int64{"start": q.start, "end": q.end} {
		if bound != 0 {
			parameters.Set(name, time.Unix(0, bound).UTC().Format(time.RFC3339Nano))
		}
	}
	if q.isFollower {
		parameters.Set("consistency", "follower")
	}
	return baseURL + "/api/v1/" + q.endpoint + "?" + parameters.Encode()
}

func (g *gateway) checkQuery(baseURL string, q query) error {
	requestURL := g.formatURL(baseURL, q)
	body, err := g.client.Get(requestURL)
	if err != nil {
		return err
	}
	actual, err := decodeAnswer(q.format, body)
	if err != nil {
		return fmt.Errorf("%s: %w", requestURL, err)
	}
	expected := g.computeAnswer(q)
	rowCount := 0
	for _, name := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual))) {
		actualRows := actual[name]
		expectedRows := expected[name]
		rowCount += len(actualRows)
		for len(actualRows) > 0 && len(expectedRows) > 0 && actualRows[0] == expectedRows[0] {
			actualRows = actualRows[1:]
			expectedRows = expectedRows[1:]
		}
		if len(actualRows)+len(expectedRows) > 0 {
			return fmt.Errorf("%s after batch %d: series %s continues with %q, expected %q",
				requestURL, g.batchCount, name, actualRows[:min(3, len(actualRows))], expectedRows[:min(3, len(expectedRows))])
		}
	}
	g.addCount(q.endpoint+"_"+q.format, 1)
	g.addCount("rows_compared", rowCount/2)
	return nil
}

func (g *gateway) computeAnswer(q query) answer {
	expected := answer{}
	unit := int64(precisions[q.precision])
	for _, t := range g.turbines {
		if q.turbine != nil && q.turbine != t {
			continue
		}
		for _, s := range slices.Concat(t.series, t.rareSeries) {
			first, _ := s.findIndex(q.start)
			end := len(s.readings)
			if q.end != 0 {
				end, _ = s.findIndex(q.end)
			}
			if q.endpoint == "latest" {
				first = max(first, end-1)
			}
			name := t.name + "/" + s.field
			if q.step == 0 {
				for _, r := range s.readings[first:end] {
					expected[name] = append(expected[name], formatRow(q.format, r.timestamp/unit, r.value))
				}
			} else if strings.HasPrefix(s.field, floatPrefix) {
				expected[name] = computeBuckets(s.readings[first:end], int64(q.step), unit)
			}
		}
	}
	return expected
}

func computeBuckets(readings []reading, step, unit int64) (rows []string) {
	for len(readings) > 0 {
		start := readings[0].timestamp / step * step
		minimum := math.Inf(1)
		maximum := math.Inf(-1)
		count := 0
		for ; count < len(readings) && readings[count].timestamp < start+step; count++ {
			minimum = min(minimum, readings[count].value.(float64))
			maximum = max(maximum, readings[count].value.(float64))
		}
		rows = append(rows, formatBucket(start/unit, count, minimum, maximum, readings[0].value.(float64), readings[count-1].value.(float64)))
		readings = readings[count:]
	}
	return rows
}

// formatBucket drops the sign of a zero minimum or maximum, since either zero is one.
func formatBucket(timestamp int64, count int, minimum, maximum, first, last float64) string {
	return fmt.Sprint(timestamp, count, minimum+0, maximum+0, first, last)
}
