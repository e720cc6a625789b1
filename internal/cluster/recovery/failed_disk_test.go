package recovery

import (
	"errors"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// n3 is lost, and n2 runs on a failed disk, so the shard cannot commit.
func TestKnownIssueForcedRecoveryOmitsAShardBesideARunningNodeWithAFailedDisk(t *testing.T) {
	isPlanned := func(observed *observation.Snapshot) bool {
		return slices.ContainsFunc(planForcedRecovery(observed), func(recovery ForcedRecovery) bool { return recovery.Shard == "0" && recovery.Node == "n1" })
	}
	intact := observation.ReplicaReport{LastTerm: 1, LastIndex: 9}
	if !isPlanned(placementtest.ObserveFounders(intact)) {
		t.Fatal("no recovery is planned although n2 is stopped")
	}
	observed := placementtest.ObserveFounders(intact, intact)
	observed.Reports[2].DiskFailure = "input/output error"
	var result error
	if !isPlanned(observed) {
		result = errors.New("no recovery of shard 0 from n1 is planned while n2 runs")
	}
	knownissue.ExpectFailure(t, result)
}
