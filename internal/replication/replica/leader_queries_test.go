package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// silentEnvironment counts the frames for each node, and delivers none.
type silentEnvironment struct {
	pairEnvironment
	frameCounts map[topology.NodeID]int
}

func (env silentEnvironment) Send(node topology.NodeID, _ []byte) bool {
	env.frameCounts[node]++
	return true
}

func TestLeaderQueriesStayWithinBudgetAndReachEveryReplica(t *testing.T) {
	const shardCount, tickCount = 200, 200
	const burstFrames, framesPerTick = 48, 6
	options := newHostOptions(1, memfs.New())
	options.Placement = map[topology.ShardID][]topology.NodeID{}
	options.FoundingReplicas = nil
	write := &Write{Done: func() {}}
	for shard := range topology.ShardID(shardCount) {
		first := topology.NodeID(2 + 3*shard)
		options.Placement[shard] = []topology.NodeID{first, first + 1, first + 2}
		write.Parts = append(write.Parts, Part{Shard: shard, Command: []byte{0}})
	}
	env := silentEnvironment{pairEnvironment{pair: &hostPair{}}, map[topology.NodeID]int{}}
	h, err := OpenHost(options, env)
	if err != nil {
		t.Fatal(err)
	}
	h.StartWrite(write)
	h.SendFrames()
	if actual := len(env.frameCounts); actual != shardCount {
		t.Fatalf("the first queries went to %d nodes, expected %d", actual, shardCount)
	}
	for range tickCount {
		h.Tick()
		h.Advance()
		h.SendFrames()
	}
	limit := int64(shardCount + burstFrames + tickCount*framesPerTick)
	if actual := h.Counters().SentFrames; actual > limit {
		t.Errorf("sent %d frames in %d ticks, expected at most %d", actual, tickCount, limit)
	}
	if actual := len(env.frameCounts); actual != 3*shardCount {
		t.Errorf("asked %d nodes, expected all %d replicas", actual, 3*shardCount)
	}
}
