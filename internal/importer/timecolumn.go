package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
)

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
	isCommon := func(count int) bool { return 2*count >= len(p.sample.rows) }
	candidates := p.listUndecided(func(c *column) bool { return isCommon(c.dateCount) })
	hasDates := len(candidates) > 0
	for _, index := range p.listUndecided(func(c *column) bool { return isTimeName(c.header) && isCommon(c.numberCount) }) {
		if !hasDates || inferUnit(p.listCells(index)) != "" {
			candidates = append(candidates, index)
		}
	}
	for _, prefer := range []func(string) bool{isTimeName, func(name string) bool { return hasWord(name, startWords) }} {
		if preferred := slices.DeleteFunc(slices.Clone(candidates), func(index int) bool { return !prefer(p.columns[index].header) }); len(preferred) > 0 {
			candidates = preferred
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("found no timestamps in the columns %s; see --time-column and --time-layout", joinNames(p.sample.names))
	}
	if len(candidates) > 1 {
		return nil, fmt.Errorf("the columns %s all hold times; choose one with --time-column", p.listHeaders(candidates))
	}
	if p.options.TimeLayout != "" || slices.ContainsFunc(p.listCells(candidates[0]), func(cell string) bool {
		parsed, isDate := parseCivilTime([]byte(cell))
		return isDate && parsed.hasClock || !hasDates
	}) {
		return candidates, nil
	}
	date := &p.columns[candidates[0]]
	clocks := p.listUndecided(func(c *column) bool { return c != date && (isCommon(c.clockCount) || isTimeName(c.header)) })
	if len(clocks) == 0 {
		return candidates, nil
	}
	if clock := &p.columns[clocks[0]]; len(clocks) > 1 || !isTimeName(clock.header) || !isCommon(clock.clockCount) {
		return nil, fmt.Errorf("column %q has dates without a time of day, which may be in %s; give --time-column DATE or --time-column DATE,TIME", date.header, p.listHeaders(clocks))
	}
	return append(candidates, clocks[0]), nil
}

func (p *planner) listCells(index int) (cells []string) {
	for _, current := range p.sample.rows {
		cells = append(cells, current[index])
	}
	return cells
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
		unitName, err := selectUnit(p.listCells(p.timeColumn), p.options.Precision, p.isExport)
		if err != nil {
			return fmt.Errorf("column %q: %w", current.header, err)
		}
		times.unit = timeUnits[unitName]
		times.isInferred = p.options.Precision == "" && !p.isExport
		if unitName == spreadsheetUnit {
			times.unit = 24 * time.Hour
			times.isLocal = true
			times.isSerial = true
		}
		description += ", unit " + unitName
	case times.layout == "":
		times.order, err = p.selectDateOrder()
		if err != nil {
			return err
		}
		if times.order != "" {
			description += ", date order " + times.order
		}
	}
	zoneName, origin := p.findZone()
	if zoneName != "" {
		times.zone, err = loadZone(zoneName)
		if err != nil {
			return fmt.Errorf("%s: %w; give --time-zone", origin, err)
		}
		description += fmt.Sprintf(", zone %s (from %s)", zoneName, origin)
	}
	p.description = append(p.description, description)
	return p.checkSampleTimes()
}

// checkSampleTimes fails if the zone is missing, or if no time is valid.
func (p *planner) checkSampleTimes() (firstErr error) {
	if p.isTyped && p.sample.types[p.timeColumn].isTimestamp {
		if p.times.isLocal && p.times.zone == nil {
			return fmt.Errorf("column %q: %w", p.columns[p.timeColumn].header, errNoZone)
		}
		return nil
	}
	validCount := 0
	for index, cells := range p.sample.rows {
		text := cells[p.timeColumn]
		if p.clockColumn >= 0 {
			text += " " + cells[p.clockColumn]
		}
		_, err := p.times.parseText([]byte(text))
		if err == nil {
			validCount++
			continue
		}
		if err = fmt.Errorf("line %d: time %.64q: %w", p.sample.lines[index], text, err); errors.Is(err, errNoZone) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if validCount > 0 {
		return nil
	}
	return firstErr
}

var (
	preambleZonePattern = regexp.MustCompile(`(?i)^[#\s]*time[ _]?zone\s*[:=\s]\s*(\S.*?)\s*$`)
	headerZonePattern   = regexp.MustCompile(`(?i)(?:^|[^a-z])((?:UTC|GMT)(?:\s*[+-]\s*[\d:.]+)?)(?:$|[\])_])`)
)

// findZone returns the zone that the flag or the file states.
func (p *planner) findZone() (name, origin string) {
	if p.options.TimeZone != "" {
		return p.options.TimeZone, "--time-zone"
	}
	for _, index := range []int{p.timeColumn, p.clockColumn} {
		if index < 0 {
			continue
		}
		if match := headerZonePattern.FindStringSubmatch(p.columns[index].header); match != nil {
			return match[1], "the column name"
		}
	}
	for _, above := range p.sample.preamble {
		if match := preambleZonePattern.FindStringSubmatch(strings.Join(above.cells, " ")); match != nil {
			if _, err := loadZone(match[1]); err == nil {
				return match[1], "the lines above the header"
			}
		}
	}
	return "", ""
}

// selectDateOrder returns the order of dates like 01/02/2024, or "" if none needs one. If the
// sample is ambiguous, it reads on until a day above 12 shows the order.
func (p *planner) selectDateOrder() (string, error) {
	if p.options.DateOrder != "" {
		return p.options.DateOrder, nil
	}
	examples := map[string]string{} // By the order that they prove, or "" for an ambiguous one.
	hasShortYears := false
	inspect := func(line int64, text []byte) bool {
		parsed, isDate := parseCivilTime(trimCell(text))
		if !isDate || parsed.order != "" {
			return true
		}
		order := ""
		first := parsed.parts[0]
		second := parsed.parts[1]
		hasShortYears = hasShortYears || parsed.hasShortYear
		if first > 12 && second <= 12 && !hasShortYears {
			order = "dmy"
		} else if second > 12 && first <= 12 && !hasShortYears {
			order = "mdy"
		}
		if examples[order] == "" {
			examples[order] = fmt.Sprintf("%.64q on line %d", text, line)
		}
		return order == "" && !hasShortYears
	}
	for index, cell := range p.listCells(p.timeColumn) {
		inspect(p.sample.lines[index], []byte(cell))
	}
	if len(examples) == 1 && examples[""] != "" {
		err := p.sample.visitRecords(func(line int64, cells []row.Value) bool {
			return p.timeColumn >= len(cells) || inspect(line, cells[p.timeColumn].Text)
		})
		if err != nil {
			return "", err
		}
	}
	switch {
	case examples["dmy"] != "" && examples["mdy"] != "":
		return "", fmt.Errorf("the dates %s and %s have different orders; give --date-order dmy or mdy to reject the others", examples["dmy"], examples["mdy"])
	case hasShortYears:
		return "", fmt.Errorf("the date order of %s is ambiguous; give --date-order dmy, mdy or ymd", examples[""])
	case examples["dmy"] != "":
		return "dmy", nil
	case examples["mdy"] != "":
		return "mdy", nil
	case examples[""] != "":
		return "", fmt.Errorf("the date order of %s is ambiguous, and no day in the file exceeds 12; give --date-order dmy or mdy", examples[""])
	}
	return "", nil
}
