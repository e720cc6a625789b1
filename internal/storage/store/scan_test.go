package store

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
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
		VisitRecords: func(field row.FieldIndex, summaries []rollup.Record) (count int, _ error) {
			for ; count < len(summaries) && findStart(summaries[count].FirstTimestamp) == findStart(summaries[count].LastTimestamp); count++ {
				name := reader.snapshot.Catalog().FieldName(selection.Source, field)
				if !summaries[count].HasDirections && m.directionDays[name].Overlaps(summaries[count].Times()) {
					break // A finer record must have them.
				}
				openBucket(&actual, field, summaries[count].FirstTimestamp).Merge(&summaries[count].Summary)
				if err := m.checkRecord(nameSeries(reader.snapshot.Catalog(), selection.Source, field), &summaries[count]); err != nil {
					return count, err
				}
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

// checkScannedStrings requires that a scan that accepts every record still receives all strings, and each number once.
func (m *model) checkScannedStrings(reader *Reader, selection catalog.Selection, times row.TimeRange) error {
	names := reader.snapshot.Catalog()
	times.Min = max(times.Min, m.floors.Readings)
	var expected, actual []testReading
	var missingCount int
	for _, field := range selection.Fields {
		for _, reading := range m.listReadings(nameSeries(names, selection.Source, field), times, m.floors.Readings) {
			if reading.value.Kind == row.KindString {
				expected = append(expected, reading)
			} else if rollup.IsNumeric(reading.value.Kind, reading.value.Bits) {
				missingCount++
			}
		}
	}
	err := reader.Scan(selection, times, &Scanner{
		MaxWidth: segment.Day, NeedsStrings: true,
		VisitReadings: func(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
			for index := start; index < end; index++ {
				if value := values.Value(index); value.Kind == row.KindString {
					actual = append(actual, testReading{nameSeries(names, selection.Source, field), timestamps[index], cloneValue(value)})
				} else if rollup.IsNumeric(value.Kind, value.Bits) {
					missingCount--
				}
			}
			return nil
		},
		VisitRecords: func(_ row.FieldIndex, records []rollup.Record) (int, error) {
			for i := range records {
				missingCount -= int(records[i].Count)
			}
			return len(records), nil
		},
	})
	if err == nil && missingCount != 0 {
		err = fmt.Errorf("Scan(%v, %v) with strings lacks %d numbers, expected 0", selection, times, missingCount)
	}
	return cmp.Or(err, compareReadings(fmt.Sprintf("Scan(%v, %v) of strings", selection, times), actual, expected))
}

// checkRecord compares the gap, the integrals and the directions of a record with those of the model's readings.
func (m *model) checkRecord(series testSeries, actual *rollup.Record) error {
	expected := rollup.Record{HasIntegrals: true}
	for _, reading := range m.listReadings(series, actual.Times(), math.MinInt64) {
		if !rollup.IsNumeric(reading.value.Kind, reading.value.Bits) {
			continue
		}
		value := reading.value.Float64()
		if gap := reading.timestamp - expected.LastTimestamp; expected.Count > 0 {
			expected.LongestGap = max(expected.LongestGap, gap)
			expected.HeldIntegral += expected.Last.Float64() * float64(gap) / 1e9
			expected.LinearIntegral += (expected.Last.Float64() + value) / 2 * float64(gap) / 1e9
		}
		expected.Add(reading.timestamp, reading.value)
		expected.SineSum += math.Sin(value * math.Pi / 180)
		expected.CosineSum += math.Cos(value * math.Pi / 180)
	}
	seconds := float64(expected.LastTimestamp-expected.FirstTimestamp) / 1e9
	if actual.Count != expected.Count || !actual.HasIntegrals || actual.LongestGap != expected.LongestGap ||
		math.Abs(actual.HeldIntegral-expected.HeldIntegral)+math.Abs(actual.LinearIntegral-expected.LinearIntegral) > 1e-9*seconds ||
		actual.HasDirections && math.Abs(actual.SineSum-expected.SineSum)+math.Abs(actual.CosineSum-expected.CosineSum) > 1e-9 {
		return fmt.Errorf("record of %v = %+v, expected %+v", series, *actual, expected)
	}
	return nil
}
