package promapi

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
)

// maxConcurrentLoads bounds the selectors of one query that load at a time.
const maxConcurrentLoads = 16

var windowFunctions = map[string]aggregate.WindowFunction{
	"count_over_time": aggregate.WindowCount, "present_over_time": aggregate.WindowPresent,
	"sum_over_time": aggregate.WindowSum, "avg_over_time": aggregate.WindowMean,
	"min_over_time": aggregate.WindowMin, "max_over_time": aggregate.WindowMax,
	"stddev_over_time": aggregate.WindowStddev, "stdvar_over_time": aggregate.WindowVariance,
	"last_over_time": aggregate.WindowLast,
}

var (
	sumFunctions      = []aggregate.Function{aggregate.FunctionSum, aggregate.FunctionMin, aggregate.FunctionMax} // The extremes show imprecision.
	varianceFunctions = []aggregate.Function{aggregate.FunctionStddev}

	aggregators = map[parser.ItemType]*aggregator{
		parser.COUNT:  {nil, false, func(s *rollup.Summary) float64 { return float64(s.Count) }},
		parser.GROUP:  {nil, false, func(*rollup.Summary) float64 { return 1 }},
		parser.MIN:    {[]aggregate.Function{aggregate.FunctionMin}, false, func(s *rollup.Summary) float64 { return s.Min.Float64() }},
		parser.MAX:    {[]aggregate.Function{aggregate.FunctionMax}, false, func(s *rollup.Summary) float64 { return s.Max.Float64() }},
		parser.SUM:    {sumFunctions, true, (*rollup.Summary).Total},
		parser.AVG:    {sumFunctions, true, (*rollup.Summary).Mean},
		parser.STDDEV: {varianceFunctions, true, func(s *rollup.Summary) float64 { return math.Sqrt(s.Variance()) }},
		parser.STDVAR: {varianceFunctions, true, (*rollup.Summary).Variance},
	}
)

// schedule holds the times, in milliseconds, at which the engine evaluates an expression.
type schedule struct {
	start, step, count int64
	isInSubquery       bool
}

// enterSubquery returns the schedule of subquery's expression: the multiples of its step within its ranges.
func (s schedule) enterSubquery(subquery *parser.SubqueryExpr) schedule {
	offset := subquery.OriginalOffset.Milliseconds()
	step := cmp.Or(subquery.Step, defaultSubqueryStep).Milliseconds()
	if step <= 0 || s.count == 0 {
		return schedule{}
	}
	after := s.start - offset - subquery.Range.Milliseconds()
	last := s.start + (s.count-1)*s.step - offset
	inner := schedule{start: rollup.BucketStart(after, step) + step, step: step, isInSubquery: true}
	if inner.start <= last {
		inner.count = (last-inner.start)/step + 1
	}
	return inner
}

// leaf is a selector with the function that the shards apply to it.
type leaf struct {
	selector *parser.VectorSelector
	windows  aggregate.Windows
	// isDirection makes the mean of each window circular, and selects only directions.
	isDirection bool
}

// rewriter finds the selectors of a statement, and plans a load for each.
type rewriter struct {
	loader   *loader
	lookback time.Duration
	// loads change disjoint parts of the statement, so they may run concurrently.
	loads []func(context.Context) error
	// hasUnknownCost is set if the engine must load some selectors by itself.
	hasUnknownCost bool

	// outerCall is the call, if any, whose result the rest of the statement only relabels. loadCall sets outerLeaf for it.
	outerCall *parser.Call
	outerLeaf loadedLeaf

	mutex       sync.Mutex
	annotations annotations.Annotations // Those that the engine would have given for the replaced functions.
}

func newSchedule(statement *parser.EvalStmt) schedule {
	times := schedule{start: statement.Start.UnixMilli(), step: 1, count: 1}
	if statement.Interval > 0 {
		times.step = statement.Interval.Milliseconds()
		times.count = (statement.End.UnixMilli()-times.start)/times.step + 1
	}
	return times
}

// rewriteExpression attaches data to the selectors of expression, and replaces
// the functions that the shards have applied. isHeavy reports a long evaluation.
func (r *rewriter) rewriteExpression(ctx context.Context, expression parser.Expr, times schedule) (isHeavy bool, err error) {
	r.visitExpression(expression, times)
	if len(r.loads) == 1 {
		err = r.loads[0](ctx)
	} else {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentLoads)
		for _, load := range r.loads {
			group.Go(func() (err error) {
				defer query.RecoverPanic(&err)
				return load(groupContext)
			})
		}
		err = group.Wait()
	}
	return r.hasUnknownCost || r.loader.sampleCount.Load() > heavySampleCount, err
}

func (r *rewriter) visitExpression(expression parser.Node, times schedule) {
	r.loader.sampleCount.Add(times.count)
	switch node := expression.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		if found, ok := r.matchLeaf(node, times); ok {
			r.loads = append(r.loads, func(ctx context.Context) error { return r.loadLeaf(ctx, found) })
		} else {
			r.hasUnknownCost = true
		}
		return
	case *parser.Call:
		if found, ok := r.matchLeaf(node, times); ok {
			r.loads = append(r.loads, func(ctx context.Context) error { return r.loadCall(ctx, node, found) })
			return
		}
		if found, ok := r.matchCall(node, times); ok {
			r.loads = append(r.loads, func(ctx context.Context) error { return r.loadCall(ctx, node, found) })
			return
		}
		if node.Func.Name == "absent_over_time" {
			if found, ok := r.matchLeaf(node.Args[0], times); ok {
				r.loads = append(r.loads, func(ctx context.Context) error { return r.loadPresence(ctx, node, found) })
				return
			}
		}
		// The second argument of info is not evaluated as a selector, and timestamp ignores an offset beside @, so it may need an earlier reading than the last.
		if node.Func.Name == "info" || node.Func.Name == "timestamp" && hasAtAndNegativeOffset(node.Args[0]) {
			r.hasUnknownCost = true
			return
		}
	case *parser.AggregateExpr:
		if found, ok := r.matchLeaf(node.Expr, times); ok && aggregators[node.Op] != nil && !found.isDirection {
			r.loads = append(r.loads, func(ctx context.Context) error { return r.loadAggregation(ctx, node, found) })
			return
		}
		if call, isCall := node.Expr.(*parser.Call); isCall && aggregators[node.Op] != nil {
			if found, ok := r.matchCall(call, times); ok {
				r.loads = append(r.loads, func(ctx context.Context) error { return r.loadAggregatedCall(ctx, node, call, found) })
				return
			}
		}
	case *parser.StepInvariantExpr:
		times.count = min(times.count, 1)
	case *parser.SubqueryExpr:
		times = times.enterSubquery(node)
		if node.Timestamp != nil || times.count == 0 || times.count > aggregate.MaxWindowCount {
			r.hasUnknownCost = true
			return
		}
	}
	for child := range parser.ChildrenIter(expression) {
		r.visitExpression(child, times)
	}
}

func hasAtAndNegativeOffset(expression parser.Expr) bool {
	if invariant, isInvariant := expression.(*parser.StepInvariantExpr); isInvariant {
		expression = invariant.Expr
	}
	selector, isSelector := expression.(*parser.VectorSelector)
	return isSelector && selector.Timestamp != nil && selector.OriginalOffset < 0
}

// matchLeaf recognizes a selector, or a window function of one.
func (r *rewriter) matchLeaf(expression parser.Node, times schedule) (found leaf, ok bool) {
	windows := aggregate.Windows{Step: times.step, Count: int(times.count)}
	switch node := expression.(type) {
	case *parser.Call:
		function, isKnown := windowFunctions[node.Func.Name]
		if node.Func.Name == directionFunction {
			function = aggregate.WindowMean
		} else if !isKnown {
			return found, false
		}
		found, ok = r.matchLeaf(node.Args[0], times)
		found.windows.Function, found.isDirection = function, node.Func.Name == directionFunction
		return found, ok
	case *parser.VectorSelector:
		found.selector, windows.Length, windows.Function = node, r.lookback.Milliseconds(), aggregate.WindowLatest
	case *parser.MatrixSelector:
		found.selector, windows.Length, windows.Function = node.VectorSelector.(*parser.VectorSelector), node.Range.Milliseconds(), aggregate.WindowReadings
	default:
		return found, false
	}
	selector := found.selector
	windows.FirstEnd = times.start
	if selector.Timestamp != nil {
		windows.FirstEnd = *selector.Timestamp
		windows.Count = 1
	}
	windows.FirstEnd -= selector.OriginalOffset.Milliseconds()
	found.windows = windows
	// The engine reads past the windows of anchored and smoothed selectors, and adjusts @ within subqueries.
	return found, !selector.Anchored && !selector.Smoothed && (selector.Timestamp == nil || !times.isInSubquery)
}

// buildLookup returns an expression whose value is the sample of selector at exactly the end of each window.
func buildLookup(selector *parser.VectorSelector) *parser.Call {
	return &parser.Call{
		Func: parser.Functions["last_over_time"], PosRange: selector.PosRange,
		Args: parser.Expressions{&parser.MatrixSelector{VectorSelector: selector, Range: time.Millisecond, EndPos: selector.PosRange.End}},
	}
}

// attachSeries makes the engine use series for the selector instead of loading any.
func (l leaf) attachSeries(series []promql.Series) {
	function := l.windows.Function
	l.selector.Series = convertSeries(series, function > aggregate.WindowLatest && function != aggregate.WindowLast && l.windows.Call.Name != "first_over_time")
}

func (r *rewriter) loadSeries(ctx context.Context, found leaf) ([]promql.Series, error) {
	return r.loadWindows(ctx, found, func(ctx context.Context, windows aggregate.Windows) ([]promql.Series, error) {
		if found.isDirection {
			return r.loader.loadDirections(ctx, found.selector.LabelMatchers, windows)
		}
		return r.loader.loadSeries(ctx, found.selector.LabelMatchers, windows)
	})
}

func (r *rewriter) loadLeaf(ctx context.Context, found leaf) error {
	series, err := r.loadSeries(ctx, found)
	if err == nil {
		found.attachSeries(series)
	}
	return err
}

// loadPresence gives absent_over_time one sample for each window that has any.
func (r *rewriter) loadPresence(ctx context.Context, node *parser.Call, found leaf) error {
	found.windows.Function = aggregate.WindowPresent
	node.Args = buildLookup(found.selector).Args
	return r.loadLeaf(ctx, found)
}

func (r *rewriter) loadAggregation(ctx context.Context, node *parser.AggregateExpr, found leaf) error {
	if isLoaded, err := r.loadGroups(ctx, node, found); isLoaded || err != nil {
		return err
	}
	if found.windows.Function != aggregate.WindowLatest {
		node.Expr = buildLookup(found.selector)
	}
	return r.loadLeaf(ctx, found)
}

// loadGroups replaces an aggregation of found with its result from the shards, unless that may be imprecise.
func (r *rewriter) loadGroups(ctx context.Context, node *parser.AggregateExpr, found leaf) (isLoaded bool, err error) {
	grouping := aggregate.Grouping{Labels: node.Grouping, Without: node.Without}
	if node.Without {
		grouping.Labels = append([]string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}, node.Grouping...)
	}
	isPrecise := true
	groups, err := r.loadWindows(ctx, found, func(ctx context.Context, windows aggregate.Windows) ([]promql.Series, error) {
		loaded, isReadPrecise, err := r.loader.loadGroups(ctx, found.selector.LabelMatchers, windows, aggregators[node.Op], grouping)
		isPrecise = isPrecise && isReadPrecise
		return loaded, err
	})
	if err != nil || !isPrecise {
		return false, err
	}
	// Each group is now a single series, and the maximum of one value is that value.
	node.Op, node.Expr = parser.MAX, buildLookup(found.selector)
	found.attachSeries(groups)
	return true, nil
}
