package ingest

import (
	"bytes"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// lineParser converts line protocol to the rows of a batch. A line whose source and
// field names are cached becomes a numbered row in parseCachedLine. Any other line,
// and so every invalid one, goes through parseNamedLine.
type lineParser struct {
	request   *requestState
	text      paddedText
	namespace namespace
	precision time.Duration
	// defaultTimestamp is for lines without one. A batch with an ID has none.
	defaultTimestamp int64

	line            int // The 1-based number of the current line.
	stringLineCount int // The number of newlines in the strings of the current line.

	mayPrefetch bool // It is cleared by prefetchSources.

	lookaheads   [lookaheadLines]lookahead
	scan         fieldScan
	previousHash uint64 // Half of the previous line's sourceHash.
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

// lookahead is a line that is yet to be parsed. requestState.lookup has its source, at the same index.
type lookahead struct{ start, prefixEnd int }

// lookaheadBytes limits one round of lookups, so that its text is still cached when it is parsed.
const lookaheadBytes = 64 << 10

// parseLines adds every line of text to the request, as a row or as a rejection.
func (p *lineParser) parseLines(text paddedText) error {
	p.text = text
	p.scan.text = text
	p.line = 1 + p.request.precedingLineCount
	p.mayPrefetch = p.request.mayPrefetchSources()
	defer p.dropReferences()
	position := len(text) - len(bytes.TrimPrefix(text, byteOrderMark))
	for position < len(text) {
		count := p.lookUpSources(position)
		if p.needsPrefetch(count) {
			if err := p.prefetchSources(position); err != nil {
				return err
			}
			count = p.lookUpSources(position)
		}
		for index := range count {
			if p.lookaheads[index].start < position { // It was in a string.
				continue
			}
			if err := p.request.checkProgress(position); err != nil {
				return err
			}
			p.stringLineCount = 0
			newline, isCached := p.parseCachedLine(index)
			if !isCached {
				newline = p.parseUncachedLine(index)
			}
			position = newline + 1
			p.line += 1 + p.stringLineCount
		}
	}
	return nil
}

func (p *lineParser) dropReferences() {
	p.text = nil
	p.scan = fieldScan{}
	p.previousEnd = ""
}

// lookUpSources looks up the text after position and after the next newlines.
func (p *lineParser) lookUpSources(position int) (count int) {
	text := p.text
	lookup := &p.request.lookup
	count, _ = text.findLines(&p.lookaheads, position, min(position+lookaheadBytes, len(text)))
	var previousPrefix []byte
	for index, next := range p.lookaheads[:count] {
		prefix := text[next.start:next.prefixEnd]
		if index > 0 && len(prefix) == len(previousPrefix) && p.request.fragmentCount > 0 && bytes.Equal(prefix, previousPrefix) {
			lookup.hashes[index] = lookup.hashes[index-1]
			continue
		}
		lookup.hashes[index] = p.namespace.hashSource(prefix)
		previousPrefix = prefix
	}
	p.request.findSources(count)
	prefetchLayouts(lookup.sources[:count])
	return count
}

// parseUncachedLine handles the line of a lookahead, and returns the position of its final newline.
func (p *lineParser) parseUncachedLine(index int) int {
	text := p.text
	start := p.lookaheads[index].start
	hash := p.request.lookup.hashes[index]
	p.stringLineCount = 0
	if newline, isIgnored := text.skipIgnoredLine(start); isIgnored {
		return newline
	}
	newline, problem := p.parseNamedLine(start, hash)
	if problem.cause != causeNone {
		if problem.cause != causeScope {
			newline = text.skipInvalidLine(start)
		}
		p.stringLineCount = bytes.Count(text[start:newline], []byte{'\n'})
		p.request.rejectLine(p.line, problem, text[start:newline])
	}
	return newline
}

// skipIgnoredLine returns the position of the final newline if the line at start is a comment or blank.
func (t paddedText) skipIgnoredLine(start int) (newline int, isIgnored bool) {
	if t.byteAt(start) == '#' {
		return t.findNewline(start), true
	}
	return t.findLineEnd(start)
}

// parseCachedLine appends a numbered row. It adds nothing to the request and reports
// false if the source or a field name is not cached, or the line is invalid.
func (p *lineParser) parseCachedLine(index int) (newline int, ok bool) {
	source := &p.request.lookup.sources[index]
	known := source.layout
	prefixEnd := p.lookaheads[index].prefixEnd
	if known == nil || p.text.byteAt(prefixEnd) != ' ' {
		return 0, false
	}
	scan := &p.scan
	rows := p.request.rows
	// The previous line predicts the first field, for gateways that send one per line.
	hash := p.request.lookup.hashes[index].Lo
	if hash != p.previousHash || scan.slot >= len(known.indexes) {
		p.previousHash = hash
		scan.slot = 0
	}
	scan.position = p.text.skipSpaces(prefixEnd + 1)
	scan.output = slices.Grow(rows, row.HeaderBytes)[:len(rows)+row.HeaderBytes]
	scan.layout = known
	scan.nextField = 0
	scan.fieldCount = 0
	scan.sourceHash = source.hash
	scan.checksum = 0
	for !scan.scanCommonFields() {
		isValid := p.scanAnyField()
		if !isValid || scan.fieldCount > MaxLineFields {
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
	if problem != nil || newline-p.lookaheads[index].start > MaxLineBytes {
		return 0, false
	}
	if scan.fieldCount <= maxFragmentFields && 2*scan.fieldCount <= len(known.indexes) {
		p.request.fragmentCount++
	}
	row.PutHeader(scan.output[len(rows):], source.id, timestamp)
	p.request.addNumberedRow(scan.output, source.destinationIndex, scan.checksum, p.line, scan.fieldCount)
	p.request.destinations[source.destinationIndex].schemaChecksum += source.hash.ChecksumSchema(known.fieldSetHash)
	return newline, true
}

// fieldScan is the state of parsing the fields of a line with a cached source.
type fieldScan struct {
	text       paddedText
	position   int // The start of the next field; after the last one, the end of its value.
	output     []byte
	layout     *layout
	slot       int            // The slot of layout that the next field is expected to have.
	nextField  row.FieldIndex // The field index that needs no jump.
	fieldCount int
	sourceHash row.SourceHash
	checksum   row.NameChecksum // Of the consumed fields.
}

// scanAnyField consumes one field with any cached name and any valid value.
func (p *lineParser) scanAnyField() (ok bool) {
	scan := &p.scan
	slot := scan.slot
	if slot >= len(scan.layout.indexes) || !bytes.HasPrefix(p.text[scan.position:], scan.layout.name(slot)) {
		slot = scan.layout.dictionary.findSlot(p.text, scan.position)
		if slot < 0 {
			return false
		}
	}
	field := scan.layout.indexes[slot]
	if field != scan.nextField {
		scan.output = row.AppendNumber(scan.output, row.KindJump, uint64(field))
	}
	scan.slot = slot + 1
	scan.nextField = field + 1
	scan.fieldCount++
	scan.checksum += scan.sourceHash.ChecksumField(field, scan.layout.nameHashes[slot])
	var err error
	scan.output, scan.position, err = p.appendValue(scan.output, scan.position+int(scan.layout.slots[slot].length))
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
func (p *lineParser) parseLineEnd(valueEnd int) (timestamp int64, newline int, problem *lineProblem) {
	text := p.text
	if size := len(p.previousEnd); size > 0 && text.stringAt(valueEnd, size) == p.previousEnd {
		return p.previousTimestamp, valueEnd + size - 1, nil
	}
	position := text.skipSpaces(valueEnd)
	if newline, ok := text.findLineEnd(position); ok {
		if p.request.hasID {
			return 0, 0, &lineProblem{cause: causeMissingTimestamp, err: errMissingTimestamp}
		}
		p.request.observeTimestamp(p.defaultTimestamp)
		return p.defaultTimestamp, newline, nil
	}
	if position == valueEnd {
		return 0, 0, &lineProblem{cause: causeSyntax, err: errAfterValue}
	}
	timestamp, end, err := text.parseTimestamp(position, p.precision)
	newline, ok := text.findLineEnd(text.skipSpaces(end))
	if err == nil && !ok {
		err = errTimestampSyntax
	}
	if err != nil {
		return 0, 0, &lineProblem{cause: causeTimestamp, err: err}
	}
	p.request.observeTimestamp(timestamp)
	if size := newline + 1 - valueEnd; size <= paddingBytes {
		p.previousEnd = text.stringAt(valueEnd, size)
		p.previousTimestamp = timestamp
	}
	return timestamp, newline, nil
}
