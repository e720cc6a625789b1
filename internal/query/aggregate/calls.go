package aggregate

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// pointBytes is the heap use of a window's reading, with the copy that a function may make.
const pointBytes = 48

// Call is a range function of PromQL that the shards evaluate with Prometheus's own code.
type Call struct {
	Name     string
	Argument float64 // The scalar argument, if the function has one.
}

// callableFunctions are those whose result depends only on the readings and the edges of one window.
var callableFunctions = []string{
	"rate", "increase", "delta", "irate", "idelta", "changes", "resets", "deriv", "predict_linear",
	"first_over_time", "mad_over_time", "quantile_over_time",
	"ts_of_first_over_time", "ts_of_last_over_time", "ts_of_min_over_time", "ts_of_max_over_time",
}

// IsSupported reports whether the shards can evaluate c. An invalid quantile is left to the engine, which warns of it.
func (c Call) IsSupported() bool {
	return slices.Contains(callableFunctions, c.Name) && (c.Name != "quantile_over_time" || c.Argument >= 0 && c.Argument <= 1)
}

// callEvaluator slides a plan's windows over one series at a time. It holds the readings of one window, unless that is long.
type callEvaluator struct {
	*windower
	function  promql.FunctionCall
	arguments parser.Expressions
	scalars   []promql.Vector
	window    promql.Matrix
	helper    promql.EvalNodeHelper

	points    []promql.FPoint
	start     int // The points before it have left the windows.
	nextIndex int // Of the first window that has not been evaluated.

	isLong       bool // The windows of the current series from nextIndex on are left to longFunction.
	longFunction longFunction
}

func newCallEvaluator(owner *windower) *callEvaluator {
	windows := &owner.plan.windows
	// The functions read only the range of their first argument, and its position for annotations.
	selector := &parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: time.Duration(windows.Length) * time.Millisecond}
	function := promql.FunctionCalls[windows.Call.Name]
	if windows.Call.Name == "quantile_over_time" {
		function = newQuantileFunction(function)
	}
	return &callEvaluator{
		windower: owner, function: function, arguments: parser.Expressions{selector, selector},
		scalars: []promql.Vector{{{F: windows.Call.Argument}}}, window: make(promql.Matrix, 1),
	}
}

func (e *callEvaluator) addPoints(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
	if err := e.beginSeries(field); err != nil {
		return err
	}
	if e.isLong {
		return e.output.ChargeWork(end - start)
	}
	if err := e.appendPoints(timestamps, values, start, end); err != nil {
		return err
	}
	if err := e.evaluateWindows(e.plan.windows.findWindow(TruncateTimestamp(timestamps[end-1]))); err != nil {
		return err
	}
	e.isLong = e.isWindowLong()
	return e.output.ChargeWork(end - start)
}

// appendPoints adds the numbers among the readings [start, end) to points.
func (e *callEvaluator) appendPoints(timestamps []int64, values *codec.Column, start, end int) error {
	if err := e.reservePoints(end - start); err != nil {
		return err
	}
	e.floats = (&codec.Column{Kinds: values.Kinds[start:end], Bits: values.Bits[start:end]}).AppendFloats(e.floats[:0])
	points := e.points[:cap(e.points)]
	count := len(e.points)
	previous := int64(math.MinInt64)
	if count > e.start {
		previous = points[count-1].T
	}
	for index, number := range e.floats {
		millisecond := TruncateTimestamp(timestamps[start+index])
		if millisecond == previous {
			count-- // PromQL sees the last reading of a millisecond.
		}
		points[count] = promql.FPoint{T: millisecond, F: number}
		count++
		previous = millisecond
		if math.IsNaN(number) && !rollup.IsNumeric(values.Kinds[start+index], values.Bits[start+index]) {
			count--
			previous = math.MinInt64
		}
	}
	e.points = points[:count]
	return nil
}

// reservePoints makes room for count more points, within the memory limit of a query.
func (e *callEvaluator) reservePoints(count int) error {
	if len(e.points)+count <= cap(e.points) {
		return nil
	}
	kept := e.points[e.start:]
	if capacity := (len(kept) + count) * 5 / 4; capacity > cap(e.points) {
		capacity += capacity / 4
		if err := e.output.ReserveMemory((capacity - cap(e.points)) * pointBytes); err != nil {
			return err
		}
		e.points = make([]promql.FPoint, 0, capacity)
	}
	e.points = append(e.points[:0], kept...)
	e.start = 0
	return nil
}

// evaluateWindows emits the results of the windows before endIndex, whose readings are complete.
func (e *callEvaluator) evaluateWindows(endIndex int) error {
	windows := &e.plan.windows
	for ; ; e.nextIndex++ {
		e.start += countPointsThrough(e.points[e.start:], windows.computeEnd(e.nextIndex)-windows.Length)
		if e.nextIndex >= endIndex || e.start == len(e.points) {
			e.nextIndex = max(e.nextIndex, endIndex)
			return nil
		}
		points := e.points[e.start:]
		end := windows.computeEnd(e.nextIndex)
		count := countPointsThrough(points, end)
		if count == 0 {
			e.nextIndex = min(windows.findWindow(points[0].T), endIndex) - 1
			continue
		}
		if result, isDefined := e.callFunction(points[:count], end); isDefined {
			if err := e.emitValue(end, makeFloat(result)); err != nil {
				return err
			}
		}
		if err := e.output.ChargeWork(BucketCost + count); err != nil {
			return err
		}
	}
}

// callFunction applies Prometheus's function to the points of the window that ends at the millisecond end.
func (e *callEvaluator) callFunction(points []promql.FPoint, end int64) (result float64, isDefined bool) {
	e.window[0].Floats = points
	e.helper.Ts = end
	samples, _ := e.function(e.scalars, e.window, e.arguments, &e.helper)
	e.helper.Out = samples[:0]
	if len(samples) == 0 {
		return 0, false
	}
	return samples[0].F, true
}

func (e *callEvaluator) finishWindows() (err error) {
	if e.isLong {
		err = e.evaluateLongWindows()
	} else {
		err = e.evaluateWindows(e.plan.windows.Count)
	}
	e.isLong = false
	e.points = e.points[:0]
	e.start = 0
	e.nextIndex = 0
	return err
}

// countPointsThrough returns the number of leading points up to millisecond, in time logarithmic in that number.
func countPointsThrough(points []promql.FPoint, millisecond int64) int {
	low := 0
	high := 8
	for high < len(points) && points[high-1].T <= millisecond {
		low = high
		high = 4 * high
	}
	return low + sort.Search(min(high, len(points))-low, func(index int) bool { return points[low+index].T > millisecond })
}
