package system

import (
	"testing"

	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func startDashboards(t *testing.T, cluster *harness.Cluster, seed uint64) *dashboard.Workload {
	dashboards := dashboard.Start(dashboard.Options{URLs: cluster.URLs(), Credentials: cluster.Credentials, Seed: seed, SpoolDirectory: t.TempDir()})
	t.Cleanup(dashboards.Abort)
	return dashboards
}

// finishDashboards ends the workload on a cluster without faults, and requires that no answer was wrong.
func finishDashboards(t *testing.T, cluster *harness.Cluster, dashboards *dashboard.Workload) {
	t.Helper()
	err := dashboards.Finish(harness.Timeout)
	counts := dashboards.CountOperations()
	t.Logf("dashboard operations: %v", counts)
	requireNoError(t, err)
	for _, kind := range append(dashboard.QueryKinds(), "write_line", "write_remote", "write_spooled") {
		if counts[kind] < 20 {
			t.Errorf("the dashboards made %d operations of kind %s, too few to check anything", counts[kind], kind)
		}
	}
	requireNoError(t, dashboards.VerifyAllNodes(cluster.URLs(), harness.Timeout))
}
