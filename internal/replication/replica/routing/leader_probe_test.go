package routing

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// checkLeaderProbe asks for all leaders as a direct readiness probe does. They are on 59 peers, which answer within the tick.
func checkLeaderProbe(shardCount int) error {
	const peerCount, probeTicks = 59, 32 // The probe's timeout is 800 ms.
	outbox := frame.NewOutbox(frame.OutboxOptions{Node: 1, Send: func(topology.NodeID, []byte) bool { return true }})
	router := NewRouter(Options{Outbox: outbox, FindLocalReplica: func(topology.ShardID) (frame.Route, bool) { return frame.Route{}, false }})
	placement := map[topology.ShardID][]topology.NodeID{}
	for shard := range topology.ShardID(shardCount) {
		for rank := range topology.ShardID(3) {
			placement[shard] = append(placement[shard], topology.NodeID(2+(shard+rank)%peerCount))
		}
	}
	router.SetPlacement(placement)
	confirmLeader := func(shard topology.ShardID) {
		router.HandleRoute(placement[shard][0], shard, frame.Route{Leader: placement[shard][0], Term: 1})
	}
	for shard := range topology.ShardID(shardCount) {
		confirmLeader(shard)
	}
	since, unconfirmedCount := router.ConfirmationCount(), 0
	for range probeTicks {
		unconfirmedCount = 0
		for shard := range topology.ShardID(shardCount) {
			if router.FindLeader(shard, since) == 0 {
				unconfirmedCount++
			}
		}
		outbox.Flush(frame.Unbatched)
		for shard := range topology.ShardID(shardCount) {
			if router.findRoute(shard).isQueryUnanswered {
				confirmLeader(shard)
			}
		}
		router.Tick()
	}
	if unconfirmedCount > 0 {
		return fmt.Errorf("%d of %d leaders are unconfirmed after %d ticks, expected none", unconfirmedCount, shardCount, probeTicks)
	}
	return nil
}

// With more peers than queryBurstFrames, the queries after the burst must still share frames.
func TestLeaderQueriesForOneNodeShareAFrame(t *testing.T) {
	for _, shardCount := range []int{120, 1000} {
		if err := checkLeaderProbe(shardCount); err != nil {
			t.Error(err)
		}
	}
}
