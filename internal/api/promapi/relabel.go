package promapi

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// defaultMinRelabeledSamples is the size from which a second, tiny evaluation is cheaper than passing every sample through the engine.
const defaultMinRelabeledSamples = 2000

// loadedLeaf is a function of a selector, and its result from the shards.
type loadedLeaf struct {
	leaf
	series []promql.Series
}

// findInnermostCall returns the call within any number of label functions, or nil.
func findInnermostCall(expression parser.Expr) *parser.Call {
	call, _ := expression.(*parser.Call)
	if call != nil && (call.Func.Name == "label_replace" || call.Func.Name == "label_join") {
		return findInnermostCall(call.Args[0])
	}
	return call
}

// relabelSeries evaluates a range query that only relabels the loaded series of one leaf. The engine evaluates a
// single step, in which each series has its index as its value. It returns nil if that fails, as it does for
// series that get equal labels: the full evaluation merges those if they have no step in common.
func (q *preparedQuery) relabelSeries(ctx context.Context, statement *parser.EvalStmt, loaded loadedLeaf) *promql.Result {
	probe, err := q.owner.engine.NewRangeQuery(ctx, &q.loader, nil, q.String(), statement.Start, statement.Start, statement.Interval)
	if err != nil {
		return nil
	}
	defer probe.Close()
	call := findInnermostCall(probe.Statement().(*parser.EvalStmt).Expr)
	if call == nil {
		return nil
	}
	indexed := make([]promql.Series, len(loaded.series))
	points := make([]promql.FPoint, len(loaded.series))
	for index := range indexed {
		points[index] = promql.FPoint{T: statement.Start.UnixMilli(), F: float64(index)}
		indexed[index] = promql.Series{Metric: loaded.series[index].Metric, Floats: points[index : index+1]}
	}
	placeholder := leaf{selector: &parser.VectorSelector{}, windows: loaded.windows}
	*call = *buildLookup(placeholder.selector)
	placeholder.attachSeries(indexed)
	relabeled, err := probe.Exec(ctx).Matrix()
	if err != nil {
		return nil
	}
	matrix, offset := make(promql.Matrix, len(relabeled)), loaded.selector.OriginalOffset.Milliseconds()
	for index, series := range relabeled {
		floats := loaded.series[int(series.Floats[0].F)].Floats
		for point := 0; point < len(floats) && offset != 0; point++ {
			floats[point].T += offset
		}
		matrix[index] = promql.Series{Metric: series.Metric, Floats: floats}
	}
	return &promql.Result{Value: matrix}
}
