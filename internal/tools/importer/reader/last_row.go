package reader

import (
	"bytes"
	"errors"
	"strings"
)

var errCutTime = errors.New("the time may be cut: it ends the file, and earlier times continue where it ends; if it is whole, add a line break")

// cutTimeDetector finds a last row that ends within its time, as in a file that a logger is still writing.
//
// A time consists of tokens: runs of digits, runs of letters, and single other characters. The last time is suspect if its
// tokens are a proper prefix of those of an earlier time, or the same with a shorter final token. Loggers omit the zeros of
// a fraction, so times are compared without it, unless one has a trailing zero there and none lacks a fraction.
type cutTimeDetector struct {
	// finalLengths holds the length of the longest final token of each shape of the earlier times.
	finalLengths                     map[string]int
	hasTrailingZero, hasWholeSeconds bool
	lastTime, shape                  []byte
	lastLine                         int64
}

// visitShapes passes the shape of text, with 0 for each run of digits and a for each run of letters, and the length of its final token.
// If the seconds have a fraction, it also passes the shape without that, and returns true.
func (d *cutTimeDetector) visitShapes(text []byte, visit func(shape []byte, finalLength int)) (hasFraction bool) {
	shape, finalLength := d.shape[:0], 0
	for _, character := range text {
		switch {
		case character-'0' <= 9:
			character = '0'
		case character|0x20-'a' < 26:
			character = 'a'
		case character == '+':
			character = '-'
		case character == ',':
			character = '.'
		}
		if (character != '0' && character != 'a') || len(shape) == 0 || shape[len(shape)-1] != character {
			shape, finalLength = append(shape, character), 0
		}
		finalLength++
	}
	d.shape = shape
	visit(shape, finalLength)
	if string(shape) == "0.0" { // A Unix time.
		visit(shape[:1], len(text)-finalLength-len("."))
		return true
	}
	before, after, hasFraction := bytes.Cut(shape, []byte(":0.0"))
	if hasFraction {
		if len(after) == 0 {
			finalLength = len("59")
		}
		visit(append(shape[:len(before)+len(":0")], after...), finalLength)
	}
	return hasFraction
}

// addTime takes the times that no value follows in their rows, in order.
func (d *cutTimeDetector) addTime(line int64, text []byte) {
	if d.finalLengths == nil {
		d.finalLengths = map[string]int{}
	} else {
		hasFraction := d.visitShapes(d.lastTime, func(shape []byte, finalLength int) {
			if d.finalLengths[string(shape)] < finalLength && len(d.finalLengths) < maxTrackedValues {
				d.finalLengths[string(shape)] = finalLength
			}
		})
		d.hasWholeSeconds = d.hasWholeSeconds || !hasFraction
		d.hasTrailingZero = d.hasTrailingZero || bytes.HasSuffix(d.lastTime, []byte("0"))
	}
	d.lastLine, d.lastTime = line, append(d.lastTime[:0], text...)
}

// findCutLine returns the line of the last time if that is suspect and the input ends there, and otherwise 0.
func (d *cutTimeDetector) findCutLine(unterminatedLine int64) (line int64) {
	if d.lastLine != unterminatedLine {
		return 0
	}
	d.visitShapes(d.lastTime, func(shape []byte, finalLength int) {
		for earlier, earlierLength := range d.finalLengths {
			isOptional := (earlier == "0.0" || strings.HasSuffix(earlier, ":0.0")) && (d.hasWholeSeconds || !d.hasTrailingZero)
			if !isOptional && strings.HasPrefix(earlier, string(shape)) && (len(earlier) > len(shape) || earlierLength > finalLength) {
				line = d.lastLine
			}
		}
	})
	return line
}
