package promapi

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Estimates of heap use, with the engine's copies.
const (
	sampleBytes = 32
	seriesBytes = 400
)

// loader brings the data of one query into memory. It is safe for concurrent use.
type loader struct {
	service     *query.Service
	template    query.Request
	memory      *query.Reservation
	labelGrowth labelGrowth
	floors      store.Floors
	directions  store.Directions
	// sampleCount estimates the samples that the engine will process.
	sampleCount atomic.Int64
	values      *codec.Column // Of a SourceVector.
}

func (l *loader) buildRequest(matchers []*labels.Matcher) query.Request {
	request := l.template
	request.Selectors = [][]*labels.Matcher{matchers}
	return request
}

// chargeSamples accounts for samples that were computed from the loaded ones.
func (l *loader) chargeSamples(count int) error {
	l.sampleCount.Add(int64(count))
	return l.memory.Grow(count * sampleBytes)
}

// loadSeries returns the result of windows for each series.
func (l *loader) loadSeries(ctx context.Context, matchers []*labels.Matcher, windows aggregate.Windows) ([]promql.Series, error) {
	output := seriesCollector{loader: l, matchers: matchers, stepCount: windows.Count}
	err := l.collectSeries(ctx, matchers, windows, &output)
	return output.sortSeries(), err
}

func (l *loader) collectSeries(ctx context.Context, matchers []*labels.Matcher, windows aggregate.Windows, output *seriesCollector) error {
	read := l.service.Windows
	hasNanoseconds := windows.Function == aggregate.WindowReadings && windows.Count == 1
	if hasNanoseconds {
		read = l.service.ReadingsInWindow
	}
	var floats []float64
	return read(ctx, l.buildRequest(matchers), windows, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		reserved, err := output.reservePoints(series, len(timestamps))
		if err != nil {
			return err
		}
		floats = values.AppendFloats(floats[:0])
		*reserved = appendPoints(*reserved, timestamps, hasNanoseconds, values.Kinds, floats)
		return nil
	})
}

// appendPoints appends readings as Prometheus sees them: the last of each millisecond, and a staleness marker for a string.
func appendPoints(points []promql.FPoint, timestamps []int64, hasNanoseconds bool, kinds []row.Kind, floats []float64) []promql.FPoint {
	for index, millisecond := range timestamps {
		if hasNanoseconds {
			millisecond = aggregate.TruncateTimestamp(millisecond)
		}
		point := promql.FPoint{T: millisecond, F: floats[index]}
		if kinds[index] == row.KindString {
			point.F = math.Float64frombits(value.StaleNaN)
		}
		if last := len(points) - 1; last >= 0 && points[last].T == millisecond {
			points = points[:last]
		}
		points = append(points, point)
	}
	return points
}

// selectMilliseconds returns the window of all readings in the closed range from start to end.
func selectMilliseconds(start, end int64) aggregate.Windows {
	return aggregate.Windows{FirstEnd: end, Step: 1, Length: max(0, end-start+1), Count: 1, Function: aggregate.WindowReadings}
}

// loadMatrix returns the value of a range selector, which needs no evaluation.
func (l *loader) loadMatrix(ctx context.Context, found leaf) *promql.Result {
	series, err := l.loadSeries(ctx, found.selector.LabelMatchers, found.windows)
	if err != nil {
		return &promql.Result{Err: err}
	}
	matrix := promql.Matrix(series[:0])
	for _, loaded := range series {
		loaded.Floats = slices.DeleteFunc(loaded.Floats, func(point promql.FPoint) bool { return value.IsStaleNaN(point.F) })
		if len(loaded.Floats) > 0 {
			matrix = append(matrix, loaded)
		}
	}
	sort.Sort(matrix)
	return &promql.Result{Value: matrix}
}

// loadGroups returns the result of an aggregation over windows for each group.
// isPrecise is false if the engine's compensated sum could differ substantially.
func (l *loader) loadGroups(ctx context.Context, matchers []*labels.Matcher, windows aggregate.Windows, operator *aggregator, grouping aggregate.Grouping,
) (groups []promql.Series, isPrecise bool, err error) {
	output := seriesCollector{loader: l, matchers: matchers, stepCount: windows.Count}
	isPrecise = true
	err = l.service.AggregateWindows(ctx, l.buildRequest(matchers), windows, operator.functions, grouping,
		func(series *query.Series, buckets []aggregate.Bucket) error {
			points, err := output.reservePoints(series, len(buckets))
			for index := 0; index < len(buckets) && err == nil; index++ {
				bucket := &buckets[index]
				*points = append(*points, promql.FPoint{T: bucket.Start, F: operator.evaluate(&bucket.Summary)})
				if operator.usesSum && aggregate.HasImpreciseSum(&bucket.Summary) {
					isPrecise = false
				}
			}
			return err
		})
	return output.series, isPrecise, err
}

// aggregator is an aggregation operator of PromQL that the shards can compute.
type aggregator struct {
	functions []aggregate.Function
	usesSum   bool
	evaluate  func(*rollup.Summary) float64
}

// seriesCollector gathers the chunks of one result.
type seriesCollector struct {
	*loader
	matchers  []*labels.Matcher
	stepCount int
	series    []promql.Series
	ordinal   int
	// prepaidBytes is what the current series was charged for points that it does not have yet.
	prepaidBytes int

	runs []seriesRun
	// The labels of the last run's source, sorted, with an entry for the name at nameIndex.
	labels    []labels.Label
	nameIndex int
	builder   labels.ScratchBuilder
}

// seriesRun holds the indexes [start, end) of consecutive series that have the same source key.
type seriesRun struct {
	key        string
	start, end int
}

// sortSeries orders the series by source, so that ties and the order of results do not depend on which node answered first.
func (c *seriesCollector) sortSeries() []promql.Series {
	if len(c.runs) < 2 {
		return c.series
	}
	slices.SortFunc(c.runs, func(a, b seriesRun) int { return cmp.Or(strings.Compare(a.key, b.key), a.start-b.start) })
	sorted := make([]promql.Series, 0, len(c.series))
	for _, run := range c.runs {
		sorted = append(sorted, c.series[run.start:run.end]...)
	}
	return sorted
}

// reservePoints returns the points of series, with capacity for pointCount more.
func (c *seriesCollector) reservePoints(series *query.Series, pointCount int) (*[]promql.FPoint, error) {
	addedBytes := pointCount * sampleBytes
	addedSamples := pointCount
	if series.Ordinal != c.ordinal {
		c.ordinal = series.Ordinal
		c.series = append(c.series, promql.Series{Metric: c.buildLabels(series)})
		labelBytes, err := c.labelGrowth.addSeries(c.matchers, 1, c.labels)
		if err != nil {
			return nil, err
		}
		addedBytes = addedBytes + seriesBytes + assumedLabelBytes + labelBytes + 2*(len(series.Key)+len(series.Name))
		addedSamples += c.stepCount
		c.prepaidBytes = countPreallocatedBytes(c.stepCount)
		addedBytes += c.prepaidBytes
	}
	usedBytes := min(c.prepaidBytes, pointCount*pointBytes)
	c.prepaidBytes -= usedBytes
	addedBytes -= usedBytes
	c.sampleCount.Add(int64(addedSamples))
	points := &c.series[len(c.series)-1].Floats
	*points = slices.Grow(*points, pointCount)
	return points, c.memory.Grow(addedBytes)
}

// buildLabels adds the next series to its run. Unlike query.Series.Labels, it parses and sorts once per run.
func (c *seriesCollector) buildLabels(series *query.Series) labels.Labels {
	if len(c.runs) == 0 || c.runs[len(c.runs)-1].key != string(series.Key) {
		c.runs = append(c.runs, seriesRun{key: string(series.Key), start: len(c.series)})
		c.labels = c.labels[:0]
		c.nameIndex = 0
		for name, text, rest, ok := row.CutLabel(series.Key); ok; name, text, rest, ok = row.CutLabel(rest) {
			c.labels = append(c.labels, labels.Label{Name: string(name), Value: string(text)})
			if string(name) < row.FieldLabel {
				c.nameIndex++
			}
		}
		c.labels = slices.Insert(c.labels, c.nameIndex, labels.Label{Name: row.FieldLabel})
	}
	c.runs[len(c.runs)-1].end = len(c.series) + 1
	c.labels[c.nameIndex].Value = string(series.Name)
	c.builder.Reset()
	for _, label := range c.labels {
		if label.Value != "" {
			c.builder.Add(label.Name, label.Value)
		}
	}
	return c.builder.Labels()
}

func convertSeries(series []promql.Series, dropsName bool) []storage.Series {
	converted := make([]storage.Series, len(series))
	for index := range series {
		series[index].DropName = dropsName
		converted[index] = promql.NewStorageSeries(series[index])
	}
	return converted
}

// Querier implements storage.Queryable, for the selectors that the rewrite leaves to the engine.
func (l *loader) Querier(_, _ int64) (storage.Querier, error) {
	return querier{Querier: storage.NoopQuerier(), loader: l}, nil
}

type querier struct {
	storage.Querier // The engine lists no labels.
	loader          *loader
}

// Select loads nothing yet: the engine calls it also for rewritten selectors, and then ignores the result.
func (q querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	windows := selectMilliseconds(hints.Start, hints.End)
	return &lazySeriesSet{load: func() ([]promql.Series, error) { return q.loader.loadSeries(ctx, matchers, windows) }}
}

// lazySeriesSet implements storage.SeriesSet, and loads its series at the first call of Next.
type lazySeriesSet struct {
	load      func() ([]promql.Series, error)
	remaining []storage.Series
	current   storage.Series
	err       error
}

func (s *lazySeriesSet) Next() bool {
	if s.load != nil {
		var series []promql.Series
		series, s.err = s.load()
		if s.err == nil {
			s.remaining = convertSeries(series, false)
		}
		s.load = nil
	}
	if len(s.remaining) == 0 {
		return false
	}
	s.current = s.remaining[0]
	s.remaining = s.remaining[1:]
	return true
}

func (s *lazySeriesSet) At() storage.Series              { return s.current }
func (s *lazySeriesSet) Err() error                      { return s.err }
func (*lazySeriesSet) Warnings() annotations.Annotations { return nil }
