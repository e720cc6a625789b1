package system

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// The retries stand for delayed attempts, which a shard cannot tell from them.
func TestRefusalOfEveryRowOfAShardIsFinal(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--series-limit", "1"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", "junk,turbine=t9 a=0i 1", http.StatusNoContent)
	requireBothRefusals := func() {
		t.Helper()
		requireInvalidLines(t, cluster, node, "lines", formatFarmLines("north", 0, 2, 1), 1, 2)
		requireRefusedRows(t, cluster, "binary", 2, 0, 1)
	}
	requireBothRefusals()
	node.Stop()
	node.Flags = []string{"--series-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	requireBothRefusals()
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 2, 2))
	requireBothRefusals()
	requireValues(t, cluster, node, `{farm="north"}`, 2, 2)
}
