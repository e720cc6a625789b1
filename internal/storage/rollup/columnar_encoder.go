package rollup

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// valueColumn collects the numbers of one block.
type valueColumn struct{ codec.Column }

func (c *valueColumn) addNumber(number Number) {
	c.Kinds, c.Bits = append(c.Kinds, number.Kind), append(c.Bits, number.Bits)
}

func (c *valueColumn) addFloat(value float64) {
	c.addNumber(Number{row.KindFloat64, math.Float64bits(value)})
}

// predictedColumn collects values as their forms, and a block for each form.
type predictedColumn struct {
	forms  []int64
	steps  [formFloat64][]int64
	floats valueColumn
}

// addValue returns what a reader gets. Decimal steps are stored as their difference from expectedSteps.
func (c *predictedColumn) addValue(value float64, predicted prediction, expectedSteps int64) float64 {
	form, stepCount, restored := predicted.quantize(value)
	switch form {
	case formFloat64:
		c.addFloat(value)
		return value
	case formDecimalSteps:
		stepCount -= expectedSteps
	}
	c.forms, c.steps[form] = append(c.forms, int64(form)), append(c.steps[form], stepCount)
	return restored
}

func (c *predictedColumn) addFloat(value float64) {
	c.forms = append(c.forms, formFloat64)
	c.floats.addFloat(value)
}

// columnEncoder writes the columnar layout. Its columns are empty between chunks.
type columnEncoder struct {
	blocks codec.Encoder
	block  []byte
	times  numberWriter // The blocks that follow the streams.

	flags, singleGaps, otherGaps, staleSpans, spans, counts []int64
	extremumSources, scales, longestGaps                    []int64
	singles, sums, firsts, lasts, sines, cosines            valueColumn
	extrema                                                 [2]valueColumn
	m2, held, linear                                        predictedColumn
	// readingKind is the kind of the previous reading, which the next float takes if that is exact.
	readingKind row.Kind
}

// putRecords fills the empty streams.
func (e *columnEncoder) putRecords(streams *[streamCount]numberWriter, records []Record, unit uint64) {
	e.collectRecords(records, unit)
	e.flushIntegers(&streams[streamCore], &e.flags)
	e.flushIntegers(&e.times, &e.singleGaps, &e.otherGaps, &e.staleSpans, &e.spans, &e.counts)
	e.flushValues(&streams[streamCore], &e.singles)
	e.flushValues(&streams[streamSums], &e.sums)
	e.flushIntegers(&streams[streamReadings], &e.extremumSources)
	e.flushValues(&streams[streamReadings], &e.firsts, &e.lasts, &e.extrema[0], &e.extrema[1])
	e.flushIntegers(&streams[streamReadings], &e.scales)
	e.flushPredicted(&streams[streamM2], &e.m2)
	e.flushIntegers(&streams[streamIntegrals], &e.longestGaps)
	e.flushPredicted(&streams[streamIntegrals], &e.held)
	e.flushPredicted(&streams[streamIntegrals], &e.linear)
	e.flushValues(&streams[streamDirections], &e.sines, &e.cosines)
}

func (e *columnEncoder) collectRecords(records []Record, unit uint64) {
	e.readingKind = 0
	end := records[0].FirstTimestamp
	var recentFlags [flagsLag]byte
	for i := range records {
		record := &records[i]
		flags := record.computeFlags(true)
		e.flags = append(e.flags, int64(flags^recentFlags[i%flagsLag]))
		recentFlags[i%flagsLag] = flags
		gaps := &e.otherGaps
		span := int64(uint64(record.LastTimestamp-record.FirstTimestamp) / unit)
		switch flags & typeMask {
		case typeStale:
			e.staleSpans = append(e.staleSpans, span)
		case typeSingle:
			gaps = &e.singleGaps
			e.singles.addNumber(record.First)
		case typeMultiple:
			e.spans, e.counts = append(e.spans, span), append(e.counts, int64(record.Count))
			e.collectValues(record, flags, unit)
		}
		if i > 0 {
			*gaps = append(*gaps, int64(uint64(record.FirstTimestamp-end)/unit))
		}
		end = record.LastTimestamp
		if record.IsTerminator {
			end = record.FirstTimestamp
		}
	}
}

func (e *columnEncoder) collectValues(record *Record, flags byte, unit uint64) {
	e.sums.addFloat(record.Sum)
	readings := [...]Number{record.Min, record.Max, record.First, record.Last}
	for i := range readings {
		readings[i] = compactNumber(readings[i], e.readingKind)
		e.readingKind = readings[i].Kind
	}
	first, last := readings[2], readings[3]
	e.firsts.addNumber(first)
	e.lasts.addNumber(last)
	var sources int64
	for i := range e.extrema {
		source := findExtremumSource(readings[i], first, last)
		if source == extremumStored {
			e.extrema[i].addNumber(readings[i])
		}
		sources = sources*extremumSourceCount + source
	}
	e.extremumSources = append(e.extremumSources, sources)
	e.scales = append(e.scales, int64(findScale(e.readingKind)))
	power := findDecimalPower(e.readingKind)
	e.m2.addValue(record.M2, record.predictM2(power), record.estimateM2Steps(findScale(e.readingKind)))
	switch {
	case hasStoredIntegrals(flags):
		e.longestGaps = append(e.longestGaps, int64(uint64(record.LongestGap)/unit))
		held := e.held.addValue(record.HeldIntegral, record.predictHeldIntegral(power, unit), 0)
		e.linear.addValue(record.LinearIntegral, record.predictLinearIntegral(held, power, unit), 0)
	case hasScaledIntegrals(flags):
		e.longestGaps = append(e.longestGaps, int64(uint64(record.LongestGap)/unit))
		e.held.addFloat(record.HeldIntegral)
		e.linear.addFloat(record.LinearIntegral)
	}
	if record.HasDirections {
		e.sines.addFloat(record.SineSum)
		e.cosines.addFloat(record.CosineSum)
	}
}

// flushIntegers appends a block for each column that has values, and empties the columns.
func (e *columnEncoder) flushIntegers(stream *numberWriter, columns ...*[]int64) {
	for _, column := range columns {
		if len(*column) > 0 {
			e.block = e.blocks.AppendTimestamps(e.block[:0], *column)
			stream.data = wire.AppendBytes(stream.data, e.block)
			*column = (*column)[:0]
		}
	}
}

// flushValues is flushIntegers for value blocks.
func (e *columnEncoder) flushValues(stream *numberWriter, columns ...*valueColumn) {
	for _, column := range columns {
		if column.Len() > 0 {
			e.block = e.blocks.AppendValues(e.block[:0], &column.Column)
			stream.data = wire.AppendBytes(stream.data, e.block)
			column.Reset()
		}
	}
}

func (e *columnEncoder) flushPredicted(stream *numberWriter, column *predictedColumn) {
	e.flushIntegers(stream, &column.forms, &column.steps[formDecimalSteps], &column.steps[formFineSteps])
	e.flushValues(stream, &column.floats)
}
