package rollup

import (
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// headNanoseconds is the start of a bucket whose readings get a record of their own. PromQL's ranges are
	// left-open and in milliseconds, so they belong to the previous window.
	headNanoseconds = int64(time.Millisecond)
	// MaxFinestGap is the longest gap within a record of the finest level. A longer one starts a new record, so
	// that time-weighted functions with at least this max_gap never need readings.
	MaxFinestGap = int64(time.Minute)

	finestWidth = int64(10 * time.Minute)
	dayWidth    = int64(24 * time.Hour)
)

// Builder turns the ascending readings and finer records of one series into the records of one level.
type Builder struct {
	Records []Record
	// StringDays lists, ascending, the UTC days on which AddReadings has left out a string.
	StringDays []row.TimeRange

	width, maxGap int64
	hasDirections bool
	limit         int64 // The last timestamp that the last of Records can take.
	floats        []float64
	sums          recordSums // Of the last of Records that has readings.
}

// Reset starts a series with buckets of the given width, and keeps the buffers.
func (b *Builder) Reset(width int64, hasDirections bool) {
	b.Records = b.Records[:0]
	b.StringDays = b.StringDays[:0]
	b.width = width
	b.hasDirections = hasDirections
	b.maxGap = math.MaxInt64
	if width == finestWidth {
		b.maxGap = MaxFinestGap
	}
}

// findLimit returns the last timestamp of a record that has a reading at timestamp.
func (b *Builder) findLimit(timestamp int64) int64 {
	bucket := LocateBucket(timestamp, b.width)
	if timestamp-bucket.Min < headNanoseconds {
		return bucket.Min + headNanoseconds - 1
	}
	return bucket.Max
}

// AddRecord adds a record that lies within one bucket. It ignores a marker that is not a terminator.
func (b *Builder) AddRecord(record *Record) {
	if record.Count == 0 && !record.IsTerminator {
		return
	}
	if last := len(b.Records) - 1; last >= 0 && record.LastTimestamp <= b.limit {
		tail := &b.Records[last]
		switch {
		case record.IsTerminator && tail.IsTerminator:
			tail.LastTimestamp = record.LastTimestamp
			return
		case record.IsTerminator:
		case !tail.IsTerminator && record.FirstTimestamp-tail.LastTimestamp <= b.maxGap:
			tail.extend(record, record.FirstTimestamp)
			return
		case b.findFirstOpen() < last: // So a bucket has few records, however many staleness markers it has.
			b.Records[last-1].extend(record, tail.FirstTimestamp)
			b.Records = b.Records[:last]
			return
		}
	}
	b.Records = append(b.Records, *record)
	if !record.IsTerminator {
		b.sums.reset()
	}
	b.limit = b.findLimit(record.LastTimestamp)
}

// findFirstOpen returns the index of the first record that later input can change: the last one, or the one before a
// terminator that it can absorb. It returns 0 if there is none.
func (b *Builder) findFirstOpen() int {
	last := max(len(b.Records)-1, 0)
	if last > 0 && b.Records[last].IsTerminator {
		if end := b.Records[last-1].LastTimestamp; b.findLimit(end) == b.limit && b.Records[last].FirstTimestamp-end <= b.maxGap {
			return last - 1
		}
	}
	return last
}

// AddReadings adds the numeric readings and the staleness markers at the indexes [start, end).
func (b *Builder) AddReadings(timestamps []int64, values *codec.Column, start, end int) {
	run := codec.Column{Kinds: values.Kinds[start:end], Bits: values.Bits[start:end]}
	timestamps = timestamps[start:end]
	b.floats = run.AppendFloats(b.floats[:0])
	for index := 0; index < len(timestamps); {
		if !IsNumeric(run.Kinds[index], run.Bits[index]) {
			if IsStalenessMarker(run.Kinds[index], run.Bits[index]) {
				terminator := MakeTerminator(timestamps[index])
				b.AddRecord(&terminator)
			} else if last := len(b.StringDays) - 1; last < 0 || timestamps[index] > b.StringDays[last].Max {
				b.StringDays = append(b.StringDays, LocateBucket(timestamps[index], dayWidth))
			}
			index++
			continue
		}
		record := Record{HasIntegrals: true, HasDirections: b.hasDirections}
		count := b.integrateRun(&record, timestamps[index:], b.floats[index:])
		if count == 1 {
			record.SetReading(timestamps[index], Number{run.Kinds[index], run.Bits[index]})
		} else {
			record.AddColumn(timestamps, &run, index, index+count)
		}
		if !IsFinite(record.HeldIntegral+record.LinearIntegral) && record.hasExtremeReadings() {
			scaled := make([]float64, count)
			for offset := range scaled {
				scaled[offset] = b.floats[index+offset] * OverflowScale
			}
			b.integrateRun(&record, timestamps[index:index+count], scaled)
			record.IsIntegralScaled = true
		}
		if b.hasDirections {
			record.SineSum, record.CosineSum = sumDirections(b.floats[index : index+count])
		}
		b.AddRecord(&record)
		b.sums.addReadings(timestamps[index:index+count], run.Kinds[index:index+count], run.Bits[index:index+count])
		b.sums.correctRecord(&b.Records[len(b.Records)-1])
		index += count
	}
}

// integrateRun sets the gap and the integrals of the leading readings that fit into one record, and returns
// their number. A NaN ends the run, because it may stand for a value that is not numeric.
func (b *Builder) integrateRun(record *Record, timestamps []int64, floats []float64) (count int) {
	var sums intervalSums
	count = sumIntervals(&sums, timestamps, floats[:len(timestamps)], b.findLimit(timestamps[0]), b.maxGap)
	record.LongestGap = sums.longestGap
	record.HeldIntegral = sums.leading / 1e9
	record.LinearIntegral = (sums.leading + sums.trailing) / 2e9
	return count
}

// TakeComplete removes and returns the records that later input cannot extend. They are valid until the next call.
func (b *Builder) TakeComplete(dst []Record) []Record {
	open := b.findFirstOpen()
	dst = append(dst[:0], b.Records[:open]...)
	b.Records = b.Records[:copy(b.Records, b.Records[open:])]
	return dst
}
