package system

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// TestUpgradeFromPreviousRelease tests the upgrade from each executable that SENSORLOG_TEST_PREVIOUS_BINARY lists.
func TestUpgradeFromPreviousRelease(t *testing.T) {
	previousBinaries := filepath.SplitList(os.Getenv("SENSORLOG_TEST_PREVIOUS_BINARY"))
	if len(previousBinaries) == 0 {
		t.Skip("SENSORLOG_TEST_PREVIOUS_BINARY is not set")
	}
	t.Parallel()
	for _, previousBinary := range previousBinaries {
		t.Run(filepath.Base(previousBinary), func(t *testing.T) { testUpgrade(t, previousBinary) })
	}
}

// findSupportedFormat returns the format version of a new cluster of binary.
func findSupportedFormat(t *testing.T, binary string) topology.FormatVersion {
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Binary: binary})
	defer cluster.KillAll()
	return readFormatVersion(t, cluster.Nodes[0])
}

func readFormatVersion(t *testing.T, node *harness.Node) topology.FormatVersion {
	t.Helper()
	encoded, err := node.Get("/api/v1/cluster")
	requireNoError(t, err)
	var status struct {
		FormatVersion topology.FormatVersion `json:"format_version"`
	}
	requireNoError(t, json.Unmarshal([]byte(encoded), &status))
	return status.FormatVersion
}

// testUpgrade runs the workloads on previousBinary until it has merged, and continues them on this version,
// which also restores a backup of the previous one.
func testUpgrade(t *testing.T, previousBinary string) {
	t.Parallel()
	currentBinary, previousFormat := harness.Binary(t), findSupportedFormat(t, previousBinary)
	upgrades := map[string]func(w *workload){
		// The directories have a WAL tail with late data, deletions and uncommitted entries.
		"all nodes after a crash": func(w *workload) {
			w.cluster.KillAll()
			w.cluster.SetBinary(currentBinary)
			w.cluster.StartStoppedNodes()
		},
		// In each mix of versions, each node is emptied once and rebuilt from the others.
		"one node at a time": func(w *workload) {
			for upgradedIndex, upgraded := range w.cluster.Nodes {
				upgraded.Stop()
				w.cluster.SetBinary(currentBinary)
				upgraded.Start()
				w.cluster.WaitUntilCaughtUp()
				time.Sleep(6 * time.Second) // The node leads again.
				if upgradedIndex == len(w.cluster.Nodes)-1 {
					break
				}
				if previousFormat < topology.Format6 {
					requireRefusedCommand(w.t, upgraded, "first upgrade every node", "shard", "add", "1")
					requireRefusedCommand(w.t, upgraded, "first upgrade every node", "tiering", "set", "file://"+w.t.TempDir())
				}
				for index, node := range w.cluster.Nodes {
					if index > upgradedIndex {
						w.cluster.SetBinary(previousBinary)
					}
					node.WipeDisk()
					node.Start()
					waitUntilFullyReplicated(w.cluster)
				}
			}
		},
	}
	if previousFormat < topology.MinimumFormat {
		delete(upgrades, "one node at a time")
		t.Run("one node at a time is refused", func(t *testing.T) { testRefusedRollingUpgrade(t, previousBinary) })
	} else {
		t.Run("days expire meanwhile", func(t *testing.T) { testExpiryDuringTheUpgrade(t, previousBinary, previousFormat >= topology.Format6) })
	}
	for name, upgrade := range upgrades {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			options := newCompactingOptions()
			options.Binary = previousBinary
			objectDirectory := t.TempDir()
			cluster := harness.Start(t, options)
			w, dashboards := startWorkload(t, cluster, load.Options{}), startDashboards(t, cluster, dashboard.Options{OmitsReports: true})
			backups := newBackups(w, dashboards)
			waitForIncrease(cluster, cluster.Nodes[0], compactionBytesMetric, 10e6)
			backups.startBackup()
			backups.running.Wait()
			time.Sleep(5 * time.Second)
			w.recordFault("upgrade of "+name, func() { upgrade(w) })
			cluster.WaitUntilReady()
			waitForStatusText(cluster, cluster.Nodes[0], fmt.Sprintf("Format version %d", topology.NewestFormat))
			waitForIncrease(cluster, cluster.Nodes[0], compactionBytesMetric, 10e6)
			hasTiering := name == "all nodes after a crash" // The other variant already takes longest.
			if hasTiering {                                 // The segments of both releases move to objects.
				runUntilSuccess(cluster, cluster.Nodes[0], "tiering", "set", "file://"+objectDirectory, "--after", "0s")
				runUntilSuccess(cluster, cluster.Nodes[0], "tiering", "run")
			}
			backups.startBackup()
			backups.verifyRestores(hasTiering)
			finishDashboards(t, cluster, dashboards, func() {})
			w.finishAndVerify()
		})
	}
}

// testRefusedRollingUpgrade mixes this version with previousBinary in both orders under load, and then finishes the upgrade.
func testRefusedRollingUpgrade(t *testing.T, previousBinary string) {
	runInParallel(t)
	options := newCompactingOptions()
	options.Binary = previousBinary
	cluster := harness.Start(t, options)
	w := startWorkload(t, cluster, load.Options{})
	waitForIncrease(cluster, cluster.Nodes[0], compactionBytesMetric, 1)
	currentBinary, node := harness.Binary(t), cluster.Nodes[0]
	waitForLog := func(expected string) {
		cluster.WaitUntil("the node logs the refusal", func() error {
			if !strings.Contains(node.ReadProcessLog(), expected) {
				return fmt.Errorf("the log of %s lacks %q", node.Name, expected)
			}
			return nil
		})
	}
	w.recordFault("upgrade of one node", func() {
		node.Stop()
		cluster.SetBinary(currentBinary)
		node.StartExpectingExit()
		waitForLog("stop all nodes and then start this release on each")
		node.Kill()
		cluster.SetBinary(previousBinary) // The directory is unchanged, so the previous release opens it.
		node.Start()
		cluster.WaitUntilCaughtUp()
	})
	w.recordFault("upgrade of all nodes but one", func() {
		cluster.KillAll()
		cluster.SetBinary(currentBinary)
		for _, other := range cluster.Others(node) {
			other.Start()
		}
		waitForStatusText(cluster, cluster.Nodes[1], fmt.Sprintf("Format version %d", topology.NewestFormat))
		cluster.SetBinary(previousBinary)
		node.Start()
		waitForLog("stop that node, and start the cluster's release on its data directory")
		node.Kill()
		cluster.SetBinary(currentBinary)
		node.Start()
		cluster.WaitUntilCaughtUp()
	})
	w.finishAndVerify()
}
