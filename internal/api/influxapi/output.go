package influxapi

import (
	"errors"
	"maps"
	"slices"
)

// errGroupComplete tells a scan to skip the remaining rows of the current group.
var errGroupComplete = errors.New("the group needs no further rows")

// seriesHeader describes one series of a result. That of a SELECT has the time as its first column.
type seriesHeader struct {
	name               string
	tagKeys, tagValues []string
	columns            []string
	hasTime            bool
}

// resultSink receives series with at least one row. The arguments of writeRow are valid only during the call.
type resultSink interface {
	beginSeries(header *seriesHeader) error
	writeRow(timestamp int64, cells []value) error
}

// rowOutput evaluates the columns of a selection, and applies its limits.
type rowOutput struct {
	*selection
	sink   resultSink
	header seriesHeader
	cells  []value

	group    *group
	rowCount int // Of group, with the rows before OFFSET.
	// seriesCount is the number of groups with a row in the measurement header.name.
	seriesCount int
}

// writeResult runs the selection.
func (s *selection) writeResult(sink resultSink) error {
	if !s.needsReversal() {
		return s.writeGroups(sink)
	}
	buffer := seriesBuffer{execution: s.execution}
	if err := s.writeGroups(&buffer); err != nil {
		return err
	}
	return buffer.writeReversed(sink)
}

// writeGroups writes the series in the order of compareGroups.
func (s *selection) writeGroups(sink resultSink) error {
	if s.times.Min > s.times.Max {
		return nil
	}
	if s.depth == 0 {
		selectors, err := s.collectSelectors()
		if err == nil {
			err = s.declareExtent(selectors)
		}
		if err != nil {
			return err
		}
	}
	output := &rowOutput{
		selection: s, sink: sink, cells: make([]value, len(s.columns)),
		header: seriesHeader{tagKeys: s.dimensions, columns: s.statement.ColumnNames(), hasTime: true},
	}
	if len(s.aggregates) > 0 {
		if err := s.computeAggregates(); err != nil {
			return err
		}
		for _, current := range slices.SortedFunc(maps.Values(s.groups), s.compareGroups) {
			if err := s.joinAggregates(current, output); err != nil && !errors.Is(err, errGroupComplete) {
				return err
			}
		}
		return nil
	}
	scan := &rowScan{selection: s, fields: s.listFields(), consume: output.writeFrame, isLimited: s.statement.Limit > 0}
	switch {
	case s.depth > 0 || len(s.transformations) > 0: // A value that is computed from readings must not silently lack expired ones.
		return scan.readRetained(s.times)
	case s.subqueries == nil && s.condition == nil && s.filters == nil && s.orderMask != 0 && s.statement.Limit == 1 && s.statement.Offset == 0:
		return scan.readLatest(s.times)
	}
	return scan.readFiltered()
}

// writeFrame takes the frames of each group in order.
func (o *rowOutput) writeFrame(current *group, input *frame) error {
	if current != o.group {
		o.group, o.rowCount = current, 0
		for _, state := range o.transformations {
			*state = transformation{window: state.window[:0]}
		}
		for _, previous := range o.previousReadings {
			*previous = value{}
		}
	}
	input.isPresent = false
	for index, column := range o.columns {
		o.cells[index] = column(input)
	}
	if !input.isPresent {
		return nil
	}
	statement := o.statement
	if o.rowCount == 0 {
		if o.header.name != current.labels[0] {
			o.header.name, o.seriesCount = current.labels[0], 0
		}
		o.seriesCount++
		if position := o.seriesCount - statement.SOffset; position <= 0 || statement.SLimit > 0 && position > statement.SLimit {
			return errGroupComplete
		}
	}
	o.rowCount++
	position := o.rowCount - statement.Offset
	if position <= 0 {
		return nil
	}
	if position == 1 {
		o.header.tagValues = current.labels[1:]
		if err := o.sink.beginSeries(&o.header); err != nil {
			return err
		}
	}
	if err := o.sink.writeRow(input.timestamp, o.cells); err != nil || position != statement.Limit {
		return err
	}
	return errGroupComplete
}
