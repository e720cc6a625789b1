package directory

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// A metadata group that returns on old disks may lose assignments without a new epoch. Its table would then deny stored
// turbines, and assign them to other shards. So each leader compares its table with the shards' catalogs.
//
// That loss takes a majority of old disks, each of which recovers under a new lineage. So a leader with a complete table logs
// the voters' lineages. Only if a majority of those has changed does the next leader wait for the comparison: until every shard
// has answered, it assigns nothing and reports no absence.

const (
	// auditTimeout is how long after the start of a term's audit its lookups wait for shards that do not answer.
	auditTimeout = 500 * time.Millisecond
	// auditRetryDelay separates two passes, and the calls to two replicas of a shard while the first has not answered.
	auditRetryDelay = 200 * time.Millisecond
	// leaderPollInterval is how often a member of the metadata group checks whether it leads.
	leaderPollInterval = 500 * time.Millisecond
)

// audit is the progress of that comparison in one term. Server.mutex guards it.
type audit struct {
	isAudited      []bool // By shard.
	unauditedNodes []topology.NodeID
	shardPasses    auditPasses
	nodePasses     auditPasses
	// No lookup waits for the first passes beyond waitDeadline.
	waitDeadline time.Time
}

// auditPasses is the state of a repeated pass over the shards or the nodes that have not answered.
type auditPasses struct {
	isRunning bool
	nextTime  time.Time
	// firstDone is closed at the end of the first pass, and nil before its start.
	firstDone chan struct{}
}

// Run audits the table, and extends it to added shards, whenever this node leads the metadata group, until ctx ends. A lookup audits too,
// but a shard may have failed by the time of the first one.
func (s *Server) Run(ctx context.Context) {
	environment := s.config.Environment
	for ; s.config.HasDirectory() && ctx.Err() == nil; environment.Sleep(leaderPollInterval) {
		if !slices.Contains(environment.ListReplicaNodes(topology.MetadataShard), s.config.Node) {
			continue
		}
		if leader, err := s.confirmLeader(environment.Now().Add(lookupTimeout)); err == nil {
			s.advanceAudit(leader)
			s.logVoters(leader)
			s.updateAvoidedShards(leader)
			s.useAddedShards(leader)
		}
	}
}

// awaitAudit calls advanceAudit, and waits for the first passes.
func (s *Server) awaitAudit(leader *leaderState) {
	environment := s.config.Environment
	a := s.advanceAudit(leader)
	if a != nil && environment.Now().Before(a.waitDeadline) {
		environment.Wait(a.shardPasses.firstDone, a.waitDeadline)
		environment.Wait(a.nodePasses.firstDone, a.waitDeadline)
	}
}

// advanceAudit starts the passes that are due. It returns nil if the table awaits a rebuild.
func (s *Server) advanceAudit(leader *leaderState) *audit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isTableCurrentLocked(leader) {
		return nil
	}
	a := leader.audit
	if a == nil {
		a = &audit{
			isAudited: make([]bool, s.router.ShardCount()), unauditedNodes: s.router.listLeaderCallers(),
			waitDeadline: s.config.Environment.Now().Add(auditTimeout),
		}
		leader.audit = a
	}
	if slices.Contains(a.isAudited, false) {
		s.startPassLocked(&a.shardPasses, auditRetryDelay, func() { s.auditShards(leader, a) })
	}
	if len(a.unauditedNodes) > 0 {
		s.startPassLocked(&a.nodePasses, positionRetryDelay, func() { s.auditNodes(leader, a) })
	}
	return a
}

// startPassLocked starts runPass, unless the previous pass is running or has ended less than retryDelay ago.
func (s *Server) startPassLocked(passes *auditPasses, retryDelay time.Duration, runPass func()) {
	environment := s.config.Environment
	if passes.isRunning || environment.Now().Before(passes.nextTime) {
		return
	}
	isFirst := passes.firstDone == nil
	if isFirst {
		passes.firstDone = make(chan struct{})
	}
	passes.isRunning = true
	environment.Go(func() {
		runPass()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		passes.isRunning = false
		passes.nextTime = environment.Now().Add(retryDelay)
		if isFirst {
			close(passes.firstDone)
		}
	})
}

func (s *Server) auditShards(leader *leaderState, a *audit) {
	s.mutex.Lock()
	wasAudited := slices.Clone(a.isAudited)
	s.mutex.Unlock()
	s.config.runConcurrently(len(wasAudited), func(shard int) {
		if !wasAudited[shard] {
			s.auditAnyReplica(leader, a, topology.ShardID(shard))
		}
	})
}

// auditAnyReplica returns once a replica of shard has answered, or all calls have failed.
func (s *Server) auditAnyReplica(leader *leaderState, a *audit, shard topology.ShardID) {
	environment := s.config.Environment
	isAudited := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return a.isAudited[shard]
	}
	var calls []chan struct{}
	for _, node := range environment.ListReplicaNodes(shard) {
		done := make(chan struct{})
		calls = append(calls, done)
		environment.Go(func() {
			if found, err := s.config.fetchInventory(node, shard); err == nil {
				s.auditShard(leader, a, shard, found)
			}
			close(done)
		})
		environment.Wait(done, environment.Now().Add(auditRetryDelay))
		if isAudited() {
			return
		}
	}
	for _, done := range calls { // The next pass must not repeat a call that still runs.
		for isDone := false; !isDone && !isAudited(); {
			isDone = environment.Wait(done, environment.Now().Add(inventoryTimeout))
		}
	}
}

// logVoters stores the voters' lineages beside a complete table, if they have changed.
func (s *Server) logVoters(leader *leaderState) {
	s.mutex.Lock()
	t := leader.table
	isUsable := s.isTableCurrentLocked(leader) && leader.checkComplete() == nil && s.config.Format.Allows(topology.Format6)
	if isUsable && !slices.Equal(t.voters, leader.voters) {
		for index, voter := range leader.voters {
			key := sharding.Key{Farm: sharding.NameHash(voter.Replica), Turbine: sharding.NameHash(voter.Number)}
			t.addRecord(record{kind: recordVoter, key: key, epoch: uint32(index), number: uint32(len(leader.voters))})
		}
	}
	s.mutex.Unlock()
	if isUsable {
		_ = s.commitRecords(leader, s.config.Environment.Now().Add(lookupTimeout)) // The next call tries again.
	}
}

// hasIntactMajority reports whether most of the logged voters are among present, with the same lineage.
func (t *table) hasIntactMajority(present []consensus.Lineage) bool {
	intactCount := 0
	for _, voter := range t.voters {
		if slices.Contains(present, voter) {
			intactCount++
		}
	}
	return intactCount > max(t.voterCount, len(present))/2
}

// checkComplete returns nil if the table is trusted, or every shard has been compared with it. It requires Server.mutex.
func (leader *leaderState) checkComplete() error {
	if leader.isTrusted {
		return nil
	}
	a, shard := leader.audit, 0
	if a != nil {
		shard = slices.Index(a.isAudited, false)
	}
	if shard < 0 {
		return nil
	}
	return fmt.Errorf("no replica of shard %d has listed its turbines since the metadata group's last election, which may have followed a loss of its writes", shard)
}

// DescribeWait says why new turbines wait for the comparison with the shards or for a rebuild, or returns "".
// It does so only once lookups fail for that reason, and if this node leads the metadata group in term.
func (s *Server) DescribeWait(term topology.Term) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	switch leader := s.leader; {
	case leader == nil || leader.term != term:
	case !s.isTableCurrentLocked(leader):
		err = leader.rebuildErr
	case leader.audit != nil && !s.config.Environment.Now().Before(leader.audit.waitDeadline):
		err = leader.checkComplete()
	}
	if err == nil {
		return ""
	}
	return err.Error()
}

// answerKnownKeys is answerRequest for a table that may lack assignments. If an answer is missing, the reply has failure.
func (l *lookup) answerKnownKeys(request *lookupRequest, config *Config, failure error) *lookupReply {
	readOnly := *request
	readOnly.demands = slices.Clone(request.demands)
	for index := range readOnly.demands {
		readOnly.demands[index].Weight = 0
	}
	reply := l.answerWithPrefetch(&readOnly, config)
	for index, demand := range request.demands {
		// The write of a deleted or refused turbine needs an entry, like that of a new one.
		needsEntry := demand.Weight > 0 && l.table.turbines[demand.NameTurbine()].weight == 0
		if answer := &reply.routes[index]; answer.Shard == sharding.NoShard || needsEntry || !l.table.isListed(demand.Farm, answer.Shard) {
			*answer = routeAnswer{}
			answer.Shard, reply.failure = sharding.NoShard, failure
		}
	}
	for index, query := range request.farms {
		if len(reply.lists[index].shards) < max(query.minShardCount, 1) {
			reply.lists[index], reply.failure = listAnswer{}, failure
		}
	}
	return reply
}

// auditShard makes the next lookup start a rebuild if the table lacks what a replica of shard has stored.
// It gives each stored turbine a weight, without which a full table would refuse it.
func (s *Server) auditShard(leader *leaderState, a *audit, shard topology.ShardID, found *inventory) {
	s.epochs.observeDirectoryEpoch(sharding.DirectoryEpochOf(found.epoch))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.isAudited[shard] = true
	// The table may have been lost together with the addition of shards.
	s.router.ObserveShardCount(found.shardCount)
	a.isAudited = append(a.isAudited, make([]bool, max(0, found.shardCount-len(a.isAudited)))...)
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
		return
	}
	for _, entry := range found.entries {
		if name := entry.key.NameTurbine(); entry.seriesCount > 0 && t.turbines[name].weight == 0 {
			t.restoreWeight(name, max(entry.seriesCount, minTurbineWeight))
		}
	}
}
