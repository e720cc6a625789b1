package influxapi

import (
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
)

const (
	// pieceBytes is the size from which output is sent. A shorter answer that fails gets an error status.
	pieceBytes = 256 << 10
	// maxRowTextBytes bounds a row, which is buffered whole.
	maxRowTextBytes = 4 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Format chooses the form of an answer.
type Format struct {
	IsCSV bool
	// Epoch is the unit of timestamps. Zero means RFC 3339 in JSON, and nanoseconds in CSV.
	Epoch time.Duration
	// ChunkRowCount, if positive, divides JSON into one document per line, with at most that many rows.
	ChunkRowCount int
	// IsPretty puts each row of JSON on a line of its own, unless the answer is chunked.
	IsPretty bool
}

// Writer prints the results of one request.
type Writer struct {
	format     Format
	sink       format.Sink
	beforeSend func()
	buffer     []byte
	pooled     *[]byte
	location   *time.Location // Of RFC 3339 timestamps. Nil means UTC.

	// The current result.
	statementID int
	// resultOffset is where it starts in buffer, or -1 once a part of it has been sent.
	resultOffset int
	seriesCount  int

	// The current series.
	hasTime bool
	// prefix is its JSON up to the first row, or the start of each line of CSV.
	prefix   []byte
	rowCount int // In the current chunk.

	hasCSVHeader bool
	// hadCSVHeader is hasCSVHeader at the start of the current result.
	hadCSVHeader bool
}

// NewWriter returns a Writer to sink. The caller must release it.
func NewWriter(sink format.Sink, answerFormat Format) *Writer {
	pooled := bufferPool.Get().(*[]byte)
	w := &Writer{format: answerFormat, sink: sink, buffer: (*pooled)[:0], pooled: pooled}
	if !w.format.IsCSV && w.format.ChunkRowCount == 0 {
		w.buffer = append(w.buffer, `{"results":[`...)
	}
	return w
}

// Release ends the use of w.
func (w *Writer) Release() {
	if cap(w.buffer) <= 2*pieceBytes {
		*w.pooled = w.buffer
		bufferPool.Put(w.pooled)
	}
}

func (w *Writer) beginResult(statementID int) {
	w.statementID, w.resultOffset, w.seriesCount, w.location = statementID, len(w.buffer), 0, nil
	w.hadCSVHeader = w.hasCSVHeader
	if !w.format.IsCSV {
		w.openJSONResult()
	}
}

func (w *Writer) beginSeries(header *seriesHeader) error {
	w.hasTime = header.hasTime
	if w.format.IsCSV {
		w.beginCSVSeries(header)
	} else {
		w.beginJSONSeries(header)
	}
	w.seriesCount++
	return nil
}

func (w *Writer) writeRow(timestamp int64, cells []value) error {
	textBytes := 0
	for index := range cells {
		textBytes += len(cells[index].text)
	}
	if textBytes > maxRowTextBytes {
		return fmt.Errorf("%w: a row has %d bytes of strings, expected at most %d; select fewer columns", query.ErrLimit, textBytes, maxRowTextBytes)
	}
	if w.format.IsCSV {
		w.writeCSVRow(timestamp, cells)
	} else {
		w.writeJSONRow(timestamp, cells)
	}
	if len(w.buffer) < pieceBytes {
		return nil
	}
	return w.sendBuffer(false)
}

// endResult fails for a warning in CSV, which has no place for it.
func (w *Writer) endResult(warnings []string) error {
	if !w.format.IsCSV {
		w.endJSONResult(warnings)
	} else if len(warnings) > 0 {
		return newInvalidError("CSV cannot hold the warning %q; ask for JSON", warnings[0])
	}
	return nil
}

// restartResult discards the rows of the current result. It reports false if a part has been sent.
func (w *Writer) restartResult() bool {
	if w.resultOffset < 0 {
		return false
	}
	w.buffer, w.hasCSVHeader = w.buffer[:w.resultOffset], w.hadCSVHeader
	w.beginResult(w.statementID)
	return true
}

// replaceResult turns the current result into an error. It reports false if a part has been sent, or if the format has no errors.
func (w *Writer) replaceResult(failure error) bool {
	if w.format.IsCSV || !w.restartResult() {
		return false
	}
	w.buffer = appendJSONString(append(w.buffer, `,"error":`...), failure.Error())
	w.closeJSONResult()
	return true
}

func (w *Writer) finish() error {
	if !w.format.IsCSV && w.format.ChunkRowCount == 0 {
		w.buffer = append(w.buffer, "]}\n"...)
	}
	return w.sendBuffer(true)
}

func (w *Writer) sendBuffer(isLast bool) error {
	w.beforeSend()
	data := w.buffer
	w.buffer, w.resultOffset = data[:0], -1
	return w.sink(data, isLast)
}

// appendScalar appends a number or a boolean. It appends missing for null, and for a float that JSON cannot hold.
func appendScalar(dst []byte, cell *value, missing string) []byte {
	switch cell.kind {
	case kindFloat:
		if number := math.Float64frombits(cell.bits); number-number == 0 {
			return format.AppendShortFloat(dst, number)
		}
	case kindInteger:
		return strconv.AppendInt(dst, int64(cell.bits), 10)
	case kindUnsigned:
		return strconv.AppendUint(dst, cell.bits, 10)
	case kindBoolean:
		return strconv.AppendBool(dst, cell.bits != 0)
	}
	return append(dst, missing...)
}
