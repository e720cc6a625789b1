package reader

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxTrackedValues bounds the distinct cells that one columnSurvey counts.
const maxTrackedValues = 1 << 12

// offsetLayout declares the end of a time like T10:00-11:00 as an offset.
const offsetLayout = "2006-01-02T15:04Z07:00"

// columnSurvey describes the cells of one column in the whole file.
type columnSurvey struct {
	// presentCount excludes missing values, and the other counts are subsets of it.
	presentCount, numberCount, integerCount, fractionCount, pointZeroCount, booleanCount, dateCount, clockCount int

	emptyCount  int
	firstText   string
	lastWord    []byte         // The last cell that only presentCount counts. Its repetitions need no parsing.
	variation   string         // Two different cells, for a message. Empty if the column is constant.
	countByHash map[uint64]int // Of the first maxTrackedValues distinct cells.
	// firstNames holds the leading distinct cells, and hasOtherOrder means that the cells do not repeat them in turn.
	firstNames    []string
	hasOtherOrder bool

	exponentCode, paddedCode         string // Cells like 1E5 and 0010, or empty.
	unquotedPaddedCode               string
	hasQuotedCode, hasUnquotedNumber bool
	hasMissingWithComma              bool // --missing matches a cell like -9999,0.
	integerWidth                     int  // The length of all unsigned integers, or -1 if they differ.

	roundedCount     int // The numbers that match roundedFloatPattern.
	compactDateCount int // The leading numbers that also read as a date and time, like 1201240950.

	decimals decimalEvidence
	dates    dateEvidence
	units    unitEvidence
}

// dateEvidence describes the cells of a column that are dates.
type dateEvidence struct {
	// The examples of dates that prove an order, and of one that needs an order and proves none.
	dayFirst, monthFirst, unordered string
	hasShortYears                   bool
	hasClocks                       bool // Some date has a time of day,
	hasDaytime                      bool // and some is not at midnight.
	// provenSeparators and unorderedSeparators hold the first separator of those two kinds of date.
	provenSeparators, unorderedSeparators string
	// For dates like 31-Jan-24: the last one, an example, and how much more often its last number changes than its first.
	lastNamedParts    [3]int
	namedExample      string
	excessYearChanges int
	// intervalExample is a time like T10:00-11:00, and hasEndBeforeStart shows one like T12:00-11:00.
	intervalExample             string
	hasEndBeforeStart           bool
	evidenceByOffset            map[time.Duration]offsetEvidence // Of the negative offsets.
	hasProvenInterval           bool                             // Some time is like T06:00-18:00, which no zone has as its offset.
	hasOtherLayout              bool                             // Some date does not match offsetLayout.
	localExample, offsetExample string
}

// offsetEvidence shows whether a suffix like -06:00 is an offset. date and clock are of its last time.
type offsetEvidence struct {
	isProven bool
	date     [3]int
	clock    time.Duration
}

// addOffsetEvidence accepts an offset that follows two times of day on one date, as intervals would overlap.
func (e *dateEvidence) addOffsetEvidence(parsed *civilTime) {
	last, found := e.evidenceByOffset[parsed.offset]
	if last.isProven {
		return
	}
	if e.evidenceByOffset == nil {
		e.evidenceByOffset = map[time.Duration]offsetEvidence{}
	}
	isProven := found && last.date == parsed.parts && last.clock != parsed.clock
	e.evidenceByOffset[parsed.offset] = offsetEvidence{isProven, parsed.parts, parsed.clock}
}

func formatExample(line int64, text []byte) string {
	return fmt.Sprintf("%.64q on line %d", text, line)
}

// addIntervalEvidence also takes a time that is invalid because of its offset.
func (e *dateEvidence) addIntervalEvidence(parsed *civilTime) {
	e.hasProvenInterval = e.hasProvenInterval || parsed.mayBeInterval && parsed.offset < -12*time.Hour
}

// checkIntervals fails if the offsets may be the ends of intervals. offsetRemedy declares them as offsets.
func (e *dateEvidence) checkIntervals(offsetRemedy string) error {
	hasOnlyOffsets := e.hasEndBeforeStart && !e.hasProvenInterval
	for _, evidence := range e.evidenceByOffset {
		hasOnlyOffsets = hasOnlyOffsets && (evidence.isProven || e.hasOtherLayout) // offsetRemedy would reject the times of another layout.
	}
	if e.intervalExample == "" || hasOnlyOffsets {
		return nil
	}
	return fmt.Errorf("the time %s may be an interval or have an offset; for an offset, %s; for an interval, remove its end", e.intervalExample, offsetRemedy)
}

func (e *dateEvidence) addDate(line int64, text []byte, parsed *civilTime) {
	e.hasClocks = e.hasClocks || parsed.hasClock
	e.hasDaytime = e.hasDaytime || parsed.clock != 0
	if !parsed.hasOffset && e.localExample == "" {
		e.localExample = formatExample(line, text)
	} else if parsed.hasOffset && e.offsetExample == "" {
		e.offsetExample = string(text)
	}
	if !e.hasOtherLayout {
		_, err := time.Parse(offsetLayout, string(text))
		e.hasOtherLayout = err != nil
	}
	if parsed.offset < 0 && !e.hasOtherLayout {
		e.addOffsetEvidence(parsed)
	}
	if parsed.mayBeInterval && parsed.offset < 0 {
		e.hasEndBeforeStart = e.hasEndBeforeStart || -parsed.offset <= parsed.clock
		if e.intervalExample == "" {
			e.intervalExample = formatExample(line, text)
		}
	}
	if parsed.order == "dmy" && parsed.hasShortYear {
		e.addNamedMonth(line, text, parsed.parts)
	}
	if parsed.order != "" {
		return
	}
	example := &e.unordered
	switch first, second := parsed.parts[0], parsed.parts[1]; {
	case parsed.hasShortYear:
		e.hasShortYears = true
	case first > 12 && first <= 31 && second <= 12:
		example = &e.dayFirst
	case second > 12 && second <= 31 && first <= 12:
		example = &e.monthFirst
	}
	if *example == "" {
		*example = formatExample(line, text)
	}
	separators := &e.provenSeparators
	if example == &e.unordered {
		separators = &e.unorderedSeparators
	}
	if separator := bytes.TrimLeft(text, digitCharacters)[0]; strings.IndexByte(*separators, separator) < 0 {
		*separators += string(rune(separator))
	}
}

func (e *dateEvidence) addNamedMonth(line int64, text []byte, parts [3]int) {
	if e.namedExample == "" {
		e.namedExample, e.lastNamedParts = formatExample(line, text), parts
	}
	if parts[2] != e.lastNamedParts[2] {
		e.excessYearChanges++
	}
	if parts[0] != e.lastNamedParts[0] {
		e.excessYearChanges--
	}
	e.lastNamedParts = parts
}

// surveyColumns reads the whole file, so that no decision depends on the order of its rows.
func (p *planner) surveyColumns() error {
	minCellCount := 0
	for index := range p.columns {
		p.columns[index].countByHash = map[uint64]int{}
		if p.columns[index].header != "" {
			minCellCount = index + 1
		}
	}
	if p.isTyped {
		return p.surveyTypedColumns()
	}
	return p.sample.visitRecords(func(line int64, cells []row.Value, quotedColumns []int) bool {
		if len(cells) < minCellCount || !p.mayHoldReadings(cells) {
			return true
		}
		p.rowCount++
		for index := range min(len(cells), len(p.columns)) {
			if current := &p.columns[index]; p.needsSurvey(current) {
				_, isQuoted := slices.BinarySearch(quotedColumns, index)
				p.surveyCell(current, line, trimCell(formatValue(&cells[index])), isQuoted)
			}
		}
		return true
	})
}

func (p *planner) needsSurvey(c *column) bool {
	return !p.isExport || p.isUnmarkedWide() || c.role == roleTime || c.role == roleTag
}

// surveyTypedColumns surveys the columns of Parquet in parallel. It skips no row, so they are independent.
func (p *planner) surveyTypedColumns() error {
	var workers errgroup.Group
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	errs := make([]error, len(p.columns))
	for index := range p.columns {
		if p.sample.types[index].convert != nil && p.needsSurvey(&p.columns[index]) {
			workers.Go(func() error { errs[index] = p.surveyTypedColumn(index); return nil })
		}
	}
	_ = workers.Wait() // errs keeps the order of the columns.
	p.rowCount = p.sample.typedRowCount
	for index := range p.columns {
		if p.sample.types[index].convert == nil && p.needsSurvey(&p.columns[index]) {
			p.columns[index].emptyCount = p.rowCount
		}
	}
	return cmp.Or(errs...)
}

func (p *planner) surveyTypedColumn(index int) error {
	surveyed := p.columns[index] // A copy shares no cache line with another goroutine's.
	defer func() { p.columns[index] = surveyed }()
	isTimestamp := p.sample.types[index].isTimestamp
	var buffer []byte
	return p.sample.visitColumns([]int{index}, func(line int64, cells []row.Value, _ []int) bool {
		switch cell := &cells[index]; {
		case isTimestamp && cell.Kind == row.KindInt:
			surveyed.presentCount++
			surveyed.dateCount++
			surveyed.dates.hasClocks = true
			surveyed.dates.hasDaytime = surveyed.dates.hasDaytime || int64(cell.Bits)%int64(dayLength) != 0
		case cell.Kind < row.KindBool:
			buffer = appendNumberText(buffer[:0], cell.Kind, cell.Bits)
			p.surveyCell(&surveyed, line, buffer, false)
		default:
			p.surveyCell(&surveyed, line, trimCell(formatValue(cell)), false)
		}
		return true
	})
}

// mayHoldReadings is false for a record that lacks a time or a value, whichever column has the time.
func (t *table) mayHoldReadings(cells []row.Value) bool {
	filledCount := 0
	hasDigits := false
	for _, cell := range cells {
		if len(trimCell(cell.Text)) > 0 {
			filledCount++
			hasDigits = hasDigits || bytes.ContainsAny(cell.Text, digitCharacters)
		}
		if filledCount > 1 && hasDigits {
			return !t.isRepeatedHeader(cells)
		}
	}
	return false
}

func (p *planner) surveyCell(c *column, line int64, text []byte, isQuoted bool) {
	if len(text) == 0 {
		c.emptyCount++
		return
	}
	shape, isPlain := scanPlainNumber(text)
	if (!isPlain || len(p.missing) > 0) && p.isMissing(text) {
		c.hasMissingWithComma = c.hasMissingWithComma || shape.mark == ','
		return
	}
	c.presentCount++
	c.trackValue(line, text)
	if !c.hasOtherOrder {
		c.trackRotation(text)
	}
	if p.times.layout != "" {
		if parsed, err := time.Parse(p.times.layout, string(text)); err == nil {
			c.dateCount++
			c.dates.hasDaytime = c.dates.hasDaytime || parsed.Hour()+parsed.Minute()+parsed.Second() > 0
			c.dates.hasClocks = c.dates.hasDaytime
			return
		}
	}
	if isPlain {
		c.addNumber(line, text, shape, isQuoted)
		c.decimals.addPlainNumber(line, text, shape)
		return
	}
	if bytes.Equal(text, c.lastWord) {
		return
	}
	parsed, isDate := parseCivilTime(text)
	c.dates.addIntervalEvidence(&parsed)
	if isDate {
		c.dateCount++
		c.dates.addDate(line, text, &parsed)
	} else if isNumberLike(text) {
		c.addNumber(line, text, shape, isQuoted)
		c.decimals.addCell(line, text)
	} else if _, isBoolean := parseBoolean(text); isBoolean {
		c.booleanCount++
	} else if startsWithClock(text) {
		c.clockCount++
	} else {
		c.lastWord = append(c.lastWord[:0], text...)
	}
}

func (c *columnSurvey) trackValue(line int64, text []byte) {
	if c.presentCount == 1 {
		c.firstText = string(text)
	} else if c.variation == "" && string(text) != c.firstText {
		c.variation = fmt.Sprintf("%.64q, then %s", c.firstText, formatExample(line, text))
	}
	if len(c.countByHash) < maxTrackedValues {
		c.countByHash[xxh3.Hash(text)]++
	} else if c.fractionCount == 0 { // That many fractions are measured, however often they recur.
		if hash := xxh3.Hash(text); c.countByHash[hash] > 0 {
			c.countByHash[hash]++
		}
	}
}

func (c *columnSurvey) trackRotation(text []byte) {
	if index := c.presentCount - 1; index == len(c.firstNames) && !slices.Contains(c.firstNames, string(text)) {
		c.firstNames = append(c.firstNames, string(text))
		c.hasOtherOrder = len(c.firstNames) > maxRotatingSources || !sourceValuePattern.Match(text)
	} else {
		c.hasOtherOrder = len(c.firstNames) == 0 || c.firstNames[index%len(c.firstNames)] != string(text)
	}
}

// rotatesLikeSources reports whether the cells are names like T1 and T2 that follow each other in a fixed order, as polled devices do and states do not.
func (c *columnSurvey) rotatesLikeSources() bool {
	return !c.hasOtherOrder && len(c.firstNames) > 1 && c.presentCount >= minRotationCount*len(c.firstNames)
}

// addNumber takes the zero shape for a number that scanPlainNumber does not accept.
func (c *columnSurvey) addNumber(line int64, text []byte, shape numberShape, isQuoted bool) {
	c.numberCount++
	c.hasUnquotedNumber = c.hasUnquotedNumber || !isQuoted
	isPlain := shape.integerDigitCount > 0
	switch {
	case shape.mark != 0, !isPlain && bytes.ContainsAny(text, ".,"):
		c.fractionCount++
		if isPlain && len(bytes.TrimRight(text[len(text)-shape.fractionDigitCount:], "0")) == 0 {
			c.pointZeroCount++
		}
	case isPlain && text[0] != '-':
		c.integerCount++
		if c.integerWidth = cmp.Or(c.integerWidth, len(text)); c.integerWidth != len(text) {
			c.integerWidth = -1
		}
		if hasLeadingZero(text) {
			c.hasQuotedCode = c.hasQuotedCode || isQuoted
			if c.paddedCode == "" {
				c.paddedCode = formatExample(line, text)
			}
			if c.unquotedPaddedCode == "" && !isQuoted {
				c.unquotedPaddedCode = formatExample(line, text)
			}
		}
	case isExponentCode(text):
		c.hasQuotedCode = c.hasQuotedCode || isQuoted
		if c.exponentCode == "" {
			c.exponentCode = formatExample(line, text)
		}
	}
	if c.compactDateCount == c.numberCount-1 && isCompactDate(text) {
		c.compactDateCount++
	}
	if !isPlain && roundedFloatPattern.Match(text) {
		c.roundedCount++
	}
	const minUnixTimeDigitCount = 9
	if !isPlain || shape.integerDigitCount >= minUnixTimeDigitCount {
		if number, err := strconv.ParseFloat(string(bytes.Replace(text, []byte{','}, []byte{'.'}, 1)), 64); err == nil {
			c.units.addTimestamp(line, text, number)
		}
	}
}

// isCompactDate reports whether text is a date with a short year and a time of day, without separators.
func isCompactDate(text []byte) bool {
	return len(text) == len("0601021504") && slices.ContainsFunc([]string{"0601021504", "0201061504", "0102061504"}, func(layout string) bool {
		_, err := time.Parse(layout, string(text))
		return err == nil
	})
}

// isMostly reports whether count is at least half of the column's values.
func (c *columnSurvey) isMostly(count int) bool { return count > 0 && 2*count >= c.presentCount }

// countRareValues returns the number of distinct cells that occur at most maxCount times.
func (c *columnSurvey) countRareValues(maxCount int) (rareCount int) {
	for _, count := range c.countByHash {
		if count <= maxCount {
			rareCount++
		}
	}
	return rareCount
}

// describeCells returns examples for a message.
func (c *columnSurvey) describeCells() string {
	if c.presentCount == 0 {
		return "no values"
	}
	return cmp.Or(c.variation, fmt.Sprintf("only %.64q", c.firstText))
}
