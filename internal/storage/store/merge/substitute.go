package merge

import (
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// Rebuild is Write for the stub lost, with the blocks of the stub substitute, whose log range contains that of lost. The log may
// differ after that range, so the result has only the series of lost, within their time ranges there. The corrections and deletions
// that substitute reflects are in it too.
func (r *Runner) Rebuild(ctx context.Context, current *manifest.Version, lost, substitute *manifest.Segment) (*manifest.Segment, error) {
	job := &job{runner: r, effort: codec.Compact, version: current, inputs: []*manifest.Segment{lost}, floors: current.ChoosePurgeFloors(), substitute: substitute}
	// The final rollups of those days would otherwise be computed from no readings.
	expired := segment.Intersect(segment.From(job.floors.Readings), segment.Before(substitute.PurgedFloors.Readings))
	if missing := segment.Intersect(expired, segment.Union(lost.Times, lost.ArchiveTimes)); missing.Min <= missing.Max {
		return nil, fmt.Errorf("it lacks the readings before %s, which have not expired here; set the retention period again, or delete them",
			segment.FormatTimestamp(substitute.PurgedFloors.Readings))
	}
	return job.createSegment(ctx, diskspace.Optional)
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
	if err := substitute.reader.ReadIndex(&s.index, entry); err != nil {
		return err
	}
	s.blocks = slices.DeleteFunc(slices.Clone(s.index.Blocks), func(block segment.BlockEntry) bool { return !block.Times.Overlaps(substitute.times) })
	return nil
}

func (s *substituteReader) readBlock(block *segment.Block, extent segment.Extent) error {
	if err := s.reader.ReadBlock(block, extent); err != nil {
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
	block.RemoveEmpty()
	return nil
}
