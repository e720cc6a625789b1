package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// groupSet is what all jobs of a Host share: the replicas, the logical clock and the means of output.
type groupSet struct {
	options HostOptions
	env     Environment
	config  consensus.Config
	now     uint64
	// ctx ends when the Host closes, and with it merges and downloads.
	ctx        context.Context
	isStopping bool
	counters   Counters

	groups shardTable[group]
	// sortedGroups ascends by shard, so that iteration is deterministic.
	sortedGroups []*group
	// advanceQueue holds the groups that may have work for Host.Advance.
	advanceQueue []*group

	contacts map[topology.NodeID]peerContact

	outbox *frame.Outbox
	// unsentBytes and unsyncedBytes estimate the commands that wait for SendFrames and StartSync.
	unsentBytes, unsyncedBytes int
	disk                       diskAccount
}

// queueAdvance queues g after an input that may have changed it.
func (s *groupSet) queueAdvance(g *group) {
	if !g.isQueuedForAdvance {
		g.isQueuedForAdvance = true
		s.advanceQueue = append(s.advanceQueue, g)
	}
}

func (s *groupSet) addGroup(g *group) {
	s.groups.set(g.shard, g)
	index, _ := slices.BinarySearchFunc(s.sortedGroups, g.shard, func(other *group, shard topology.ShardID) int {
		return cmp.Compare(other.shard, shard)
	})
	s.sortedGroups = slices.Insert(s.sortedGroups, index, g)
	s.queueAdvance(g)
}

// runGroupJob runs work in the background and keeps g's store open until done has run.
func (s *groupSet) runGroupJob(g *group, work, done func()) {
	g.jobCount++
	s.env.Run(work, func() {
		g.jobCount--
		done()
		s.queueAdvance(g)
	})
}

// findNextGroup returns the first group after *cursor, cyclically, that satisfies isEligible.
func (s *groupSet) findNextGroup(cursor *int, isEligible func(*group) bool) *group {
	for range s.sortedGroups {
		*cursor = (*cursor + 1) % len(s.sortedGroups)
		if g := s.sortedGroups[*cursor]; s.now >= g.retryTick && isEligible(g) {
			return g
		}
	}
	return nil
}

func (s *groupSet) withGroup(shard topology.ShardID, action func(*group) error) error {
	g := s.groups.find(shard)
	if g == nil {
		return ErrNoReplica
	}
	s.queueAdvance(g)
	return action(g)
}

func (s *groupSet) answer(g *group, p *proposal, outcome Outcome, detail []byte) {
	if isFinalRefusal(outcome) {
		s.confirmRefusal(g, p, outcome, detail)
		return
	}
	s.outbox.AddResult(p.origin, g.shard, &frame.Result{Attempt: p.Attempt, Outcome: outcome, Route: g.route(), Detail: detail})
}

func (s *groupSet) groupDirectory(shard topology.ShardID, id topology.ReplicaID) string {
	return LocateDirectory(s.options.Directory, shard, id)
}
