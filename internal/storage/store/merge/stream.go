package merge

import (
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// segmentStream yields the blocks of one merge input, source by source, without hidden data.
type segmentStream struct {
	job         *job
	reader      segment.Reader
	tombstones  []*segment.Tombstone
	nextChunk   int
	entries     []segment.SourceEntry // The rest of the current directory chunk.
	source      row.SourceID
	floor       int64                 // The result of findSourceFloor for source.
	storedTimes segment.TimeSet       // Scratch memory.
	hiddenTimes segment.TimeSet       // Scratch memory.
	fields      []segment.LastReading // The result of loadFields for source.
	index       segment.SourceIndex
	blocks      []segment.BlockEntry // The rest of the current source.
	substitute  *substituteReader    // Nil unless another object supplies the blocks.
}

func (s *segmentStream) reset(job *job, stored *manifest.Segment, decoder *segment.Decoder) {
	access := segment.SequentialAccess
	if stored.Damaged() || stored.ObjectFault() != nil { // A readahead would reach the damage in a skipped block.
		access = segment.RandomAccess
	}
	s.reader.Reset(stored.File, decoder, access)
	s.job, s.tombstones, s.nextChunk, s.entries = job, job.version.FindPendingTombstones(stored), 0, nil
	if s.substitute = nil; job.substitute != nil {
		s.substitute = newSubstituteReader(job.substitute, decoder)
	}
}

func (s *segmentStream) loadDirectory() (err error) {
	for err == nil && len(s.entries) == 0 && s.nextChunk < s.reader.File().SourceChunkCount() {
		s.entries, err = s.reader.ReadSources(s.nextChunk)
		s.nextChunk++
	}
	return err
}

func (s *segmentStream) beginSource() error {
	entry := s.entries[0]
	s.source, s.floor = entry.Source, s.job.findSourceFloor(entry.Source)
	s.entries = s.entries[1:]
	if err := s.loadFields(); err != nil {
		return err
	}
	if s.canSkipUnread(entry.Times) {
		s.blocks = nil
		return nil
	}
	if s.substitute != nil {
		return s.beginSubstituteSource(entry)
	}
	err := s.reader.ReadIndex(&s.index, entry)
	s.blocks = s.index.Blocks
	return err
}

// CountBlocks implements columnar.BlockLoader.
func (s *segmentStream) CountBlocks() int { return len(s.blocks) }

// DecodeValues implements columnar.BlockLoader.
func (s *segmentStream) DecodeValues(dst *codec.Column, values segment.EncodedValues) error {
	return s.reader.DecodeValues(dst, values)
}

// ReportCorruption implements columnar.BlockLoader.
func (s *segmentStream) ReportCorruption(cause error) error {
	return s.reader.File().ReportCorruption(cause)
}

// LoadBlock implements columnar.BlockLoader.
func (s *segmentStream) LoadBlock(block *segment.Block) error {
	entry := s.blocks[0]
	s.blocks = s.blocks[1:]
	if entry.Times.Max < s.floor || s.canSkipUnread(entry.Times) {
		block.Reset()
		return nil
	}
	var err error
	switch {
	case s.substitute != nil:
		err = s.substitute.readBlock(block, entry.Extent)
	case len(s.tombstones) == 0 && entry.Times.Min >= s.job.floors.Readings:
		return s.reader.OpenBlock(block, entry.Extent)
	default:
		err = s.reader.ReadBlock(block, entry.Extent)
	}
	if err != nil {
		return err
	}
	removed := false
	for _, tombstone := range s.tombstones {
		start, end := segment.FindRows(block.Timestamps, tombstone.TimesOf(s.source))
		for i := 0; i < len(block.Columns) && start < end; i++ {
			if column := &block.Columns[i]; tombstone.HasSeries(s.source, column.Field) && column.RemoveRows(start, end) {
				removed = true
			}
		}
	}
	if len(block.Timestamps) > 0 && block.Timestamps[0] < s.job.floors.Readings {
		for i := range block.Columns {
			s.removeExpiredRows(block, i)
		}
		removed = true
	}
	if removed {
		block.RemoveEmpty()
	}
	return nil
}
