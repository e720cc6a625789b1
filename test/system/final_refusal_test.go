package system

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/test/apiclient"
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

// A line that the directory refuses has no shard that could record the refusal.
func TestKnownIssueDelayedAttemptStoresALineThatTheDirectoryRefused(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("north", 0, 4, 0), http.StatusNoContent)
	refused := formatFarmLines("south", 4, 5, 1)
	requireInvalidLines(t, cluster, node, "refused", refused, 1)
	node.Stop()
	node.Flags = []string{"--directory-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("south", 4, 5, 2))
	result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte(refused), BatchID: "refused"})
	readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `{farm="south"}`})
	if err != nil || len(readings) != 1 {
		t.Fatalf("the read gave %+v, %v, expected one reading", readings, err)
	}
	if readings[0].Value != int64(2) {
		err = fmt.Errorf("the delayed attempt got status %d, and the value is %v, expected the later 2", result.Status, readings[0].Value)
	}
	knownissue.ExpectFailure(t, err)
}
