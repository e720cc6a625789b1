package columnar

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// BlockLoader yields one source's blocks in ascending order.
type BlockLoader interface {
	// CountBlocks returns the number of blocks that remain.
	CountBlocks() int
	// LoadBlock stores the next block, which may be empty and may have encoded columns.
	LoadBlock(block *segment.Block) error
	// DecodeValues appends the values of an encoded column of the last block to dst.
	DecodeValues(dst *codec.Column, values segment.EncodedValues) error
}

// mergeInput is the position of a Merger in one input.
type mergeInput struct {
	loader      BlockLoader
	block       segment.Block
	cellsPerRow float64
	// The rows [startRow, nextRow) of block belong to the current pass.
	startRow, nextRow int
	outputRows        [segment.MaxBlockRows]uint16 // By row of block: its row in the output block.
	runLengths        []uint16                     // If not empty, it divides the rows of the pass into runs of consecutive output rows.
	nextValues        []int                        // By column of block: the first value that no pass has taken.
	nextColumn        int
}

// advance loads blocks until one has unmerged rows, and reports whether one has.
func (in *mergeInput) advance() (bool, error) {
	for in.nextRow == len(in.block.Timestamps) {
		if in.loader.CountBlocks() == 0 {
			return false, nil
		}
		if err := in.loader.LoadBlock(&in.block); err != nil {
			return false, err
		}
		rowCount := len(in.block.Timestamps)
		cellCount := 0
		in.nextValues = in.nextValues[:0]
		for i := range in.block.Columns {
			cellCount += countCells(&in.block.Columns[i].Values) + in.block.Columns[i].Encoded.Count
			in.nextValues = append(in.nextValues, 0)
		}
		in.nextRow = 0
		in.cellsPerRow = float64(max(1, cellCount)) / float64(max(1, rowCount))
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
	// The pieces of a field with fewer values share their cache lines with other fields.
	minPrefetchedValues = 512
)

// Merger merges one source's blocks. It works in passes: a pass assigns output rows to the timestamps
// up to the end of an input block or of the output block, and then moves the values field by field. If one pass
// makes a whole block, as is usual, only one field at a time is decoded, which keeps the values in the processor's cache.
type Merger struct {
	storage   []*mergeInput
	inputs    []*mergeInput // Those with rows left, oldest first.
	output    segment.Block
	columns   columnMap
	cellCount float64

	pass      []*mergeInput // The inputs that have rows in the pass.
	heads     []int64
	pieces    []columnPiece
	positions []uint16
	decoded   codec.Column // Of the current piece, if its column stays encoded.
	merged    cellArray    // Of the current field, by output row.
	cells     presentCells
}

// cellArray has a cell for each row of a block.
type cellArray struct {
	kinds [segment.MaxBlockRows + compressPaddingCells]row.Kind
	bits  [segment.MaxBlockRows + compressPaddingCells]uint64
}

// columnPiece is the part of an input column that belongs to a pass.
type columnPiece struct {
	input      *mergeInput
	column     *segment.Column
	start, end int
}

// SumCapacity returns the bytes of memory that its buffers hold. It visits every column.
func (m *Merger) SumCapacity() int {
	sizeBytes := m.output.SumCapacity()
	for _, input := range m.storage {
		sizeBytes += input.block.SumCapacity()
	}
	return sizeBytes
}

// WriteBlocks writes the net effect of loaders, which ascend by age, as blocks of the writer's current source.
// After an error the merger cannot be used.
func (m *Merger) WriteBlocks(ctx context.Context, writer *segment.Writer, loaders []BlockLoader, maxRows int) error {
	for len(m.storage) < len(loaders) {
		m.storage = append(m.storage, new(mergeInput))
	}
	m.inputs = append(m.inputs[:0], m.storage[:len(loaders)]...)
	for i, input := range m.inputs {
		input.loader = loaders[i]
		input.block.Reset()
		input.nextRow = 0
	}
	for {
		if err := m.writeNextBlock(writer, maxRows); err != nil || len(m.output.Timestamps) == 0 {
			return err
		}
		m.output.Reset()
		m.cellCount = 0
		if err := cmp.Or(admission.Yield(ctx), writer.Err()); err != nil {
			return err
		}
	}
}

// writeNextBlock writes one block, unless the inputs are exhausted. It leaves the timestamps in m.output.
func (m *Merger) writeNextBlock(writer *segment.Writer, maxRows int) error {
	for {
		horizon, err := m.advanceInputs()
		if err != nil {
			return err
		}
		if len(m.inputs) == 0 || m.isOutputFull(maxRows) {
			break
		}
		firstRow := len(m.output.Timestamps)
		if firstRow < longBlockRows && m.maySpanLongBlock() {
			m.mergeTimestamps(horizon, min(maxRows, longBlockRows))
		} else {
			m.mergeTimestamps(horizon, maxRows)
		}
		if firstRow == 0 && (m.isOutputFull(maxRows) || !slices.ContainsFunc(m.inputs, (*mergeInput).hasRows)) {
			return m.writePass(writer)
		}
		if err := m.appendPass(firstRow); err != nil {
			return err
		}
	}
	if len(m.output.Timestamps) > 0 {
		m.columns.finishBlock(&m.output)
		writer.WriteBlock(&m.output)
	}
	return nil
}

func (m *Merger) isOutputFull(maxRows int) bool {
	return len(m.output.Timestamps) == maxRows || m.cellCount >= maxBlockCells || isLongBlock(m.output.Timestamps)
}

func (in *mergeInput) hasRows() bool {
	return in.nextRow < len(in.block.Timestamps) || in.loader.CountBlocks() > 0
}

// maySpanLongBlock reports whether the loaded rows reach far enough for isLongBlock.
func (m *Merger) maySpanLongBlock() bool {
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
func (m *Merger) advanceInputs() (horizon int64, err error) {
	horizon = math.MaxInt64
	remaining := m.inputs[:0]
	for _, input := range m.inputs {
		if hasRows, err := input.advance(); err != nil {
			return 0, err
		} else if !hasRows {
			continue
		}
		remaining = append(remaining, input)
		if input.loader.CountBlocks() > 0 {
			horizon = min(horizon, input.block.Timestamps[len(input.block.Timestamps)-1])
		}
	}
	m.inputs = remaining
	return horizon, nil
}

// mergeTimestamps appends the union of the inputs' timestamps up to horizon to the output, while it has room.
func (m *Merger) mergeTimestamps(horizon int64, maxRows int) {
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

// findNextPieces sets m.pieces to those of the next field that has values in the pass, and returns their number, or 0 at the end.
func (m *Merger) findNextPieces() (field row.FieldIndex, valueCount int) {
	m.pieces = m.pieces[:0]
	for valueCount == 0 {
		field = math.MaxUint32
		for _, input := range m.pass {
			if input.nextColumn < len(input.block.Columns) {
				field = min(field, input.block.Columns[input.nextColumn].Field)
			}
		}
		if field == math.MaxUint32 {
			return 0, 0
		}
		for _, input := range m.pass {
			index := input.nextColumn
			if index == len(input.block.Columns) || input.block.Columns[index].Field != field {
				continue
			}
			column := &input.block.Columns[index]
			piece := columnPiece{input: input, column: column, start: input.nextValues[index], end: column.Len()}
			if input.nextRow < len(input.block.Timestamps) {
				piece.end, _ = slices.BinarySearch(column.Positions(), uint16(input.nextRow))
			}
			input.nextColumn++
			input.nextValues[index] = piece.end
			if piece.start < piece.end {
				m.pieces = append(m.pieces, piece)
				valueCount += piece.end - piece.start
			}
		}
	}
	return field, valueCount
}

// writePass writes the values of the pass, which has all rows of the output block.
func (m *Merger) writePass(writer *segment.Writer) error {
	writer.BeginBlock(m.output.Timestamps)
	for field, valueCount := m.findNextPieces(); valueCount > 0; field, valueCount = m.findNextPieces() {
		m.cells.values.Text = m.cells.values.Text[:0]
		values, err := m.mergePieces(&m.cells.values, 0, valueCount)
		if err != nil {
			return err
		}
		writer.WriteColumn(field, &values, m.cells.rows)
	}
	writer.EndBlock()
	return nil
}

// appendPass appends the values of the pass, whose rows begin at firstRow, to the output block.
func (m *Merger) appendPass(firstRow int) error {
	for field, valueCount := m.findNextPieces(); valueCount > 0; field, valueCount = m.findNextPieces() {
		column := m.columns.findColumn(&m.output, field)
		values, err := m.mergePieces(&column.Values, firstRow, valueCount)
		if err != nil {
			return err
		}
		appendRows(column, &values, m.cells.rows, firstRow, len(m.output.Timestamps)-firstRow)
	}
	return nil
}

// mergePieces scatters the pieces by output row, so that newer values overwrite older ones. It returns the values, whose
// strings it appends to the text of owner. Unless every row from firstRow on has one, their rows are in m.cells.rows.
func (m *Merger) mergePieces(owner *codec.Column, firstRow, valueCount int) (codec.Column, error) {
	kinds := m.merged.kinds[firstRow:len(m.output.Timestamps)]
	bits := m.merged.bits[firstRow:len(m.output.Timestamps)]
	isDense := m.coversPass()
	isSparse := valueCount*sparseRowsPerValue < len(kinds)
	if !isDense && !isSparse {
		fillAbsent(kinds)
	}
	for i := 0; i < len(m.pieces) && valueCount >= minPrefetchedValues; i++ {
		m.pieces[i].column.Prefetch()
	}
	for i := range m.pieces {
		values, err := m.decodePiece(&m.pieces[i])
		if err != nil {
			return codec.Column{}, err
		}
		m.pieces[i].scatter(&m.merged, values, owner)
	}
	switch {
	case isDense:
		return codec.Column{Kinds: kinds, Bits: bits, Text: owner.Text}, nil
	case isSparse:
		m.selectScattered(firstRow)
	default:
		m.cells.selectFrom(kinds, bits)
	}
	return codec.Column{Kinds: m.cells.values.Kinds, Bits: m.cells.values.Bits, Text: owner.Text}, nil
}

// decodePiece returns all values of the piece's column. Only a column that another pass needs keeps them.
func (m *Merger) decodePiece(piece *columnPiece) (*codec.Column, error) {
	column := piece.column
	encoded := column.Encoded
	switch {
	case encoded.Count == 0:
		return &column.Values, nil
	case piece.end == encoded.Count:
		m.decoded.Reset()
		return &m.decoded, piece.input.loader.DecodeValues(&m.decoded, encoded)
	default:
		column.Encoded = segment.EncodedValues{}
		return &column.Values, piece.input.loader.DecodeValues(&column.Values, encoded)
	}
}

// selectScattered is m.cells.selectFrom for the few cells that the pieces have set.
func (m *Merger) selectScattered(firstRow int) {
	positions := m.positions[:0]
	for _, piece := range m.pieces {
		for _, position := range piece.column.Positions()[piece.start:piece.end] {
			positions = append(positions, piece.input.outputRows[position]-uint16(firstRow))
		}
	}
	slices.Sort(positions)
	m.positions = slices.Compact(positions)
	m.cells.rows = codec.MakeBitmap(m.cells.rows, m.positions, len(m.output.Timestamps)-firstRow)
	values := &m.cells.values
	values.Kinds = values.Kinds[:0]
	values.Bits = values.Bits[:0]
	for _, position := range m.positions {
		values.Kinds = append(values.Kinds, m.merged.kinds[firstRow+int(position)])
		values.Bits = append(values.Bits, m.merged.bits[firstRow+int(position)])
	}
}

// coversPass reports whether the pieces have a value for every input row of the pass.
func (m *Merger) coversPass() bool {
	for i := range m.pieces {
		if !m.pieces[i].isDense() {
			return false
		}
	}
	return len(m.pieces) == len(m.pass)
}

func (p *columnPiece) isDense() bool { return p.end-p.start == p.input.nextRow-p.input.startRow }

// scatter stores the piece's part of values by output row, and appends their text to that of owner.
func (p *columnPiece) scatter(cells *cellArray, values, owner *codec.Column) {
	input := p.input
	positions := p.column.Positions()[p.start:p.end]
	kinds := values.Kinds[p.start:p.end]
	bits := values.Bits[p.start:p.end]
	if p.isDense() && len(input.runLengths) > 0 {
		start := 0
		for _, length := range input.runLengths {
			target := input.outputRows[input.startRow+start]
			end := start + int(length)
			copy(cells.kinds[target:], kinds[start:end])
			copy(cells.bits[target:], bits[start:end])
			start = end
		}
	} else {
		scatterValues(cells, &input.outputRows, positions, kinds, bits)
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
			previous, moved = bits[i], owner.AppendText(values.Value(p.start+i).Text)
		}
		cells.bits[input.outputRows[positions[i]]] = moved
	}
}

// scatterValues is a function of its own so that its loop keeps everything in registers.
//
//go:noinline
func scatterValues(cells *cellArray, outputRows *[segment.MaxBlockRows]uint16, positions []uint16, kinds []row.Kind, bits []uint64) {
	kinds = kinds[:len(positions)]
	bits = bits[:len(positions)]
	for i, position := range positions {
		target := outputRows[position%segment.MaxBlockRows] % segment.MaxBlockRows // This spares the bounds checks.
		cells.kinds[target] = kinds[i]
		cells.bits[target] = bits[i]
	}
}
