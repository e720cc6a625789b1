package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestShardCountIsTheGreatestThatWasLogged(t *testing.T) {
	opened, _, err := Open(memfs.New(), "/store", NewShared(SharedOptions{}))
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	expected, index := 0, topology.LogIndex(0)
	for _, shardCount := range []int{3, 120, 124, 127, 128, 240, 200, 255, 1000, sharding.MaxShardCount - 1, sharding.MaxShardCount} {
		for _, marker := range ListShardCountMarkers(shardCount) {
			index++
			opened.Apply(index, EncodeMarkers(0, marker))
			if actual := opened.FindShardCount(); actual != expected && actual != max(expected, shardCount) {
				t.Fatalf("while %d is logged after %d, the count is %d", shardCount, expected, actual)
			}
		}
		expected = max(expected, shardCount)
		if actual := opened.FindShardCount(); actual != expected {
			t.Fatalf("after %d was logged, the count is %d, expected %d", shardCount, actual, expected)
		}
	}
}
