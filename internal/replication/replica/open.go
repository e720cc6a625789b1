package replica

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// replicaKey names a replica on this node.
type replicaKey struct {
	shard topology.ShardID
	id    topology.ReplicaID
}

// replayedGroup is a group whose log is being rebuilt from its segments and the WAL.
type replayedGroup struct {
	replicaKey
	group    *group
	state    consensus.DurableState
	hasState bool
	// hasGap means that the last entries record did not continue the segments and earlier records.
	hasGap bool
	// isReplaced means that state.Entries follow another entry than the segments' last, so an install has discarded them.
	isReplaced  bool
	isDamaged   bool
	damageCause error
	arena       consensus.Arena
}

// replay collects the groups of a data directory.
type replay struct {
	host    *Host
	groups  map[replicaKey]*replayedGroup
	entries []consensus.Entry
	// unopened are the replicas whose directory is gone and cannot be created. That is an error unless a later record drops them.
	unopened []unopenedGroup
}

type unopenedGroup struct {
	*replayedGroup
	err error
}

// OpenHost recovers the replicas in options.Directory. Every replica is recovering
// unless the witness proves that the disk holds the last frame that was synced.
func OpenHost(options HostOptions, env Environment) (*Host, error) {
	h := newHost(options, env)
	r := replay{host: h, groups: map[replicaKey]*replayedGroup{}}
	if err := r.run(); err != nil {
		for _, replayed := range r.groups {
			replayed.group.store.Close()
		}
		if h.persistence.log != nil {
			_ = h.persistence.log.Close() // Nothing has been written.
		}
		return nil, err
	}
	h.maintenance.updateLimits()
	r.applyCommitted()
	h.Advance()
	return h, nil
}

func (r *replay) run() error {
	h := r.host
	if err := r.openDirectories(); err != nil {
		return err
	}
	// The error may be transient, so a log with the only copy of a shard is never discarded for it.
	h.options.WAL.IsReplicated = !slices.ContainsFunc(slices.Collect(maps.Values(h.options.Placement)), func(nodes []topology.NodeID) bool {
		return len(nodes) < 3 && slices.Contains(nodes, h.options.Node)
	})
	log, recovery, err := wal.Open(h.options.FS, filepath.Join(h.options.Directory, "wal"), h.options.WAL, r.replayFrame)
	if err != nil {
		return fmt.Errorf("open the write-ahead log: %w", err)
	}
	h.persistence.log = log
	for _, unopened := range r.unopened {
		if !h.persistence.isDropped(unopened.replicaKey) {
			return unopened.err
		}
	}
	h.persistence.areDropsDue = len(h.persistence.tombstones) > 0
	incarnation, sequence, hasWitness := h.options.Witness.Load()
	hasLostData := recovery.Damaged || hasWitness && recovery.Sequence < sequence
	// A process that died between its first sync and the witness has left one frame, and sent nothing that depends on it.
	followsWitness := log.PreviousIncarnation() == incarnation && recovery.Sequence == sequence+1
	isCurrent := hasWitness && !hasLostData && (recovery.Incarnation == incarnation || followsWitness)
	if isCurrent && followsWitness { // This process may die in the same way.
		h.options.Witness.Store(recovery.Incarnation, recovery.Sequence)
	}
	if hasLostData {
		h.options.IsFoundingOver = true
		h.options.Logger.Error("the data directory lacks synced writes; its replicas count as lost until they have recovered from their peers",
			"is_wal_damaged", recovery.Damaged, "wal_sequence", recovery.Sequence, "witness_sequence", sequence)
	} else if !isCurrent && recovery.Sequence > 0 {
		h.options.Logger.Warn("no evidence that the data directory is current; replicas recover from their peers", "has_witness", hasWitness)
	}
	if err := r.startGroups(isCurrent, hasLostData); err != nil {
		return err
	}
	for _, shard := range slices.Sorted(maps.Keys(h.options.FoundingReplicas)) {
		if key := (replicaKey{shard, topology.NewReplicaID(h.options.Node, 0)}); h.groups.find(shard) == nil && !h.persistence.isDropped(key) {
			g, err := h.lifecycle.createGroup(key, true)
			if err != nil {
				return err
			}
			if h.options.IsFoundingProcess {
				g.core.MarkFounding()
			}
		}
	}
	return nil
}

func (r *replay) openDirectories() error {
	h := r.host
	directory := filepath.Join(h.options.Directory, shardsDirectory)
	if err := h.options.FS.MkdirAll(directory); err != nil {
		return err
	}
	names, err := h.options.FS.List(directory)
	if err != nil {
		return err
	}
	var keys []replicaKey
	for _, name := range names {
		var shard, generation uint32
		_, err = fmt.Sscanf(name, groupDirectoryName, &shard, &generation)
		if err == nil && fmt.Sprintf(groupDirectoryName, shard, generation) == name {
			keys = append(keys, replicaKey{topology.ShardID(shard), topology.NewReplicaID(h.options.Node, generation)})
		}
	}
	opened := make([]*replayedGroup, len(keys))
	failures := make([]error, len(keys))
	r.runConcurrently(len(keys), func(index int) { opened[index], failures[index] = h.lifecycle.openGroup(keys[index]) })
	for index, replayed := range opened {
		if replayed != nil {
			r.groups[keys[index]] = replayed
		}
	}
	return cmp.Or(failures...)
}

// runConcurrently calls work for each index below count, on up to HostOptions.OpenConcurrency goroutines.
func (r *replay) runConcurrently(count int, work func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(r.host.options.OpenConcurrency)
	for index := range count {
		if r.host.options.OpenConcurrency == 0 {
			work(index)
			continue
		}
		workers.Go(func() error {
			work(index)
			return nil
		})
	}
	_ = workers.Wait() // No call returns an error.
}

// applyCommitted rebuilds the memtables. Before the first write or read arrives, applying an entry changes only its own group.
func (r *replay) applyCommitted() {
	h := r.host
	r.runConcurrently(len(h.sortedGroups), func(index int) {
		g := h.sortedGroups[index]
		for !g.mayHaveDiscardedRollups() {
			entry := g.core.NextCommitted()
			if entry == nil {
				return
			}
			h.applyEntry(g, entry)
		}
	})
}

func (r *replay) findGroup(key replicaKey) *replayedGroup {
	if replayed := r.groups[key]; replayed != nil {
		return replayed
	}
	if index := slices.IndexFunc(r.unopened, func(unopened unopenedGroup) bool { return unopened.replicaKey == key }); index >= 0 {
		return r.unopened[index].replayedGroup
	}
	replayed, err := r.host.lifecycle.openGroup(key)
	if err != nil {
		replayed = &replayedGroup{replicaKey: key, group: &group{}}
		r.unopened = append(r.unopened, unopenedGroup{replayed, err})
	} else {
		r.groups[key] = replayed
	}
	return replayed
}

func decodeStorePosition(position store.Position) (consensus.Position, consensus.Membership) {
	return consensus.Position{Index: position.Index, Term: position.Term}, consensus.UnmarshalMembership(position.Membership)
}

func (r *replay) replayFrame(file uint64, payload []byte) error {
	h := r.host
	h.persistence.file = file
	decoder := wire.NewDecoder(payload)
	if version := decoder.Byte(); version != walVersion {
		return fmt.Errorf("frame has version %d, expected %d", version, walVersion)
	}
	for decoder.Len() > 0 {
		kind := decoder.Byte()
		key := replicaKey{topology.ShardID(decoder.Uvarint()), topology.NewReplicaID(h.options.Node, uint32(decoder.Uvarint()))}
		if decoder.Err() != nil || kind > walDrop {
			return wire.ErrMalformed
		}
		if kind == walDrop {
			h.persistence.addTombstone(key)
			h.persistence.dropsFile = file
			continue
		}
		replayed := r.findGroup(key)
		if kind == walState {
			replayed.state.HardState = consensus.DecodeHardState(&decoder)
			replayed.group.founding = consensus.DecodeMembership(&decoder)
			replayed.hasState = true
			replayed.group.walUse.stateFile = file
			continue
		}
		r.replayEntriesRecord(replayed, file, &decoder)
	}
	return decoder.Err()
}

// replayEntriesRecord applies the record of kind walEntries whose header decoder has passed, unless it is malformed.
func (r *replay) replayEntriesRecord(replayed *replayedGroup, file uint64, decoder *wire.Decoder) {
	previous := consensus.Position{Index: topology.LogIndex(decoder.Uvarint()), Term: topology.Term(decoder.Uvarint())}
	commit := decoder.Uvarint()
	r.entries = consensus.DecodeEntries(decoder, r.entries[:0])
	validateCommands(decoder, r.entries)
	if decoder.Err() == nil {
		replayed.replayEntries(file, previous, r.entries, topology.LogIndex(commit))
	}
}

// replayEntries applies a record that says: the log is the prefix through previous, then entries.
func (replayed *replayedGroup) replayEntries(file uint64, previous consensus.Position, entries []consensus.Entry, commit topology.LogIndex) {
	state := &replayed.state
	base := state.Base
	lastIndex := previous.Index + topology.LogIndex(len(entries))
	isComplete := previous.Index <= base.Index
	if isComplete {
		state.Entries = state.Entries[:0]
		replayed.hasGap = false
		covered := min(base.Index-previous.Index, topology.LogIndex(len(entries)))
		if covered > 0 {
			previous = consensus.Position{Index: previous.Index + covered, Term: entries[covered-1].Term}
		}
		replayed.isReplaced = previous != base
		entries = entries[covered:]
		if previous.Index < base.Index {
			return
		}
	} else {
		keptCount := previous.Index - base.Index
		replayed.hasGap = keptCount > topology.LogIndex(len(state.Entries)) || state.Entries[keptCount-1].Term != previous.Term
		if replayed.hasGap {
			return
		}
		state.Entries = state.Entries[:keptCount]
	}
	state.Commit = min(commit, lastIndex)
	for _, entry := range entries {
		entry.Data = replayed.arena.Copy(entry.Data)
		state.Entries = append(state.Entries, entry)
	}
	if len(entries) > 0 {
		replayed.group.walUse.recordEntries(file, lastIndex, isComplete)
	}
}

func (r *replay) startGroups(isCurrent, hasLostData bool) error {
	h := r.host
	// Two replicas of one shard remain only if the WAL lost a drop record. The one that holds more comes first.
	sorted := slices.SortedFunc(maps.Values(r.groups), func(a, b *replayedGroup) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(b.state.Base.Index, a.state.Base.Index), cmp.Compare(a.id, b.id))
	})
	for _, replayed := range sorted {
		isDropped := h.persistence.isDropped(replayed.replicaKey)
		hasSavedLog := false
		if !replayed.hasState && !isDropped {
			var err error
			if hasSavedLog, err = r.loadSavedLog(replayed); err != nil {
				return err
			}
		}
		isUnused := !replayed.hasState && !hasSavedLog && replayed.state.Base.Index == 0 && len(replayed.state.Entries) == 0
		isObsolete := isDropped || h.groups.find(replayed.shard) != nil
		if isObsolete || isUnused {
			delete(r.groups, replayed.replicaKey)
			hasData := replayed.state.Base.Index > 0 || len(replayed.state.Entries) > 0 || replayed.group.store.HasRollupsAfter(0)
			replayed.group.store.Close()
			if replayed.isDamaged && !isObsolete { // Its quarantine may be the last copy of its data.
				h.lifecycle.logDamage(replayed)
				continue
			}
			r.removeReplica(replayed, hasData)
			continue
		}
		if replayed.hasGap {
			h.options.Logger.Error("the log does not continue the segments; the replica recovers from its peers", "shard", replayed.shard)
		}
		isLost := hasLostData || replayed.hasGap || replayed.isDamaged
		if isLost {
			replayed.state.HardState.DataLoss = consensus.LossProven
		}
		h.lifecycle.startGroup(replayed, isLost || !isCurrent || !replayed.hasState)
		if hasSavedLog {
			replayed.group.core.RewriteAfter(0) // The next start reads only the WAL.
		}
	}
	return nil
}

// removeReplica removes the directory of a closed replica. Only a drop record shows that its data is not needed.
func (r *replay) removeReplica(replayed *replayedGroup, hasData bool) {
	c := r.host.lifecycle
	directory := c.groupDirectory(replayed.shard, replayed.id)
	var err error
	if !c.persistence.isDropped(replayed.replicaKey) {
		err = c.saveLog(directory, encodeSavedLog(replayed.state), hasData)
	}
	if err == nil {
		err = c.removeDirectory(directory)
	}
	if err != nil {
		c.options.Logger.Error("cannot remove a former replica; the next start retries", "shard", replayed.shard, "error", err)
	}
}
