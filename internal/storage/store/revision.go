package store

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

// maxSealRecords is the number of seals across which a store can bound its changes.
const maxSealRecords = 64

// sealRecord is the time range of the rows of the sealed memtable that starts at log index first.
type sealRecord struct {
	first topology.LogIndex
	times row.TimeRange
}

// Revision identifies the state of a snapshot, for a caller that caches what it computed from it.
type Revision struct {
	// Generation is unique among the stores of a Shared, and changes with a deletion or an install.
	Generation uint64
	position   memtable.Position
	floors     Floors
}

// recordSeal requires Store.mutex.
func (s *Store) recordSeal(table *memtable.Table) {
	kept := s.seals[max(0, len(s.seals)+1-maxSealRecords):]
	s.seals = append(slices.Clip(kept), sealRecord{table.First, table.Times})
}

// Revision returns the state of a snapshot from Store.Snapshot.
func (s *Snapshot) Revision() Revision {
	return Revision{s.cache.id, s.state.Position(), s.floors}
}

// BoundChanges returns a range outside which the snapshot has the same readings as that of an earlier revision.
// It is empty if nothing changed, and row.AllTime if nothing is known.
func (s *Snapshot) BoundChanges(earlier Revision) row.TimeRange {
	current := s.Revision()
	switch {
	case current == earlier:
		return segment.NoTime
	case current.Generation != earlier.Generation || current.floors != earlier.floors || earlier.position.IsAfter(current.position):
		return row.AllTime
	}
	changed := s.state.ActiveView().Times
	first := current.position.First
	for i := len(s.seals) - 1; i >= 0 && first > earlier.position.First; i-- {
		changed, first = segment.Union(changed, s.seals[i].times), s.seals[i].first
	}
	if first != earlier.position.First {
		return row.AllTime
	}
	return changed
}
