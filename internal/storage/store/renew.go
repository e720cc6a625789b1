package store

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// FlushedMemtable identifies a memtable that only snapshots keep in memory. It is comparable, and does not retain it.
type FlushedMemtable struct {
	store     *Store
	first     topology.LogIndex
	SizeBytes int64
}

// AppendFlushedMemtables appends the snapshot's memtables that its store has dropped.
func (s *Snapshot) AppendFlushedMemtables(dst []FlushedMemtable) []FlushedMemtable {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	oldest := s.store.active
	if len(s.store.frozen) > 0 {
		oldest = s.store.frozen[0]
	}
	for i := range s.memtables {
		if table := s.memtables[i].Table; table.First < oldest.First {
			dst = append(dst, FlushedMemtable{s.store, table.First, table.SizeBytes})
		}
	}
	return dst
}

// Renew releases a readable snapshot and returns the current state of its store. If that state may not be
// readable yet (see MinReadableIndex), it does nothing and returns nil.
func (s *Snapshot) Renew() *Snapshot {
	renewed := s.store.Snapshot()
	if renewed.MinReadableIndex() > max(s.MinReadableIndex(), renewed.DurableIndex()) {
		renewed.Release()
		return nil
	}
	s.Release()
	return renewed
}
