package store

import (
	"cmp"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// Summarize visits, field by field and in ascending order, the non-empty buckets of the selection's numeric
// readings within times. Buckets are step nanoseconds wide and aligned to the Unix epoch. With a step of 0
// there is one bucket, which starts at times.Min.
//
// Where only rollups are retained, step and the edges of times must be multiples of 10 minutes. Otherwise
// the error is an ErrSplitsRollup.
func (r *Reader) Summarize(selection catalog.Selection, times row.TimeRange, step int64,
	visit func(field row.FieldIndex, bucketStart int64, summary *rollup.Summary) error,
) error {
	if step < 0 {
		return fmt.Errorf("step %d is negative", step)
	}
	floors := r.snapshot.floors
	archived := floors.clipArchived(times)
	if archived.Min <= archived.Max && (step%segment.TenMinutes != 0 || !isAligned(archived, segment.TenMinutes)) {
		return floors.ReportSplitRollup()
	}
	output := &r.summarizer
	*output = summarizer{step: step, visit: visit, bucket: segment.NoTime}
	if step == 0 {
		output.bucket = row.TimeRange{Min: times.Min, Max: math.MaxInt64}
	}
	retained := row.TimeRange{Min: max(times.Min, floors.Rollups), Max: times.Max}
	times.Min = max(times.Min, floors.Readings)
	if len(selection.Fields) == 1 && archived.Min > archived.Max {
		output.field = selection.Fields[0]
		if isServed, err := r.summarizeWindow(selection, times, output); err != nil {
			return err
		} else if isServed {
			return output.flush()
		}
	}
	if err := r.loadParts(selection, retained, 0); err != nil {
		return err
	}
	for _, output.field = range selection.Fields {
		if err := r.sendField(output.field, retained, output); err != nil {
			return err
		}
		if err := output.flush(); err != nil {
			return err
		}
	}
	return nil
}

// summarizer is the sink that aggregates into buckets.
type summarizer struct {
	field   row.FieldIndex
	step    int64
	visit   func(field row.FieldIndex, bucketStart int64, summary *rollup.Summary) error
	bucket  row.TimeRange
	summary rollup.Summary
}

// enterBucket makes the bucket of timestamp the current one.
func (s *summarizer) enterBucket(timestamp int64) error {
	if s.bucket.Contains(timestamp) {
		return nil
	}
	err := s.flush()
	s.bucket = segment.LocateBucket(timestamp, s.step)
	return err
}

func (s *summarizer) flush() error {
	if s.summary.Count == 0 {
		return nil
	}
	err := s.visit(s.field, s.bucket.Min, &s.summary)
	s.summary = rollup.Summary{}
	return err
}

func (s *summarizer) selectRollups() (maxWidth int64, omitted rollup.Fields) {
	return cmp.Or(s.step, math.MaxInt64), 0
}

func (*summarizer) findNext(from int64) int64 { return from }

func (s *summarizer) addSummaries(summaries []rollup.Summary) (count int, err error) {
	for ; count < len(summaries) && err == nil; count++ {
		summary := &summaries[count]
		if err = s.enterBucket(summary.FirstTimestamp); summary.LastTimestamp > s.bucket.Max {
			break
		}
		s.summary.Merge(summary)
	}
	return count, err
}

func (s *summarizer) addReadings(timestamps []int64, values *codec.Column, start, end int) error {
	for start < end {
		if err := s.enterBucket(timestamps[start]); err != nil {
			return err
		}
		_, count := segment.FindRows(timestamps[start:end], s.bucket)
		s.summary.AddColumn(timestamps, values, start, start+count)
		start += count
	}
	return nil
}
