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
// tokens are a proper prefix of those of an earlier time, or the same with a shorter final token. Loggers omit a fraction
// of zero, so times are also compared without the fraction of their seconds.
type cutTimeDetector struct {
	// finalLengths holds the length of the longest final token of each shape of the earlier times.
	finalLengths map[string]int
	lastTime     []byte
	lastLine     int64
	shape        []byte
}

// visitShapes passes the shape of text, with 0 for each run of digits and a for each run of letters, and the length of its final token.
// If the seconds have a fraction, it also passes the shape without that.
func (d *cutTimeDetector) visitShapes(text []byte, visit func(shape []byte, finalLength int)) {
	shape, finalLength := d.shape[:0], 0
	for _, character := range text {
		switch {
		case character-'0' <= 9:
			character = '0'
		case character|0x20-'a' < 26:
			character = 'a'
		case character == '+':
			character = '-'
		}
		if (character != '0' && character != 'a') || len(shape) == 0 || shape[len(shape)-1] != character {
			shape, finalLength = append(shape, character), 0
		}
		finalLength++
	}
	d.shape = shape
	visit(shape, finalLength)
	if index := max(bytes.Index(shape, []byte(":0.0")), bytes.Index(shape, []byte(":0,0"))); index >= 0 {
		if index+len(":0.0") == len(shape) {
			finalLength = len("59")
		}
		visit(append(shape[:index+len(":0")], shape[index+len(":0.0"):]...), finalLength)
	}
}

// addTime takes the times that no value follows in their rows, in order.
func (d *cutTimeDetector) addTime(line int64, text []byte) {
	if d.finalLengths == nil {
		d.finalLengths = map[string]int{}
	} else {
		d.visitShapes(d.lastTime, func(shape []byte, finalLength int) {
			if d.finalLengths[string(shape)] < finalLength && len(d.finalLengths) < maxTrackedValues {
				d.finalLengths[string(shape)] = finalLength
			}
		})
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
			if strings.HasPrefix(earlier, string(shape)) && (len(earlier) > len(shape) || earlierLength > finalLength) {
				line = d.lastLine
			}
		}
	})
	return line
}
