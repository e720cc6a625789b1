package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The follower's notice of its backlog prevents the handover, although the third replica is healthy.
// TestLeaderWithStalledFlushesHandsOverUntilTheyResume has one slow node.
func TestKnownIssueTwoNodesWithStalledFlushesKeepTheirShard(t *testing.T) {
	m := newHostMesh(t)
	m.fillMemtables(leaderNode, followerNode)
	var result error
	if status, _ := m.nodes[thirdNode].FindStatus(remoteShard); !status.IsLeader {
		result = fmt.Errorf("node %d is a follower, expected the only node whose flushes work to lead", thirdNode)
	}
	knownissue.ExpectFailure(t, result)
}

// A node counts as isolated only while it reaches no shard. TestIsolatedNodeRefusesWritesQuickly has that case.
func TestKnownIssuePartlyIsolatedNodeHoldsWrites(t *testing.T) {
	m := newHostMesh(t)
	m.disconnectOrigin(leaderNode, followerNode, thirdNode)
	var result error
	for range 3 { // Only the last write counts, so that the node may learn from the timeouts of the others.
		write := m.startWrite(remoteShard)
		m.runTicks(int(ticksPerSecond))
		result = nil
		if m.nodes[originNode].router.WriteCount() > 0 {
			result = fmt.Errorf("the write for shard %d has no outcome after 1 s, expected Rejected", remoteShard)
			m.runTicks(3 * int(ticksPerSecond))
			m.nodes[originNode].CancelWrite(write)
		}
	}
	knownissue.ExpectFailure(t, result)
}

// A floor takes effect on disk only after its flush. A deletion does not wait: TestDeletionFreesADiskOnWhichItsOwnFlushDoesNotFit.
func TestKnownIssueFloorFreesNothingWhileAFlushDoesNotFit(t *testing.T) {
	m := newBurstMesh(t)
	m.requireCommandOutcome(store.EncodeRetention(segment.Day, segment.Day), Committed)
	m.runSeconds(15)
	var result error
	if err := m.nodes[leaderNode].DiskStatus().WriteFailure; err != nil {
		result = errors.Join(errors.New("all readings have expired, expected no write failure"), err)
	}
	knownissue.ExpectFailure(t, result)
}
