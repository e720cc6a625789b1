package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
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
func TestFormerVotersOnOldDisksElectNoLeader(t *testing.T) { requireFormerVotersToWait(t, true) }

func TestFormerVotersBehindTheirWitnessesElectNoLeader(t *testing.T) {
	requireFormerVotersToWait(t, false)
}

func requireFormerVotersToWait(t *testing.T, isRebooted bool) {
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
			n.stop(isRebooted)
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

// The old and the new replica share a zone, which fails once the promotion has committed.
func TestMoveSurvivesTheLossOfItsZone(t *testing.T) {
	for _, isLeaderMoved := range []bool{false, true} {
		runScenarioOnNodes(t, 4, func(s *scenario) {
			source := s.c
			if isLeaderMoved {
				source = s.a
			}
			s.schedule(moveInterval, s.stepMove)
			target := s.startReplacing(source)
			s.waitUntil("the group has four voters", func() bool { return len(s.model.membership.Voters) == 4 })
			s.setIsolated(source, true)
			s.setIsolated(target, true)
			if !s.commitProbe(s.model, majorityTimeout) {
				s.fail("the voters %v commit nothing without the nodes %d and %d", s.model.membership.Voters, source.id, target.id)
			}
			s.setIsolated(source, false)
			s.setIsolated(target, false)
			s.awaitMove()
		})
	}
}

// c installs a segment from which a later deletion has been purged, and then becomes the only voter without that deletion.
func TestForcedRecoveryInMidCatchUpServesLeaderReads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deleteTurbine := func() { s.commit(s.newBatch(false, s.shards, &request{deletion: &deletion{0, 0, dayCount}})) }
		readError := func(isLinearizable bool) error {
			var err error
			isDone := false
			s.read(s.c.process, readPlan{model: s.model, isLinearizable: isLinearizable, isThorough: true}, func(result error) {
				err = result
				isDone = true
			})
			s.waitUntil("the read ends", func() bool { return isDone })
			return err
		}
		s.settings.unmergedSegments = 1 // The deletion keeps its own segment.
		s.a.stop(false)
		s.a.start()
		s.waitUntil("a leads again", func() bool { return s.findLeader(0) == s.a })
		s.setIsolated(s.c, true)
		s.writeLines(100)
		s.flush(s.a)
		for range 5 { // A forced recovery and a second deletion take fewer entries.
			s.commit(s.newReading(0))
		}
		deleteTurbine()
		s.flush(s.a)
		s.runFor(time.Second)
		s.setIsolated(s.c, false)
		s.waitUntil("c has a purged segment", func() bool { return errors.Is(readError(false), replica.ErrRecovering) })
		for _, n := range []*node{s.a, s.b} {
			n.wipeDisk()
			n.isAbandoned = true
			n.downUntil = forever
			s.updatePlacement(0, nil, n.id)
		}
		s.waitUntil("the install has ended", func() bool { return s.forceRecovery(s.c) })
		s.waitUntil("c leads", func() bool { return s.findLeader(0) == s.c })
		deleteTurbine() // The model cannot follow a deletion outside the log.
		if err := readError(true); err != nil {
			s.fail("the leader cannot be read: %v", err)
		}
		s.schedule(moveInterval, s.stepMove)
	})
}

// c receives a final rollup file with series of segments that it never gets, and a new series then takes one of their IDs.
func TestForcedRecoveryTruncatesReceivedRollups(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writeReading := func(turbine, slot int) {
			fields := []row.NamedField{{Name: "f0", Value: row.IntValue(int64(turbine))}}
			s.commit(s.newBatch(true, s.shards, &request{lines: []line{{turbine: turbine, slot: slot, fields: fields}}}))
		}
		expireFirstDay := func() { s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: day}})) }
		s.settings.unmergedSegments = 100
		s.a.stop(false)
		s.a.start()
		s.waitUntil("a leads again", func() bool { return s.findLeader(0) == s.a })
		s.flush(s.a)
		s.runFor(time.Second)
		s.setIsolated(s.c, true)
		writeReading(5, 0)
		s.flush(s.a)
		s.writeLines(30)
		writeReading(6, 0)
		expireFirstDay()
		s.flush(s.a)
		s.runFor(10 * time.Second) // a writes the final file, and rewrites its segments.
		s.setIsolated(s.c, false)
		installCount := s.c.process.host.Counters().Installs
		s.waitUntil("c has installed a segment", func() bool { return s.c.process.host.Counters().Installs > installCount })
		lostIndex := len(s.model.entries)
		for _, n := range []*node{s.a, s.b} {
			n.wipeDisk()
			n.isAbandoned = true
			n.downUntil = forever
			s.updatePlacement(0, nil, n.id)
		}
		s.waitUntil("the install has ended", func() bool { return s.forceRecovery(s.c) })
		if len(s.model.entries) >= lostIndex-2 {
			s.fail("c has %d of %d entries, expected fewer than %d", len(s.model.entries), lostIndex, lostIndex-2)
		}
		s.waitUntil("c leads", func() bool { return s.findLeader(0) == s.c })
		expireFirstDay()
		for _, turbine := range []int{7, 4, 3, 2} { // One of them gets the ID of turbine 6.
			writeReading(turbine, slotsPerDay)
		}
		s.checkReads(s.c)
		s.schedule(moveInterval, s.stepMove)
	})
}
