package routing

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// queryCluster is a Router whose shards each have three other nodes. The first leads, and answers after answerTicks.
type queryCluster struct {
	*Router
	answerTicks uint64
	frameCounts map[topology.NodeID]int
	answers     map[uint64][]topology.NodeID // By tick.
}

const queryShardCount = 40

func findLeaderNode(shard topology.ShardID) topology.NodeID { return topology.NodeID(3 + 3*shard) }

func newQueryCluster(hasReplicas bool, answerTicks uint64) *queryCluster {
	c := &queryCluster{answerTicks: answerTicks, frameCounts: map[topology.NodeID]int{}, answers: map[uint64][]topology.NodeID{}}
	outbox := frame.NewOutbox(frame.OutboxOptions{Node: 1, Send: func(node topology.NodeID, _ []byte) bool {
		c.frameCounts[node]++
		if node%3 == 0 {
			c.answers[c.now+c.answerTicks] = append(c.answers[c.now+c.answerTicks], node)
		}
		return true
	}})
	c.Router = NewRouter(Options{Outbox: outbox, FindLocalReplica: func(topology.ShardID) (frame.Route, bool) { return frame.Route{}, hasReplicas }})
	placement := map[topology.ShardID][]topology.NodeID{}
	for shard := range topology.ShardID(queryShardCount + 1) {
		leader := findLeaderNode(shard)
		placement[shard] = []topology.NodeID{leader, leader + 1, leader + 2}
	}
	c.SetPlacement(placement)
	return c
}

// refreshLeaders asks for the leader of each of queryShardCount shards in every tick, and returns the frames that this sends.
func (c *queryCluster) refreshLeaders(tickCount int) (frameCount int64) {
	before := c.options.Outbox.SentCounts().MapByName()["leader_query"]
	for range tickCount {
		for shard := range topology.ShardID(queryShardCount) {
			c.FindLeader(shard, c.ConfirmationCount())
		}
		c.Scan()
		c.options.Outbox.Flush(frame.Unbatched)
		for _, node := range c.answers[c.now] {
			c.HandleRoute(node, topology.ShardID(node/3-1), frame.Route{Leader: node, Term: 1})
		}
		c.Tick()
	}
	return c.options.Outbox.SentCounts().MapByName()["leader_query"] - before
}

func TestLateAnswersThinOutLeaderQueries(t *testing.T) {
	const tickCount = 400
	for _, hasReplicas := range []bool{false, true} {
		for answerTicks, maxFramesPerTick := range map[uint64]int64{0: queryFramesPerTick, 12: 1} {
			c := newQueryCluster(hasReplicas, answerTicks)
			c.refreshLeaders(tickCount)
			if actual, limit := c.refreshLeaders(tickCount), maxFramesPerTick*tickCount+3; actual > limit || actual < limit/4 {
				t.Errorf("with hasReplicas = %v and answers after %d ticks, %d frames were sent, expected %d to %d", hasReplicas, answerTicks, actual, limit/4, limit)
			}
		}
	}
}

func TestLeaderQueryOfAWriteGoesBeforeThoseOfReads(t *testing.T) {
	c := newQueryCluster(false, 12)
	c.refreshLeaders(400)
	leader := findLeaderNode(queryShardCount)
	c.UpdateRoute(queryShardCount, frame.Route{Leader: leader, Term: 1}, true)
	c.HandleDisconnect(leader)
	c.Hold(&Write{Parts: []Part{{Shard: queryShardCount, Command: []byte{0}}}, Done: func() {}})
	c.Release()
	c.refreshLeaders(8)
	if c.frameCounts[leader+1] == 0 {
		t.Error("no follower was asked for the leader of the write within 8 ticks")
	}
}
