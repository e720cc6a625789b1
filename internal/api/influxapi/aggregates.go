package influxapi

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var aggregateNames = []string{
	"count", "sum", "mean", "stddev", "spread", "median", "mode", "distinct", "integral", "first", "last", "min", "max", "percentile", "top", "bottom",
}

// pointBytes estimates a point without its text and slots, with the slack of its list.
const pointBytes = 80

// aggregateCall is one aggregate or selector of a statement.
type aggregateCall struct {
	index    int // In selection.aggregates and group.points.
	function string
	field    string
	input    evaluator
	// times is the range that is read, and filledTimes the one whose buckets are filled.
	times, filledTimes row.TimeRange

	isCast         bool
	countsDistinct bool
	percentile     float64
	unit           int64       // Of integral, in nanoseconds.
	pointCount     int         // Of top and bottom.
	keys           []evaluator // Of top and bottom, which pick at most one point for each combination of their values.

	// hasNumbers makes the call ignore strings, as the shards do. So all ways to compute it agree about a field with both.
	hasNumbers bool
	// absentValue caches the result of findAbsentValue.
	absentValue *value
}

// point is a reading, or a result of an aggregate.
type point struct {
	timestamp int64
	value     value
	slots     *[]value // The row of a selector's reading, if the statement needs it.
}

func (c *aggregateCall) hasSeveralPoints() bool {
	return c.function == "top" || c.function == "bottom" || c.function == "distinct"
}

func (s *selection) compileAggregate(expression *influxql.Call, scope expressionScope) (evaluator, error) {
	call := &aggregateCall{
		index: len(s.aggregates), function: expression.Name,
		times: s.extendRange(min(scope.extraStepCount, s.maxExtraStepCount)), filledTimes: s.extendRange(scope.extraStepCount),
	}
	if err := s.compileParameters(call, expression); err != nil {
		return nil, err
	}
	argument := expression.Args[0]
	if inner, isCall := argument.(*influxql.Call); isCall && call.function == "count" && inner.Name == "distinct" && len(inner.Args) == 1 {
		call.countsDistinct, argument = true, inner.Args[0]
	}
	reference, isReference := argument.(*influxql.VarRef)
	if !isReference {
		return nil, newInvalidError("expected field argument in %s()", call.function)
	}
	field := *reference
	if _, call.isCast = castKinds[field.Type]; !call.isCast {
		field.Type = influxql.AnyField
	}
	call.field, call.input = field.Val, s.compileReference(&field, expressionScope{isAggregated: true})
	// An aggregate that occurs twice is one call, so that a selector still counts as the only one.
	if index := slices.IndexFunc(s.aggregates, func(other *aggregateCall) bool { return call.repeats(other) }); index >= 0 {
		call = s.aggregates[index]
	} else {
		s.aggregates = append(s.aggregates, call)
	}
	return func(current *frame) value {
		cell := &current.aggregates[call.index]
		current.isPresent = current.isPresent || cell.isPresent
		if scope.isTransformed && !cell.isPresent {
			return value{}
		}
		return cell.value
	}, nil
}

func (c *aggregateCall) repeats(other *aggregateCall) bool {
	return c.function == other.function && c.field == other.field && c.filledTimes == other.filledTimes && c.countsDistinct == other.countsDistinct &&
		c.percentile == other.percentile && c.unit == other.unit && !c.isCast && !other.isCast && !c.hasSeveralPoints()
}

func (s *selection) compileParameters(call *aggregateCall, expression *influxql.Call) (err error) {
	switch call.function {
	case "percentile":
		if err = checkArgumentCount(expression, 2, 2); err != nil {
			return err
		}
		switch literal := expression.Args[1].(type) {
		case *influxql.IntegerLiteral:
			call.percentile = float64(literal.Val)
		case *influxql.NumberLiteral:
			call.percentile = literal.Val
		default:
			return newInvalidError("expected float argument in percentile()")
		}
		return nil
	case "integral":
		if s.orderMask != 0 {
			return newUnsupportedError("integral() with ORDER BY time DESC")
		}
		call.unit, err = parseDurationArgument(expression, 1, int64(time.Second))
		return cmp.Or(checkArgumentCount(expression, 1, 2), err)
	case "top", "bottom":
		if err = checkArgumentCount(expression, 2, 100); err != nil {
			return err
		}
		for _, argument := range expression.Args[1 : len(expression.Args)-1] {
			reference, isReference := argument.(*influxql.VarRef)
			if !isReference {
				return newInvalidError("only fields or tags are allowed in %s(), found %.50s", call.function, argument)
			}
			call.keys = append(call.keys, s.compileReference(reference, expressionScope{isAggregated: true}))
		}
		call.pointCount, err = parseCountArgument(expression, 1)
		return err
	}
	return checkArgumentCount(expression, 1, 1)
}

// computeAggregates fills the points of all groups, in the order of the selection.
func (s *selection) computeAggregates() error {
	for remaining := slices.Clone(s.aggregates); len(remaining) > 0; {
		var calls []*aggregateCall
		times := remaining[0].times
		remaining = slices.DeleteFunc(remaining, func(call *aggregateCall) bool {
			if call.times == times {
				calls = append(calls, call)
			}
			return call.times == times
		})
		calls, err := s.pushAggregates(calls, times)
		if err == nil && len(calls) > 0 {
			err = s.reduceRows(calls, func(scan *rowScan) error { return scan.readRetained(times) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *selection) discardPoints(call *aggregateCall) {
	for _, current := range s.groups {
		current.points[call.index] = nil
	}
}

// labelBucket returns the timestamp of an aggregate's point, from that of its bucket and that of the reading that it has picked.
func (s *selection) labelBucket(start, pickedTimestamp int64) int64 {
	switch {
	case s.grid.step > 0:
		return start
	case s.hasSoleSelector():
		return pickedTimestamp
	case s.times.Min == row.AllTime.Min:
		return 0
	}
	return s.times.Min
}

// reduceRows computes calls from the rows that read passes to its scan.
func (s *selection) reduceRows(calls []*aggregateCall, read func(*rowScan) error) error {
	reducers := make([]reducer, len(calls))
	for index, call := range calls {
		reducers[index] = reducer{selection: s, call: call, buffers: s.service.NewReservation()}
		defer reducers[index].buffers.Release()
	}
	var currentGroup *group
	var bucket row.TimeRange
	finishBucket := func(isLast bool) (err error) {
		for index := 0; index < len(reducers) && currentGroup != nil && err == nil; index++ {
			err = reducers[index].finishBucket(currentGroup, bucket, isLast)
		}
		return err
	}
	consume := func(owner *group, input *frame) error {
		if owner != currentGroup || !bucket.Contains(input.timestamp) {
			if err := finishBucket(owner != currentGroup); err != nil {
				return err
			}
			currentGroup, bucket = owner, s.grid.locateBucket(input.timestamp)
		}
		for index := range reducers {
			if err := reducers[index].addRow(owner, bucket, input); err != nil {
				return err
			}
		}
		return nil
	}
	fields := s.listFields()
	if s.condition == nil && s.filters == nil && !s.hasSoleSelector() {
		fields = slices.DeleteFunc(fields, func(name string) bool {
			return !slices.ContainsFunc(calls, func(call *aggregateCall) bool { return call.field == name })
		})
	}
	if err := read(&rowScan{selection: s, fields: fields, consume: consume}); err != nil {
		return err
	}
	if err := finishBucket(true); err != nil {
		return err
	}
	var mixed []*aggregateCall
	for index := range reducers {
		if reducers[index].hasUsedStrings && calls[index].hasNumbers {
			s.discardPoints(calls[index])
			mixed = append(mixed, calls[index])
		}
	}
	if mixed == nil {
		return nil
	}
	return s.reduceRows(mixed, read)
}

// joinAggregates passes to output a frame for each timestamp at which an aggregate of the group has a point.
func (s *selection) joinAggregates(current *group, output *rowOutput) error {
	if !slices.ContainsFunc(current.points, func(points []point) bool { return len(points) > 0 }) {
		return nil
	}
	cursors := make([]fillCursor, len(s.aggregates))
	for index, call := range s.aggregates {
		if err := cursors[index].open(s, call, current.points[index]); err != nil {
			return err
		}
	}
	current.points = nil
	emptySlots := make([]value, s.slotCount)
	input := &frame{aggregates: make([]aggregateCell, len(cursors))}
	for {
		order, hasRow := int64(math.MaxInt64), false
		for index := range cursors {
			if cursor := &cursors[index]; cursor.hasNext {
				order, hasRow = min(order, cursor.next.timestamp^s.orderMask), true
			}
		}
		if !hasRow {
			return nil
		}
		input.timestamp, input.slots = order^s.orderMask, emptySlots
		for index := range cursors {
			cursor := &cursors[index]
			if !cursor.hasNext || cursor.next.timestamp != input.timestamp {
				absent, err := s.findAbsentValue(s.aggregates[index])
				if err != nil {
					return err
				}
				input.aggregates[index] = aggregateCell{value: absent}
				continue
			}
			input.aggregates[index] = aggregateCell{cursor.next.value, true}
			if cursor.next.slots != nil {
				input.slots = *cursor.next.slots
			}
			cursor.advance()
		}
		if err := output.writeFrame(current, input); err != nil {
			return err
		}
		if err := s.chargeWork(2 * len(s.columns)); err != nil {
			return err
		}
	}
}
