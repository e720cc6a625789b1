package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	errNumberSyntax     = errors.New("expected a number; see --decimal, --missing and --strings")
	errCode             = errors.New("it may be a code or a number; list the column in --strings or in --numbers")
	errAmbiguousDecimal = errors.New("the decimal separator is ambiguous; give --decimal point or comma")
)

// numberFormat parses the numbers of one file.
type numberFormat struct {
	decimal        byte // '.' or ','.
	allowsGrouping bool // The other of the two may separate thousands.
}

// parseShortDecimal converts up to 9 digits with an optional sign and decimal separator, which most cells are.
func parseShortDecimal(text []byte, decimal byte) (kind row.Kind, bits uint64, ok bool) {
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > 10 {
		return 0, 0, false
	}
	mantissa := int64(0)
	scale := 0
	for index, character := range text {
		if digit := character - '0'; digit <= 9 {
			mantissa = 10*mantissa + int64(digit)
		} else if character == decimal && scale == 0 && index < len(text)-1 {
			scale = len(text) - 1 - index
		} else {
			return 0, 0, false
		}
	}
	ok = mantissa <= row.MaxShortMantissa && (mantissa != 0 || !isNegative)
	if isNegative {
		mantissa = -mantissa
	}
	return row.Kind(scale), uint64(mantissa), ok
}

var (
	// groupedPatterns matches, by decimal separator, a number with separated thousands.
	groupedPatterns = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[+-]?[1-9]\d{0,2}([, '’\x{a0}\x{202f}\x{2009}]\d{3})+(\.\d*)?$`),
		',': regexp.MustCompile(`^[+-]?[1-9]\d{0,2}([. '’\x{a0}\x{202f}\x{2009}]\d{3})+(,\d*)?$`),
	}
)

// parse returns a float, or an integer that a float would round.
func (f numberFormat) parse(text []byte) (row.Value, error) {
	if kind, bits, ok := parseShortDecimal(text, f.decimal); ok {
		return row.Value{Kind: kind, Bits: bits}, nil
	}
	if value, ok := parsePlainNumber(text, f.decimal); ok {
		return value, nil
	}
	if magnitude, found := bytes.CutPrefix(text, []byte("−")); found {
		text = append([]byte{'-'}, magnitude...)
	}
	if groupedPatterns[f.decimal].Match(text) && (f.allowsGrouping || bytes.IndexByte(text, '.'+','-f.decimal) < 0) {
		text = bytes.Map(func(character rune) rune {
			if character == '-' || character == rune(f.decimal) || unicode.IsDigit(character) {
				return character
			}
			return -1
		}, text)
	}
	if value, ok := parsePlainNumber(text, f.decimal); ok {
		return value, nil
	}
	return row.Value{}, errNumberSyntax
}

func parsePlainNumber(text []byte, decimal byte) (value row.Value, ok bool) {
	var buffer [32]byte
	if decimal == ',' {
		if bytes.IndexByte(text, '.') >= 0 {
			return value, false
		}
		if index := bytes.IndexByte(text, ','); index >= 0 {
			text = append(buffer[:0], text...)
			text[index] = '.'
		}
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil || math.IsNaN(number) || bytes.IndexByte(text, '_') >= 0 || len(text) > 3 && (text[1]|0x20 == 'x' || text[2]|0x20 == 'x') {
		return value, false
	}
	if math.Abs(number) > row.MaxMantissa {
		if integer, fraction, _ := bytes.Cut(text, []byte{'.'}); len(bytes.TrimLeft(fraction, "0")) == 0 {
			text = integer
		}
		if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return row.IntValue(integer), true
		}
		if integer, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			return row.UintValue(integer), true
		}
	}
	return row.FloatValue(number), true
}

// isNumberLike reports whether text is meant as a number, even if parse rejects it.
func isNumberLike(text []byte) bool {
	return bytes.ContainsFunc(text, unicode.IsDigit) && text[0]|0x20 != 'e' && !bytes.ContainsFunc(text, func(character rune) bool {
		return !unicode.IsDigit(character) && !unicode.IsSpace(character) && !strings.ContainsRune("+-−.,'’()eE．－", character)
	})
}

const digitCharacters = "0123456789"

func isDigits(text []byte) bool {
	return len(text) > 0 && len(bytes.TrimLeft(text, digitCharacters)) == 0
}

func hasLeadingZero(text []byte) bool { return len(text) > 1 && text[0] == '0' && isDigits(text) }

// isCode reports whether text is like 0010 or 1E05, whose spelling a number would lose.
func isCode(text []byte) bool { return hasLeadingZero(text) || isExponentCode(text) }

// isExponentCode reports whether text is like 1E5. Programs write such a number with a point or a sign, as 1.0E5 or 1e+05.
func isExponentCode(text []byte) bool {
	exponent := bytes.TrimLeft(text, digitCharacters)
	return len(exponent) > 1 && len(exponent) < len(text) && exponent[0]|0x20 == 'e' && isDigits(exponent[1:])
}

// isRoundedInteger reports whether value, parsed from text, is a float that has lost digits of an integer.
func isRoundedInteger(text []byte, value row.Value) bool {
	const minDigitCount = 19
	return len(text) >= minDigitCount && value.Type() == row.TypeFloat && isDigits(bytes.TrimPrefix(text, []byte{'-'})) &&
		strconv.FormatFloat(value.Float64(), 'f', -1, 64) != string(text) && strconv.FormatFloat(value.Float64(), 'f', 0, 64) != string(text) &&
		math.Abs(value.Float64()) > row.MaxMantissa
}

func parseBoolean(text []byte) (truth, ok bool) {
	truth = bytes.EqualFold(text, []byte("true"))
	return truth, truth || bytes.EqualFold(text, []byte("false"))
}

// numberShape describes a number of the form [-]digits[mark digits].
type numberShape struct {
	integerDigitCount, fractionDigitCount int
	mark                                  byte // '.', ',' or 0.
}

// scanPlainNumber returns the zero shape for any other text.
func scanPlainNumber(text []byte) (shape numberShape, ok bool) {
	count := &shape.integerDigitCount
	for _, character := range bytes.TrimPrefix(text, []byte{'-'}) {
		switch {
		case character-'0' <= 9:
			*count++
		case (character == '.' || character == ',') && shape.mark == 0 && *count > 0:
			shape.mark = character
			count = &shape.fractionDigitCount
		default:
			return numberShape{}, false
		}
	}
	if *count == 0 {
		return numberShape{}, false
	}
	return shape, true
}

// cellTally is a number of cells, and the first of them.
type cellTally struct {
	count   int
	example string
}

func (t *cellTally) addCell(line int64, text []byte) {
	if t.count == 0 {
		t.example = formatExample(line, text)
	}
	t.count++
}

func (t *cellTally) merge(other cellTally) {
	t.count += other.count
	t.example = cmp.Or(t.example, other.example)
}

// decimalEvidence sorts the numbers of a column by the decimal separator that explains them.
type decimalEvidence struct {
	point, comma                   cellTally // Only that separator does.
	ambiguousPoint, ambiguousComma cellTally // Like 1.234 and 1,234.
	isMeasured                     bool      // The column holds measured values, so its separator also speaks for other columns.
}

// addPlainNumber is a faster addCell.
func (e *decimalEvidence) addPlainNumber(line int64, text []byte, shape numberShape) {
	if shape.mark == 0 {
		return
	}
	isAmbiguous := shape.fractionDigitCount == 3 && shape.integerDigitCount <= 3 && text[len(text)-4-shape.integerDigitCount] != '0'
	switch {
	case isAmbiguous && shape.mark == '.':
		e.ambiguousPoint.addCell(line, text)
	case isAmbiguous:
		e.ambiguousComma.addCell(line, text)
	case shape.mark == '.':
		e.point.addCell(line, text)
	default:
		e.comma.addCell(line, text)
	}
}

func (e *decimalEvidence) addCell(line int64, text []byte) {
	if !bytes.ContainsAny(text, ".,") {
		return
	}
	_, pointErr := numberFormat{decimal: '.', allowsGrouping: true}.parse(text)
	_, commaErr := numberFormat{decimal: ',', allowsGrouping: true}.parse(text)
	switch {
	case pointErr == nil && commaErr == nil && bytes.IndexByte(text, '.') >= 0:
		e.ambiguousPoint.addCell(line, text)
	case pointErr == nil && commaErr == nil:
		e.ambiguousComma.addCell(line, text)
	case pointErr == nil:
		e.point.addCell(line, text)
	case commaErr == nil:
		e.comma.addCell(line, text)
	}
}

// selectNumberFormat returns the format that --decimal or the columns give. If prefersPoint, as in a file separated by commas, 1.234 is a decimal.
// Reading 1.234 as 1234 takes more: most separators in its own column must prove it.
func selectNumberFormat(columns []*decimalEvidence, option string, prefersPoint bool) (numberFormat, error) {
	var total decimalEvidence
	hasMeasuredProof := false
	for _, e := range columns {
		hasMeasuredProof = hasMeasuredProof || e.isMeasured && e.point.count+e.comma.count > 0
		total.point.merge(e.point)
		total.comma.merge(e.comma)
		total.ambiguousPoint.merge(e.ambiguousPoint)
		total.ambiguousComma.merge(e.ambiguousComma)
	}
	pointFormat := numberFormat{decimal: '.', allowsGrouping: total.comma.count == 0}
	commaFormat := numberFormat{decimal: ',', allowsGrouping: total.point.count == 0}
	isComma := total.comma.count > total.point.count
	minorityCount := min(total.point.count, total.comma.count)
	hasAmbiguousCells := total.ambiguousComma.count > 0 || total.ambiguousPoint.count > 0 && (isComma || !prefersPoint)
	switch {
	case option == "point":
		return pointFormat, nil
	case option == "comma":
		return commaFormat, nil
	case minorityCount > 0 && (hasAmbiguousCells || 10*minorityCount >= max(total.point.count, total.comma.count)):
		return numberFormat{}, fmt.Errorf("the numbers %s and %s have different decimal separators; give --decimal point or comma to reject the others", total.point.example, total.comma.example)
	case hasAmbiguousCells && total.point.count+total.comma.count == 0:
		return numberFormat{}, fmt.Errorf("in %s, %w", cmp.Or(total.ambiguousComma.example, total.ambiguousPoint.example), errAmbiguousDecimal)
	}
	for _, e := range columns {
		grouped, fractional, proofCount := e.ambiguousComma, e.ambiguousPoint, e.point.count
		if isComma {
			grouped, fractional, proofCount = e.ambiguousPoint, e.ambiguousComma, e.comma.count
		}
		if fractional.count > 0 && proofCount == 0 && !hasMeasuredProof && (isComma || !prefersPoint) {
			return numberFormat{}, fmt.Errorf("in %s, %w", fractional.example, errAmbiguousDecimal)
		}
		if grouped.count > proofCount || grouped.count > 0 && isComma && prefersPoint {
			return numberFormat{}, fmt.Errorf("in %s, %w", grouped.example, errAmbiguousDecimal)
		}
	}
	if isComma {
		return commaFormat, nil
	}
	return pointFormat, nil
}

// parseExportValue parses a value of the named type, as the CSV of package format spells it.
func parseExportValue(text, typeName []byte) (row.Value, error) {
	switch string(typeName) {
	case "float":
		if kind, bits, ok := parseShortDecimal(text, '.'); ok {
			return row.Value{Kind: kind, Bits: bits}, nil
		}
		if payload, found := bytes.CutPrefix(text, []byte("NaN(0x")); found {
			bits, err := strconv.ParseUint(strings.TrimSuffix(string(payload), ")"), 16, 64)
			return row.Value{Kind: row.KindFloat64, Bits: bits}, err
		}
		number, err := strconv.ParseFloat(string(text), 64)
		return row.FloatValue(number), err
	case "int":
		number, err := strconv.ParseInt(string(text), 10, 64)
		return row.IntValue(number), err
	case "uint":
		number, err := strconv.ParseUint(string(text), 10, 64)
		return row.UintValue(number), err
	case "bool":
		truth, err := strconv.ParseBool(string(text))
		return row.BoolValue(truth), err
	case "string":
		return row.StringValue(text), nil
	}
	return row.Value{}, fmt.Errorf("the type is %.32q, expected float, int, uint, bool or string", typeName)
}

// parseAggregate parses a cell of an export of aggregates, which has the type of its series.
func parseAggregate(text []byte) (row.Value, error) {
	if truth, isBoolean := parseBoolean(text); isBoolean {
		return row.BoolValue(truth), nil
	}
	if value, ok := parsePlainNumber(text, '.'); ok {
		return value, nil
	}
	return parseExportValue(text, []byte("float"))
}

// unguardText is format.UnguardText for bytes.
func unguardText(cell []byte) []byte { return bytes.TrimPrefix(cell, []byte{'\''}) }
