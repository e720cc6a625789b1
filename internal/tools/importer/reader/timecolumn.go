package reader

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// epochPattern matches the year in a unit like "seconds since 2000-01-01".
var epochPattern = regexp.MustCompile(`(?i)since.*?(\d{4})`)

// hourPattern matches a time of day like 10h00, which only --time-layout can parse.
var hourPattern = regexp.MustCompile(`(?i)^[0-2]?\d ?h ?[0-5]\d$`)

func (p *planner) selectTimeColumn() error {
	indexes, err := p.claimColumns("--time-column", roleTime, p.options.TimeColumns...)
	if err == nil && len(indexes) == 0 {
		indexes, err = p.detectTimeColumns()
	}
	if err != nil {
		return err
	}
	p.timeColumn = indexes[0]
	if len(indexes) > 1 {
		p.clockColumn = indexes[1]
	}
	for _, index := range indexes {
		p.columns[index].role = roleTime
	}
	if halves := p.listUndecided(func(c *column) bool {
		letters := joinWords(c.firstText)
		return len(c.countByHash) <= 2 && (letters == "am" || letters == "pm" || joinWords(c.header) == "ampm")
	}); len(halves) > 0 {
		return fmt.Errorf("column %s seems to hold the AM or PM of each time; append it to the times, or skip it with --ignore", p.listHeaders(halves))
	}
	return nil
}

func (p *planner) listHeaders(indexes []int) string {
	var headers []string
	for _, index := range indexes {
		headers = append(headers, p.columns[index].header)
	}
	return joinNames(headers)
}

// detectTimeColumns returns the column of the timestamp, or those of the date and the time of day.
func (p *planner) detectTimeColumns() ([]int, error) {
	isCommon := func(count int) bool { return count > 0 && 2*count >= p.rowCount }
	candidates := p.listUndecided(func(c *column) bool { return isCommon(c.dateCount) })
	hasDates := len(candidates) > 0
	candidates = append(candidates, p.listUndecided(func(c *column) bool {
		isUnixTime := isCommon(c.units.countPlausible()) && (hasWord(c.header, timeWords) || findHeadWord(c.header) == "at")
		return !isCommon(c.dateCount) && (isUnixTime || !hasDates && isTimeName(c.header) && isCommon(c.numberCount))
	})...)
	if len(candidates) == 2 { // An interval is stored at its start.
		first, second := p.columns[candidates[0]].header, p.columns[candidates[1]].header
		if hasWord(first, startWords) && hasWord(second, endWords) {
			candidates = candidates[:1]
		} else if hasWord(second, startWords) && hasWord(first, endWords) {
			candidates = candidates[1:]
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("found no timestamps in the columns %s; see --time-column and --time-layout", joinNames(p.sample.names))
	}
	if len(candidates) > 1 {
		return nil, fmt.Errorf("the columns %s all hold times; choose one with --time-column", p.listHeaders(candidates))
	}
	date := &p.columns[candidates[0]]
	if !hasDates && !isTimeName(date.header) {
		return nil, fmt.Errorf("column %q may hold the timestamps; if so, name it with --time-column", date.header)
	}
	if !hasDates || date.dates.hasDaytime {
		rivals := p.listUndecided(func(c *column) bool {
			isNamedLikeTime := isTimeName(c.header) || hasWord(c.header, timeWords) && !isTimeName(date.header)
			return c != date && isNamedLikeTime && isCommon(c.presentCount) && !hasWord(c.header, endWords) && !hasWord(c.header, []string{"day", "hour"})
		})
		if len(rivals) > 0 {
			return nil, fmt.Errorf("the time may be in %q or, in another spelling, in %s; choose one with --time-column, and see --time-layout", date.header, p.listHeaders(rivals))
		}
		return candidates, nil
	}
	clocks := p.listUndecided(func(c *column) bool {
		return c != date && (!hasWord(c.header, endWords) || !hasWord(date.header, startWords)) &&
			(isTimeName(c.header) || !date.dates.hasClocks && (c.clockCount > 0 || hourPattern.MatchString(c.firstText) && !isSourceName(c.header) && !isFieldName(c.header) || c.dates.hasDaytime || hasWord(c.header, timeWords)))
	})
	if len(clocks) == 0 {
		return candidates, nil
	}
	if clock := &p.columns[clocks[0]]; len(clocks) > 1 || !isTimeName(clock.header) || hasWord(clock.header, endWords) || !isCommon(clock.clockCount) {
		return nil, p.newUnclearClockError(date, clocks)
	}
	return append(candidates, clocks[0]), nil
}

func (p *planner) newUnclearClockError(date *column, clockIndexes []int) error {
	return fmt.Errorf("column %q has dates without a time of day, which may be in %s; give --time-column DATE,TIME if so, and see --time-layout; otherwise give --time-column DATE",
		date.header, p.listHeaders(clockIndexes))
}

// mayLackClockColumn reports whether all times are at midnight, and neither --time-column nor the layout of an export confirms that.
func (p *planner) mayLackClockColumn() bool {
	date := &p.columns[p.timeColumn]
	return len(p.options.TimeColumns) == 0 && p.clockColumn < 0 && date.dateCount > 0 && !date.dates.hasDaytime && !p.isGuarded
}

// planTimes settles the unit, the date order and the zone of the time column.
func (p *planner) planTimes() (err error) {
	current := &p.columns[p.timeColumn]
	times := &p.times
	times.ambiguity = p.options.AmbiguousTime
	description := fmt.Sprintf("time: %q", current.header)
	if p.clockColumn >= 0 {
		description += fmt.Sprintf(" and %q", p.columns[p.clockColumn].header)
	}
	var declared columnType
	if p.isTyped {
		declared = p.sample.types[p.timeColumn]
	}
	switch {
	case declared.isTimestamp:
		times.unit = time.Nanosecond
		times.isDeclared = true
		times.isLocal = declared.isLocal
	case p.isExport && current.dateCount == 0, current.dateCount < current.numberCount && times.layout == "":
		if p.clockColumn >= 0 {
			return fmt.Errorf("column %q has numbers like %.32q, which combine with a time of day only through --time-layout", current.header, current.firstText)
		}
		unitName, err := times.selectUnit(&current.units, p.options.Precision, p.isExport)
		if err == nil && times.isInferred && !current.isMostly(current.units.countPlausible()) {
			err = errUnknownUnit
		}
		if err == nil && times.isInferred && current.compactDateCount == current.numberCount {
			err = errors.New("the values may be Unix time or dates without separators; give --precision s or --time-layout")
		}
		if err == nil && times.isInferred && current.roundedCount == current.numberCount {
			err = errors.New("the timestamps seem to be rounded to six digits; save the column with all its digits, or give --precision if they are exact")
		}
		headings := strings.Join(p.listTimeHeadings(), " ")
		isOtherUnit := func(word string) bool { return unitsByWord[word] != "" && unitsByWord[word] != unitName }
		if err == nil && times.isInferred && slices.ContainsFunc(splitWords(headings), isOtherUnit) {
			err = fmt.Errorf("the values look like Unix time in %s, but the name states another unit; give --precision", unitName)
		}
		if epoch := epochPattern.FindStringSubmatch(headings); epoch != nil && epoch[1] != "1970" && !times.isSerial {
			err = fmt.Errorf("a count since %s is not Unix time; convert the column to Unix time or to dates", epoch[1])
		}
		if err != nil {
			return fmt.Errorf("column %q, which starts with %.32q: %w", current.header, current.firstText, err)
		}
		description += ", unit " + unitName
	case times.layout == "":
		if err := current.dates.checkIntervals("give --time-layout " + offsetLayout); err != nil {
			return err
		}
		times.order, err = current.dates.selectOrder(p.options.DateOrder)
		if err == nil && p.options.isDateOrderFromSchema {
			err = current.dates.checkSchemaOrder(times.order)
		}
		if err != nil {
			return err
		}
		if times.order != "" {
			description += ", date order " + times.order
		}
	}
	zoneDescription, err := p.planZone()
	p.description = append(p.description, description+zoneDescription)
	return err
}

// selectOrder returns the order of dates like 01/02/2024, or "" if none needs one.
func (e *dateEvidence) selectOrder(option string) (string, error) {
	switch {
	case option != "":
		return option, nil
	case e.dayFirst != "" && e.monthFirst != "":
		return "", fmt.Errorf("the dates %s and %s have different orders; give --date-order dmy or mdy to reject the others", e.dayFirst, e.monthFirst)
	case e.hasShortYears:
		return "", fmt.Errorf("the date order of %s is ambiguous; give --date-order dmy, mdy or ymd", e.unordered)
	case e.excessYearChanges > 0:
		return "", fmt.Errorf("dates like %s may start with the day or with the year; give --date-order dmy or ymd", e.namedExample)
	case e.provenSeparators != "" && strings.Trim(e.unorderedSeparators, e.provenSeparators) != "":
		return "", fmt.Errorf("the date %s shows its order, but others have another separator; give --date-order if all have that order", cmp.Or(e.dayFirst, e.monthFirst))
	case e.dayFirst != "":
		return "dmy", nil
	case e.monthFirst != "":
		return "mdy", nil
	case e.unordered != "":
		return "", fmt.Errorf("the date order of %s is ambiguous, and no day in the file exceeds 12; give --date-order dmy or mdy", e.unordered)
	}
	return "", nil
}

// checkSchemaOrder fails if some date proves the opposite of order, and none proves order.
func (e *dateEvidence) checkSchemaOrder(order string) error {
	if order == "dmy" && e.dayFirst == "" && e.monthFirst != "" || order == "mdy" && e.monthFirst == "" && e.dayFirst != "" {
		return fmt.Errorf("the date %s contradicts the schema's date_order %s; give --date-order", cmp.Or(e.dayFirst, e.monthFirst), order)
	}
	return nil
}

// timeCheck collects the results of parsing each time of a file.
type timeCheck struct {
	hasValidTime       bool
	firstErr, fatalErr error
}

func (c *timeCheck) addResult(line int64, err error) {
	switch {
	case err == nil:
		c.hasValidTime = true
	case c.fatalErr == nil && errors.Is(err, errNoZone):
		c.fatalErr = fmt.Errorf("line %d: %w", line, err)
	case c.firstErr == nil:
		c.firstErr = fmt.Errorf("line %d: %w", line, err)
	}
}

// getError fails if the zone is missing, or if no time is valid.
func (c *timeCheck) getError() error {
	if c.fatalErr != nil || c.hasValidTime {
		return c.fatalErr
	}
	return c.firstErr
}
