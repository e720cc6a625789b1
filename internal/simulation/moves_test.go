package simulation

import (
	"slices"
	"testing"
	"time"
)

// startReplacing starts to move the replica on from to a node that holds none and is not in excluded.
func (s *scenario) startReplacing(from *node, excluded ...*node) *node {
	target := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool {
		return s.model.membership.FindOnNode(n.id) == 0 && !slices.Contains(excluded, n)
	})]
	s.move = &move{model: s.model, target: target, removed: s.model.membership.FindOnNode(from.id)}
	return target
}

func (s *scenario) awaitMove() {
	s.waitUntil("the move ends", func() bool { return s.move == nil })
}

// Only a is a current voter, so one disk of the group is lost. Nothing on the three disks shows the moves.
func TestFormerVotersOnOldDisksElectNoLeader(t *testing.T) {
	runScenarioOnNodes(t, 5, func(s *scenario) {
		founders := []*node{s.a, s.b, s.c}
		for _, n := range founders {
			n.copyDisk(nil)
		}
		s.schedule(moveInterval, s.stepMove)
		d := s.startReplacing(s.b)
		s.awaitMove()
		e := s.startReplacing(s.c, s.b)
		s.awaitMove()
		s.writeLines(3)
		s.setIsolated(d, true)
		s.setIsolated(e, true)
		for _, n := range founders {
			n.restoreDisk(n.copies[0], false)
			n.start()
		}
		s.runFor(10 * time.Second)
		for _, n := range founders {
			if status := s.findStatus(n); !status.IsRecovering {
				s.fail("replica %v recovered without a report from a current voter", status.ID)
			}
		}
	})
}

func TestRemovalWaitsForEveryRemainingVoter(t *testing.T) {
	runScenarioOnNodes(t, 4, func(s *scenario) {
		s.setIsolated(s.c, true)
		s.schedule(moveInterval, s.stepMove)
		s.startReplacing(s.b)
		s.runFor(10 * time.Second)
		if voters := s.model.membership.Voters; len(voters) != 4 {
			s.fail("the voters are %v while one has not synced the new replica, expected four", voters)
		}
		s.setIsolated(s.c, false)
		s.awaitMove()
	})
}
