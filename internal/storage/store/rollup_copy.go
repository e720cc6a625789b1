package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// A replica that has received stubs would have to download their objects to compute their rollups. It copies a peer's derived
// rollups instead. Those depend on no file's shape, but they are only valid as a whole set, and beside the same final rollups.

// RollupCopy describes the derived rollups of a replica at one moment.
type RollupCopy struct {
	// DurableIndex is the last entry that they can reflect, and FinalFloor the timestamp below which they rely on final rollups.
	DurableIndex topology.LogIndex
	FinalFloor   int64
	// Files lists the files of each level, oldest first.
	Files []Descriptor
	state manifest.RollupSet // Without files.
}

// FindNeededRollupCopy reports whether the store wants a peer's derived rollups, which must reflect the log through minIndex.
// It writes none meanwhile, until ComputeRollupsFromObjects.
func (s *Store) FindNeededRollupCopy() (minIndex topology.LogIndex, isNeeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.versions.Current()
	return current.Objects.PendingStubIndex, current.Objects.PendingStubIndex > 0 && current.PrefersRollupCopy()
}

// ComputeRollupsFromObjects ends the wait for a copy, until one is installed.
func (s *Store) ComputeRollupsFromObjects() {
	if s.maintenance.planner.Objects.HasNoPeerCopy.Swap(true) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versions.Current().UpdateDueSeconds.Store(0) // The next job plans again.
}

// PinRollupCopy returns the derived rollups, and their files, which the caller must release.
func (s *Store) PinRollupCopy(minIndex topology.LogIndex) (RollupCopy, []*PinnedSegment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pinRollupCopy(s.versions.Current(), minIndex)
}

// PinRollupCopy is Store.PinRollupCopy for the snapshot's files.
func (s *Snapshot) PinRollupCopy() (RollupCopy, []*PinnedSegment, error) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	return s.store.pinRollupCopy(s.state.Version, 0)
}

// pinRollupCopy requires Store.mutex.
func (s *Store) pinRollupCopy(current *manifest.Version, minIndex topology.LogIndex) (RollupCopy, []*PinnedSegment, error) {
	if current.Rollups.Index < minIndex || !current.CanWriteRollups() || current.Rollups.HasDamagedDerived() {
		return RollupCopy{}, nil, errors.New("the replica's own rollups are incomplete")
	}
	described := RollupCopy{DurableIndex: current.Durable.Index, FinalFloor: current.FinalFloor, state: *current.Rollups}
	var pinned []*PinnedSegment
	for _, stored := range current.Rollups.ListDerived() {
		pinned = append(pinned, s.pinRollup(stored))
		described.Files = append(described.Files, pinned[len(pinned)-1].descriptor)
	}
	return described, pinned, nil
}

// Encode appends the encoding of c to dst.
func (c *RollupCopy) Encode(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(c.DurableIndex)), c.FinalFloor)
	dst = segment.AppendBytes(binary.AppendUvarint(dst, uint64(c.state.Index)), []byte(c.state.Directions))
	dst = c.state.Outdated.Append(c.state.Undeclared.Append(c.state.Invalid.Append(dst)))
	dst = binary.AppendUvarint(dst, uint64(len(c.Files)))
	for _, file := range c.Files {
		dst = segment.AppendBytes(dst, file.Encode(nil))
	}
	return dst
}

// DecodeRollupCopy decodes exactly what RollupCopy.Encode appended.
func DecodeRollupCopy(encoded []byte) (*RollupCopy, error) {
	parser := segment.NewParser(encoded)
	decoded := &RollupCopy{DurableIndex: parser.LogIndex(), FinalFloor: parser.Varint(), state: manifest.RollupSet{
		Index: parser.LogIndex(), Directions: string(parser.Bytes()), Invalid: parser.TimeSet(), Undeclared: parser.TimeSet(), Outdated: parser.TimeSet(),
	}}
	for range parser.Count() {
		file, err := DecodeDescriptor(parser.Bytes())
		if err == nil && (!file.IsDerived || len(file.Files) != 1) {
			err = errors.New("a copy of derived rollups lists another kind of file")
		}
		if err != nil {
			return nil, err
		}
		decoded.Files = append(decoded.Files, file)
	}
	return decoded, parser.Finish("list of derived rollups")
}

// FinalFloor returns the timestamp below which final rollups have replaced the readings.
func (s *Store) FinalFloor() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().FinalFloor
}

// InstallRollupCopy replaces the derived rollups with those of a replica of the same history. downloads are the finished files of copied.
// The segments must have reached its DurableIndex, and the final rollups its FinalFloor. No call of Merge or MergeIdle may be running.
func (s *Store) InstallRollupCopy(copied *RollupCopy, downloads []*Download) error {
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.versions.RemoveObsolete() }()
	snapshot := s.pinDurable()
	defer snapshot.Release()
	if own := snapshot.state.Version; own.Durable.Index < copied.DurableIndex || own.FinalFloor < copied.FinalFloor || own.Rollups.Index > copied.state.Index {
		return fmt.Errorf("rollups through index %d of a replica at index %d with the final floor %d do not fit the indexes %d and %d and the floor %d",
			copied.state.Index, copied.DurableIndex, copied.FinalFloor, own.Rollups.Index, own.Durable.Index, own.FinalFloor)
	}
	s.maintenance.planner.Objects.HasNoPeerCopy.Store(false)
	return s.versions.CommitRollups(func(next *manifest.RollupSet, current *manifest.Version) {
		finals := next.Finals
		*next = copied.state
		next.Finals = finals
		for _, download := range downloads {
			level := download.rollup.Info.Level
			next.Derived[level] = append(next.Derived[level], download.rollup)
		}
		// Below the final floor, derived rollups must be complete, and the peer's may lack the pending segments.
		next.Invalid = slices.Clone(next.Invalid).Add(segment.Intersect(segment.From(copied.FinalFloor), segment.Before(current.FinalFloor)))
	})
}
