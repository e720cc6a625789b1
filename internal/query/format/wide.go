package format

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// maxWindowCells bounds the rows that are merged and written in one step, by their number times that of the columns.
	maxWindowCells = 16 << 10
	// entryOverheadBytes is the memory of a source or field besides its texts.
	entryOverheadBytes = 192
)

// WideBufferBytes is what the wide layout adds to Format.BufferBytes.
const WideBufferBytes = 1 << 20

// wideWriter writes one row per source and timestamp, sorted by both. A result arrives series by series, and only its end
// settles the columns and their types. So the writer spools it, and Finish merges the series of one source at a time.
type wideWriter struct {
	*output
	table      Table // Its LabelNames lack the field's.
	newEncoder func(*wideWriter) (wideEncoder, error)
	spool      chunkSpool

	sources      []*wideSource
	fields       []*wideField
	sourcesByKey map[string]*wideSource
	fieldsByName map[string]*wideField
	// needsTypes means that CSV needs its column of types.
	needsTypes bool

	// The current series.
	ordinal int
	source  *wideSource
	field   *wideField

	labelValues [][]byte
	cell        []byte
}

type wideSource struct {
	key         string
	cells       string // Its labels in CSV, each before a comma.
	sortKey     string // Its labels without quoting, separated by NUL.
	series      []spooledSeries
	cursorBytes int // The memory to merge them.
}

type wideField struct {
	name  string
	cell  string // The name in CSV.
	index int    // In wideWriter.fields, once those are sorted.
	types uint8  // A bit for each row.Type of its readings.
}

// wideEncoder writes the rows of a wide table.
type wideEncoder interface {
	// writeWindow writes one row per timestamp, with the window of each cursor. The cursors ascend by field.
	writeWindow(source *wideSource, timestamps []int64, cursors []seriesCursor) error
	finish() error
}

func newWideWriter(destination *output, table Table, newEncoder func(*wideWriter) (wideEncoder, error)) Writer {
	table.LabelNames = slices.DeleteFunc(slices.Clone(table.LabelNames), func(name string) bool { return name == row.FieldLabel })
	return &wideWriter{
		output: destination, table: table, newEncoder: newEncoder, spool: chunkSpool{hasMissingCells: len(table.Columns) > 0},
		sourcesByKey: map[string]*wideSource{}, fieldsByName: map[string]*wideField{}, labelValues: make([][]byte, len(table.LabelNames)),
		// The importer recognizes readings by either column.
		needsTypes: len(table.Columns) == 0 && !slices.Contains(table.LabelNames, row.MeasurementLabel),
	}
}

func (w *wideWriter) beginSeries(series *query.Series) error {
	growthBytes := 2 * int(unsafe.Sizeof(spooledSeries{}))
	if w.source = w.sourcesByKey[string(series.Key)]; w.source == nil {
		if err := w.table.spreadLabels(w.labelValues, &query.Series{Key: series.Key}); err != nil {
			return err
		}
		w.source = &wideSource{key: string(series.Key), cells: string(appendCSVCells(nil, w.labelValues)), sortKey: string(bytes.Join(w.labelValues, []byte{0}))}
		w.sources, w.sourcesByKey[w.source.key] = append(w.sources, w.source), w.source
		growthBytes += entryOverheadBytes + len(w.source.key) + len(w.source.cells) + len(w.source.sortKey)
	}
	if w.field = w.fieldsByName[string(series.Name)]; w.field == nil {
		w.field = &wideField{name: string(series.Name), cell: string(AppendCSVText(nil, series.Name))}
		w.fields, w.fieldsByName[w.field.name] = append(w.fields, w.field), w.field
		growthBytes += (entryOverheadBytes + 2*len(series.Name)) * (1 + len(w.table.Columns))
	}
	w.ordinal = series.Ordinal
	w.source.series = append(w.source.series, spooledSeries{field: w.field, start: w.spool.sizeBytes(), end: w.spool.sizeBytes()})
	return w.table.Resources.ReserveMemory(growthBytes)
}

func (w *wideWriter) WriteRows(series *query.Series, timestamps []int64, columns []codec.Column) error {
	if series.Ordinal != w.ordinal {
		if err := w.beginSeries(series); err != nil {
			return err
		}
	}
	for column := range columns {
		w.recordTypes(columns, column)
	}
	current := &w.source.series[len(w.source.series)-1]
	w.source.cursorBytes -= current.cursorBytes
	err := w.spool.appendRows(current, timestamps, columns)
	w.source.cursorBytes += current.cursorBytes
	return err
}

// recordTypes updates w.field.types and w.needsTypes.
func (w *wideWriter) recordTypes(columns []codec.Column, column int) {
	values := &columns[column]
	minKind, maxKind := values.FindKindRange(0, values.Len())
	w.field.types |= 1 << minKind.Type()
	for index := 0; minKind.Type() != maxKind.Type() && index < values.Len(); index++ {
		w.field.types |= 1 << values.Kinds[index].Type()
	}
	for index := 0; !w.needsTypes && index < values.Len(); index++ {
		if kind := values.Kinds[index]; !isEvidentFloat(kind, values.Bits[index]) && w.table.findWideType(column, kind) != typeAbsent {
			w.cell = w.table.appendCSVCell(w.cell[:0], columns, column, index)
			inferred := InferCellType(w.cell)
			w.needsTypes = inferred == "" || len(w.table.Columns) == 0 && inferred != typeNames[kind.Type()]
		}
	}
}

func (w *wideWriter) Finish() error {
	var encoder wideEncoder
	err := w.table.Resources.RunPaced(func() (err error) {
		slices.SortFunc(w.sources, func(first, second *wideSource) int { return strings.Compare(first.sortKey, second.sortKey) })
		slices.SortFunc(w.fields, func(first, second *wideField) int { return strings.Compare(first.cell, second.cell) })
		for index, field := range w.fields {
			field.index = index
		}
		cursorBytes := 0
		for _, source := range w.sources {
			cursorBytes = max(cursorBytes, source.cursorBytes)
		}
		if err := w.table.Resources.ReserveMemory(cursorBytes); err != nil {
			return err
		}
		encoder, err = w.newEncoder(w)
		return err
	})
	merger := sourceMerger{spool: &w.spool, sources: w.sources, columnCount: max(1, len(w.table.Columns))}
	merger.maxRows = max(1, maxWindowCells/(len(w.labelValues)+1+len(w.fields)*merger.columnCount))
	for err == nil && len(merger.sources) > 0 {
		err = w.table.Resources.RunPaced(func() error { return merger.writeWindow(encoder) })
	}
	if err != nil {
		return err
	}
	return encoder.finish()
}

func (w *wideWriter) Close() {
	w.spool.file.Close()
	w.output.Close()
}

// sourceMerger joins the series of each source by their timestamps.
type sourceMerger struct {
	spool                *chunkSpool
	sources              []*wideSource // Those that are not yet complete.
	columnCount, maxRows int
	cursors              []seriesCursor // Of sources[0], or empty before its first window.
	timestamps, merged   []int64
}

// writeWindow writes the next rows of sources[0], or removes that source if it has none.
func (m *sourceMerger) writeWindow(encoder wideEncoder) error {
	source := m.sources[0]
	if len(m.cursors) == 0 {
		slices.SortFunc(source.series, func(first, second spooledSeries) int { return cmp.Compare(first.field.index, second.field.index) })
		for _, series := range source.series {
			m.cursors = append(m.cursors, seriesCursor{spooledSeries: series, columns: make([]codec.Column, m.columnCount)})
		}
	}
	m.timestamps = m.timestamps[:0]
	limit := int64(math.MaxInt64) // Beyond it, some cursor has timestamps that it has not decoded.
	for index := range m.cursors {
		cursor := &m.cursors[index]
		if err := m.spool.advanceCursor(cursor); err != nil {
			return fmt.Errorf("reading the temporary file of a wide table: %w", err)
		}
		if cursor.start < cursor.end {
			limit = min(limit, cursor.timestamps[len(cursor.timestamps)-1])
		}
		m.addTimestamps(cursor.timestamps[cursor.windowStart:])
	}
	if m.timestamps = m.timestamps[:countUpTo(m.timestamps, limit)]; len(m.timestamps) == 0 {
		m.sources, m.cursors = m.sources[1:], nil
		return nil
	}
	for index := range m.cursors {
		cursor := &m.cursors[index]
		cursor.windowEnd += countUpTo(cursor.timestamps[cursor.windowStart:], m.timestamps[len(m.timestamps)-1])
	}
	return encoder.writeWindow(source, m.timestamps, m.cursors)
}

// addTimestamps sets m.timestamps to the first maxRows of its union with the ascending added.
func (m *sourceMerger) addTimestamps(added []int64) {
	added = added[:min(len(added), m.maxRows)]
	if len(added) <= len(m.timestamps) && slices.Equal(added, m.timestamps[:len(added)]) {
		return
	}
	known, merged := m.timestamps, m.merged[:0]
	for len(known) > 0 && len(added) > 0 && len(merged) < m.maxRows {
		next := min(known[0], added[0])
		if merged = append(merged, next); known[0] == next {
			known = known[1:]
		}
		if added[0] == next {
			added = added[1:]
		}
	}
	merged = append(append(merged, known...), added...)
	m.timestamps, m.merged = merged[:min(len(merged), m.maxRows)], m.timestamps
}

// countUpTo returns the number of the ascending timestamps that are at most limit.
func countUpTo(timestamps []int64, limit int64) int {
	count, isFound := slices.BinarySearch(timestamps, limit)
	if isFound {
		count++
	}
	return count
}
