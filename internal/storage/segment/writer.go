package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Writer writes one segment at a time, in bounded memory that it keeps for the next. The order of calls is:
// Reset; BeginSource, its blocks and EndSource for ascending sources; AddBatch; Finish.
// Equal calls give equal bytes.
type Writer struct {
	// SharesTimestamps lets a block refer to the equal timestamps of an earlier one, which needs format version 2.
	SharesTimestamps bool
	// GroupsFields gives the fields of each sample period their own timestamp list, which needs format version 4 and so topology.Format6.
	GroupsFields bool

	info      Info
	pages     pageWriter
	encoder   codec.Encoder
	block     columnSetBuilder
	grouper   grouper
	directory directoryWriter
	batches   batchWriter
	sampler   timeSampler
	scratch   []byte
	// recentTimestamps holds, by a block's ordinal within its source, the timestamps that were written last.
	recentTimestamps [32]encodedTimestamps
	version          uint32

	// The current source.
	entry                    SourceEntry
	index                    []byte
	blockCount               int
	baseTick                 int64
	lastBlocks, mergedBlocks []lastBlock

	timestamps []int64 // Of the current block.
	present    codec.Bitmap
}

type encodedTimestamps struct {
	timestamps []int64
	encoded    []byte // Empty if no block has them as its sole list.
	offset     int64  // Of the latest copy of encoded in the file.
}

// Result describes a finished segment.
type Result struct {
	Info Info
	Size int64
	Hash [16]byte // XXH3-128 of the file.
}

// Reset starts a segment in the empty file.
func (w *Writer) Reset(file vfs.File, header Header, effort codec.Effort) {
	w.info = Info{Header: header, Times: NoTime, ArchiveTimes: NoTime}
	w.encoder.Effort = effort
	w.version = formatVersion
	if header.HasRollupState() {
		w.version = rollupsFormatVersion
	}
	if w.info.HasTieringState() {
		w.version = tieringFormatVersion
	}
	for i := range w.recentTimestamps {
		w.recentTimestamps[i].timestamps = w.recentTimestamps[i].timestamps[:0]
	}
	w.pages.reset(file, computeSalt(header.First, header.Last.Index))
	w.directory = directoryWriter{chunks: w.directory.chunks[:0], table: w.directory.table[:0]}
	w.batches = batchWriter{pending: w.batches.pending[:0], table: w.batches.table[:0]}
	w.sampler = timeSampler{samples: w.sampler.samples[:0], stride: 1}
}

// Err returns the first write error. Finish returns it too.
func (w *Writer) Err() error { return w.pages.err }

// BeginSource starts the blocks of source.
func (w *Writer) BeginSource(source row.SourceID) {
	w.entry = SourceEntry{Source: source, Times: NoTime, data: Extent{Offset: w.pages.offset}}
	w.index = w.index[:0]
	w.lastBlocks = w.lastBlocks[:0]
	w.blockCount = 0
}

// WriteBlock writes a block that has no empty column.
func (w *Writer) WriteBlock(block *Block) {
	w.BeginBlock(block.Timestamps)
	var previous []uint16 // The positions of w.present. Fields that are sampled together have the same.
	for i := range block.Columns {
		column := &block.Columns[i]
		if positions := column.Positions(); len(positions) < len(block.Timestamps) && !areEqual(positions, previous) {
			w.present, previous = codec.MakeBitmap(w.present, positions, len(block.Timestamps)), positions
		}
		w.WriteColumn(column.Field, &column.Values, w.present)
	}
	w.EndBlock()
}

// BeginBlock starts a block that has 1 to MaxBlockRows timestamps, all greater than those of the source's previous block.
// It retains timestamps until EndBlock.
func (w *Writer) BeginBlock(timestamps []int64) {
	w.timestamps = timestamps
	w.block.reset(len(timestamps))
}

// WriteColumn adds the non-empty values of a field that is greater than the block's previous one. They belong to the
// rows in present, which is ignored if every row has a value.
func (w *Writer) WriteColumn(field row.FieldIndex, values *codec.Column, present codec.Bitmap) {
	w.block.addColumn(&w.encoder, field, values, present)
	if w.entry.Source&ArchiveSource == 0 {
		w.info.ReadingCount += int64(values.Len())
	}
}

// EndBlock writes the block, which has at least one column.
func (w *Writer) EndBlock() {
	times := row.TimeRange{Min: w.timestamps[0], Max: w.timestamps[len(w.timestamps)-1]}
	if w.entry.Source&ArchiveSource == 0 {
		w.info.Times = Union(w.info.Times, times)
	} else {
		w.info.ArchiveTimes = Union(w.info.ArchiveTimes, times)
	}
	length := w.writeColumnSet()
	if w.blockCount == 0 {
		w.baseTick = toTick(times.Min)
	}
	w.index = appendTicks(binary.AppendUvarint(w.index, uint64(length)<<elementKindBits), times, w.baseTick)
	w.entry.Times = Union(w.entry.Times, times)
	w.baseTick = toTick(times.Max)
	w.sampler.add(w.timestamps, length)
	w.recordLastBlocks(w.block.columns)
	w.blockCount++
	w.timestamps = nil
}

// writeColumnSet writes the block, with several timestamp lists or a reference to the timestamps of an earlier block if that pays.
// The sources of one device are neighbors, and often have the same timestamps.
func (w *Writer) writeColumnSet() (length int64) {
	// A reference costs a reader one more access, so it must save a good part of the block.
	const minSharedBytes, maxCellsPerSharedByte = 8, 32
	block, recent := &w.block, &w.recentTimestamps[w.blockCount%len(w.recentTimestamps)]
	isRepeated := areEqual(recent.timestamps, w.timestamps)
	if !isRepeated {
		recent.timestamps, recent.encoded = append(recent.timestamps[:0], w.timestamps...), recent.encoded[:0]
	}
	if w.GroupsFields && block.canGroup() && w.grouper.assignLists(&w.encoder, block, w.timestamps, w.SharesTimestamps && isRepeated) {
		w.version = max(w.version, listsFormatVersion)
		block.finishColumns(&w.encoder, w.grouper.lists)
		return block.writeListsTo(&w.pages, w.grouper.lists)
	}
	block.finishColumns(&w.encoder, nil)
	if sharedBytes := len(recent.encoded); sharedBytes == 0 {
		recent.encoded = w.encoder.AppendTimestamps(recent.encoded, w.timestamps)
	} else if w.SharesTimestamps && sharedBytes >= minSharedBytes && sharedBytes*maxCellsPerSharedByte >= block.rowCount*len(block.columns) {
		w.version = max(w.version, sharingFormatVersion)
		return block.writeTo(&w.pages, nil, Extent{Offset: recent.offset, Length: int64(sharedBytes)})
	}
	length = block.writeTo(&w.pages, recent.encoded, Extent{})
	recent.offset = w.pages.offset - int64(len(w.block.body)+len(recent.encoded))
	return length
}

// areEqual is slices.Equal with vector instructions.
func areEqual[T int64 | uint16](left, right []T) bool {
	viewAsBytes := func(elements []T) []byte {
		return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), int(unsafe.Sizeof(T(0)))*len(elements))
	}
	return bytes.Equal(viewAsBytes(left), viewAsBytes(right))
}

func (w *Writer) recordLastBlocks(columns []pendingColumn) {
	merged := slices.Grow(w.mergedBlocks[:0], max(len(columns), len(w.lastBlocks)))
	previous := w.lastBlocks
	for i := range columns {
		field := columns[i].field
		for ; len(previous) > 0 && previous[0].field <= field; previous = previous[1:] {
			if previous[0].field < field {
				merged = append(merged, previous[0])
			}
		}
		merged = append(merged, lastBlock{field: field, block: int32(w.blockCount)})
	}
	merged = append(merged, previous...)
	w.mergedBlocks = w.lastBlocks
	w.lastBlocks = merged
}

// EndSource completes the current source. A source without blocks leaves no trace.
func (w *Writer) EndSource() {
	if w.blockCount == 0 {
		return
	}
	w.entry.data.Length = w.pages.offset - w.entry.data.Offset
	if w.blockCount > 1 {
		var nextField row.FieldIndex
		for _, last := range w.lastBlocks {
			w.index = binary.AppendUvarint(w.index, uint64(last.field-nextField))
			w.index = binary.AppendUvarint(w.index, uint64(w.blockCount-1-int(last.block)))
			nextField = last.field + 1
		}
		w.entry.indexBytes = w.pages.write(w.index).Length
	}
	w.directory.add(w.entry)
}

// Finish writes the remaining sections and syncs the file. The caller closes it.
func (w *Writer) Finish(definitions []byte, tombstones []*Tombstone) (Result, error) {
	w.writeBatchChunk()
	w.info.batchTable = w.pages.writeTable(w.batches.table, 0)
	w.info.Definitions = w.pages.write(definitions)
	w.info.Tombstones = w.pages.write(appendTombstones(nil, tombstones))
	chunks := w.pages.write(w.directory.chunks)
	w.info.sourceTable = w.pages.writeTable(w.directory.table, chunks.Offset)
	w.info.Quantiles = w.sampler.computeQuantiles()

	w.pages.write(appendFooter(w.scratch[:0], &w.info, w.version))
	err := w.pages.finish()
	return Result{Info: w.info, Size: w.pages.fileBytes, Hash: w.pages.hasher.Sum128().Bytes()}, err
}

// timeSampler keeps the timestamp at every stride-th stored byte, and doubles the stride to bound its memory.
type timeSampler struct {
	samples            []int64
	stride, totalBytes int64
}

const maxTimeSamples = 512

func (s *timeSampler) add(timestamps []int64, blockBytes int64) {
	for {
		offset := int64(len(s.samples))*s.stride - s.totalBytes
		if offset >= blockBytes {
			s.totalBytes += blockBytes
			return
		}
		s.samples = append(s.samples, timestamps[offset*int64(len(timestamps))/blockBytes])
		if len(s.samples) == maxTimeSamples {
			for i := range maxTimeSamples / 2 {
				s.samples[i] = s.samples[2*i]
			}
			// An odd stride does not resonate with equally sized blocks.
			s.samples = s.samples[:maxTimeSamples/2]
			s.stride = 2*s.stride + 1
		}
	}
}

func (s *timeSampler) computeQuantiles() []int64 {
	if len(s.samples) == 0 {
		return nil
	}
	slices.Sort(s.samples)
	quantiles := make([]int64, QuantileCount)
	for i := range quantiles {
		tick := toTick(s.samples[(2*i+1)*len(s.samples)/(2*QuantileCount)])
		quantiles[i] = expandTicks(tick, tick).Max
	}
	return quantiles
}
