package routing

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

func TestLiveLeaderIsSuspectedLaterThanASilentOne(t *testing.T) {
	for isLive, expected := range map[bool]uint64{false: suspectTicks, true: liveSuspectTicks} {
		r := NewRouter(Options{})
		p := &proposal{write: &Write{}, route: &route{}, node: 2, isInFlight: true}
		for ; !r.suspectsLeader(p) && r.now <= expected; r.now++ {
			if isLive {
				r.RecordIncarnation(p.node, 1)
			}
		}
		if r.now != expected {
			t.Errorf("live = %v: the leader is suspected at tick %d, expected %d", isLive, r.now, expected)
		}
	}
}

// Two forced recoveries can reach one epoch. An index that is committed after the first says nothing about the second.
func TestResendSearchesTheWholeLogOfAnotherHistory(t *testing.T) {
	const commit = 40
	firstTerm := consensus.NewEpochTerm(1, 1000)
	for resendTerm, expected := range map[topology.Term]topology.LogIndex{
		firstTerm + 1:                   commit,
		consensus.NewEpochTerm(1, 9000): 0,
		consensus.NewEpochTerm(2, 1000): 0,
	} {
		r := NewRouter(Options{
			Outbox:           frame.NewOutbox(frame.OutboxOptions{Node: 1}),
			FindLocalReplica: func(topology.ShardID) (frame.Route, bool) { return frame.Route{}, false },
		})
		p := &proposal{write: &Write{}, part: &Part{}, route: r.findRoute(0)}
		r.UpdateRoute(0, frame.Route{Leader: 2, Term: firstTerm, Commit: commit}, true)
		r.sendAttempt(p)
		r.UpdateRoute(0, frame.Route{Leader: 3, Term: resendTerm}, true)
		r.sendAttempt(p)
		if p.searchAfter != expected || p.route.Commit != expected {
			t.Errorf("term %#x: searchAfter = %d and the route's commit index = %d, expected %d", resendTerm, p.searchAfter, p.route.Commit, expected)
		}
	}
}
