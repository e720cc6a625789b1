package replica

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// A slow leader gets no shard back until it has been fast for minSlowBackoffTicks, which doubles with each relapse.
	minSlowBackoffTicks = 5 * ticksPerSecond
	maxSlowBackoffTicks = 64 * minSlowBackoffTicks
	// relapseScore is the slow score that restarts the backoff. It is below slowScoreLimit, because a follower has less work than a leader.
	relapseScore = slowScoreLimit / 3
	// depositionRetryTicks separates the attempts in one shard, each of which can stop its writes for an election timeout.
	depositionRetryTicks = 5 * ticksPerSecond
)

// slowLeaders replaces the leaders that a majority of their voters finds slow. A follower may be slow without harm,
// but a slow leader delays every request.
//
// The followers treat such a leader as disconnected, and elect one of themselves. A transfer would take several round trips
// through the backlog of the slow node. To the protocol this is message loss, so safety does not depend on any verdict.
type slowLeaders struct {
	*groupSet
	latency *latencyMonitor
	history map[topology.NodeID]slowHistory
}

// slowHistory is what this node remembers of a peer that has been slow.
type slowHistory struct {
	// slowTick is the last tick at which the peer had relapseScore.
	slowTick uint64
	// backoffTicks was set at backoffStartTick, when the peer was last found slow as a leader.
	backoffTicks, backoffStartTick uint64
	// isEpisodeCounted means that the peer has not been fast since then.
	isEpisodeCounted bool
}

// deposition makes a follower ignore the leader of one term until expiry.
type deposition struct {
	leader            topology.ReplicaID
	term              topology.Term
	expiry, retryTick uint64
}

func (d *deposition) ignores(message *consensus.Message, now uint64) bool {
	return now < d.expiry && message.From == d.leader && message.Term == d.term
}

// isFitToLead reports whether node has been fast for long enough to get leadership.
func (s *slowLeaders) isFitToLead(node topology.NodeID) bool {
	history, wasSlow := s.history[node]
	return !wasSlow || s.now >= history.slowTick+max(settleTicks, history.backoffTicks)
}

func (s *slowLeaders) tick() {
	isAnyLate := false
	for _, p := range s.latency.peers {
		s.updateHistory(p)
		isAnyLate = isAnyLate || s.latency.mayBeLate(p.node)
	}
	if !isAnyLate || !s.latency.canSucceedLeaders() {
		return
	}
	for _, g := range s.sortedGroups {
		leader := g.core.Leader().Node()
		if g.isLeader() || !s.latency.mayBeLate(leader) {
			continue
		}
		// The followers of a shard may exchange no other frames, and need each other's latencies and verdicts.
		for _, voter := range g.core.Membership().Voters {
			if voter.Node() != s.options.Node {
				s.latency.probe(voter.Node())
			}
		}
		if !s.latency.findsSlow(s.options.Node, leader) {
			continue
		}
		s.startBackoff(leader)
		if s.now >= g.deposition.retryTick && s.hasMajorityAgainst(g, leader) {
			s.deposeLeader(g)
		}
	}
}

func (s *slowLeaders) updateHistory(p *peerLatency) {
	history, wasSlow := s.history[p.node]
	switch {
	case p.slowScore >= relapseScore:
		history.slowTick = s.now
	case !wasSlow:
		return
	case p.slowScore == 0:
		history.isEpisodeCounted = false
		if s.now >= history.backoffStartTick+2*maxSlowBackoffTicks {
			history.backoffTicks = 0
		}
	}
	s.history[p.node] = history
}

// hasMajorityAgainst reports whether enough voters to elect a successor, this one included, find leader slow. A node in its backoff
// does not count, so a shard that overloads whichever node leads it moves less and less often.
func (s *slowLeaders) hasMajorityAgainst(g *group, leader topology.NodeID) bool {
	membership := g.core.Membership()
	if !membership.IsVoter(g.core.ID()) || g.core.IsRecovering() {
		return false
	}
	isAgainst := func(voter topology.ReplicaID) bool {
		node := voter.Node()
		return s.latency.findsSlow(node, leader) && (s.history[node].backoffTicks == 0 || s.isFitToLead(node))
	}
	return membership.HasQuorum(isAgainst)
}

// startBackoff follows this node's own verdict on a leader. The election may be over before the verdicts of the others arrive.
func (s *slowLeaders) startBackoff(node topology.NodeID) {
	history := s.history[node]
	if history.isEpisodeCounted {
		return
	}
	history.isEpisodeCounted, history.backoffStartTick = true, s.now
	history.backoffTicks = min(max(2*history.backoffTicks, minSlowBackoffTicks), maxSlowBackoffTicks)
	s.history[node] = history
	s.options.Logger.Warn("a leader answers much more slowly than the other nodes; it loses its shards if they agree",
		"slow_node", node, "backoff", TickInterval*time.Duration(history.backoffTicks))
}

func (s *slowLeaders) deposeLeader(g *group) {
	s.counters.Depositions++
	g.deposition = deposition{leader: g.core.Leader(), term: g.core.Term(), expiry: s.now + ElectionTicks, retryTick: s.now + depositionRetryTicks}
	g.suspectLeader(g.core.Leader().Node())
	s.queueAdvance(g)
}
