package directory

import (
	"testing"
	"testing/synctest"
	"time"
)

// A shard that is added after a forced recovery has an epoch before it gets the marker of the last rebuild.
func TestShardThatTheTableLacksIsNotCheckedForALostRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSingleNode(t)
		n.stores[1] = n.stores[0]
		leader, err := n.server.confirmLeader(time.Now().Add(lookupTimeout))
		if err != nil {
			t.Fatal(err)
		}
		n.server.mutex.Lock()
		defer n.server.mutex.Unlock()
		n.server.checkShardsLocked(leader, []shardEpoch{{shard: 1, epoch: 9}})
		if leader.isChecking {
			t.Error("isChecking = true, expected no check of shard 1 with a table of one shard")
		}
	})
}
