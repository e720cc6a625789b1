package reader

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// table is the conversion of a CSV or Parquet file's records to rows.
type table struct {
	tagsFlag string // Lists all tags, since --tags makes every other column a field.

	columns []column
	labels  []labelPlan // Ascending by name.
	// The indexes of columns; all but timeColumn are -1 if absent.
	timeColumn, clockColumn, fieldColumn, typeColumn int

	times           timeFormat
	numbers         numberFormat
	missing         []missingValueSpelling
	headerLines     headerLines
	skipsText       bool  // --skip-comments.
	cutLine         int64 // The line of a last row that may be cut, or 0.
	cutErr          error // The reason for cutLine.
	isGuarded       bool  // The table resemblesExport.
	acceptsZoneFlag bool  // --time-zone applies, or agrees with the file.
	isExport        bool
	isTyped         bool
	isAnnotated     bool
	hasEmptyColumns bool
	schema          *Schema
	description     []string
	// assumedMeasurement is the file's name, if nothing states the measurement.
	assumedMeasurement string
	// repeatedHours is set with --ambiguous-time sequence.
	repeatedHours map[hourKey]*repeatedHour
}

type labelPlan struct {
	name         string
	column       int // -1 for a constant.
	defaultValue []byte
}

// missingSpellings is in lower case. The value tells whether it also applies to a column of strings.
var missingSpellings = map[string]bool{
	"-": true, "--": true, "---": true, "–": true, "—": true, "nan": true, "n/a": true, "null": true, `\n`: true, "#n/a": true, "<na>": true,
	"na": false, "n.a.": false, "none": false, "nil": false, "?": false, "-nan": false, "missing": false, "no data": false, "nodata": false,
	"#div/0!": false, "#value!": false, "#ref!": false, "#num!": false, "#name?": false, "#null!": false, "#nv": false,
}

func lookUpMissing(text []byte) (appliesToStrings, found bool) {
	if len(text) > len("#value!") {
		return false, false
	}
	var buffer [len("#value!")]byte
	for index, character := range text {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		buffer[index] = character
	}
	appliesToStrings, found = missingSpellings[string(buffer[:len(text)])]
	return appliesToStrings, found || len(text) == 0
}

func (t *table) isMissing(text []byte) bool {
	_, found := lookUpMissing(text)
	return found || t.isDeclaredMissing(text)
}

// isMissingString is isMissing for a column of names, where NA or None may be one.
func (t *table) isMissingString(text []byte) bool {
	appliesToStrings, _ := lookUpMissing(text)
	return appliesToStrings || t.isDeclaredMissing(text)
}

// trimCell removes surrounding white space, and the NUL padding of fixed-width exports.
func trimCell(text []byte) []byte {
	if len(text) == 0 || text[0]-'!' < 0x7f-'!' && text[len(text)-1]-'!' < 0x7f-'!' {
		return text
	}
	return bytes.TrimFunc(text, func(character rune) bool {
		return unicode.IsSpace(character) || character == 0 || character == '\ufeff'
	})
}

// converter holds the buffers of one task.
type converter struct {
	*table
	sink              *rowSink
	key, validKey     []byte
	name, validName   []byte
	emptyTagHeader    string // Of a required tag that key lacks, or empty.
	timeText          []byte // The text of lastTime.
	lastTime          instant
	quotedCodeColumns []int    // Of the current record.
	typesText         []byte   // The last cell of a wide export's types,
	typeNames         [][]byte // and its parts.
}

func (t *table) newConverter(sink *rowSink) *converter { return &converter{table: t, sink: sink} }

// convertRecord adds a row or a rejection to the sink. Its error ends the import.
func (c *converter) convertRecord(line int64, cells []row.Value) error {
	err := c.appendRow(line, cells)
	if err == nil {
		return c.sink.flushIfFull()
	}
	if !c.isTyped && (isBlank(cells) || c.isRepeatedHeader(cells) || c.isComment(cells) || c.skipsText && c.isText(cells)) {
		return nil
	}
	if c.isAnnotated && c.isOtherHeader(cells) {
		return newOtherHeaderError(line)
	}
	return c.sink.rejectRow(line, err)
}

// parseIdentity sets key, and returns the time of a record and the field name of a long table.
func (c *converter) parseIdentity(cells []row.Value) (candidates instant, fieldName []byte, err error) {
	if err := c.checkCellCount(cells); err != nil {
		return candidates, nil, err
	}
	if candidates, err = c.parseTime(cells); err != nil {
		return candidates, nil, err
	}
	if c.fieldColumn >= 0 {
		fieldName = c.readLabel(&cells[c.fieldColumn])
		if len(fieldName) == 0 {
			return candidates, nil, fmt.Errorf("column %q has no field name", c.columns[c.fieldColumn].header)
		}
	}
	return candidates, fieldName, c.buildKey(cells)
}

func (c *converter) formatSeries(fieldName []byte) string {
	return string(row.AppendName(slices.Clip(c.key), fieldName))
}

func (c *converter) appendRow(line int64, cells []row.Value) error {
	candidates, fieldName, err := c.parseIdentity(cells)
	if err != nil {
		return err
	}
	timestamp := candidates.earlier
	if candidates.later != timestamp {
		timestamp, err = c.selectTimestamp(line, candidates, fieldName)
		if err != nil {
			text := string(c.timeText)
			if c.times.isDeclared { // A Parquet timestamp has no text.
				text = time.Unix(0, candidates.earlier).In(c.times.zone).Format(time.DateTime)
			}
			return fmt.Errorf("time %.64q: %w", text, err)
		}
	}
	if !c.sink.beginRow(c.key, timestamp) {
		return nil
	}
	missingCount := int64(0)
	for index := range min(len(cells), len(c.columns)) {
		current := &c.columns[index]
		if current.role < roleNumber {
			continue
		}
		if cell := &cells[index]; current.role == roleTyped && cell.Kind == format.KindMissing {
			missingCount++
			continue
		} else if current.role == roleTyped && current.plainName != nil && cell.Kind != row.KindString && (cell.Kind != row.KindFloat64 || c.isExport) {
			c.sink.addNumber(current.plainName, cell.Kind, cell.Bits)
			continue
		}
		if current.role == roleNumber && current.plainName != nil && len(c.quotedCodeColumns) == 0 {
			if kind, bits, ok := parseShortDecimal(cells[index].Text, c.numbers.decimal); ok {
				c.sink.addNumber(current.plainName, kind, bits)
				continue
			}
		}
		value, err := c.parseValue(current.role, cells, index)
		if err == nil && current.times != nil {
			value, err = current.convertTimeField(value, timestamp)
		}
		if err != nil {
			return fmt.Errorf("column %q has %.64q: %w", current.header, formatValue(&cells[index]), err)
		}
		if value.Kind == format.KindMissing {
			missingCount++
			continue
		}
		c.name = append(append(c.name[:0], fieldName...), current.name...)
		if c.fieldColumn >= 0 && (len(c.name) == 0 || !bytes.Equal(c.name, c.validName)) {
			if err := checkName(c.name); err != nil {
				return err
			}
			c.validName = append(c.validName[:0], c.name...)
		}
		if err := c.sink.addField(c.name, value); err != nil {
			return fmt.Errorf("column %q: %w", current.header, err)
		}
	}
	if c.emptyTagHeader != "" && c.sink.fieldCount > 0 {
		return fmt.Errorf("column %q has no value, so the source is unknown; import this file alone with %s to store such rows", c.emptyTagHeader, c.tagsFlag)
	}
	if !c.isExport {
		c.sink.block.MissingCount += missingCount
	}
	return c.sink.finishRow(line)
}

func checkName(name []byte) error {
	if !utf8.Valid(name) {
		return errors.New(encodingHint)
	}
	return row.ValidateFieldName(name)
}

// checkCellCount accepts absent or surplus cells only where there is neither a name nor a value.
func (c *converter) checkCellCount(cells []row.Value) error {
	if len(cells) == len(c.columns) && !c.hasEmptyColumns {
		return nil
	}
	for index := range max(len(cells), len(c.columns)) {
		isExpected := index < len(c.columns) && c.columns[index].role != roleEmpty
		if isExpected && index >= len(cells) {
			return fmt.Errorf("the row has %d cells, expected %d", len(cells), len(c.columns))
		}
		if !isExpected && index < len(cells) && len(trimCell(cells[index].Text)) > 0 {
			return fmt.Errorf("cell %d has %.64q, but the header has no name for it", index+1, cells[index].Text)
		}
	}
	return nil
}

func (c *converter) parseTime(cells []row.Value) (parsed instant, err error) {
	cell := &cells[c.timeColumn]
	if cell.Kind == row.KindInt && c.times.unit != 0 && !c.times.isSerial && c.clockColumn < 0 {
		return c.times.convertCount(int64(cell.Bits))
	}
	if c.times.isDeclared && cell.Kind == row.KindString { // See convertTimestamp.
		return parsed, fmt.Errorf("time %q: %w", cell.Text, errTimeRange)
	}
	text := trimCell(formatValue(cell))
	if c.clockColumn >= 0 {
		c.name = append(append(append(c.name[:0], text...), ' '), trimCell(formatValue(&cells[c.clockColumn]))...)
		text = c.name
	}
	if len(text) > 0 && bytes.Equal(text, c.timeText) {
		return c.lastTime, nil
	}
	parsed, err = c.times.parseText(text)
	if err != nil {
		return parsed, fmt.Errorf("time %.64q: %w", text, err)
	}
	c.timeText, c.lastTime = append(c.timeText[:0], text...), parsed
	return parsed, nil
}

// formatValue returns the text of a cell of any type.
func formatValue(cell *row.Value) []byte {
	switch cell.Kind {
	case row.KindString:
		return cell.Text
	case format.KindMissing:
		return nil
	case row.KindBool:
		return []byte(cell.String())
	}
	return appendNumberText(nil, cell.Kind, cell.Bits)
}

// appendNumberText appends the shortest digits that identify a number, without an exponent.
func appendNumberText(dst []byte, kind row.Kind, bits uint64) []byte {
	const maxUniqueMantissa = 1e15 // Two decimals below it differ as floats.
	mantissa := int64(bits)
	switch {
	case kind == row.KindInt:
		return strconv.AppendInt(dst, mantissa, 10)
	case kind == row.KindUint:
		return strconv.AppendUint(dst, bits, 10)
	case kind > row.MaxScale || mantissa <= -maxUniqueMantissa || mantissa >= maxUniqueMantissa:
		return strconv.AppendFloat(dst, row.ToFloat64(kind, bits), 'f', -1, 64)
	case mantissa < 0:
		dst, mantissa = append(dst, '-'), -mantissa
	}
	scale := int(kind)
	for scale > 0 && mantissa%10 == 0 {
		scale, mantissa = scale-1, mantissa/10
	}
	var digits [row.MaxScale + 2]byte
	start := len(digits)
	for ; mantissa > 0 || scale >= 0; scale, mantissa = scale-1, mantissa/10 {
		start--
		if digits[start] = '0' + byte(mantissa%10); scale == 1 {
			start--
			digits[start] = '.'
		}
	}
	return append(dst, digits[start:]...)
}

// readLabel returns a tag value or a field name. Its Unicode spelling stays, as in every other write.
func (c *converter) readLabel(cell *row.Value) []byte {
	switch text := formatValue(cell); {
	case c.isExport && c.isTyped, c.isAnnotated:
		return text
	case c.isExport:
		return unguardText(text)
	case c.isGuarded:
		return removeEvidentGuard(trimCell(text))
	default:
		return trimCell(text)
	}
}

func (c *converter) buildKey(cells []row.Value) error {
	c.key = c.key[:0]
	c.emptyTagHeader = ""
	for index := range c.labels {
		label := &c.labels[index]
		value := label.defaultValue
		if label.column >= 0 {
			text := c.readLabel(&cells[label.column])
			isRequired := c.columns[label.column].isRequired
			if isRequired && c.isMissingString(text) {
				text = nil
			}
			if len(text) > 0 {
				value = text
			} else if len(value) == 0 && isRequired {
				c.emptyTagHeader = c.columns[label.column].header
			}
		}
		if label.name == row.BucketLabel {
			value = row.NormalizeBucket(value)
		}
		if len(value) > 0 {
			c.key = row.AppendName(row.AppendName(c.key, label.name), value)
		}
	}
	if bytes.Equal(c.key, c.validKey) {
		return nil
	}
	if err := row.ValidateSourceKey(c.key); err != nil {
		if len(c.key) <= row.MaxKeyBytes {
			return errors.New(encodingHint)
		}
		return err
	}
	c.validKey = append(c.validKey[:0], c.key...)
	return nil
}

var missingValue = row.Value{Kind: format.KindMissing}

// parseValue returns a value of the kind format.KindMissing for a missing one.
func (c *converter) parseValue(use role, cells []row.Value, index int) (row.Value, error) {
	cell := &cells[index]
	switch {
	case cell.Kind == format.KindMissing:
		return missingValue, nil
	case use == roleTyped:
		// Pandas writes a missing number as NaN.
		if !c.isExport && (cell.Kind != row.KindString && math.IsNaN(cell.Float64()) || len(c.missing) > 0 && c.isDeclaredMissing(formatValue(cell))) {
			return missingValue, nil
		}
		return *cell, nil
	case use == roleExportValue && c.typeColumn >= 0:
		return parseExportValue(unguardText(cell.Text), cells[c.typeColumn].Text)
	case c.columns[index].hasLineValues && lineIntegerPattern.Match(cell.Text):
		digits, suffix := cell.Text[:len(cell.Text)-1], cell.Text[len(cell.Text)-1]
		return parseExportValue(digits, []byte(map[byte]string{'i': "int", 'u': "uint"}[suffix]))
	case use == roleWideValue:
		return c.parseWideValue(cells, index)
	case use == roleDeclared && len(cell.Text) > 0:
		value, err := parseExportValue(cell.Text, c.columns[index].typeName)
		if value.Type() == row.TypeFloat && math.IsNaN(value.Float64()) {
			return missingValue, err
		}
		return value, err
	case use == roleExportValue && len(cell.Text) > 0:
		return parseAggregate(unguardText(cell.Text))
	}
	text := trimCell(formatValue(cell))
	if c.isGuarded {
		text = removeEvidentGuard(text)
	}
	if len(text) == 0 || len(c.missing) > 0 && c.isDeclaredMissing(text) {
		return missingValue, nil
	}
	numberErr := errors.ErrUnsupported
	if use != roleString && use != roleBoolean {
		value, err := c.numbers.parse(text)
		current := &c.columns[index]
		isIdentifier := !current.acceptsCodes && slices.Contains(c.quotedCodeColumns, index) || isRoundedInteger(text, value) && !current.isDeclaredNumber
		mayBeCode := !current.acceptsCodes && (isExponentCode(text) || use == roleMixed && hasLeadingZero(text))
		switch {
		case isIdentifier && use == roleNumber:
			return missingValue, errCode
		case isIdentifier, mayBeCode && current.isDeclaredString:
			return row.StringValue(text), nil
		case mayBeCode:
			return missingValue, errCode
		case err == nil:
			return value, nil
		}
		numberErr = err
	}
	if appliesToStrings, found := lookUpMissing(text); found && (appliesToStrings || use != roleString) {
		return missingValue, nil
	}
	truth, isBoolean := parseBoolean(text)
	switch {
	case isBoolean && use != roleString && use != roleNumber:
		return row.BoolValue(truth), nil
	case use == roleBoolean:
		return missingValue, errors.New("expected true or false; see --missing and --strings")
	case use == roleNumber, use == roleMixed && isNumberLike(text),
		use == roleLongValue && bytes.ContainsFunc(text, unicode.IsDigit):
		return missingValue, numberErr
	}
	return row.StringValue(text), nil
}
