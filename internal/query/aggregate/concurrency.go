package aggregate

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// This file decides from their timestamps whether two series send concurrently, or take turns as the sources of one sensor do.

// intervalHistoryCount is the number of earlier intervals with which an interval is compared.
const intervalHistoryCount = 4

// concurrencySearch has the parameters of searchConcurrency.
type concurrencySearch struct {
	times row.TimeRange
	// isWidest means that no wider search follows, so an interval with fewer than intervalHistoryCount before it can be regular.
	isWidest bool
	// maxGap is the longest interval that is no gap if the series has no period, as one that is sent on change.
	maxGap uint64
	// maxInterval, unless 0, is the length above which every interval is a gap.
	maxInterval float64
	// visitFilledGap, unless nil, receives each gap in which the other series has data, including those at the edges of times.
	visitFilledGap func(gap row.TimeRange) error
}

// isGap reports whether an interval of length is over 1.5 times the shortest of the earlier ones and the next one.
func (s *concurrencySearch) isGap(length uint64, earlier []uint64, next uint64) bool {
	if s.maxInterval > 0 && float64(length) > s.maxInterval || len(earlier) < intervalHistoryCount && !s.isWidest {
		return true
	}
	shortest, isPeriodic := next, false
	for index, other := range earlier {
		shortest = min(shortest, other)
		isPeriodic = isPeriodic || index > 0 && max(other, earlier[index-1])-min(other, earlier[index-1]) <= other/10
	}
	return length > shortest && length-shortest > shortest/2 && (length > s.maxGap || isPeriodic)
}

// searchConcurrency reports whether other has a reading for which series does not pause: one outside the gaps of series, and
// further from each gap that it fills than that gap is long, up to maxSensorDelay. It returns at the first such reading.
func (j *Joiner) searchConcurrency(search concurrencySearch, series, other catalog.Selection) (isConcurrent bool, err error) {
	others := j.openTimestamps(other, search.times)
	defer j.closeCursor(others.sensorCursor)
	if !others.isValid {
		return false, others.err
	}
	// The time long before the first reading of other proves nothing, except for the period of series.
	times := search.times
	if !search.isWidest {
		times.Min = max(times.Min, AddClamped(others.current, -segment.Day))
	}
	readings := j.openTimestamps(series, times)
	defer j.closeCursor(readings.sensorCursor)

	const noProof = math.MaxInt64
	proof := int64(noProof)                             // The first reading of other that no gap so far excludes.
	overlapEnd := AddClamped(times.Min, maxSensorDelay) // An unseen gap may end just before times.
	// passGap takes the readings of other within gap. At an edge of times, only their extent counts as its length.
	passGap := func(gap row.TimeRange) error {
		if !others.isValid || others.current > gap.Max {
			return others.err
		}
		extent := gap
		if gap.Min == search.times.Min {
			extent.Min = others.current
		}
		last := others.skipThrough(gap.Max)
		if gap.Max == search.times.Max {
			extent.Max = last
		}
		overlap := addMargin(gap, int64(min(measureInterval(extent.Min, extent.Max), uint64(maxSensorDelay))))
		if overlapEnd = max(overlapEnd, overlap.Max); proof >= overlap.Min {
			proof = noProof
		}
		if search.visitFilledGap == nil {
			return others.err
		}
		return cmp.Or(others.err, search.visitFilledGap(gap))
	}
	if !readings.isValid {
		return false, cmp.Or(readings.err, passGap(search.times))
	}
	start := readings.current
	err = passGap(segment.Intersect(search.times, segment.Before(start)))
	earlier := make([]uint64, 0, intervalHistoryCount)
	for readings.advance(); err == nil; {
		if others.isValid && others.current == start {
			if start > overlapEnd {
				proof = min(proof, start)
			}
			others.advance()
		}
		if AddClamped(proof, maxSensorDelay) < start || !others.isValid || !readings.isValid {
			break
		}
		end, next := readings.current, uint64(math.MaxUint64)
		if readings.advance(); readings.isValid {
			next = measureInterval(end, readings.current)
		}
		length := measureInterval(start, end)
		if others.current < end && search.isGap(length, earlier, next) {
			err = passGap(row.TimeRange{Min: start + 1, Max: end - 1})
		} else if others.skipThrough(min(end-1, overlapEnd)); others.isValid && others.current < end {
			proof = min(proof, others.current)
			others.skipThrough(end - 1)
		}
		if len(earlier) == intervalHistoryCount {
			earlier = slices.Delete(earlier, 0, 1)
		}
		start, earlier = end, append(earlier, length)
	}
	if err == nil && !readings.isValid && AddClamped(proof, maxSensorDelay) >= start {
		err = passGap(segment.Intersect(search.times, segment.After(start)))
	}
	return AddClamped(proof, maxSensorDelay) < times.Max, cmp.Or(err, readings.err, others.err)
}

// measureInterval returns end - start, which cannot overflow. end must be at least start.
func measureInterval(start, end int64) uint64 { return uint64(end - start) }

// timestampCursor iterates over the timestamps of a series.
type timestampCursor struct {
	*sensorCursor
	current int64
	isValid bool // It is false after the last timestamp, and after an error.
}

// openTimestamps returns a cursor at the first timestamp of series within times. The caller must pass its sensorCursor to closeCursor.
func (j *Joiner) openTimestamps(series catalog.Selection, times row.TimeRange) *timestampCursor {
	skipValues := func(_, _ []int64, _ *codec.Column) error { return nil }
	cursor := &timestampCursor{sensorCursor: j.openCursor(0, skipValues, func(reader *store.Reader, visit ChunkVisitor) error {
		if expired := j.snapshot.FindFloors(series).ClipArchived(times); expired.Min <= expired.Max {
			if err := estimateTimestamps(reader, series, expired, visit); err != nil {
				return err
			}
		}
		return readLeadingChunks(reader, series, times, func(timestamps []int64, values *codec.Column) error {
			return visitUnmarked(timestamps, values, 0, len(timestamps), visit)
		})
	})}
	cursor.advance()
	return cursor
}

// visitUnmarked visits, without values, each run of the timestamps from start to before end that has no staleness marker.
func visitUnmarked(timestamps []int64, values *codec.Column, start, end int, visit ChunkVisitor) error {
	for index := start; index <= end; index++ {
		if index < end && !rollup.IsStalenessMarker(values.Kinds[index], values.Bits[index]) {
			continue
		}
		if start < index {
			if err := visit(timestamps[start:index], nil); err != nil {
				return err
			}
		}
		start = index + 1
	}
	return nil
}

// readLeadingChunks is readChunks for a visitor that mostly stops early. Opening a range costs more with its length, so the first day is read separately.
func readLeadingChunks(reader *store.Reader, series catalog.Selection, times row.TimeRange, visit ChunkVisitor) error {
	if split := AddClamped(times.Min, segment.Day); split < times.Max {
		if err := readChunks(reader, series, row.TimeRange{Min: times.Min, Max: split}, visit); err != nil {
			return err
		}
		times.Min = split + 1
	}
	return readChunks(reader, series, times, visit)
}

func (c *timestampCursor) advance() {
	if len(c.timestamps) == 0 {
		c.pull()
	}
	if c.isValid = len(c.timestamps) > 0; c.isValid {
		c.current, c.timestamps = c.timestamps[0], c.timestamps[1:]
	}
}

// skipThrough advances past limit, and returns the last timestamp that it has skipped, if any.
func (c *timestampCursor) skipThrough(limit int64) (last int64) {
	for ; c.isValid && c.current <= limit; c.advance() {
		last = c.current
	}
	return last
}

// estimateTimestamps visits timestamps without values for the 10-minute rollups within expired. They are evenly spaced in each rollup.
// A rollup does not record where its gap is, so a gap extends over all of it.
func estimateTimestamps(reader *store.Reader, series catalog.Selection, expired row.TimeRange, visit ChunkVisitor) error {
	const maxRollupTimestamps = 600
	var timestamps []int64
	visitRecords := func(_ row.FieldIndex, records []rollup.Record) (int, error) {
		for index := range records {
			record := &records[index]
			first, last, intervalCount := record.FirstTimestamp, record.LastTimestamp, int64(record.Count)-1
			if first < segment.LocateBucket(last, segment.TenMinutes).Min {
				return index, nil
			}
			if record.IsTerminator {
				continue
			}
			timestamps = timestamps[:0]
			if period := (last - first - record.LongestGap) / max(intervalCount-1, 1); intervalCount > 1 && period > 0 && 2*record.LongestGap > 3*period {
				timestamps = append(timestamps, first, first+period)
			} else {
				intervalCount = min(intervalCount, maxRollupTimestamps)
				for position := range intervalCount {
					timestamps = append(timestamps, first+(last-first)/intervalCount*position)
				}
			}
			timestamps = append(timestamps, last)
			if start, end := segment.FindRows(timestamps, expired); start < end {
				if err := visit(timestamps[start:end], nil); err != nil {
					return index, err
				}
			}
		}
		return len(records), nil
	}
	return reader.Scan(series, segment.Widen(expired, segment.TenMinutes), &store.Scanner{
		VisitReadings: func(_ row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
			return visitUnmarked(timestamps, values, start, end, visit)
		},
		VisitRecords: visitRecords, MaxWidth: segment.TenMinutes, Omitted: rollup.FieldDirections,
	})
}
