package store

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/window"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

const (
	defaultMaxWindowSpan  = int64(75 * time.Minute)
	defaultTailWindowSpan = int64(5 * time.Minute)
	// maxWindowTimestamp bounds the magnitude of a cached range's start, so that adding a span cannot overflow.
	maxWindowTimestamp = 1 << 61
	// maxWindowFields bounds the selected fields of one source, each of which costs a search of every new row.
	maxWindowFields = 4
	// maxWindowSummaries bounds the buckets of all groups in a WindowResult.
	maxWindowSummaries = 1 << 14
	// maxWindowIdleTime is how long flushes keep an unused window current, and how long a refused one is not built again.
	maxWindowIdleTime = 2 * time.Minute
	// windowSampleCount is the number of series from which the rate and the newest timestamp of all are estimated.
	windowSampleCount = 9
)

// WindowQuery asks for the buckets of some groups of series over a recent range, as a dashboard does repeatedly.
type WindowQuery struct {
	// Key identifies the selectors and the grouping. Queries with one Key share a window.
	Key        string
	Selections []catalog.Selection
	// AppendGroup appends the name of the series' group. If it is nil, each series is a group, in the order of Selections.
	AppendGroup func(dst []byte, source row.SourceID, field row.FieldIndex) []byte
	Times       row.TimeRange
	// LocateBucket returns the bucket of a timestamp.
	LocateBucket func(timestamp int64) row.TimeRange
	// AcceptsLaterState allows an answer as of a later snapshot that another reader has taken.
	AcceptsLaterState bool
}

// WindowResult holds the summary of group g in the bucket b at Summaries[b*GroupCount+g]. The buckets ascend, and may be empty.
type WindowResult struct {
	GroupCount int
	GroupNames []string // Nil without WindowQuery.AppendGroup. It must not be modified.
	Summaries  []rollup.Summary
}

type windowKey struct {
	query  string
	series segment.SeriesID // Of a window for Reader.Summarize.
}

// windowEntry is a cached window.Table. The next query adds the rows after its position.
type windowEntry struct {
	mutex sync.Mutex
	table *window.Table // Nil if it was refused or is not built yet.
	// series has the table's series. Those of one source are consecutive.
	series     []segment.SeriesID
	groupCount int
	groupNames []string
	position   searchPosition
	// selectedPosition is that of the last query that checked series. A flush advances only position, and adds no new series.
	selectedPosition searchPosition
	// lag is the greatest distance so far from the live edge back to what a query needed.
	lag                int64
	lastUse, refusedAt time.Time
}

func (e *windowEntry) estimateBytes(key windowKey) int64 {
	sizeBytes := 256 + len(key.query) + 8*cap(e.series)
	for _, name := range e.groupNames {
		sizeBytes += 16 + len(name)
	}
	if e.table != nil {
		sizeBytes += e.table.SizeBytes()
	}
	return int64(sizeBytes)
}

func (e *windowEntry) hasSeries(selections []catalog.Selection) bool {
	series := e.series
	for _, selection := range selections {
		for _, field := range selection.Fields {
			if len(series) == 0 || series[0] != segment.MakeSeriesID(selection.Source, field) {
				return false
			}
			series = series[1:]
		}
	}
	return len(series) == 0
}

// isAlignedTimestamp reports whether a range that starts at timestamp is likely to be repeated with the same start.
// PromQL's windows start one millisecond late.
func isAlignedTimestamp(timestamp int64) bool {
	return timestamp-rollup.BucketStart(timestamp, segment.TenMinutes) <= int64(time.Millisecond)
}

// SummarizeWindow answers query from the window cache, or returns nil if that does not suit it. The result is valid until the reader's next call.
func (r *Reader) SummarizeWindow(query *WindowQuery) (*WindowResult, error) {
	return r.summarizeThroughWindow(windowKey{query: query.Key}, query)
}

// summarizeWindow sends one field's summaries within times to output through the window cache, if that is possible.
func (r *Reader) summarizeWindow(selection catalog.Selection, times row.TimeRange, output *summarizer) (isServed bool, err error) {
	query := WindowQuery{Selections: []catalog.Selection{selection}, Times: times, LocateBucket: func(timestamp int64) row.TimeRange {
		if output.step == 0 {
			return row.AllTime
		}
		return segment.LocateBucket(timestamp, output.step)
	}}
	result, err := r.summarizeThroughWindow(windowKey{series: segment.MakeSeriesID(selection.Source, selection.Fields[0])}, &query)
	if result == nil {
		return false, err
	}
	for i := 0; i < len(result.Summaries) && err == nil; i++ {
		if result.Summaries[i].Count > 0 {
			_, err = output.addSummary(&result.Summaries[i])
		}
	}
	return true, err
}

// suitsWindow makes the checks that need no entry.
func (s *Snapshot) suitsWindow(query *WindowQuery) bool {
	times := query.Times
	if s.cache == nil || times.Min > times.Max || times.Min < max(s.floors.Readings, -maxWindowTimestamp) || times.Min > maxWindowTimestamp {
		return false
	}
	reach := times.Min + s.store.shared.maxWindowSpan
	if isAlignedTimestamp(times.Min) {
		reach = max(reach, query.LocateBucket(times.Min).Max)
	}
	if !s.isRecent(row.TimeRange{Min: times.Min, Max: min(times.Max, reach)}) {
		return false
	}
	seriesCount := 0
	for _, selection := range query.Selections {
		if len(selection.Fields) > maxWindowFields {
			return false
		}
		seriesCount += len(selection.Fields)
	}
	return seriesCount > 0 && seriesCount <= window.MaxSeries
}

func (r *Reader) summarizeThroughWindow(key windowKey, query *WindowQuery) (*WindowResult, error) {
	if !r.snapshot.suitsWindow(query) {
		return nil, nil
	}
	windows, now := r.snapshot.cache.windows, r.snapshot.store.shared.options.Now()
	entry := windows.GetOrCreate(key, 0, func() *windowEntry { return new(windowEntry) })
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	defer func() { cache.Resize(windows, key, entry, entry.estimateBytes(key)) }()
	if !entry.refusedAt.IsZero() && now.Sub(entry.refusedAt) < maxWindowIdleTime {
		return nil, nil
	}
	entry.lastUse = now
	isCovered, err := r.prepareWindow(entry, query)
	if errors.Is(err, errWindowFull) {
		entry.table = nil
		entry.refusedAt = now
		return nil, nil
	}
	if err != nil {
		entry.table = nil
	}
	if !isCovered || err != nil {
		return nil, err
	}
	return r.readBuckets(entry, query)
}

// prepareWindow reports whether it has made the entry's table and its prefixes cover query.
func (r *Reader) prepareWindow(entry *windowEntry, query *WindowQuery) (isCovered bool, err error) {
	position := r.snapshot.Revision().position
	switch {
	case entry.table != nil && entry.position.IsAfter(position):
		isComplete := entry.selectedPosition == entry.position
		return query.AcceptsLaterState && isComplete && entry.hasSeries(query.Selections) && entry.table.Start() <= query.Times.Min, nil
	case entry.table == nil || !entry.hasSeries(query.Selections):
		entry.setSeries(query.Selections)
	default:
		r.advanceWindow(entry)
	}
	entry.selectedPosition = position
	edge, err := r.findLiveEdge(entry, query.Times)
	if err != nil {
		return false, err
	}
	first, isSuitable := r.snapshot.store.shared.chooseWindowStart(query, edge)
	if !isSuitable {
		return false, nil
	}
	// The margin serves queries whose ranges differ a little.
	lag := max(0, edge-first)
	lag += lag / 32
	if entry.table == nil || first == query.Times.Min && entry.table.Start() > first {
		entry.lag = lag
		err = r.buildWindow(entry, query, min(first, edge-lag))
	} else {
		entry.lag = max(entry.lag, lag)
		entry.table.DropBefore(min(first, edge-entry.lag))
	}
	if err != nil {
		return false, err
	}
	// A prefix must lie within the first bucket.
	start := entry.table.Start()
	return start <= query.Times.Min || start-1 <= min(query.Times.Max, query.LocateBucket(query.Times.Min).Max), nil
}

// chooseWindowStart returns the timestamp from which query needs single readings. A long first
// bucket with an aligned start, such as today, needs only those that late rows are likely to touch.
func (s *Shared) chooseWindowStart(query *WindowQuery, edge int64) (first int64, isSuitable bool) {
	first = query.Times.Min
	if tailStart := edge - s.tailWindowSpan; tailStart > first && isAlignedTimestamp(first) &&
		tailStart <= min(query.Times.Max, query.LocateBucket(first).Max) {
		return tailStart, true
	}
	return first, edge-first <= s.maxWindowSpan
}

// findLiveEdge estimates the newest timestamp of the entry's series, from times.Min on. It
// takes a median, so that a few wrong clocks and silent sensors have no effect.
func (r *Reader) findLiveEdge(entry *windowEntry, times row.TimeRange) (int64, error) {
	samples := make([]int64, 0, windowSampleCount)
	for series := range entry.listSamples() {
		newest := int64(math.MinInt64)
		if entry.table != nil {
			newest = entry.table.NewestTimestamp(series)
		} else {
			err := r.Latest(entry.selectSeries(series), row.TimeRange{Min: times.Min, Max: math.MaxInt64},
				func(_ row.FieldIndex, timestamp int64, _ row.Value) error {
					newest = timestamp
					return nil
				})
			if err != nil {
				return 0, err
			}
		}
		if newest >= times.Min {
			samples = append(samples, newest)
		}
	}
	if len(samples) == 0 {
		return min(max(times.Min, r.snapshot.findNewestTimestamp()), times.Max, 2*maxWindowTimestamp-1), nil
	}
	slices.Sort(samples)
	return min(samples[(len(samples)-1)/2], 2*maxWindowTimestamp-1), nil
}

// readBuckets returns nil if there are too many.
func (r *Reader) readBuckets(entry *windowEntry, query *WindowQuery) (*WindowResult, error) {
	result, table, times := &r.windowResult, entry.table, query.Times
	*result = WindowResult{GroupCount: entry.groupCount, GroupNames: entry.groupNames, Summaries: result.Summaries[:0]}
	for from := times.Min; ; {
		count := len(result.Summaries)
		if count > 0 && count+entry.groupCount > maxWindowSummaries {
			return nil, nil
		}
		result.Summaries = append(result.Summaries, make([]rollup.Summary, entry.groupCount)...)
		summaries := result.Summaries[count:]
		if from < table.Start() {
			err := table.SummarizePrefix(summaries, from, func(series int, times row.TimeRange) (rollup.Summary, error) {
				return r.summarizeSeries(entry.selectSeries(series), times)
			})
			if err != nil {
				return nil, err
			}
		}
		last := min(query.LocateBucket(from).Max, times.Max)
		table.Summarize(summaries, row.TimeRange{Min: max(from, table.Start()), Max: last})
		if last == times.Max || last >= table.FindLastTimestamp() {
			return result, nil
		}
		from = last + 1
	}
}

// summarizeSeries reads one series from the layers. times must not start below the readings floor.
func (r *Reader) summarizeSeries(selection catalog.Selection, times row.TimeRange) (rollup.Summary, error) {
	output := &r.prefixSummarizer
	output.reset(times.Min, 0, nil)
	err := r.Scan(selection, times, &output.scanner)
	return output.summary, err
}
