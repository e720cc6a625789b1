package format

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxWideCells bounds the memory of a wide table, at about 60 bytes per cell.
const maxWideCells = 20_000_000

// CSVLayout describes how ReshapeCSV changes a result. The zero value changes nothing.
type CSVLayout struct {
	// Location, unless nil, gives RFC 3339 timestamps in that zone.
	Location *time.Location
	// IsWide gives one row per source and timestamp, and one column per field and function.
	IsWide bool
}

// rawReader splits this package's CSV into cells that keep their quotes and guards.
// encoding/csv would change a carriage return in a string.
type rawReader struct {
	source *bufio.Reader
	record []byte
	cells  [][]byte
}

// readRecord returns cells that are valid until the next call, or io.EOF.
func (r *rawReader) readRecord() ([][]byte, error) {
	r.record = r.record[:0]
	for quoteCount, isComplete := 0, false; !isComplete; {
		part, err := r.source.ReadSlice('\n')
		r.record = append(r.record, part...)
		if errors.Is(err, io.EOF) && len(r.record) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		quoteCount += bytes.Count(part, []byte{'"'})
		isComplete = err == nil && quoteCount%2 == 0
	}
	r.cells = r.cells[:0]
	start := 0
	isQuoted := false
	for index, character := range r.record {
		if character == '"' {
			isQuoted = !isQuoted
		} else if !isQuoted && (character == ',' || character == '\n') {
			r.cells = append(r.cells, r.record[start:index])
			start = index + 1
		}
	}
	return r.cells, nil
}

// visitRecords calls visit for each remaining record, which has cellCount cells.
func (r *rawReader) visitRecords(cellCount int, visit func(cells [][]byte) error) error {
	for {
		cells, err := r.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(cells) != cellCount:
			return fmt.Errorf("a row has %d cells, expected %d", len(cells), cellCount)
		}
		if err := visit(cells); err != nil {
			return err
		}
	}
}

// ReshapeCSV converts a CSV result with nanosecond timestamps.
func ReshapeCSV(destination io.Writer, source io.Reader, layout CSVLayout) error {
	reader := &rawReader{source: bufio.NewReaderSize(source, 64<<10)}
	cells, err := reader.readRecord()
	if err != nil {
		return fmt.Errorf("reading the result's header: %w", err)
	}
	header := make([]string, len(cells))
	for index, cell := range cells {
		header[index] = string(cell)
	}
	if !slices.Contains(header, "timestamp") {
		return fmt.Errorf("the result's header %.200q has no column timestamp", header)
	}
	output := bufio.NewWriterSize(destination, 64<<10) // Flush returns the first error of a write.
	if layout.IsWide {
		table := newWideTable(header, layout)
		if err := reader.visitRecords(len(header), table.addRecord); err != nil {
			return err
		}
		return errors.Join(table.write(output), output.Flush())
	}
	fmt.Fprintln(output, strings.Join(header, ","))
	err = reader.visitRecords(len(header), func(cells [][]byte) error {
		line := output.AvailableBuffer()
		for index, cell := range cells {
			line = append(layout.appendCell(line, header[index], cell), ',')
		}
		line[len(line)-1] = '\n'
		_, err := output.Write(line)
		return err
	})
	return errors.Join(err, output.Flush())
}

func (l CSVLayout) appendCell(dst []byte, column string, cell []byte) []byte {
	if l.Location == nil || column != "timestamp" && column != "end" {
		return append(dst, cell...)
	}
	timestamp, err := strconv.ParseInt(string(cell), 10, 64)
	if err != nil {
		return append(dst, cell...)
	}
	return l.appendTimestamp(dst, timestamp)
}

func (l CSVLayout) appendTimestamp(dst []byte, timestamp int64) []byte {
	if l.Location == nil {
		return strconv.AppendInt(dst, timestamp, 10)
	}
	moment := time.Unix(0, timestamp).In(l.Location)
	if _, offsetSeconds := moment.Zone(); offsetSeconds%60 != 0 { // RFC 3339 cannot express a local mean time.
		moment = moment.UTC()
	}
	return moment.AppendFormat(dst, time.RFC3339Nano)
}

// wideTable collects a whole result, because its series come in no particular order.
type wideTable struct {
	layout                  CSVLayout
	header                  []string
	nameIndex, timeIndex    int // nameIndex is -1 for groups of several fields.
	valueCount              int
	sourceIDs, fieldIDs     map[string]int32 // By their cells.
	rows                    []wideRow
	values, sourceCellsText []byte
	types                   []row.Type // Of each value cell of rows, or typeAbsent.
	needsTypes              bool       // InferCellType does not give the type of some cell.
}

// wideRow is one row of the result. Its value cells, each after a comma, are wideTable.values[start:end].
type wideRow struct {
	source, field int32
	timestamp     int64
	start, end    int
	firstType     int // The index in wideTable.types.
}

func newWideTable(header []string, layout CSVLayout) *wideTable {
	table := &wideTable{
		layout: layout, header: header, nameIndex: slices.Index(header, row.FieldLabel), timeIndex: slices.Index(header, "timestamp"),
		sourceIDs: map[string]int32{}, fieldIDs: map[string]int32{},
	}
	table.valueCount = len(header) - table.timeIndex - 1
	if header[len(header)-1] == "type" {
		table.valueCount--
		table.needsTypes = !slices.Contains(header, row.MeasurementLabel) // The importer recognizes the table by either column.
	}
	return table
}

func assignID(ids map[string]int32, text []byte) int32 {
	id, found := ids[string(text)]
	if !found {
		id = int32(len(ids))
		ids[string(text)] = id
	}
	return id
}

func (t *wideTable) addRecord(cells [][]byte) error {
	if len(t.rows)*t.valueCount >= maxWideCells {
		return fmt.Errorf("a wide table is limited to %d values; shorten the range, or use a longer step", maxWideCells)
	}
	timestamp, err := strconv.ParseInt(string(cells[t.timeIndex]), 10, 64)
	if err != nil {
		return err
	}
	var name []byte
	t.sourceCellsText = t.sourceCellsText[:0]
	for index, cell := range cells[:t.timeIndex] {
		if index == t.nameIndex {
			name = cell
		} else {
			t.sourceCellsText = append(append(t.sourceCellsText, cell...), ',')
		}
	}
	added := wideRow{source: assignID(t.sourceIDs, t.sourceCellsText), field: assignID(t.fieldIDs, name), timestamp: timestamp, start: len(t.values), firstType: len(t.types)}
	for index := t.timeIndex + 1; index <= t.timeIndex+t.valueCount; index++ {
		t.values = t.layout.appendCell(append(t.values, ','), t.header[index], cells[index])
		t.addType(cells, index)
	}
	added.end = len(t.values)
	t.rows = append(t.rows, added)
	return nil
}

// sortIDs returns the texts in ascending order, and the index there of each ID.
func sortIDs(ids map[string]int32) (texts []string, indexes []int32) {
	texts = slices.Sorted(maps.Keys(ids))
	indexes = make([]int32, len(texts))
	for index, text := range texts {
		indexes[ids[text]] = int32(index)
	}
	return texts, indexes
}

func (t *wideTable) write(output io.Writer) error {
	sources, sourceIndexes := sortIDs(t.sourceIDs)
	fields, fieldIndexes := sortIDs(t.fieldIDs)
	names, err := t.listColumnNames(fields)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, strings.Join(names, ","))
	slices.SortFunc(t.rows, func(first, second wideRow) int {
		return cmp.Or(cmp.Compare(sourceIndexes[first.source], sourceIndexes[second.source]), cmp.Compare(first.timestamp, second.timestamp),
			cmp.Compare(fieldIndexes[first.field], fieldIndexes[second.field]))
	})
	emptyCells := strings.Repeat(",", t.valueCount)
	absentTypes := slices.Repeat([]row.Type{typeAbsent}, t.valueCount)
	var line []byte
	var types []row.Type
	for rows := t.rows; len(rows) > 0; {
		first := rows[0]
		types = types[:0]
		line = t.layout.appendTimestamp(append(line[:0], sources[sourceIndexes[first.source]]...), first.timestamp)
		for index := range int32(len(fields)) {
			if len(rows) > 0 && rows[0].source == first.source && rows[0].timestamp == first.timestamp && fieldIndexes[rows[0].field] == index {
				line = append(line, t.values[rows[0].start:rows[0].end]...)
				types = append(types, t.types[rows[0].firstType:][:t.valueCount]...)
				rows = rows[1:]
			} else {
				line = append(line, emptyCells...)
				types = append(types, absentTypes...)
			}
		}
		if t.needsTypes {
			line = appendTypesCell(append(line, ','), types)
		}
		line = append(line, '\n')
		if _, err := output.Write(line); err != nil {
			return err
		}
	}
	return nil
}
