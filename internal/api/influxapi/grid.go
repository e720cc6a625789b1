package influxapi

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxClockChange exceeds every change for daylight saving time, in nanoseconds.
const maxClockChange = int64(3 * time.Hour)

// bucketGrid holds the buckets of GROUP BY time(step, offset) tz(location). A step of 0 means one bucket.
type bucketGrid struct {
	step, offset int64
	location     *time.Location // Nil without tz.
}

func (g *bucketGrid) findZoneOffset(timestamp int64) int64 {
	if g.location == nil {
		return 0
	}
	_, seconds := time.Unix(0, timestamp).In(g.location).Zone()
	return int64(seconds) * int64(time.Second)
}

// findLastChange returns when the local clock was last set at or before timestamp, and by how much.
func (g *bucketGrid) findLastChange(timestamp int64) (changeTimestamp, change int64) {
	start, _ := time.Unix(0, timestamp).In(g.location).ZoneBounds()
	if start.IsZero() {
		return row.AllTime.Min, 0
	}
	changeTimestamp = aggregate.ClampTime(start)
	return changeTimestamp, g.findZoneOffset(timestamp) - g.findZoneOffset(aggregate.AddClamped(changeTimestamp, -1))
}

// alignTimestamp returns the last boundary at or before timestamp, on a clock that is always zoneOffset ahead of UTC.
func (g *bucketGrid) alignTimestamp(timestamp, zoneOffset int64) int64 {
	shift := (zoneOffset - g.offset) % g.step
	return aggregate.AddClamped(rollup.BucketStart(aggregate.AddClamped(timestamp, shift), g.step), -shift)
}

// findStart returns the start of the bucket of timestamp. A bucket starts when the local clock first reaches its boundary, so one that
// contains a change of that clock is longer or shorter than step. If step does not exceed the change, a repeated time has buckets of its own.
func (g *bucketGrid) findStart(timestamp int64) int64 {
	if g.step == 0 {
		return row.AllTime.Min
	}
	if g.location == nil {
		return g.alignTimestamp(timestamp, 0)
	}
	changeTimestamp, change := g.findLastChange(timestamp)
	if max(change, -change) >= g.step {
		if change%g.step == 0 {
			changeTimestamp = row.AllTime.Min
		}
		return max(changeTimestamp, g.alignTimestamp(timestamp, g.findZoneOffset(timestamp)))
	}
	if timestamp < changeTimestamp-change { // The local time is repeated.
		timestamp = changeTimestamp - 1
	}
	zoneOffset := g.findZoneOffset(timestamp)
	start := g.alignTimestamp(timestamp, zoneOffset)
	nearStart := min(timestamp, aggregate.AddClamped(start, maxClockChange))
	start = aggregate.AddClamped(start, zoneOffset-g.findZoneOffset(nearStart))
	changeTimestamp, change = g.findLastChange(nearStart)
	if earlier := aggregate.AddClamped(start, change); earlier < changeTimestamp {
		return earlier
	}
	return max(start, changeTimestamp)
}

// locateBucket returns the bucket of timestamp.
func (g *bucketGrid) locateBucket(timestamp int64) row.TimeRange {
	if g.step == 0 {
		return row.AllTime
	}
	start := g.findStart(timestamp)
	return row.TimeRange{Min: min(timestamp, start), Max: max(timestamp, g.findNextStart(start)-1)}
}

// findNextStart returns the start of the bucket after the one that begins at start, or math.MaxInt64.
func (g *bucketGrid) findNextStart(start int64) int64 {
	probe := aggregate.AddClamped(start, g.step)
	for ; g.location != nil && probe != row.AllTime.Max; probe = aggregate.AddClamped(probe, (g.step+1)/2) {
		next := g.findStart(probe)
		if next <= start {
			continue
		}
		if skipped := g.findStart(next - 1); skipped > start {
			return skipped
		}
		return next
	}
	return probe
}

// findPreviousStart is findNextStart for the bucket before.
func (g *bucketGrid) findPreviousStart(start int64) int64 {
	if g.location == nil {
		return aggregate.AddClamped(start, -g.step)
	}
	return g.findStart(aggregate.AddClamped(start, -1))
}

// chooseBucketing returns buckets for the shards, each of which lies within one of the grid during times.
// isExact means that they are those of the grid.
func (g *bucketGrid) chooseBucketing(times row.TimeRange) (bucketing aggregate.Bucketing, isExact bool) {
	if g.step == 0 {
		return bucketing, true
	}
	step := g.step
	first := aggregate.AddClamped(aggregate.AddClamped(times.Min, -maxClockChange), -g.step)
	zoneOffset := g.findZoneOffset(first)
	if g.location != nil {
		last := time.Unix(0, times.Max)
		for instant := time.Unix(0, first).In(g.location); ; {
			_, change := instant.ZoneBounds()
			if change.IsZero() || change.After(last) {
				break
			}
			if !change.After(instant) { // ZoneBounds stalls at the end of a leap year that a rule describes.
				instant = instant.Add(24 * time.Hour)
				continue
			}
			instant = change
			if difference := g.findZoneOffset(change.UnixNano()) - zoneOffset; difference%g.step != 0 || step != g.step {
				step = findCommonDivisor(findCommonDivisor(step, difference), change.UnixNano()+(zoneOffset-g.offset)%step)
			}
		}
	}
	if step != g.step && g.step == int64(24*time.Hour) && g.offset == 0 {
		return aggregate.Bucketing{Calendar: aggregate.CalendarDay, Zone: g.location.String()}, true
	}
	return aggregate.Bucketing{Step: step, Offset: (g.offset - zoneOffset) % step}, step == g.step
}

func findCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}
