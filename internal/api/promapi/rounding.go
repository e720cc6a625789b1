package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Below the readings floor, time has the resolution of the finest rollups. Grafana aligns neither its instants nor its
// steps to them, so the edges of windows are rounded there (journal/promql-below-the-floor.md).
const (
	rollupMilliseconds = 10 * 60 * 1000
	// maxCrossingWindows bounds the windows of one selector that contain the floor, since each needs a read of its own.
	maxCrossingWindows = 100
)

// maxAnnotations is Prometheus's limit on the warnings of an answer, and on its infos.
const maxAnnotations = 10

var errRounded = errors.New("the edges of windows there are rounded to multiples of 10 minutes")

// FormatAnnotations returns the warnings and the infos of an answer. It never omits the warning that windows were rounded.
func FormatAnnotations(all annotations.Annotations, expression string) (warnings, infos []string) {
	warnings, infos = all.AsStrings(expression, maxAnnotations, maxAnnotations)
	for _, annotation := range all {
		if errors.Is(annotation, errRounded) && !slices.Contains(warnings, annotation.Error()) {
			warnings = slices.Insert(warnings, 0, annotation.Error())
		}
	}
	return warnings, infos
}

// roundableFunctions are those whose result does not grow with the length of the window. A sum or a count would be inflated.
var roundableFunctions = []aggregate.WindowFunction{
	aggregate.WindowPresent, aggregate.WindowMean, aggregate.WindowMin, aggregate.WindowMax,
	aggregate.WindowStddev, aggregate.WindowVariance, aggregate.WindowLast,
}

// windowRead is one read that the shards can answer. The result of its window that ends at loadedEnds[i] is that of
// the requested window that ends at requestedEnds[i]. Both ascend.
type windowRead struct {
	windows                   aggregate.Windows
	loadedEnds, requestedEnds []int64
}

func (r *windowRead) addWindow(start, end, requestedEnd int64) {
	if len(r.loadedEnds) == 0 {
		r.windows.FirstEnd, r.windows.Length = end, end-start
	}
	r.windows.Count = int((end-r.windows.FirstEnd)/r.windows.Step) + 1
	r.loadedEnds = append(r.loadedEnds, end)
	r.requestedEnds = append(r.requestedEnds, requestedEnd)
}

// planRoundedReads returns the reads that replace windows, or nil if they are to be read unchanged. The shards then answer exactly, or refuse.
func planRoundedReads(windows aggregate.Windows, floors store.Floors) (reads []*windowRead, isRounded bool) {
	floor := aggregate.TruncateTimestamp(floors.Readings)
	firstStart := windows.FirstEnd - windows.Length
	coversAllRollups := windows.Count == 1 && firstStart < aggregate.TruncateTimestamp(floors.Rollups) && windows.FirstEnd >= floor
	if firstStart >= floor || floors.Rollups >= floors.Readings || coversAllRollups || !slices.Contains(roundableFunctions, windows.Function) {
		return nil, false
	}
	if _, err := windows.ComputeRange(); err != nil || windows.IsAligned() {
		return nil, false
	}
	addRead := func(step int64) *windowRead {
		reads = append(reads, &windowRead{windows: aggregate.Windows{Function: windows.Function, Step: step}})
		return reads[len(reads)-1]
	}
	roundedStep := int64(rollupMilliseconds)
	if windows.Step%rollupMilliseconds == 0 {
		roundedStep = windows.Step
	}
	readsByLength := map[int64]*windowRead{}
	var retainedRead *windowRead
	crossingCount := 0
	for index := range int64(windows.Count) {
		start, end := firstStart+index*windows.Step, windows.FirstEnd+index*windows.Step
		roundedStart, roundedEnd := rollup.BucketStart(start, rollupMilliseconds), rollup.BucketStart(end, rollupMilliseconds)
		isAligned := roundedStart == start && roundedEnd == end
		switch {
		case start >= floor:
			if retainedRead == nil {
				retainedRead = addRead(windows.Step)
			}
			retainedRead.addWindow(start, end, end)
		case end > floor && !isAligned:
			crossingCount++
			isRounded = isRounded || roundedStart != start
			addRead(1).addWindow(roundedStart, end, end)
		default:
			isRounded = isRounded || !isAligned
			if roundedEnd < end && windows.Function != aggregate.WindowLast { // The last reading must not be from after the evaluation time.
				roundedEnd += rollupMilliseconds
			}
			length := roundedEnd - roundedStart
			if length == 0 {
				continue
			}
			if readsByLength[length] == nil {
				readsByLength[length] = addRead(roundedStep)
			}
			readsByLength[length].addWindow(roundedStart, roundedEnd, end)
		}
		if crossingCount > maxCrossingWindows {
			return nil, false
		}
	}
	return append([]*windowRead{}, reads...), isRounded // Not nil, even if every window is empty.
}

// loadWindows returns what load returns for the windows of found, with their edges rounded where only rollups are retained.
func (r *rewriter) loadWindows(ctx context.Context, found leaf, load func(context.Context, aggregate.Windows) ([]promql.Series, error),
) ([]promql.Series, error) {
	reads, isRounded := planRoundedReads(found.windows, r.loader.floors)
	if reads == nil {
		return load(ctx, found.windows)
	}
	if isRounded { // Only the shards know whether the series are kept, and refuse otherwise.
		if exact, err := load(ctx, found.windows); !errors.Is(err, query.ErrInvalid) {
			return exact, err
		}
		r.addAnnotation(fmt.Errorf("only rollups are retained before %s, so %w",
			time.Unix(0, r.loader.floors.Readings).UTC().Format(time.RFC3339), errRounded))
	}
	var merged []promql.Series
	indexesByLabels := map[string]int{}
	for _, read := range reads {
		loaded, err := load(ctx, read.windows)
		if err != nil {
			return nil, err
		}
		for _, series := range loaded {
			key := string(series.Metric.Bytes(nil))
			index, isKnown := indexesByLabels[key]
			if !isKnown {
				index = len(merged)
				indexesByLabels[key] = index
				merged = append(merged, promql.Series{Metric: series.Metric})
			}
			previousCount := len(merged[index].Floats)
			merged[index].Floats = read.appendRequestedPoints(merged[index].Floats, series.Floats)
			if err := r.loader.chargeSamples(len(merged[index].Floats) - previousCount); err != nil {
				return nil, err
			}
		}
	}
	for _, series := range merged {
		slices.SortFunc(series.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	}
	return slices.DeleteFunc(merged, func(series promql.Series) bool { return len(series.Floats) == 0 }), nil
}

func (r *windowRead) appendRequestedPoints(dst, loaded []promql.FPoint) []promql.FPoint {
	for _, point := range loaded {
		index, _ := slices.BinarySearch(r.loadedEnds, point.T)
		for ; index < len(r.loadedEnds) && r.loadedEnds[index] == point.T; index++ {
			dst = append(dst, promql.FPoint{T: r.requestedEnds[index], F: point.F})
		}
	}
	return dst
}
