package lifecycle_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	objectReadBytesMetric = `sensorlog_object_store_bytes_total{operation="read"`
	objectReadsMetric     = `sensorlog_object_store_operations_total{operation="read"`
	// objectReadFailuresMetric includes the reads that a node refuses by itself while the store is down.
	objectReadFailuresMetric = `sensorlog_object_store_failures_total{operation="read"`
	// objectChunkBytes is the unit in which nodes fetch objects. Each shard's readings fill several chunks.
	objectChunkBytes = 32 << 10
)

var everyObjectFault = harness.ObjectFaults{Throttling: 0.05, Failure: 0.05, Truncation: 0.1, Stall: 0.01}

// requireReadingCount reads from the node's own replicas.
func requireReadingCount(t *testing.T, cluster *harness.Cluster, node *harness.Node, selector string, expected int) {
	t.Helper()
	if actual := len(readLocally(cluster, node, selector)); actual != expected {
		t.Fatalf("%s has %d readings of %s, expected %d", node.Name, actual, selector, expected)
	}
}

// requireNoObjectRead requires that action succeeds without a read of an object. The store must have stalled since the node's start.
// Nothing is then cached, so a read by action would recur in each repetition, unlike those of a leader's scrub and collection.
func requireNoObjectRead(cluster *harness.Cluster, node *harness.Node, description string, action func()) {
	countReads := func() float64 { return node.ReadMetric(objectReadsMetric) + node.ReadMetric(objectReadFailuresMetric) }
	cluster.WaitUntil(node.Name+" reads no object for "+description, func() error {
		before := countReads()
		action()
		if count := countReads() - before; count > 0 {
			return fmt.Errorf("it made %v reads", count)
		}
		return nil
	})
}

func waitForOutput(cluster *harness.Cluster, node *harness.Node, expected string, arguments ...string) {
	cluster.WaitUntil(fmt.Sprintf("sensorlog %v prints %q", arguments, expected), func() error {
		if output, err := node.Run(arguments...); !strings.Contains(output, expected) {
			return fmt.Errorf("output %q, error %w", output, err)
		}
		return nil
	})
}

func TestTieringToBucket(t *testing.T) {
	t.Parallel()
	const dayCount, dayReadings = 6, turbineCount * readingsPerDay
	objects := harness.NewObjectStore(t)
	cluster := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments, Environment: objects.Environment()})
	objects.Start(t, cluster)
	node, other := cluster.Nodes[0], cluster.Nodes[1]
	for age := range dayCount {
		requireWrite(t, cluster, node, buildDay("power", 10+2*age))
	}
	expectedDigests := readDigests(t, node)

	t.Log("tiering set names what is wrong, and changes nothing")
	requireFailure(t, node, "first run sensorlog tiering set", "tiering", "run")
	requireFailure(t, node, "must be s3://BUCKET/PREFIX or file:///PATH", "tiering", "set", "/mnt/history")
	requireFailure(t, node, "expected a duration", "tiering", "set", harness.TieringURL, "--after", "soon")
	other.Stop()
	other.Start("AWS_SECRET_ACCESS_KEY=wrong")
	cluster.WaitUntilReady()
	requireFailure(t, node, "1 of 3 nodes cannot use "+harness.TieringURL+": node "+other.Name+" cannot read", "tiering", "set", harness.TieringURL)
	other.Restart()
	cluster.WaitUntilReady()
	requireOutput(t, node, "store:   none", "tiering")

	t.Log("recent writes stay local")
	requireOutput(t, node, "older than 2d", "tiering", "set", harness.TieringURL)
	requireOutput(t, other, "in 0 objects", "tiering", "run")

	t.Log("everything moves through a faulty store, and reads the same")
	requireOutput(t, node, "older than 0s", "tiering", "set", harness.TieringURL, "--after", "0s")
	objects.SetFaults(everyObjectFault)
	requireOutput(t, other, "backlog: 0 B", "tiering", "run")
	waitForSegmentBytes(t, cluster, 1, dayBytes/4)
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, "power", dayCount*dayReadings)
	}
	objects.SetFaults(harness.ObjectFaults{})
	requireDigests(t, node, expectedDigests)

	t.Log("an emptied node rejoins without downloading history")
	other.WipeDisk()
	restartAndCatchUpBySegments(t, cluster, other)
	cluster.WaitUntil(other.Name+" has the rollups of every shard with stubs", func() error {
		// The number of files depends on the peer that supplies them.
		for shard := range shardCount {
			directory := filepath.Join(other.DataDirectory, "replicas", "shards", fmt.Sprintf("%d-0", shard))
			manifests, _ := filepath.Glob(filepath.Join(directory, "ROLLUPS"))
			if files, _ := filepath.Glob(filepath.Join(directory, "*.rollup")); len(manifests) == 0 || len(files) == 0 {
				return fmt.Errorf("shard %d has %d rollup manifests and %d rollup files", shard, len(manifests), len(files))
			}
		}
		return nil
	})
	// A leader also reads the footers of objects, the cluster's marker and the published lists, about 2 kB per shard.
	if readBytes := other.ReadMetric(objectReadBytesMetric); readBytes >= objectChunkBytes {
		t.Errorf("%s has read %v bytes of objects, expected less than one chunk of readings", other.Name, readBytes)
	}

	t.Log("while the store stalls, only what needs a remote byte fails")
	objects.SetFaults(harness.ObjectFaults{Stall: 1})
	cluster.KillAll()
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, "absent", 0) // It waits until the node answers.
		requireNoObjectRead(cluster, reader, "daily aggregates and latest readings", func() {
			if count := countAggregated(t, reader, "power"); count != dayCount*dayReadings {
				t.Errorf("%s counts %d readings, expected %d", reader.Name, count, dayCount*dayReadings)
			}
			if latest, err := client.ReadLatest(reader.URL, apiclient.Query{Selector: "power", IsFollower: true}); len(latest) != turbineCount {
				t.Errorf("%s has %d latest readings, error %v; expected %d", reader.Name, len(latest), err, turbineCount)
			}
		})
	}
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("power", -1, 12)}) // It corrects a tiered reading.
	requireWrite(t, cluster, node, buildDay("power", 12))                                    // This retry must not undo that.
	requireWrite(t, cluster, node, buildDay("wind", 1))
	if _, err := node.Get("/api/v1/readings?match[]=power"); err == nil || !strings.Contains(err.Error(), `"code":"unavailable"`) ||
		!strings.Contains(err.Error(), "cannot read tiered data") {
		t.Errorf("a read of tiered data has the error %v, expected status 503 with its cause", err)
	}
	requireFailure(t, node, "local copies remain", "tiering", "run", "--failure-timeout", "1s")
	waitForOutput(cluster, node, "Nodes that cannot use the object store", "status")
	objects.SetFaults(harness.ObjectFaults{})
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	for _, reader := range cluster.Nodes {
		readings := readLocally(cluster, reader, `power{turbine="t0"}`)
		if index := slices.IndexFunc(readings, func(reading apiclient.Reading) bool { return reading.Value == int64(-1) }); index < 0 || len(readings) != dayCount*readingsPerDay {
			t.Fatalf("%s has %d readings of t0, and the correction at index %d", reader.Name, len(readings), index)
		}
	}

	t.Log("deletion and retention exchange objects")
	objects.SetFaults(everyObjectFault)
	requireOutput(t, node, "", "delete", "wind", "--confirm")
	requireOutput(t, node, "", "retention", "set", "--readings", formatPeriod(13), "--confirm")
	cluster.WaitUntil("the objects hold two days", func() error {
		var remoteBytes float64
		for _, reporter := range cluster.Nodes {
			remoteBytes += reporter.ReadMetric("sensorlog_tiering_remote_bytes")
		}
		if remoteBytes < dayBytes || remoteBytes > 2.75*dayBytes {
			return fmt.Errorf("they have %v bytes, and a day has %d", remoteBytes, dayBytes)
		}
		return nil
	})
	objects.SetFaults(harness.ObjectFaults{})
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, `{_measurement="turbine"}`, 2*dayReadings)
		if count := countAggregated(t, reader, "power"); count != dayCount*dayReadings {
			t.Errorf("%s counts %d readings, expected %d", reader.Name, count, dayCount*dayReadings)
		}
	}

	t.Log("a missing object fails its reads, shows in the status, and can be put back")
	expectedDigests = readDigests(t, node)
	backupDirectory := t.TempDir()
	requireOutput(t, node, "000001-", "backup", backupDirectory)
	removed := removeObjects(t, objects, "")
	cluster.KillAll()
	cluster.StartStoppedNodes()
	waitForOutput(cluster, node, "missing or damaged objects", "status") // No query has asked for them.
	if _, err := node.Get("/api/v1/readings?match[]=power"); err == nil || !strings.Contains(err.Error(), "missing or damaged object") {
		t.Errorf("a read of a missing object has the error %v", err)
	}

	t.Log("a backup needs no object")
	restored := harness.Start(t, harness.Options{Shards: shardCount, Backup: backupDirectory, Environment: objects.Environment()})
	requireDigests(t, restored.Nodes[0], expectedDigests)
	requireOutput(t, restored.Nodes[0], "in 0 objects", "tiering")
	restored.KillAll()

	for key, contents := range removed {
		if _, err := objects.Client.PutObject(t.Context(), harness.TieringBucket, key, bytes.NewReader(contents), int64(len(contents)), minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	requireOutput(t, node, "", "status", "--wait", harness.Timeout.String())
	requireDigests(t, node, expectedDigests)
	if strings.Contains(node.ReadLog(), harness.S3SecretAccessKey) {
		t.Error("the node has logged the secret key")
	}
}

// removeObjects removes every segment under prefix from the bucket, and returns them by key.
func removeObjects(t *testing.T, objects *harness.ObjectStore, prefix string) map[string][]byte {
	removed := map[string][]byte{}
	for listed := range objects.Client.ListObjectsIter(t.Context(), harness.TieringBucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if !strings.HasSuffix(listed.Key, ".segment") {
			continue
		}
		object, err := objects.Client.GetObject(t.Context(), harness.TieringBucket, listed.Key, minio.GetObjectOptions{})
		if err == nil {
			removed[listed.Key], err = io.ReadAll(object)
		}
		if err == nil {
			err = objects.Client.RemoveObject(t.Context(), harness.TieringBucket, listed.Key, minio.RemoveObjectOptions{})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return removed
}

// The objects of an earlier location stay readable, an unmounted one takes no upload, and deleted readings leave the store.
func TestTieringToDirectories(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments})
	node := cluster.Nodes[0]
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	requireOutput(t, node, "Every node can", "tiering", "set", "file://"+first, "--after", "0s", "--grace", "1s")
	requireWrite(t, cluster, node, buildDay("power", 5))
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")

	requireOutput(t, node, "stay for 1s", "tiering", "set", "file://"+second, "--after", "0s", "--grace", "1s")
	if err := os.Rename(second, second+".unmounted"); err != nil {
		t.Fatal(err)
	}
	requireWrite(t, cluster, node, buildDay("power", 4))
	requireFailure(t, node, "CLUSTER", "tiering", "run", "--failure-timeout", time.Second.String())
	if err := os.Rename(second+".unmounted", second); err != nil {
		t.Fatalf("%v; an upload must not create the directory", err)
	}
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	waitForSegmentBytes(t, cluster, 1, dayBytes/4)
	for _, directory := range []string{first, second} {
		if sizeBytes := sumSegmentBytes(directory); sizeBytes < dayBytes*3/4 {
			t.Errorf("%s has %d bytes of segments, expected about %d", directory, sizeBytes, dayBytes)
		}
	}
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, "power", 2*turbineCount*readingsPerDay)
	}

	requireOutput(t, node, "", "delete", "power", "--end", formatMidnight(4), "--confirm")
	cluster.WaitUntil("the objects of the deleted day are gone", func() error {
		if sizeBytes := sumSegmentBytes(first); sizeBytes > 0 {
			return fmt.Errorf("%s has %d bytes of segments", first, sizeBytes)
		}
		return nil
	})
	cluster.KillAll()
	cluster.StartStoppedNodes()
	for _, reader := range cluster.Nodes {
		requireReadingCount(t, cluster, reader, "power", turbineCount*readingsPerDay)
	}
}

func TestBackupAndVerifyNameADamagedObject(t *testing.T) {
	t.Parallel()
	cluster, directory := startTieredCluster(t, "1d")
	node := cluster.Nodes[0]
	expectedDigests, sizes := readDigests(t, node), listSegmentFiles(directory) // The caches now hold the objects.
	flipBytes := func() {
		for path := range sizes {
			flipByte(t, path)
		}
	}
	for _, arguments := range [][]string{{"backup", t.TempDir()}, {"verify"}} {
		flipBytes()
		if output, err := node.Run(arguments...); err == nil || !strings.Contains(output+err.Error(), "missing or damaged object") {
			t.Errorf("sensorlog %v: output %q, error %v; expected a failure that names an object", arguments, output, err)
		}
		waitForOutput(cluster, node, "missing or damaged objects", "status")
		flipBytes()
		requireOutput(t, node, "", "status", "--wait", harness.Timeout.String())
	}
	requireDigests(t, node, expectedDigests)
}
