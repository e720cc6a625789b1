package aggregate

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Summaries hold plain float64 sums. Where positive and negative readings cancel, the sum is computed again from the readings,
// or from the finest rollups of those that have expired.

// maxSafeMagnitude bounds the readings whose sum overflows in no order.
const maxSafeMagnitude = 1e290

// valueSpan holds the greatest finite magnitudes among the negative and among the positive readings of a set.
type valueSpan struct{ negative, positive float64 }

func findSpan(summary *rollup.Summary) (span valueSpan) {
	span.addValue(summary.Min.Float64())
	span.addValue(summary.Max.Float64())
	return span
}

func (s *valueSpan) addValue(number float64) {
	if rollup.IsFinite(number) {
		s.addSpan(valueSpan{negative: -number, positive: number})
	}
}

func (s *valueSpan) addSpan(other valueSpan) {
	s.negative, s.positive = max(s.negative, other.negative), max(s.positive, other.positive)
}

func (s *valueSpan) mayOverflow() bool { return max(s.negative, s.positive) > maxSafeMagnitude }

func (s *valueSpan) mayCancel(summary *rollup.Summary) bool { return s.mayCancelMean(summary.Mean()) }

func (s *valueSpan) mayCancelMean(mean float64) bool {
	return math.Abs(mean) < min(s.negative, s.positive)/rollup.MaxCanceledRatio
}

// HasCancellation reports whether readings of opposite signs may have made the rounding of summary.Sum substantial.
func HasCancellation(summary *rollup.Summary) bool {
	span := findSpan(summary)
	return span.mayCancel(summary)
}

// HasImpreciseSum reports whether summary.Sum may overflow in another order of summation.
func HasImpreciseSum(summary *rollup.Summary) bool {
	span := findSpan(summary)
	return span.mayOverflow()
}

// visitFinestRecords reads the current series again: the 10-minute records that overlap times below the readings
// floor, and then a record for each reading. Terminators are included unless rollup.FieldIntegrals is omitted.
func (e *Evaluator) visitFinestRecords(times row.TimeRange, omitted rollup.Fields, visit func(*rollup.Record)) error {
	if e.nestedReader == nil {
		e.nestedReader = e.reader.NewSibling()
	}
	selection := catalog.Selection{Source: e.source, Fields: []row.FieldIndex{e.field}}
	var single rollup.Record
	visitReadings := func(_ row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
		for index := start; index < end; index++ {
			if rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				single.SetReading(timestamps[index], rollup.Number{Kind: values.Kinds[index], Bits: values.Bits[index]})
				visit(&single)
			} else if omitted&rollup.FieldIntegrals == 0 && rollup.IsStalenessMarker(values.Kinds[index], values.Bits[index]) {
				terminator := rollup.MakeTerminator(timestamps[index])
				visit(&terminator)
			}
		}
		return e.output.ChargeWork(end - start)
	}
	if e.joiner != nil { // analyzeSource has checked that the readings are retained.
		return e.joiner.ReadSeries(e.nestedReader, selection, times, true, func(timestamps []int64, values *codec.Column) error {
			return visitReadings(e.field, timestamps, values, 0, values.Len())
		})
	}
	floors := e.floors
	expired := segment.Intersect(times, segment.Intersect(segment.From(floors.Rollups), segment.Before(floors.Readings)))
	if expired.Min <= expired.Max {
		scanner := store.Scanner{
			MaxWidth: segment.TenMinutes, Omitted: omitted | rollup.FieldM2 | rollup.FieldDirections,
			VisitReadings: visitReadings,
			VisitRecords: func(_ row.FieldIndex, records []rollup.Record) (int, error) {
				for index := range records {
					visit(&records[index])
				}
				return len(records), e.output.ChargeWork(BucketCost * len(records))
			},
		}
		if err := e.nestedReader.Scan(selection, segment.Widen(expired, segment.TenMinutes), &scanner); err != nil {
			return err
		}
	}
	return e.nestedReader.Read(selection, times, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		return visitReadings(field, timestamps, values, 0, values.Len())
	})
}

func hasSumCancellation(bucket *Bucket) bool { return HasCancellation(&bucket.Summary) }

// HasCancellation reports whether the sum of one of the group's buckets has cancellation.
func (g *Group) HasCancellation() bool {
	for index := range g.Buckets {
		if hasSumCancellation(&g.Buckets[index]) {
			return true
		}
	}
	return false
}

// correctBuckets passes runs of buckets to correct, which together hold all for which hasCancellation is true.
func correctBuckets(buckets []Bucket, hasCancellation func(*Bucket) bool, correct func([]Bucket) error) error {
	for first := 0; first < len(buckets); first++ {
		if !hasCancellation(&buckets[first]) {
			continue
		}
		// One read serves the buckets that may share a block.
		last := first
		for next, skippedCount := first+1, uint64(0); next < len(buckets) && skippedCount < codec.MaxBlockValues; next++ {
			skippedCount += buckets[next].Count
			if hasCancellation(&buckets[next]) {
				last, skippedCount = next, 0
			}
		}
		if err := correct(buckets[first : last+1]); err != nil {
			return err
		}
		first = last
	}
	return nil
}

func (e *Evaluator) locateReadings(bucket *Bucket) row.TimeRange {
	return segment.Intersect(e.locator.locate(bucket.Start), e.plan.Range)
}

// sumBuckets replaces the sums with cancellation among consecutive buckets of the current series.
func (e *Evaluator) sumBuckets(buckets []Bucket) error {
	bounds := e.locateReadings(&buckets[0])
	times := row.TimeRange{Min: bounds.Min, Max: e.locateReadings(&buckets[len(buckets)-1]).Max}
	var sum rollup.DecimalSum
	var readingCount uint64
	return e.visitFinestRecords(times, rollup.FieldIntegrals, func(record *rollup.Record) {
		if !times.Contains(record.FirstTimestamp) {
			return
		}
		for record.FirstTimestamp > bounds.Max {
			buckets = buckets[1:]
			bounds, sum, readingCount = e.locateReadings(&buckets[0]), rollup.DecimalSum{}, 0
		}
		current := &buckets[0]
		number, factor := record.First, 1.0
		if record.Count > 1 {
			number.Kind, number.Bits = row.CompactFloat(record.Sum)
		}
		if current.IsScaled {
			factor = rollup.OverflowScale
		}
		if record.IsScaled {
			factor /= rollup.OverflowScale
		}
		sum.AddNumber(number, factor)
		readingCount += record.Count
		if readingCount == current.Count && hasSumCancellation(current) {
			if total := sum.ComputeTotal(); rollup.IsFinite(total) {
				current.Sum = total
			}
		}
	})
}
