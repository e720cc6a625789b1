package influxapi

import (
	"cmp"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/format"
)

func appendJSONString(dst []byte, text string) []byte {
	return format.AppendJSONString(dst, []byte(text))
}

// appendSeparator appends a comma before each element of a list but the first.
func appendSeparator(dst []byte, index int) []byte {
	if index > 0 {
		return append(dst, ',')
	}
	return dst
}

func (w *Writer) openJSONResult() {
	if w.format.ChunkRowCount > 0 {
		w.buffer = append(w.buffer, `{"results":[`...)
	} else {
		w.buffer = appendSeparator(w.buffer, w.statementID)
	}
	w.buffer = strconv.AppendInt(append(w.buffer, `{"statement_id":`...), int64(w.statementID), 10)
}

func (w *Writer) closeJSONResult() {
	w.buffer = append(w.buffer, '}')
	if w.format.ChunkRowCount > 0 {
		w.buffer = append(w.buffer, "]}\n"...)
	}
}

// breakChunk ends a chunk that others follow, and opens the next up to its list of series.
func (w *Writer) breakChunk(isSeriesPartial bool) {
	w.buffer = append(w.buffer, ']')
	if isSeriesPartial {
		w.buffer = append(w.buffer, `,"partial":true`...)
	}
	w.buffer = append(w.buffer, `}],"partial":true`...)
	w.closeJSONResult()
	w.openJSONResult()
	w.buffer = append(w.buffer, `,"series":[`...)
}

func (w *Writer) beginJSONSeries(header *seriesHeader) {
	switch {
	case w.seriesCount == 0:
		w.buffer = append(w.buffer, `,"series":[`...)
	case w.format.ChunkRowCount > 0:
		w.breakChunk(false)
	default:
		w.buffer = append(w.buffer, "]},"...)
	}
	prefix := w.prefix[:0]
	prefix = append(prefix, '{')
	if header.name != "" {
		prefix = append(appendJSONString(append(prefix, `"name":`...), header.name), ',')
	}
	if len(header.tagKeys) > 0 {
		prefix = append(prefix, `"tags":{`...)
		for index, key := range header.tagKeys {
			prefix = appendJSONString(append(appendJSONString(appendSeparator(prefix, index), key), ':'), header.tagValues[index])
		}
		prefix = append(prefix, "},"...)
	}
	prefix = append(prefix, `"columns":[`...)
	for index, name := range header.columns {
		prefix = appendJSONString(appendSeparator(prefix, index), name)
	}
	prefix = append(prefix, `],"values":[`...)
	w.prefix, w.buffer, w.rowCount = prefix, append(w.buffer, prefix...), 0
}

func (w *Writer) writeJSONRow(timestamp int64, cells []value) {
	if w.rowCount > 0 && w.rowCount == w.format.ChunkRowCount {
		w.breakChunk(true)
		w.buffer, w.rowCount = append(w.buffer, w.prefix...), 0
	}
	buffer := appendSeparator(w.buffer, w.rowCount)
	w.rowCount++
	if w.format.IsPretty && w.format.ChunkRowCount == 0 {
		buffer = append(buffer, "\n    "...)
	}
	buffer = append(buffer, '[')
	if w.hasTime && w.format.Epoch > 0 {
		buffer = append(strconv.AppendInt(buffer, timestamp/int64(w.format.Epoch), 10), ',')
	} else if w.hasTime {
		buffer = append(time.Unix(0, timestamp).In(cmp.Or(w.location, time.UTC)).AppendFormat(append(buffer, '"'), time.RFC3339Nano), `",`...)
	}
	for index := range cells {
		if cell := &cells[index]; cell.kind == kindString {
			buffer = append(appendJSONString(buffer, cell.text), ',')
		} else {
			buffer = append(appendScalar(buffer, cell, "null"), ',')
		}
	}
	buffer[len(buffer)-1] = ']'
	w.buffer = buffer
}

func (w *Writer) endJSONResult(warnings []string) {
	if w.seriesCount > 0 {
		w.buffer = append(w.buffer, "]}]"...)
	}
	if len(warnings) > 0 {
		w.buffer = append(w.buffer, `,"messages":[`...)
		for index, text := range warnings {
			w.buffer = append(appendJSONString(append(appendSeparator(w.buffer, index), `{"level":"warning","text":`...), text), '}')
		}
		w.buffer = append(w.buffer, ']')
	}
	w.closeJSONResult()
}
