package store

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// blockLoader yields one source's blocks in ascending order. A block may be empty.
type blockLoader interface {
	countBlocks() int // That remain.
	loadBlock(*segment.Block) error
}

// mergeInput is the position of a rowMerger in one input.
type mergeInput struct {
	loader      blockLoader
	block       segment.Block
	cellsPerRow float64
	// The rows [startRow, nextRow) of block belong to the current pass.
	startRow, nextRow int
	outputRows        []uint16 // By row of block: its row in the output block.
	runLengths        []uint16 // If not empty, it divides the rows of the pass into runs of consecutive output rows.
	nextValues        []int    // By column of block: the first value that no pass has taken.
	nextColumn        int
}

// advance loads blocks until one has unmerged rows, and reports whether one has.
func (in *mergeInput) advance() (bool, error) {
	for in.nextRow == len(in.block.Timestamps) {
		if in.loader.countBlocks() == 0 {
			return false, nil
		}
		if err := in.loader.loadBlock(&in.block); err != nil {
			return false, err
		}
		rowCount := len(in.block.Timestamps)
		cellCount := 0
		in.nextValues = in.nextValues[:0]
		for i := range in.block.Columns {
			cellCount += countCells(&in.block.Columns[i].Values)
			in.nextValues = append(in.nextValues, 0)
		}
		in.nextRow = 0
		in.cellsPerRow = float64(max(1, cellCount)) / float64(max(1, rowCount))
		in.outputRows = slices.Grow(in.outputRows[:0], rowCount)[:rowCount]
	}
	return true, nil
}

func countCells(values *codec.Column) int {
	textBytes := 0
	for i := 0; i < values.Len() && len(values.Text) > 0; i++ {
		if values.Kinds[i] == row.KindString {
			textBytes += int(uint32(values.Bits[i]))
		}
	}
	return values.Len() + textBytes/textBytesPerCell
}

// findRuns sets runLengths for the pass, if that pays.
func (in *mergeInput) findRuns() {
	lengths := in.runLengths[:0]
	rows := in.outputRows[in.startRow:in.nextRow]
	for start := 0; start < len(rows) && len(in.block.Columns) > 2; {
		end := start + 1
		for end < len(rows) && rows[end] == rows[end-1]+1 {
			end++
		}
		lengths = append(lengths, uint16(end-start))
		start = end
	}
	in.runLengths = lengths
	if len(lengths)*minMeanRunLength > len(rows) {
		in.runLengths = lengths[:0]
	}
}

const (
	// From this mean length on, copying runs of rows beats moving each value.
	minMeanRunLength = 10
	// With more rows per value, sorting the values' positions beats scanning the rows.
	sparseRowsPerValue = 128
)

// rowMerger merges one source's blocks. It works in passes: a pass assigns output rows to the timestamps
// up to the end of an input block or of the output block, and then moves the values field by field.
type rowMerger struct {
	inputs    []*mergeInput // Oldest first.
	output    segment.Block
	columns   columnMap
	cellCount float64

	pass      []*mergeInput // The inputs that have rows in the pass.
	heads     []int64
	pieces    []columnPiece
	positions []uint16
	kinds     [segment.MaxBlockRows]row.Kind
	bits      [segment.MaxBlockRows]uint64
}

// columnPiece is the part of an input column that belongs to a pass.
type columnPiece struct {
	input      *mergeInput
	column     *segment.Column
	start, end int
}

func (m *rowMerger) writeSource(ctx context.Context, writer *segment.Writer, source row.SourceID, maxRows int) error {
	for _, input := range m.inputs {
		input.block.Reset()
		input.nextRow = 0
	}
	writer.BeginSource(source)
	for {
		horizon, err := m.advanceInputs()
		if err != nil {
			return err
		}
		rowCount := len(m.output.Timestamps)
		if rowCount > 0 && (len(m.inputs) == 0 || rowCount == maxRows || m.cellCount >= maxBlockCells || isLongBlock(m.output.Timestamps)) {
			m.columns.finishBlock(&m.output)
			writer.WriteBlock(&m.output)
			m.output.Reset()
			m.cellCount = 0
			rowCount = 0
			if err := cmp.Or(admission.Yield(ctx), writer.Err()); err != nil {
				return err
			}
		}
		if len(m.inputs) == 0 {
			writer.EndSource()
			return nil
		}
		if rowCount < longBlockRows && m.maySpanLongBlock() {
			m.mergeTimestamps(horizon, min(maxRows, longBlockRows))
		} else {
			m.mergeTimestamps(horizon, maxRows)
		}
		m.mergeColumns(rowCount)
	}
}

// maySpanLongBlock reports whether the loaded rows reach far enough for isLongBlock.
func (m *rowMerger) maySpanLongBlock() bool {
	times := segment.NoTime
	if len(m.output.Timestamps) > 0 {
		times.Min = m.output.Timestamps[0]
	}
	for _, input := range m.inputs {
		timestamps := input.block.Timestamps
		times = segment.Union(times, row.TimeRange{Min: timestamps[input.nextRow], Max: timestamps[len(timestamps)-1]})
	}
	return uint64(times.Max-times.Min) >= uint64(longBlockSpan)
}

// advanceInputs drops the exhausted inputs, and returns the timestamp up to which the loaded blocks are complete.
func (m *rowMerger) advanceInputs() (horizon int64, err error) {
	horizon = math.MaxInt64
	remaining := m.inputs[:0]
	for _, input := range m.inputs {
		if hasRows, err := input.advance(); err != nil {
			return 0, err
		} else if !hasRows {
			continue
		}
		remaining = append(remaining, input)
		if input.loader.countBlocks() > 0 {
			horizon = min(horizon, input.block.Timestamps[len(input.block.Timestamps)-1])
		}
	}
	m.inputs = remaining
	return horizon, nil
}

// mergeTimestamps appends the union of the inputs' timestamps up to horizon to the output, while it has room.
func (m *rowMerger) mergeTimestamps(horizon int64, maxRows int) {
	pending := m.pass[:0]
	heads := m.heads[:0]
	for _, input := range m.inputs {
		input.startRow = input.nextRow
		if input.block.Timestamps[input.nextRow] <= horizon {
			pending, heads = append(pending, input), append(heads, input.block.Timestamps[input.nextRow])
		}
	}
	m.pass = pending
	m.heads = heads
	output := m.output.Timestamps
	for len(pending) > 0 {
		// Take a run from the input with the least timestamp, up to the least timestamp of the others.
		least := 0
		limit := horizon
		for i := 1; i < len(heads); i++ {
			if heads[i] < heads[least] {
				least, limit = i, min(limit, heads[least])
			} else {
				limit = min(limit, heads[i])
			}
		}
		input := pending[least]
		timestamps := input.block.Timestamps
		next := input.nextRow
		if len(output) > 0 && output[len(output)-1] == timestamps[next] {
			input.outputRows[next] = uint16(len(output) - 1)
			next++
		} else if len(output) == maxRows || m.cellCount >= maxBlockCells {
			break
		}
		room := min(maxRows-len(output), int(math.Ceil((maxBlockCells-m.cellCount)/input.cellsPerRow)))
		for end := min(len(timestamps), next+room); next < end && timestamps[next] <= limit; next++ {
			input.outputRows[next], output = uint16(len(output)), append(output, timestamps[next])
		}
		m.cellCount += float64(float64(next-input.nextRow) * input.cellsPerRow)
		input.nextRow = next
		if next < len(timestamps) && timestamps[next] <= horizon {
			heads[least] = timestamps[next]
		} else {
			last := len(pending) - 1
			pending[least], heads[least], pending, heads = pending[last], heads[last], pending[:last], heads[:last]
		}
	}
	m.output.Timestamps = output
	m.pass = m.pass[:0]
	for _, input := range m.inputs {
		input.nextColumn = 0
		if input.nextRow > input.startRow {
			input.findRuns()
			m.pass = append(m.pass, input)
		}
	}
}

// mergeColumns moves the values of the pass, whose output rows begin at firstRow.
func (m *rowMerger) mergeColumns(firstRow int) {
	for {
		field := row.FieldIndex(math.MaxUint32)
		for _, input := range m.pass {
			if input.nextColumn < len(input.block.Columns) {
				field = min(field, input.block.Columns[input.nextColumn].Field)
			}
		}
		if field == math.MaxUint32 {
			return
		}
		m.pieces = m.pieces[:0]
		valueCount := 0
		for _, input := range m.pass {
			index := input.nextColumn
			if index == len(input.block.Columns) || input.block.Columns[index].Field != field {
				continue
			}
			column := &input.block.Columns[index]
			piece := columnPiece{input: input, column: column, start: input.nextValues[index], end: column.Values.Len()}
			if input.nextRow < len(input.block.Timestamps) {
				piece.end, _ = slices.BinarySearch(column.Positions(), uint16(input.nextRow))
			}
			input.nextColumn, input.nextValues[index] = index+1, piece.end
			if piece.start < piece.end {
				m.pieces = append(m.pieces, piece)
				valueCount = valueCount + piece.end - piece.start
			}
		}
		if valueCount > 0 {
			m.mergePieces(m.columns.findColumn(&m.output, field), firstRow, valueCount)
		}
	}
}

// mergePieces scatters the pieces by output row, so that newer values overwrite older ones, and appends the result.
func (m *rowMerger) mergePieces(output *segment.Column, firstRow, valueCount int) {
	endRow := len(m.output.Timestamps)
	values := &output.Values
	if len(output.Sparse) == 0 && values.Len() == firstRow && m.coversPass() {
		// Every row gets a value, so the output itself takes them.
		values.Kinds, values.Bits = slices.Grow(values.Kinds, endRow-firstRow)[:endRow], slices.Grow(values.Bits, endRow-firstRow)[:endRow]
		for i := range m.pieces {
			m.pieces[i].scatter(values.Kinds, values.Bits, values)
		}
		return
	}
	if valueCount*sparseRowsPerValue >= endRow-firstRow {
		fillAbsent(m.kinds[firstRow:endRow])
		for i := range m.pieces {
			m.pieces[i].scatter(m.kinds[:], m.bits[:], values)
		}
		appendPresent(output, m.kinds[firstRow:endRow], m.bits[firstRow:endRow], firstRow)
		return
	}
	positions := m.positions[:0]
	for _, piece := range m.pieces {
		piece.scatter(m.kinds[:], m.bits[:], values)
		for _, position := range piece.column.Positions()[piece.start:piece.end] {
			positions = append(positions, piece.input.outputRows[position])
		}
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	output.MakeSparse()
	output.Sparse = append(output.Sparse, positions...)
	m.positions = positions
	kinds := output.Values.Kinds
	bits := output.Values.Bits
	for _, position := range positions {
		kinds, bits = append(kinds, m.kinds[position]), append(bits, m.bits[position])
	}
	output.Values.Kinds = kinds
	output.Values.Bits = bits
}

// coversPass reports whether the pieces have a value for every input row of the pass.
func (m *rowMerger) coversPass() bool {
	for i := range m.pieces {
		if !m.pieces[i].isDense() {
			return false
		}
	}
	return len(m.pieces) == len(m.pass)
}

func (p *columnPiece) isDense() bool { return p.end-p.start == p.input.nextRow-p.input.startRow }

// scatter stores the piece's values by output row, and appends their text to that of output.
func (p *columnPiece) scatter(outputKinds []row.Kind, outputBits []uint64, output *codec.Column) {
	input := p.input
	values := &p.column.Values
	positions := p.column.Positions()[p.start:p.end]
	kinds := values.Kinds[p.start:p.end]
	bits := values.Bits[p.start:p.end]
	if p.isDense() && len(input.runLengths) > 0 {
		start := 0
		for _, length := range input.runLengths {
			target := input.outputRows[input.startRow+start]
			end := start + int(length)
			copy(outputKinds[target:], kinds[start:end])
			copy(outputBits[target:], bits[start:end])
			start = end
		}
	} else {
		scatterValues(outputKinds, outputBits, input.outputRows, positions, kinds, bits)
	}
	if len(values.Text) == 0 {
		return
	}
	previous, moved := uint64(0), uint64(0) // A repeated string is copied once.
	for i, kind := range kinds {
		if kind != row.KindString {
			continue
		}
		if bits[i] != previous {
			previous, moved = bits[i], output.AppendText(values.Value(p.start+i).Text)
		}
		outputBits[input.outputRows[positions[i]]] = moved
	}
}

// scatterValues is a function of its own so that its loop keeps everything in registers.
//
//go:noinline
func scatterValues(outputKinds []row.Kind, outputBits []uint64, outputRows, positions []uint16, kinds []row.Kind, bits []uint64) {
	outputBits = outputBits[:len(outputKinds)]
	kinds = kinds[:len(positions)]
	bits = bits[:len(positions)]
	for i, position := range positions {
		target := outputRows[position]
		outputKinds[target], outputBits[target] = kinds[i], bits[i]
	}
}
