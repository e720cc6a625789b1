package main

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
)

// n1 is the survivor of shard 0, n4 may have the only copy of an unlisted shard, and n5 has the only one of shard 3.
func TestForcedRecoveryAsksToEmptyOnlyUnreachableGivenUpNodes(t *testing.T) {
	text := describeGivenUpNodes(recovery.ForcedRecoveryResult{ReachableLostNodes: []string{"n4"}, Shards: []recovery.ForcedRecovery{
		{Shard: "0", Node: "n1", LostNodes: []string{"n3"}},
		{Shard: "1", Node: "n2", LostNodes: []string{"n1", "n3"}},
		{Shard: "2", Node: "n2", LostNodes: []string{"n3", "n4"}},
		{Shard: "3", LostNodes: []string{"n5"}},
	}})
	for _, expected := range []string{"Nodes to stop and empty: n3\n", "Nodes to keep running: n1, n4\n"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, text)
		}
	}
}

func TestForcedRecoveryDoesNotAskToEmptyTheNodesOfAnUnrecoveredShard(t *testing.T) {
	text := describeGivenUpNodes(recovery.ForcedRecoveryResult{Shards: []recovery.ForcedRecovery{
		{Shard: "0", LostNodes: []string{"n1", "n2", "n3"}},
		{Shard: "1", Node: "n4", LostNodes: []string{"n3", "n5"}},
	}})
	for _, expected := range []string{"Nodes to stop and empty: n5\n", "Nodes with the only copies of a shard: n1, n2, n3\n"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, text)
		}
	}
}
