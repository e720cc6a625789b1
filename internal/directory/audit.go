package directory

import (
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// A metadata group that returns on old disks may lose assignments without a new epoch. Its table would then deny stored
// turbines, and assign them to other shards. So each leader compares its table with the shards' catalogs,
// and until every shard has answered, it assigns nothing and reports no absence.

const (
	// auditTimeout is how long after the start of a term's audit its lookups wait for shards that do not answer.
	auditTimeout = 500 * time.Millisecond
	// auditRetryDelay separates two passes, and the calls to two replicas of a shard while the first has not answered.
	auditRetryDelay = 200 * time.Millisecond
)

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
		if !wasAudited[shard] {
			s.auditAnyReplica(leader, shard)
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.isRunning = false
	a.nextPassTime = s.config.Environment.Now().Add(auditRetryDelay)
	if isFirst {
		close(a.firstPassDone)
	}
}

// auditAnyReplica returns once a replica of shard has answered, or all calls have failed.
func (s *Server) auditAnyReplica(leader *leaderState, shard topology.ShardID) {
	environment := s.config.Environment
	awaitSuccess := func(done <-chan struct{}, timeout time.Duration) bool {
		environment.Wait(done, environment.Now().Add(timeout))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return leader.audit.isAudited[shard]
	}
	var calls []chan struct{}
	for _, node := range environment.ListReplicaNodes(shard) {
		done := make(chan struct{})
		calls = append(calls, done)
		environment.Go(func() {
			if found, err := s.config.fetchInventory(node, shard); err == nil {
				s.auditShard(leader, shard, found)
			}
			close(done)
		})
		if awaitSuccess(done, auditRetryDelay) {
			return
		}
	}
	for _, done := range calls {
		if awaitSuccess(done, inventoryTimeout) {
			return
		}
	}
}

// checkComplete returns nil once every shard has been compared with the table.
func (a *audit) checkComplete() error {
	shard := slices.Index(a.isAudited, false)
	if shard < 0 && a.isAudited != nil {
		return nil
	}
	return fmt.Errorf("no replica of shard %d has listed its turbines since the metadata group's last election", max(shard, 0))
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
		if answer := &reply.routes[index]; answer.Shard == sharding.NoShard || !l.table.isListed(demand.Farm, answer.Shard) {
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
