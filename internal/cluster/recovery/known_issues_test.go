package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// One node is lost, and the disk of another is full. That disk could recover with all its data, so the plan does not give it up.
func TestKnownIssueForcedRecoveryOmitsAShardBesideARunningNodeWithAFullDisk(t *testing.T) {
	checkListed := func(diskFailure string) error {
		if plan := planForcedRecovery(observeFailedDisk(2, 0, diskFailure)); !slices.ContainsFunc(plan, isShardKeptOnFirstNode) {
			return fmt.Errorf("with diskFailure = %q the plan is %+v, expected shard 0 on n1", diskFailure, plan)
		}
		return nil
	}
	if err := checkListed("input/output error"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkListed("no space left on device"))
}
