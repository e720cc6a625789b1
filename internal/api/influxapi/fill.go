package influxapi

import (
	"fmt"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxFilledBuckets bounds the rows of a series with a fill other than none.
const maxFilledBuckets = 10_000_000

// fillCursor yields the points of one aggregate of a group, and those that fill puts between them.
type fillCursor struct {
	*selection
	next    point
	hasNext bool

	points   []point // Those after next.
	previous point   // The last of points that has been yielded.
	constant value   // The value of an empty bucket, unless that depends on its neighbors.
	// While isFilling is set, the buckets from nextStart to lastStart remain.
	isFilling            bool
	nextStart, lastStart int64
}

func (c *fillCursor) open(s *selection, call *aggregateCall, points []point) error {
	*c = fillCursor{selection: s, points: points}
	c.isFilling = len(points) > 0 && s.grid.step > 0 && s.fill != influxql.NoFill && !call.hasSeveralPoints() && call.function != "integral"
	if c.isFilling {
		first, last := s.grid.findStart(call.filledTimes.Min), s.grid.findStart(call.filledTimes.Max)
		if call.filledTimes.Min == row.AllTime.Min {
			first = min(points[0].timestamp, points[len(points)-1].timestamp)
		}
		if count := uint64(last-first) / uint64(s.grid.step); count >= maxFilledBuckets && (s.statement.Limit == 0 || s.statement.Limit > maxFilledBuckets) {
			return fmt.Errorf("%w: GROUP BY time gives %d buckets, expected at most %d; use a longer interval, or fill(none)", query.ErrLimit, count+1, maxFilledBuckets)
		}
		c.nextStart, c.lastStart = first, last
		if s.orderMask != 0 {
			c.nextStart, c.lastStart = last, first
		}
		if kind := points[0].value.kind; s.fill == influxql.NumberFill && kind >= kindBoolean {
			c.constant = value{kind: kind} // InfluxDB fills false, or an empty string.
		} else if s.fill == influxql.NumberFill {
			c.constant = s.convertFillValue().castTo(kind)
		} else if s.fill == influxql.NullFill && call.function == "count" {
			c.constant = makeInteger(0)
		}
	}
	c.advance()
	return nil
}

func (s *selection) convertFillValue() value {
	if number, isInteger := s.statement.FillValue.(int64); isInteger {
		return makeInteger(number)
	}
	number, _ := s.statement.FillValue.(float64)
	return makeFloat(number)
}

// fillReadings applies fill to a field that is absent from a row of readings, as in SELECT a + b FROM m fill(0).
func (s *selection) fillReadings(readField evaluator) evaluator {
	if s.fill != influxql.NumberFill && s.fill != influxql.PreviousFill {
		return readField
	}
	previous := new(value)
	s.previousReadings = append(s.previousReadings, previous)
	return func(current *frame) value {
		reading := readField(current)
		switch {
		case reading.kind != kindNull || len(s.aggregates) > 0:
			*previous = reading
		case s.fill == influxql.NumberFill:
			return s.convertFillValue()
		}
		return *previous
	}
}

func (c *fillCursor) advance() {
	c.hasNext = true
	switch {
	case len(c.points) > 0 && (!c.isFilling || c.points[0].timestamp^c.orderMask <= c.nextStart^c.orderMask):
		c.next, c.previous, c.points = c.points[0], c.points[0], c.points[1:]
	case c.isFilling:
		c.next = point{timestamp: c.nextStart, value: c.computeFill()}
	default:
		c.hasNext = false
	}
	if c.isFilling = c.isFilling && c.next.timestamp^c.orderMask < c.lastStart^c.orderMask; !c.isFilling {
		return
	}
	if c.orderMask == 0 {
		c.nextStart = c.grid.findNextStart(c.next.timestamp)
	} else {
		c.nextStart = c.grid.findPreviousStart(c.next.timestamp)
	}
}

func (c *fillCursor) computeFill() value {
	switch {
	case c.fill == influxql.PreviousFill:
		return c.previous.value
	case c.fill == influxql.LinearFill && len(c.points) > 0 && c.previous.value.isNumber() && c.points[0].value.isNumber():
		before, after, step := c.previous, c.points[0], c.grid.step
		slope := subtractValues(after.value, before.value).toFloat() / float64(after.timestamp/step-before.timestamp/step)
		// The conversion prevents a fused multiply-add, which would truncate some integers differently on arm64.
		interpolated := makeFloat(float64(slope*float64(c.nextStart/step-before.timestamp/step)) + before.value.toFloat())
		if before.value.kind != after.value.kind {
			return interpolated
		}
		return interpolated.castTo(before.value.kind)
	}
	return c.constant
}

// findAbsentValue returns the cell of call in a row for which it has no point, because only other aggregates have readings there.
// That is the number of fill, unless the result has the type of a field that the measurements lack.
func (s *selection) findAbsentValue(call *aggregateCall) (value, error) {
	if s.fill != influxql.NumberFill {
		return value{}, nil
	}
	if call.absentValue == nil {
		absent := s.convertFillValue()
		if call.function == "count" {
			absent = absent.castTo(kindInteger)
		}
		if s.subqueries == nil && !slices.Contains([]string{"count", "mean", "median", "stddev", "integral"}, call.function) {
			hasField, err := s.detachSession().hasSeries(narrowSelectors(s.measurements, matchEqual(row.FieldLabel, call.field)))
			if err != nil {
				return value{}, err
			}
			if !hasField {
				absent = value{}
			}
		}
		call.absentValue = &absent
	}
	return *call.absentValue, nil
}
