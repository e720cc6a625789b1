package influxapi

import (
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/format"
)

func appendCSVText(dst []byte, text string) []byte { return format.AppendCSVText(dst, []byte(text)) }

// beginCSVSeries writes a header before the first series of each result, and an empty line between results.
func (w *Writer) beginCSVSeries(header *seriesHeader) {
	if w.seriesCount == 0 {
		if w.hasCSVHeader {
			w.buffer = append(w.buffer, '\n')
		}
		w.hasCSVHeader = true
		w.buffer = append(w.buffer, "name,tags"...)
		for _, name := range header.columns {
			w.buffer = appendCSVText(append(w.buffer, ','), name)
		}
		w.buffer = append(w.buffer, '\n')
	}
	var tags []string
	for index, key := range header.tagKeys {
		if header.tagValues[index] != "" {
			tags = append(tags, keyEscaper.Replace(key)+"="+keyEscaper.Replace(header.tagValues[index]))
		}
	}
	w.prefix = appendCSVText(append(appendCSVText(w.prefix[:0], header.name), ','), strings.Join(tags, ","))
}

func (w *Writer) writeCSVRow(timestamp int64, cells []value) {
	w.buffer = append(w.buffer, w.prefix...)
	if w.hasTime {
		w.buffer = strconv.AppendInt(append(w.buffer, ','), timestamp/max(1, int64(w.format.Epoch)), 10)
	}
	for index := range cells {
		if cell := &cells[index]; cell.kind == kindString {
			w.buffer = appendCSVText(append(w.buffer, ','), cell.text)
		} else {
			w.buffer = appendScalar(append(w.buffer, ','), cell, "")
		}
	}
	w.buffer = append(w.buffer, '\n')
}
