package merge

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// Rebuild is Write for the stub lost, with the blocks of the stub substitute, whose log range contains that of lost. The log may
// differ after that range, so the result has only the series of lost, within their time ranges there. It differs from lost in the
// results of FindConflicts.
func (r *Runner) Rebuild(ctx context.Context, current *manifest.Version, lost, substitute *manifest.Segment) (*manifest.Segment, error) {
	job := &job{runner: r, effort: codec.Compact, version: current, inputs: []*manifest.Segment{lost}, floors: current.ChoosePurgeFloors(), substitute: substitute}
	return job.createSegment(ctx, diskspace.Optional)
}

// IsScopeCurrent reports whether FindConflicts would leave the conflicts of a lost object's substitute unchanged.
func IsScopeCurrent(current *manifest.Version, lost *manifest.Segment, substitute *manifest.Substitute) bool {
	return substitute.Scope == findCleanupScope(current, lost)
}

// FindConflicts returns the parts of differences in which the stub lost may have readings that a rewrite would keep. It reads no object.
// Expired readings count until final rollups replace them, since those would otherwise be computed from no readings.
func (r *Runner) FindConflicts(current *manifest.Version, lost *manifest.Segment, differences []manifest.Difference,
) (conflicts []manifest.Difference, scope manifest.CleanupScope, err error) {
	job := &job{runner: r, version: current, floors: current.ChoosePurgeFloors(), names: r.LoadCatalog()}
	if job.keep, err = keep.Decode(current.Keep); err != nil {
		return nil, scope, err
	}
	otherRules := make([]*keep.Rules, len(differences))
	for index, difference := range differences {
		if otherRules[index], err = keep.Decode(difference.Keep); err != nil {
			return nil, scope, err
		}
		conflicts = append(conflicts, manifest.Difference{Tombstone: &segment.Tombstone{Times: segment.NoTime}, Kind: difference.Kind})
	}
	var stream segmentStream
	for stream.reset(job, lost, new(segment.Decoder)); ; stream.entries = stream.entries[1:] {
		if err := stream.loadDirectory(); err != nil || len(stream.entries) == 0 {
			return slices.DeleteFunc(conflicts, func(conflict manifest.Difference) bool { return len(conflict.Series) == 0 }), findCleanupScope(current, lost), err
		}
		stream.source = stream.entries[0].Source
		if err := stream.loadFields(); err != nil {
			return nil, scope, err
		}
		for index, difference := range differences {
			stream.addConflict(conflicts[index], difference, otherRules[index], segment.Intersect(stream.entries[0].Times, lost.BoundsOf(stream.source)))
		}
	}
}

// addConflict extends conflict by the fields of the current source that have visible readings in difference, within bounds.
// otherRules are those of difference.Keep.
func (s *segmentStream) addConflict(conflict, difference manifest.Difference, otherRules *keep.Rules, bounds row.TimeRange) {
	times := segment.Intersect(difference.TimesOf(s.source), bounds)
	if times.Min > times.Max {
		return
	}
	s.floor = s.job.findSourceFloor(s.source)
	var fields []row.FieldIndex
	for _, last := range s.fields {
		if !difference.HasSeries(s.source, last.Field) {
			continue
		}
		changed := segment.TimeSet{times}
		if difference.Kind == manifest.DifferenceExpiry {
			changed = s.findMissingTimes(last.Field, times, otherRules, difference.Floors)
		}
		changed = slices.DeleteFunc(changed, func(part row.TimeRange) bool { return s.isFieldHidden(last, part) })
		for _, part := range changed {
			conflict.Times = segment.Union(conflict.Times, part)
		}
		if len(changed) > 0 {
			fields = append(fields, last.Field)
		}
	}
	if len(fields) > 0 {
		conflict.Series = conflict.Series.Union(series.Set{}.AddFields(s.source&^segment.ArchiveSource, fields))
	}
}

// findMissingTimes returns the parts of expired in which this history retains a field of the current source, and the other one does not.
func (s *segmentStream) findMissingTimes(field row.FieldIndex, expired row.TimeRange, otherRules *keep.Rules, otherFloors segment.Floors) segment.TimeSet {
	j, retained := s.job, segment.TimeSet{segment.From(s.floor)}
	if s.floor == j.floors.Readings || j.names.Dropped().Contains(s.source, field) {
		return retained.Clip(expired)
	}
	subject := keep.NameSeries(j.names, s.source, field)
	retained = j.keep.AppendStoredTimes(nil, j.floors, subject).Add(segment.From(j.floors.Readings)).Clip(expired)
	for _, spared := range otherRules.AppendStoredTimes(nil, otherFloors, subject) {
		retained = retained.Remove(spared)
	}
	return retained
}

// substituteReader reads the blocks of Rebuild.
type substituteReader struct {
	reader    segment.Reader
	nextChunk int
	entries   []segment.SourceEntry // The rest of the current directory chunk.

	// What the lost object had of the current source. The fields of an archive are all older than tiering.
	times        row.TimeRange
	lastReadings []segment.LastReading
	isArchive    bool
}

func newSubstituteReader(substitute *manifest.Segment, decoder *segment.Decoder) *substituteReader {
	s := new(substituteReader)
	s.reader.Reset(substitute.File, decoder, segment.SequentialAccess)
	return s
}

// findSource requires ascending calls.
func (s *substituteReader) findSource(source row.SourceID) (_ segment.SourceEntry, isFound bool, err error) {
	for {
		for len(s.entries) > 0 && s.entries[0].Source < source {
			s.entries = s.entries[1:]
		}
		if len(s.entries) > 0 {
			return s.entries[0], s.entries[0].Source == source, nil
		}
		if s.nextChunk == s.reader.File().SourceChunkCount() {
			return segment.SourceEntry{}, false, nil
		}
		if s.entries, err = s.reader.ReadSources(s.nextChunk); err != nil {
			return segment.SourceEntry{}, false, err
		}
		s.nextChunk++
	}
}

func (s *segmentStream) beginSubstituteSource(lost segment.SourceEntry) error {
	substitute := s.substitute
	s.blocks = nil
	entry, isFound, err := substitute.findSource(lost.Source)
	if !isFound {
		return err
	}
	substitute.times, substitute.isArchive = segment.Intersect(lost.Times, s.reader.File().BoundsOf(lost.Source)), lost.Source&segment.ArchiveSource != 0
	if !substitute.isArchive {
		if substitute.lastReadings, err = s.reader.ReadLastReadings(substitute.lastReadings[:0], lost.Source); err != nil {
			return err
		}
	}
	if err := substitute.reader.ReadBlockList(&s.index, entry); err != nil {
		return err
	}
	s.blocks = slices.DeleteFunc(slices.Clone(s.index.Blocks), func(block segment.BlockEntry) bool { return !block.Times.Overlaps(substitute.times) })
	return nil
}

// readColumns is segment.Reader.ReadColumns without the values that the lost object did not have. It keeps their timestamps.
func (s *substituteReader) readColumns(block *segment.Block, extent segment.Extent, start segment.HeaderPosition) error {
	if err := s.reader.ReadColumns(block, extent, start, segment.MaxLoadedColumns); err != nil {
		return err
	}
	for i := range block.Columns {
		column, kept := &block.Columns[i], s.times
		if !s.isArchive {
			index, isFound := slices.BinarySearchFunc(s.lastReadings, column.Field, func(last segment.LastReading, field row.FieldIndex) int {
				return int(last.Field) - int(field)
			})
			if kept = segment.NoTime; isFound {
				kept = row.TimeRange{Min: s.times.Min, Max: s.lastReadings[index].Timestamp}
			}
		}
		start, end := segment.FindRows(block.Timestamps, kept)
		column.RemoveRows(end, len(block.Timestamps))
		column.RemoveRows(0, start)
	}
	return nil
}
