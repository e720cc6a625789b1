package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/ingest/linesplit"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	errMeasurement      = errors.New("expected a measurement name")
	errTag              = errors.New("expected a tag of the form name=value")
	errReservedTag      = errors.New("this name is reserved")
	errNoFields         = errors.New("expected a space and at least one field")
	errField            = errors.New("expected a field of the form name=value")
	errAfterValue       = errors.New("expected a comma, a space or the end of the line after a field value")
	errUnclosedString   = errors.New("the string has no closing quote")
	errCutLines         = errors.New("the string holds whole lines between two that seem cut; if it is one value, give its line a timestamp")
	errStringEncoding   = errors.New("the string is not valid UTF-8")
	errStringSize       = fmt.Errorf("the string exceeds the limit of %d bytes", row.MaxStringBytes)
	errSourceSize       = fmt.Errorf("the measurement and tags exceed the limit of %d bytes", row.MaxKeyBytes)
	errLineSize         = fmt.Errorf("the line exceeds the limit of %d bytes; divide its fields among several lines", MaxLineBytes)
	errFieldCount       = fmt.Errorf("the line exceeds the limit of %d fields", MaxLineFields)
	errMissingTimestamp = errors.New("every line of a request with an Idempotency-Key needs a timestamp")
)

// tag is one label of the current line.
type tag struct{ name, value []byte }

var (
	measurementLabel = []byte(row.MeasurementLabel)
	bucketLabel      = []byte(row.BucketLabel)
)

// parseNamedLine appends a named row for the line at start, unless it returns a problem.
func (p *lineParser) parseNamedLine(start int, hash sourceHash) (newline int, problem lineProblem) {
	earlierViolation := p.request.scopeViolation
	output, fieldCount, newline, problem := p.encodeNamedLine(start)
	if problem.cause == causeNone {
		p.request.addNamedRow(output, p.key, hash, p.line, fieldCount)
	} else if problem.cause != causeScope { // A malformed line names no series, and must not cost a scoped writer its other lines.
		p.request.scopeViolation = earlierViolation
	}
	return newline, problem
}

// encodeNamedLine returns the request's rows followed by a named row for the line at start, and sets key.
func (p *lineParser) encodeNamedLine(start int) (output []byte, fieldCount, newline int, problem lineProblem) {
	text := p.text
	position, problem := p.parseSource(start)
	if problem.cause != causeNone {
		return nil, 0, 0, problem
	}
	output = row.BeginNamedRow(p.request.rows, p.key)
	p.values = p.values[:0]
	var scopeErr error
	for position = text.skipSpaces(position); ; position++ {
		var name []byte
		p.unescaped = p.unescaped[:0]
		name, position = p.cutEscapedToken(position, '=', '"')
		if text.byteAt(position) != '=' {
			return nil, 0, 0, lineProblem{cause: causeSyntax, subject: name, err: errField}
		}
		if err := row.ValidateFieldName(name); err != nil {
			return nil, 0, 0, lineProblem{cause: causeName, err: err}
		}
		if scopeErr == nil && (fieldCount == 0 || p.request.scope.HasFieldMatchers()) {
			scopeErr = p.request.checkSeries(p.key, name, p.line)
		}
		fieldCount++
		if fieldCount > MaxLineFields {
			return nil, 0, 0, lineProblem{cause: causeLimit, err: errFieldCount}
		}
		output = row.AppendName(output, name)
		var err error
		p.values, position, err = p.appendValue(p.values, position+1)
		if err != nil {
			return nil, 0, 0, lineProblem{cause: causeValue, subject: name, err: err}
		}
		if text.byteAt(position) != ',' {
			break
		}
	}
	timestamp, newline, endProblem := p.parseLineEnd(position)
	if endProblem != nil {
		return nil, 0, 0, *endProblem
	}
	if newline-start > MaxLineBytes {
		return nil, 0, 0, lineProblem{cause: causeLimit, err: errLineSize}
	}
	if scopeErr != nil {
		return nil, 0, newline, lineProblem{cause: causeScope, err: scopeErr}
	}
	valuesOffset := len(output) - len(p.request.rows)
	output = append(output, p.values...)
	row.PutNamedHeader(output[len(p.request.rows):], valuesOffset, timestamp)
	return output, fieldCount, newline, lineProblem{}
}

// parseSource sets key from the measurement and tags at start, and returns the position of the space after them.
func (p *lineParser) parseSource(start int) (end int, problem lineProblem) {
	text := p.text
	p.unescaped = p.unescaped[:0]
	measurement, position := p.cutToken(start, ',')
	if len(measurement) == 0 {
		return 0, lineProblem{cause: causeSyntax, err: errMeasurement}
	}
	p.tags = append(p.tags[:0], tag{measurementLabel, measurement})
	for text.byteAt(position) == ',' {
		var name, value []byte
		name, position = p.cutToken(position+1, '=')
		if text.byteAt(position) == '=' {
			value, position = p.cutToken(position+1, '=')
		}
		switch {
		case len(name) == 0 || len(value) == 0 || text.byteAt(position) == '=':
			return 0, lineProblem{cause: causeSyntax, subject: name, err: errTag}
		case isReservedLabel(name):
			return 0, lineProblem{cause: causeName, subject: name, err: errReservedTag}
		case position-start > 2*row.MaxKeyBytes: // Escapes at most double the text.
			return 0, lineProblem{cause: causeLimit, err: errSourceSize}
		}
		p.tags = append(p.tags, tag{name, value})
	}
	if text.byteAt(position) != ' ' {
		return 0, lineProblem{cause: causeSyntax, err: errNoFields}
	}
	p.key, problem = appendSourceKey(p.key[:0], p.request.bucket, p.tags)
	return position, problem
}

func isReservedLabel(name []byte) bool {
	return string(name) == row.FieldLabel || string(name) == row.MeasurementLabel || string(name) == row.BucketLabel
}

// appendSourceKey appends the canonical key of bucket and tags, which it reorders.
func appendSourceKey(key, bucket []byte, tags []tag) ([]byte, lineProblem) {
	slices.SortFunc(tags, func(first, second tag) int { return bytes.Compare(first.name, second.name) })
	for _, current := range tags {
		if len(bucket) > 0 && bytes.Compare(bucketLabel, current.name) < 0 {
			key = row.AppendLabel(key, bucketLabel, bucket)
			bucket = nil
		}
		key = row.AppendLabel(key, current.name, current.value)
	}
	if len(bucket) > 0 {
		key = row.AppendLabel(key, bucketLabel, bucket)
	}
	if len(key) > row.MaxKeyBytes {
		return key, lineProblem{cause: causeLimit, err: errSourceSize}
	}
	if err := row.ValidateSourceKey(key); err != nil {
		return key, lineProblem{cause: causeName, err: err}
	}
	return key, lineProblem{}
}

// cutToken returns the unescaped name or tag value at start. It ends at a control
// character or at an unescaped comma, space or delimiter.
func (p *lineParser) cutToken(start int, delimiter byte) (token []byte, end int) {
	return p.cutEscapedToken(start, delimiter, delimiter)
}

// cutEscapedToken is cutToken for a token in which a backslash also escapes escapable, which does not end it.
func (p *lineParser) cutEscapedToken(start int, delimiter, escapable byte) (token []byte, end int) {
	text := p.text
	unescapedStart := len(p.unescaped)
	copied := start
	for end = start; ; end++ {
		end = text.skipPlainCharacters(end)
		character := text.byteAt(end)
		if character <= ' ' || character == ',' || character == delimiter || character == 0x7f {
			break
		}
		if character != '\\' {
			continue
		}
		if next := text.byteAt(end + 1); next == ',' || next == ' ' || next == delimiter || next == escapable {
			p.unescaped = append(p.unescaped, text[copied:end]...)
			end++
			copied = end
		}
	}
	if copied == start {
		return text[start:end], end
	}
	p.unescaped = append(p.unescaped, text[copied:end]...)
	return p.unescaped[unescapedStart:], end
}

// appendString appends the encoding of the string whose content starts at start.
func (p *lineParser) appendString(output []byte, start int) (extended []byte, end int, err error) {
	quote, isPlain := p.text.findClosingQuote(start)
	if quote < 0 {
		return output, 0, errUnclosedString
	}
	content := []byte(p.text[start:quote])
	if !isPlain {
		if !utf8.Valid(content) {
			return output, 0, errStringEncoding
		}
		newlineCount := bytes.Count(content, []byte{'\n'})
		if newlineCount > 0 && isTerminator(p.text.byteAt(quote+1)) && linesplit.IsOpeningQuote(p.text, quote) {
			return output, 0, errUnclosedString
		}
		// With a batch ID, such a line is invalid anyway for lack of a timestamp, and its retry must get the same cause.
		if newlineCount > 1 && !p.request.hasID && linesplit.JoinsCutLines(p.text, start, quote) {
			return output, 0, errCutLines
		}
		p.stringLineCount += newlineCount
		content = p.unescapeString(content)
	}
	if len(content) > row.MaxStringBytes {
		return output, 0, errStringSize
	}
	return row.AppendValue(output, row.StringValue(content)), quote + 1, nil
}

// unescapeString removes a backslash only before a backslash or a quote, as InfluxDB's
// server does. The result is valid until the next call.
func (p *lineParser) unescapeString(content []byte) []byte {
	result := p.stringBuffer[:0]
	for index := 0; index < len(content) && len(result) <= row.MaxStringBytes; index++ {
		character := content[index]
		if character == '\\' && index+1 < len(content) && (content[index+1] == '\\' || content[index+1] == '"') {
			index++
			character = content[index]
		}
		result = append(result, character)
	}
	p.stringBuffer = result
	return result
}

// findClosingQuote returns the position of the first unescaped quote, or -1. isPlain
// reports that the content before it is ASCII without backslashes and newlines.
func (t paddedText) findClosingQuote(position int) (quote int, isPlain bool) {
	for isPlain = true; position < len(t); {
		word := t.wordAt(position)
		index := bits.TrailingZeros64(markEqual(word, '"')|markEqual(word, '\\')|markEqual(word, '\n')|word&highBits) >> 3
		position += index
		if index == 8 {
			continue
		}
		switch t.byteAt(position) {
		case '"':
			return position, isPlain
		case '\\':
			position++
		}
		position++
		isPlain = false
	}
	return -1, false
}

// findNewline returns the position of the first newline from position on, or len(t).
func (t paddedText) findNewline(position int) int {
	if index := bytes.IndexByte(t[position:], '\n'); index >= 0 {
		return position + index
	}
	return len(t)
}

// skipInvalidLine returns the position of the newline that ends the invalid line at
// start. It skips well-formed strings, so that their content never parses as lines,
// but not a string that lacks its closing quote, so that the next lines are kept.
func (t paddedText) skipInvalidLine(start int) int {
	position := t.findPrefixEnd(start)
	for ; t.byteAt(position) != '\n'; position++ {
		if t.byteAt(position) != '=' || t.byteAt(position+1) != '"' {
			continue
		}
		if quote := linesplit.FindStringEnd(t, position+2); quote >= 0 {
			position = quote
		}
	}
	return position
}
