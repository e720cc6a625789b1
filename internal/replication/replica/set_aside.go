package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A replica that may hold the last copy of a write is set aside instead of deleted: journal/replica-removals.md.
// It first saves the entries that only the shared WAL holds in its own directory. That file is durable before the
// drop record, and makes every later removal of the directory, also at the next start, a move to SetAsideDirectory.
const (
	// SetAsideDirectory is under Options.Directory.
	SetAsideDirectory = "set-aside"
	// savedLogName is the file of those entries: docs/formats/replication.md.
	savedLogName = "SAVED-LOG"
)

// SetAsideReplica makes a later drop of replica id keep its files and its log, once the Condition holds. It does nothing if id is not here.
// The entries through redundantIndex exist elsewhere, so a replica with no later data and no quarantine is not kept.
func (h *Host) SetAsideReplica(shard topology.ShardID, id topology.ReplicaID, redundantIndex topology.LogIndex) Condition {
	g := h.groups.find(shard)
	isDone := g == nil || g.core.ID() != id
	var failure error
	if !isDone {
		h.lifecycle.setAsideGroup(g, redundantIndex, func(err error) { isDone, failure = err == nil, err })
	}
	return func() (bool, error) { return isDone, failure }
}

// setAsideGroup saves the log of g in the background, and then calls done.
func (c *lifecycle) setAsideGroup(g *group, redundantIndex topology.LogIndex, done func(error)) {
	if slices.Contains(c.savingGroups, g) {
		done(fmt.Errorf("replica %v of shard %d is still being set aside", g.core.ID(), g.shard))
		return
	}
	state := consensus.DurableState{Base: g.core.Base(), Commit: g.core.Commit(), Entries: g.core.Entries(g.core.Base().Index)}
	if count := int(g.durableIndex) - int(state.Base.Index); count > 0 { // Segments cover these entries.
		state.Base = consensus.Position{Index: g.durableIndex, Term: state.Entries[count-1].Term}
		state.Entries = state.Entries[count:]
	}
	encoded := encodeSavedLog(state)
	directory := c.groupDirectory(g.shard, g.core.ID())
	hasData := g.core.LastIndex() > redundantIndex || g.store.HasRollupsAfter(redundantIndex)
	c.savingGroups = append(c.savingGroups, g)
	var err error
	c.runGroupJob(g, func() { err = c.saveLog(directory, encoded, hasData) }, func() {
		c.savingGroups = slices.DeleteFunc(c.savingGroups, func(other *group) bool { return other == g })
		done(err)
	})
}

// encodeSavedLog returns the base, the commit index and the entries of state, and a checksum.
func encodeSavedLog(state consensus.DurableState) []byte {
	encoded := wire.AppendUvarints([]byte{walVersion}, uint64(state.Base.Index), uint64(state.Base.Term), uint64(state.Commit))
	encoded = consensus.AppendEntries(encoded, state.Entries)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// saveLog writes the file savedLogName, unless the replica has neither data nor quarantined files. It uses only the file system.
func (c *lifecycle) saveLog(directory string, encoded []byte, hasData bool) error {
	fileSystem := c.options.FS
	var err error
	if !hasData {
		if _, err = fileSystem.List(filepath.Join(directory, manifest.QuarantineName)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if err = fileSystem.MkdirAll(directory); err == nil {
		err = vfs.WriteFileAtomically(fileSystem, filepath.Join(directory, savedLogName), encoded)
	}
	if err != nil {
		return fmt.Errorf("the replica in %s is kept, because it may have the last copy of a write and its log cannot be saved: %w", directory, err)
	}
	return nil
}

// removeDirectory deletes the directory of a closed store, or sets it aside if it has a saved log. It uses only the file system.
func (c *lifecycle) removeDirectory(directory string) error {
	names, err := c.options.FS.List(directory)
	switch {
	case slices.Contains(names, savedLogName):
		return c.moveDirectoryAside(directory)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return c.options.FS.RemoveAll(directory)
}

func (c *lifecycle) moveDirectoryAside(directory string) error {
	fileSystem := c.options.FS
	root := filepath.Join(c.options.Directory, SetAsideDirectory)
	if err := fileSystem.MkdirAll(root); err != nil {
		return err
	}
	existing, err := fileSystem.List(root)
	if err != nil {
		return err
	}
	name := filepath.Base(directory)
	for number := 2; slices.Contains(existing, name); number++ {
		name = fmt.Sprintf("%s.%d", filepath.Base(directory), number)
	}
	if err := fileSystem.Rename(directory, filepath.Join(root, name)); err != nil {
		return err
	}
	c.options.Logger.Warn("a former replica may have writes that its shard lacks, and was set aside; delete it once it is not needed", "directory", filepath.Join(root, name))
	return errors.Join(fileSystem.SyncDirectory(root), fileSystem.SyncDirectory(filepath.Dir(directory)))
}

// loadSavedLog gives a replica that the WAL does not know the entries of its saved log, so that a directory
// that was set aside is complete on any node. It reports whether there was such a file.
func (r *replay) loadSavedLog(replayed *replayedGroup) (isFound bool, err error) {
	path := filepath.Join(r.host.groupDirectory(replayed.shard, replayed.id), savedLogName)
	encoded, err := vfs.ReadFile(r.host.options.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	end := len(encoded) - crc32.Size
	if end < 1 || encoded[0] != walVersion || binary.LittleEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return false, fmt.Errorf("%s is damaged; move it away to open the replica without its newest entries", path)
	}
	decoder := wire.NewDecoder(encoded[1:end])
	r.replayEntriesRecord(replayed, 0, &decoder)
	return true, decoder.Err()
}
