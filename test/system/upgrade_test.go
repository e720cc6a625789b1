package system

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

// testUpgrade runs the workloads on previousBinary until it has merged, and continues them on this version,
// which also restores a backup of the previous one.
func testUpgrade(t *testing.T, previousBinary string) {
	t.Parallel()
	currentBinary := harness.Binary(t)
	for name, upgrade := range map[string]func(w *workload){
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
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			options := newCompactingOptions()
			options.Binary = previousBinary
			cluster := harness.Start(t, options)
			w, dashboards := startWorkload(t, cluster, load.Options{}), startDashboards(t, cluster, dashboard.Options{OmitsReports: true})
			backups := newBackups(w, dashboards)
			waitForIncrease(cluster, cluster.Nodes[0], compactionBytesMetric, 10e6)
			backups.startBackup()
			backups.running.Wait()
			time.Sleep(5 * time.Second)
			w.recordFault("upgrade of "+name, func() { upgrade(w) })
			cluster.WaitUntilReady()
			waitForIncrease(cluster, cluster.Nodes[0], compactionBytesMetric, 10e6)
			backups.startBackup()
			backups.verifyRestores()
			finishDashboards(t, cluster, dashboards)
			w.finishAndVerify()
		})
	}
}
