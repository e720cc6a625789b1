package importer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/juniper-grid/sensorlog/internal/row"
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
	isUnsettled    bool // The sample has only integers, so 1.234 is ambiguous.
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
	ambiguousPattern = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
)

// parse returns a float, or an integer that a float would round.
func (f numberFormat) parse(text []byte) (row.Value, error) {
	if f.isUnsettled && len(text) > 4 && text[len(text)-4] < '0' && ambiguousPattern.Match(text) {
		return row.Value{}, errAmbiguousDecimal
	}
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

// decimalEvidence counts the cells that only one decimal separator explains.
type decimalEvidence struct {
	pointCount, commaCount     int
	pointExample, commaExample string
	ambiguousExample           string
	hasAmbiguousComma          bool
}

func (e *decimalEvidence) addCell(line int64, cell string) {
	if !strings.ContainsAny(cell, ".,") {
		return
	}
	_, pointErr := numberFormat{decimal: '.', allowsGrouping: true}.parse([]byte(cell))
	_, commaErr := numberFormat{decimal: ',', allowsGrouping: true}.parse([]byte(cell))
	var example *string
	switch {
	case pointErr == nil && commaErr == nil:
		example, e.hasAmbiguousComma = &e.ambiguousExample, e.hasAmbiguousComma || strings.Contains(cell, ",")
	case pointErr == nil:
		example = &e.pointExample
		e.pointCount++
	case commaErr == nil:
		example = &e.commaExample
		e.commaCount++
	}
	if example != nil && *example == "" {
		*example = fmt.Sprintf("%.64q on line %d", cell, line)
	}
}

// selectFormat returns the format that --decimal or the evidence gives. If
// prefersPoint, as in a file separated by commas, 1.234 is not ambiguous.
func (e *decimalEvidence) selectFormat(option string, prefersPoint bool) (numberFormat, error) {
	switch {
	case option == "point" || option == "" && e.pointCount > 10*e.commaCount:
		return numberFormat{decimal: '.', allowsGrouping: e.commaCount == 0}, nil
	case option == "comma" || e.commaCount > 10*e.pointCount:
		return numberFormat{decimal: ',', allowsGrouping: e.pointCount == 0}, nil
	case e.pointCount > 0:
		return numberFormat{}, fmt.Errorf("the numbers %s and %s have different decimal separators; give --decimal point or comma to reject the others", e.pointExample, e.commaExample)
	case e.hasAmbiguousComma || e.ambiguousExample != "" && !prefersPoint:
		return numberFormat{}, fmt.Errorf("in %s, %w", e.ambiguousExample, errAmbiguousDecimal)
	}
	return numberFormat{decimal: '.', isUnsettled: !prefersPoint}, nil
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

// unguardText is format.UnguardText for bytes.
func unguardText(cell []byte) []byte { return bytes.TrimPrefix(cell, []byte{'\''}) }
