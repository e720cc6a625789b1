package reader

import (
	"bytes"
	"errors"
	"strings"
)

var errCutCell = errors.New("the last cell may be cut: it ends the file, and earlier cells of its column continue where it ends; if it is whole, add a line break")

// minFixedWidthRows is the number of cells from which their equal or greater width is no coincidence.
const minFixedWidthRows = 20

// cutCellDetector finds a last row that ends within a value or a tag. A file without a final line break is ordinary,
// so the last cell is suspect only if it is unlike every earlier cell of its column, and like the start of one.
type cutCellDetector struct {
	numberCount, fractionCount int
	minNumberBytes             int
	// fractionDigitCount is that of all earlier numbers, or -1 if they differ. hasPaddedFraction means that one ends like 1.50.
	fractionDigitCount int
	hasPaddedFraction  bool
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

// addCell takes the last cell of a row that a line break follows.
func (d *cutCellDetector) addCell(text []byte) {
	if _, isMissing := lookUpMissing(text); isMissing {
		return
	}
	fraction, hasMark, isNumber := splitFraction(text)
	if isNumber {
		if d.numberCount++; d.numberCount == 1 {
			d.minNumberBytes, d.fractionDigitCount = len(text), len(fraction)
		} else if d.fractionDigitCount != len(fraction) {
			d.fractionDigitCount = -1
		}
		d.minNumberBytes = min(d.minNumberBytes, len(text))
		d.hasPaddedFraction = d.hasPaddedFraction || len(fraction) > 1 && fraction[len(fraction)-1] == '0'
	}
	if isNumber && hasMark {
		d.fractionCount++
	} else if count := d.countByText[string(text)]; count != nil {
		*count++
	} else if len(d.countByText) < maxTrackedValues {
		if d.countByText == nil {
			d.countByText = map[string]*int{}
		}
		d.countByText[string(text)] = new(1)
	}
}

// isCut judges the unquoted cell with which the file ends.
func (d *cutCellDetector) isCut(text []byte) bool {
	if _, isMissing := lookUpMissing(text); isMissing || d.countByText[string(text)] != nil {
		return false
	}
	fraction, hasMark, isNumber := splitFraction(text)
	switch hasManyNumbers := d.numberCount >= minFixedWidthRows; {
	case isNumber && d.fractionCount > 0 && d.fractionCount == d.numberCount:
		return len(fraction) == 0 || len(fraction) < d.fractionDigitCount && (d.hasPaddedFraction || hasManyNumbers)
	case isNumber && (hasMark || d.fractionCount > 0):
		return hasMark && len(fraction) == 0
	case isNumber && hasManyNumbers && len(text) < d.minNumberBytes:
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
