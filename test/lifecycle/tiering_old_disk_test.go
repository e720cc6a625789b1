package lifecycle_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// startTieredCluster returns a cluster with two days of power in objects, and the directory of those.
func startTieredCluster(t *testing.T, grace string) (cluster *harness.Cluster, directory string) {
	cluster, directory = harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments}), t.TempDir()
	node := cluster.Nodes[0]
	requireOutput(t, node, "Every node can", "tiering", "set", "file://"+directory, "--after", "0s", "--grace", grace)
	for _, age := range []int{5, 4} {
		requireWrite(t, cluster, node, buildDay("power", age))
		requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	}
	return cluster, directory
}

// waitUntilDeleted waits until directory has none of the segment files in paths.
func waitUntilDeleted(cluster *harness.Cluster, directory string, paths map[string]int64) {
	cluster.WaitUntil("the replaced objects are deleted", func() error {
		for path := range listSegmentFiles(directory) {
			if _, isReplaced := paths[path]; isReplaced {
				return fmt.Errorf("%s remains", path)
			}
		}
		return nil
	})
}

// The copy runs while the original is stopped. It shortens the grace period, and deletes all readings.
func TestCopyOfClusterKeepsTheObjectsOfTheOriginal(t *testing.T) {
	t.Parallel()
	cluster, directory := startTieredCluster(t, "1d")
	node := cluster.Nodes[0]
	expectedDigests := readDigests(t, node)
	originals := map[*harness.Node]harness.DiskCopy{}
	cluster.KillAll()
	for _, stopped := range cluster.Nodes {
		originals[stopped] = stopped.LeaveHost()
	}
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	requireOutput(t, node, "stay for 1s", "tiering", "set", "file://"+directory, "--after", "0s", "--grace", "1s")
	requireOutput(t, node, "Deleted", "delete", "power", "--confirm")
	originalPaths := listSegmentFiles(directory)
	requireWrite(t, cluster, node, buildDay("wind", 3))
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	copyPaths := listSegmentFiles(directory)
	maps.DeleteFunc(copyPaths, func(path string, sizeBytes int64) bool {
		return originalPaths[path] > 0 || sizeBytes < dayBytes/turbineCount
	})
	if len(copyPaths) == 0 {
		t.Fatal("the copy has uploaded no readings")
	}
	requireOutput(t, node, "Deleted", "delete", "wind", "--confirm")
	waitUntilDeleted(cluster, directory, copyPaths)

	cluster.KillAll()
	for stopped, original := range originals {
		stopped.RestoreDisk(original)
	}
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	requireDigests(t, node, expectedDigests)
}

// requireNoWrongAnswer requires that each read of power either fails, or counts all readings of startTieredCluster.
func requireNoWrongAnswer(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	const expectedCount = 2 * turbineCount * readingsPerDay
	// A read of a lost object fails only at its timeout.
	rawQuery := apiclient.Query{Selector: "power", Parameters: map[string][]string{"timeout": {"1s"}}}
	countQuery := apiclient.Query{Selector: "power", Parameters: map[string][]string{"timeout": {"1s"}, "step": {"1d"}, "functions": {"count"}}}
	for _, node := range nodes {
		if readings, err := client.ReadReadings(node.URL, rawQuery); err == nil && len(readings) != expectedCount {
			t.Fatalf("%s returns %d readings, expected %d or an error", node.Name, len(readings), expectedCount)
		}
		series, err := client.ReadAggregate(node.URL, countQuery)
		count := 0
		for _, one := range series {
			for _, dayCount := range one.Count {
				count += int(dayCount)
			}
		}
		if err == nil && count != expectedCount {
			t.Fatalf("%s counts %d readings, expected %d or an error", node.Name, count, expectedCount)
		}
	}
}

func TestForcedRecoveryKeepsDiskOlderThanGracePeriod(t *testing.T) {
	t.Parallel()
	cluster, directory := startTieredCluster(t, "1s")
	survivor := cluster.Nodes[0]
	oldPaths, oldDisk := listSegmentFiles(directory), survivor.CopyDisk()
	maps.DeleteFunc(oldPaths, func(_ string, sizeBytes int64) bool { return sizeBytes < dayBytes/turbineCount })
	// The survivor gives the field index of abandoned to another field.
	requireWrite(t, cluster, survivor, buildDay("abandoned", 5))
	requireOutput(t, survivor, "backlog: 0 B", "tiering", "run")
	deleteFirstReadings := func() { // Each object loses the first reading of each series.
		for _, age := range []int{5, 4} {
			end := computeMidnight(age).Add(readingInterval).Format("2006-01-02T15:04:05.999Z")
			requireOutput(t, survivor, "Deleted", "delete", "power", "--start", formatMidnight(age), "--end", end, "--confirm")
		}
	}
	deleteFirstReadings()
	waitUntilDeleted(cluster, directory, oldPaths)

	cluster.KillAll()
	survivor.RestoreDisk(oldDisk)
	for _, lost := range cluster.Others(survivor) {
		lost.WipeDisk()
	}
	survivor.Start()
	cluster.WaitUntil("the groups are recovered", func() error {
		_, _ = survivor.Run("node", "force-recovery") // A listing exits with an error.
		if _, err := survivor.Run("node", "force-recovery", "--confirm"); err != nil {
			return err
		}
		return survivor.CheckReady()
	})
	requireWrite(t, cluster, survivor, apiclient.WriteRequest{Body: buildLine("wind", 1, 3)})
	requireNoWrongAnswer(t, survivor)
	cluster.StartStoppedNodes()
	// The survivor's log lacks the deletion, so nothing is rebuilt until the operator repeats it.
	cluster.WaitUntil("the status names the deletion", func() error {
		requireNoWrongAnswer(t, survivor)
		if output, _ := survivor.Run("status"); !strings.Contains(output, "repeat that deletion") {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
	requireNoWrongAnswer(t, cluster.Nodes...)
	deleteFirstReadings()
	const expectedCount = 2 * turbineCount * (readingsPerDay - 1)
	requireOutput(t, survivor, "", "status", "--wait", harness.Timeout.String())
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, "power", expectedCount)
		requireReadingCount(t, cluster, reader, "wind", 1)
		if count := countAggregated(t, reader, "power"); count != expectedCount {
			t.Errorf("%s counts %d readings, expected %d", reader.Name, count, expectedCount)
		}
	}
	readDigests(t, survivor)
}
