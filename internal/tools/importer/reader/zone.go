package reader

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// zoneLinePattern matches a line like "# Time zone: UTC".
	zoneLinePattern = regexp.MustCompile(`(?i)^[#\s]*time[ _]?zone\s*[:=\s]\s*(\S.*?)\s*$`)
	// exactZonePattern matches the spellings of --time-zone other than UTC: Europe/Paris, UTC+1, and an offset in brackets.
	exactZonePattern = regexp.MustCompile(`Etc/GMT[+-]\d+|[A-Z][a-z]+(/[A-Z][A-Za-z_]+)+|(?i:UTC|GMT)\s*[+-]\s*[\d:.]+|[(\[][+-]\d\d:?\d\d[)\]]`)
	bracketPattern   = regexp.MustCompile(`[(\[][^()\[\]]*[)\]]`)
	// daylightSavingPattern matches a name of daylight saving in the result of splitWords, joined by spaces.
	daylightSavingPattern = regexp.MustCompile(`\b(dst\b|daylight ?(saving|time)|summer ?time|sommer(zeit|tid)|zomertijd)`)
	// neutralWords are further words of a time heading that say nothing about its zone.
	neutralWords = strings.Fields("yyyy yy mm dd hh ss at recorded created measured logged logger sample event reading measurement interval period")
)

// headingOrigin describes a zone from the name or unit of a time column.
const headingOrigin = "the column name"

// hoursByAbbreviation holds the offsets from UTC that each common abbreviation may mean.
// An abbreviation does not say whether daylight saving applies, so it can contradict a zone but never selects one.
var hoursByAbbreviation = map[string][]float64{
	"wet": {0}, "cet": {1}, "mez": {1}, "cest": {2}, "mesz": {2}, "eet": {2}, "eest": {3}, "bst": {1, 6}, "msk": {3}, "sast": {2},
	"ist": {1, 2, 5.5}, "jst": {9}, "kst": {9}, "awst": {8}, "acst": {9.5}, "aest": {10}, "aedt": {11}, "nzst": {12}, "nzdt": {13}, "brt": {-3},
	"est": {-5, 10}, "edt": {-4, 11}, "cst": {-6, -5, 8, 9.5}, "cdt": {-5, -4, 10.5}, "mst": {-7, 8}, "mdt": {-6}, "pst": {-8, 5, 8}, "pdt": {-7},
	"z": {0}, "zulu": {0}, "hkt": {8}, "sgt": {8}, "acdt": {10.5}, "hst": {-10}, "akst": {-9}, "akdt": {-8},
	"npt": {5.75}, "pkt": {5}, "pht": {8}, "myt": {8}, "wib": {7}, "wita": {8}, "irst": {3.5}, "nst": {-3.5},
}

// zoneToken is a name of a zone within a text. The words around it are never interpreted.
type zoneToken struct {
	name string
	zone *time.Location // Nil for an abbreviation.
	text string         // The heading or line that has it.
}

// cutZoneTokens returns the tokens of text, and whether all the rest consists of known words about time.
func cutZoneTokens(text string) (tokens []zoneToken, isRestKnown bool) {
	rest := exactZonePattern.ReplaceAllStringFunc(text, func(match string) string {
		name := strings.Trim(match, "()[]")
		zone, err := loadZone(name)
		if err != nil { // As for Date/Time.
			return match
		}
		tokens = append(tokens, zoneToken{name, zone, text})
		return " "
	})
	isRestKnown = !strings.ContainsAny(rest, digitCharacters)
	for _, word := range splitWords(rest) {
		switch {
		case word == "utc" || word == "gmt":
			tokens = append(tokens, zoneToken{strings.ToUpper(word), time.UTC, text})
		case hoursByAbbreviation[word] != nil:
			tokens = append(tokens, zoneToken{word, nil, text})
		case !hasOnlyTimeWords([]string{word}) && !slices.Contains(neutralWords, word):
			isRestKnown = false
		}
	}
	return tokens, isRestKnown
}

// hasZoneBracket reports whether a bracket of heading holds a zone and nothing else, and only known words follow it.
// Words before the bracket name the column. Those after it may change the zone, as in "(UTC+01:00) Amsterdam".
func hasZoneBracket(heading string) bool {
	return slices.ContainsFunc(bracketPattern.FindAllStringIndex(heading, -1), func(bounds []int) bool {
		_, err := loadZone(strings.Trim(heading[bounds[0]:bounds[1]], "()[] "))
		_, isSuffixKnown := cutZoneTokens(heading[bounds[1]:])
		return err == nil && isSuffixKnown
	})
}

// isSameZone reports whether two zones have the same offsets in the seasons of this year.
func isSameZone(first, second *time.Location) bool {
	return !slices.ContainsFunc([]time.Month{time.January, time.July}, func(month time.Month) bool {
		year := time.Now().Year()
		return !time.Date(year, month, 1, 0, 0, 0, 0, first).Equal(time.Date(year, month, 1, 0, 0, 0, 0, second))
	})
}

func findOffsetHours(zone *time.Location, moment time.Time) float64 {
	_, seconds := moment.In(zone).Zone()
	return float64(seconds) / time.Hour.Seconds()
}

// mayMean reports whether the token can stand for zone in the year of moment.
func (t zoneToken) mayMean(zone *time.Location, moment time.Time) bool {
	januaryHours := findOffsetHours(zone, time.Date(moment.Year(), time.January, 1, 0, 0, 0, 0, time.UTC))
	julyHours := findOffsetHours(zone, time.Date(moment.Year(), time.July, 1, 0, 0, 0, 0, time.UTC))
	standardHours, daylightHours := min(januaryHours, julyHours), max(januaryHours, julyHours)
	switch {
	case t.zone == nil:
		isDaylight := strings.HasSuffix(t.name, "dt") || slices.Contains([]string{"cest", "mesz", "eest", "bst"}, t.name)
		// IST is the standard time of India and Israel, and the summer time of Ireland.
		return !isDaylight && slices.Contains(hoursByAbbreviation[t.name], standardHours) ||
			(isDaylight || t.name == "ist") && slices.Contains(hoursByAbbreviation[t.name], daylightHours)
	case t.zone == time.UTC || strings.Contains(t.name, "/"):
		return isSameZone(t.zone, zone)
	}
	hours := findOffsetHours(t.zone, moment)
	isWindowsName := strings.HasPrefix(t.text, "(") // "(UTC+01:00) Amsterdam" has the standard offset in every season.
	return hours == standardHours || !isWindowsName && hours == findOffsetHours(zone, moment)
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

// findZoneTokens returns the tokens of the time headings, or else those of the zone lines. origin is set if they state the zone:
// a heading has it alone in a bracket or among known words, or a line has nothing else and the headings have only known words.
func (p *planner) findZoneTokens() (tokens []zoneToken, origin string) {
	areHeadingsKnown, isStated := true, false
	for _, heading := range p.listTimeHeadings() {
		found, isRestKnown := cutZoneTokens(heading)
		tokens = append(tokens, found...)
		areHeadingsKnown = areHeadingsKnown && isRestKnown
		isStated = isStated || len(found) > 0 && (isRestKnown || hasZoneBracket(heading))
	}
	origin = headingOrigin
	if len(tokens) == 0 {
		origin, isStated = "the lines above the header", areHeadingsKnown
		for _, above := range p.sample.preamble {
			match := zoneLinePattern.FindStringSubmatch(strings.Join(above.cells, " "))
			if match == nil {
				continue
			}
			if zone, err := loadZone(match[1]); err == nil {
				tokens = append(tokens, zoneToken{match[1], zone, match[1]})
			} else {
				found, _ := cutZoneTokens(match[1])
				tokens, isStated = append(tokens, found...), false
			}
		}
	}
	isOtherZone := func(token zoneToken) bool { return token.zone == nil || !isSameZone(token.zone, tokens[0].zone) }
	if !isStated || len(tokens) == 0 || slices.ContainsFunc(tokens, isOtherZone) {
		return tokens, ""
	}
	return tokens, origin
}

// checkDaylightSaving fails at a line that names daylight saving, whether to affirm or to deny it, if the zone is only the file's statement.
func (p *planner) checkDaylightSaving(line int64, text string) error {
	if p.statedZoneName == "" || !daylightSavingPattern.MatchString(strings.Join(splitWords(text), " ")) {
		return nil
	}
	return fmt.Errorf("line %d, %.64q, mentions daylight saving, so the times may not be in %s; give --time-zone "+
		"with a name like Europe/Paris if they follow daylight saving, and otherwise with an offset", line, text, p.statedZoneName)
}

// planZone sets the zone of local times, and returns its description.
func (p *planner) planZone() (description string, err error) {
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
	tokens, origin := p.findZoneTokens()
	if isUTCColumn := origin == headingOrigin && tokens[0].zone == time.UTC; origin != "" && !isUTCColumn {
		p.statedZoneName = tokens[0].name
	}
	for _, above := range p.sample.preamble {
		if err := p.checkDaylightSaving(above.line, strings.Join(above.cells, " ")); err != nil && flagZone == nil {
			return "", err
		} else if err != nil {
			origin = ""
		}
	}
	if flagZone != nil && !p.options.overridesStatedZone {
		if err := p.checkFlagZone(flagZone, tokens, origin != ""); err != nil {
			return "", err
		}
	}
	if origin == "" {
		if err := p.checkZoneColumns(flagZone); err != nil {
			return "", err
		}
	}
	switch {
	case flagZone != nil:
		p.times.zone, p.zoneName, p.acceptsZoneFlag, origin = flagZone, p.options.TimeZone, true, "--time-zone"
	case origin != "":
		p.times.zone, p.zoneName = tokens[0].zone, tokens[0].name
	default:
		return "", nil // The first local time fails with errNoZone.
	}
	return fmt.Sprintf(", zone %s (from %s)", p.zoneName, origin), nil
}

// checkFlagZone fails unless zone agrees with every token. The message recommends no zone, because the text may negate its token.
func (p *planner) checkFlagZone(zone *time.Location, tokens []zoneToken, isStated bool) error {
	names := []string{p.nameColumn(p.timeColumn)}
	if p.clockColumn >= 0 {
		names = append(names, p.nameColumn(p.clockColumn))
	}
	advice := fmt.Sprintf("if all times are in %s nevertheless, add %s", zone, formatListFlag("--time-column", names))
	for _, token := range tokens {
		if isStated && !isSameZone(token.zone, zone) || !token.mayMean(zone, p.estimateFirstTime()) {
			return fmt.Errorf("%.64q seems to state a zone other than %s; %s", token.text, zone, advice)
		}
	}
	if p.isTyped && p.clockColumn >= 0 && p.sample.types[p.clockColumn].isUTCClock && !isSameZone(time.UTC, zone) {
		return fmt.Errorf("column %q is adjusted to UTC; %s", p.columns[p.clockColumn].header, advice)
	}
	return nil
}

// estimateFirstTime returns the first row's wall clock time as UTC, or the present if its time column alone has no valid one.
func (p *planner) estimateFirstTime() time.Time {
	times := p.times
	times.zone = time.UTC
	if parsed, err := times.parseText([]byte(p.columns[p.timeColumn].firstText)); err == nil {
		return time.Unix(0, parsed.earlier).UTC()
	}
	return time.Now()
}

// checkZoneColumns fails unless each cell of a column like "timezone" names flagZone, which may be nil.
func (p *planner) checkZoneColumns(flagZone *time.Location) error {
	for _, index := range p.listUndecided(func(c *column) bool { return slices.Contains(zoneNames, joinWords(c.header)) && c.presentCount > 0 }) {
		c := &p.columns[index]
		if zone, err := loadZone(c.firstText); err != nil || c.variation != "" || flagZone == nil || !isSameZone(zone, flagZone) {
			return fmt.Errorf("column %q, which has %s, seems to state the zone of each row; "+
				"if --time-zone is right for all rows, give it with --ignore %[1]q", c.header, c.describeCells())
		}
	}
	return nil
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
