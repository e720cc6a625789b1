package directory

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// A metadata group that returns on old disks may lose assignments without a new epoch. Its table would then deny stored
// turbines, and assign them to other shards. So each leader compares its table with the shards' catalogs.

// auditTimeout is how long after the start of a term's audit its lookups wait for shards that do not answer.
const auditTimeout = 500 * time.Millisecond

// audit is the progress of that comparison in one term. Server.mutex guards it.
type audit struct {
	// isAudited is by shard, and nil before the first pass.
	isAudited    []bool
	isRunning    bool
	nextPassTime time.Time
	// firstPassDone is closed at the end of the first pass. No lookup waits for it beyond waitDeadline.
	firstPassDone chan struct{}
	waitDeadline  time.Time
}

// awaitAudit starts a pass over the shards that have not been audited, if one is due, and waits for the first.
func (s *Server) awaitAudit(leader *leaderState) {
	environment := s.config.Environment
	a := &leader.audit
	s.mutex.Lock()
	if s.checkAvailableLocked(leader) != nil {
		s.mutex.Unlock()
		return
	}
	isFirst := a.isAudited == nil
	if isFirst {
		*a = audit{isAudited: make([]bool, s.config.ShardCount), firstPassDone: make(chan struct{}), waitDeadline: environment.Now().Add(auditTimeout)}
	}
	if !a.isRunning && !environment.Now().Before(a.nextPassTime) && slices.Contains(a.isAudited, false) {
		a.isRunning = true
		environment.Go(func() { s.runAuditPass(leader, isFirst) })
	}
	done, deadline := a.firstPassDone, a.waitDeadline
	s.mutex.Unlock()
	if environment.Now().Before(deadline) {
		environment.Wait(done, deadline)
	}
}

func (s *Server) runAuditPass(leader *leaderState, isFirst bool) {
	a := &leader.audit
	s.mutex.Lock()
	wasAudited := slices.Clone(a.isAudited)
	s.mutex.Unlock()
	_ = s.config.forEachShard(func(shard topology.ShardID) error { // The next pass repeats a shard that fails.
		if wasAudited[shard] {
			return nil
		}
		for _, node := range s.config.Environment.ListReplicaNodes(shard) {
			if found, err := s.config.fetchInventory(node, shard); err == nil {
				s.auditShard(leader, shard, found)
				break
			}
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.isRunning = false
	a.nextPassTime = s.config.Environment.Now().Add(rebuildRetryTimeout)
	if isFirst {
		close(a.firstPassDone)
	}
}

// auditShard makes the next lookup start a rebuild if the table lacks what a replica of shard has stored.
func (s *Server) auditShard(leader *leaderState, shard topology.ShardID, found *inventory) {
	s.epochs.observeDirectoryEpoch(sharding.DirectoryEpochOf(found.epoch))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leader.audit.isAudited[shard] = true
	t := leader.table
	// A replica that has not applied the table's rebuild may still have what that has freed.
	if found.rebuiltEpoch != t.epoch || t.begunEpoch > t.epoch {
		return
	}
	isUnassigned := func(entry inventoryEntry) bool {
		_, isAssigned := t.findDestination(entry.key)
		return !isAssigned || !t.isListed(entry.key.Farm, shard)
	}
	if slices.ContainsFunc(found.entries, isUnassigned) {
		s.config.Logger.Error("the directory lacks turbines that a shard has stored, and is rebuilt; the metadata group has lost writes", "shard", shard)
		t.addRecord(record{kind: recordRebuild, epoch: uint32(t.epoch) + 1})
	}
}
