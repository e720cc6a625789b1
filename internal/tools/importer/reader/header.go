package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	maxSampleRecords = 2000
	// maxUnitRows bounds the rows between the header and the data.
	maxUnitRows  = 4
	encodingHint = "the text is not UTF-8; name its encoding with --encoding, such as --encoding windows-1252"
)

// record is a non-blank record of the first chunk. Its cells are trimmed.
type record struct {
	line                   int64
	cells                  []string
	dateColumns            []int
	numberCount, textCount int
}

func (r *record) isData() bool {
	return len(r.cells) > 1 && (len(r.dateColumns) > 0 || r.numberCount > 0)
}

// isNote reports whether a record below the header is a comment or a line like "Time zone: UTC".
func (r *record) isNote() bool {
	isOneText := r.textCount == 1 && !r.isData() && (strings.HasPrefix(r.cells[0], "#") || strings.Contains(r.cells[0], ": "))
	return isOneText || zoneLinePattern.MatchString(strings.Join(r.cells, " "))
}

// csvStart is what precedes the data of a CSV file, and a sample of the data.
type csvStart struct {
	sample
	headerLine, firstDataLine int64
}

func (s *csvStart) describe() string {
	return fmt.Sprintf("format: CSV, separator %q, header on line %d, data from line %d", s.separator, s.headerLine, s.firstDataLine)
}

func readRecords(text []byte, separator byte, options *Options) (records []record) {
	scanner := csvScanner{separator: separator}
	times := timeFormat{layout: options.TimeLayout}
	scanner.visitRecords(chunk{text: text, firstLine: 1}, func(line int64, err error) bool {
		current := record{line: line}
		for index, cell := range scanner.cells {
			trimmed := trimCell(cell.Text)
			current.cells = append(current.cells, string(trimmed))
			switch {
			case len(trimmed) == 0:
			case times.isDate(trimmed):
				current.dateColumns = append(current.dateColumns, index)
			case isNumberLike(trimmed):
				current.numberCount++
			default:
				current.textCount++
			}
		}
		if err == nil && (current.textCount > 0 || current.isData()) {
			records = append(records, current)
		}
		return len(records) < maxSampleRecords+options.HeaderLine
	})
	return records
}

// selectSeparator returns the separator that gives the most records with a date, then with a number.
// The comma loses a tie, because it is also a decimal separator.
func selectSeparator(text []byte, options *Options) (separator byte, records []record) {
	bestScore := -1
	for _, candidate := range []byte(cmp.Or(options.Separator, "\t;|,")) {
		if bytes.IndexByte(text, candidate) < 0 {
			continue
		}
		parsed := readRecords(text, candidate, options)
		score := 0
		for _, current := range parsed {
			if current.isData() {
				score += 1 + min(len(current.dateColumns), 1)*maxSampleRecords
			}
		}
		if score > bestScore {
			separator = candidate
			records = parsed
			bestScore = score
		}
	}
	return separator, records
}

// findHeader locates the column names among titles, comments and unit rows.
func findHeader(text []byte, options *Options) (*csvStart, error) {
	if bytes.Count(text, []byte{0}) > len(text)/8 {
		return nil, errors.New("the file has many NUL bytes; if it is text, name its encoding with --encoding, such as --encoding utf-16le")
	}
	separator, records := selectSeparator(text, options)
	dataIndex := findFirstDataRecord(records)
	if dataIndex < 0 {
		return nil, errors.New("found no row with a timestamp and a value; if there are some, see --format, --separator and --time-layout")
	}
	headerIndex := slices.IndexFunc(records, func(current record) bool { return current.line == int64(options.HeaderLine) })
	if options.HeaderLine == 0 {
		headerIndex = selectHeader(records, dataIndex)
	}
	if headerIndex < 0 {
		return nil, fmt.Errorf("found no column names above the data on line %d; add them, or give their line with --header-line", records[dataIndex].line)
	}
	header := records[headerIndex]
	firstData := records[dataIndex]
	start := &csvStart{sample: sample{separator: separator}, headerLine: header.line, firstDataLine: header.line + 1}
	start.names = header.cells
	start.isSeparatedByCommas = separator == ','
	start.hasCommentedHeader = strings.HasPrefix(start.names[0], "#")
	start.names[0] = strings.TrimSpace(strings.TrimLeft(start.names[0], "#"))
	start.preamble = slices.Clone(records[:headerIndex])
	isTimeColumn := func(index int) bool {
		isNamed := func(name string) bool { return simplifyName(name) == simplifyName(start.names[index]) }
		return slices.Contains(firstData.dateColumns, index) || isTimeName(start.names[index]) || slices.ContainsFunc(options.TimeColumns, isNamed)
	}
	records = records[headerIndex+1:]
	for _, current := range append(records, header) {
		if slices.ContainsFunc(current.cells, func(cell string) bool { return !utf8.ValidString(cell) }) {
			return nil, fmt.Errorf("line %d: %s", current.line, encodingHint)
		}
	}
	data := slices.DeleteFunc(slices.Clone(records), func(current record) bool { return current.line < firstData.line || !current.isData() })
	for _, current := range records {
		isRule := strings.Trim(strings.Join(current.cells, ""), "-") == ""
		if len(start.unitRows) < maxUnitRows && !current.isNote() && isUnitRow(current, len(start.names), isTimeColumn) && differsFromData(current, data) {
			start.unitRows = append(start.unitRows, current.cells)
		} else if current.isNote() {
			start.preamble = append(start.preamble, current)
		} else if !isRule {
			break
		}
		start.firstDataLine = current.line + 1
	}
	return start, nil
}

// isUnitRow accepts a few cells like "1" or "(%)" among the units, but none that may be the row's time.
func isUnitRow(r record, columnCount int, isTimeColumn func(index int) bool) bool {
	for index, cell := range r.cells[:min(len(r.cells), columnCount)] {
		if cell != "" && isDigits([]byte(cell[:1])) && isTimeColumn(index) {
			return false
		}
	}
	return len(r.dateColumns) == 0 && 4*r.numberCount < r.textCount
}

// differsFromData reports whether r cannot be a row that lacks its time: it has no fraction, and
// its texts above columns of numbers far outnumber those that the data has in the same column.
func differsFromData(r record, data []record) bool {
	unitCount, recurringCount := 0, 0
	for index, cell := range r.cells {
		hasCell := func(other record) bool { return index < len(other.cells) && other.cells[index] == cell }
		hasNumber := func(other record) bool {
			return index < len(other.cells) && isNumberLike([]byte(other.cells[index])) && !slices.Contains(other.dateColumns, index)
		}
		switch _, isMissing := lookUpMissing([]byte(cell)); {
		case isMissing:
		case isNumberLike([]byte(cell)):
			if strings.ContainsAny(cell, ".,") {
				return false
			}
		case slices.ContainsFunc(data, hasCell):
			recurringCount++
		case slices.ContainsFunc(data, hasNumber):
			unitCount++
		}
	}
	return unitCount > 4*recurringCount
}

// checkPreamble fails if a line above the detected header is a row of the table.
func (p *planner) checkPreamble() error {
	for _, above := range p.sample.preamble {
		if p.options.HeaderLine != 0 || len(above.cells) != len(p.columns) || 2*(above.numberCount+above.textCount+len(above.dateColumns)) <= len(p.columns) {
			continue
		}
		cells := make([]row.Value, len(above.cells))
		for index, cell := range above.cells {
			cells[index] = row.StringValue([]byte(cell))
		}
		// A label in the first cell, as in "Exported,2024-01-31", marks a title.
		_, err := p.newConverter(nil).parseTime(cells)
		if err == nil && (p.timeColumn == 0 || above.numberCount > 0) {
			return fmt.Errorf("line %d looks like data, but precedes the column names; give their line with --header-line", above.line)
		}
	}
	return nil
}

// findFirstDataRecord returns the index of the first record that resembles most records
// with data, or -1. A line such as "Exported,2024-01-31" above the header does not.
func findFirstDataRecord(records []record) int {
	var numberCounts []int
	dateCounts := map[int]int{}
	dateColumn := -1
	for _, current := range records {
		if current.isData() {
			numberCounts = append(numberCounts, current.numberCount)
			for _, column := range current.dateColumns {
				dateCounts[column]++
				if dateCounts[column] > dateCounts[dateColumn] {
					dateColumn = column
				}
			}
		}
	}
	if len(numberCounts) == 0 {
		return -1
	}
	slices.Sort(numberCounts)
	hasDates := 2*dateCounts[dateColumn] >= len(numberCounts)
	minNumberCount := min(2, numberCounts[len(numberCounts)/2])
	return slices.IndexFunc(records, func(current record) bool {
		if hasDates {
			return slices.Contains(current.dateColumns, dateColumn) && current.numberCount >= min(1, minNumberCount)
		}
		return current.isData() && current.numberCount >= minNumberCount && !slices.ContainsFunc(current.cells, isTimeName)
	})
}

// selectHeader returns the index of the record above dataIndex that names the most
// columns, preferring one that names the time column, or -1. Of adjacent equals the
// first wins, because units follow names.
func selectHeader(records []record, dataIndex int) int {
	data := records[dataIndex]
	bestIndex := -1
	bestScore := 0
	for index, candidate := range records[:dataIndex] {
		if len(candidate.dateColumns) > 0 || candidate.textCount == 0 || 2*len(candidate.cells) <= len(data.cells) {
			continue
		}
		if bestIndex >= 0 && slices.Equal(candidate.cells, records[bestIndex].cells) { // A repeated header.
			continue
		}
		names := map[string]bool{}
		bonus := 0
		for column, cell := range candidate.cells[:min(len(candidate.cells), len(data.cells))] {
			if cell == "" {
				continue
			}
			names[cell] = true
			if isTimeName(cell) && (slices.Contains(data.dateColumns, column) || isNumberLike([]byte(data.cells[column]))) {
				bonus = 1 + len(data.cells)/2
			}
		}
		score := len(names) + bonus
		if score > bestScore || score == bestScore && bestIndex >= 0 && candidate.line-records[bestIndex].line > int64(index-bestIndex) {
			bestIndex = index
			bestScore = score
		}
	}
	return bestIndex
}
