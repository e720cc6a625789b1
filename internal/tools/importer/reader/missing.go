package reader

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// missingValueSpelling is one value of --missing.
type missingValueSpelling struct {
	text     string
	number   row.Value
	isNumber bool
}

// parseMissingValues splits each argument of --missing at its unescaped commas.
func parseMissingValues(arguments []string) (spellings []missingValueSpelling) {
	for _, argument := range arguments {
		for _, text := range kong.SplitEscaped(argument, ',') {
			number, isNumber := parseEitherDecimal([]byte(text))
			spellings = append(spellings, missingValueSpelling{text, number, isNumber})
		}
	}
	return spellings
}

func parseEitherDecimal(text []byte) (row.Value, bool) {
	if bytes.IndexByte(text, ',') >= 0 {
		return parsePlainNumber(text, ',')
	}
	return parsePlainNumber(text, '.')
}

var commaBetweenDigitsPattern = regexp.MustCompile(`\d,\d`)

// checkMissingLists fails if an argument of --missing may be a list or a number with a decimal comma.
func checkMissingLists(arguments []string) error {
	if index := slices.IndexFunc(arguments, commaBetweenDigitsPattern.MatchString); index >= 0 {
		return fmt.Errorf("--missing=%s may be one number or a list; write a number with a decimal point, and repeat the flag for each value", arguments[index])
	}
	return nil
}

// isDeclaredMissing compares numbers by value, so -9999 also stands for -9999.0, and -999.9 for its nearest 32-bit float.
func (t *table) isDeclaredMissing(text []byte) bool {
	if len(t.missing) == 0 {
		return false
	}
	// The survey precedes the choice of the decimal separator.
	value, isNumber := parseEitherDecimal(text)
	if t.numbers.decimal != 0 {
		if parsed, err := t.numbers.parse(text); err == nil {
			value, isNumber = parsed, true
		}
	}
	return slices.ContainsFunc(t.missing, func(spelling missingValueSpelling) bool {
		if !isNumber || !spelling.isNumber {
			return spelling.text == string(text)
		}
		if value.Type() != row.TypeFloat || spelling.number.Type() != row.TypeFloat {
			return value.Kind == spelling.number.Kind && value.Bits == spelling.number.Bits
		}
		actual, expected := value.Float64(), spelling.number.Float64()
		return actual == expected || (t.isTyped || expected != math.Trunc(expected)) && actual == float64(float32(expected))
	})
}
