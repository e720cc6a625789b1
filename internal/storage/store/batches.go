package store

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// Batches returns the index of the batches that the store has applied.
func (s *Store) Batches() *dedup.Index { return s.batches }

// RecordsOmissionsInEveryRelease reports whether every release that can have applied a batch with header has recorded its refused rows.
// A cluster with a directory never ran 0.2.0, and 0.3.0 records them except for the Go client.
func (s *Shared) RecordsOmissionsInEveryRelease(header row.BatchHeader) bool {
	return header.HasID && !header.Untrusted && s.options.Layout.HasDirectory()
}

// NeedsCompletenessRecord reports whether only dedup.Index.HasCompleteOmissions tells a batch with header from one that an earlier
// release has trimmed without a record. The result is the same on every node, and never changes.
func (s *Shared) NeedsCompletenessRecord(header row.BatchHeader) bool {
	return !s.options.HasCompleteOmissions && !s.RecordsOmissionsInEveryRelease(header)
}

// batchLayers implements dedup.Layers.
type batchLayers struct {
	store     *Store
	memtables []*dedup.Records // Reused under Store.mutex, so that a lookup allocates nothing.
}

func (l *batchLayers) LockLayers() ([]*dedup.Records, dedup.TimeIndex) {
	s := l.store
	s.mutex.Lock()
	for _, table := range s.frozen {
		l.memtables = append(l.memtables, &table.Batches)
	}
	l.memtables = append(l.memtables, &s.active.Batches)
	return l.memtables, s.versions.Current().BatchTimes
}

func (l *batchLayers) UnlockLayers() {
	clear(l.memtables) // A pointer would keep a flushed memtable in memory.
	l.memtables = l.memtables[:0]
	l.store.mutex.Unlock()
}

func (l *batchLayers) PinSegments() dedup.Segments {
	return batchSegments{l.store.pinDurable().NewReader()}
}

// batchSegments implements dedup.Segments.
type batchSegments struct{ reader *Reader }

func (s batchSegments) Times() dedup.TimeIndex { return s.reader.snapshot.state.Version.BatchTimes }

func (s batchSegments) DurableIndex() topology.LogIndex { return s.reader.snapshot.DurableIndex() }

func (s batchSegments) OpenSegment(rank int) *segment.Reader {
	return s.reader.layers.OpenSegment(rank)
}

func (s batchSegments) Release() { s.reader.snapshot.Release() }
