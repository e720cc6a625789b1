package influxapi

import "slices"

// needsReversal reports whether the series are computed in ascending order and then reversed. InfluxDB applies SLIMIT and SOFFSET
// in ascending order, whatever the order of the result.
func (s *selection) needsReversal() bool {
	return s.orderMask != 0 && (s.statement.SLimit > 0 || s.statement.SOffset > 0)
}

// seriesBuffer is the resultSink that holds a whole result.
type seriesBuffer struct {
	*execution
	series []bufferedSeries
}

type bufferedSeries struct {
	header     seriesHeader
	timestamps []int64
	cells      []value // Of all rows.
}

func (b *seriesBuffer) beginSeries(header *seriesHeader) error {
	b.series = append(b.series, bufferedSeries{header: *header})
	return b.memory.Grow(2 * entryBytes)
}

func (b *seriesBuffer) writeRow(timestamp int64, cells []value) error {
	last := &b.series[len(b.series)-1]
	last.timestamps, last.cells = append(last.timestamps, timestamp), append(last.cells, cells...)
	sizeBytes := 2 * (8 + valueBytes*len(cells))
	for _, cell := range cells {
		sizeBytes += len(cell.text)
	}
	return b.memory.Grow(sizeBytes)
}

// writeReversed writes the series from the last to the first.
func (b *seriesBuffer) writeReversed(sink resultSink) error {
	for _, current := range slices.Backward(b.series) {
		if err := sink.beginSeries(&current.header); err != nil {
			return err
		}
		cellCount := len(current.cells) / len(current.timestamps)
		for index, timestamp := range current.timestamps {
			if err := sink.writeRow(timestamp, current.cells[index*cellCount:][:cellCount]); err != nil {
				return err
			}
			if err := b.chargeWork(cellCount); err != nil {
				return err
			}
		}
	}
	return nil
}
