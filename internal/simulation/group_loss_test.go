package simulation

import (
	"flag"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
)

var groupLossSeedCount = flag.Uint64("group-loss-seeds", 350, "number of seeds in which a group loses all of its disks")

const groupLossCount = 3

// shardCopy is a copy of one voter's disk, with the model at that time.
type shardCopy struct {
	node       *node
	disk       diskCopy
	entries    []committedEntry
	membership consensus.Membership
}

// TestLaterWritesSurviveTheLossOfAGroup loses every disk of a shard three times, among the usual faults, and forces a recovery each time.
// The senders keep their cached IDs, as a running client does. The model requires each acknowledged write under its own series.
func TestLaterWritesSurviveTheLossOfAGroup(t *testing.T) {
	if *traceSeed != 0 {
		if _, err := runGroupLosses(*traceSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	t.Parallel()
	total := Counts{}
	for seed := *firstSeed; seed < *firstSeed+*groupLossSeedCount; seed++ {
		counts, err := runGroupLosses(seed, nil)
		if err != nil {
			t.Fatalf("seed %d %v", seed, err)
		}
		total.Add(counts)
	}
	for _, name := range []string{"group emptied", "replica created for a forced recovery", "group rolled back", "epoch repeated", "stale epoch refused", "IDs of a lost history refused"} {
		if total[name] == 0 {
			t.Errorf("no seed reached %q; reached %v", name, slices.Sorted(maps.Keys(total)))
		}
	}
}

func runGroupLosses(seed uint64, trace io.Writer) (Counts, error) {
	s := newSimulation(seed, trace)
	return s.counts, s.catchViolation(func() {
		s.drawSettings()
		s.settings.shardCount = 1
		s.settings.hasCorruption = false
		s.settings.keepsCaches = true
		s.startCluster()
		s.repeat(s.settings.writeInterval, s.startWrite)
		s.repeat(200*time.Millisecond, s.startRead)
		s.repeat(3*s.settings.faultInterval, s.injectFault)
		s.schedule(moveInterval, s.stepMove)
		var copied *shardCopy
		for range groupLossCount {
			s.runFor(2 * time.Second)
			if copied == nil {
				copied = s.copyVoter()
			}
			s.runFor(s.delay(2 * time.Second))
			if copied != nil && s.chance(0.5) {
				s.rollGroupBack(copied)
			} else {
				s.emptyGroup()
			}
			s.requireWithin("the forced recovery is durable", func() bool { return s.forced.isDone })
		}
		s.runFor(2 * time.Second)
		s.heal()
		s.checkProgress()
	})
}

func (s *simulation) requireWithin(description string, isDone func() bool) {
	if isReached := s.runUntil(10*healTimeout, isDone); !isReached {
		s.fail("timeout waiting until %s", description)
	}
}

// copyVoter returns nil unless the voter that it draws can be read, and so shows a prefix of the log.
func (s *simulation) copyVoter() *shardCopy {
	model := s.shards[0]
	id := pick(s, model.membership.Voters...)
	n := s.nodes[id.Node()-1]
	canServe := n.canServeRead(model)
	if status, _ := n.findStatus(0); !canServe || status.ID != id || len(status.Membership.Voters) < 3 {
		return nil
	}
	return &shardCopy{n, n.copyDisk(nil), slices.Clone(model.entries), model.membership}
}

// loseAllDisks suspends moves and further losses until the next forced recovery.
func (s *simulation) loseAllDisks() {
	s.forced = &forcedRecovery{}
	s.move = nil
	for _, n := range s.nodes {
		n.wipeDisk()
		if s.chance(0.7) {
			n.witness = &wal.MemoryWitness{}
		}
	}
	s.shards[0].truncate(0)
}

// emptyGroup requires that the emptied voters wait, and then forces the recovery of one.
func (s *simulation) emptyGroup() {
	s.record("group emptied")
	model := s.shards[0]
	survivor := s.nodes[pick(s, model.membership.Voters...).Node()-1]
	s.loseAllDisks()
	s.runFor(6 * time.Second)
	if len(model.entries) > 0 {
		s.fail("the emptied group has committed %d entries without a forced recovery", len(model.entries))
	}
	s.recoverLostGroup(survivor)
}

// rollGroupBack forces a recovery from copied, which earlier recoveries may have used too.
func (s *simulation) rollGroupBack(copied *shardCopy) {
	s.record("group rolled back")
	model := s.shards[0]
	s.loseAllDisks()
	copied.node.restoreDisk(copied.disk, false)
	copied.node.witness = &wal.MemoryWitness{}
	model.entries = slices.Clone(copied.entries)
	model.membership = copied.membership
	for index, entry := range model.entries {
		if entry.request != nil {
			entry.request.appliedIndex = topology.LogIndex(index + 1)
		}
	}
	s.recoverLostGroup(copied.node)
}

// recoverLostGroup often repeats the latest epoch, as a cluster does whose map has rolled back too.
func (s *simulation) recoverLostGroup(survivor *node) {
	model := s.shards[0]
	epoch := consensus.EpochOf(model.lastLeaderTerm) + uint32(s.random.IntN(2))
	if epoch > 0 && epoch == consensus.EpochOf(model.lastLeaderTerm) {
		s.record("epoch repeated")
	}
	model.membership.Position = consensus.Position{} // The placement is of an earlier epoch.
	s.recoveryTerm = consensus.NewEpochTerm(max(epoch, 1), uint64(s.now/time.Millisecond))
	for _, id := range s.view.placement[0] {
		if id != survivor.id {
			s.updatePlacement(0, nil, id)
		}
	}
	s.updatePlacement(0, func([]topology.NodeID) []topology.NodeID { return []topology.NodeID{survivor.id} }, 0)
	s.requireWithin("the survivor accepts the forced recovery", func() bool { return s.forceRecovery(survivor) })
}
