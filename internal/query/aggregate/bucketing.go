package aggregate

import (
	"fmt"
	"math"
	"time"
	_ "time/tzdata" // Named zones must work on hosts without a zone database.

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// CalendarUnit is a bucket length that depends on the date and the time zone.
type CalendarUnit uint8

// The calendar units. A week starts on Monday.
const (
	CalendarNone CalendarUnit = iota
	CalendarDay
	CalendarWeek
	CalendarMonth
	CalendarYear
)

// CalendarUnits holds the units by name.
var CalendarUnits = map[string]CalendarUnit{"day": CalendarDay, "week": CalendarWeek, "month": CalendarMonth, "year": CalendarYear}

// Bucketing divides time into buckets. The zero value is one bucket, labeled
// with the start of the query's range, or 0 if that is unbounded.
type Bucketing struct {
	// Step and Offset, in nanoseconds, give the buckets [Offset + n*Step, Offset + (n+1)*Step).
	Step, Offset int64
	// Calendar replaces Step with units of local time in Zone, an IANA name. An empty Zone is UTC.
	Calendar CalendarUnit
	Zone     string
}

func (b Bucketing) validate() error {
	switch {
	case b.Step < 0 || b.Calendar > CalendarYear || b.Step > 0 && b.Calendar != CalendarNone:
		return fmt.Errorf("%w: step of %d ns with calendar unit %d", ErrInvalid, b.Step, b.Calendar)
	case b.Zone != "" && b.Calendar == CalendarNone:
		return fmt.Errorf("%w: time_zone needs a step of day, week, month or year; durations are aligned to the Unix epoch", ErrInvalid)
	case b.Offset != 0 && b.Step == 0:
		return fmt.Errorf("%w: offset needs a step that is a duration", ErrInvalid)
	}
	return nil
}

func loadZone(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err != nil || location == time.Local { // Nodes may disagree about "Local".
		return nil, fmt.Errorf("%w: unknown time_zone %.100q, expected an IANA name such as Europe/Paris", ErrInvalid, name)
	}
	return location, nil
}

// NewLocator returns a function that finds the bucket of a timestamp. It is not safe for concurrent use.
func (b Bucketing) NewLocator() (locate func(timestamp int64) row.TimeRange, err error) {
	if err := b.validate(); err != nil {
		return nil, err
	}
	locator := &bucketLocator{Bucketing: b}
	locator.location, err = loadZone(b.Zone)
	return locator.locate, err
}

// bucketLocator finds the bucket of a timestamp. It is not safe for concurrent use.
type bucketLocator struct {
	Bucketing
	location *time.Location
	// recent caches calendar buckets by the high bits of a timestamp, since each series repeats the same ones.
	recent map[int64]row.TimeRange
	// previousEnd is that of the last bucket of a Step. The bucket after it needs no division.
	previousEnd int64
	hasPrevious bool
}

// locate returns the bucket that contains timestamp, clamped to the int64 range.
func (l *bucketLocator) locate(timestamp int64) row.TimeRange {
	if l.Step > 0 {
		if end := l.previousEnd; l.hasPrevious && timestamp > end && uint64(timestamp-end) <= uint64(l.Step) {
			l.previousEnd = AddClamped(end, l.Step)
			return row.TimeRange{Min: end + 1, Max: l.previousEnd}
		}
		elapsed := floorModulo(floorModulo(timestamp, l.Step)-floorModulo(l.Offset, l.Step), l.Step)
		l.previousEnd = AddClamped(timestamp, l.Step-1-elapsed)
		l.hasPrevious = true
		return row.TimeRange{Min: AddClamped(timestamp, -elapsed), Max: l.previousEnd}
	}
	if l.Calendar == CalendarNone {
		return row.AllTime
	}
	bucket, ok := l.recent[timestamp>>42]
	if !ok || !bucket.Contains(timestamp) {
		if l.recent == nil || len(l.recent) > 1<<15 {
			l.recent = map[int64]row.TimeRange{}
		}
		bucket = l.locateInCalendar(timestamp)
		l.recent[timestamp>>42] = bucket
	}
	return bucket
}

func (l *bucketLocator) locateInCalendar(timestamp int64) row.TimeRange {
	local := time.Unix(0, timestamp).In(l.location)
	year, month, day := local.Date()
	var monthCount, dayCount int
	switch l.Calendar {
	case CalendarDay:
		dayCount = 1
	case CalendarWeek:
		day -= (int(local.Weekday()) + 6) % 7
		dayCount = 7
	case CalendarMonth:
		day = 1
		monthCount = 1
	default:
		month = time.January
		day = 1
		monthCount = 12
	}
	// A clock that is set back across midnight shows the earlier date again; then this takes two rounds.
	for date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC); ; {
		nextDate := date.AddDate(0, monthCount, dayCount)
		if end := l.findStartOfDate(nextDate); local.Before(end) {
			return row.TimeRange{Min: ClampTime(l.findStartOfDate(date)), Max: ClampTime(end.Add(-1))}
		}
		date = nextDate
	}
}

// findStartOfDate returns the first instant at which the local clock shows date,
// given as midnight UTC, or a later date. Local midnight may be skipped or repeated.
func (l *bucketLocator) findStartOfDate(date time.Time) time.Time {
	for instant := date.Add(-24 * time.Hour).In(l.location); ; {
		_, offsetSeconds := instant.Zone()
		midnight := date.Add(-time.Duration(offsetSeconds) * time.Second)
		if midnight.Before(instant) {
			return instant
		}
		_, zoneEnd := instant.ZoneBounds()
		if zoneEnd.IsZero() || midnight.Before(zoneEnd) || !zoneEnd.After(instant) {
			return midnight
		}
		instant = zoneEnd
	}
}

// ClampTime returns instant in Unix nanoseconds, or the nearest int64.
func ClampTime(instant time.Time) int64 { return int64(instant.Sub(time.Unix(0, 0))) }

func floorModulo(number, divisor int64) int64 {
	remainder := number % divisor
	if remainder < 0 {
		remainder += divisor
	}
	return remainder
}

// findCommonDivisor returns the greatest common divisor of a and b, with either sign.
func findCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// AddClamped returns timestamp + duration, or the nearest int64.
func AddClamped(timestamp, duration int64) int64 {
	switch sum := timestamp + duration; {
	case duration > 0 && sum < timestamp:
		return math.MaxInt64
	case duration < 0 && sum > timestamp:
		return math.MinInt64
	default:
		return sum
	}
}
