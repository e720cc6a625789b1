package promapi

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/juniper-grid/sensorlog/internal/query"
)

// The engine limits only the samples that it holds. This file charges what it allocates besides: the statistics
// of each step of a subquery, the series that count_values creates, and the patterns of label_replace.
const (
	subqueryStepBytes = 32 + sampleBytes
	// The engine gives each new series the capacity for a point at each step, up to maxPreallocatedPoints.
	maxPreallocatedPoints = 5000
	pointBytes            = 16
)

// countPreallocatedBytes returns the memory that the engine allocates for the points of a series, however few it has.
func countPreallocatedBytes(stepCount int) int {
	return min(stepCount, maxPreallocatedPoints) * pointBytes
}

// expansion is the result of inspecting a statement before any data is loaded.
type expansion struct {
	subqueryStepCount float64 // A float cannot overflow.
	patterns          query.RegexpMeter
	valueCounters     []*valueCounter
	err               error
}

// inspectNode visits a node that is evaluated for stepCount steps within spanMilliseconds.
func (e *expansion) inspectNode(expression parser.Node, spanMilliseconds, stepCount float64) {
	switch node := expression.(type) {
	case *parser.SubqueryExpr:
		if node.Timestamp != nil {
			spanMilliseconds = 0
		}
		spanMilliseconds += float64(node.Range.Milliseconds())
		stepCount = spanMilliseconds/float64(max(1, cmp.Or(node.Step, defaultSubqueryStep).Milliseconds())) + 1
		e.subqueryStepCount += stepCount
	case *parser.AggregateExpr:
		if node.Op == parser.COUNT_VALUES {
			e.valueCounters = append(e.valueCounters, &valueCounter{node: node, stepCount: int(min(stepCount, maxPreallocatedPoints))})
		}
	case *parser.Call:
		if node.Func.Name == "label_replace" {
			e.err = cmp.Or(e.err, e.patterns.AddPattern(node.Args[4].(*parser.StringLiteral).Val))
		}
	}
	for child := range parser.ChildrenIter(expression) {
		e.inspectNode(child, spanMilliseconds, stepCount)
	}
}

func (q *preparedQuery) chargeExpansion() error {
	stepCount := q.expansion.subqueryStepCount
	if stepCount*subqueryStepBytes > float64(q.owner.maxSamples*sampleBytes) {
		return fmt.Errorf("%w: the subqueries have %.0f steps, which need more than the limit of %d samples in memory; use a longer step or a shorter range",
			query.ErrLimit, stepCount, q.owner.maxSamples)
	}
	return q.loader.memory.Grow(int(stepCount)*subqueryStepBytes + q.expansion.patterns.MemoryBytes())
}

// valueCounter charges each series that one count_values will create, while the engine evaluates its argument.
type valueCounter struct {
	node      *parser.AggregateExpr
	stepCount int
	loader    *loader
	grouping  []string
	seen      map[[2]uint64]struct{} // By the hash of the group, and the value.
	buffer    []byte
}

// chargeValuesFunction passes its vector through. The parser does not know it, so only attach can call it.
var chargeValuesFunction = &parser.Function{
	Name: "sensorlog_charge_values", ArgTypes: []parser.ValueType{parser.ValueTypeVector, parser.ValueTypeString}, ReturnType: parser.ValueTypeVector,
}

// runningCounters maps the second argument of each such call to its valueCounter, since a function receives no context.
var runningCounters sync.Map

func init() {
	promql.FunctionCalls[chargeValuesFunction.Name] = func(vectors []promql.Vector, _ promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		counter, _ := runningCounters.Load(arguments[1])
		if err := counter.(*valueCounter).chargeValues(vectors[0]); err != nil {
			panic(err) // That is how the engine's own functions fail.
		}
		return append(helper.Out, vectors[0]...), nil
	}
}

// attach routes the argument of count_values through c, until detach is called.
func (c *valueCounter) attach(owner *loader) (detach func()) {
	c.loader = owner
	c.grouping = slices.Sorted(slices.Values(c.node.Grouping))
	c.seen = map[[2]uint64]struct{}{}
	key := &parser.StringLiteral{}
	runningCounters.Store(key, c)
	c.node.Expr = &parser.Call{Func: chargeValuesFunction, Args: parser.Expressions{c.node.Expr, key}, PosRange: c.node.Expr.PositionRange()}
	return func() { runningCounters.Delete(key) }
}

func (c *valueCounter) chargeValues(vector promql.Vector) error {
	previousCount := len(c.seen)
	for _, sample := range vector {
		var group uint64
		if c.node.Without {
			group, c.buffer = sample.Metric.HashWithoutLabels(c.buffer, c.grouping...)
		} else {
			group, c.buffer = sample.Metric.HashForLabels(c.buffer, c.grouping...)
		}
		c.seen[[2]uint64{group, math.Float64bits(sample.F)}] = struct{}{}
	}
	addedCount := len(c.seen) - previousCount
	labelBytes, _ := c.loader.labelGrowth.addSeries(nil, addedCount, nil) // Only a longer value can fail.
	addedBytes := labelBytes + addedCount*(seriesBytes+assumedLabelBytes+countPreallocatedBytes(c.stepCount))
	if err := c.loader.memory.Grow(addedBytes); err != nil {
		return fmt.Errorf("count_values creates %d series or more: %w", len(c.seen), err)
	}
	return nil
}
