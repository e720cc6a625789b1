package system

import (
	"net/http"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// The survivor stops before its controller has deleted the other reachable replica. That one and a third are a majority of the earlier epoch.
func TestReachableReplicaAcknowledgesNothingAfterAForcedRecovery(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "first", formatFleetLines(1))
	cluster.WaitUntilCaughtUp()
	status, err := cluster.Nodes[0].Status()
	requireNoError(t, err)
	// Of equal logs, the first member's survives.
	members, _ := listGroupNodes(cluster, status.Shards[0])
	survivor, reachable, givenUp := members[0], members[1], members[2]
	cluster.KillAll()
	survivor.PowerOff()
	survivor.Start()
	reachable.Start()
	cluster.WaitUntil("the listing keeps the survivor's log", func() error { return checkListing(survivor, "shard 0: keeps the log of "+survivor.Name) })
	requireCommand(t, survivor, "node", "force-recovery", "--confirm")
	survivor.Kill()
	givenUp.Start()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if result := client.Write(reachable.URL, apiclient.WriteRequest{Body: []byte(formatFleetLines(2))}); result.Status == http.StatusNoContent {
			t.Fatalf("%s has acknowledged a write in the earlier epoch", reachable.Name)
		}
	}
}
