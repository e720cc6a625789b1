package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	// statementPattern matches a line like "# Time zone: UTC" or "Turbine = K1".
	statementPattern = regexp.MustCompile(`(?i)^[#\s]*(?:(time[ _]?zone)\s*[:=\s]|([\pL _./#]+?)\s*[:=])\s*(\S.*?)\s*$`)
	zoneTokenPattern = regexp.MustCompile(`(?i)(?:^|[^a-z])((?:UTC|GMT)(?:\s*[+-]\s*[\d:.]+)?)`)
	// zoneAbbreviationPattern matches a zone like (CET) in a column name, which needs --time-zone.
	zoneAbbreviationPattern = regexp.MustCompile(`[(\[][A-Z]{2,4}T[)\]]`)
	// namedZonePattern matches a zone like Europe/Paris.
	namedZonePattern = regexp.MustCompile(`Etc/GMT[+-]\d+|[A-Z][a-z]+(/[A-Z][A-Za-z_]+)+`)
	// windowsGMTPattern matches the Windows name of Europe/London.
	windowsGMTPattern = regexp.MustCompile(`(?i)GMT[ _](standard|daylight|summer)`)
	// britishZonePattern matches GMT/BST.
	britishZonePattern = regexp.MustCompile(`(?i)(GMT|UTC)\s*([/_ -]|or)\s*BST|BST\s*([/_ -]|or)\s*(GMT|UTC)`)
	// eventPattern matches the last word of a comment like "# sensor replaced", which names no source.
	eventPattern = regexp.MustCompile(`(?i)^(offline|online|reset|restart|reboot|fault|failure|error|maintenance|replacement|calibration|` +
		`replaced|(re)?started|rebooted|stopped|failed|(re)?calibrated|cleaned|repaired|serviced|(dis|re)connected)[.!]?$`)
	// bracketedOffsetPattern matches (Z), or an offset like (+01:00).
	bracketedOffsetPattern = regexp.MustCompile(`[(\[](Z|[+-]\d\d:?\d\d)[)\]]`)
	// shiftedZonePattern matches a column name that mentions UTC, but may mean another zone.
	shiftedZonePattern = regexp.MustCompile(`(?i)local|(UTC|GMT)[\s_]*([+−-]\s*\d|plus|minus|[pm]?\d+h?([^a-z\d]|$))`)
	// negatedZonePattern matches a column name like "Time (CET not UTC)".
	negatedZonePattern = regexp.MustCompile(`(?i)(^|[^a-z])no[tn][ _-]+(UTC|GMT)`)
	// zoneEndPattern matches what may follow the zone in a column name: its bracket, and then another bracket.
	zoneEndPattern = regexp.MustCompile(`^(\s*[\])]\s*([(\[].*)?)?$`)
	// zoneBracketPattern matches the content of the innermost bracket around UTC or GMT.
	zoneBracketPattern = regexp.MustCompile(`(?i)[(\[][^()\[\]]*(UTC|GMT)[^()\[\]]*`)
)

const (
	zoneSubject = "timezone"
	// loggerSubject starts the first line of a Campbell logger's file.
	loggerSubject = "TOA5"
)

// parseLoggerLine returns the station, model, serial number and table of such a line, or "". Its other cells describe the program.
func parseLoggerLine(cells []string) string {
	// The byte order mark of a concatenated file precedes the quote.
	if len(cells) < 2 || strings.Trim(cells[0], `"`) != loggerSubject {
		return ""
	}
	filled := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return cell == "" })
	return fmt.Sprintf("%q%q", filled[1:min(len(filled), 4)], filled[len(filled)-1])
}

// mayNameZone reports whether subject is like "loggertimezone" or "tz". Only zoneSubject is certain to be that of the rows.
func mayNameZone(subject string) bool {
	return strings.HasSuffix(subject, zoneSubject) || slices.Contains(zoneNames, subject)
}

// parseStatement returns the subject and the value of a line that states the zone or the source of the rows, or empty strings.
func parseStatement(cells []string) (subject, value string) {
	if logger := parseLoggerLine(cells); logger != "" {
		return loggerSubject, logger
	}
	switch match := statementPattern.FindStringSubmatch(strings.Join(cells, " ")); {
	case match == nil:
		// A comment like "# Turbine K1" needs no colon.
		words := strings.Fields(strings.TrimLeft(strings.Join(cells, " "), "#"))
		if len(words) > 2 && sourcePattern.MatchString(joinWords(words[0]+" "+words[1])) && !mayNameSource(words[0]) { // As in "# Wind turbine 1".
			words = append([]string{words[0] + " " + words[1]}, words[2:]...)
		}
		if (len(words) == 2 || len(words) == 3 && strings.ContainsAny(words[2], digitCharacters)) && mayNameSource(words[0]) && strings.HasPrefix(cells[0], "#") {
			return joinWords(words[0]), strings.Join(words[1:], " ")
		}
	case match[1] != "":
		return zoneSubject, match[3]
	case mayNameSource(match[2]), mayNameZone(joinWords(match[2])), hasWord(strings.ReplaceAll(match[2], "/", ""), []string{"serial", "sn"}):
		return joinWords(match[2]), match[3]
	}
	return "", ""
}

// findZoneInName returns the zone of a name like "Time (UTC+1)" or "utc_time". One like "time_utc_plus_1" or "UTC+1/UTC+2" states none that is certain.
func findZoneInName(name string) string {
	matches := zoneTokenPattern.FindAllStringSubmatchIndex(name, 2)
	if len(matches) != 1 || negatedZonePattern.MatchString(name) || britishZonePattern.MatchString(name) && !shiftedZonePattern.MatchString(name) {
		return ""
	}
	start, end := matches[0][2], matches[0][3]
	rest := name[end:]
	precedesTimeWord := isTimeName(rest) && !strings.ContainsAny(rest, digitCharacters)
	if strings.HasSuffix(strings.TrimSpace(name[:start]), "/") || !zoneEndPattern.MatchString(rest) && !precedesTimeWord {
		return ""
	}
	return name[start:end]
}

// isSameZone reports whether two zones have the same offsets in the seasons of this year.
func isSameZone(first, second *time.Location) bool {
	return !slices.ContainsFunc([]time.Month{time.January, time.July}, func(month time.Month) bool {
		year := time.Now().Year()
		return !time.Date(year, month, 1, 0, 0, 0, 0, first).Equal(time.Date(year, month, 1, 0, 0, 0, 0, second))
	})
}

// hasLocalTimes reports whether some time of the file needs a zone.
func (p *planner) hasLocalTimes() bool {
	switch {
	case p.times.unit != 0:
		return p.times.isLocal
	case p.times.layout != "":
		return p.times.hasLocalLayout()
	}
	return p.columns[p.timeColumn].dates.localExample != ""
}

// mentionsZone reports whether a column name has a zone, even one that findZoneInName is not certain of.
func mentionsZone(name string) bool {
	return hasWord(name, zoneWords) || zoneAbbreviationPattern.MatchString(name) || findMentionedZone(name) != nil
}

// findMentionedZone returns the zone of a name like "TimestampUTC" or "Time (Europe/Paris)", or nil.
func findMentionedZone(name string) *time.Location {
	if zone := findExactZone(name); zone != nil {
		return zone
	}
	if !hasWord(name, []string{"utc", "gmt"}) || shiftedZonePattern.MatchString(name) || negatedZonePattern.MatchString(name) {
		return nil
	}
	if britishZonePattern.MatchString(name) {
		return findExactZone("Europe/London")
	}
	return time.UTC
}

// mayMeanLondonZone reports whether the GMT of a name like "Time (GMT/IST)" may include daylight saving.
func mayMeanLondonZone(name string) bool {
	return (windowsGMTPattern.MatchString(name) || hasWord(name, []string{"ist", "dst", "london", "dublin", "lisbon"})) && !hasWord(name, []string{"no", "not", "without"})
}

// hasQualifiedZone reports whether name states a zone beside a second one, or in a bracket with an unknown word, as "Zeit (nicht UTC)" does.
func hasQualifiedZone(name string) bool {
	hasSecondZone := slices.ContainsFunc(splitWords(name), func(word string) bool { return hoursByAbbreviation[word] != nil })
	return findZoneInName(name) != "" && (hasSecondZone || !hasOnlyTimeWords(splitWords(zoneBracketPattern.FindString(name))))
}

// findExactZone returns the zone of a text with a name like Europe/Paris or an offset in brackets, or nil.
func findExactZone(text string) *time.Location {
	for _, name := range []string{namedZonePattern.FindString(text), strings.Trim(bracketedOffsetPattern.FindString(text), "()[]")} {
		if zone, err := loadZone(name); err == nil && name != "" {
			return zone
		}
	}
	return nil
}

// listTimeHeadings returns the names and the units of the time columns.
func (p *planner) listTimeHeadings() (headings []string) {
	for _, cells := range append([][]string{p.sample.names}, p.sample.unitRows...) {
		for _, index := range []int{p.timeColumn, p.clockColumn} {
			if index >= 0 && index < len(cells) {
				headings = append(headings, cells[index])
			}
		}
	}
	return headings
}

// findStatedZone returns the zone that the file states. The time column's own name precedes a line about the site.
func (p *planner) findStatedZone() (name, origin string) {
	headings := p.listTimeHeadings()
	for _, heading := range headings {
		if name := findZoneInName(heading); name != "" {
			return name, "the column name"
		}
	}
	if _, err := loadZone(p.statements[zoneSubject]); err == nil && !slices.ContainsFunc(headings, mentionsZone) {
		return p.statements[zoneSubject], "the lines above the header"
	}
	return "", ""
}

// checkMentionedZones fails if the name or the type of a time column, or else the line about the zone, contradicts flagZone, which may be nil.
func (p *planner) checkMentionedZones(flagZone *time.Location) error {
	if flagZone == nil {
		return nil
	}
	const advice = "give that as --time-zone only if the times are in it all year; otherwise correct that text"
	texts, findZone := p.listTimeHeadings(), findMentionedZone
	if !slices.ContainsFunc(texts, mentionsZone) {
		texts, findZone = []string{p.statements[zoneSubject]}, findExactZone
	}
	for _, text := range texts {
		zone := findZone(text)
		if zone == time.UTC && mayMeanLondonZone(text) && isSameZone(findExactZone("Europe/London"), flagZone) {
			continue
		}
		if zone != nil && !isSameZone(zone, flagZone) {
			return fmt.Errorf("%.64q seems to state the zone %s; %s", text, zone, advice)
		} else if zone == nil && contradictsOffsets(text, flagZone, p.estimateFirstTime()) {
			return fmt.Errorf("%.64q seems to state a zone other than %s; %s", text, flagZone, advice)
		}
	}
	if p.isTyped && p.clockColumn >= 0 && p.sample.types[p.clockColumn].isUTCClock && !isSameZone(time.UTC, flagZone) {
		return fmt.Errorf("column %q is adjusted to UTC; give --time-zone UTC, or correct its type", p.columns[p.clockColumn].header)
	}
	return nil
}

// statesOtherZone reports whether cells is a later unit row with a zone that is not that of the file.
func (p *planner) statesOtherZone(cells []row.Value) bool {
	return p.times.zone != nil && !p.isComment(cells) && slices.ContainsFunc([]int{p.timeColumn, p.clockColumn}, func(index int) bool {
		if index < 0 || index >= len(cells) {
			return false
		}
		text := string(trimCell(cells[index].Text))
		if text == "" || isDigits([]byte(text[:1])) || !mentionsZone(text) || slices.Contains(p.listTimeHeadings(), text) {
			return false
		}
		zone, err := loadZone(findZoneInName(text))
		return err != nil || !isSameZone(zone, p.times.zone)
	})
}

// planZone sets the zone of local times, and returns its description. --time-zone applies only if the file states none.
func (p *planner) planZone() (description string, err error) {
	p.statements = map[string]string{}
	for _, above := range p.sample.preamble {
		subject, value := parseStatement(above.cells)
		if previous, found := p.statements[subject]; found && subject == zoneSubject && previous != value && p.hasLocalTimes() {
			return "", fmt.Errorf("line %d states the time zone %.64q after %.64q; remove the wrong line", above.line, value, previous)
		}
		p.statements[subject] = value
	}
	var flagZone *time.Location
	if p.options.TimeZone != "" {
		if flagZone, err = loadZone(p.options.TimeZone); err != nil {
			return "", err
		}
	}
	if !p.hasLocalTimes() {
		p.acceptsZoneFlag = flagZone != nil && p.agreesWithOffsets(flagZone)
		return "", nil
	}
	name, origin := p.findStatedZone()
	if name == "" {
		if err := p.checkMentionedZones(flagZone); err != nil {
			return "", err
		}
		if zoneColumns := p.listUndecided(func(c *column) bool { return slices.Contains(zoneNames, joinWords(c.header)) && c.presentCount > 0 }); len(zoneColumns) > 0 {
			if err := p.checkZoneColumn(&p.columns[zoneColumns[0]], flagZone); err != nil {
				return "", err
			}
		}
		if flagZone == nil {
			return "", nil
		}
		name, origin = p.options.TimeZone, "--time-zone"
	}
	if p.times.zone, err = loadZone(name); err != nil && flagZone == nil {
		return "", fmt.Errorf("%s: %w; give --time-zone", origin, err)
	} else if err != nil {
		p.times.zone, name, origin = flagZone, p.options.TimeZone, "--time-zone"
	}
	p.acceptsZoneFlag = flagZone != nil && isSameZone(flagZone, p.times.zone)
	for _, heading := range p.listTimeHeadings() {
		if !p.acceptsZoneFlag && hasQualifiedZone(heading) {
			return "", fmt.Errorf("%.64q may state a zone other than %s; give --time-zone %[2]q only if the times are in it all year; otherwise correct that text", heading, name)
		}
	}
	return fmt.Sprintf(", zone %s (from %s)", name, origin), nil
}

// checkZoneColumn fails unless each cell of a column like "timezone" names the zone of the flag.
func (p *planner) checkZoneColumn(c *column, flagZone *time.Location) error {
	if zone, err := loadZone(c.firstText); err == nil && c.variation == "" && flagZone != nil && isSameZone(zone, flagZone) {
		return nil
	}
	return fmt.Errorf("column %q, which has %s, seems to state the zone of each row; if --time-zone is right for all rows, give it with --ignore %[1]q", c.header, c.describeCells())
}

// agreesWithOffsets reports whether zone merely repeats what times without a need for it state.
func (p *planner) agreesWithOffsets(zone *time.Location) bool {
	if isSameZone(zone, time.UTC) {
		return true
	}
	example := []byte(p.columns[p.timeColumn].dates.offsetExample)
	written, _ := parseCivilTime(example)
	moment, err := p.times.parseText(example)
	_, offsetSeconds := time.Unix(0, moment.earlier).In(zone).Zone()
	return err == nil && time.Duration(offsetSeconds)*time.Second == written.offset
}

// checkInvalidRecord fails if a record without a valid time starts another table, or states another zone or source for the following rows.
func (p *planner) checkInvalidRecord(line int64, cells []row.Value) error {
	texts := listFilledCells(cells)
	if p.isRepeatedHeader(cells) {
		return nil
	}
	subject, value := parseStatement(texts)
	previous, found := p.statements[subject]
	if !found && eventPattern.MatchString(value) && !statementPattern.MatchString(strings.Join(texts, " ")) {
		subject = ""
	}
	isSameStatement := subject == "" || found && previous == value
	if mayNameZone(subject) && !isSameStatement {
		zone, err := loadZone(value)
		isSameStatement = !p.hasLocalTimes() || err == nil && p.times.zone != nil && isSameZone(zone, p.times.zone)
	} else if !isSameStatement {
		// A tag of that name tells the parts of the file apart.
		isSameStatement = slices.ContainsFunc(p.listColumns(roleTag), func(index int) bool { return joinWords(p.columns[index].header) == subject })
	}
	if !isSameStatement || subject == "" && p.statesOtherZone(cells) {
		return fmt.Errorf("line %d, %.64q, may not hold for the rows above it; import each part as a separate file; remove that line only if it names no source or zone",
			line, strings.Join(texts, " "))
	}
	hasTimeName := slices.Contains(texts, p.columns[p.timeColumn].header) || p.timeColumn < len(cells) && isTimeName(string(cells[p.timeColumn].Text))
	if hasTimeName && len(texts) > 1 && subject == "" && (len(cells) == len(p.columns) || !p.isComment(cells) || p.sample.hasCommentedHeader) {
		return fmt.Errorf("line %d starts a table with other columns; import it as a separate file", line)
	}
	return nil
}
