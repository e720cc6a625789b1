package format

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxWideColumns bounds the columns of Arrow and Parquet, whose every batch describes all of them.
const maxWideColumns = 10_000

// wideCSVEncoder writes one column per field and function, whatever the types of its cells.
type wideCSVEncoder struct {
	*wideWriter
	types     []row.Type // Of the cells of a row.
	positions []int      // The next row of each cursor.
}

func newWideCSVEncoder(w *wideWriter) (wideEncoder, error) {
	var valueNames []string
	for _, field := range w.fields {
		for _, function := range w.table.listWideFunctions() {
			valueNames = append(valueNames, nameValueColumn(field.name, function, false))
		}
	}
	names, err := w.table.nameWideLabels(valueNames)
	if err != nil {
		return nil, err
	}
	if names = append(append(names, w.table.namePositionColumn()), valueNames...); w.needsTypes {
		names = append(names, WideTypesColumn)
	}
	for _, name := range names {
		w.buffer = append(AppendCSVText(w.buffer, []byte(name)), ',')
	}
	w.buffer[len(w.buffer)-1] = '\n'
	return &wideCSVEncoder{wideWriter: w}, nil
}

func (e *wideCSVEncoder) writeWindow(source *wideSource, timestamps []int64, cursors []seriesCursor) error {
	e.positions = e.positions[:0]
	for index := range cursors {
		e.positions = append(e.positions, cursors[index].windowStart)
	}
	columnCount := max(1, len(e.table.Columns))
	for _, timestamp := range timestamps {
		line := e.table.appendPosition(append(e.buffer, source.cells...), timestamp)
		e.types = e.types[:0]
		for index := range cursors {
			cursor, position := &cursors[index], e.positions[index]
			if position == cursor.windowEnd || cursor.timestamps[position] != timestamp {
				continue
			}
			e.positions[index]++
			line = e.appendEmptyCells(line, cursor.field.index*columnCount)
			for column := range cursor.columns {
				start := len(line) + 1
				line = e.table.appendCSVCell(append(line, ','), cursor.columns, column, position)
				valueType := e.table.findWideType(column, cursor.columns[column].Kinds[position])
				// An aggregate is a float wherever its cell reads as one, as in a table without types.
				if e.needsTypes && len(e.table.Columns) > 0 && valueType != typeAbsent && InferCellType(line[start:]) == typeNames[row.TypeFloat] {
					valueType = row.TypeFloat
				}
				e.types = append(e.types, valueType)
			}
		}
		if line = e.appendEmptyCells(line, len(e.fields)*columnCount); e.needsTypes {
			line = appendTypesCell(append(line, ','), e.types)
		}
		e.buffer = append(line, '\n') //nolint:gocritic // line extends e.buffer.
		if err := e.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// appendEmptyCells extends the row to valueCount values.
func (e *wideCSVEncoder) appendEmptyCells(line []byte, valueCount int) []byte {
	for len(e.types) < valueCount {
		line, e.types = append(line, ','), append(e.types, typeAbsent)
	}
	return line
}

func (e *wideCSVEncoder) finish() error { return e.output.Finish() }

// wideBatchEncoder writes one column per field and function or, for readings, per field and type.
type wideBatchEncoder struct {
	*batcher
	targets []typeColumns // By field, and then by function.
	source  *wideSource   // It has batcher.labelValues.
}

func (f *batchFormat) newWideEncoder(w *wideWriter) (wideEncoder, error) {
	e := &wideBatchEncoder{}
	var values []columnSchema
	var valueNames []string
	addColumn := func(name string, valueType cellType) (index int) {
		values, valueNames = append(values, columnSchema{name: name, cellType: valueType}), append(valueNames, name)
		return len(w.labelValues) + len(values)
	}
	for _, field := range w.fields {
		for _, column := range w.table.Columns {
			e.targets = append(e.targets, selectColumn(addColumn(nameValueColumn(field.name, column.Name, true), cellTypesByColumnType[column.Type])))
		}
		if len(w.table.Columns) > 0 {
			continue
		}
		var targets typeColumns
		for valueType, typeName := range typeNames {
			if field.types == 1<<valueType {
				targets[valueType] = addColumn(nameValueColumn(field.name, readingsFunction, true), cellType(valueType))
			} else if field.types&(1<<valueType) != 0 {
				targets[valueType] = addColumn(typeName+":"+field.name, cellType(valueType))
			}
		}
		e.targets = append(e.targets, targets)
	}
	if len(values) > maxWideColumns {
		return nil, fmt.Errorf("%w: %d value columns exceed the limit of %d; select fewer sensors, or use layout=long", query.ErrLimit, len(values), maxWideColumns)
	}
	labelColumns, err := w.table.nameWideLabels(valueNames)
	if err == nil {
		e.batcher = f.newBatcher(w.output, &w.table, labelColumns, values)
	}
	return e, err
}

func (e *wideBatchEncoder) writeWindow(source *wideSource, timestamps []int64, cursors []seriesCursor) error {
	if source != e.source {
		if err := e.table.spreadLabels(e.labelValues, &query.Series{Key: []byte(source.key)}); err != nil {
			return err
		}
		e.source = source
	}
	firstRow := e.addRows(timestamps)
	for index := range cursors {
		cursor := &cursors[index]
		targets := e.targets[cursor.field.index*len(cursor.columns):]
		for start, rowIndex := cursor.windowStart, 0; start < cursor.windowEnd; {
			for timestamps[rowIndex] != cursor.timestamps[start] {
				rowIndex++
			}
			count := 1 // Of the consecutive rows in which the series has a value.
			if cursor.windowEnd-start == len(timestamps)-rowIndex {
				count = cursor.windowEnd - start
			}
			for start+count < cursor.windowEnd && timestamps[rowIndex+count] == cursor.timestamps[start+count] {
				count++
			}
			for column := range cursor.columns {
				e.addCells(&targets[column], firstRow+rowIndex, &cursor.columns[column], start, start+count)
			}
			start, rowIndex = start+count, rowIndex+count
		}
	}
	return e.flushIfFull()
}

func (e *wideBatchEncoder) finish() error { return e.encoder.finish(e.batch) }
