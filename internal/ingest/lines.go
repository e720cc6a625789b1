package ingest

import (
	"bytes"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// lineParser converts line protocol to the rows of a batch. A line whose source and
// field names are cached becomes a numbered row in parseCachedLine. Any other line,
// and so every invalid one, goes through parseNamedLine.
type lineParser struct {
	batch     *batch
	text      paddedText
	namespace namespace
	precision time.Duration
	// defaultTimestamp is for lines without one. A batch with an ID has none.
	defaultTimestamp int64

	line            int // The 1-based number of the current line.
	stringLineCount int // The number of newlines in the strings of the current line.

	lookaheads   [lookaheadLines]lookahead
	touched      row.FieldIndex // Keeps the compiler from removing the loads of lookUpSources.
	scan         fieldScan
	previousHash sourceHash

	tags         []tag
	unescaped    []byte
	stringBuffer []byte
	key          []byte
	values       []byte
}

var byteOrderMark = []byte("\xef\xbb\xbf")

// lookahead is the result of the cache lookup for a line that is yet to be parsed.
type lookahead struct {
	start, prefixEnd int
	hash             sourceHash
	source           cachedSource
}

// The limits on one round of lookups.
const (
	lookaheadLines = 64
	lookaheadBytes = 64 << 10
)

// parseLines adds every line of text to the batch, as a row or as a rejection.
func (p *lineParser) parseLines(text paddedText) error {
	p.text, p.line = text, 1
	defer p.dropReferences()
	var upcoming []lookahead
	position := len(text) - len(bytes.TrimPrefix(text, byteOrderMark))
	for position < len(text) {
		if err := p.batch.checkProgress(position); err != nil {
			return err
		}
		for len(upcoming) > 0 && upcoming[0].start < position { // Those were in a string.
			upcoming = upcoming[1:]
		}
		if len(upcoming) == 0 {
			upcoming = p.lookUpSources(position)
		}
		p.stringLineCount = 0
		position = p.parseLine(&upcoming[0]) + 1
		p.line += 1 + p.stringLineCount
		upcoming = upcoming[1:]
	}
	return nil
}

func (p *lineParser) dropReferences() {
	p.text, p.scan = nil, fieldScan{}
	clear(p.lookaheads[:])
}

// lookUpSources looks up the text after position and after the next newlines. Each
// lookup takes up to four dependent cache misses. Doing one step for many lines at a
// time lets the processor overlap them.
func (p *lineParser) lookUpSources(position int) []lookahead {
	text, cache := p.text, p.batch.cache
	count := 0
	for limit := min(position+lookaheadBytes, len(text)); count < lookaheadLines && position < limit; count++ {
		next := &p.lookaheads[count]
		next.start = text.skipSpaces(position)
		next.prefixEnd = text.findPrefixEnd(next.start)
		next.hash = p.namespace.hashSource(text[next.start:next.prefixEnd])
		position = text.findNewline(next.prefixEnd) + 1
	}
	upcoming := p.lookaheads[:count]
	for index := range upcoming {
		cache.touchEntry(upcoming[index].hash)
	}
	for index := range upcoming {
		upcoming[index].source = p.batch.findSource(upcoming[index].hash)
	}
	for index := range upcoming {
		if known := upcoming[index].source.layout; known != nil {
			p.touched += known.indexes[0] + known.indexes[len(known.indexes)/2] + known.indexes[len(known.indexes)-1]
		}
	}
	return upcoming
}

// parseLine handles one line, and returns the position of its final newline.
func (p *lineParser) parseLine(current *lookahead) int {
	text, start := p.text, current.start
	if current.source.layout != nil && text.byteAt(current.prefixEnd) == ' ' {
		if newline, ok := p.parseCachedLine(current); ok {
			return newline
		}
		p.stringLineCount = 0
	}
	if text.byteAt(start) == '#' {
		return text.findNewline(start)
	}
	if newline, isBlank := text.findLineEnd(start); isBlank {
		return newline
	}
	newline, problem := p.parseNamedLine(start, current.hash)
	if problem.cause != causeNone {
		newline = text.skipInvalidLine(start)
		p.stringLineCount = bytes.Count(text[start:newline], []byte{'\n'})
		p.batch.rejectLine(p.line, problem, text[start:newline])
	}
	return newline
}

// parseCachedLine appends a numbered row. It adds nothing to the batch and reports
// false if a field name is not cached or the line is invalid.
func (p *lineParser) parseCachedLine(current *lookahead) (newline int, ok bool) {
	scan, rows, known := &p.scan, p.batch.rows, current.source.layout
	// The previous line predicts the first field, for gateways that send one per line.
	if current.hash != p.previousHash || scan.slot >= len(known.indexes) {
		p.previousHash, scan.slot = current.hash, 0
	}
	scan.text, scan.position = p.text, p.text.skipSpaces(current.prefixEnd)
	scan.output = slices.Grow(rows, row.HeaderBytes)[:len(rows)+row.HeaderBytes]
	scan.dictionary, scan.indexes = known.dictionary, known.indexes
	scan.nextField, scan.fieldCount = 0, 0
	for !scan.scanCommonFields() {
		if !p.scanAnyField() || scan.fieldCount > MaxLineFields {
			return 0, false
		}
		if p.text.byteAt(scan.position) != ',' {
			break
		}
		scan.position++
	}
	if scan.fieldCount > MaxLineFields {
		return 0, false
	}
	timestamp, newline, problem := p.parseLineEnd(scan.position)
	if problem.cause != causeNone {
		return 0, false
	}
	row.PutHeader(scan.output[len(rows):], current.source.id, timestamp)
	p.batch.addRow(scan.output, current.source.shard, p.line, scan.fieldCount)
	return newline, true
}

// fieldScan is the state of parsing the fields of a line with a cached source.
type fieldScan struct {
	text       paddedText
	position   int // The start of the next field; after the last one, the end of its value.
	output     []byte
	dictionary *dictionary
	indexes    []row.FieldIndex
	slot       int            // The slot of dictionary that the next field is expected to have.
	nextField  row.FieldIndex // The field index that needs no jump.
	fieldCount int
}

// scanAnyField consumes one field with any cached name and any valid value.
func (p *lineParser) scanAnyField() (ok bool) {
	scan := &p.scan
	slot := scan.slot
	if slot >= len(scan.indexes) || !bytes.HasPrefix(p.text[scan.position:], scan.dictionary.name(slot)) {
		if slot = scan.dictionary.findSlot(p.text, scan.position); slot < 0 {
			return false
		}
	}
	field := scan.indexes[slot]
	if field != scan.nextField {
		scan.output = row.AppendNumber(scan.output, row.KindJump, uint64(field))
	}
	scan.slot, scan.nextField = slot+1, field+1
	scan.fieldCount++
	var err error
	scan.output, scan.position, err = p.appendValue(scan.output, scan.position+int(scan.dictionary.slots[slot].length))
	return err == nil
}

// appendValue appends the encoding of the value at position, whatever its type.
func (p *lineParser) appendValue(output []byte, position int) (extended []byte, end int, err error) {
	if p.text.byteAt(position) == '"' {
		return p.appendString(output, position+1)
	}
	kind, payload, end, err := p.text.parseScalar(position)
	return row.AppendNumber(output, kind, payload), end, err
}

// parseLineEnd parses what follows the last field value: spaces, a timestamp and a line terminator.
func (p *lineParser) parseLineEnd(valueEnd int) (timestamp int64, newline int, problem lineProblem) {
	text := p.text
	position := text.skipSpaces(valueEnd)
	if newline, ok := text.findLineEnd(position); ok {
		if p.batch.hasID {
			return 0, 0, lineProblem{cause: causeMissingTimestamp, err: errMissingTimestamp}
		}
		return p.defaultTimestamp, newline, p.batch.checkTimestamp(p.defaultTimestamp)
	}
	if position == valueEnd {
		return 0, 0, lineProblem{cause: causeSyntax, err: errAfterValue}
	}
	timestamp, end, err := text.parseTimestamp(position, p.precision)
	newline, ok := text.findLineEnd(text.skipSpaces(end))
	if err == nil && !ok {
		err = errTimestampSyntax
	}
	if err != nil {
		return 0, 0, lineProblem{cause: causeTimestamp, err: err}
	}
	return timestamp, newline, p.batch.checkTimestamp(timestamp)
}
