package golden

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

var replicatedArchivePath = flag.String("golden-replicated-archive", "", "path of a new archive for TestReplicatedDataDirectoriesOpen to write first, with its backup")

// createBatchGap writes a segment that consists mostly of batch records, damages it, and returns a batch whose record is lost.
func createBatchGap(t *testing.T, cluster *harness.Cluster, written model) retry {
	const batchCount = 1600
	node := cluster.Nodes[0]
	var batches []retry
	for index := range int64(batchCount) {
		line := fmt.Sprintf("turbine,turbine=gap level=1i %d\n", (firstSecond-batchCount*10+index*10)*1e9)
		batches = append(batches, retry{BatchID: fmt.Sprint("gap", index), Body: line, Status: http.StatusServiceUnavailable, MessagePart: "lost to a damaged disk"})
		writeLines(t, node.URL, batches[index].BatchID, line)
		written.values[readingKey{"gap", "level", firstSecond - batchCount*10 + index*10}] = int64(1)
	}
	runCommand(t, node, "backup", t.TempDir()) // It flushes the memtable.
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/shards/0-0/*.seg*"))
	if len(paths) != 1 {
		t.Fatalf("the segments are %v (error: %v), expected one", paths, err)
	}
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	content[len(content)/2] ^= 1
	requireNoError(t, os.WriteFile(paths[0], content, 0o644))
	if _, err = node.Run("verify"); err == nil {
		t.Fatal("verify has not found the damage")
	}
	waitForSuccess(cluster, node, "verify")
	node.Restart() // It drops the recent batch IDs from memory.
	cluster.WaitUntilReady()
	return batches[batchCount/2]
}

// generateReplicatedArchives writes the directories of three nodes with the state that cluster format 7 adds, and their backup: a gap among
// batch records, an unlisted floor, batches with expired rows and with shared keys both in a segment and in the write-ahead log,
// the record tokens-restored, joint memberships, and a cursor within a source.
func generateReplicatedArchives(t *testing.T) {
	archive := *replicatedArchivePath
	backupArchive := filepath.Join(filepath.Dir(archive), strings.Replace(filepath.Base(archive), "directory", "backup", 1))
	requireNewArchive(t, archive)
	requireNewArchive(t, backupArchive)
	cluster, node := newCluster(t)
	node.Start()
	cluster.WaitUntilReady()
	written := model{rand.New(rand.NewPCG(1, 1)), map[readingKey]any{}}
	expected := expectation{Retries: []retry{createBatchGap(t, cluster, written)}}
	addRetry := func(baseURL string, batch retry) {
		batch.requireAnswer(t, baseURL)
		expected.Retries = append(expected.Retries, batch)
	}

	// Without the unlisted floor, a retry of this batch would be reported as expired.
	buildExpiredLine := func(second int64) string { return fmt.Sprintf("turbine,turbine=old level=1i %d\n", second*1e9) }
	addRetry(node.URL, retry{BatchID: "stored before the floor", Body: buildExpiredLine(firstExpiredSecond), Status: http.StatusNoContent})
	runCommand(t, node, "retention", "set", "--readings", fmt.Sprintf("%.0fd", time.Since(time.Unix(floorSecond, 0)).Hours()/24), "--confirm")
	cluster.WaitUntil("the readings floor has risen", func() error {
		if result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte(buildExpiredLine(firstExpiredSecond))}); result.Status != http.StatusBadRequest {
			return fmt.Errorf("the write of an expired line gets %+v", result)
		}
		return nil
	})
	runCommand(t, node, "retention", "set", "--readings", "forever", "--confirm")

	waitForReplicas := func(names ...string) {
		cluster.WaitUntil(fmt.Sprint("both groups are on ", names), func() error {
			var status harness.ClusterStatus
			getJSON(t, addToken(node.URL, expected.Token)+"/api/v1/cluster", &status)
			for _, group := range append(status.Shards, status.Metadata) {
				var actual []string
				for _, replica := range group.Replicas {
					if replica.AppliedIndex >= group.CommitIndex {
						actual = append(actual, replica.Node)
					}
				}
				if slices.Sort(actual); !slices.Equal(actual, names) || group.MovingTo != "" || group.Leader == "" {
					return fmt.Errorf("a group is %+v", group)
				}
			}
			return nil
		})
	}
	others := []*harness.Node{cluster.AddNode(), cluster.AddNode()}
	cluster.WaitUntilReady()
	expected.Token = runCommand(t, node, "token", "create", "--role", "admin")
	waitForReplicas("n1", "n2", "n3")
	expected.ScopedToken = runCommand(t, node, "token", "create", "--role", "read,write", "--match", `{turbine=~"scoped|long"}`, "--token", expected.Token)
	baseURL, scopedURL := addToken(node.URL, expected.Token), addToken(node.URL, expected.ScopedToken)
	writeBatches := func(location string, second int64) {
		addRetry(scopedURL, retry{BatchID: "scoped, " + location, Body: written.buildRows(t, "scoped", second, 2), Status: http.StatusNoContent})
		addRetry(baseURL, retry{
			BatchID: "partly expired, " + location, Body: buildExpiredLine(firstExpiredSecond+1) + written.buildRows(t, "t1", second, 2),
			Status: http.StatusBadRequest, InvalidLines: []int{1},
		})
		writeLines(t, baseURL, "", written.buildRows(t, "scoped", second, 2)+written.buildRows(t, "t1", second, 2))
	}
	writeBatches("flushed", firstSecond)
	var lines strings.Builder
	for second := int64(firstSecond); second < firstSecond+longRowCount; second++ {
		var fields []string
		for index := range longFieldCount {
			field := fmt.Sprintf("level%02d", index)
			fields, written.values[readingKey{"long", field, second}] = append(fields, field+"=1i"), int64(1)
		}
		fmt.Fprintf(&lines, "turbine,turbine=long %s %d\n", strings.Join(fields, ","), second*1e9)
	}
	writeLines(t, baseURL, "", lines.String())
	runCommand(t, node, "backup", t.TempDir(), "--token", expected.Token)
	waitForReplicas("n1", "n2", "n3")

	for _, other := range others {
		other.Kill()
	}
	for _, other := range others {
		other.WipeDisk()
	}
	cluster.WaitUntil("the listing names both groups", func() error {
		if output, err := node.Run("node", "force-recovery", "--token", expected.Token); strings.Count(output, "keeps the log of") != 2 {
			return fmt.Errorf("the output is %q: %w", output, err)
		}
		return nil
	})
	waitForSuccess(cluster, node, "node", "force-recovery", "--confirm", "--token", expected.Token)
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	waitForReplicas("n1", "n2", "n3")
	cluster.WaitUntil("the scoped tokens are restored", func() error {
		if result := client.Write(addToken(node.URL, "slt_unknown"), apiclient.WriteRequest{}); result.Status != http.StatusUnauthorized {
			return fmt.Errorf("a write with an unknown token gets %+v", result)
		}
		return nil
	})

	removed := cluster.Node("n3")
	removed.Stop()
	removed.StartExpectingExit()
	cluster.AddNode()
	cluster.WaitUntilReady()
	waitForSuccess(cluster, node, "node", "remove", removed.Name, "--token", expected.Token)
	waitForReplicas(replicatedNodeNames...)
	line := written.buildRows(t, "scoped", firstSecond+4, 1)
	cluster.WaitUntil("the node has dropped its source IDs from before the forced recovery", func() error {
		if result := client.Write(scopedURL, apiclient.WriteRequest{Body: []byte(line)}); result.Status != http.StatusNoContent {
			return fmt.Errorf("a write gets %+v", result)
		}
		return nil
	})
	writeBatches("logged", firstSecond+2)
	pages := readLongPages(t, scopedURL, "snapshot")
	if len(pages) < 2 {
		t.Fatalf("the snapshot has %d pages, expected a cursor within the source", len(pages))
	}
	expected.Cursor, expected.CursorReadingCount = pages[0].cursor, len(pages[0].timestamps)
	cluster.KillAll()
	requireJointMembership(t, node)

	expected.Series = summarizeSeries(written.listReadings())
	directory := filepath.Dir(node.DataDirectory)
	writeExpectation(t, directory, expected)
	createArchiveOf(t, archive, directory, append([]string{expectationFile}, replicatedNodeNames...)...)

	for _, name := range replicatedNodeNames {
		cluster.Node(name).Start()
	}
	cluster.WaitUntilReady()
	backupDirectory := t.TempDir()
	runCommand(t, node, "backup", backupDirectory, "--token", expected.Token)
	writeExpectation(t, backupDirectory, expected)
	createArchive(t, backupArchive, backupDirectory)
}
