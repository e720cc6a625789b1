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

	// The block of the last LoadBlock.
	extent     segment.Extent
	isFiltered bool           // Some of its values may be hidden.
	usedRows   segment.RowSet // If isFiltered: the rows that have a visible value in any column.
}

func (s *segmentStream) reset(job *job, stored *manifest.Segment, decoder *segment.Decoder) {
	access := segment.SequentialAccess
	if stored.Damaged() || stored.ObjectFault() != nil { // A readahead would reach the damage in a skipped block.
		access = segment.RandomAccess
	}
	s.reader.Reset(stored.File, decoder, access)
	s.job, s.tombstones, s.nextChunk, s.entries = job, job.listTombstones(stored), 0, nil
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
	err := s.reader.ReadBlockList(&s.index, entry)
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
	s.extent = entry.Extent
	s.isFiltered = s.substitute != nil || len(s.tombstones) > 0 || entry.Times.Min < s.job.floors.Readings
	if !s.isFiltered {
		return s.LoadColumns(block, segment.HeaderPosition{})
	}
	clear(s.usedRows[:])
	for start := (segment.HeaderPosition{}); ; start = block.NextColumns {
		if err := s.readVisibleColumns(block, start); err != nil {
			return err
		}
		block.MarkUsedRows(&s.usedRows)
		switch {
		case !block.NextColumns.IsZero():
		case start.IsZero():
			block.RemoveUnused(&s.usedRows)
			return nil
		default:
			return s.LoadColumns(block, segment.HeaderPosition{})
		}
	}
}

// LoadColumns implements columnar.BlockLoader.
func (s *segmentStream) LoadColumns(block *segment.Block, start segment.HeaderPosition) error {
	if !s.isFiltered {
		return s.reader.OpenColumns(block, s.extent, start, segment.MaxLoadedColumns)
	}
	if err := s.readVisibleColumns(block, start); err != nil {
		return err
	}
	block.RemoveUnused(&s.usedRows)
	return nil
}

// readVisibleColumns decodes the current block's columns from start on, without hidden values. It keeps all timestamps.
func (s *segmentStream) readVisibleColumns(block *segment.Block, start segment.HeaderPosition) (err error) {
	if s.substitute != nil {
		err = s.substitute.readColumns(block, s.extent, start)
	} else {
		err = s.reader.ReadColumns(block, s.extent, start, segment.MaxLoadedColumns)
	}
	if err != nil {
		return err
	}
	for _, tombstone := range s.tombstones {
		startRow, endRow := segment.FindRows(block.Timestamps, tombstone.TimesOf(s.source))
		for i := 0; i < len(block.Columns) && startRow < endRow; i++ {
			if column := &block.Columns[i]; tombstone.HasSeries(s.source, column.Field) {
				column.RemoveRows(startRow, endRow)
			}
		}
	}
	if len(block.Timestamps) > 0 && block.Timestamps[0] < s.job.floors.Readings {
		for i := range block.Columns {
			s.removeExpiredRows(block, i)
		}
	}
	return nil
}
