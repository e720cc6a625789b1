package reader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/juniper-grid/sensorlog/internal/ingest/linesplit"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	// linePattern matches the start of a line of line protocol.
	linePattern = regexp.MustCompile(`^\s*(\\.|[^\s,;"])+(,(\\.|[^\s,=])+=(\\.|[^\s,=])+)* +(\\.|[^\s,=])+=[^\s,]`)
	// An export of influx_inspect has these lines, except for ABSENT-MEASUREMENT, which package format writes.
	createDatabasePrefix = []byte("CREATE DATABASE ")
	contextPrefix        = []byte("# CONTEXT-")
	contextPattern       = regexp.MustCompile(`^# CONTEXT-(DATABASE|RETENTION-POLICY|ABSENT-MEASUREMENT):\s*(.*)$`)
)

// measureLine returns the size of the first line of text, including the newlines in its strings.
func measureLine(text []byte) int { return scanLine(text, func(_, _ int) {}) }

// scanLine is measureLine, and passes the bounds of each string's content to visitString.
func scanLine(text []byte, visitString func(start, end int)) int {
	end := len(text)
	if index := bytes.IndexByte(text, '\n'); index >= 0 {
		end = index + 1
	}
	if bytes.IndexByte(text[:end], '"') < 0 || bytes.HasPrefix(bytes.TrimLeft(text[:end], " "), []byte{'#'}) {
		return end
	}
	isInFields := false
	for position := len(text) - len(bytes.TrimLeft(text, " ")); position < len(text); position++ {
		switch text[position] {
		case '\n':
			return position + 1
		case '\\':
			if position+1 < len(text) && text[position+1] != '\n' && text[position+1] != '\\' {
				position++
			}
		case ' ':
			isInFields = true
		case '=':
			if isInFields && position+1 < len(text) && text[position+1] == '"' {
				if quote := linesplit.FindStringEnd(text, position+2); quote >= 0 {
					visitString(position+2, quote)
					position = quote
				}
			}
		}
	}
	return len(text)
}

var literalBackslashEscaper = strings.NewReplacer(`\\`, `\\`, `\n`, `\\n`, `\r`, `\\r`, `\t`, `\\t`)

// escapeLiteralBackslashes makes the decoder, which unescapes \n, \r and \t in strings, read a line as the server does.
func escapeLiteralBackslashes(line []byte) []byte {
	if bytes.IndexByte(line, '\\') < 0 {
		return line
	}
	var escaped []byte
	copiedBytes := 0
	scanLine(line, func(start, end int) {
		escaped = append(escaped, line[copiedBytes:start]...)
		escaped = append(escaped, literalBackslashEscaper.Replace(string(line[start:end]))...)
		copiedBytes = end
	})
	return append(escaped, line[copiedBytes:]...)
}

// trimLine removes what a write ignores around a line. Other white space belongs to a name.
func trimLine(text []byte) []byte {
	return bytes.Trim(bytes.TrimSuffix(bytes.TrimSuffix(text, []byte{'\n'}), []byte{'\r'}), " ")
}

// visitLines calls visit for each line of part that is not blank, until it returns false.
func visitLines(part chunk, visit func(line int64, text []byte) bool) {
	for line, rest := part.firstLine, part.text; len(rest) > 0; {
		size := measureLine(rest)
		if text := trimLine(rest[:size]); len(text) > 0 && !bytes.HasPrefix(text, createDatabasePrefix) && !visit(line, text) {
			return
		}
		line += countLines(rest[:size])
		rest = rest[size:]
	}
}

// isLineProtocol reports whether most of the first lines are line protocol.
func isLineProtocol(text []byte) bool {
	lineCount := 0
	matchCount := 0
	visitLines(chunk{text: text}, func(_ int64, text []byte) bool {
		if text[0] == '#' {
			return true
		}
		lineCount++
		parser := lineParser{lineSource: &lineSource{times: timeFormat{unit: time.Nanosecond}}, sink: &rowSink{block: &Block{}}}
		if linePattern.Match(text) || parser.parseLine(0, text) == nil {
			matchCount++
		}
		return lineCount < 200
	})
	return matchCount > 0 && 2*matchCount >= lineCount
}

// lineSource reads InfluxDB line protocol.
type lineSource struct {
	input   *input
	times   timeFormat
	options *Options
	cutLine int64 // The line of a last row whose time may be cut, or 0.
	// visitTasks fills policies.
	policies dumpPolicies
	// usesDecoderOnly lets a test compare addPlainFields with the decoder.
	usesDecoderOnly bool
}

func openLineProtocol(in *input, options *Options) (*File, error) {
	if options.Tags != nil || options.Ignore != nil || options.Strings != nil || options.Numbers != nil || options.Missing != nil || len(options.Rename) > 0 ||
		options.Measurement != "" || options.Precision == spreadsheetUnit {
		return nil, errors.New("this is line protocol, to which only --encoding, --precision, --bucket, --default-retention-policy and --add-tag apply")
	}
	source := &lineSource{input: in, options: options, policies: dumpPolicies{}, times: timeFormat{unit: time.Nanosecond}}
	opened := &File{schema: newSchema("line", options), input: in, source: source}
	var units unitEvidence
	var cutTimes cutTimeDetector
	var text []byte
	err := opened.surveyRows(options, func(line, timestamp int64) {
		text = strconv.AppendInt(text[:0], timestamp, 10)
		cutTimes.addTime(line, text)
		if cutTimes.findCutLine(in.unterminatedLine.Load()) == 0 { // A rejected timestamp is no evidence for a unit.
			units.addTimestamp(line, text, float64(timestamp))
		}
	})
	if err = cmp.Or(err, source.policies.checkDefault(options.DefaultPolicy)); err != nil {
		return nil, err
	}
	source.cutLine = cutTimes.findCutLine(in.unterminatedLine.Load())
	unitName, err := source.times.selectUnit(&units, options.Precision, true)
	opened.layout = []string{"format: line protocol, unit " + unitName}
	return opened, err
}

// surveyRows parses a whole file that has no table, with numeric timestamps as nanoseconds, so that its errors precede the first write.
// It sets overriddenLabels, and passes the timestamp of each row to visitTime.
func (f *File) surveyRows(options *Options, visitTime func(line, timestamp int64)) error {
	defaults := options.listDefaultLabels(options.Measurement)
	f.overriddenLabels = map[string]bool{}
	for _, label := range defaults {
		f.overriddenLabels[label.Name] = label.Value != row.DefaultBucket
	}
	rowCount := 0
	err := f.VisitBlocks(context.Background(), nil, func(b *Block) error {
		for line, current := range b.AllRows() {
			visitTime(line, current.Timestamp())
			key, _ := current.Names()
			for _, label := range defaults {
				value := string(row.FindLabel(key, label.Name))
				if value == label.Value || label.Name == row.BucketLabel && strings.HasPrefix(value, label.Value+"/") {
					delete(f.overriddenLabels, label.Name)
				}
			}
		}
		rowCount += len(b.Lines)
		return nil
	})
	if rowCount == 0 {
		clear(f.overriddenLabels)
	}
	return err
}

// dumpContext is what the comments of an InfluxDB 1 dump or of an export state about the lines that follow.
type dumpContext struct {
	database, retentionPolicy string
	absentMeasurement         string // The measurement that stands for none, or empty.
}

// applyComment reports whether comment changes the context.
func (c *dumpContext) applyComment(comment []byte) bool {
	match := contextPattern.FindSubmatch(comment)
	switch {
	case match == nil:
		return false
	case string(match[1]) == "DATABASE":
		c.database = string(match[2])
	case string(match[1]) == "ABSENT-MEASUREMENT":
		c.absentMeasurement = string(match[2])
	default:
		c.retentionPolicy = string(match[2])
	}
	return true
}

func (s *lineSource) listDefaultLabels(context dumpContext) []row.Label {
	options := *s.options
	if context.retentionPolicy == options.DefaultPolicy {
		context.retentionPolicy = ""
	}
	options.Bucket = row.FormatBucket(cmp.Or(options.Bucket, context.database), context.retentionPolicy)
	return options.listDefaultLabels("")
}

func (s *lineSource) visitTasks(yield func(task) bool) error {
	var context dumpContext
	newParser := func(part chunk) (_ chunkParser, err error) {
		initial := context
		if bytes.Contains(part.text, contextPrefix) {
			visitLines(part, func(line int64, text []byte) bool {
				previous := context.database
				if text[0] == '#' && context.applyComment(text) && s.options.Bucket != "" && previous != "" && previous != context.database {
					err = fmt.Errorf("line %d starts the database %.64q after %.64q, and --bucket would merge them; omit it", line, context.database, previous)
				}
				if text[0] != '#' {
					s.policies.addContext(context)
				}
				return err == nil
			})
		} else {
			s.policies.addContext(context)
		}
		return func(part chunk, sink *rowSink) error { return s.parseChunk(part, initial, sink) }, err
	}
	return s.input.visitChunkTasks(s.options.Encoding, splitAtRecord(measureLine), newParser, yield)
}

func (s *lineSource) parseChunk(part chunk, context dumpContext, sink *rowSink) (fatal error) {
	parser := lineParser{lineSource: s, sink: sink, context: context, defaults: s.listDefaultLabels(context)}
	visitLines(part, func(line int64, text []byte) bool {
		if text[0] == '#' {
			if parser.context.applyComment(text) {
				parser.defaults = s.listDefaultLabels(parser.context)
			}
		} else if line == s.cutLine {
			fatal = sink.rejectRow(line, errCutTime)
		} else if err := parser.parseLine(line, text); err == nil {
			fatal = sink.flushIfFull()
		} else if syntaxErr, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
			fatal = sink.rejectRow(line, fmt.Errorf("at byte %d: %w", syntaxErr.Column, syntaxErr.Err))
		} else {
			fatal = sink.rejectRow(line, err)
		}
		return fatal == nil
	})
	return fatal
}

// lineParser holds the buffers of one task.
type lineParser struct {
	*lineSource
	sink     *rowSink
	context  dumpContext
	defaults []row.Label
	unsorted []byte   // The labels of the current line, encoded as in a key.
	labels   [][]byte // One slice of unsorted per label.
	key      []byte
}

func (p *lineParser) parseLine(line int64, text []byte) error {
	if !utf8.Valid(text) {
		return errors.New(encodingHint)
	}
	text = escapeLiteralBackslashes(text)
	decoder := lineprotocol.NewDecoderWithBytes(text)
	decoder.Next()
	if err := p.buildKey(decoder); err != nil {
		return err
	}
	// The timestamp comes first, because the sink's filter needs it.
	timeStart := bytes.LastIndexByte(text, ' ') + 1
	count, timeErr := strconv.ParseInt(string(text[timeStart:]), 10, 64)
	var parsed instant
	if timeErr == nil {
		parsed, timeErr = p.times.convertCount(count)
	}
	if !p.sink.beginRow(p.key, parsed.earlier) {
		return nil
	}
	if timeErr == nil && text[timeStart] != '+' && !p.usesDecoderOnly && p.addPlainFields(text[:timeStart]) {
		return p.sink.finishRow(line)
	}
	p.sink.beginRow(p.key, parsed.earlier)
	if err := p.addFields(decoder); err != nil {
		return err
	}
	switch timeText, err := decoder.TimeBytes(); {
	case err != nil:
		return err
	case timeText == nil:
		return errors.New("the line has no timestamp")
	case decoder.Next() || !bytes.Equal(timeText, text[timeStart:]):
		return errors.New("a string is malformed")
	case timeErr != nil:
		return fmt.Errorf("timestamp %.32q: %w", timeText, timeErr)
	}
	return p.sink.finishRow(line)
}

func (p *lineParser) addFields(decoder *lineprotocol.Decoder) error {
	for {
		name, kind, valueText, err := decoder.NextFieldBytes()
		if err != nil || name == nil {
			return err
		}
		if escapedQuote := []byte(`\"`); bytes.Contains(name, escapedQuote) { // The decoder keeps that backslash, and a write does not.
			name = bytes.ReplaceAll(name, escapedQuote, []byte{'"'})
		}
		value, err := convertLineValue(kind, valueText)
		if err == nil {
			err = row.ValidateFieldName(name)
		}
		if err == nil {
			err = p.sink.addField(name, value)
		}
		if err != nil {
			return fmt.Errorf("field %.64q: %w", name, err)
		}
	}
}

// addPlainFields adds the fields of a line, cut before its timestamp, if it has only numbers and
// no escapes. It is several times faster than the decoder, which handles every other line.
func (p *lineParser) addPlainFields(text []byte) bool {
	prefix, fields, _ := bytes.Cut(text, []byte{' '})
	if bytes.IndexByte(prefix, '\\') >= 0 {
		return false
	}
	for {
		nameEnd := 0
		for nameEnd < len(fields) && isPlainNameByte[fields[nameEnd]] {
			nameEnd++
		}
		if nameEnd == 0 || nameEnd > row.MaxFieldNameBytes || nameEnd == len(fields) || fields[nameEnd] != '=' {
			return false
		}
		end := nameEnd + 1
		for end < len(fields) && fields[end] > ',' {
			end++
		}
		kind, bits, ok := parsePlainLineValue(fields[nameEnd+1 : end])
		if !ok || end == len(fields) {
			return false
		}
		p.sink.addNumber(fields[:nameEnd], kind, bits)
		if fields[end] != ',' {
			return string(fields[end:]) == " "
		}
		fields = fields[end+1:]
	}
}

var isPlainNameByte = func() (table [256]bool) {
	for character := range table {
		table[character] = character > ' ' && character < 0x7f && !strings.ContainsRune(`,="\`, rune(character))
	}
	return table
}()

func parsePlainLineValue(text []byte) (kind row.Kind, bits uint64, ok bool) {
	if digits, isInteger := bytes.CutSuffix(text, []byte{'i'}); isInteger {
		kind, bits, ok = parseShortDecimal(digits, '.')
		return row.KindInt, bits, ok && kind == 0
	}
	kind, bits, ok = parseShortDecimal(text, '.')
	if ok || len(text) == 0 || text[0] > '9' || text[0] == '/' {
		return kind, bits, ok
	}
	value, err := convertLineValue(lineprotocol.Float, text)
	return value.Kind, value.Bits, err == nil
}

func convertLineValue(kind lineprotocol.ValueKind, text []byte) (row.Value, error) {
	switch kind {
	case lineprotocol.String:
		return row.StringValue(text), nil
	case lineprotocol.Float:
		if shortKind, bits, ok := parseShortDecimal(text, '.'); ok {
			return row.Value{Kind: shortKind, Bits: bits}, nil
		}
		if bytes.ContainsAny(text, "_xX") { // The decoder accepts Go's digit separators and hexadecimal floats, and a write does not.
			return row.Value{}, errors.New("invalid float value syntax")
		}
	}
	switch value, err := lineprotocol.NewValueFromBytes(kind, text); {
	case err != nil:
		return row.Value{}, err
	case kind == lineprotocol.Int:
		return row.IntValue(value.IntV()), nil
	case kind == lineprotocol.Uint:
		return row.UintValue(value.UintV()), nil
	case kind == lineprotocol.Bool:
		return row.BoolValue(value.BoolV()), nil
	default:
		return row.FloatValue(value.FloatV()), nil
	}
}

// buildKey accepts the tag _bucket, which the server refuses, because exports have it.
func (p *lineParser) buildKey(decoder *lineprotocol.Decoder) error {
	measurement, err := decoder.Measurement()
	if err != nil {
		return err
	}
	p.unsorted = p.unsorted[:0]
	p.labels = p.labels[:0]
	if string(measurement) != p.context.absentMeasurement {
		p.addLabel([]byte(row.MeasurementLabel), measurement)
	}
	for {
		name, value, err := decoder.NextTag()
		if err != nil {
			return err
		}
		if name == nil {
			break
		}
		p.addLabel(name, value)
	}
	for _, label := range p.defaults {
		if row.FindLabel(p.unsorted, label.Name) == nil {
			p.addLabel([]byte(label.Name), []byte(label.Value))
		}
	}
	slices.SortFunc(p.labels, func(first, second []byte) int {
		firstName, _ := row.NextName(first)
		secondName, _ := row.NextName(second)
		return bytes.Compare(firstName, secondName)
	})
	p.key = p.key[:0]
	for _, label := range p.labels {
		if bucket := row.FindLabel(label, row.BucketLabel); len(bucket) > 0 {
			p.key = row.AppendKeyWithBucket(p.key, nil, row.NormalizeBucket(bucket))
		} else {
			p.key = append(p.key, label...)
		}
	}
	return row.ValidateSourceKey(p.key)
}

func (p *lineParser) addLabel(name, value []byte) {
	start := len(p.unsorted)
	p.unsorted = row.AppendLabel(p.unsorted, name, value)
	p.labels = append(p.labels, p.unsorted[start:])
}
