package reader

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// headerLines holds the names, the unit rows and the lines above them, by headerKey. A concatenated file repeats them.
type headerLines map[string][][]string

// headerKey omits the # of a commented header, and the quotes that a byte order mark hides from the scanner.
func headerKey(firstCell []byte) []byte { return bytes.Trim(trimCell(firstCell), `# "`) }

func newHeaderLines(lines ...[]string) headerLines {
	result := headerLines{}
	for _, cells := range lines {
		key := string(headerKey([]byte(cells[0])))
		result[key] = append(result[key], cells)
	}
	return result
}

func (t *table) isRepeatedHeader(cells []row.Value) bool {
	return slices.ContainsFunc(t.headerLines[string(headerKey(cells[0].Text))], func(expected []string) bool {
		for index := 1; index < max(len(cells), len(expected)); index++ {
			var actualText, expectedText []byte
			if index < len(cells) {
				actualText = trimCell(cells[index].Text)
			}
			if index < len(expected) {
				expectedText = trimCell([]byte(expected[index]))
			}
			if !bytes.Equal(actualText, expectedText) {
				return false
			}
		}
		return true
	})
}

// isOtherHeader takes an invalid record that is no repeated header.
func (t *table) isOtherHeader(cells []row.Value) bool {
	texts := listFilledCells(cells)
	return len(texts) > 1 && (slices.Contains(texts, t.columns[t.timeColumn].header) || isTimeName(string(t.readTimeCell(cells))))
}

func newOtherHeaderError(line int64) error {
	return fmt.Errorf("line %d starts a table with other columns; import it as a separate file", line)
}

// isBlank reports whether a record has only empty cells and dashes, as a rule or a row without units does.
func isBlank(cells []row.Value) bool {
	return !slices.ContainsFunc(cells, func(cell row.Value) bool {
		text := trimCell(cell.Text)
		return len(text) > 0 && (text[0] != '-' || len(bytes.Trim(text, "-+")) > 0) // psql joins the dashes of its columns with +.
	})
}

// listFilledCells returns the trimmed cells that are not empty.
func listFilledCells(cells []row.Value) (texts []string) {
	for _, cell := range cells {
		if text := trimCell(cell.Text); len(text) > 0 {
			texts = append(texts, string(text))
		}
	}
	return texts
}

func (t *table) isNumberOrDate(cell row.Value) bool {
	text := trimCell(cell.Text)
	return isNumberLike(text) || t.times.isDate(text)
}

// isComment reports whether an invalid record starts with #, and is neither a damaged row of a source named like #3, nor one with a spreadsheet's error for its time.
func (t *table) isComment(cells []row.Value) bool {
	first := cells[0].Text
	switch {
	case !bytes.HasPrefix(first, []byte("#")) || t.isExport:
		return false
	case len(listFilledCells(cells[1:])) == 0, t.timeColumn == 0 && bytes.HasPrefix(first, []byte("# ")):
		return true
	}
	return len(cells) < len(t.columns) && !slices.ContainsFunc(cells[1:], t.isNumberOrDate)
}

// isText reports whether an invalid record is a comment or other text, which --skip-comments skips. Any other may be a damaged row: it has what
// remains of a time, or it starts unlike every line above the data, and has a date, or the cells of a row with values in most or without a time.
func (t *table) isText(cells []row.Value) bool {
	if t.isComment(cells) {
		return true
	}
	timeText := t.readTimeCell(cells)
	if t.times.isDate(timeText) || countRunes(timeText, unicode.IsDigit) > countRunes(timeText, unicode.IsLetter) || failedTimePattern.Match(timeText) {
		return false
	}
	if key := headerKey(cells[0].Text); len(key) > 0 && t.headerLines[string(key)] != nil {
		return true
	}
	if slices.ContainsFunc(cells, func(cell row.Value) bool { return t.times.isDate(trimCell(cell.Text)) }) {
		return false
	}
	if len(cells) != len(t.columns) {
		return true
	}
	// A spreadsheet pads a title to the width of the table, so most of its cells are empty.
	valueCount := len(listFilledCells(cells)) - min(len(timeText), 1)
	hasMostValues, hasNumber := 2*valueCount >= len(cells), slices.ContainsFunc(cells, t.isNumberOrDate)
	if t.isMissing(timeText) {
		return !hasMostValues && !hasNumber
	}
	return !hasMostValues || !hasNumber
}

// readTimeCell returns nil for a record that ends before the time column.
func (t *table) readTimeCell(cells []row.Value) []byte {
	if t.timeColumn >= len(cells) {
		return nil
	}
	return trimCell(cells[t.timeColumn].Text)
}

func countRunes(text []byte, isCounted func(rune) bool) (runeCount int) {
	for _, character := range string(text) {
		if isCounted(character) {
			runeCount++
		}
	}
	return runeCount
}

// textLineCheck stops an import at text between two data rows, which may name another source or zone for the rows below it.
// The wording of the text plays no part.
type textLineCheck struct {
	*planner
	parser        *converter
	seriesColumns []int // The tags, and the field name of a long table.
	hasDataRow    bool
	pending       error // For the first text after a data row.
	// timeless is the error for a row without a time since the last data row. It applies if the times start anew below that row.
	timeless error
	// previousTime is that of the last data row. hasRisen and hasFallen describe the steps up to it.
	previousTime        int64
	hasRisen, hasFallen bool
}

// addDataRow fails if text precedes it.
func (c *textLineCheck) addDataRow(moment instant) error {
	rises, falls := c.hasDataRow && moment.earlier > c.previousTime, c.hasDataRow && moment.later < c.previousTime
	if c.pending == nil && c.hasRisen != c.hasFallen && (rises && c.hasFallen || falls && c.hasRisen) && len(c.seriesColumns) == 0 {
		c.pending = c.timeless
	}
	c.hasDataRow, c.timeless, c.previousTime = true, nil, moment.earlier
	c.hasRisen, c.hasFallen = c.hasRisen || rises, c.hasFallen || falls
	return c.pending
}

// addInvalidRecord fails at another header, since no flag can make the rows below it fit.
func (c *textLineCheck) addInvalidRecord(line int64, cells []row.Value) error {
	if isBlank(cells) || c.isRepeatedHeader(cells) {
		return nil
	}
	texts := listFilledCells(cells)
	if c.isOtherHeader(cells) && (len(cells) == len(c.columns) || !c.isComment(cells) || c.sample.hasCommentedHeader) {
		return newOtherHeaderError(line)
	}
	if c.options.TimeZone == "" && c.isText(cells) {
		if err := c.checkDaylightSaving(line, strings.Join(texts, " ")); err != nil {
			return err
		}
	}
	if c.pending != nil || !c.hasDataRow || c.skipsText || c.isCommentedRow(cells) {
		return nil
	}
	err := fmt.Errorf("line %d, %.64q, is text between data rows; if it names another source or zone, import each part as a separate file; "+
		"otherwise give --skip-comments", line, strings.Join(texts, " "))
	if c.isText(cells) || !c.hasDamagedTime(cells) || c.isTitle(cells) {
		c.pending = err
	} else {
		c.timeless = err
	}
	return nil
}

// isTitle reports whether a record like ",Vestas,2000" has no time, and both a word and a number in columns of numbers.
// A logger that fails writes its placeholder for all of them.
func (c *textLineCheck) isTitle(cells []row.Value) bool {
	hasWord, hasNumber := false, false
	for index, cell := range cells[:min(len(cells), len(c.columns))] {
		text, surveyed := trimCell(cell.Text), &c.columns[index]
		if index != c.timeColumn && surveyed.isMostly(surveyed.numberCount) && !c.isMissing(text) {
			hasWord, hasNumber = hasWord || !isNumberLike(text), hasNumber || isNumberLike(text)
		}
	}
	return hasWord && hasNumber && len(c.readTimeCell(cells)) == 0
}

// failedTimePattern matches what pandas and spreadsheets of any language write in place of a time: NaT, #WERT! or ####.
var failedTimePattern = regexp.MustCompile(`^(NaT|#\S*[!?#])$`)

// hasDamagedTime reports whether the time cell is a missing or failed value, a date, the start of a time at the end of a cut line,
// or has over half as many digits as the last valid time. The other cells prove nothing, since a title may have numbers and dates too.
func (c *textLineCheck) hasDamagedTime(cells []row.Value) bool {
	text := c.readTimeCell(cells)
	if c.timeColumn < len(cells) && c.isMissing(text) || c.times.isDate(text) || failedTimePattern.Match(text) {
		return true
	}
	isCut := len(cells) == c.timeColumn+1 && len(text) > 0 && isDigits(text[:1])
	return isCut || 2*countRunes(text, unicode.IsDigit) > countRunes(c.parser.timeText, unicode.IsDigit)
}

func (c *textLineCheck) isCommentedRow(cells []row.Value) bool {
	cells = slices.Clone(cells)
	cells[0].Text = bytes.TrimLeft(cells[0].Text, "# ")
	if c.parser.checkCellCount(cells) != nil {
		return false
	}
	_, err := c.parser.parseTime(cells)
	return err == nil
}
