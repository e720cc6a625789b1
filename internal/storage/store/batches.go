package store

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// BatchState is what a store knows about a batch key.
type BatchState uint8

const (
	// BatchAbsent means that the batch was not applied.
	BatchAbsent BatchState = iota
	// BatchApplied means that the batch was applied.
	BatchApplied
	// BatchConflict means that the node recently applied the same ID with other content.
	BatchConflict
	// BatchNeedsDisk means that only FindBatchOnDisk can tell.
	BatchNeedsDisk
	// BatchPartial means that the batch was applied without the rows that FindOmittedRows returns.
	BatchPartial
)

// FindBatch looks key up in memory. checkedThrough is 0, or the index up to which FindBatchOnDisk found nothing.
func (s *Store) FindBatch(key row.BatchKey, checkedThrough topology.LogIndex) BatchState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recent := s.shared.recent.lookup(key)
	if s.active.batches.contains(key, recent) {
		return s.active.batches.findState(key, recent)
	}
	for _, table := range s.frozen {
		if table.batches.contains(key, recent) {
			return table.batches.findState(key, recent)
		}
	}
	if s.mayBeOnDisk(key, recent, checkedThrough) && s.mayBeOnDisk(key, recent, max(checkedThrough, s.lookUpFilter(key).findExcludedIndex(key))) {
		return BatchNeedsDisk
	}
	if recent.conflict {
		return BatchConflict
	}
	return BatchAbsent
}

// mayBeOnDisk requires Store.mutex.
func (s *Store) mayBeOnDisk(key row.BatchKey, recent recentLookup, checkedThrough topology.LogIndex) bool {
	for rank := range s.version.batchTimes.findRanks(key.MaxTimestamp, checkedThrough) {
		if !recent.excludes(s.version.segments[rank].recentSpan) {
			return true
		}
	}
	return false
}

// FindBatchOnDisk looks key up in the segments, which cover the log through checkedThrough.
func (s *Store) FindBatchOnDisk(key row.BatchKey) (state BatchState, checkedThrough topology.LogIndex, err error) {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	ranks := slices.Collect(snapshot.version.batchTimes.findRanks(key.MaxTimestamp, 0))
	if len(ranks) >= minFilteredSegments {
		filter, err := s.extendFilter(reader, key)
		if err != nil {
			return BatchAbsent, 0, err
		}
		if excludedIndex := filter.findExcludedIndex(key); excludedIndex > 0 {
			return BatchAbsent, excludedIndex, nil
		}
	}
	for i := 0; i < len(ranks) && state == BatchAbsent && err == nil; i++ {
		state, err = findSegmentBatch(reader.openSegment(ranks[i]), key)
	}
	return state, snapshot.version.durable.Index, err
}

// batchSet holds the batch keys of a memtable.
type batchSet struct {
	records      []segment.Batch
	maxTimestamp int64
	span         recentSpan
	// contents indexes records[:indexedCount]. Lookups extend it, so followers never pay for it.
	contents     map[uint64]struct{}
	indexedCount int
}

func (b *batchSet) add(key row.BatchKey, span recentSpan) {
	b.records = append(b.records, segment.NewBatch(key))
	b.maxTimestamp, b.span = max(b.maxTimestamp, key.MaxTimestamp), b.span.join(span)
}

func (b *batchSet) contains(key row.BatchKey, recent recentLookup) bool {
	if len(b.records) == 0 || key.MaxTimestamp > b.maxTimestamp || recent.excludes(b.span) {
		return false
	}
	if b.contents == nil {
		b.contents = make(map[uint64]struct{}, len(b.records))
	}
	for ; b.indexedCount < len(b.records); b.indexedCount++ {
		b.contents[b.records[b.indexedCount].Content] = struct{}{}
	}
	_, found := b.contents[key.Content]
	return found
}

// isRecent reports whether the segment can hold a batch that was applied less than recentPeriod ago.
func (s *Store) isRecent(stored *storedSegment) bool {
	return s.shared.options.Now().Sub(time.Unix(stored.flushSeconds+1, 0)) < recentPeriod
}

// loadRecentBatches adds the IDs of a recent segment to the node's table, and sets its recentSpan.
// It evicts no ID to make room, and so takes bounded time.
func (s *Store) loadRecentBatches(stored *storedSegment) error {
	if !stored.HasBatchIDs || !s.isRecent(stored) {
		return nil
	}
	var reader segment.Reader
	reader.Reset(stored.File, nil, segment.SequentialAccess)
	var batches []segment.Batch
	span := emptySpan
	for chunk := range stored.BatchChunkCount() {
		if s.shared.recent.isFull() {
			return nil
		}
		var err error
		batches, err = reader.ReadBatches(batches[:0], chunk)
		if err != nil {
			return err
		}
		span = span.join(s.shared.recent.load(batches))
	}
	stored.recentSpan = span
	return nil
}

// batchStream yields one merge input's batch records in order.
type batchStream struct {
	reader    *segment.Reader
	keepIDs   bool
	nextChunk int
	buffer    []segment.Batch
	pending   []segment.Batch
}

func (b *batchStream) refill() (err error) {
	for err == nil && len(b.pending) == 0 && b.nextChunk < b.reader.File().BatchChunkCount() {
		b.buffer, err = b.reader.ReadBatches(b.buffer[:0], b.nextChunk)
		b.pending = b.buffer
		b.nextChunk++
	}
	return err
}

// mergeBatches writes the union of the streams' records, without those below floor.
func mergeBatches(writer *segment.Writer, streams []*batchStream, floor int64) error {
	var previous segment.Batch
	for written := false; ; {
		var least *batchStream
		for _, stream := range streams {
			if len(stream.pending) == 0 {
				if err := stream.refill(); err != nil {
					return err
				}
			}
			// Of equal records the newest comes first, because it may have to keep its ID.
			if len(stream.pending) > 0 && (least == nil || segment.CompareBatches(stream.pending[0], least.pending[0]) <= 0) {
				least = stream
			}
		}
		if least == nil {
			return nil
		}
		batch := least.pending[0]
		least.pending = least.pending[1:]
		if batch.IsBelow(floor) || written && segment.CompareBatches(previous, batch) == 0 {
			continue
		}
		batch.HasID = batch.HasID && least.keepIDs
		writer.AddBatch(batch)
		previous = batch
		written = true
	}
}
