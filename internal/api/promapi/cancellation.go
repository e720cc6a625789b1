package promapi

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine checks for cancellation once per series, and one series can take minutes: a range function sees its whole window at each step.

// minCheckedSamples is the size of a window from which each step checks. A series of smaller ones ends soon.
const minCheckedSamples = 64

// runningCalls maps the address of a call's first argument to the context of its query, since a function receives no context.
var runningCalls sync.Map

func isRangeFunction(function *parser.Function) bool {
	return slices.Contains(function.ArgTypes, parser.ValueTypeMatrix)
}

func init() {
	for name, function := range parser.Functions {
		if original := promql.FunctionCalls[name]; original != nil && isRangeFunction(function) {
			promql.FunctionCalls[name] = addCancellationCheck(original)
		}
	}
}

func addCancellationCheck(original promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(arguments) > 0 && len(window) > 0 && len(window[0].Floats) >= minCheckedSamples {
			if ctx, isWatched := runningCalls.Load(&arguments[0]); isWatched && ctx.(context.Context).Err() != nil {
				panic(context.Cause(ctx.(context.Context))) // That is how the engine's own functions fail.
			}
		}
		return original(vectors, window, arguments, helper)
	}
}

// watchRangeCalls makes the range functions of expression fail once ctx has ended, until stop is called.
func watchRangeCalls(ctx context.Context, expression parser.Node) (stop func()) {
	var keys []*parser.Expr
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && isRangeFunction(call.Func) {
			keys = append(keys, &call.Args[0])
			runningCalls.Store(&call.Args[0], ctx)
		}
		return nil
	})
	return func() {
		for _, key := range keys {
			runningCalls.Delete(key)
		}
	}
}
