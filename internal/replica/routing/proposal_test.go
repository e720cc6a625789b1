package routing

import (
	"testing"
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
