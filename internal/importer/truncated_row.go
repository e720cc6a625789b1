package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// A last row that a logger is still writing can name another series than it will once it is complete.

var errTruncatedName = errors.New("the name in the last cell may be truncated: it ends the file, and is a prefix of another in its column; if it is complete, add a line break")

// finalNameSet holds the tag values or field names that end the records of a file.
type finalNameSet map[string]bool

func (c *column) identifiesSeries() bool { return c.role == roleTag || c.role == roleFieldName }

// checkRecord takes the scanner's records in order, and returns errTruncatedName or nil.
func (s finalNameSet) checkRecord(t *table, scanner *csvScanner, isTerminated bool) error {
	last := len(scanner.cells) - 1
	if last >= len(t.columns) || !t.columns[last].identifiesSeries() {
		return nil
	}
	name := trimCell(scanner.cells[last].Text)
	if !s[string(name)] {
		s[string(name)] = true
	}
	if isTerminated || slices.Contains(scanner.quotedColumns, last) || last < t.findLastUsedColumn() || !t.mayHoldReadings(scanner.cells) {
		return nil
	}
	prefix := strings.TrimLeftFunc(string(scanner.cells[last].Text), unicode.IsSpace)
	for other := range s {
		if len(other) > len(prefix) && strings.HasPrefix(other, prefix) {
			return errTruncatedName
		}
	}
	return nil
}

func (t *table) findLastUsedColumn() int {
	index := len(t.columns) - 1
	for t.columns[index].role == roleEmpty {
		index--
	}
	return index
}

// findTruncatedLine returns the line for which checkRecord fails, or 0.
func (s *csvSource) findTruncatedLine() (truncatedLine int64, err error) {
	if !s.table.columns[s.table.findLastUsedColumn()].identifiesSeries() {
		return 0, nil
	}
	scanner, names := csvScanner{separator: s.separator}, finalNameSet{}
	for part, err := range s.input.readChunks(s.encoding, splitAtCSVRecord(s.separator)) {
		if err != nil {
			return 0, err
		}
		endLine := part.firstLine + countLines(part.text)
		scanner.visitRecords(part, func(line int64, err error) bool {
			if line >= s.firstDataLine && err == nil && names.checkRecord(s.table, &scanner, line < endLine) != nil {
				truncatedLine = line
			}
			return true
		})
	}
	return truncatedLine, nil
}

// checkTruncatedRow fails if the stored value of a difference is from the unterminated row with which an earlier import of the file ended.
func checkTruncatedRow(ctx context.Context, current *file, lines repetition, differences map[uint64]difference) error {
	if lines.importedBytes == 0 || lines.lastCompletedLine >= lines.lastImportedLine {
		return nil
	}
	current.input.maxContentBytes = lines.importedBytes
	defer func() { current.input.maxContentBytes = 0 }()
	return current.visitRows(ctx, func(line int64, parsed row.Row) error {
		if line < lines.lastImportedLine {
			return nil
		}
		readings := newReadingSet()
		readings.applyRow(parsed, true, func(uint64) {})
		for hash, valueHash := range readings.valueHashes {
			if found, isDifferent := differences[hash]; isDifferent && found.valueHash == valueHash {
				return fmt.Errorf("%s:%d was truncated then, and has overwritten the reading of another row", current.input.path, line)
			}
		}
		return nil
	})
}

// wasLastLineRejected reports whether the completed import of a file that has grown since ended in an unterminated line that gave no row.
func (j *job) wasLastLineRejected(ctx context.Context, current *file, lines repetition) bool {
	if lines.importedBytes == 0 || lines.lastCompletedLine != lines.lastImportedLine-1 {
		return false
	}
	start := *current.input
	start.maxContentBytes = lines.importedBytes
	earlier, err := detectLayout(&start, &j.Options)
	var lastRowLine int64
	if err == nil {
		err = earlier.visitRows(ctx, func(line int64, _ row.Row) error { lastRowLine = line; return nil })
	}
	return err == nil && lastRowLine < lines.lastImportedLine
}
