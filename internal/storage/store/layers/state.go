package layers

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

// State lists the layers of a store at one log index: the segments of Version, and then Memtables. A layer's rank is
// its index in that order, and for equal series and timestamps the greater rank wins.
type State struct {
	Version    *manifest.Version
	Catalog    *catalog.Catalog
	Memtables  []memtable.View
	Tombstones []*segment.Tombstone // The pending ones of all layers, in log order.
}

// ActiveView returns the newest memtable. It requires a state with memtables.
func (s *State) ActiveView() *memtable.View { return &s.Memtables[len(s.Memtables)-1] }

// LocateSource returns the position of the source's newest row in the active memtable. Snapshots that differ
// only in other sources have the same one, so they can share cached state in any order.
func (s *State) LocateSource(source row.SourceID) memtable.Position {
	active := s.ActiveView()
	return memtable.Position{First: active.Table.First, RowCount: active.FindNewestRow(source)}
}

// FindNewestTimestamp returns an upper bound on the timestamps of all readings.
func (s *State) FindNewestTimestamp() int64 {
	newest := s.Version.NewestTimestamp
	for i := range s.Memtables {
		newest = max(newest, s.Memtables[i].Times.Max)
	}
	return newest
}

// IsRecent reports whether a memtable or the newest segment overlaps times.
func (s *State) IsRecent(times row.TimeRange) bool {
	for i := range s.Memtables {
		if s.Memtables[i].Times.Overlaps(times) {
			return true
		}
	}
	segments := s.Version.Segments
	return len(segments) > 0 && segments[len(segments)-1].Times.Overlaps(times)
}

// ListMemtablesFrom returns the memtable of position and all later ones, or nil if that one has been flushed.
func (s *State) ListMemtablesFrom(position memtable.Position) []memtable.View {
	for i := len(s.Memtables) - 1; i >= 0; i-- {
		if s.Memtables[i].Table.First == position.First {
			return s.Memtables[i:]
		}
	}
	return nil
}

// FindLiveStart returns the timestamp before which the end of a range makes a query historical: the newest rows are after it.
func (s *State) FindLiveStart() int64 {
	if view := s.ActiveView(); view.RowCount > 0 {
		return view.ReadRow(view.Link(1)).Timestamp()
	}
	return s.FindNewestTimestamp()
}

// Position returns the position after all rows. It requires a state with memtables.
func (s *State) Position() memtable.Position {
	active := s.ActiveView()
	return memtable.Position{First: active.Table.First, RowCount: active.RowCount}
}
