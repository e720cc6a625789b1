package system

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Only a refusal for the node's isolation has the advice. Any other follows the wait for a leader.
func TestKnownIssueIsolatedNodeHoldsQueries(t *testing.T) {
	runInParallel(t)
	const advice = "no majority of any shard; use another node"
	cluster := harness.Start(t, harness.Options{Proxies: true})
	node := cluster.Nodes[2]
	writeUntilAcknowledged(cluster, node, "first", formatFleetLines(1))
	cluster.Isolate(node)
	cluster.WaitUntil("the node knows that it is isolated", func() error {
		if result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte(formatFleetLines(1))}); !strings.Contains(result.Message, advice) {
			return fmt.Errorf("the write got %+v", result)
		}
		return nil
	})
	var result error
	switch _, err := client.Get(node.URL + "/api/v1/latest?match[]=power"); {
	case err == nil:
		t.Fatal("the leader read succeeded on an isolated node")
	case !strings.Contains(err.Error(), advice):
		result = fmt.Errorf("the query was not refused for the isolation: %w", err)
	}
	cluster.Heal()
	knownissue.ExpectFailure(t, result)
}
