package store

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

// This file reads what follows a log index in a snapshot, for the change feed.

// listTombstones returns the snapshot's tombstones after the log index after, pending or not, in log order.
// Those of segments have no PreviousCatalog.
func (s *Snapshot) listTombstones(after topology.LogIndex) (tombstones []memtable.Tombstone, err error) {
	for i := range s.state.Memtables {
		tombstones = append(tombstones, s.state.Memtables[i].Tombstones...)
	}
	stored, err := manifest.ReadTombstones(s.state.Version.Segments[s.state.Version.FindRankAfter(after):])
	for _, tombstone := range stored {
		tombstones = append(tombstones, memtable.Tombstone{Tombstone: tombstone})
	}
	tombstones = slices.DeleteFunc(tombstones, func(tombstone memtable.Tombstone) bool { return tombstone.Index <= after })
	slices.SortStableFunc(tombstones, func(left, right memtable.Tombstone) int { return cmp.Compare(left.Index, right.Index) })
	return slices.CompactFunc(tombstones, func(left, right memtable.Tombstone) bool { return left.Index == right.Index }), err
}

// A DeletionVisitor receives one series of a deletion, with the ID that it had then. Its names are valid only during the call.
// isDropped means that this deletion or a later one has left the series with nothing.
type DeletionVisitor func(tombstone *segment.Tombstone, deleted keep.Series, isDropped bool) error

// VisitDeletions visits each series of each deletion whose log index is in (after, through], dropped series included.
func (s *Snapshot) VisitDeletions(after, through topology.LogIndex, visit DeletionVisitor) error {
	tombstones, err := s.listTombstones(after)
	var unnamed []*segment.Tombstone // Their series are those that the catalog has dropped.
	for rank, tombstone := range tombstones {
		if err != nil || tombstone.Index > through || tombstone.Times.Min > tombstone.Times.Max {
			continue
		}
		names := cmp.Or(tombstone.PreviousCatalog, s.Catalog())
		names.VisitSet(tombstone.Series, func(selection catalog.Selection) bool {
			for index := 0; index < len(selection.Fields) && err == nil; index++ {
				field := selection.Fields[index]
				err = visit(tombstone.Tombstone, keep.NameSeries(names, selection.Source, field), tombstone.Dropped.Contains(selection.Source, field))
			}
			return err == nil
		})
		if tombstone.PreviousCatalog != nil {
			continue
		}
		var laterDrops series.Set
		for _, later := range tombstones[rank:] {
			laterDrops = laterDrops.Union(later.Dropped)
		}
		if dropped := tombstone.Series.Subtract(tombstone.Series.Subtract(laterDrops)); len(dropped) > 0 {
			unnamed = append(unnamed, &segment.Tombstone{Index: tombstone.Index, Series: dropped, Times: tombstone.Times, IsExpiry: tombstone.IsExpiry})
		}
	}
	if err != nil || len(unnamed) == 0 {
		return err
	}
	return s.visitDroppedSeries(unnamed, visit)
}

// visitDroppedSeries names the series of tombstones from the definitions in the segments.
func (s *Snapshot) visitDroppedSeries(tombstones []*segment.Tombstone, visit DeletionVisitor) error {
	finder := catalog.NameFinder{Visit: func(id series.ID, key, name []byte) error {
		for _, tombstone := range tombstones {
			if tombstone.HasSeries(id.Source(), id.Field()) {
				if err := visit(tombstone, keep.Series{ID: id, SourceKey: key, FieldName: string(name)}, true); err != nil {
					return err
				}
			}
		}
		return nil
	}}
	for _, tombstone := range tombstones {
		finder.Series = finder.Series.Union(tombstone.Series)
	}
	for _, stored := range manifest.SortByFirst(s.state.Version.Segments) {
		encoded, err := stored.ReadExtent(stored.Definitions)
		if err == nil && len(encoded) > 0 {
			err = finder.AddDefinitions(encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitKeptFloors visits each kept series whose readings floor exceeds the rollups floor. key is valid only during the call.
func (s *Snapshot) VisitKeptFloors(visit func(key []byte, name string, floor int64) error) (err error) {
	names := s.Catalog()
	names.VisitSet(s.keep.ListLateSeries(), func(selection catalog.Selection) bool {
		for _, field := range selection.Fields {
			if floor := s.findReadingsFloor(selection.Source, field); floor > s.floors.Rollups && err == nil {
				err = visit(names.SourceKey(selection.Source), names.FieldName(selection.Source, field), floor)
			}
		}
		return err == nil
	})
	return err
}

// BoundTimesAfter returns a range that contains the timestamps of the stored data of the entries after the log index after.
func (s *Snapshot) BoundTimesAfter(after topology.LogIndex) row.TimeRange {
	bounds := segment.NoTime
	version := s.state.Version
	for _, stored := range version.Segments[version.FindRankAfter(after):] {
		bounds = segment.Union(bounds, segment.Union(stored.Times, stored.ArchiveTimes))
	}
	for i := range s.state.Memtables {
		bounds = segment.Union(bounds, s.state.Memtables[i].Times)
	}
	if after < version.Durable.Index {
		for _, stored := range version.Rollups.Finals {
			bounds = segment.Union(bounds, stored.Info.Times.Bounds())
		}
	}
	return bounds
}

// MemtableReference keeps a memtable in memory, so that its entries stay readable one by one after its flush. It is comparable.
type MemtableReference struct {
	store *Store
	table *memtable.Table
}

// IterateMemtables yields the snapshot's memtables.
func (s *Snapshot) IterateMemtables() iter.Seq[MemtableReference] {
	return func(yield func(MemtableReference) bool) {
		for i := 0; i < len(s.state.Memtables) && yield(MemtableReference{s.store, s.state.Memtables[i].Table}); i++ {
		}
	}
}

// MeasureFlushedBytes returns the size of the memtable if its store has dropped it, and otherwise 0.
func (m MemtableReference) MeasureFlushedBytes() int64 {
	m.store.mutex.Lock()
	defer m.store.mutex.Unlock()
	if m.table.First < m.store.findOldestMemtable().First {
		return m.table.SizeBytes
	}
	return 0
}

// EntryReader reads the rows of one memtable in log order.
type EntryReader struct {
	// Last is the last log index that the reader covers.
	Last topology.LogIndex
	// IncludesExpired adds the readings of which retention has left only the rollups. The caller may set it.
	IncludesExpired bool

	after      topology.LogIndex
	entries    memtable.Entries
	tombstones []memtable.Tombstone
	snapshot   *Snapshot
}

// OpenEntries returns a reader of the entries from after+1 to at most through, which the snapshot must reflect. It returns nil
// unless the first of them is in one of the snapshot's memtables, or in one of retained.
func (s *Snapshot) OpenEntries(after, through topology.LogIndex, retained []MemtableReference) (*EntryReader, error) {
	entries, isFound := s.findEntries(after+1, retained)
	if !isFound {
		return nil, nil
	}
	tombstones, err := s.listTombstones(after)
	return &EntryReader{Last: min(entries.LastIndex, through), after: after, entries: entries, tombstones: tombstones, snapshot: s}, err
}

func (s *Snapshot) findEntries(index topology.LogIndex, retained []MemtableReference) (_ memtable.Entries, isFound bool) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for i := range s.state.Memtables {
		if view := s.state.Memtables[i]; view.Table.First <= index && index <= view.LastIndex {
			entries := view.Table.ViewEntries()
			entries.View = view
			return entries, true
		}
	}
	for _, reference := range retained {
		if reference.store != s.store {
			continue
		}
		// An install replaces the active memtable without sealing it, which leaves its end unknown.
		if entries := reference.table.ViewEntries(); entries.IsSealed() && reference.table.First <= index && index <= entries.LastIndex {
			return entries, true
		}
	}
	return memtable.Entries{}, false
}

// IterateRows yields the rows that retention has not removed, each with its log index. Deletions, and the floors of their series, may hide their values.
func (r *EntryReader) IterateRows() iter.Seq2[topology.LogIndex, row.Row] {
	return func(yield func(topology.LogIndex, row.Row) bool) {
		floor := r.snapshot.FindLeastReadingsFloor()
		if r.IncludesExpired {
			floor = r.snapshot.floors.Rollups
		}
		for index, encoded := range r.entries.IterateRows(r.after) {
			if index > r.Last || encoded.Timestamp() >= floor && !yield(index, encoded) {
				return
			}
		}
	}
}

// MayHideValues reports whether HidesValue is true for any field of the row at index.
func (r *EntryReader) MayHideValues(index topology.LogIndex, encoded row.Row) bool {
	return encoded.Timestamp() < r.snapshot.floors.Readings || slices.ContainsFunc(r.tombstones, func(tombstone memtable.Tombstone) bool {
		return tombstone.Index > index && tombstone.Times.Contains(encoded.Timestamp()) && tombstone.HasSource(encoded.Source())
	})
}

// HidesValue reports whether retention or a later deletion has removed a field's value in the row at index.
func (r *EntryReader) HidesValue(index topology.LogIndex, encoded row.Row, field row.FieldIndex) bool {
	return !r.IncludesExpired && !r.snapshot.isRetained(encoded.Source(), field, encoded.Timestamp()) || slices.ContainsFunc(r.tombstones, func(tombstone memtable.Tombstone) bool {
		return tombstone.Index > index && tombstone.Times.Contains(encoded.Timestamp()) && tombstone.HasSeries(encoded.Source(), field)
	})
}

// LocateSegment returns the rank and the last log index of a segment that covers index. It prefers an intact one that ends soon.
func (s *Snapshot) LocateSegment(index topology.LogIndex) (rank int, last topology.LogIndex, err error) {
	segments := s.state.Version.Segments
	found := -1
	for rank := s.state.Version.FindRankAfter(index - 1); rank < len(segments) && (found < 0 || segments[found].Damaged()); rank++ {
		if segments[rank].First <= index {
			found = rank
		}
	}
	if found < 0 {
		return 0, 0, fmt.Errorf("no segment covers log index %d; they end at %d", index, s.DurableIndex())
	}
	return found, segments[found].Last.Index, nil
}

// ReadSegment is Read in the one segment with the given rank. includesExpired is like EntryReader.IncludesExpired, as far as the segment still has them.
func (r *Reader) ReadSegment(rank int, selection catalog.Selection, times row.TimeRange, includesExpired bool,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	if includesExpired {
		return r.layers.ReadSegment(rank, selection, segment.Intersect(times, segment.From(r.snapshot.floors.Rollups)), visit)
	}
	return r.snapshot.visitRetained(selection, times, func(part catalog.Selection, retained row.TimeRange) error {
		return r.layers.ReadSegment(rank, part, retained, visit)
	})
}
