package system

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// A given-up node returns with a write that the survivor lacks, and that only its WAL holds. The test then follows docs/reference/recovery.md to read it.
func TestGivenUpReplicaIsSetAsideAndCanBeRead(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	survivor, givenUp := cluster.Nodes[0], cluster.Nodes[1]
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	cluster.WaitUntilCaughtUp()
	survivor.Kill()
	writeUntilAcknowledged(cluster, givenUp, "second", formatFleetLines(2))
	cluster.KillAll()
	survivor.Start()
	waitForListing(cluster, survivor, 2)
	requireCommand(t, survivor, "node", "force-recovery", "--confirm")
	givenUp.Start()
	directory := filepath.Join(givenUp.DataDirectory, "replicas", "set-aside", "0-0")
	cluster.WaitUntil("the given-up replica is set aside", func() error {
		_, err := os.Stat(directory)
		return err
	})
	cluster.WaitUntil("the cluster has the survivor's data", func() error { return checkFleetValue(givenUp, false, 1) })

	single := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	reader := single.Nodes[0]
	reader.Stop()
	replicas := filepath.Join(reader.DataDirectory, "replicas")
	requireNoError(t, os.RemoveAll(replicas))
	requireNoError(t, os.CopyFS(filepath.Join(replicas, "shards", "0-0"), os.DirFS(directory)))
	reader.Start()
	single.WaitUntil("the reader has the given-up write", func() error {
		output, _ := reader.Run("node", "force-recovery", "--confirm")
		if err := checkFleetValue(reader, false, 2); err != nil {
			return fmt.Errorf("%w after:\n%s", err, output)
		}
		return nil
	})
}
