package ingest

import (
	"bytes"
	"slices"
	"time"
	"unsafe"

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
	scan         fieldScan
	previousHash sourceHash
	// previousEnd is the text from the last value to the newline of an earlier valid line, whose timestamp is previousTimestamp.
	previousEnd       string
	previousTimestamp int64

	tags         []tag
	unescaped    []byte
	stringBuffer []byte
	key          []byte
	values       []byte
}

var byteOrderMark = []byte("\xef\xbb\xbf")

// lookahead is a line that is yet to be parsed. batch.lookup has its source, at the same index.
type lookahead struct{ start, prefixEnd int }

// lookaheadBytes limits one round of lookups, so that its text is still cached when it is parsed.
const lookaheadBytes = 64 << 10

// wideLineBytes is the mean line size from which sources tend to have layouts of their own, which are not in the CPU cache.
const wideLineBytes = 256

// parseLines adds every line of text to the batch, as a row or as a rejection.
func (p *lineParser) parseLines(text paddedText) error {
	p.text, p.line = text, 1
	defer p.dropReferences()
	position := len(text) - len(bytes.TrimPrefix(text, byteOrderMark))
	for position < len(text) {
		for index := range p.lookUpSources(position) {
			if p.lookaheads[index].start < position { // It was in a string.
				continue
			}
			if err := p.batch.checkProgress(position); err != nil {
				return err
			}
			p.stringLineCount = 0
			position = p.parseLine(index) + 1
			p.line += 1 + p.stringLineCount
		}
	}
	return nil
}

func (p *lineParser) dropReferences() {
	p.text, p.scan, p.previousEnd = nil, fieldScan{}, ""
}

// lookUpSources looks up the text after position and after the next newlines.
func (p *lineParser) lookUpSources(position int) (count int) {
	text, lookup := p.text, &p.batch.lookup
	start := position
	for limit := min(position+lookaheadBytes, len(text)); count < lookaheadLines && position < limit; count++ {
		next := &p.lookaheads[count]
		next.start = text.skipSpaces(position)
		next.prefixEnd = text.findPrefixEnd(next.start)
		lookup.hashes[count] = p.namespace.hashSource(text[next.start:next.prefixEnd])
		position = text.findNewline(next.prefixEnd) + 1
	}
	p.batch.findSources(count)
	if position-start > count*wideLineBytes {
		for index := range count {
			if known := lookup.sources[index].layout; known != nil {
				prefetchLines(unsafe.Pointer(unsafe.SliceData(known.indexes)))
			}
		}
	}
	return count
}

// parseLine handles the line of a lookahead, and returns the position of its final newline.
func (p *lineParser) parseLine(index int) int {
	text, start, prefixEnd := p.text, p.lookaheads[index].start, p.lookaheads[index].prefixEnd
	hash, source := p.batch.lookup.hashes[index], &p.batch.lookup.sources[index]
	if source.layout != nil && text.byteAt(prefixEnd) == ' ' {
		if newline, ok := p.parseCachedLine(&p.lookaheads[index], hash, source); ok {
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
	newline, problem := p.parseNamedLine(start, hash)
	if problem.cause != causeNone {
		newline = text.skipInvalidLine(start)
		p.stringLineCount = bytes.Count(text[start:newline], []byte{'\n'})
		p.batch.rejectLine(p.line, problem, text[start:newline])
	}
	return newline
}

// parseCachedLine appends a numbered row. It adds nothing to the batch and reports
// false if a field name is not cached or the line is invalid.
func (p *lineParser) parseCachedLine(current *lookahead, hash sourceHash, source *cachedSource) (newline int, ok bool) {
	scan, rows, known := &p.scan, p.batch.rows, source.layout
	// The previous line predicts the first field, for gateways that send one per line.
	if hash != p.previousHash || scan.slot >= len(known.indexes) {
		p.previousHash, scan.slot = hash, 0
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
	row.PutHeader(scan.output[len(rows):], source.id, timestamp)
	p.batch.addRow(scan.output, source.destinationIndex, p.line, scan.fieldCount)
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
		slot = scan.dictionary.findSlot(p.text, scan.position)
		if slot < 0 {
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
	if size := len(p.previousEnd); size > 0 && text.stringAt(valueEnd, size) == p.previousEnd {
		return p.previousTimestamp, valueEnd + size - 1, lineProblem{}
	}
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
	problem = p.batch.checkTimestamp(timestamp)
	if size := newline + 1 - valueEnd; problem.cause == causeNone && size <= paddingBytes {
		p.previousEnd, p.previousTimestamp = text.stringAt(valueEnd, size), timestamp
	}
	return timestamp, newline, problem
}
