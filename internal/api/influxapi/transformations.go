package influxapi

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/influxdata/influxql"
)

var transformationNames = []string{
	"derivative", "non_negative_derivative", "difference", "non_negative_difference", "elapsed", "moving_average", "cumulative_sum",
}

// transformation is the state of a function of consecutive points, within one series.
type transformation struct {
	previous          value // Null before the first point.
	previousTimestamp int64
	output            value // The last one.
	// window is a ring of the last inputs of moving_average, whose oldest is at oldestIndex.
	window      []float64
	oldestIndex int
	windowSum   float64
}

// transformer takes the next input of a transformation, and returns null if that gives no point.
type transformer func(timestamp int64, input value) value

func (s *selection) compileTransformation(call *influxql.Call, scope expressionScope) (evaluator, error) {
	state := &transformation{}
	s.transformations = append(s.transformations, state)
	transform, err := s.buildTransformer(call, state)
	if err != nil {
		return nil, err
	}
	isOutermost := !scope.isTransformed
	fillCell := func() value { // Of a row that only other columns have.
		switch {
		case isOutermost && s.fill == influxql.NumberFill:
			return s.convertFillValue()
		case isOutermost && s.fill == influxql.PreviousFill:
			return state.output
		}
		return value{}
	}
	scope.isTransformed = true
	if call.Name != "cumulative_sum" {
		scope.extraStepCount++
	}
	aggregateCount := len(s.aggregates)
	operand, err := s.compileExpression(call.Args[0], scope)
	if err == nil && len(s.aggregates) > aggregateCount && s.grid.step == 0 {
		err = newInvalidError("%s aggregate requires a GROUP BY interval", call.Name)
	}
	acceptsAnyKind, dropsNegatives := acceptsStrings(call.Name), strings.HasPrefix(call.Name, "non_negative_")
	return func(current *frame) value {
		wasPresent := current.isPresent
		input := operand(current)
		current.isPresent = wasPresent
		if input.kind == kindNull || !input.isNumber() && !acceptsAnyKind {
			return fillCell()
		}
		output := transform(current.timestamp, input)
		if output.kind == kindNull || dropsNegatives && output.toFloat() < 0 {
			return fillCell()
		}
		current.isPresent, state.output = true, output
		return output
	}, err
}

// findMaxExtraStepCount returns InfluxDB's bound on the buckets that nested transformations read before the range:
// the longest window of a moving_average in columns, or 1.
func findMaxExtraStepCount(columns influxql.Fields) int {
	count := 1
	influxql.WalkFunc(columns, func(node influxql.Node) {
		if call, isCall := node.(*influxql.Call); isCall && call.Name == "moving_average" && len(call.Args) == 2 {
			length, _ := parseCountArgument(call, 2) // buildTransformer reports the error.
			count = max(count, length)
		}
	})
	return count
}

func (s *selection) buildTransformer(call *influxql.Call, state *transformation) (transformer, error) {
	switch call.Name {
	case "cumulative_sum":
		return state.addToSum, checkArgumentCount(call, 1, 1)
	case "moving_average":
		if err := checkArgumentCount(call, 2, 2); err != nil {
			return nil, err
		}
		length, err := parseCountArgument(call, 2)
		if err == nil {
			err = s.memory.Grow(16 * length)
		}
		return func(_ int64, input value) value { return state.addToWindow(input.toFloat(), length) }, err
	case "elapsed":
		unit, err := parseDurationArgument(call, 1, 1)
		return state.pairInputs(false, func(_, _ value, elapsed int64) value { return makeInteger(elapsed / unit) }), cmp.Or(checkArgumentCount(call, 1, 2), err)
	case "difference", "non_negative_difference":
		return state.pairInputs(true, func(previous, input value, _ int64) value { return subtractValues(input, previous) }), checkArgumentCount(call, 1, 1)
	}
	unit, err := parseDurationArgument(call, 1, cmp.Or(s.grid.step, int64(time.Second)))
	return state.pairInputs(true, func(previous, input value, elapsed int64) value {
		return makeFloat(subtractValues(input, previous).toFloat() / (math.Abs(float64(elapsed)) / float64(unit)))
	}), cmp.Or(checkArgumentCount(call, 1, 2), err)
}

// subtractValues gives a negative integer where unsigned ones would wrap around.
func subtractValues(a, b value) value {
	difference := applyArithmetic(influxql.SUB, a, b)
	if difference.kind == kindUnsigned && compareValues(a, b) < 0 {
		difference.kind = kindInteger
	}
	return difference
}

// pairInputs passes each input to combine with the one before it. skipsTies ignores all but the first input of a timestamp.
func (t *transformation) pairInputs(skipsTies bool, combine func(previous, input value, elapsed int64) value) transformer {
	return func(timestamp int64, input value) (output value) {
		if t.previous.kind != kindNull {
			if skipsTies && timestamp == t.previousTimestamp {
				return value{}
			}
			output = combine(t.previous, input, timestamp-t.previousTimestamp)
		}
		t.previous, t.previousTimestamp = input, timestamp
		return output
	}
}

func (t *transformation) addToSum(_ int64, input value) value {
	if t.previous.kind != kindNull {
		input = applyArithmetic(influxql.ADD, t.previous, input)
	}
	t.previous = input
	return input
}

func (t *transformation) addToWindow(number float64, length int) value {
	if len(t.window) < length {
		t.window = append(t.window, number)
		t.windowSum += number
		if len(t.window) < length {
			return value{}
		}
		return makeFloat(t.windowSum / float64(length))
	}
	oldest := t.window[t.oldestIndex]
	t.window[t.oldestIndex] = number
	t.oldestIndex = (t.oldestIndex + 1) % length
	t.windowSum += number - oldest
	// An outlier or a NaN that has left the window must leave no rounding error in the sum.
	if t.oldestIndex == 0 || math.IsNaN(oldest) || math.Abs(oldest) > 1e6*math.Abs(t.windowSum) || math.IsInf(oldest, 0) {
		t.windowSum = 0
		for _, member := range t.window {
			t.windowSum += member
		}
	}
	return makeFloat(t.windowSum / float64(length))
}
