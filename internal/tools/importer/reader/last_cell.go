package reader

import (
	"bytes"
	"errors"
	"math"
	"strings"
)

var errCutCell = errors.New("the last cell may be cut: it ends the file, and earlier cells of its column continue where it ends; if it is whole, add a line break")

// minFixedWidthRows is the number of cells from which their equal or greater width is no coincidence.
const minFixedWidthRows = 20

// minFixedFractionValues is the number of distinct cells from which a writer that omits trailing zeros would have written a shorter fraction.
const minFixedFractionValues = 50

// minAlwaysFractionalRows is the number of cells from which a writer that omits a fraction of zero would have done so once.
const minAlwaysFractionalRows = 1000

// cutCellDetector finds a last row that ends within a value or a tag. A file without a final line break is ordinary,
// so the last cell is suspect only if it is unlike every earlier cell of its column, and like the start of one.
type cutCellDetector struct {
	numberCount, fractionCount int
	minIntegerDigitCount       int
	minInteger, maxInteger     float64 // Of the digits before the mark.
	// fractionDigitCount is that of all earlier numbers, or -1 if they differ. hasPaddedFraction means that one ends like 1.50 or 1.0.
	fractionDigitCount int
	hasPaddedFraction  bool
	distinctFractions  map[string]bool // The first minFixedFractionValues cells with a fraction.
	countByText        map[string]*int // Of the first maxTrackedValues cells without a fraction.
}

// splitFraction reports whether text has the form of a plain number, or of the start of one, and returns its digits after the mark.
func splitFraction(text []byte) (fraction []byte, hasMark, isNumber bool) {
	rest := bytes.TrimLeft(bytes.TrimPrefix(text, []byte("-")), digitCharacters)
	if len(rest) == 0 {
		return nil, false, true
	}
	hasMark = rest[0] == '.' || rest[0] == ','
	return rest[1:], hasMark, hasMark && len(bytes.TrimLeft(rest[1:], digitCharacters)) == 0
}

// parseIntegerPart returns the value and the number of the digits before the mark of a number, without its sign.
func parseIntegerPart(text []byte) (value float64, digitCount int) {
	for _, character := range bytes.TrimPrefix(text, []byte("-")) {
		if character < '0' || character > '9' {
			break
		}
		value, digitCount = 10*value+float64(character-'0'), digitCount+1
	}
	return value, digitCount
}

// addCell takes the last cell of a row that a line break follows.
func (d *cutCellDetector) addCell(text []byte) {
	if _, isMissing := lookUpMissing(text); isMissing {
		return
	}
	fraction, hasMark, isNumber := splitFraction(text)
	if isNumber {
		integer, digitCount := parseIntegerPart(text)
		if d.numberCount++; d.numberCount == 1 {
			d.minInteger, d.minIntegerDigitCount, d.fractionDigitCount = integer, digitCount, len(fraction)
		} else if d.fractionDigitCount != len(fraction) {
			d.fractionDigitCount = -1
		}
		d.minInteger, d.maxInteger, d.minIntegerDigitCount = min(d.minInteger, integer), max(d.maxInteger, integer), min(d.minIntegerDigitCount, digitCount)
		d.hasPaddedFraction = d.hasPaddedFraction || len(fraction) > 0 && fraction[len(fraction)-1] == '0'
	}
	if isNumber && hasMark {
		if d.fractionCount++; d.distinctFractions == nil {
			d.distinctFractions = map[string]bool{}
		}
		if len(d.distinctFractions) < minFixedFractionValues {
			d.distinctFractions[string(text)] = true
		}
	} else if count := d.countByText[string(text)]; count != nil {
		*count++
	} else if len(d.countByText) < maxTrackedValues {
		if d.countByText == nil {
			d.countByText = map[string]*int{}
		}
		d.countByText[string(text)] = new(1)
	}
}

// lacksIntegerDigits reports whether the number text is narrower than every earlier one, and would be near their range with more digits.
func (d *cutCellDetector) lacksIntegerDigits(text []byte) bool {
	integer, digitCount := parseIntegerPart(text)
	if digitCount >= d.minIntegerDigitCount {
		return false
	}
	margin := min(integer, 1) // In units of the last digit, so 183 may start a successor of 1820. 0 starts only a number with leading zeros.
	for scale := math.Pow10(d.minIntegerDigitCount - digitCount); (integer-margin)*scale <= d.maxInteger; scale *= 10 {
		if (integer+1+margin)*scale > d.minInteger {
			return true
		}
		if integer == 0 {
			break
		}
	}
	return false
}

// lacksFractionDigits reports whether the number text has a shorter fraction than a writer with a fixed width gives it.
// Many writers omit trailing zeros, and some omit only those of 0.
func (d *cutCellDetector) lacksFractionDigits(text, fraction []byte) bool {
	if string(text) == "0" && d.minInteger > 0 {
		return false
	}
	isFixed := d.fractionDigitCount > 0 && (d.hasPaddedFraction || len(d.distinctFractions) == minFixedFractionValues)
	return isFixed && len(fraction) < d.fractionDigitCount || d.hasPaddedFraction && len(fraction) == 0
}

// isCut judges the unquoted cell with which the file ends.
func (d *cutCellDetector) isCut(text []byte) bool {
	if _, isMissing := lookUpMissing(text); isMissing || d.countByText[string(text)] != nil {
		return false
	}
	fraction, hasMark, isNumber := splitFraction(text)
	switch {
	case isNumber && hasMark && len(fraction) == 0:
		return true
	case isNumber && d.fractionCount > 0 && d.fractionCount == d.numberCount:
		lacksFraction := d.fractionCount >= minAlwaysFractionalRows && string(text) != "0"
		return d.lacksFractionDigits(text, fraction) || !hasMark && (lacksFraction || d.lacksIntegerDigits(text))
	case isNumber && (hasMark || d.fractionCount > 0):
		return false
	case isNumber && d.numberCount >= minFixedWidthRows && d.lacksIntegerDigits(text):
		return true
	case isNumber && 2*len(d.countByText) > d.numberCount: // Measured integers seldom recur, unlike the numbers of sources.
		return false
	}
	for earlier, count := range d.countByText {
		if *count > 1 && strings.HasPrefix(earlier, string(text)) {
			return len(d.countByText) < maxTrackedValues
		}
	}
	return false
}
