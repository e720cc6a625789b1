package membership

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
)

// The cluster has grown from 4 shards to 8, and then to 12.
func TestEveryEarlierShardCountStaysValid(t *testing.T) {
	clusterMap := new(clustermap.Map)
	clusterMap.ShardCount, clusterMap.AddedShardCount = 12, 8
	for shardCount, isValid := range map[int]bool{0: true, 3: false, 4: true, 8: true, 12: true, 13: false} {
		member := Member{config: Config{ShardCount: shardCount}}
		if err := member.checkSettings(clusterMap); (err == nil) != isValid {
			t.Errorf("--shards %d has the error %v, expected it to be valid: %t", shardCount, err, isValid)
		}
	}
}
