package system

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// formatHashedLines returns one reading for each of 20 sources without a turbine and a farm.
func formatHashedLines(value int) (body string) {
	for mast := range 20 {
		body += fmt.Sprintf("weather,mast=m%d speed=%di 1700000000000000000\n", mast, value)
	}
	return body
}

// requireSeriesOnShards waits until the shards from firstShard on have expectedCount series.
func requireSeriesOnShards(t *testing.T, cluster *harness.Cluster, firstShard int, expectedCount int64) {
	cluster.WaitUntil(fmt.Sprintf("the shards from %d on have %d series", firstShard, expectedCount), func() error {
		var seriesCount int64
		shards := readJSON[clusterstatus.Status](t, cluster.Nodes[slices.IndexFunc(cluster.Nodes, (*harness.Node).IsRunning)], "/api/v1/cluster").Shards
		for _, shard := range shards[min(firstShard, len(shards)):] {
			if shard.SeriesCount != nil {
				seriesCount += *shard.SeriesCount
			}
		}
		if seriesCount != expectedCount {
			return fmt.Errorf("they have %d", seriesCount)
		}
		return nil
	})
}

func requireRefusedCommand(t *testing.T, node *harness.Node, expectedText string, arguments ...string) {
	t.Helper()
	if output, err := node.Run(arguments...); err == nil || !strings.Contains(output+err.Error(), expectedText) {
		t.Fatalf("%v: error %v and output %q, expected a failure with %q", arguments, err, output, expectedText)
	}
}

// forceRecoveryUntil confirms each listing of a forced recovery, until the status after it satisfies isRecovered.
func forceRecoveryUntil(t *testing.T, cluster *harness.Cluster, node *harness.Node, isRecovered func(clusterstatus.Status) bool) {
	cluster.WaitUntil("the forced recovery succeeds", func() error {
		_, _ = node.Run("node", "force-recovery") // A listing exits with an error.
		output, err := node.Run("node", "force-recovery", "--confirm")
		if status := readJSON[clusterstatus.Status](t, node, "/api/v1/cluster"); !isRecovered(status) {
			return errors.Join(fmt.Errorf("after %q, the groups are %+v", output, status.ListGroups()), err)
		}
		return nil
	})
}

// requireRoutesStatusOfEarlierClient asks for a route like the Go client of release 0.5.0, which sends no binarywrite.AddedShardsHeader.
func requireRoutesStatusOfEarlierClient(t *testing.T, node *harness.Node, turbine string, expectedStatus int) {
	t.Helper()
	key := sharding.Key{Turbine: sharding.HashName([]byte(turbine)), Farm: sharding.HashName([]byte("south"))}
	body := binarywrite.RoutesRequest{ClusterHash: readJSON[binarywrite.Cluster](t, node, binarywrite.Path).Hash(), Demands: []sharding.Demand{{Key: key, Weight: 1}}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+binarywrite.RoutesPath, bytes.NewReader(body.Encode()))
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		t.Errorf("the request for the route of %s got status %d, expected %d", turbine, response.StatusCode, expectedStatus)
	}
}

// startShardAddition repeats sensorlog shard add beside a schedule of faults, until it succeeds. It draws no random number.
// The result waits for that, and requires the exact count, and series on the added shards.
func startShardAddition(t *testing.T, cluster *harness.Cluster, previousCount int) (requireUsed func()) {
	const addedCount = 6
	node, urls := cluster.Nodes[0], strings.Join(cluster.URLs(), ",")
	var running sync.WaitGroup
	var err error
	t.Cleanup(running.Wait)
	running.Go(func() {
		for deadline := time.Now().Add(2 * harness.Timeout); time.Now().Before(deadline) && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if _, err = node.Run("shard", "add", fmt.Sprint(addedCount), "--from", fmt.Sprint(previousCount), "--url", urls); err == nil {
				t.Log("the added shards serve")
				return
			}
		}
	})
	return func() {
		running.Wait()
		requireNoError(t, err)
		cluster.WaitUntil("the added shards have series", func() error {
			body, err := node.Get("/api/v1/cluster")
			var status clusterstatus.Status
			if err := errors.Join(err, json.Unmarshal([]byte(body), &status)); err != nil {
				return err
			}
			hasSeries := func(shard clusterstatus.ShardStatus) bool { return shard.SeriesCount != nil && *shard.SeriesCount > 0 }
			if len(status.Shards) != previousCount+addedCount || !slices.ContainsFunc(status.Shards[previousCount:], hasSeries) {
				return fmt.Errorf("the cluster has %d shards, expected %d and series beyond the first %d", len(status.Shards), previousCount+addedCount, previousCount)
			}
			return nil
		})
	}
}

func TestAddedShardsTakeNewTurbines(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Flags: []string{"--group-size", "1"}})
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	writer, err := goclient.New(goclient.Config{URLs: cluster.URLs()})
	requireNoError(t, err)
	defer writer.Close()
	writeThroughClient := func(firstTurbine, endTurbine int) {
		var batch goclient.Batch
		for turbine := firstTurbine; turbine < endTurbine; turbine++ {
			source, err := goclient.NewSource("", "scada", map[string]string{"farm": "south", "turbine": fmt.Sprint("t", turbine)})
			requireNoError(t, err)
			requireNoError(t, batch.Add(source, time.Unix(1700000000, 0), goclient.Int("power", 2)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		requireNoError(t, writer.Write(ctx, &batch))
	}
	writeThroughClient(100, 104)
	oldBatch := formatFarmLines("north", 0, 12, 1) + formatHashedLines(1)
	writeUntilAcknowledged(cluster, first, "old", oldBatch)
	requireCommand(t, first, "directory", "rebuild")
	requireCommand(t, first, "retention", "set", "--readings", "30y", "--confirm")

	epoch := readJSON[directory.Summary](t, first, "/api/v1/directory").Epoch
	requireCommand(t, second, "shard", "add", "3")
	requireCommand(t, first, "shard", "add", "3", "--from", "2")
	requireRefusedCommand(t, first, "the cluster has 5 shards", "shard", "add", "1", "--from", "2")
	if summary := readJSON[directory.Summary](t, first, "/api/v1/directory"); summary.ShardCount != 5 || summary.Epoch != epoch {
		t.Fatalf("the directory is %+v, expected 5 shards in the unchanged epoch %d", summary, epoch)
	}

	// This batch commits only once the added shard has the floor in its log.
	requireInvalidLines(t, cluster, first, "expired", "scada,farm=north,turbine=t12 power=2i 1\n"+formatFarmLines("north", 12, 13, 2), 1)
	newBatch := formatFarmLines("north", 12, 18, 1)
	writeUntilAcknowledged(cluster, first, "new", newBatch)
	writeThroughClient(100, 107)
	requireSeriesOnShards(t, cluster, 2, 9)
	requireRoutesStatusOfEarlierClient(t, first, "t100", http.StatusOK)
	requireRoutesStatusOfEarlierClient(t, first, "t106", http.StatusServiceUnavailable)
	writeUntilAcknowledged(cluster, second, "correction", formatFarmLines("north", 0, 18, 2)+formatHashedLines(2))
	requireRetriesIgnored := func(cluster *harness.Cluster) {
		t.Helper()
		for _, node := range cluster.Nodes {
			writeUntilAcknowledged(cluster, node, "old", oldBatch)
			writeUntilAcknowledged(cluster, node, "new", newBatch)
			requireValues(t, cluster, node, `{_measurement=~"scada|weather"}`, 45, 2)
			requireValues(t, cluster, node, `{farm="north"}`, 18, 2)
		}
	}
	requireRetriesIgnored(cluster)

	cluster.KillAll()
	cluster.StartStoppedNodes() // With --shards 2.
	cluster.WaitUntilReady()
	runUntilSuccess(cluster, first, "directory", "rebuild")
	requireRetriesIgnored(cluster)

	backupDirectory := t.TempDir()
	requireCommand(t, first, "backup", backupDirectory)
	runUntilSuccess(cluster, second, "delete", `{_measurement="scada"}`, "--confirm")
	requireValues(t, cluster, first, `{_measurement=~"scada|weather"}`, 20, 2)
	cluster.KillAll()
	restored := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Backup: backupDirectory})
	requireRetriesIgnored(restored)
	runUntilSuccess(restored, restored.Nodes[0], "shard", "add", "1", "--from", "5")
	writeUntilAcknowledged(restored, restored.Nodes[0], "restored", formatFarmLines("east", 200, 201, 2))
	requireSeriesOnShards(t, restored, 5, 1)
	if layout := readJSON[binarywrite.Cluster](t, restored.Nodes[0], binarywrite.Path).Layout; layout.ShardCount != 2 {
		t.Errorf("the restored cluster has the layout %+v, expected the hash modulus 2", layout)
	}
}

// TestNodeWithAnOldMapOmitsNoAddedShard asks a node that has missed the addition, and reaches only the nodes of the first shards.
func TestNodeWithAnOldMapOmitsNoAddedShard(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 4, Shards: 2, Proxies: true, Flags: []string{"--group-size", "1"}})
	first, stale := cluster.Nodes[0], cluster.Nodes[3]
	writeUntilAcknowledged(cluster, stale, "old", formatFarmLines("north", 0, 4, 1))
	cluster.Isolate(stale)
	runUntilSuccess(cluster, first, "shard", "add", "2", "--from", "2")
	writeUntilAcknowledged(cluster, first, "new", formatFarmLines("south", 4, 8, 1))
	requireSeriesOnShards(t, cluster, 2, 4)
	if shards := readJSON[clusterstatus.Status](t, stale, "/api/v1/cluster").Shards; len(shards) != 2 {
		t.Fatalf("the isolated node knows %d shards, expected 2", len(shards))
	}
	// The read has chosen its shards before the node can learn of the addition.
	time.AfterFunc(500*time.Millisecond, cluster.Heal)
	readings, err := client.ReadReadings(stale.URL, apiclient.Query{Selector: `{_measurement="scada"}`})
	if err == nil && len(readings) != 8 {
		t.Fatalf("the node with the old map returned %d readings, expected 8 or an error", len(readings))
	}
	requireValues(t, cluster, stale, `{_measurement="scada"}`, 8, 1)
}

// TestAddedShardsSurviveAForcedRecovery loses two of three nodes, and with them the metadata group.
func TestAddedShardsSurviveAForcedRecovery(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Flags: []string{"--group-size", "1"}})
	survivor := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, survivor, "old", formatFarmLines("north", 0, 4, 1))
	requireCommand(t, survivor, "shard", "add", "2")
	newBatch := formatFarmLines("north", 4, 8, 0)
	writeUntilAcknowledged(cluster, survivor, "new", newBatch)
	writeUntilAcknowledged(cluster, survivor, "correction", formatFarmLines("north", 4, 8, 1))
	cluster.WaitUntilCaughtUp()
	for _, node := range cluster.Others(survivor) {
		node.WipeDisk()
	}
	forceRecoveryUntil(t, cluster, survivor, func(status clusterstatus.Status) bool {
		return !slices.ContainsFunc(status.ListGroups(), func(shard clusterstatus.ShardStatus) bool { return len(shard.Replicas) != 1 })
	})
	writeUntilAcknowledged(cluster, survivor, "new", newBatch)
	writeUntilAcknowledged(cluster, survivor, "later", formatFarmLines("south", 8, 12, 1))
	requireValues(t, cluster, survivor, `{_measurement="scada"}`, 12, 1)
	requireSeriesOnShards(t, cluster, 2, 6)
}

// addPendingShards adds two shards to the two of cluster. It keeps lost apart from another founder, so that their first election waits.
func addPendingShards(t *testing.T, cluster *harness.Cluster) (controller, lost *harness.Node) {
	cluster.WaitUntil("the addition is accepted", func() error {
		leader := readJSON[clusterstatus.Status](t, cluster.Nodes[0], "/api/v1/cluster").Metadata.Leader
		if leader == "" {
			return errors.New("the metadata group has no leader")
		}
		controller = cluster.Node(leader)
		others := cluster.Others(controller)
		lost = others[0]
		cluster.Heal()
		cluster.Partition(others[:1], others[1:])
		_, err := controller.Run("shard", "add", "2", "--from", "2", "--no-wait")
		return err
	})
	return controller, lost
}

// TestLostFounderDelaysOnlyTheAddedShards loses a founder before the first election.
func TestLostFounderDelaysOnlyTheAddedShards(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Proxies: true, Flags: []string{"--group-size", "1"}})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "old", formatFarmLines("north", 0, 4, 1))
	controller, lost := addPendingShards(t, cluster)
	lost.Kill()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, controller, "meanwhile", formatFarmLines("north", 4, 8, 1))
	requireValues(t, cluster, controller, `{_measurement="scada"}`, 8, 1)
	requireRefusedCommand(t, controller, "shard add 2 --from 2", "shard", "add", "2")
	if status := readJSON[clusterstatus.Status](t, controller, "/api/v1/cluster"); status.PendingShardCount != 2 || status.Health != clusterstatus.Degraded {
		t.Fatalf("the cluster is %s with %d pending shards, expected degraded with 2: %+v", status.Health, status.PendingShardCount, status.Problems)
	}
	forceRecoveryUntil(t, cluster, controller, func(status clusterstatus.Status) bool { return status.CountLeaders() == 4 })
	runUntilSuccess(cluster, controller, "shard", "add", "2", "--from", "2")
	writeUntilAcknowledged(cluster, controller, "new", formatFarmLines("north", 8, 12, 1))
	requireSeriesOnShards(t, cluster, 2, 4)
}

// TestSecondForcedRecoveryOutranksTheStartOfAddedShards starts added shards without one founder, which then has the only disk.
func TestSecondForcedRecoveryOutranksTheStartOfAddedShards(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Proxies: true, Flags: []string{"--group-size", "1"}})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "old", formatFarmLines("north", 0, 4, 1))
	cluster.WaitUntilCaughtUp()
	controller, absent := addPendingShards(t, cluster)
	cluster.WaitUntil("the absent founder has saved the addition", func() error {
		const mapOffset = 8 // After the checksum and the node ID.
		encoded, err := os.ReadFile(filepath.Join(absent.DataDirectory, "cluster-map"))
		if err != nil {
			return err
		}
		stored, err := clustermap.Decode(encoded[mapOffset:])
		if err == nil && stored.PendingShardCount != 2 {
			err = fmt.Errorf("its map has %d pending shards, expected 2", stored.PendingShardCount)
		}
		return err
	})
	absent.Kill()
	cluster.Heal()
	forceRecoveryUntil(t, cluster, controller, func(status clusterstatus.Status) bool { return status.CountLeaders() == 4 })
	runUntilSuccess(cluster, controller, "shard", "add", "2", "--from", "2")
	writeUntilAcknowledged(cluster, controller, "lost", formatFarmLines("north", 4, 8, 1))
	lostTerm := readJSON[clusterstatus.Status](t, controller, "/api/v1/cluster").Shards[2].Term
	originalDisk := controller.LeaveHost()
	for _, node := range cluster.Others(absent) {
		node.WipeDisk()
	}
	cluster.StartStoppedNodes()
	cluster.WaitUntil("the founder answers", func() error {
		_, err := absent.Get("/api/v1/cluster")
		return err
	})
	forceRecoveryUntil(t, cluster, absent, func(status clusterstatus.Status) bool { return status.CountLeaders() == 4 })
	for _, shard := range readJSON[clusterstatus.Status](t, absent, "/api/v1/cluster").Shards[2:] {
		if actual, lostEpoch := consensus.EpochOf(shard.Term), consensus.EpochOf(lostTerm); lostEpoch == 0 || actual <= lostEpoch {
			t.Fatalf("shard %d is in epoch %d, expected one above the lost epoch %d", shard.ID, actual, lostEpoch)
		}
	}
	writeUntilAcknowledged(cluster, absent, "new", formatFarmLines("north", 0, 8, 2))
	controller.RestoreDisk(originalDisk)
	controller.Start()
	cluster.WaitUntilCaughtUp()
	for _, node := range cluster.Nodes {
		requireValues(t, cluster, node, `{_measurement="scada"}`, 8, 2)
	}
}

// TestRolledBackMapAdoptsTheAddedShards recovers the metadata group from an old disk, while no other node has saved a newer map.
func TestRolledBackMapAdoptsTheAddedShards(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 6, Shards: 2, Flags: []string{"--group-size", "1"}})
	oldDiskNode, lostNodes, dataNodes := cluster.Nodes[0], cluster.Nodes[1:3], cluster.Nodes[3:]
	writeUntilAcknowledged(cluster, oldDiskNode, "north", formatFarmLines("north", 0, 4, 1))
	cluster.WaitUntilCaughtUp()
	oldDisk, oldFiles := oldDiskNode.CopyDisk(), map[string][]byte{}
	for _, node := range dataNodes {
		for _, name := range []string{"identity", "cluster-map"} {
			path := filepath.Join(node.DataDirectory, name)
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			oldFiles[path] = content
		}
	}
	// Shard 2 is placed on the first three nodes, and is lost with t4. Shard 3 is on dataNodes, and gets t5.
	runUntilSuccess(cluster, oldDiskNode, "shard", "add", "2", "--from", "2")
	writeUntilAcknowledged(cluster, oldDiskNode, "lost", formatFarmLines("east", 4, 5, 1))
	newBatch := formatFarmLines("south", 5, 6, 0)
	writeUntilAcknowledged(cluster, oldDiskNode, "new", newBatch)
	writeUntilAcknowledged(cluster, oldDiskNode, "correction", formatFarmLines("south", 5, 6, 1))
	requireSeriesOnShards(t, cluster, 3, 1)
	cluster.KillAll()
	for path, content := range oldFiles {
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	oldDiskNode.RestoreDisk(oldDisk)
	for _, node := range cluster.Nodes {
		if !slices.Contains(lostNodes, node) {
			node.Start()
		}
	}
	cluster.WaitUntil("the metadata group is listed for a forced recovery", func() error {
		if output, err := oldDiskNode.Run("node", "force-recovery"); !strings.Contains(output, "metadata") {
			return errors.Join(fmt.Errorf("the listing is %q", output), err)
		}
		_, err := oldDiskNode.Run("node", "force-recovery", "--confirm")
		return err
	})
	cluster.WaitUntil("the map adopts the added shards", func() error {
		status, err := oldDiskNode.Status()
		if len(status.Shards) != 4 {
			return errors.Join(fmt.Errorf("it has %d shards", len(status.Shards)), err)
		}
		return nil
	})
	if !strings.Contains(oldDiskNode.ReadProcessLog(), "adopts the added shards") {
		t.Fatal("the controller has not logged an adoption")
	}
	if readings, err := client.ReadReadings(oldDiskNode.URL, apiclient.Query{Selector: `{_measurement="scada"}`}); err == nil {
		t.Fatalf("a read without shard 2 returned %d readings, expected an error", len(readings))
	}
	forceRecoveryUntil(t, cluster, oldDiskNode, func(status clusterstatus.Status) bool { return status.CountLeaders() == 4 })
	for _, node := range append([]*harness.Node{oldDiskNode}, dataNodes...) {
		writeUntilAcknowledged(cluster, node, "new", newBatch)
		requireValues(t, cluster, node, `{_measurement="scada"}`, 5, 1)
		requireValues(t, cluster, node, `{farm="south"}`, 1, 1)
	}
}

func TestClusterWithoutDirectoryRefusesAddedShards(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Flags: []string{"--locality-key="}}).Nodes[0]
	requireRefusedCommand(t, node, "no directory", "shard", "add", "1")
	requireRefusedCommand(t, node, "no directory", "shard", "add", "1", "--from", "8")
	requireWrite(t, node, "", formatFleetLines(1), http.StatusNoContent)
}
