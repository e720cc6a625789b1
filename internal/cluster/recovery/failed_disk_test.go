package recovery

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// observeFailedDisk returns runningCount of three nodes. The disk of n2 has diskFailure, and the replica at leaderIndex leads unless that is -1.
func observeFailedDisk(runningCount, leaderIndex int, diskFailure string) *observation.Snapshot {
	replicas := slices.Repeat([]observation.ReplicaReport{{Term: 2, LastTerm: 2, LastIndex: 9}}, runningCount)
	if leaderIndex >= 0 {
		replicas[leaderIndex].IsLeader = true
	}
	observed := placementtest.ObserveFounders(replicas...)
	observed.Reports[2].DiskFailure = diskFailure
	return observed
}

func isShardKeptOnFirstNode(recovery ForcedRecovery) bool {
	return recovery.Shard == "0" && recovery.Node == "n1"
}

func TestForcedRecoveryListsAShardBesideARunningNodeWithADiskError(t *testing.T) {
	for _, test := range []struct {
		runningCount int
		diskFailure  string
		expected     bool
	}{
		{2, "sync wal: input/output error", true},
		{2, "open wal: read-only file system", true},
		{2, "no space left on device", false},
		{2, "", false},
		{3, "input/output error", false},
	} {
		for leaderIndex := -1; leaderIndex < 2; leaderIndex++ {
			plan := planForcedRecovery(observeFailedDisk(test.runningCount, leaderIndex, test.diskFailure))
			if actual := slices.ContainsFunc(plan, isShardKeptOnFirstNode); actual != test.expected {
				t.Errorf("%+v, leaderIndex = %d: the plan is %+v", test, leaderIndex, plan)
			}
		}
	}
}

// A leader appends the writes of its clients, although it cannot commit them.
func TestListingStaysValidWhileABlockedLeaderAppends(t *testing.T) {
	observed := observeFailedDisk(2, 0, "input/output error")
	listing := planForcedRecovery(observed)
	observed.FindReplica(0, 1).LastIndex += 3
	later := buildRecoveryResult(observed)
	if err := later.checkPlan(listing); err != nil {
		t.Errorf("error = %v with a longer log, expected nil", err)
	}
	observed.FindReplica(0, 1).LastIndex -= 3
	if buildRecoveryResult(observed).checkPlan(later.Shards) == nil {
		t.Error("a shorter log than the listed one was accepted")
	}
}

// The other two founders are not recovering, but their first election needs the third.
func TestForcedRecoveryListsAGroupThatAwaitsAFounder(t *testing.T) {
	for restoredTerm := range topology.Term(2) {
		for lastTerm, expected := range map[topology.Term]bool{restoredTerm: true, restoredTerm + 1: false} {
			founder := observation.ReplicaReport{Term: lastTerm, LastTerm: lastTerm, LastIndex: 9 * topology.LogIndex(lastTerm)}
			observed := placementtest.ObserveFounders(founder, founder)
			observed.Map.RestoredTerm, observed.Map.FormatVersion = restoredTerm, topology.Format7
			if plan := planForcedRecovery(observed); slices.ContainsFunc(plan, isShardKeptOnFirstNode) != expected {
				t.Errorf("restoredTerm = %d, lastTerm = %d: the plan is %+v, expected shard 0 in it: %t", restoredTerm, lastTerm, plan, expected)
			}
		}
	}
}
