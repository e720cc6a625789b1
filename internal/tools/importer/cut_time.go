package importer

import "errors"

var errCutTime = errors.New("the time may be cut: it ends the file, and is shorter than all others or lacks their suffix or offset; if it is whole, add a line break")

// cutTimeDetector finds a last row whose time may lack its end, as in a file that a logger is still writing.
type cutTimeDetector struct {
	lastLine int64
	// minEarlierLength is 0 without an earlier row.
	lastLength, minEarlierLength int
	// firstLineWithoutSuffix is that of the first time that does not end in a letter, as one with PM does.
	firstLineWithoutSuffix int64
	offsets                offsetSpellings
}

// addTime takes the times of a file in order. text is not empty.
func (d *cutTimeDetector) addTime(line int64, text []byte) {
	if d.firstLineWithoutSuffix == 0 && text[len(text)-1] < 'A' {
		d.firstLineWithoutSuffix = line
	}
	if d.minEarlierLength == 0 || d.lastLength < d.minEarlierLength {
		d.minEarlierLength = d.lastLength
	}
	d.lastLine, d.lastLength = line, len(text)
}

// isLastSuspect reports whether the last time is the shortest, or the only one without a suffix.
func (d *cutTimeDetector) isLastSuspect() bool {
	return d.lastLength < d.minEarlierLength || d.minEarlierLength > 0 && d.firstLineWithoutSuffix == d.lastLine
}

// isCut reports whether line has a suspect time, and ends part without a line break. Only a file's last chunk can.
func (d *cutTimeDetector) isCut(part chunk, line int64) bool {
	return (line == d.lastLine && d.isLastSuspect() || d.offsets.isSuspect(line)) && line == part.firstLine+countLines(part.text)
}

// endsWithCutTime is isCut for a record whose last cell is the time, or the time of day.
func (t *table) endsWithCutTime(part chunk, line int64, cellCount int) bool {
	last := cellCount - 1
	return (last == t.timeColumn || last == t.clockColumn) && t.columns[last].lengths.isCut(part, line)
}
