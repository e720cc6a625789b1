package system

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestStatusReportsAFullDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--locality-key", "farm", "--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireCommand(t, node, "status", "--wait", "20s")
	requireWrite(t, node, "", formatFarmLines("wrong", 0, 8, 1), http.StatusBadRequest)
	waitUntilStatusFails(cluster, node, "--directory-limit", "--check")
	requireCommand(t, node, "delete", `{farm="wrong"}`, "--confirm")
	requireCommand(t, node, "directory", "rebuild")
	requireCommand(t, node, "status", "--check", "--wait", "20s")
}

// A rolling restart raises a limit, so its status --wait must pass while the limit is reached. It must still wait for a node that is down.
func TestStatusWaitPassesAtALimitUnlessANodeIsDown(t *testing.T) {
	runInParallel(t)
	for _, flag := range []string{"--directory-limit", "--series-limit"} {
		t.Run(flag, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Shards: 1, Flags: []string{"--locality-key", "farm", flag, "5"}})
			first, last := cluster.Nodes[0], cluster.Nodes[2]
			waitUntilFullyReplicated(cluster)
			requireWrite(t, first, "", formatFarmLines("north", 0, 8, 1), http.StatusBadRequest)
			waitUntilStatusFails(cluster, first, flag, "--check", "--wait", "1ms")
			requireCommand(t, first, "status", "--wait", "30s")
			last.Kill()
			waitUntilStatusFails(cluster, first, last.Name, "--wait", "1ms")
		})
	}
}

// waitUntilStatusFails requires that the output has expectedText.
func waitUntilStatusFails(cluster *harness.Cluster, node *harness.Node, expectedText string, flags ...string) {
	cluster.WaitUntil(fmt.Sprint("status fails with ", flags), func() error {
		if output, err := node.Run(append([]string{"status"}, flags...)...); err == nil || !strings.Contains(output, expectedText) {
			return fmt.Errorf("status printed %q and failed: %t; expected a failure that names %q", output, err != nil, expectedText)
		}
		return nil
	})
}
