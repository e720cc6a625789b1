package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const dayLength = 24 * time.Hour

var (
	errNoZone       = errors.New("the time has no zone; give --time-zone, such as UTC, +01:00 or Europe/Paris")
	errTimeSyntax   = errors.New("expected a date and time; for other spellings see --time-layout")
	errDateOrder    = errors.New("the date order is ambiguous; give --date-order")
	errInvalidDate  = errors.New("the date does not exist")
	errTimeRange    = errors.New("the time is outside the years 1678 to 2262")
	errOtherUnit    = errors.New("the timestamp is far from the others; give --precision to accept it")
	errMixedUnit    = errors.New("the timestamp seems to have another unit than --precision; import such rows separately")
	errUnknownUnit  = errors.New("the unit is unknown; give --precision s, ms, us or ns for Unix time, --precision spreadsheet for serial days, or --time-layout for digits like 20240131")
	errSkippedTime  = errors.New("the local time does not exist, because clocks went forward; if the logger ignores daylight saving, give --time-zone as an offset such as +01:00")
	errRepeatedTime = errors.New("the local time occurs twice, because clocks went back; give --ambiguous-time sequence, earlier or later")
)

// timeFormat parses the cells of a time column.
type timeFormat struct {
	unit              time.Duration // Of numeric timestamps; 0 for dates.
	isLocal           bool          // Numeric timestamps count wall clock time.
	isSerial          bool          // They count days from 1899-12-30.
	isInferred        bool          // unit is from the magnitude of the timestamps.
	rejectsOtherUnits bool          // The file mixes units, and --precision has selected one.
	acceptsDates      bool          // A cell may also be a date, although unit is set.
	isDeclared        bool          // unit is from the type of a Parquet column.
	evidence          unitEvidence  // As passed to selectUnit.
	layout            string
	order             string
	zone              *time.Location
	ambiguity         string // Options.AmbiguousTime.
}

// instant is a parsed time. earlier and later differ only for a local time that occurs twice.
type instant struct{ earlier, later int64 }

// loadZone accepts an IANA name or an offset.
func loadZone(name string) (*time.Location, error) {
	scanner := timeScanner{[]byte(name)}
	if offset, ok := scanner.readOffset(); ok && len(scanner.rest) == 0 {
		return time.FixedZone(name, int(offset.Seconds())), nil
	}
	// "CET" means +01:00 to some and daylight saving to others.
	if zone, err := time.LoadLocation(name); err == nil && strings.Contains(name, "/") {
		return zone, nil
	}
	return nil, fmt.Errorf("zone %.64q is unknown or ambiguous, expected UTC, an offset such as +01:00, or a name such as Europe/Paris", name)
}

func (f *timeFormat) matchesLayout(text []byte) bool {
	_, err := time.Parse(f.layout, string(text))
	return err == nil
}

func (f *timeFormat) isDate(text []byte) bool {
	if f.layout != "" && f.matchesLayout(text) {
		return true
	}
	_, ok := parseCivilTime(text)
	return ok
}

func (f *timeFormat) parseText(text []byte) (instant, error) {
	if f.unit != 0 && (!f.acceptsDates || !f.isDate(text)) {
		return f.parseNumber(text)
	}
	if f.layout != "" {
		return f.parseLayout(text)
	}
	parsed, ok := parseCivilTime(text)
	if !ok {
		return instant{}, errTimeSyntax
	}
	order := cmp.Or(parsed.order, f.order)
	if parsed.hasShortYear && f.order == "ymd" && parsed.order == "dmy" { // 24-Jan-31
		order = f.order
	}
	year := parsed.parts[0]
	month := parsed.parts[1]
	day := parsed.parts[2]
	switch order {
	case "":
		return instant{}, errDateOrder
	case "dmy":
		year, day = day, year
	case "mdy":
		year, month, day = day, year, month
	}
	if parsed.hasShortYear {
		year = 1969 + (year+31)%100 // As in POSIX.
	}
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if month < 1 || month > 12 || day < 1 || day > 28 && (day > 31 || date.Day() != day) {
		return instant{}, errInvalidDate
	}
	return f.resolveTime(date.Add(parsed.clock-parsed.offset), !parsed.hasOffset)
}

// hasLocalLayout reports whether the times of layout may need a zone.
func (f *timeFormat) hasLocalLayout() bool {
	return !strings.HasSuffix(f.layout, "Z") && !slices.ContainsFunc([]string{"Z07", "-07", "UTC", "GMT"}, func(part string) bool { return strings.Contains(f.layout, part) })
}

// parseLayout parses text with --time-layout. A zone in the text overrides --time-zone.
func (f *timeFormat) parseLayout(text []byte) (instant, error) {
	parsed, err := time.ParseInLocation(f.layout, string(text), time.UTC)
	switch {
	case err != nil:
		return instant{}, fmt.Errorf("expected the layout %q", f.layout)
	case strings.Contains(f.layout, "Z07"), strings.Contains(f.layout, "-07"):
		return f.resolveTime(parsed, false)
	case !strings.Contains(f.layout, "MST"):
		return f.resolveTime(parsed, f.hasLocalLayout())
	}
	// Package time keeps the abbreviation, but does not apply its offset.
	abbreviation, _ := parsed.Zone()
	scanner := timeScanner{[]byte(abbreviation)}
	if offset, ok := scanner.readOffset(); ok && len(scanner.rest) == 0 {
		return f.resolveTime(parsed.UTC().Add(-offset), false)
	}
	if f.zone == nil {
		return instant{}, errNoZone
	}
	parsed, err = time.ParseInLocation(f.layout, string(text), f.zone)
	if err != nil || parsed.Location() != f.zone {
		return instant{}, fmt.Errorf("the zone %s has no abbreviation %s; give a --time-zone that has, such as Europe/Paris for CET", f.zone, abbreviation)
	}
	return f.resolveTime(parsed, false)
}

// roundedTimestampPattern matches the six digits that a spreadsheet's general format keeps of a long number.
var roundedTimestampPattern = regexp.MustCompile(`^\d([.,]\d{1,5})?E\+\d\d$`)

// roundedFloatPattern matches the six digits of %g. The shortest exact form of a round timestamp looks the same, but not in every row.
var roundedFloatPattern = regexp.MustCompile(`^\d([.,]\d{1,5})?e\+\d\d$`)

// parseNumber parses a numeric timestamp exactly.
func (f *timeFormat) parseNumber(text []byte) (instant, error) {
	if count, err := strconv.ParseInt(string(text), 10, 64); err == nil && !f.isSerial {
		return f.convertCount(count)
	}
	if roundedTimestampPattern.Match(text) {
		return instant{}, errors.New("a spreadsheet has rounded the timestamp; save the column with all its digits")
	}
	// Long exponents would make big.Rat allocate without bound.
	_, exponent, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
	if len(text) > 40 || len(exponent) > 3 || len(bytes.Trim(text, "0123456789.,+-eE")) > 0 || bytes.ContainsAny(text, "/xXpP_") {
		return instant{}, errors.New("expected a numeric timestamp")
	}
	count, ok := new(big.Rat).SetString(strings.Replace(string(text), ",", ".", 1))
	if !ok {
		return instant{}, errors.New("expected a numeric timestamp")
	}
	if f.isSerial {
		// Spreadsheets print too few digits for a finer resolution.
		const unixEpochSerial = 25569
		days, _ := count.Float64()
		resolution := 1.0
		if len(text) >= len("45000.123456789") {
			resolution = 1000
		}
		return f.resolveTime(time.UnixMilli(int64(math.Round(min(max(days-unixEpochSerial, -1e6), 1e6)*86400*resolution)*(1000/resolution))), true)
	}
	count.Mul(count, big.NewRat(int64(f.unit), 1))
	nanoseconds := new(big.Int).Div(count.Num(), count.Denom())
	if !nanoseconds.IsInt64() {
		return instant{}, errTimeRange
	}
	return f.convertNanoseconds(nanoseconds.Int64())
}

// convertCount converts a number of units.
func (f *timeFormat) convertCount(count int64) (instant, error) {
	unit := int64(f.unit)
	if unit > 1 && (count > math.MaxInt64/unit || count < math.MinInt64/unit) {
		return instant{}, errTimeRange
	}
	return f.convertNanoseconds(count * unit)
}

func (f *timeFormat) convertNanoseconds(nanoseconds int64) (instant, error) {
	const year1973 = 1e17
	switch {
	case f.isLocal:
		return f.resolveTime(time.Unix(0, nanoseconds), true)
	case f.isInferred && nanoseconds < year1973:
		return instant{}, errOtherUnit
	case f.rejectsOtherUnits && nanoseconds < year1973 && inferUnit(float64(nanoseconds/int64(f.unit))) >= 0:
		return instant{}, errMixedUnit
	}
	return instant{nanoseconds, nanoseconds}, nil
}

var minTime, maxTime = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// resolveTime converts a time. If isLocal, its UTC wall clock is read in the zone.
func (f *timeFormat) resolveTime(wall time.Time, isLocal bool) (instant, error) {
	earlier := wall
	later := wall
	if isLocal {
		if f.zone == nil {
			return instant{}, errNoZone
		}
		lookUpOffset := func(moment time.Time) time.Duration {
			_, seconds := moment.In(f.zone).Zone()
			return time.Duration(seconds) * time.Second
		}
		before := lookUpOffset(wall.Add(-24 * time.Hour))
		after := lookUpOffset(wall.Add(24 * time.Hour))
		earlier, later = wall.Add(-before), wall.Add(-after)
		if before != after {
			switch isEarlierValid, isLaterValid := lookUpOffset(earlier) == before, lookUpOffset(later) == after; {
			case !isEarlierValid && !isLaterValid:
				return instant{}, errSkippedTime
			case !isEarlierValid:
				earlier = later
			case !isLaterValid:
				later = earlier
			}
		}
	}
	if earlier.Before(minTime) || later.After(maxTime) {
		return instant{}, errTimeRange
	}
	return instant{earlier.UnixNano(), later.UnixNano()}, nil
}

// getNextYear returns the end of the plausible Unix times, in seconds. It excludes digits like 2024013110.
var getNextYear = sync.OnceValue(func() float64 { return float64(time.Now().AddDate(1, 0, 0).Unix()) })

var unitNames = [...]string{"s", "ms", "us", "ns"}

// inferUnit returns the index in unitNames of the unit that puts number between 1990 and next year, or -1.
func inferUnit(number float64) int {
	const year1990 = 631152000
	for index := range unitNames {
		if number >= year1990 && number < getNextYear() {
			return index
		}
		number /= 1000
	}
	return -1
}

// unitEvidence sorts the numeric timestamps of a file by inferUnit.
type unitEvidence [len(unitNames)]cellTally

func (e *unitEvidence) addTimestamp(line int64, text []byte, number float64) {
	if index := inferUnit(number); index >= 0 {
		e[index].addCell(line, text)
	}
}

// listUnits returns the indexes of the units that occur.
func (e *unitEvidence) listUnits() (indexes []int) {
	for index, tally := range e {
		if tally.count > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// countPlausible returns the number of timestamps that have a unit.
func (e *unitEvidence) countPlausible() (count int) {
	for _, tally := range e {
		count += tally.count
	}
	return count
}

// selectUnit sets the unit of numeric timestamps, and returns its name. A format that defaults to
// nanoseconds keeps them unless a timestamp looks like another unit.
func (f *timeFormat) selectUnit(evidence *unitEvidence, precision string, defaultsToNanoseconds bool) (name string, err error) {
	f.evidence = *evidence
	switch units := evidence.listUnits(); {
	case precision != "":
		name = precision
		f.rejectsOtherUnits = len(units) > 1 && precision != "ns"
	case len(units) > 1:
		return "", fmt.Errorf("the timestamps %s and %s seem to have different units; give --precision %s to reject the others, or --precision ns if all are nanoseconds",
			evidence[units[0]].example, evidence[units[1]].example, unitNames[units[0]])
	case defaultsToNanoseconds && (len(units) == 0 || unitNames[units[0]] == "ns"):
		name = "ns"
	case defaultsToNanoseconds:
		return "", fmt.Errorf("timestamps like %s are in 1970 as nanoseconds; give --precision %s, or --precision ns to confirm", evidence[units[0]].example, unitNames[units[0]])
	case len(units) == 1:
		name = unitNames[units[0]]
		f.isInferred = true
	default:
		return "", errUnknownUnit
	}
	f.unit = timeUnits[name]
	if name == spreadsheetUnit {
		f.unit = dayLength
		f.isLocal = true
		f.isSerial = true
	}
	return name, nil
}
