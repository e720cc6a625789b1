package merge

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// This file decides, without reading blocks, whether all their readings are deleted or have expired. A damaged segment or a lost
// object can then be rewritten without them.

func (s *segmentStream) mayBeUnreadable() bool {
	return s.reader.File().Damaged() || s.reader.File().IsStub()
}

// loadFields lists the fields that the current source may have in the input, each with a bound on its timestamps. The list is
// empty if they are unknown or not needed.
func (s *segmentStream) loadFields() (err error) {
	s.fields = s.fields[:0]
	switch {
	case !s.mayBeUnreadable():
	case s.reader.File().IsStub() && s.source&segment.ArchiveSource == 0:
		s.fields, err = s.reader.ReadLastReadings(s.fields, s.source)
	case s.job.runner != nil:
		for field := range s.job.runner.LoadCatalog().FieldCount(s.source &^ segment.ArchiveSource) {
			s.fields = append(s.fields, segment.LastReading{Field: row.FieldIndex(field), Timestamp: math.MaxInt64})
		}
	}
	return err
}

// canSkipUnread reports whether the input is damaged or a stub, and all that the current source has within times is deleted or has expired.
func (s *segmentStream) canSkipUnread(times row.TimeRange) bool {
	if !s.mayBeUnreadable() {
		return false
	}
	return s.isHidden(times, func(tombstone *segment.Tombstone) bool {
		return tombstone.Series.FindCoverage(s.source&^segment.ArchiveSource) == series.AllFields
	}) || len(s.fields) > 0 && !slices.ContainsFunc(s.fields, func(last segment.LastReading) bool { return !s.isFieldHidden(last, times) })
}

// isFieldHidden reports whether an element of s.fields has only deleted or expired readings within times.
func (s *segmentStream) isFieldHidden(last segment.LastReading, times row.TimeRange) bool {
	times.Max = min(times.Max, last.Timestamp)
	return s.isHidden(times, func(tombstone *segment.Tombstone) bool { return tombstone.HasSeries(s.source, last.Field) })
}

// isHidden reports whether the floor and the selected tombstones together cover the input's part of times.
func (s *segmentStream) isHidden(times row.TimeRange, isSelected func(*segment.Tombstone) bool) bool {
	s.hiddenTimes = s.hiddenTimes[:0].Add(segment.Before(s.floor))
	for _, tombstone := range s.tombstones {
		if isSelected(tombstone) {
			s.hiddenTimes = s.hiddenTimes.Add(tombstone.TimesOf(s.source))
		}
	}
	times = segment.Intersect(times, s.reader.File().BoundsOf(s.source))
	return times.Min > times.Max || s.hiddenTimes.Covers(times)
}
