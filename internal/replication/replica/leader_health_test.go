package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestRepeatedSlowSyncsMoveLeadershipOnlyInALargeCluster(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		m := newHostMesh(t)
		h := m.nodes[leaderNode]
		for shard := topology.ShardID(meshNodeCount); isLarge && shard < 100; shard++ {
			h.options.Placement[shard] = []topology.NodeID{7, 8, 9}
		}
		for range slowSyncLimit {
			h.groups.find(remoteShard).core.ProposeSeal()
			h.Tick()
			h.Advance()
			h.StartSync()
			for range slowSyncTicks {
				h.Tick()
			}
			m.runTicks(1)
		}
		m.runTicks(2 * HeartbeatTicks)
		if isLeader := h.groups.find(remoteShard).isLeader(); isLeader == isLarge {
			t.Errorf("with isLarge %v, the slow node's leadership is %v, expected %v", isLarge, isLeader, !isLarge)
		}
	}
}
