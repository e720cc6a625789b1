package system

import (
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// A node outside the metadata group has the former controller in its routes. A call to a paused process ends only with its timeout.
func TestMapUpdateDoesNotWaitForAPausedFormerController(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 4, Shards: 1})
	cluster.WaitUntilCaughtUp()
	status, err := cluster.Nodes[0].Status()
	requireNoError(t, err)
	members, others := listGroupNodes(cluster, status.Metadata)
	gateway := others[0]
	command := []string{"node", "activate", gateway.Name}
	cluster.WaitUntil("the first update succeeds", func() error {
		_, err := gateway.Run(command...)
		return err
	})
	members[0].PauseAndWait() // The preferred leader.
	defer members[0].Resume()
	requireCommand(t, gateway, command...)
}
