package lifecycle_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func waitUntilListed(cluster *harness.Cluster, minBytes float64) {
	cluster.WaitUntil("the leaders have listed the restored objects", func() error {
		var remoteBytes float64
		for _, reporter := range cluster.Nodes {
			remoteBytes += reporter.ReadMetric("sensorlog_tiering_remote_bytes")
		}
		if remoteBytes < minBytes {
			return fmt.Errorf("they have %v bytes, expected at least %v", remoteBytes, minBytes)
		}
		return nil
	})
}

func TestBackupAndRestoreLeaveHistoryInTheObjectStore(t *testing.T) {
	t.Parallel()
	const dayCount, dayReadings = 12, turbineCount * readingsPerDay
	const historyBytes = (dayCount - 1) * dayBytes
	const backupURL, restoredURL = "s3://" + harness.TieringBucket + "/backups", "s3://" + harness.TieringBucket + "/restored"
	objects := harness.NewObjectStore(t)
	source := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments, Environment: objects.Environment()})
	objects.Start(t, source)
	node := source.Nodes[0]
	requireOutput(t, node, "Every node can", "tiering", "set", harness.TieringURL, "--after", "0s")
	requireWrite(t, source, node, buildDay("power", 30))
	requireOutput(t, node, "", "retention", "set", "--readings", formatPeriod(20), "--confirm")
	for age := 2; age <= dayCount; age++ {
		requireWrite(t, source, node, buildDay("power", age))
		if age == dayCount/2 {
			requireOutput(t, node, "backlog: 0 B", "tiering", "run")
		}
	}
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	requireOutput(t, node, "Every node can", "tiering", "set", harness.TieringURL)
	requireWrite(t, source, node, apiclient.WriteRequest{Body: buildLine("wind", 1, 1)}) // It stays local.
	expectedDigests := readDigests(t, node)
	requireFewTransfers := func(description string, verifiedBytes int64, action func()) {
		t.Helper()
		before := objects.CountTransferredBytes()
		action()
		transferredBytes := objects.CountTransferredBytes() - before
		if t.Logf("%s has transferred %d bytes for %d of history", description, transferredBytes, historyBytes); transferredBytes > verifiedBytes+historyBytes*3/4 {
			t.Error("expected the server to copy the history")
		}
	}

	requireFewTransfers("the backup", 0, func() {
		if output, err := node.RunWithEnvironment(objects.Environment(), "backup", backupURL, "--no-recheck"); err != nil {
			t.Fatal(output, err)
		}
	})
	source.KillAll()
	removeObjects(t, objects, "wind/")

	t.Log("a location that the node cannot use founds no cluster")
	restored := harness.New(t, harness.Options{Shards: shardCount, Backup: backupURL, Flags: []string{"--tiering", restoredURL}, Environment: objects.Environment()})
	node = restored.Nodes[0]
	arguments := slices.Concat([]string{"restore", backupURL, "--tiering", "file://" + filepath.Join(source.Nodes[0].LogPath, "wind")}, buildNodeFlags(t, restored, node))
	if _, err := node.RunWithEnvironment(objects.Environment(), arguments...); err == nil || !strings.Contains(err.Error(), "this node cannot write") {
		t.Fatalf("the restore has the error %v", err)
	}

	objects.SetFaults(harness.ObjectFaults{Throttling: 0.3, Failure: 0.02})
	requireFewTransfers("the restore", historyBytes, func() {
		restored.StartStoppedNodes()
		restored.WaitUntilReady()
		waitUntilListed(restored, historyBytes*0.95)
		for _, reader := range restored.Nodes {
			requireReadingCount(t, restored, reader, "wind", 1)
			if count := countAggregated(t, reader, "power"); count != dayCount*dayReadings {
				t.Errorf("%s counts %d readings, expected %d", reader.Name, count, dayCount*dayReadings)
			}
		}
	})
	objects.SetFaults(harness.ObjectFaults{})
	waitForSegmentBytes(t, restored, 1, dayBytes/4)
	removeObjects(t, objects, "backups/")
	requireDigests(t, node, expectedDigests)

	t.Log("the restored objects are the cluster's own")
	requireWrite(t, restored, node, buildDay("power", 2))
	other := restored.Nodes[1]
	other.Kill()
	if err := os.RemoveAll(filepath.Join(other.DataDirectory, "replicas")); err != nil {
		t.Fatal(err)
	}
	restartAndCatchUpBySegments(t, restored, other)
	requireOutput(t, node, "Deleted", "delete", `power{turbine="t3"}`, "--confirm")
	requireReadingCount(t, restored, node, "power", (dayCount-1)*(dayReadings-readingsPerDay))
	expectedDigests = readDigests(t, node)

	t.Log("between a bucket and directories, objects pass through the nodes")
	backupDirectory, objectDirectory := t.TempDir(), t.TempDir()
	requireOutput(t, node, "000001-", "backup", backupDirectory)
	restored.KillAll()
	single := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount, Backup: backupDirectory, Flags: []string{"--tiering", "file://" + objectDirectory}})
	requireDigests(t, single.Nodes[0], expectedDigests)
	waitForSegmentBytes(t, single, 1, dayBytes/4)
}
