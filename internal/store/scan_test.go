package store

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// checkScan compares Scan with the model, for buckets with a random offset of which it may skip every other.
func (m *model) checkScan(reader *Reader, selection catalog.Selection, times row.TimeRange, steps []int64, random *rand.Rand) error {
	step := steps[random.IntN(len(steps))]
	offset, skipsOdd := random.Int64N(step)/segment.TenMinutes*segment.TenMinutes, random.IntN(2) == 0
	if times.Min < -1<<61 || times.Max > 1<<61 { // The offset must not overflow.
		times = row.TimeRange{Min: max(times.Min, rollup.BucketStart(-1<<61, segment.Day)), Max: min(times.Max, rollup.BucketStart(1<<61, segment.Day)-1)}
	}
	findStart := func(timestamp int64) int64 { return rollup.BucketStart(timestamp-offset, step) + offset }
	isSkipped := func(timestamp int64) bool { return skipsOdd && (findStart(timestamp)-offset)/step%2 != 0 }
	openBucket := func(buckets *[]testBucket, field row.FieldIndex, timestamp int64) *rollup.Summary {
		if isSkipped(timestamp) {
			return new(rollup.Summary)
		}
		if last := len(*buckets) - 1; last < 0 || (*buckets)[last].field != field || (*buckets)[last].start != findStart(timestamp) {
			*buckets = append(*buckets, testBucket{field: field, start: findStart(timestamp)})
		}
		return &(*buckets)[len(*buckets)-1].summary
	}
	var expected, actual []testBucket
	for _, field := range selection.Fields {
		for _, reading := range m.listReadings(nameSeries(reader.snapshot.Catalog(), selection.Source, field), times, m.floors.Rollups) {
			openBucket(&expected, field, reading.timestamp).Add(reading.timestamp, reading.value)
		}
	}
	err := reader.Scan(selection, times, &Scanner{
		MaxWidth: segment.Day,
		VisitReadings: func(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
			for index := start; index < end; index++ {
				openBucket(&actual, field, timestamps[index]).Add(timestamps[index], values.Value(index))
			}
			return nil
		},
		VisitSummaries: func(field row.FieldIndex, summaries []rollup.Summary) (count int, _ error) {
			for ; count < len(summaries) && findStart(summaries[count].FirstTimestamp) == findStart(summaries[count].LastTimestamp); count++ {
				openBucket(&actual, field, summaries[count].FirstTimestamp).Merge(&summaries[count])
			}
			return count, nil
		},
		FindNext: func(from int64) int64 {
			if isSkipped(from) {
				return findStart(from) + step
			}
			return from
		},
	})
	isEmpty := func(bucket testBucket) bool { return bucket.summary.Count == 0 }
	expected, actual = slices.DeleteFunc(expected, isEmpty), slices.DeleteFunc(actual, isEmpty)
	if err == nil && !slices.EqualFunc(actual, expected, testBucket.matches) {
		err = fmt.Errorf("Scan(%v, %v) by %d from %d, skipsOdd %v: buckets = %+v, expected %+v", selection, times, step, offset, skipsOdd, actual, expected)
	}
	return err
}
