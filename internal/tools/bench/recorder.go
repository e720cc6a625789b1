package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// latencyHistogram holds microseconds, up to one hour, to three digits.
type latencyHistogram struct{ *hdrhistogram.Histogram }

func newLatencyHistogram() latencyHistogram {
	return latencyHistogram{hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
}

func (h latencyHistogram) record(latency time.Duration) {
	_ = h.RecordValue(min(max(latency, 0), time.Hour).Microseconds()) // The value is in range.
}

func (h latencyHistogram) summarize() Latency {
	toMilliseconds := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	return Latency{P50: toMilliseconds(50), P99: toMilliseconds(99), P999: toMilliseconds(99.9), Max: float64(h.Max()) / 1000}
}

// writeResult describes one finished batch.
type writeResult struct {
	due                     time.Time
	readingCount, byteCount int
	backfill                bool
	acknowledged            bool
	generatedLate           bool
}

// writeTally accumulates the batches of one class, live or backfill.
type writeTally struct {
	summary            WriteSummary
	measured, interval latencyHistogram
	intervalReadings   int64
}

type queryTally struct {
	summary QuerySummary
	latency latencyHistogram
}

// recorder accumulates the client's measurements. Throughput belongs to the
// interval of the acknowledgment, like the server's CPU time. A latency is
// part of the summary if its request was due after the warm-up.
type recorder struct {
	measurementStart time.Time

	mutex                         sync.Mutex
	live, backfill                writeTally
	queries                       map[string]*queryTally
	queryInterval                 latencyHistogram
	refusedWrites, refusedQueries latencyHistogram
	current                       Interval
	totals                        Totals
}

func newRecorder(measurementStart time.Time) *recorder {
	r := &recorder{measurementStart: measurementStart, queries: map[string]*queryTally{}, queryInterval: newLatencyHistogram()}
	r.refusedWrites = newLatencyHistogram()
	r.refusedQueries = newLatencyHistogram()
	for _, tally := range []*writeTally{&r.live, &r.backfill} {
		tally.measured, tally.interval = newLatencyHistogram(), newLatencyHistogram()
	}
	return r
}

func (r *recorder) recordWrite(result writeResult) {
	latency := time.Since(result.due)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tally := &r.live
	if result.backfill {
		tally = &r.backfill
	}
	tally.interval.record(latency)
	if result.acknowledged {
		tally.intervalReadings += int64(result.readingCount)
		r.totals.AcknowledgedReadings += int64(result.readingCount)
		r.totals.AcknowledgedBytes += int64(result.byteCount)
	} else {
		r.totals.FailedBatches++
	}
	if !result.due.Before(r.measurementStart) {
		tally.measured.record(latency) // A failed batch counts with the time until it was abandoned.
		tally.summary.Batches++
		if result.generatedLate {
			tally.summary.GeneratedLate++
		}
	}
}

// recordUnsent counts a live batch that was still waiting at the end of the run, with that wait as its latency.
func (r *recorder) recordUnsent(due time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.UnsentBatches++
	if !due.Before(r.measurementStart) {
		r.live.measured.record(time.Since(due))
		r.live.summary.Batches++
	}
}

func (r *recorder) recordFailedAttempt(start time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isRefusal(err) {
		r.current.Unavailable++
		r.totals.Unavailable++
		if !start.Before(r.measurementStart) {
			r.refusedWrites.record(time.Since(start))
		}
	} else {
		r.current.OtherErrors++
		r.totals.OtherErrors++
	}
	r.totals.LastError = err.Error()
}

func (r *recorder) recordQuery(kind string, due time.Time, empty bool, err error) {
	latency := time.Since(due)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queryInterval.record(latency)
	if due.Before(r.measurementStart) {
		return
	}
	tally := r.queries[kind]
	if tally == nil {
		tally = &queryTally{latency: newLatencyHistogram()}
		r.queries[kind] = tally
	}
	tally.summary.Count++
	switch {
	case err != nil:
		tally.summary.Errors++
		tally.summary.LastError = err.Error()
	case empty:
		tally.summary.Empty++
	}
	tally.latency.record(latency)
	if isRefusal(err) {
		r.refusedQueries.record(latency)
	}
}

// closeInterval returns the client's figures since the previous call.
func (r *recorder) closeInterval() Interval {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := r.current
	r.current = Interval{}
	interval.LiveReadings, interval.LiveLatency = r.live.intervalReadings, r.live.interval.summarize()
	interval.BackfillReadings, interval.BackfillLatency = r.backfill.intervalReadings, r.backfill.interval.summarize()
	interval.QueryLatency = r.queryInterval.summarize()
	r.queryInterval.Reset()
	for _, tally := range []*writeTally{&r.live, &r.backfill} {
		tally.intervalReadings = 0
		tally.interval.Reset()
	}
	return interval
}

// fillReport sets the latencies and totals of report. It is called after the load has ended.
func (r *recorder) fillReport(report *Report) {
	report.Totals, report.Live, report.Backfill = r.totals, r.live.summary, r.backfill.summary
	report.Live.Latency, report.Backfill.Latency = r.live.measured.summarize(), r.backfill.measured.summarize()
	report.RefusedWrites = RefusalSummary{r.refusedWrites.TotalCount(), r.refusedWrites.summarize()}
	report.RefusedQueries = RefusalSummary{r.refusedQueries.TotalCount(), r.refusedQueries.summarize()}
	report.Queries = map[string]QuerySummary{}
	for kind, tally := range r.queries {
		tally.summary.Latency = tally.latency.summarize()
		report.Queries[kind] = tally.summary
	}
}
