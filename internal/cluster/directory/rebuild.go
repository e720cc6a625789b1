package directory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// rebuildRetryTimeout bounds the attempts of one call of a rebuild to one shard. It spans an election.
	rebuildRetryTimeout = 5 * time.Second
	// rebuildAttemptTimeout lets a step, which is idempotent, be repeated after a lost message.
	rebuildAttemptTimeout = 1500 * time.Millisecond
	// rebuildRetryDelay separates a failed rebuild from the next.
	rebuildRetryDelay = 500 * time.Millisecond
	// rebuildTimeout bounds the wait for a rebuild that an operator has requested.
	rebuildTimeout = 2 * time.Minute
	retryInterval  = 25 * time.Millisecond
)

// isTableCurrentLocked reports whether leader's table needs no rebuild.
func (s *Server) isTableCurrentLocked(leader *leaderState) bool {
	t := leader.table
	// A table may lack assignments after a restore or a forced recovery, and is outdated once a rebuild has begun.
	isComplete := t.metadataEpoch == consensus.EpochOf(leader.term) && (t.epoch > 0 || s.config.RestoredClusterID == "")
	return isComplete && max(t.begunEpoch, s.epochs.loadDirectoryEpoch()) <= t.epoch
}

// checkAvailableLocked returns nil if leader's table may answer. Otherwise it starts a rebuild, unless one is running.
func (s *Server) checkAvailableLocked(leader *leaderState) error {
	if s.isTableCurrentLocked(leader) {
		return nil
	}
	if !leader.isRebuilding && !s.config.Environment.Now().Before(leader.nextRebuildTime) {
		leader.isRebuilding = true
		s.config.Environment.Go(func() { _ = s.runRebuild(leader) }) // The next lookup reports the error.
	}
	if leader.rebuildErr != nil {
		return fmt.Errorf("%w: %w", errRebuilding, leader.rebuildErr)
	}
	return errRebuilding
}

// checkShardsLocked starts a rebuild if a shard of recovered has lost the last one. Turbines that are assigned to it later
// have a generation that only the table knows, so a restore would not recognize the retries of their batches.
func (s *Server) checkShardsLocked(leader *leaderState, recovered []shardEpoch) {
	epoch, shardCount := leader.table.epoch, len(leader.table.loads)
	// An added shard gets its marker only in useAddedShards, and no turbine before that. recovered is ascending.
	for len(recovered) > 0 && int(recovered[len(recovered)-1].shard) >= shardCount {
		recovered = recovered[:len(recovered)-1]
	}
	if leader.isChecking || slices.Equal(recovered, leader.checkedShards) || s.config.Environment.Now().Before(leader.nextCheckTime) {
		return
	}
	leader.isChecking = true
	s.config.Environment.Go(func() {
		isChecked, hasLostRebuild := true, false
		for _, known := range recovered {
			err := s.checkShard(known, epoch, shardCount)
			isChecked = isChecked && err == nil
			hasLostRebuild = hasLostRebuild || errors.Is(err, errLostRebuild)
		}
		isRebuilt := hasLostRebuild && s.requestRebuild(leader) == nil
		s.mutex.Lock()
		defer s.mutex.Unlock()
		leader.isChecking = false
		if isChecked {
			leader.checkedShards = recovered
		} else if !isRebuilt {
			leader.nextCheckTime = s.config.Environment.Now().Add(rebuildRetryTimeout)
		}
	})
}

var errLostRebuild = errors.New("the shard has lost the last rebuild")

// checkShard records on shard that it has the rebuild of epoch, or returns errLostRebuild. The table was
// confirmed after recovered.epoch had begun, so that recovery cannot have lost a later rebuild.
func (s *Server) checkShard(recovered shardEpoch, epoch sharding.DirectoryEpoch, shardCount int) error {
	found, err := s.fetchLeaderInventory(recovered.shard, 0)
	switch {
	case err != nil:
		return err
	case found.rebuiltEpoch < epoch:
		return errLostRebuild
	case found.isChecked:
		return nil
	}
	// The recovery may have lost the shard count too.
	markers := append(s.listCountMarkers(shardCount), encodeCheckedMarker(recovered.epoch, s.config.RestoredClusterID))
	parts := []replica.Part{{Shard: recovered.shard, Command: store.EncodeMarkers(sharding.JoinEpochs(epoch, recovered.epoch), markers...)}}
	return s.router.writeParts(parts, s.config.Environment.Now().Add(rebuildAttemptTimeout))
}

// requestRebuild rebuilds the table, unless a rebuild is running.
func (s *Server) requestRebuild(leader *leaderState) error {
	s.mutex.Lock()
	wasRebuilding := leader.isRebuilding
	leader.isRebuilding = true
	s.mutex.Unlock()
	if wasRebuilding {
		return errRebuilding
	}
	return s.runRebuild(leader)
}

// Summary describes the directory.
type Summary struct {
	Epoch        sharding.DirectoryEpoch `json:"epoch"`
	TurbineCount int                     `json:"turbine_count"`
	FarmCount    int                     `json:"farm_count"`
	// EntryCount is what EntryLimit bounds.
	EntryCount int `json:"entry_count"`
	EntryLimit int `json:"entry_limit"`
	// ShardCount is the number of shards to which the directory assigns turbines.
	ShardCount int `json:"shard_count"`
}

// answerSummary describes the directory, after a rebuild if the request asks for one.
func (s *Server) answerSummary(isRebuildRequested bool, deadline time.Time) ([]byte, error) {
	leader, err := s.confirmLeader(deadline)
	if err != nil {
		return nil, err
	}
	if isRebuildRequested {
		if err := s.requestRebuild(leader); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := leader.table
	limit := cmp.Or(s.config.EntryLimit, DefaultEntryLimit)
	summary := wire.AppendUvarints(nil, uint64(t.epoch), uint64(len(t.turbines)-t.deletedCount), uint64(len(t.farms)), uint64(t.countEntries(limit)), uint64(limit))
	return wire.AppendUvarints(summary, uint64(len(t.loads))), s.checkAvailableLocked(leader)
}

// IsFull reports whether the directory refuses new turbines, if this node has loaded it as the leader of term.
func (s *Server) IsFull(term topology.Term) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := cmp.Or(s.config.EntryLimit, DefaultEntryLimit)
	return s.leader != nil && s.leader.term == term && s.leader.table.countEntries(limit) >= limit
}

// runRebuild requires that the caller has set leader.isRebuilding.
func (s *Server) runRebuild(leader *leaderState) error {
	err := s.rebuildTable(leader)
	if err == nil {
		defer s.dropSupersededMarkers() // After the unlock, so that no lookup waits for it.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leader.isRebuilding = false
	leader.rebuildErr = err
	leader.nextRebuildTime = s.config.Environment.Now().Add(rebuildRetryDelay)
	if err != nil {
		s.config.Logger.Warn("cannot rebuild the directory", "error", err)
		return err
	}
	s.config.Logger.Info("rebuilt the directory", "epoch", leader.table.epoch, "turbine_count", len(leader.table.turbines))
	return nil
}

// rebuildTable replaces the table with one of the turbines that the shards have stored, deleted ones included.
func (s *Server) rebuildTable(leader *leaderState) error {
	// No epoch is raised unless every shard has a leader, since known turbines are then still written.
	err := s.config.forEachShard(s.router.ShardCount(), func(shard topology.ShardID) error {
		_, err := s.fetchLeaderInventory(shard, 0)
		return err
	})
	if err != nil {
		return err
	}
	epoch, previous, err := s.beginEpoch(leader)
	if err != nil {
		return err
	}
	shardCount := s.router.ShardCount() // From here on, previous gets no further shards.
	if err := s.prepareShards(len(previous.loads), shardCount); err != nil {
		return err
	}
	assigned := make([][]sharding.NameHash, shardCount)
	if previous.metadataEpoch == consensus.EpochOf(leader.term) { // Otherwise a lost rebuild may have reassigned them.
		for _, name := range slices.Sorted(maps.Keys(previous.turbines)) {
			shard := previous.turbines[name].Shard
			assigned[shard] = append(assigned[shard], name)
		}
	}
	inventories := make([]*inventory, shardCount)
	err = s.config.forEachShard(shardCount, func(shard topology.ShardID) (err error) {
		inventories[shard], err = s.listShard(shard, shardCount, epoch, previous, assigned[shard])
		return err
	})
	if err != nil {
		return err
	}
	rebuilt := newTable(s.config.ShardCount)
	rebuilt.addRecord(record{kind: recordBegin, epoch: uint32(epoch), number: consensus.EpochOf(leader.term)})
	if shardCount > s.config.ShardCount {
		rebuilt.addRecord(record{kind: recordShardCount, number: uint32(shardCount)})
	}
	// The records may need several log entries. A later leader that finds only some of them rebuilds again.
	rebuilt.addRecord(record{kind: recordRebuild, epoch: uint32(epoch) + 1})
	// A shard that has lost a rebuild in a forced recovery may list a deleted turbine that has series elsewhere.
	for _, isDeleted := range []bool{false, true} {
		for shard, found := range inventories {
			entries := slices.DeleteFunc(slices.Clone(found.entries), func(entry inventoryEntry) bool { return isDeleted != (entry.seriesCount == 0) })
			rebuilt.addEntries(topology.ShardID(shard), entries, previous.turbines)
		}
	}
	rebuilt.addRecord(record{kind: recordRebuild, epoch: uint32(epoch)})
	return s.replaceTable(leader, rebuilt)
}

// beginEpoch stops the answers from leader's table. It returns the next epoch, and that table.
func (s *Server) beginEpoch(leader *leaderState) (epoch sharding.DirectoryEpoch, previous *table, err error) {
	s.mutex.Lock()
	t := leader.table
	// The metadata epoch makes the result differ from an epoch that a forced recovery of every group has lost.
	next := uint32(max(s.epochs.loadDirectoryEpoch(), t.epoch, t.begunEpoch)) + 1 + consensus.EpochOf(leader.term) - t.metadataEpoch
	if next > sharding.MaxDirectoryEpoch {
		s.mutex.Unlock()
		return 0, nil, fmt.Errorf("directory epoch %d exceeds the limit of %d", next, sharding.MaxDirectoryEpoch)
	}
	t.addRecord(record{kind: recordRebuild, epoch: next})
	s.mutex.Unlock()
	return sharding.DirectoryEpoch(next), t, s.commitRecords(leader, s.config.Environment.Now().Add(rebuildRetryTimeout))
}

// retryUntilTimeout calls attempt until it succeeds or rebuildRetryTimeout has passed.
func (s *Server) retryUntilTimeout(attempt func(deadline time.Time) error) error {
	environment := s.config.Environment
	for deadline := environment.Now().Add(rebuildRetryTimeout); ; environment.Sleep(retryInterval) {
		err := attempt(environment.Now().Add(rebuildAttemptTimeout))
		if err == nil || !environment.Now().Before(deadline) {
			return err
		}
	}
}

// fetchLeaderInventory returns an inventory of shard in minEpoch or later, and records its epoch.
func (s *Server) fetchLeaderInventory(shard topology.ShardID, minEpoch sharding.DirectoryEpoch) (found *inventory, err error) {
	err = s.retryUntilTimeout(func(deadline time.Time) error {
		node := s.config.Environment.FindLeader(shard, true, deadline)
		if node == 0 {
			return fmt.Errorf("shard %d has no reachable leader", shard)
		}
		found, err = s.config.fetchInventory(node, shard)
		if err != nil {
			return err
		}
		s.epochs.observeEpoch(shard, found.epoch)
		s.router.ObserveShardCount(found.shardCount)
		if actual := sharding.DirectoryEpochOf(found.epoch); actual < minEpoch {
			return fmt.Errorf("shard %d is in directory epoch %d, expected %d", shard, actual, minEpoch)
		}
		return nil
	})
	return found, err
}

// listShard raises the shard's epoch, after which no write with an earlier assignment can add a turbine to it.
// It then reads the shard's turbines, and records on the shard that they are kept. assigned lists those of previous.
func (s *Server) listShard(shard topology.ShardID, shardCount int, epoch sharding.DirectoryEpoch, previous *table, assigned []sharding.NameHash) (*inventory, error) {
	err := s.retryUntilTimeout(func(deadline time.Time) error {
		command := store.EncodeMarkers(sharding.JoinEpochs(epoch, s.epochs.loadEpoch(shard)), s.listCountMarkers(shardCount)...)
		return s.router.writeParts([]replica.Part{{Shard: shard, Command: command}}, deadline)
	})
	if err != nil {
		return nil, err
	}
	found, err := s.fetchLeaderInventory(shard, epoch)
	if err != nil {
		return nil, err
	}
	if sharding.DirectoryEpochOf(found.epoch) != epoch {
		return nil, fmt.Errorf("another node has begun a rebuild on shard %d", shard)
	}
	if found.shardCount > shardCount {
		return nil, fmt.Errorf("shard %d has logged %d shards, and the rebuild covers %d", shard, found.shardCount, shardCount)
	}
	// A scan may have cached a route in this epoch whose farm the inventory no longer shows. The next rebuild invalidates it.
	if found.hasUnlistedDrops {
		return nil, fmt.Errorf("a deletion on shard %d has overlapped the rebuild", shard)
	}
	if found.rebuiltEpoch <= previous.epoch {
		// Half of the exempt entries remain for deleted turbines, which cannot be dropped.
		found.addRowlessTurbines(assigned, previous, cmp.Or(s.config.EntryLimit, DefaultEntryLimit)/2/shardCount)
	}
	var kept []keptTurbine
	for index := range found.entries {
		entry := &found.entries[index]
		// The shard may have lost its last markerRebuild in a forced recovery. The later of the two records is right.
		if known, isKnown := previous.turbines[entry.key.NameTurbine()]; isKnown && known.Shard == shard && found.rebuiltEpoch < previous.epoch {
			entry.generation = known.Generation
		}
		kept = append(kept, keptTurbine{entry.key.NameTurbine(), entry.generation})
	}
	// The inventory's own epoch is used: after a forced recovery since, the shard may hold other turbines.
	command := store.EncodeMarkers(found.epoch, encodeRebuildMarker(epoch, kept))
	return found, s.retryUntilTimeout(func(deadline time.Time) error {
		return s.router.writeParts([]replica.Part{{Shard: shard, Command: command}}, deadline)
	})
}

// addRowlessTurbines lists assigned turbines that the shard has never stored like deleted ones, until it has maxCount of both.
// The shard may have recorded a refusal or a cancellation of their batches, which another destination would not find.
// Only nodes and clients that do not call RetainTurbines depend on this.
func (v *inventory) addRowlessTurbines(assigned []sharding.NameHash, previous *table, maxCount int) {
	isListed := map[sharding.NameHash]bool{}
	for _, entry := range v.entries {
		isListed[entry.key.NameTurbine()] = true
		if entry.seriesCount == 0 {
			maxCount--
		}
	}
	for _, name := range assigned {
		if maxCount > 0 && !isListed[name] {
			v.entries = append(v.entries, inventoryEntry{key: sharding.Key{Turbine: name}, generation: previous.turbines[name].Generation})
			maxCount--
		}
	}
}

// addEntries adds the turbines and farms of a shard. A turbine without a previous weight weighs as much as its series.
func (t *table) addEntries(shard topology.ShardID, entries []inventoryEntry, previous map[sharding.NameHash]turbine) {
	seriesCounts := map[sharding.NameHash]uint32{}
	for _, entry := range entries {
		seriesCounts[entry.key.NameTurbine()] += entry.seriesCount
	}
	for _, entry := range entries {
		t.listShard(entry.key.Farm, shard)
		name := entry.key.NameTurbine()
		if _, isAssigned := t.turbines[name]; isAssigned {
			continue
		}
		if owner := t.farms[entry.key.Farm]; owner != nil && owner.groupShard != shard {
			t.addRecord(record{kind: recordGroup, key: sharding.Key{Farm: entry.key.Farm}, shard: shard})
		}
		weight := max(seriesCounts[name], previous[name].weight, minTurbineWeight)
		if entry.seriesCount == 0 {
			weight = 0
		}
		t.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: name, Farm: entry.key.Farm}, shard: shard, epoch: uint32(entry.generation), number: weight})
	}
}

// replaceTable commits the records of rebuilt, and then deletes all earlier ones.
func (s *Server) replaceTable(leader *leaderState, rebuilt *table) error {
	deadline := s.config.Environment.Now().Add(rebuildTimeout)
	if !s.config.Environment.Acquire(leader.commitMutex, deadline) {
		return errCommitTimeout
	}
	firstTimestamp := leader.nextTimestamp
	s.mutex.Lock()
	leader.takenBytes += int64(len(leader.table.pending)) // They concern only the markers of the old epoch.
	leader.table = rebuilt
	s.mutex.Unlock()
	<-leader.commitMutex
	if err := s.commitRecords(leader, deadline); err != nil {
		return err
	}
	command, err := encodeTruncation(firstTimestamp)
	if err != nil {
		return err
	}
	return s.writeMetadata(leader, command, deadline)
}
