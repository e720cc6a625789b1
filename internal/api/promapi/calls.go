package promapi

import (
	"context"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

var counterSuffixes = []string{"_total", "_sum", "_count", "_bucket"}

// matchCall recognizes a range function of a selector, such as rate, that the shards evaluate on single readings.
func (r *rewriter) matchCall(node *parser.Call, times schedule) (found leaf, ok bool) {
	call := aggregate.Call{Name: node.Func.Name}
	for _, argument := range node.Args {
		if invariant, isInvariant := argument.(*parser.StepInvariantExpr); isInvariant {
			argument = invariant.Expr
		}
		switch argument := argument.(type) {
		case *parser.NumberLiteral:
			call.Argument = argument.Val
		case *parser.MatrixSelector:
			found, ok = r.matchLeaf(argument, times)
		default:
			return found, false
		}
	}
	// predict_linear extrapolates from the evaluation time, which the shards take to be the end of the window.
	if !ok || !call.IsSupported() || call.Name == "predict_linear" && (found.selector.OriginalOffset != 0 || found.selector.Timestamp != nil) {
		return found, false
	}
	found.windows.Function, found.windows.Call = aggregate.WindowCall, call
	return found, true
}

// loadCall replaces node with its result from the shards.
func (r *rewriter) loadCall(ctx context.Context, node *parser.Call, found leaf) error {
	series, err := r.loadSeries(ctx, found)
	if err != nil {
		return err
	}
	for index := range series {
		r.annotateCall(node, series[index].Metric.Get(model.MetricNameLabel))
	}
	*node = *buildLookup(found.selector)
	found.attachSeries(series)
	if node == r.outerCall {
		r.outerLeaf = loadedLeaf{found, series}
	}
	return nil
}

func (r *rewriter) loadAggregatedCall(ctx context.Context, node *parser.AggregateExpr, call *parser.Call, found leaf) error {
	isLoaded, err := r.loadGroups(ctx, node, found)
	if err != nil {
		return err
	}
	if !isLoaded {
		return r.loadCall(ctx, call, found)
	}
	for _, matcher := range found.selector.LabelMatchers {
		if matcher.Name == model.MetricNameLabel && matcher.Type == labels.MatchEqual && len(found.selector.Series) > 0 {
			r.annotateCall(call, matcher.Value)
		}
	}
	return nil
}

// annotateCall adds the engine's note on a counter function of a series whose name is not that of a counter.
func (r *rewriter) annotateCall(node *parser.Call, name string) {
	if node.Func.Name != "rate" && node.Func.Name != "increase" || name == "" ||
		slices.ContainsFunc(counterSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
		return
	}
	r.addAnnotation(annotations.NewPossibleNonCounterInfo(name, node.Args[0].PositionRange()))
}

func (r *rewriter) addAnnotation(annotation error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.annotations.Add(annotation)
}
