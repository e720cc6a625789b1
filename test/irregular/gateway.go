package irregular

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const (
	turbinesPerGateway = 3
	// floatPrefix starts the names of the fields that hold only floats.
	floatPrefix = "float"
	// maxNewSeries per batch keeps the refused lines within the 100 that a response lists.
	maxNewSeries = 3
)

type reading struct {
	timestamp int64
	value     any
}

// series is one field of a turbine. Its readings ascend by timestamp.
type series struct {
	field    string
	signal   signal
	readings []reading
}

func (s *series) findIndex(timestamp int64) (index int, exists bool) {
	return slices.BinarySearchFunc(s.readings, timestamp, func(r reading, timestamp int64) int { return cmp.Compare(r.timestamp, timestamp) })
}

func (s *series) storeReading(stored reading) {
	index, exists := s.findIndex(stored.timestamp)
	if exists {
		s.readings[index] = stored
	} else {
		s.readings = slices.Insert(s.readings, index, stored)
	}
}

type turbine struct {
	name string
	// series has the regular fields, and rareSeries those that are written once.
	series, rareSeries []*series
	timestamps         []int64
}

// line is invalid if it has no series.
type line struct {
	text         string
	timestamp    int64
	series       []*series
	values       []any
	hasNewSeries bool
}

type gateway struct {
	*Workload
	random     *rand.Rand
	farm       string
	turbines   []*turbine
	period     time.Duration
	batchCount int
}

func newGateway(w *Workload, index int) *gateway {
	random := rand.New(rand.NewPCG(w.options.Seed, uint64(100+index)))
	g := &gateway{Workload: w, random: random, farm: fmt.Sprintf("irregular-%d-f%d", w.options.Seed, index)}
	g.period = pickRandom(random, 500*time.Millisecond, 7*time.Second, time.Minute)
	for turbineIndex := range turbinesPerGateway {
		t := &turbine{name: fmt.Sprintf("%s-t%d", g.farm, turbineIndex), timestamps: []int64{time.Date(2001, 9, 9, 1, 0, 0, 0, time.UTC).UnixNano()}}
		for field := range 4 + random.IntN(36) {
			suffix := fmt.Sprint(strings.Repeat("_", pickRandom(random, 0, 0, 1, 9, 26, 60)), field)
			if field%3 < 2 {
				t.series = append(t.series, &series{field: floatPrefix + suffix, signal: newFloatSignal(random)})
			} else {
				t.series = append(t.series, &series{field: "x" + suffix, signal: newOtherSignal(random)})
			}
		}
		g.turbines = append(g.turbines, t)
	}
	return g
}

func (g *gateway) run(ctx context.Context) error {
	var first []line
	for _, t := range g.turbines {
		first = append(first, g.buildLine(t, t.timestamps[0], t.series...))
	}
	err := g.sendBatch(ctx, first, false)
	ticker := time.NewTicker(batchInterval)
	defer ticker.Stop()
	for err == nil && !g.isStopped.Load() {
		<-ticker.C
		// A read during the write may leave a stale answer in a cache. Only the reads after it have one right answer.
		url := g.selectURL()
		var racingRead sync.WaitGroup
		racingURL := g.formatURL(url, query{endpoint: "latest", format: "json", precision: "ns"})
		delay := time.Duration(g.random.Int64N(int64(batchInterval / 2)))
		racingRead.Go(func() {
			time.Sleep(delay)
			_, _ = g.client.Get(racingURL) // Its answer is not checked.
		})
		err = g.sendBatch(ctx, g.buildBatch(), true)
		if err == nil {
			err = g.checkQuery(pickRandom(g.random, url, g.selectURL()), g.drawQuery())
		}
		if errors.Is(err, apiclient.ErrUnavailable) {
			g.addCount("unavailable", 1)
			err = nil
		}
		racingRead.Wait()
	}
	return err
}

func (g *gateway) selectURL() string { return pickRandom(g.random, g.options.URLs...) }

func (g *gateway) buildLine(t *turbine, timestamp int64, fields ...*series) line {
	built := line{timestamp: timestamp, series: fields}
	var pairs []string
	for _, s := range fields {
		text := s.signal(g.random)
		pairs = append(pairs, s.field+"="+text)
		built.values = append(built.values, parseValue(text))
	}
	tags := []string{"farm=" + g.farm, "site=test", "turbine=" + t.name}
	if g.random.IntN(30) == 0 { // Another spelling of the same source.
		slices.Reverse(tags)
	}
	built.text = fmt.Sprintf("irregular,%s %s %d\n", strings.Join(tags, ","), strings.Join(pairs, ","), timestamp)
	return built
}

// drawTimestamp returns a new timestamp of t, a recent one, an old one, or one in an old gap.
func (g *gateway) drawTimestamp(t *turbine) int64 {
	last := len(t.timestamps) - 1
	switch choice := g.random.IntN(40); {
	case choice < 6:
		return t.timestamps[max(0, last-g.random.IntN(3))]
	case choice < 8:
		return pickRandom(g.random, t.timestamps...) + int64(choice-6)
	}
	jitter := g.random.Int64N(int64(pickRandom(g.random, 1, 1, 1, 1, 1, 1, 1000)))
	t.timestamps = append(t.timestamps, t.timestamps[last]/int64(g.period)*int64(g.period)+int64(g.period)+jitter)
	return t.timestamps[last+1]
}

func (g *gateway) buildBatch() (lines []line) {
	maxLineFields := pickRandom(g.random, 1, 1, 2, 8, 100)
	omissionRate := pickRandom(g.random, 0, 0, 0.1, 0.8)
	for range 1 + g.random.IntN(pickRandom(g.random, 3, 6, 6, 40)) {
		t := pickRandom(g.random, g.turbines...)
		timestamp := g.drawTimestamp(t)
		fields := slices.DeleteFunc(slices.Clone(t.series), func(*series) bool { return g.random.Float64() < omissionRate })
		if g.random.IntN(4) == 0 {
			fields = append(fields, pickRandom(g.random, t.series...), pickRandom(g.random, t.series...))
			g.random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		}
		for chunk := range slices.Chunk(fields, maxLineFields) {
			lines = append(lines, g.buildLine(t, timestamp, chunk...))
		}
	}
	for _, extra := range g.buildRareLines() {
		lines = slices.Insert(lines, g.random.IntN(len(lines)+1), extra)
	}
	if g.random.IntN(3) == 0 {
		g.random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	}
	return lines
}

// buildRareLines returns invalid lines and lines with new series, which share their source and timestamp with other lines.
func (g *gateway) buildRareLines() []line {
	t := pickRandom(g.random, g.turbines...)
	timestamp := t.timestamps[len(t.timestamps)-1]
	lines := []line{g.buildLine(t, timestamp, t.series[0])}
	if g.random.IntN(8) == 0 {
		text := g.buildLine(t, timestamp, t.series[0], t.series[1]).text
		invalidField := pickRandom(g.random, "=1x,", "=,", "=NaN,", "=9223372036854775808i,", "=-1u,", "=1e999,", "=tr,", ",")
		lines = append(lines, line{text: strings.Replace(text, ","+t.series[1].field, ","+t.series[2].field+invalidField+t.series[1].field, 1)})
	}
	if g.random.IntN(50) > 0 && (!g.options.ExceedsSeriesLimit || g.random.IntN(2) == 0) {
		return lines
	}
	for index := range 1 + g.random.IntN(maxNewSeries) {
		added := &series{field: fmt.Sprintf("rare%d_%d", g.batchCount, index), signal: t.series[2].signal}
		t.rareSeries = append(t.rareSeries, added)
		built := g.buildLine(t, timestamp, t.series[index], added)
		built.hasNewSeries = true
		lines = append(lines, built)
	}
	return lines
}

// sendBatch retries until the batch is stored. With mayAbandon it gives up if no attempt can have any effect.
func (g *gateway) sendBatch(ctx context.Context, lines []line, mayAbandon bool) error {
	g.batchCount++
	request := apiclient.WriteRequest{BatchID: fmt.Sprint(g.farm, "-", g.batchCount), UseGzip: g.random.IntN(4) == 0}
	for _, l := range lines {
		request.Body = append(request.Body, l.text...)
	}
	result, err := g.repeatRequest(ctx, request, mayAbandon)
	if err != nil || result.Status == 0 {
		return err
	}
	err = g.applyLines(lines, result)
	if err != nil || g.random.IntN(10) > 0 {
		return err
	}
	// A duplicate must report the same lines.
	repeated, err := g.repeatRequest(ctx, request, false)
	if err == nil && !slices.Equal(repeated.InvalidLines, result.InvalidLines) {
		return fmt.Errorf("batch %s was answered with %+v, and its retry with %+v", request.BatchID, result, repeated)
	}
	return err
}

// repeatRequest returns a zero result for an abandoned request.
func (g *gateway) repeatRequest(ctx context.Context, request apiclient.WriteRequest, mayAbandon bool) (apiclient.WriteResult, error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		url := g.selectURL()
		result := g.client.Write(url, request)
		switch {
		case result.Status == http.StatusNoContent, result.Status == http.StatusBadRequest:
			g.addCount("write", 1)
			return result, nil
		case result.Status != 0 && result.Status != http.StatusServiceUnavailable, ctx.Err() != nil:
			return result, fmt.Errorf("batch %s was not acknowledged: %s answered %+v", request.BatchID, url, result)
		case mayAbandon && result.Outcome == "rejected":
			g.addCount("write_abandoned", 1)
			return apiclient.WriteResult{}, nil
		case !result.IsUnsent && result.Outcome != "rejected":
			g.addCount("write_unknown", 1)
			mayAbandon = false
		}
	}
}

// applyLines checks the line numbers that result reports, and adds the other lines to the model.
func (g *gateway) applyLines(lines []line, result apiclient.WriteResult) error {
	var expected []int
	lineNumber := 1
	for _, l := range lines {
		switch {
		case l.series == nil:
			expected = append(expected, lineNumber)
			g.addCount("line_invalid", 1)
		case l.hasNewSeries && g.options.ExceedsSeriesLimit && slices.Contains(result.InvalidLines, lineNumber):
			expected = append(expected, lineNumber)
			g.addCount("line_refused", 1)
		default:
			for index, s := range l.series {
				s.storeReading(reading{l.timestamp, l.values[index]})
			}
		}
		lineNumber += strings.Count(l.text, "\n")
	}
	if !slices.Equal(result.InvalidLines, expected) || (result.Status == http.StatusNoContent) != (expected == nil) {
		return fmt.Errorf("batch %d of %s was answered with %+v, expected the invalid lines %v", g.batchCount, g.farm, result, expected)
	}
	return nil
}
