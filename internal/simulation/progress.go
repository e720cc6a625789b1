package simulation

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// majorityTimeout is how long two healthy replicas may take to commit after the third has died.
const majorityTimeout = 10 * time.Second

// checkProgress requires every shard to commit a new write, and every voter to hold exactly the committed log.
func (s *simulation) checkProgress() {
	isReached := s.runUntil(healTimeout, func() bool {
		return s.move == nil && (s.forced == nil || s.forced.isDone && len(s.shards[0].membership.Voters) == 3)
	})
	if !isReached {
		s.fail("a membership change did not end within %v after the faults stopped: %+v", healTimeout, s.move)
	}
	s.checkShardProgress(s.shards)
}

func (s *simulation) checkShardProgress(models []*shardModel) {
	for _, model := range models {
		hasCommitted := s.commitProbe(model, healTimeout)
		if !hasCommitted {
			s.fail("shard %d made no progress within %v after the faults stopped", model.shard, healTimeout)
		}
		s.awaitConvergence(model)
	}
}

// listRecoverableShards returns all shards but those that count a superseded disk toward a lost majority.
func (s *simulation) listRecoverableShards() (models []*shardModel) {
	if !s.mayCountTwoLosses {
		return s.shards
	}
	s.runFor(majorityTimeout)
	for _, model := range s.shards {
		var isMajorityLost, hasSupersededDisk bool
		for _, n := range s.nodes {
			status, _ := n.findStatus(model.shard)
			isMajorityLost = isMajorityLost || status.IsMajorityLost
			hasSupersededDisk = hasSupersededDisk || n.hasHadStaleWitness && status.HasLostData
		}
		if isMajorityLost && hasSupersededDisk {
			s.record("superseded disk counted as a second loss", model.shard)
		} else {
			models = append(models, model)
		}
	}
	return models
}

// checkProgressWithMajority kills one voter for good and restarts another, which must rejoin without it.
func (s *simulation) checkProgressWithMajority() {
	model := pick(s, s.shards...)
	s.runFor(500 * time.Millisecond) // The end of each recovery becomes durable.
	s.awaitConvergence(model)
	var voters []*node
	for _, index := range s.random.Perm(3) {
		voters = append(voters, s.nodes[model.membership.Voters[index].Node()-1])
	}
	if slices.ContainsFunc(voters, func(n *node) bool { return n.process == nil }) {
		return // A graceful stop has only just ended.
	}
	s.log("node %d dies", voters[0].id)
	voters[0].downUntil = forever
	voters[0].stop(false)
	if !voters[1].hasLostData { // A restart could uncover corruption.
		voters[1].stop(false)
	}
	hasCommitted := s.commitProbe(model, majorityTimeout)
	if hasCommitted {
		s.counts["commit by a bare majority"]++
		return
	}
	// A peer may have recorded a lineage that this node drew and then lost, or may only now meet its stale witness.
	if slices.ContainsFunc(voters[1:], func(n *node) bool {
		status, _ := n.findStatus(model.shard)
		return n.hasLostData && status.IsRecovering
	}) {
		s.counts["late recovery of a disk that lost data"]++
		return
	}
	s.fail("shard %d made no progress within %v after node %d died", model.shard, majorityTimeout, voters[0].id)
}

// checkNoWorkRemains requires of each node a moment without a write, a sync or a download. A leaked slot for one never ends.
func (s *simulation) checkNoWorkRemains() {
	for _, n := range s.nodes {
		isIdle := s.runUntil(healTimeout, func() bool { return n.process == nil || !n.process.host.HasWorkInFlight() })
		if !isIdle {
			s.fail("node %d still has work in flight %v after its shards have converged", n.id, healTimeout)
		}
	}
}

// commitProbe sends new writes until one is acknowledged.
func (s *simulation) commitProbe(model *shardModel, timeout time.Duration) bool {
	startIndex := topology.LogIndex(len(model.entries))
	return s.runUntil(timeout, func() bool {
		if model.visibleIndex > startIndex {
			return true
		}
		r := &request{lines: s.drawLines(0)[:1]}
		r.lines[0].slot = slotCount - 1
		r.lines[0].fields = r.lines[0].fields[:1]
		s.send(s.newBatch(true, []*shardModel{model}, r), pick(s, s.nodes...))
		return false
	})
}

func (s *simulation) awaitConvergence(model *shardModel) {
	isReached := s.runUntil(healTimeout, func() bool { return s.hasConverged(model) })
	if !isReached {
		s.fail("the replicas of shard %d did not converge within %v after the faults stopped", model.shard, healTimeout)
	}
}

func (s *simulation) hasConverged(model *shardModel) bool {
	for _, id := range model.membership.Voters {
		if status, _ := s.nodes[id.Node()-1].findStatus(model.shard); status.ID != id || status.AppliedIndex < topology.LogIndex(len(model.entries)) {
			return false
		}
	}
	for _, id := range model.membership.Voters {
		var readError error
		s.read(s.nodes[id.Node()-1].process, readPlan{model: model, isThorough: true}, func(err error) { readError = err })
		if readError != nil {
			s.log("node %d cannot be read yet: %v", id.Node(), readError)
			return false
		}
	}
	return true
}
