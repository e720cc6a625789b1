package columnar

import (
	"cmp"
	"context"
	"fmt"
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
	// LoadBlock stores the next block, which may be empty and may have encoded columns. It may leave columns to LoadColumns.
	LoadBlock(block *segment.Block) error
	// LoadColumns stores the last block again, with the same timestamps and with columns from start on, which is zero or
	// an earlier segment.Block.NextColumns.
	LoadColumns(block *segment.Block, start segment.HeaderPosition) error
	// DecodeValues appends the values of an encoded column of the last block to dst.
	DecodeValues(dst *codec.Column, values segment.EncodedValues) error
	// ReportCorruption marks the input as damaged, and returns cause as such an error.
	ReportCorruption(cause error) error
}

// mergeInput is the position of a Merger in one input.
type mergeInput struct {
	loader   BlockLoader
	block    segment.Block
	rowSizes rowSizes // Of block.
	// lastTimestamp is that of the source's blocks before block, if any had a row.
	lastTimestamp    int64
	hasLastTimestamp bool
	// The rows [startRow, nextRow) of block belong to the current pass.
	startRow, nextRow  int
	outputRows         [segment.MaxBlockRows]uint16 // By row of block: its row in the output block.
	lists              []passList                   // By timestamp list of block.
	previousTimestamps []int64                      // Those that block had before the current source.
	nextColumn         int
	// isWide means that block holds only some of its columns at a time, so that each pass loads them all in turn.
	// If hasMoreColumns, the pass continues with those at nextColumns.
	isWide, hasMoreColumns bool
	nextColumns            segment.HeaderPosition
}

// rewindColumns starts a pass.
func (in *mergeInput) rewindColumns() {
	in.nextColumn, in.hasMoreColumns, in.nextColumns = 0, in.isWide, segment.HeaderPosition{}
	if in.isWide {
		in.nextColumn = len(in.block.Columns)
	}
}

// loadMoreColumns replaces the columns of a wide block with the next ones, of which there is at least one unless the pass has had all.
func (in *mergeInput) loadMoreColumns() error {
	for in.hasMoreColumns && in.nextColumn == len(in.block.Columns) {
		if err := in.loader.LoadColumns(&in.block, in.nextColumns); err != nil {
			return err
		}
		in.nextColumn, in.hasMoreColumns, in.nextColumns = 0, !in.block.NextColumns.IsZero(), in.block.NextColumns
	}
	return nil
}

// measureWideBlock sets rowSizes for a result of LoadBlock.
func (in *mergeInput) measureWideBlock() error {
	in.rowSizes.reset(&in.block)
	for in.rowSizes.addColumns(&in.block); !in.block.NextColumns.IsZero(); in.rowSizes.addColumns(&in.block) {
		if err := in.loader.LoadColumns(&in.block, in.block.NextColumns); err != nil {
			return err
		}
	}
	in.rowSizes.sumOffsets(&in.block)
	return nil
}

// advance loads blocks until one has unmerged rows, and reports whether one has.
func (in *mergeInput) advance() (bool, error) {
	for in.nextRow == len(in.block.Timestamps) {
		if in.loader.CountBlocks() == 0 {
			return false, nil
		}
		if in.nextRow > 0 {
			in.lastTimestamp, in.hasLastTimestamp = in.block.Timestamps[in.nextRow-1], true
		}
		if err := in.loader.LoadBlock(&in.block); err != nil {
			return false, err
		}
		rowCount := len(in.block.Timestamps)
		// Such a row could get an output row of an earlier pass, and depositCells checks no bounds.
		if rowCount > 0 && in.hasLastTimestamp && in.block.Timestamps[0] <= in.lastTimestamp {
			return false, in.loader.ReportCorruption(fmt.Errorf("a block starts at %d, and its predecessor ends at %d", in.block.Timestamps[0], in.lastTimestamp))
		}
		in.nextRow = 0
		in.rowSizes.offsets = in.rowSizes.offsets[:0]
		if in.isWide = rowCount > 0 && !in.block.NextColumns.IsZero(); in.isWide {
			if err := in.measureWideBlock(); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// passList is the part of an input's timestamp list that belongs to a pass.
type passList struct {
	start, end int       // Indexes into the list.
	outputRows []uint16  // From start on.
	words      []rowWord // The set of outputRows, relative to the pass.
	buffer     []uint16
}

// mapLists sets lists for the pass, whose output rows begin at firstRow.
func (in *mergeInput) mapLists(firstRow int) {
	listCount := in.block.CountLists()
	in.lists = slices.Grow(in.lists[:0], listCount)[:listCount]
	for index := range in.lists {
		list := &in.lists[index]
		if listCount == 1 {
			list.start, list.end, list.outputRows = in.startRow, in.nextRow, in.outputRows[in.startRow:in.nextRow]
		} else {
			rows := in.block.ListRows(index)
			list.start, list.end = findPositions(rows, in.startRow, in.nextRow)
			list.buffer = gatherRows(list.buffer, in.outputRows[:], rows[list.start:list.end], 0)
			list.outputRows = list.buffer
		}
		list.words = appendRowWords(list.words[:0], list.outputRows, firstRow)
	}
}

// findPositions returns the range of the ascending positions that lie in [low, high).
func findPositions(positions []uint16, low, high int) (start, end int) {
	if end = len(positions); end > 0 && int(positions[end-1]) >= high {
		end, _ = slices.BinarySearch(positions, uint16(high))
	}
	if end > 0 && int(positions[0]) < low {
		start, _ = slices.BinarySearch(positions[:end], uint16(low))
	}
	return start, end
}

// gatherRows returns, in the memory of dst, the element of rows at each of positions less origin.
func gatherRows(dst, rows, positions []uint16, origin int) []uint16 {
	dst = slices.Grow(dst[:0], len(positions))[:len(positions)]
	for i, position := range positions {
		dst[i] = rows[int(position)-origin]
	}
	return dst
}

// The pieces of a field with fewer values share their cache lines with other fields.
const minPrefetchedValues = 512

// Merger merges one source's blocks. It works in passes: a pass assigns output rows to the timestamps
// up to the end of an input block or of the output block, and then moves the values field by field. If one pass
// makes a whole block, as is usual, only one field at a time is decoded, which keeps the values in the processor's cache.
type Merger struct {
	storage     []*mergeInput
	inputs      []*mergeInput // Those with rows left, oldest first.
	output      segment.Block
	columns     columnMap
	outputBytes int // The size of the rows that output has taken, as measureBlock counts it.

	pass     []*mergeInput // The inputs that have rows in the pass.
	firstRow int           // The first output row of the pass.
	heads    []int64
	// If the last source took a single pass over sole blocks, these are the number of its inputs and its maxRows. Otherwise the first is 0.
	repeatableInputCount, repeatableMaxRows int

	// The current field.
	pieces      []columnPiece
	words       []rowWord // Holds the rows of those pieces that lack some of their list.
	interleaver interleaver
	merged      codec.Column // Its arrays are those of interleaver.
	text        []byte       // That of merged in writePass.

	// The current piece.
	positions []uint16
	decoded   codec.Column // If its column stays encoded.
	movedBits []uint64     // If it has strings.
}

// columnPiece is the part of an input column that belongs to a pass.
type columnPiece struct {
	input      *mergeInput
	column     *segment.Column
	start, end int
	rows       []rowWord // The output rows of the values, relative to the pass.
}

// SumCapacity returns the bytes of memory that its buffers hold. It visits every column.
func (m *Merger) SumCapacity() int {
	sizeBytes := m.output.SumCapacity() + m.columns.excess.sumCapacity()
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
		input.previousTimestamps, input.block.Timestamps = input.block.Timestamps, input.previousTimestamps
		input.block.Reset()
		input.nextRow, input.hasLastTimestamp = 0, false
	}
	if _, err := m.advanceInputs(); err != nil {
		return err
	}
	isSimple := len(m.inputs) == len(loaders) && m.hasSoleBlocks()
	if isSimple && m.repeatPass(maxRows) {
		return cmp.Or(m.writePass(writer), admission.Yield(ctx), writer.Err())
	}
	m.repeatableInputCount = 0
	for blockCount := 0; ; blockCount++ {
		m.output.Reset()
		m.outputBytes = 0
		if err := m.writeNextBlock(writer, maxRows); err != nil || len(m.output.Timestamps) == 0 {
			return err
		}
		if !slices.ContainsFunc(m.inputs, (*mergeInput).hasRows) {
			if isSimple && blockCount == 0 && m.firstRow == 0 {
				m.repeatableInputCount, m.repeatableMaxRows = len(loaders), maxRows
			}
			return cmp.Or(admission.Yield(ctx), writer.Err())
		}
		if err := cmp.Or(admission.Yield(ctx), writer.Err()); err != nil {
			return err
		}
	}
}

// hasSoleBlocks reports whether each input has one block with one timestamp list, and all their cells fit one output block.
func (m *Merger) hasSoleBlocks() bool {
	sizeBytes := 0
	for _, input := range m.inputs {
		if input.loader.CountBlocks() > 0 || input.block.CountLists() > 1 || input.isWide {
			return false
		}
		sizeBytes += measureBlock(&input.block)
	}
	return sizeBytes < maxMergedBlockBytes
}

// repeatPass makes the previous source's only pass the current one, if each input has the same timestamps. That is usual
// with one source per sensor, where merging the timestamps would cost as much as the values.
func (m *Merger) repeatPass(maxRows int) bool {
	if len(m.inputs) != m.repeatableInputCount || maxRows != m.repeatableMaxRows {
		return false
	}
	for _, input := range m.inputs {
		if !slices.Equal(input.block.Timestamps, input.previousTimestamps) {
			return false
		}
	}
	for _, input := range m.inputs {
		input.rewindColumns()
	}
	return true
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
		m.firstRow = len(m.output.Timestamps)
		if m.firstRow < longBlockRows && m.maySpanLongBlock() {
			m.mergeTimestamps(horizon, min(maxRows, longBlockRows))
		} else {
			m.mergeTimestamps(horizon, maxRows)
		}
		if m.firstRow == 0 && (m.isOutputFull(maxRows) || !slices.ContainsFunc(m.inputs, (*mergeInput).hasRows)) {
			return m.writePass(writer)
		}
		if err := m.appendPass(); err != nil {
			return err
		}
	}
	if len(m.output.Timestamps) > 0 {
		m.columns.finishBlock(&m.output)
		m.columns.writeBlock(writer, &m.output)
	}
	return nil
}

func (m *Merger) isOutputFull(maxRows int) bool {
	return len(m.output.Timestamps) == maxRows || m.outputBytes >= maxMergedBlockBytes || isLongBlock(m.output.Timestamps)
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
		if len(input.rowSizes.offsets) == 0 {
			input.rowSizes.measureRows(&input.block)
		}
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
		} else if len(output) == maxRows || m.outputBytes >= maxMergedBlockBytes {
			break
		}
		offsets := input.rowSizes.offsets
		endOffset := offsets[input.nextRow] + maxMergedBlockBytes - m.outputBytes
		for end := min(len(timestamps), next+maxRows-len(output)); next < end && timestamps[next] <= limit && offsets[next] < endOffset; next++ {
			input.outputRows[next], output = uint16(len(output)), append(output, timestamps[next])
		}
		m.outputBytes += offsets[next] - offsets[input.nextRow]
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
		input.rewindColumns()
		if input.nextRow > input.startRow {
			input.mapLists(m.firstRow)
			m.pass = append(m.pass, input)
		}
	}
}

// findNextPieces sets m.pieces to those of the next field that has values in the pass, and returns their number, or 0 at the end.
func (m *Merger) findNextPieces() (field row.FieldIndex, valueCount int, err error) {
	m.pieces, m.words = m.pieces[:0], m.words[:0]
	for valueCount == 0 {
		field = math.MaxUint32
		for _, input := range m.pass {
			if input.hasMoreColumns {
				if err := input.loadMoreColumns(); err != nil {
					return 0, 0, err
				}
			}
			if input.nextColumn < len(input.block.Columns) {
				field = min(field, input.block.Columns[input.nextColumn].Field)
			}
		}
		if field == math.MaxUint32 {
			return 0, 0, nil
		}
		for _, input := range m.pass {
			index := input.nextColumn
			if index == len(input.block.Columns) || input.block.Columns[index].Field != field {
				continue
			}
			column := &input.block.Columns[index]
			rows, start, count := m.findOutputRows(input, column)
			input.nextColumn++
			if count > 0 {
				m.pieces = append(m.pieces, columnPiece{input: input, column: column, start: start, end: start + count, rows: rows})
				valueCount += count
			}
		}
	}
	return field, valueCount, nil
}

// findOutputRows returns the output rows, relative to the pass, of the values that a column of input has in the pass, the index
// of the first of them, and their number.
func (m *Merger) findOutputRows(input *mergeInput, column *segment.Column) (rows []rowWord, firstValue, count int) {
	index, presence := input.block.LocateValues(column)
	list := &input.lists[index]
	start, end := findPositions(presence.Listed, list.start, list.end)
	listed := presence.Listed[start:end]
	firstWord := len(m.words)
	switch {
	case presence.ListsPresent:
		m.positions = gatherRows(m.positions, list.outputRows, listed, list.start)
		m.words = appendRowWords(m.words, m.positions, m.firstRow)
		return m.words[firstWord:], start, len(listed)
	case len(listed) == 0:
		return list.words, list.start - start, len(list.outputRows)
	}
	m.words = append(m.words, list.words...)
	words := m.words[firstWord:]
	for _, position := range listed {
		absentRow := uint64(list.outputRows[int(position)-list.start]) - uint64(m.firstRow)
		for words[0].index < absentRow/64 {
			words = words[1:]
		}
		words[0].bits &^= 1 << (absentRow % 64)
	}
	return m.words[firstWord:], list.start - start, len(list.outputRows) - len(listed)
}

// writePass writes the values of the pass, which has all rows of the output block.
func (m *Merger) writePass(writer *segment.Writer) error {
	writer.BeginBlock(m.output.Timestamps)
	for {
		field, valueCount, err := m.findNextPieces()
		if err != nil {
			return err
		} else if valueCount == 0 {
			writer.EndBlock()
			return nil
		}
		rows, err := m.mergePieces(m.text[:0], valueCount)
		if err != nil {
			return err
		}
		m.text = m.merged.Text
		writer.WriteColumn(field, &m.merged, rows)
	}
}

// appendPass appends the values of the pass to the output block.
func (m *Merger) appendPass() error {
	for {
		field, valueCount, err := m.findNextPieces()
		if valueCount == 0 {
			return err
		}
		column := m.columns.findColumn(&m.output, field)
		isExcess := column == nil
		if isExcess {
			column = &m.columns.excess.column
			resetColumn(column, field)
		}
		rows, err := m.mergePieces(column.Values.Text, valueCount)
		if err != nil {
			return err
		}
		column.Values.Text = m.merged.Text
		appendRows(column, &m.merged, rows, m.firstRow, len(m.output.Timestamps)-m.firstRow)
		if isExcess {
			m.columns.excess.addColumn(column)
		}
	}
}

// mergePieces sets m.merged to the values of the pieces, of which newer ones overwrite older ones, and returns their rows
// relative to the pass. It appends their strings to text.
func (m *Merger) mergePieces(text []byte, valueCount int) (rows codec.Bitmap, err error) {
	m.interleaver.reset(len(m.output.Timestamps) - m.firstRow)
	for i := range m.pieces {
		m.interleaver.addRows(m.pieces[i].rows)
		if valueCount >= minPrefetchedValues {
			m.pieces[i].column.Prefetch()
		}
	}
	rows, m.merged = m.interleaver.finishRows()
	merged := &m.merged
	merged.Text = text
	if first := &m.pieces[0]; m.repeatsOneString() { // As a quality does in most blocks.
		repeated := first.column.Encoded
		repeated.Count = merged.Len()
		merged.Kinds, merged.Bits = merged.Kinds[:0], merged.Bits[:0]
		return rows, first.input.loader.DecodeValues(merged, repeated)
	}
	for i := range m.pieces {
		piece := &m.pieces[i]
		values, err := m.decodePiece(piece)
		if err != nil {
			return nil, err
		}
		bits := values.Bits[piece.start:piece.end]
		if len(values.Text) > 0 {
			bits = m.moveStrings(merged, values, piece)
		}
		m.interleaver.depositValues(piece.rows, values.Kinds[piece.start:piece.end], bits)
	}
	return rows, nil
}

func (m *Merger) repeatsOneString() bool {
	for i := range m.pieces {
		if !m.pieces[i].column.Encoded.RepeatsStringOf(m.pieces[0].column.Encoded) {
			return false
		}
	}
	return true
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

// moveStrings appends the strings in the piece's part of values to the text of owner, and returns that part's bits with the new references.
func (m *Merger) moveStrings(owner, values *codec.Column, piece *columnPiece) []uint64 {
	m.movedBits = append(m.movedBits[:0], values.Bits[piece.start:piece.end]...)
	previous, moved := uint64(0), uint64(0) // A repeated string is copied once.
	for i, kind := range values.Kinds[piece.start:piece.end] {
		if kind != row.KindString {
			continue
		}
		if m.movedBits[i] != previous {
			previous, moved = m.movedBits[i], owner.AppendText(values.Value(piece.start+i).Text)
		}
		m.movedBits[i] = moved
	}
	return m.movedBits
}
