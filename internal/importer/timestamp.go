package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	errNoZone       = errors.New("the time has no zone; give --time-zone, such as UTC, +01:00 or Europe/Paris")
	errTimeSyntax   = errors.New("expected a date and time; for other spellings see --time-layout")
	errDateOrder    = errors.New("the date order is ambiguous; give --date-order")
	errInvalidDate  = errors.New("the date does not exist")
	errTimeRange    = errors.New("the time is outside the years 1678 to 2262")
	errOtherUnit    = errors.New("the timestamp is far from those of the first rows; give --precision to accept it")
	errSkippedTime  = errors.New("the local time does not exist, because clocks went forward; if the logger ignores daylight saving, give --time-zone as an offset such as +01:00")
	errRepeatedTime = errors.New("the local time occurs twice, because clocks went back; give --ambiguous-time sequence, earlier or later")
)

// timeFormat parses the cells of a time column.
type timeFormat struct {
	unit       time.Duration // Of numeric timestamps; 0 for dates.
	isLocal    bool          // Numeric timestamps count wall clock time.
	isSerial   bool          // They count days from 1899-12-30.
	isInferred bool          // unit is from the magnitude of the sample.
	isDeclared bool          // unit is from the type of a Parquet column.
	layout     string
	order      string
	zone       *time.Location
	ambiguity  string // Options.AmbiguousTime.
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

func (f *timeFormat) isDate(text []byte) bool {
	if f.layout != "" {
		if _, err := time.Parse(f.layout, string(text)); err == nil {
			return true
		}
	}
	_, ok := parseCivilTime(text)
	return ok
}

func (f *timeFormat) parseText(text []byte) (instant, error) {
	if f.unit != 0 {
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

// parseLayout parses text with --time-layout. A zone in the text overrides --time-zone.
func (f *timeFormat) parseLayout(text []byte) (instant, error) {
	parsed, err := time.ParseInLocation(f.layout, string(text), time.UTC)
	switch {
	case err != nil:
		return instant{}, fmt.Errorf("expected the layout %q", f.layout)
	case strings.Contains(f.layout, "Z07"), strings.Contains(f.layout, "-07"):
		return f.resolveTime(parsed, false)
	case !strings.Contains(f.layout, "MST"):
		isUTC := strings.HasSuffix(f.layout, "Z") || strings.Contains(f.layout, "UTC") || strings.Contains(f.layout, "GMT")
		return f.resolveTime(parsed, !isUTC)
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

// parseNumber parses a numeric timestamp exactly.
func (f *timeFormat) parseNumber(text []byte) (instant, error) {
	if count, err := strconv.ParseInt(string(text), 10, 64); err == nil && !f.isSerial {
		return f.convertCount(count)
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

// repeatedHours holds, for each series key, its last timestamp in an hour that occurs twice.
type repeatedHours map[string]int64

// selectTimestamp applies Options.AmbiguousTime to a local time that occurs twice.
func (f *timeFormat) selectTimestamp(candidates instant, history repeatedHours, key string) (int64, error) {
	switch f.ambiguity {
	case "earlier":
		return candidates.earlier, nil
	case "later":
		return candidates.later, nil
	case "sequence":
		timestamp := candidates.earlier
		if previous, found := history[key]; found && previous >= timestamp && previous < candidates.later+int64(24*time.Hour) {
			timestamp = candidates.later
		}
		history[key] = timestamp
		return timestamp, nil
	}
	return 0, errRepeatedTime
}

// inferUnit returns the unit that puts the median of cells between 1990 and next year, or "".
// The upper bound excludes digits like 2024013110.
func inferUnit(cells []string) string {
	var numbers []float64
	for _, cell := range cells {
		if number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 {
		return ""
	}
	slices.Sort(numbers)
	const year1990 = 631152000
	for name, unit := range timeUnits {
		if seconds := numbers[len(numbers)/2] * unit.Seconds(); seconds >= year1990 && seconds < float64(time.Now().AddDate(1, 0, 0).Unix()) {
			return name
		}
	}
	return ""
}

// selectUnit returns the unit of numeric timestamps. A format that defaults to nanoseconds
// keeps them unless the magnitudes suggest another unit.
func selectUnit(cells []string, precision string, defaultsToNanoseconds bool) (string, error) {
	switch inferred := inferUnit(cells); {
	case precision != "":
		return precision, nil
	case defaultsToNanoseconds && (inferred == "" || inferred == "ns"):
		return "ns", nil
	case defaultsToNanoseconds:
		return "", fmt.Errorf("timestamps like %.32s are in 1970 as nanoseconds; give --precision %s, or --precision ns to confirm", cells[0], inferred)
	case inferred != "":
		return inferred, nil
	}
	return "", fmt.Errorf("the unit of timestamps like %.32q is unknown; give --precision s, ms, us or ns for Unix time, --precision spreadsheet for serial days, or --time-layout for digits like 20240131", cells[0])
}
