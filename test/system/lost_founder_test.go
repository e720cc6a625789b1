package system

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// One founder reaches only the coordinator of the formation, so no group gets all votes. It then dies.
func TestClusterStartsWithoutALostFounder(t *testing.T) {
	runInParallel(t)
	cluster := harness.New(t, harness.Options{Shards: 3, Proxies: true})
	nodes := slices.SortedFunc(slices.Values(cluster.Nodes), func(first, second *harness.Node) int {
		return strings.Compare(first.PeerAddress, second.PeerAddress)
	})
	cluster.Partition(nodes[1:2], nodes[2:])
	cluster.StartStoppedNodes()
	cluster.WaitUntil("the cluster is created", func() error {
		_, err := os.Stat(filepath.Join(nodes[0].DataDirectory, "identity"))
		return err
	})
	nodes[2].Kill()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, nodes[1], "first", formatFleetLines(1))
	nodes[2].Start()
	cluster.Heal()
	cluster.WaitUntilReady()
	requireFleetValueOnAllNodes(cluster, 1)
}
