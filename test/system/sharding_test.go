package system

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/history"
)

func readJSON[Result any](t *testing.T, node *harness.Node, path string) (result Result) {
	t.Helper()
	body, err := node.Get(path)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal([]byte(body), &result))
	return result
}

func requireCommand(t *testing.T, node *harness.Node, arguments ...string) {
	t.Helper()
	if output, err := node.Run(arguments...); err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
}

// formatFarmLines returns one reading for each of the turbines [first, end) of farm.
func formatFarmLines(farm string, first, end, value int) (body string) {
	for turbine := first; turbine < end; turbine++ {
		body += fmt.Sprintf("scada,farm=%s,turbine=t%d power=%di 1700000000000000000\n", farm, turbine, value)
	}
	return body
}

// requireValues repeats a leader read until it has an answer, which must be expectedCount readings of expectedValue.
func requireValues(t *testing.T, cluster *harness.Cluster, node *harness.Node, selector string, expectedCount int, expectedValue int64) {
	t.Helper()
	var readings []apiclient.Reading
	cluster.WaitUntil(selector+" is read", func() (err error) {
		readings, err = client.ReadReadings(node.URL, apiclient.Query{Selector: selector})
		return err
	})
	if len(readings) != expectedCount || slices.ContainsFunc(readings, func(reading apiclient.Reading) bool { return reading.Value != expectedValue }) {
		t.Fatalf("%s returned %+v for %s, expected %d readings of %d", node.Name, readings, selector, expectedCount, expectedValue)
	}
}

// TestHistoryWithGrowingFarms lets turbines appear throughout the run, in groups of two, so that every farm outgrows
// its shards while it is read. Each turbine is in two farms, and its first batches go to several nodes at once.
func TestHistoryWithGrowingFarms(t *testing.T) {
	runInParallel(t)
	const groupCount, groupInterval = 96, 200 * time.Millisecond
	cluster := harness.Start(t, harness.Options{Nodes: 5, Shards: 30, Proxies: true, Flags: []string{"--group-size", "2"}})
	recorder, err := history.Start(history.Options{URLs: cluster.URLs(), Seed: 1, GroupCount: groupCount, GroupInterval: groupInterval})
	requireNoError(t, err)
	defer recorder.Abort()
	backupDirectory := t.TempDir()
	var backupInterval history.Interval
	findLeader := func() *harness.Node {
		var leader string
		cluster.WaitUntil("the metadata group has a leader", func() error {
			leader = readJSON[clusterstatus.Status](t, cluster.Nodes[0], "/api/v1/cluster").Metadata.Leader
			if leader == "" {
				return fmt.Errorf("no leader after %v", recorder.Now())
			}
			return nil
		})
		return cluster.Node(leader)
	}
	for _, inject := range []func(){
		func() { requireCommand(t, cluster.Nodes[1], "directory", "rebuild") },
		func() {
			cluster.Isolate(findLeader())
			time.Sleep(2 * time.Second)
			cluster.Heal()
		},
		func() {
			backupInterval.Call = recorder.Now()
			requireCommand(t, cluster.Nodes[0], "backup", backupDirectory)
			backupInterval.Return = recorder.Now()
		},
		func() { findLeader().Restart() },
		func() { requireCommand(t, cluster.Nodes[2], "directory", "rebuild") },
	} {
		time.Sleep(2 * time.Second)
		cluster.WaitUntilReady()
		inject()
	}
	time.Sleep(groupCount*groupInterval - recorder.Now())
	recorder.Stop()
	restored := harness.Start(t, harness.Options{Nodes: 1, Shards: 30, Backup: backupDirectory})
	requireNoError(t, recorder.RecordCopy(client, restored.Nodes[0].URL, backupInterval))
	record := recorder.Finish(harness.Timeout)
	t.Logf("operations: %v", record.CountOperations())
	requireNoError(t, record.Verify())
	summary := readJSON[directory.Summary](t, cluster.Nodes[0], "/api/v1/directory")
	if summary.TurbineCount != groupCount || summary.EntryCount-groupCount < 3*summary.FarmCount {
		t.Errorf("the directory is %+v, expected %d turbines, and farms on 3 shards or more on average", summary, groupCount)
	}
}

func TestKnownTurbinesNeedNoDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 7, Shards: 2, Flags: []string{"--group-size", "4"}})
	status := readJSON[clusterstatus.Status](t, cluster.Nodes[0], "/api/v1/cluster")
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "first", formatFarmLines("north", 0, 8, 1))
	// Of the metadata group, a majority is stopped that leaves every data shard its own.
	stoppedCounts, stopped := map[string]int{}, []*harness.Node{}
	for _, member := range status.Metadata.Replicas {
		shards := slices.DeleteFunc(slices.Clone(status.Shards), func(shard clusterstatus.ShardStatus) bool {
			return !slices.ContainsFunc(shard.Replicas, func(replica clusterstatus.ReplicaStatus) bool { return replica.Node == member.Node })
		})
		if name := fmt.Sprint(shards); len(stopped) < 2 && (len(shards) == 0 || stoppedCounts[name] == 0) {
			stoppedCounts[name]++
			stopped = append(stopped, cluster.Node(member.Node))
		}
	}
	if len(stopped) < 2 {
		t.Fatalf("no majority of the metadata group can be stopped alone: %+v", status)
	}
	for _, node := range stopped {
		node.Kill()
	}
	for index, node := range slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *harness.Node) bool { return !node.IsRunning() })[:2] {
		node.Restart()
		writeUntilAcknowledged(cluster, node, node.Name, formatFarmLines("north", 0, 8, 2+index))
		requireValues(t, cluster, node, `{farm="north"}`, 8, int64(2+index))
		requireValues(t, cluster, node, `{turbine="t7"}`, 1, int64(2+index))
		requireValues(t, cluster, node, `{turbine="t8"}`, 0, 0)
	}
	running := cluster.Nodes[slices.IndexFunc(cluster.Nodes, (*harness.Node).IsRunning)]
	mixed := formatFarmLines("north", 0, 10, 9)
	if result := requireWrite(t, running, "mixed", mixed, http.StatusServiceUnavailable); result.Outcome != "rejected" {
		t.Fatalf("a batch with new turbines got %+v, expected the outcome rejected", result)
	}
	cluster.StartStoppedNodes()
	writeUntilAcknowledged(cluster, running, "mixed", mixed)
	requireValues(t, cluster, running, `{farm="north"}`, 10, 9)
}

func TestFullDirectoryIsFreedByARebuild(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Flags: []string{"--directory-limit", "10"}})
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	requireWrite(t, first, "north", formatFarmLines("north", 0, 4, 1), http.StatusNoContent)
	requireWrite(t, first, "wrong", formatFarmLines("wrong", 4, 8, 1), http.StatusNoContent)
	result := requireWrite(t, second, "", formatFarmLines("north", 0, 4, 2)+formatFarmLines("north", 8, 9, 2), http.StatusBadRequest)
	if !strings.Contains(result.Message, "directory") {
		t.Errorf("a full directory gave %+v, expected a message that names it", result)
	}
	partialBody := formatFarmLines("north", 0, 4, 1) + formatFarmLines("north", 8, 9, 1)
	requireInvalidLines(t, cluster, second, "partial", partialBody, 5)
	requireValues(t, cluster, first, `{farm="north"}`, 4, 1)
	requireWrite(t, second, "", formatFarmLines("north", 0, 4, 2), http.StatusNoContent)
	requireValues(t, cluster, first, `{farm="north"}`, 4, 2)
	requireValues(t, cluster, first, `{turbine="t4"}`, 1, 1)
	requireCommand(t, second, "delete", `{farm="wrong"}`, "--confirm")
	requireCommand(t, second, "directory", "rebuild")
	// The rebuild has freed the entries of the deleted turbines, and a retry of their batch is still a duplicate.
	for _, node := range cluster.Nodes {
		writeUntilAcknowledged(cluster, node, "wrong", formatFarmLines("wrong", 4, 8, 1))
		requireValues(t, cluster, node, `{farm="wrong"}`, 0, 0)
	}
	requireCommand(t, second, "directory", "rebuild")
	// t4 stays on its shard, which joins the list of its new farm.
	writeUntilAcknowledged(cluster, second, "moved", formatFarmLines("north", 4, 6, 3))
	requireValues(t, cluster, first, `{turbine="t4"}`, 1, 3)
	writeUntilAcknowledged(cluster, first, "north", formatFarmLines("north", 0, 4, 1))
	requireValues(t, cluster, second, `{turbine=~"t0|t1|t2|t3"}`, 4, 2)
	// The refusal of t8 is final, although the directory has room for it now.
	requireInvalidLines(t, cluster, first, "partial", partialBody, 5)
	requireValues(t, cluster, second, `{turbine="t8"}`, 0, 0)
	requireValues(t, cluster, second, `{turbine=~"t0|t1|t2|t3"}`, 4, 2)
	writeUntilAcknowledged(cluster, first, "all", formatFarmLines("north", 0, 7, 4)+formatFarmLines("north", 8, 9, 4))
	requireValues(t, cluster, second, `{_measurement="scada"}`, 8, 4)
}

// TestGoClientFollowsTheDirectory keeps one client through a full directory and a rebuild that frees entries.
func TestGoClientFollowsTheDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Flags: []string{"--directory-limit", "8"}})
	writer, err := goclient.New(goclient.Config{URLs: cluster.URLs()})
	requireNoError(t, err)
	defer writer.Close()
	write := func(farm string, first, end int, value int64) error {
		var batch goclient.Batch
		for turbine := first; turbine < end; turbine++ {
			source, err := goclient.NewSource("", "scada", map[string]string{"farm": farm, "turbine": fmt.Sprint("t", turbine)})
			requireNoError(t, err)
			requireNoError(t, batch.Add(source, time.Unix(1700000000, 0), goclient.Int("power", value)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		return writer.Write(ctx, &batch)
	}
	requireNoError(t, write("north", 0, 3, 1))
	requireNoError(t, write("south", 3, 6, 1))
	err = write("north", 6, 7, 2)
	refusal, isRefused := errors.AsType[*goclient.RefusedRowsError](err)
	if !isRefused || refusal.Rows[len(refusal.Rows)-1] != (goclient.RefusedRow{Index: 0, Reason: sharding.ErrDirectoryFull.Error()}) {
		t.Fatalf("error = %v, expected the refusal of row 0 by the full directory", err)
	}
	requireValues(t, cluster, cluster.Nodes[0], `{farm="south"}`, 3, 1)
	requireCommand(t, cluster.Nodes[1], "delete", `{farm="south"}`, "--confirm")
	requireCommand(t, cluster.Nodes[1], "directory", "rebuild")
	requireNoError(t, write("north", 6, 7, 2))
	requireValues(t, cluster, cluster.Nodes[0], `{turbine="t6"}`, 1, 2)
	writeUntilAcknowledged(cluster, cluster.Nodes[2], "moved", formatFarmLines("north", 3, 4, 3))
	requireNoError(t, write("south", 3, 4, 4))
	requireValues(t, cluster, cluster.Nodes[0], `{farm="south",turbine="t3"}`, 1, 4)
	requireValues(t, cluster, cluster.Nodes[1], `{farm="south"}`, 1, 4)
}

func TestForcedRecoveryRebuildsTheDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Proxies: true, Flags: []string{"--group-size", "2"}})
	survivor := cluster.Nodes[2]
	requireWrite(t, survivor, "kept", formatFarmLines("north", 0, 2, 1), http.StatusNoContent)
	requireValues(t, cluster, survivor, `{farm="north"}`, 2, 1)
	cluster.WaitUntilCaughtUp()
	cluster.Isolate(survivor)
	lost := formatFarmLines("north", 2, 8, 1)
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "lost", lost)
	cluster.Nodes[0].WipeDisk()
	cluster.Nodes[1].WipeDisk()
	cluster.ResetConnections()
	cluster.Heal()
	cluster.WaitUntil("the survivor leads every group", func() error {
		_, _ = survivor.Run("node", "force-recovery") // A listing exits with an error.
		if _, err := survivor.Run("node", "force-recovery", "--confirm"); err != nil {
			return err
		}
		return survivor.CheckReady()
	})
	writeUntilAcknowledged(cluster, survivor, "lost", lost)
	writeUntilAcknowledged(cluster, survivor, "kept", formatFarmLines("north", 0, 2, 1))
	requireValues(t, cluster, survivor, `{farm="north"}`, 8, 1)
	requireValues(t, cluster, survivor, `{_measurement="scada"}`, 8, 1)
}

func TestRestoreKeepsAssignmentsAndBatchIDs(t *testing.T) {
	runInParallel(t)
	flags, backupDirectory := []string{"--group-size", "2"}, t.TempDir()
	cluster := harness.Start(t, harness.Options{Nodes: 1, Flags: flags})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("north", 0, 5, 1), http.StatusNoContent)
	requireCommand(t, node, "directory", "rebuild")
	// The batch has turbines of two generations.
	original := formatFarmLines("north", 0, 9, 2)
	writeUntilAcknowledged(cluster, node, "original", original)
	writeUntilAcknowledged(cluster, node, "correction", formatFarmLines("north", 0, 9, 3))
	requireCommand(t, node, "backup", backupDirectory)

	restored := harness.Start(t, harness.Options{Backup: backupDirectory, Flags: flags})
	requireValues(t, restored, restored.Nodes[0], `{farm="north"}`, 9, 3)
	writeUntilAcknowledged(restored, restored.Nodes[1], "original", original)
	requireValues(t, restored, restored.Nodes[2], `{_measurement="scada"}`, 9, 3)
	writeUntilAcknowledged(restored, restored.Nodes[2], "more", formatFarmLines("north", 0, 14, 4))
	requireValues(t, restored, restored.Nodes[0], `{farm="north"}`, 14, 4)
	requireValues(t, restored, restored.Nodes[1], `{_measurement="scada"}`, 14, 4)
}

// TestRequestSplitByHashIsRefused sends what a client of release 0.2.0 sends.
func TestRequestSplitByHashIsRefused(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	node := cluster.Nodes[0]
	described := readJSON[binarywrite.Cluster](t, node, binarywrite.Path)
	described.LocalityKey = ""
	key := row.AppendSourceKey(nil, []row.Label{{Name: row.MeasurementLabel, Value: "scada"}, {Name: "turbine", Value: "t0"}})
	body := binarywrite.AppendRequest(nil, &binarywrite.Request{ClusterHash: described.Hash(), MaxTimestamp: 1, Parts: []binarywrite.Part{{
		Destination: described.HashSource(key), Rows: row.AppendNamedRow(nil, key, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}),
	}}})
	request, err := http.NewRequest(http.MethodPost, node.URL+binarywrite.Path, bytes.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Idempotency-Key", "hashed")
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusPreconditionFailed {
		t.Errorf("status = %d, expected 412, which the client retries", response.StatusCode)
	}
	requireValues(t, cluster, node, `{_measurement="scada"}`, 0, 0)
}

func TestEmptyLocalityKeyHashesForGood(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Flags: []string{"--locality-key", ""}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("north", 0, 50, 1), http.StatusNoContent)
	requireValues(t, cluster, node, `{farm="north"}`, 50, 1)
	status := readJSON[clusterstatus.Status](t, node, "/api/v1/cluster")
	if _, err := node.Run("directory"); err == nil || status.LocalityKey != "" {
		t.Errorf("the cluster has locality key %q and directory error %v, expected neither a key nor a directory", status.LocalityKey, err)
	}
}
