package window

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

const (
	// maxWindowTimestamp bounds the magnitude of a cached range's start, so that adding a span cannot overflow.
	maxWindowTimestamp = 1 << 61
	// maxWindowFields bounds the selected fields of one source, each of which costs a search of every new row.
	maxWindowFields = 4
	// maxWindowSummaries bounds the buckets of all groups in a Result.
	maxWindowSummaries = 1 << 14
	// maxWindowIdleTime is how long flushes keep an unused window current, and how long a refused one is not built again.
	maxWindowIdleTime = 2 * time.Minute
	// windowSampleCount is the number of series from which the rate and the newest timestamp of all are estimated.
	windowSampleCount = 9
)

// Query asks for the buckets of some groups of series over a recent range, as a dashboard does repeatedly.
type Query struct {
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

// Result holds the summary of group g in the bucket b at Summaries[b*GroupCount+g]. The buckets ascend, and may be empty.
type Result struct {
	GroupCount int
	GroupNames []string // Nil without Query.AppendGroup. It must not be modified.
	Summaries  []rollup.Summary
}

type windowKey struct {
	query  string
	series segment.SeriesID // Of a window for SummarizeSingleSeries.
}

// windowEntry is a cached Table. The next query adds the rows after its position.
type windowEntry struct {
	mutex sync.Mutex
	table *Table // Nil if it was refused or is not built yet.
	// series has the table's series. Those of one source are consecutive.
	series     []segment.SeriesID
	groupCount int
	groupNames []string
	position   memtable.Position
	// selectedPosition is that of the last query that checked series. A flush advances only position, and adds no new series.
	selectedPosition memtable.Position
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

// Source reads the series of a snapshot without windows.
type Source interface {
	// Read visits the selection's readings within times, field by field, in ascending chunks.
	Read(selection catalog.Selection, times row.TimeRange, visit func(row.FieldIndex, []int64, *codec.Column) error) error
	// Latest visits each selected field's reading with the greatest timestamp within times.
	Latest(selection catalog.Selection, times row.TimeRange, visit func(row.FieldIndex, int64, row.Value) error) error
	// SummarizeSeries returns the summary of one series within times.
	SummarizeSeries(selection catalog.Selection, times row.TimeRange) (rollup.Summary, error)
}

// Reader answers queries on one snapshot from its store's windows, on one goroutine. Its zero value is ready for Attach.
type Reader struct {
	source        Source
	state         *layers.State
	cache         *Cache
	readingsFloor int64
	rows          []newWindowRow
	result        Result
}

// Attach makes a new or detached reader use the windows of cache, which is nil if state has no memtables. source reads state.
func (r *Reader) Attach(source Source, state *layers.State, cache *Cache, readingsFloor int64) {
	r.source, r.state, r.cache, r.readingsFloor = source, state, cache, readingsFloor
}

// Detach drops the reference to the cache, and keeps the buffers.
func (r *Reader) Detach() { r.cache = nil }

// Summarize answers query from the window cache, or returns nil if that does not suit it. The result is valid until the reader's next call.
func (r *Reader) Summarize(query *Query) (*Result, error) {
	return r.summarizeThroughWindow(windowKey{query: query.Key}, query)
}

// SummarizeSingleSeries is Summarize for a query of one series, whose ID identifies the window instead of query.Key.
func (r *Reader) SummarizeSingleSeries(query *Query) (*Result, error) {
	selection := query.Selections[0]
	return r.summarizeThroughWindow(windowKey{series: segment.MakeSeriesID(selection.Source, selection.Fields[0])}, query)
}

// suitsWindow makes the checks that need no entry.
func (r *Reader) suitsWindow(query *Query) bool {
	times := query.Times
	if r.cache == nil || times.Min > times.Max || times.Min < max(r.readingsFloor, -maxWindowTimestamp) || times.Min > maxWindowTimestamp {
		return false
	}
	reach := times.Min + r.cache.options.MaxSpan
	if isAlignedTimestamp(times.Min) {
		reach = max(reach, query.LocateBucket(times.Min).Max)
	}
	if !r.state.IsRecent(row.TimeRange{Min: times.Min, Max: min(times.Max, reach)}) {
		return false
	}
	seriesCount := 0
	for _, selection := range query.Selections {
		if len(selection.Fields) > maxWindowFields {
			return false
		}
		seriesCount += len(selection.Fields)
	}
	return seriesCount > 0 && seriesCount <= MaxSeries
}

func (r *Reader) summarizeThroughWindow(key windowKey, query *Query) (*Result, error) {
	if !r.suitsWindow(query) {
		return nil, nil
	}
	windows, now := r.cache.entries, r.cache.options.Now()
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
func (r *Reader) prepareWindow(entry *windowEntry, query *Query) (isCovered bool, err error) {
	position := r.state.Position()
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
	first, isSuitable := r.cache.options.chooseWindowStart(query, edge)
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
func (o *Options) chooseWindowStart(query *Query, edge int64) (first int64, isSuitable bool) {
	first = query.Times.Min
	if tailStart := edge - o.TailSpan; tailStart > first && isAlignedTimestamp(first) &&
		tailStart <= min(query.Times.Max, query.LocateBucket(first).Max) {
		return tailStart, true
	}
	return first, edge-first <= o.MaxSpan
}

// findLiveEdge estimates the newest timestamp of the entry's series, from times.Min on. It
// takes a median, so that a few wrong clocks and silent sensors have no effect.
func (r *Reader) findLiveEdge(entry *windowEntry, times row.TimeRange) (edge int64, err error) {
	samples := make([]int64, 0, windowSampleCount)
	for series := range entry.listSamples() {
		var newest int64
		if entry.table != nil {
			newest = entry.table.NewestTimestamp(series)
		} else if newest, err = r.readNewestTimestamp(entry.selectSeries(series), times.Min); err != nil {
			return 0, err
		}
		if newest >= times.Min {
			samples = append(samples, newest)
		}
	}
	if len(samples) == 0 {
		return min(max(times.Min, r.state.FindNewestTimestamp()), times.Max, 2*maxWindowTimestamp-1), nil
	}
	slices.Sort(samples)
	return min(samples[(len(samples)-1)/2], 2*maxWindowTimestamp-1), nil
}

// readNewestTimestamp returns the greatest timestamp of a series from start on, or math.MinInt64. It is a function of its own
// because its visitor's variable escapes to the heap, which a query that finds its window must not pay for.
func (r *Reader) readNewestTimestamp(selection catalog.Selection, start int64) (int64, error) {
	newest := int64(math.MinInt64)
	err := r.source.Latest(selection, row.TimeRange{Min: start, Max: math.MaxInt64}, func(_ row.FieldIndex, timestamp int64, _ row.Value) error {
		newest = timestamp
		return nil
	})
	return newest, err
}

// readBuckets returns nil if there are too many.
func (r *Reader) readBuckets(entry *windowEntry, query *Query) (*Result, error) {
	result, table, times := &r.result, entry.table, query.Times
	*result = Result{GroupCount: entry.groupCount, GroupNames: entry.groupNames, Summaries: result.Summaries[:0]}
	for from := times.Min; ; {
		count := len(result.Summaries)
		if count > 0 && count+entry.groupCount > maxWindowSummaries {
			return nil, nil
		}
		result.Summaries = append(result.Summaries, make([]rollup.Summary, entry.groupCount)...)
		summaries := result.Summaries[count:]
		if from < table.Start() {
			err := table.SummarizePrefix(summaries, from, func(series int, times row.TimeRange) (rollup.Summary, error) {
				return r.source.SummarizeSeries(entry.selectSeries(series), times)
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
