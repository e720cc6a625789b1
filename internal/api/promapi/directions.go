package promapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// PromQL has no mean of angles, and its trigonometric functions see neither every reading nor the rollups.
const (
	// directionFunction is the circular mean of each selected series that is a direction. The others have no result.
	directionFunction = "direction_over_time"
	// circularMeanFunction is the circular mean of all elements of a vector.
	circularMeanFunction = "circular_mean"
)

var circularMean = aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCircularMean}}

func init() {
	addFunction := func(name string, argumentType parser.ValueType, call promql.FunctionCall) {
		parser.Functions[name] = &parser.Function{Name: name, ArgTypes: []parser.ValueType{argumentType}, ReturnType: parser.ValueTypeVector}
		promql.FunctionCalls[name] = call
	}
	addFunction(circularMeanFunction, parser.ValueTypeVector, evaluateCircularMean)
	// The rewriter replaces every call that it supports.
	addFunction(directionFunction, parser.ValueTypeMatrix,
		func([]promql.Vector, promql.Matrix, parser.Expressions, *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			panic(errors.New(directionFunction + " expects a plain range selector, such as wind_direction[10m]"))
		})
}

func evaluateCircularMean(vectors []promql.Vector, _ promql.Matrix, _ parser.Expressions, helper *promql.EvalNodeHelper,
) (promql.Vector, annotations.Annotations) {
	if len(vectors[0]) == 0 {
		return helper.Out, nil
	}
	var total directionSum
	for _, sample := range vectors[0] {
		if !math.IsNaN(sample.F) {
			sine, cosine := rollup.ComputeDirection(sample.F)
			total.add(directionSum{sine, cosine, 1})
		}
	}
	return append(helper.Out, promql.Sample{F: total.computeMean()}), nil
}

// directionSum is the sum of count unit vectors.
type directionSum struct {
	sine, cosine float64
	count        uint64
}

func (s *directionSum) add(other directionSum) {
	s.sine += other.sine
	s.cosine += other.cosine
	s.count += other.count
}

// computeMean returns degrees in [0, 360), or NaN if the directions cancel out.
func (s *directionSum) computeMean() float64 {
	bucket := aggregate.Bucket{SineSum: s.sine, CosineSum: s.cosine, Summary: rollup.Summary{Count: s.count}}
	if mean, isDefined := circularMean.Evaluate(aggregate.FunctionCircularMean, &bucket); isDefined {
		return mean.Float64()
	}
	return math.NaN()
}

// directionPane holds the readings up to the millisecond end, since the previous pane. Each window consists of whole panes.
type directionPane struct {
	end int64
	directionSum
}

// loadDirections returns the circular mean in each window, for the directions among the series that match matchers.
func (l *loader) loadDirections(ctx context.Context, matchers []*labels.Matcher, windows aggregate.Windows) (_ []promql.Series, err error) {
	request := l.template
	if request.Range, err = windows.ComputeRange(); err != nil {
		return nil, err
	}
	if request.Selectors, err = query.ParseSelectors(append(l.directions.ListSelectors(), store.DefaultDirections)); err != nil {
		return nil, err
	}
	for index, direction := range request.Selectors {
		request.Selectors[index] = slices.Concat(matchers, direction)
	}
	aggregation := circularMean
	paneMilliseconds := windows.Length
	if windows.Count > 1 {
		for rest := windows.Step; rest != 0; {
			paneMilliseconds, rest = rest, paneMilliseconds%rest
		}
		if (int64(windows.Count-1)*windows.Step+windows.Length)/paneMilliseconds > aggregate.MaxWindowCount {
			return nil, fmt.Errorf("%w: the range of %d ms and the step of %d ms give %s more than the limit of %d intervals; use a multiple of the step",
				query.ErrInvalid, windows.Length, windows.Step, directionFunction, aggregate.MaxWindowCount)
		}
		aggregation.Step = paneMilliseconds * int64(time.Millisecond)
		aggregation.Offset = (windows.FirstEnd + 1 - rollup.BucketStart(windows.FirstEnd+1, paneMilliseconds)) * int64(time.Millisecond)
	}
	output := seriesCollector{loader: l, matchers: matchers, stepCount: windows.Count}
	var panes [][]directionPane // By the index in output.series.
	err = l.service.Aggregate(ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		if _, err := output.reservePoints(series, len(buckets)); err != nil {
			return err
		}
		if len(panes) < len(output.series) {
			panes = append(panes, nil)
		}
		for index := range buckets {
			bucket := &buckets[index]
			pane := directionPane{windows.FirstEnd, directionSum{bucket.SineSum, bucket.CosineSum, bucket.Count}}
			if windows.Count > 1 {
				pane.end = aggregate.TruncateTimestamp(bucket.Start) + paneMilliseconds - 1
			}
			panes[len(panes)-1] = append(panes[len(panes)-1], pane)
		}
		return nil
	})
	for index := 0; index < len(panes) && err == nil; index++ {
		series := &output.series[index]
		series.Floats, err = appendWindowDirections(ctx, series.Floats, panes[index], windows)
		if err == nil {
			err = l.chargeSamples(max(0, len(series.Floats)-len(panes[index])))
		}
	}
	return output.sortSeries(), err
}

func appendWindowDirections(ctx context.Context, dst []promql.FPoint, panes []directionPane, windows aggregate.Windows) ([]promql.FPoint, error) {
	for index := 0; index < windows.Count && ctx.Err() == nil; index++ {
		end := windows.FirstEnd + int64(index)*windows.Step
		for len(panes) > 0 && panes[0].end <= end-windows.Length {
			panes = panes[1:]
		}
		var total directionSum
		for next := 0; next < len(panes) && panes[next].end <= end; next++ {
			total.add(panes[next].directionSum)
		}
		if total.count > 0 {
			dst = append(dst, promql.FPoint{T: end, F: total.computeMean()})
		}
	}
	return dst, ctx.Err()
}
