package replica

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestShardIsStalledUntilItAnswers(t *testing.T) {
	m := newHostMesh(t)
	origin := m.nodes[originNode]
	m.heldFrames[meshLink{originNode, leaderNode}] = nil
	write := m.startWrite(0, remoteShard)
	m.runTicks(ElectionTicks)
	if stalls := origin.LoadStalls(); len(stalls.Shards) > 0 {
		t.Fatalf("stalls = %+v within an election timeout, expected none", stalls)
	}
	m.runTicks(ElectionTicks)
	if stalls := origin.LoadStalls(); !slices.Equal(stalls.Shards, []topology.ShardID{remoteShard}) || stalls.PendingBytes != int64(len(write.Parts[1].Command)) {
		t.Fatalf("stalls = %+v, expected shard %d with one command", stalls, remoteShard)
	}
	origin.CancelWrite(write)
	m.runTicks(1)
	if stalls := origin.LoadStalls(); !stalls.Includes(remoteShard) || stalls.PendingBytes != 0 {
		t.Fatalf("stalls = %+v after a timeout, expected shard %d without a command", stalls, remoteShard)
	}
	m.releaseFrames()
	m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
	if stalls := origin.LoadStalls(); len(stalls.Shards) > 0 {
		t.Fatalf("stalls = %+v after a commit, expected none", stalls)
	}
}
