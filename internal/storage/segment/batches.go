package segment

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	batchesPerChunk = 512
	maxBatchRanges  = 8
)

// Batch records that a batch was applied. A segment's records ascend by CompareBatches.
type Batch struct {
	tick    int64 // Of the batch's greatest timestamp.
	Content uint64
	ID      uint64 // Valid if HasID. It is needed only while the batch is recent.
	HasID   bool
	isGap   bool // See batch_gaps.go.
}

// NewBatch returns the record of key.
func NewBatch(key row.BatchKey) Batch {
	return Batch{tick: toTick(key.MaxTimestamp), Content: key.Content, ID: key.ID, HasID: true}
}

// Tick returns the coarse time under which the record is filed.
func (b Batch) Tick() int64 { return b.tick }

// IsBelow reports whether every timestamp of the batch is certainly less than floor.
func (b Batch) IsBelow(floor int64) bool { return b.lastTick() < toTick(floor) }

// CompareBatches orders records by time, then by content hash.
func CompareBatches(left, right Batch) int {
	if left.tick != right.tick {
		return cmp.Compare(left.tick, right.tick)
	}
	return cmp.Compare(left.Content, right.Content)
}

// SortBatches stores the records in dst's memory, in the order of CompareBatches. Content hashes are uniform and
// a memtable spans few ticks, so distributing the records leaves almost nothing to compare.
func SortBatches(dst, batches []Batch) []Batch {
	dst = append(dst[:0], batches...)
	firstTick := int64(math.MaxInt64)
	lastTick := int64(math.MinInt64)
	for i := range batches {
		firstTick, lastTick = min(firstTick, batches[i].tick), max(lastTick, batches[i].tick)
	}
	if len(batches) == 0 || lastTick-firstTick >= int64(len(batches)) {
		slices.SortFunc(dst, CompareBatches)
		return dst
	}
	tickCount := int(lastTick-firstTick) + 1
	hashBits := bits.Len(uint(2 * len(batches) / tickCount))
	locateBucket := func(batch *Batch) int { return int(batch.tick-firstTick)<<hashBits | int(batch.Content>>(64-hashBits)) }
	offsets := make([]uint32, tickCount<<hashBits+1)
	for i := range batches {
		offsets[locateBucket(&batches[i])+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	for i := range batches {
		offset := &offsets[locateBucket(&batches[i])]
		dst[*offset] = batches[i]
		*offset++
	}
	start := uint32(0)
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(dst[start:end], CompareBatches)
		}
		start = end
	}
	return dst
}

func (b Batch) key() tableKey { return tableKey{major: uint64(b.tick) ^ 1<<63, minor: b.Content} }

// batchWriter holds the state of the batch section.
type batchWriter struct {
	pending []Batch
	table   []tableEntry
}

// AddBatch adds a record. Calls follow those for sources, in strictly ascending order of CompareBatches.
func (w *Writer) AddBatch(batch Batch) {
	w.info.HasBatchIDs = w.info.HasBatchIDs || batch.HasID
	w.info.BatchTimes = extendRanges(w.info.BatchTimes, batch.tick)
	if batch.isGap {
		w.info.BatchTimes[len(w.info.BatchTimes)-1].Max = expandTicks(batch.tick, batch.lastTick()).Max
	}
	w.batches.pending = append(w.batches.pending, batch)
	if len(w.batches.pending) == batchesPerChunk {
		w.writeBatchChunk()
	}
}

// extendRanges adds a tick that is not below any of ranges, and closes the smallest gap if there are too many.
func extendRanges(ranges []row.TimeRange, tick int64) []row.TimeRange {
	times := expandTicks(tick, tick)
	if last := len(ranges) - 1; last >= 0 && tick <= toTick(ranges[last].Max)+1 {
		ranges[last].Max = times.Max
		return ranges
	}
	return TimeSet(append(ranges, times)).limitRanges(maxBatchRanges)
}

func (w *Writer) writeBatchChunk() {
	pending := w.batches.pending
	if len(pending) == 0 {
		return
	}
	w.batches.table = append(w.batches.table, tableEntry{key: pending[0].key(), offset: w.pages.offset})
	encoded := w.scratch[:0]
	for base := int64(0); len(pending) > 0; {
		first := pending[0]
		encoded = binary.AppendVarint(encoded, first.tick-base)
		base = first.tick
		if first.isGap {
			encoded, pending = binary.AppendUvarint(append(encoded, 0), uint64(first.lastTick()-first.tick)), pending[1:]
			continue
		}
		count := 1
		for count < len(pending) && pending[count].tick == first.tick && pending[count].HasID == first.HasID && !pending[count].isGap {
			count++
		}
		encoded = binary.AppendUvarint(encoded, uint64(count)<<1|toFlag(first.HasID))
		for _, batch := range pending[:count] {
			encoded = binary.LittleEndian.AppendUint64(encoded, batch.Content)
			if batch.HasID {
				encoded = binary.LittleEndian.AppendUint64(encoded, batch.ID)
			}
		}
		pending = pending[count:]
	}
	w.pages.write(encoded)
	w.scratch = encoded
	w.batches.pending = w.batches.pending[:0]
}

// BatchChunkCount returns the number of chunks of batch records.
func (f *File) BatchChunkCount() int { return countChunks(f.batchTable) }

// ReadBatches appends the records of one chunk to dst.
func (r *Reader) ReadBatches(dst []Batch, chunk int) ([]Batch, error) {
	_, extent, err := r.tables.locateChunk(r.file, r.file.batchTable, chunk)
	if err != nil {
		return dst, err
	}
	encoded, err := r.data.read(r.file, extent)
	if err != nil {
		return dst, err
	}
	parser := NewParser(encoded)
	for tick := int64(0); parser.remaining() > 0; {
		tick += parser.Varint()
		header := int(parser.Bounded(2*batchesPerChunk + 1))
		if header == 0 {
			dst = append(dst, newBatchGap(tick, tick+parser.Bounded(math.MaxUint64>>tickShift)))
		}
		recordBytes := 8 << (header & 1)
		for records := parser.Fixed(header >> 1 * recordBytes); len(records) > 0; records = records[recordBytes:] {
			batch := Batch{tick: tick, Content: binary.LittleEndian.Uint64(records), HasID: header&1 == 1}
			if batch.HasID {
				batch.ID = binary.LittleEndian.Uint64(records[8:])
			}
			dst = append(dst, batch)
		}
	}
	return dst, r.checkDecoding(parser.Finish("batch chunk"))
}

// HasBatch reports whether the segment records a batch with the timestamp and content of key.
func (r *Reader) HasBatch(key row.BatchKey) (bool, error) {
	target := NewBatch(key)
	chunk, err := r.tables.searchTable(r.file, r.file.batchTable, target.key())
	if chunk < 0 {
		return false, err
	}
	r.batches, err = r.ReadBatches(r.batches[:0], chunk)
	if err == nil {
		err = checkNoGap(r.batches, target.tick)
	}
	if err != nil {
		return false, err
	}
	_, found := slices.BinarySearchFunc(r.batches, target, CompareBatches)
	return found, nil
}

// VisitBatches visits the records that are filed under tick.
func (r *Reader) VisitBatches(tick int64, visit func(Batch)) error {
	chunk, err := r.tables.searchTable(r.file, r.file.batchTable, Batch{tick: tick}.key())
	for chunk = max(chunk, 0); err == nil && chunk < r.file.BatchChunkCount(); chunk++ {
		r.batches, err = r.ReadBatches(r.batches[:0], chunk)
		if err == nil {
			err = checkNoGap(r.batches, tick)
		}
		for _, batch := range r.batches {
			if batch.tick > tick {
				return err
			}
			if batch.tick == tick {
				visit(batch)
			}
		}
	}
	return err
}
