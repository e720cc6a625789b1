package store

import (
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// listFrozen returns the memtables that were sealed when the snapshot was taken.
func (s *Snapshot) listFrozen() []memtable.View {
	return s.state.Memtables[:max(len(s.state.Memtables)-1, 0)]
}

// SealedIndex returns the index through which the snapshot's segments and frozen memtables cover the log.
func (s *Snapshot) SealedIndex() topology.LogIndex {
	if frozen := s.listFrozen(); len(frozen) > 0 {
		return frozen[len(frozen)-1].Table.Last.Index
	}
	return s.DurableIndex()
}

// EncodeFrozen returns the segments that flushes of the frozen memtables would write, without using the disk.
// They follow those of PinSegments, and floors then replaces DurableFloors. The caller must release each.
func (s *Snapshot) EncodeFrozen() (pinned []*PinnedSegment, floors Floors, err error) {
	s.store.flushMutex.Lock() // The catalog is compacted after a flush.
	defer s.store.flushMutex.Unlock()
	if s.store.Durable().Index != s.DurableIndex() {
		return nil, Floors{}, errors.New("the store has added a segment since the snapshot")
	}
	floors = s.DurableFloors()
	for _, view := range s.listFrozen() {
		table, file := view.Table, &memoryFile{reservation: s.store.shared.Memory().NewReservation(memory.Maintenance)}
		encoded := &PinnedSegment{inMemory: file}
		pinned = append(pinned, encoded)
		result, err := s.store.writeMemtable(file, table)
		if err != nil {
			for _, encoded := range pinned {
				encoded.Release()
			}
			return nil, Floors{}, fmt.Errorf("encode log range [%d, %d]: %w", table.First, table.Last.Index, err)
		}
		encoded.descriptor = Descriptor{
			First: table.First, Last: table.Last, FlushSeconds: s.store.shared.options.Now().Unix(), Files: []FileInfo{{Size: result.Size, Hash: result.Hash}},
		}
		floors = Floors(segment.Floors(floors).Raise(result.Info.Floors))
	}
	return pinned, floors, nil
}

// memoryFile has the methods of a vfs.File that a segment.Writer uses. It only appends.
type memoryFile struct {
	vfs.File
	data        []byte
	reservation memory.Reservation
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset != int64(len(f.data)) {
		return 0, fmt.Errorf("offset is %d, expected the end of the file at %d", offset, len(f.data))
	}
	f.data = append(f.data, data...)
	f.reservation.Resize(int64(cap(f.data)))
	return len(data), nil
}

func (f *memoryFile) Sync() error { return nil }
