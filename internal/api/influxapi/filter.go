package influxapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// fieldFilter is a term of WHERE that compares a field with a number. It is applied to whole columns, before rows are formed.
type fieldFilter struct {
	slot     int
	operator influxql.Token
	constant value
}

// compileFilter reports false if term is no fieldFilter.
func (s *selection) compileFilter(term influxql.Expr) bool {
	comparison, isBinary := term.(*influxql.BinaryExpr)
	if !isBinary || !slices.Contains([]influxql.Token{influxql.EQ, influxql.NEQ, influxql.LT, influxql.LTE, influxql.GT, influxql.GTE}, comparison.Op) {
		return false
	}
	field, isReference := comparison.LHS.(*influxql.VarRef)
	if !isReference || field.Type != influxql.Unknown && field.Type != influxql.AnyField {
		return false
	}
	filter := fieldFilter{operator: comparison.Op}
	switch literal := comparison.RHS.(type) {
	case *influxql.NumberLiteral:
		filter.constant = makeFloat(literal.Val)
	case *influxql.IntegerLiteral:
		filter.constant = makeInteger(literal.Val)
	default:
		return false
	}
	filter.slot = s.allocateSlot(s.fieldSlots, field.Val)
	s.filters = append(s.filters, filter)
	return true
}

// keepMatches removes the readings of input that fail the filter.
func (f *fieldFilter) keepMatches(input *column) {
	constant := f.constant.toFloat()
	acceptsLess, acceptsEqual, acceptsGreater := f.accepts(-1), f.accepts(0), f.accepts(1)
	keptCount := 0
	for index, kind := range input.values.Kinds {
		var isMatch bool
		if number := row.ToFloat64(kind, input.values.Bits[index]); kind <= row.KindInt && math.Abs(number) < maxExactInteger {
			isMatch = number < constant && acceptsLess || number == constant && acceptsEqual || number > constant && acceptsGreater
		} else {
			isMatch = applyComparison(f.operator, input.readValue(index), f.constant)
		}
		if isMatch {
			input.moveReading(index, keptCount)
			keptCount++
		}
	}
	input.truncate(keptCount)
}

// accepts reports whether the filter passes a number that compares with its constant as order does with 0.
func (f *fieldFilter) accepts(order int64) bool {
	return applyComparison(f.operator, makeInteger(order), makeInteger(0))
}

func (c *column) moveReading(from, to int) {
	c.timestamps[to], c.values.Kinds[to], c.values.Bits[to] = c.timestamps[from], c.values.Kinds[from], c.values.Bits[from]
}

func (c *column) truncate(length int) {
	c.timestamps, c.values.Kinds, c.values.Bits = c.timestamps[:length], c.values.Kinds[:length], c.values.Bits[:length]
}

// keepTimestamps removes the readings at other timestamps. Both must ascend.
func (c *column) keepTimestamps(kept []int64) {
	keptCount := 0
	for index, timestamp := range c.timestamps {
		for len(kept) > 0 && kept[0] < timestamp {
			kept = kept[1:]
		}
		if len(kept) > 0 && kept[0] == timestamp {
			c.moveReading(index, keptCount)
			keptCount++
		}
	}
	c.truncate(keptCount)
}

// applyFilters removes the rows that fail a filter. The columns must ascend.
func (b *batch) applyFilters() error {
	for _, current := range b.sources {
		for _, filter := range b.filters {
			var kept []int64
			workCount := 1
			if index := slices.IndexFunc(current.columns, func(other column) bool { return other.slot == filter.slot }); index >= 0 {
				workCount += len(current.columns[index].timestamps)
				filter.keepMatches(&current.columns[index])
				kept = current.columns[index].timestamps
			}
			for index := range current.columns {
				if other := &current.columns[index]; other.slot != filter.slot {
					workCount += len(other.timestamps)
					other.keepTimestamps(kept)
				}
			}
			if err := b.chargeWork(workCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// summarizeFiltered adds to table what the shards would compute if they applied the filters. That needs no order among sources.
func (s *selection) summarizeFiltered(table *summaryTable, times row.TimeRange) error {
	firstCalls := make([]*aggregateCall, s.slotCount)
	for field, calls := range table.callsByField {
		firstCalls[s.fieldSlots[field]] = calls[0]
	}
	scan := &rowScan{selection: s, fields: s.listFields(), consumeUnordered: func(owner *group, input *column) error {
		if firstCalls[input.slot] == nil {
			return nil
		}
		for first := 0; first < len(input.timestamps); {
			bucket := s.grid.locateBucket(input.timestamps[first])
			_, count := segment.FindRows(input.timestamps[first:], bucket)
			var summary rollup.Summary
			summary.AddColumn(input.timestamps, &input.values, first, first+count)
			first += count
			if err := cmp.Or(table.mergeSummary(summaryKey{owner, firstCalls[input.slot], bucket.Min}, &summary), s.chargeWork(count)); err != nil {
				return err
			}
		}
		return nil
	}}
	return scan.readRetained(times)
}
