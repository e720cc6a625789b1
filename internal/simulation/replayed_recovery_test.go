package simulation

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// writeFinalRollupsAfterForcedRecovery leaves three voters with a segment that precedes a lossless forced recovery of a,
// and relies on a final rollup file that follows it.
func (s *scenario) writeFinalRollupsAfterForcedRecovery() {
	writeReading := func(turbine int) {
		fields := []row.NamedField{{Name: "f0", Value: row.IntValue(int64(turbine))}}
		s.commit(s.newBatch(true, s.shards, &request{lines: []line{{turbine: turbine, fields: fields}}}))
	}
	s.settings.unmergedSegments = 100
	s.settings.sealBytes = 64 << 10
	s.a.stop(false)
	s.a.start()
	s.waitUntil("a leads again", func() bool { return s.findLeader(0) == s.a })
	for range 200 { // More than the log's tail retains.
		writeReading(5)
	}
	s.flush(s.a)
	for _, n := range []*node{s.b, s.c} {
		n.wipeDisk()
		n.isAbandoned = true
		n.downUntil = forever
		s.updatePlacement(0, nil, n.id)
	}
	s.waitUntil("a accepts the forced recovery", func() bool { return s.forceRecovery(s.a) })
	s.schedule(moveInterval, s.stepMove)
	s.waitUntil("the forced recovery is durable", func() bool { return s.forced.isDone })
	s.b.start()
	s.c.start()
	s.waitUntil("the shard has three voters", func() bool { return len(s.model.membership.Voters) == 3 && s.move == nil })
	writeReading(6)
	s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: day}}))
	s.runFor(10 * time.Second) // All write the final file, and rewrite their segments.
}

// a survives a lossless forced recovery, and later gets an empty disk. It receives the first segment with the final
// rollups of a later series, and then the entry of that recovery.
func TestReplayedForcedRecoveryKeepsReceivedRollups(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.writeFinalRollupsAfterForcedRecovery()
		s.a.wipeDisk()
		s.runFor(3 * time.Second)
		s.a.start()
		s.runFor(10 * time.Second)
		s.checkReads(s.a)
	})
}

// c restarts in mid catch-up, with an applied log of the earlier epoch. Its peers could be lost during a second download.
func TestRestartInCatchUpKeepsRollupsOfTheCurrentEpoch(t *testing.T) {
	for _, isPowerLoss := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.writeFinalRollupsAfterForcedRecovery()
			s.c.wipeDisk()
			s.c.start()
			s.waitUntil("c has installed final rollups", func() bool { return s.c.process.shared.Counters().RollupInstalls > 0 })
			segmentCount := s.c.process.host.Counters().Installs
			s.waitUntil("c has installed the segment that needs them", func() bool { return s.c.process.host.Counters().Installs > segmentCount })
			s.c.stop(isPowerLoss)
			s.c.start()
			s.runFor(10 * time.Second)
			s.checkReads(s.c)
			if installCount := s.c.process.shared.Counters().RollupInstalls; installCount != 0 {
				t.Errorf("isPowerLoss=%t: c installed %d final rollup files after its restart, expected 0", isPowerLoss, installCount)
			}
		})
	}
}

// restartSurvivorOnACopy lets c survive a forced recovery in mid catch-up, and later return on a copy of its disk from just before that,
// or with hasNewEpoch from just after its commit. The copy has a final rollup file with a lost series, whose ID a new series has taken.
func (s *scenario) restartSurvivorOnACopy(hasNewEpoch bool) {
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
	s.runFor(10 * time.Second)
	s.setIsolated(s.c, false)
	installCount := s.c.process.host.Counters().Installs
	s.waitUntil("c has installed a segment", func() bool { return s.c.process.host.Counters().Installs > installCount })
	for _, n := range []*node{s.a, s.b} {
		n.wipeDisk()
		n.isAbandoned = true
		n.downUntil = forever
		s.updatePlacement(0, nil, n.id)
	}
	s.runFor(100 * time.Millisecond)
	disk := s.c.copyDisk(nil)
	s.waitUntil("c accepts the forced recovery", func() bool { return s.forceRecovery(s.c) })
	if hasNewEpoch {
		s.waitUntil("the forced recovery has committed", func() bool {
			status, _ := s.c.findStatus(0)
			return status.CommitIndex >= status.Membership.Position.Index && status.AppliedIndex+1 == status.Membership.Position.Index
		})
		var isSynced replica.Condition
		s.c.withProcess(func(host *replica.Host) { isSynced = host.AwaitSync() })
		s.waitUntil("the commit index is durable", func() bool {
			isDone, _ := isSynced()
			return isDone
		})
		disk = s.c.copyDisk(nil)
	}
	s.waitUntil("c leads", func() bool { return s.findLeader(0) == s.c })
	expireFirstDay()
	for _, turbine := range []int{7, 4, 3, 2} {
		writeReading(turbine, slotsPerDay)
	}
	s.schedule(moveInterval, s.stepMove)
	s.waitUntil("the forced recovery is durable", func() bool { return s.forced.isDone })
	s.a.start()
	s.b.start()
	s.waitUntil("the shard has three voters", func() bool { return len(s.model.membership.Voters) == 3 && s.move == nil })

	s.c.restoreDisk(disk, false)
	s.runFor(3 * time.Second)
	s.c.start()
	s.runFor(10 * time.Second)
}

func TestDiskFromDuringAForcedRecoveryDropsRollupsOfLostEntries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restartSurvivorOnACopy(true)
		s.checkReads(s.c)
	})
}

func TestDiskFromBeforeAForcedRecoveryStopsUntilItIsEmptied(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restartSurvivorOnACopy(false)
		if status, _ := s.c.findStatus(0); !status.HasDiverged || s.c.canServeRead(s.model) {
			t.Fatalf("c has diverged: %t, serves reads: %t; expected true and false", status.HasDiverged, s.c.canServeRead(s.model))
		}
		s.c.wipeDisk()
		s.runFor(3 * time.Second)
		s.c.start()
		s.runFor(10 * time.Second)
		s.checkReads(s.c)
	})
}
