package format

import (
	"bytes"
	"math"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// ChangesContentType is that of the output of a ChangePrinter.
const ChangesContentType = "application/x-ndjson"

// changePieceBytes is the size from which a ChangePrinter passes on its text. A page can grow fiftyfold.
const changePieceBytes = 128 << 10

// eventTypeNames is indexed by changepage.EventType.
var eventTypeNames = []string{"readings", "deletion", "changed", "floor", "cursor", "error", "expiry"}

// ChangeWriter converts the pages of the change feed to a format.
type ChangeWriter interface {
	WritePage(page []byte) error
	Finish() error
}

// ChangePrinter prints the pages of the change feed as one JSON object per line.
type ChangePrinter struct {
	table   Table
	write   func(lines []byte) error
	decoder changepage.Decoder
	text    []byte
	labels  labelText
	// key and keyText are the last source and its labels.
	key, keyText []byte
}

// NewChangePrinter returns a printer of timestamps in units of precision nanoseconds. write receives whole lines.
func NewChangePrinter(precision int64, write func(lines []byte) error) *ChangePrinter {
	return &ChangePrinter{table: Table{Precision: precision}, write: write}
}

// Finish does nothing, since lines need no end marker.
func (p *ChangePrinter) Finish() error { return nil }

// WritePage writes all events of page.
func (p *ChangePrinter) WritePage(page []byte) error {
	if err := p.decoder.VisitEvents(page, p.printEvent); err != nil {
		return err
	}
	return p.flushText()
}

func (p *ChangePrinter) flushText() error {
	text := p.text
	if p.text = text[:0]; len(text) == 0 {
		return nil
	}
	return p.write(text)
}

func (p *ChangePrinter) printEvent(event *changepage.Event) error {
	text := append(append(append(p.text, `{"type":"`...), eventTypeNames[event.Type]...), '"')
	switch event.Type {
	case changepage.EventReadings:
		text = append(p.appendTimestamps(p.appendSeries(text, event), event.Timestamps), `,"values":[`...)
		for index := range event.Values {
			text = append(appendJSONValue(text, &event.Values[index]), ',')
		}
		text = append(bytes.TrimSuffix(text, []byte{','}), ']')
	case changepage.EventChanged:
		text = p.appendTimestamps(p.appendSeries(text, event), event.Timestamps)
	case changepage.EventDeletion:
		text = p.appendBound(append(p.appendSeries(text, event), `,"start":`...), event.Times.Min)
		text = p.appendBound(append(text, `,"end":`...), min(event.Times.Max, math.MaxInt64-1)+1)
	case changepage.EventExpiry:
		text = p.appendBound(append(p.appendSeries(text, event), `,"end":`...), event.ReadingsFloor)
	case changepage.EventFloors:
		text = p.appendBound(append(text, `,"readings":`...), event.ReadingsFloor)
		text = p.appendBound(append(text, `,"rollups":`...), event.RollupsFloor)
		if len(event.Keep) > 0 {
			text = appendSelectorList(append(p.appendBound(append(text, `,"other_readings":`...), event.OtherReadingsFloor), `,"keep":`...), event.Keep)
		}
	case changepage.EventCursor:
		text = AppendJSONString(append(text, `,"cursor":`...), event.Text)
	case changepage.EventError:
		text = AppendJSONString(append(text, `,"message":`...), event.Text)
	}
	text = append(text, "}\n"...)
	if p.text = text; len(text) >= changePieceBytes {
		return p.flushText()
	}
	return nil
}

func (p *ChangePrinter) appendSeries(dst []byte, event *changepage.Event) []byte {
	if !bytes.Equal(p.key, event.Key) {
		p.key, p.keyText = append(p.key[:0], event.Key...), p.labels.printKey(event.Key)
	}
	dst = append(dst, `,"labels":{"`+row.FieldLabel+`":`...)
	return append(append(AppendJSONString(dst, event.Name), p.keyText...), '}')
}

func (p *ChangePrinter) appendTimestamps(dst []byte, timestamps []int64) []byte {
	dst = append(dst, `,"timestamps":[`...)
	for index, timestamp := range timestamps {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = appendTimestamp(dst, p.table.scaleTimestamp(timestamp))
	}
	return append(dst, ']')
}

// appendBound prints an unbounded side as the least or the greatest int64 in every precision.
func (p *ChangePrinter) appendBound(dst []byte, timestamp int64) []byte {
	if timestamp != math.MinInt64 && timestamp != math.MaxInt64 {
		timestamp = p.table.scaleBound(timestamp)
	}
	return strconv.AppendInt(dst, timestamp, 10)
}

// scaleBound is scaleTimestamp for an edge of a range. It rounds up, so that a multiple of the precision stays on its side.
func (t *Table) scaleBound(timestamp int64) int64 {
	scaled := timestamp / t.Precision
	if timestamp%t.Precision > 0 {
		scaled++
	}
	return scaled
}

func appendJSONValue(dst []byte, value *row.Value) []byte {
	if value.Kind == row.KindString {
		return AppendJSONString(dst, value.Text)
	}
	return appendJSONCell(dst, value.Kind, value.Bits, nil, 0)
}

// appendSelectorList appends a JSON array of selectors, which must not be empty.
func appendSelectorList(text []byte, selectors []string) []byte {
	text = append(text, '[')
	for _, selector := range selectors {
		text = append(AppendJSONString(text, []byte(selector)), ',')
	}
	return append(text[:len(text)-1], ']')
}
