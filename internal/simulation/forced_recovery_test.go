package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// c is gone, and b has rebooted, so only its recovering replica has an intact copy of the files that a has damaged.
func TestDamagedSurvivorIsRepairedFromARecoveringPeer(t *testing.T) {
	for _, suffix := range []string{".segment", ".rollup"} {
		t.Run(suffix, func(t *testing.T) { runScenario(t, func(s *scenario) { s.requireRepairFromPollingPeer(suffix) }) })
	}
}

func (s *scenario) verifyFiles(n *node) {
	isVerified, _ := n.process.host.VerifyFiles(0)
	s.waitUntil("the files are checked", func() bool { isDone, _ := isVerified(); return isDone })
}

func (s *scenario) requireRepairFromPollingPeer(suffix string) {
	s.writeLines(40)
	if suffix == ".rollup" { // Only a file whose readings have expired cannot be rebuilt.
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: 8 * day}}))
		s.runFor(5 * time.Second)
	}
	s.awaitConvergence(s.model)
	s.flush(s.a)
	s.flush(s.b)
	s.verifyFiles(s.a) // This check precedes the damage, so it must not count.
	s.setIsolated(s.c, true)
	s.b.stop(true)
	s.b.start()
	s.a.hasLostData = true
	for _, file := range s.a.disk.ListFiles("/data/shards") {
		if strings.HasSuffix(file.Path, suffix) {
			if err := s.a.disk.FlipBits(file.Path, file.Size/3, 1); err != nil {
				s.fail("cannot damage %s: %v", file.Path, err)
			}
		}
	}
	s.verifyFiles(s.a)
	if !s.findStatus(s.a).IsDamaged {
		s.fail("a has not found the damage")
	}
	s.runFor(2 * time.Second)
	if !s.findStatus(s.a).IsDamaged || !s.findStatus(s.b).IsPolling {
		s.fail("expected a to stay damaged while b polls")
	}
	isRepaired, _ := s.a.process.host.RepairFromRecoveringPeers(0)
	s.waitUntil("a is repaired", func() bool { isDone, _ := isRepaired(); return isDone })
	s.checkReads(s.a)
}

// The survivor of a forced recovery returns after a later one has given it up.
func TestSoleLeaderOfAnEarlierEpochCanBeDropped(t *testing.T) {
	runScenario(t, func(s *scenario) {
		disk := s.a.copyDisk(nil)
		for _, n := range s.nodes {
			s.setIsolated(n, true)
		}
		s.a.isAbandoned = true
		term := s.model.lastLeaderTerm
		s.a.withProcess(func(host *replica.Host) { _ = host.ForceRecovery(0) })
		s.waitUntil("a leads epoch 1", func() bool { return s.model.lastLeaderTerm > term })
		for epoch, expected := range []bool{true, true, false} {
			s.a.process.host.DropEarlierEpoch(0, s.findStatus(s.a).ID, uint32(epoch))
			if _, actual := s.a.findStatus(0); actual != expected {
				s.fail("with epoch %d in the map, a has its replica of epoch 1: %t, expected %t", epoch, actual, expected)
			}
		}
		s.a.restoreDisk(disk, false)
		s.a.isAbandoned = false
	})
}
