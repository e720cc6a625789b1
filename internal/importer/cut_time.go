package importer

import "errors"

var errCutTime = errors.New("the time may be cut: it ends the file, and is shorter than all others; if it is whole, add a line break")

// cutTimeDetector finds a last row whose time may lack its end, as in a file that a logger is still writing.
type cutTimeDetector struct {
	lastLine int64
	// minEarlierLength is 0 without an earlier row.
	lastLength, minEarlierLength int
}

// addTime takes the times of a file in order. length is positive.
func (d *cutTimeDetector) addTime(line int64, length int) {
	if d.minEarlierLength == 0 || d.lastLength < d.minEarlierLength {
		d.minEarlierLength = d.lastLength
	}
	d.lastLine, d.lastLength = line, length
}

// isCut reports whether line has the shortest time, and ends part without a line break. Only a file's last chunk can.
func (d *cutTimeDetector) isCut(part chunk, line int64) bool {
	return line == d.lastLine && d.lastLength < d.minEarlierLength && line == part.firstLine+countLines(part.text)
}

// endsWithCutTime is isCut for a record whose last cell is the time, or the time of day.
func (t *table) endsWithCutTime(part chunk, line int64, cellCount int) bool {
	last := cellCount - 1
	return (last == t.timeColumn || last == t.clockColumn) && t.columns[last].lengths.isCut(part, line)
}
