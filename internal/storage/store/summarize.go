package store

import (
	"cmp"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/window"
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
	if times.Min < floors.Readings {
		floors = r.snapshot.FindFloors(selection)
	}
	archived := floors.ClipArchived(times)
	if archived.Min <= archived.Max && (step%segment.TenMinutes != 0 || !segment.IsAligned(archived, segment.TenMinutes)) {
		return floors.ReportSplitRollup()
	}
	output := &r.summarizer
	output.reset(times.Min, step, visit)
	whole := times
	times.Min = max(times.Min, floors.Readings)
	if len(selection.Fields) == 1 && archived.Min > archived.Max {
		output.field = selection.Fields[0]
		if isServed, err := r.summarizeWindow(selection, times, output); err != nil {
			return err
		} else if isServed {
			return output.flush()
		}
	}
	if err := r.Scan(selection, whole, &output.scanner); err != nil {
		return err
	}
	return output.flush()
}

// summarizer aggregates into buckets.
type summarizer struct {
	field   row.FieldIndex
	step    int64
	visit   func(field row.FieldIndex, bucketStart int64, summary *rollup.Summary) error
	bucket  row.TimeRange
	summary rollup.Summary
	scanner Scanner // It passes everything to the summarizer.
}

// reset starts buckets that are step wide, or one that starts at start if step is 0.
func (s *summarizer) reset(start, step int64, visit func(field row.FieldIndex, bucketStart int64, summary *rollup.Summary) error) {
	if s.scanner.VisitReadings == nil {
		s.scanner = Scanner{VisitReadings: s.visitReadings, VisitRecords: s.visitRecords, Omitted: rollup.FieldIntegrals | rollup.FieldDirections}
	}
	s.scanner.MaxWidth = cmp.Or(step, math.MaxInt64)
	s.step = step
	s.visit = visit
	s.summary = rollup.Summary{}
	s.bucket = segment.NoTime
	if step == 0 {
		s.bucket = segment.From(start)
	}
}

func (s *summarizer) enterField(field row.FieldIndex) error {
	if field == s.field {
		return nil
	}
	err := s.flush()
	s.field = field
	return err
}

func (s *summarizer) visitReadings(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
	if err := s.enterField(field); err != nil {
		return err
	}
	return s.addReadings(timestamps, values, start, end)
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

func (s *summarizer) visitRecords(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err := s.enterField(field); err != nil {
		return 0, err
	}
	for ; count < len(records); count++ {
		isAdded, err := s.addSummary(&records[count].Summary)
		if !isAdded || err != nil {
			return count, err
		}
	}
	return count, nil
}

// addSummary adds a summary if it lies within one bucket.
func (s *summarizer) addSummary(summary *rollup.Summary) (isAdded bool, err error) {
	err = s.enterBucket(summary.FirstTimestamp)
	if summary.LastTimestamp > s.bucket.Max {
		return false, err
	}
	s.summary.Merge(summary)
	return true, err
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

// SummarizeWindow answers query from the window cache, or returns nil if that does not suit it. The result is valid until the reader's next call.
func (r *Reader) SummarizeWindow(query *WindowQuery) (*WindowResult, error) {
	access := r.suspendObjectAccess()
	result, err := r.windows.Summarize(query)
	if r.resumeObjectAccess(access, err) {
		return nil, nil
	}
	return result, err
}

// summarizeWindow sends one field's summaries within times to output through the window cache, if that is possible.
func (r *Reader) summarizeWindow(selection catalog.Selection, times row.TimeRange, output *summarizer) (isServed bool, err error) {
	query := WindowQuery{Selections: []catalog.Selection{selection}, Times: times, LocateBucket: func(timestamp int64) row.TimeRange {
		if output.step == 0 {
			return row.AllTime
		}
		return segment.LocateBucket(timestamp, output.step)
	}}
	access := r.suspendObjectAccess()
	result, err := r.windows.SummarizeSingleSeries(&query)
	if r.resumeObjectAccess(access, err) {
		return false, nil
	}
	if result == nil {
		return false, err
	}
	for i := 0; i < len(result.Summaries) && err == nil; i++ {
		if result.Summaries[i].Count > 0 {
			_, err = output.addSummary(&result.Summaries[i])
		}
	}
	return true, err
}

// WindowQuery is the argument of Reader.SummarizeWindow.
type WindowQuery = window.Query

// WindowResult is the result of Reader.SummarizeWindow.
type WindowResult = window.Result

// windowSource implements window.Source.
type windowSource struct{ *Reader }

// SummarizeSeries reads one series from the layers. times must not start below the readings floor.
func (r windowSource) SummarizeSeries(selection catalog.Selection, times row.TimeRange) (rollup.Summary, error) {
	output := &r.prefixSummarizer
	output.reset(times.Min, 0, nil)
	err := r.Scan(selection, times, &output.scanner)
	return output.summary, err
}
