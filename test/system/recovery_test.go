package system

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// requireNoService requires that the nodes answer no leader read and acknowledge
// no write. Each refusal takes the server's whole timeout or is repeated, so the
// check spans several election timeouts.
func requireNoService(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, node := range nodes {
			readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `{_measurement="fleet",turbine="t0"}`})
			if !errors.Is(err, apiclient.ErrUnavailable) {
				t.Fatalf("%s returned %v and error %v, expected status 503", node.Name, readings, err)
			}
		}
	}
	requireWrite(t, nodes[0], "", "probe value=1 1", http.StatusServiceUnavailable)
}

func requireFleetValueOnAllNodes(cluster *harness.Cluster, expected int64) {
	for _, node := range cluster.Nodes {
		if node.IsRunning() {
			cluster.WaitUntil(node.Name+" returns the acknowledged value", func() error {
				return errors.Join(checkFleetValue(node, false, expected), checkFleetValue(node, true, expected))
			})
		}
	}
}

// TestUntrustedDiskFormsNoMajority loses one of the two copies of a write while
// the other copy is down. The untrusted and the lagging node must wait for it.
func TestUntrustedDiskFormsNoMajority(t *testing.T) {
	t.Parallel()
	for name, prepareLoss := range map[string]func(*harness.Node) (loseDisk func()){
		"empty disk": func(node *harness.Node) func() { return node.WipeDisk },
		"old disk": func(node *harness.Node) func() {
			diskCopy := node.CopyDisk()
			return func() { node.RestoreDisk(diskCopy) }
		},
		"old disk after a reboot": func(node *harness.Node) func() {
			diskCopy := node.CopyDisk()
			return func() { node.RestoreDisk(diskCopy); node.PowerOff() }
		},
		"old disk with its witness": func(node *harness.Node) func() {
			formerHost := node.LeaveHost()
			node.Start()
			return func() { node.RestoreDisk(formerHost) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{})
			holder, untrusted, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			requireWrite(t, holder, "", formatFleetLines(1), http.StatusNoContent)
			cluster.WaitUntilCaughtUp()
			loseDisk := prepareLoss(untrusted)
			cluster.WaitUntilReady()
			lagging.Kill()
			writeUntilAcknowledged(cluster, holder, "second", formatFleetLines(2))
			cluster.KillAll()
			loseDisk()
			untrusted.Start()
			lagging.Start()
			requireNoService(t, lagging, untrusted)
			if readings, err := client.ReadReadings(untrusted.URL, apiclient.Query{Selector: "power", IsFollower: true}); err == nil {
				t.Errorf("%s answered a follower read with %d readings before it caught up", untrusted.Name, len(readings))
			}
			holder.Start()
			requireFleetValueOnAllNodes(cluster, 2)
		})
	}
}

func TestRestartedNodeFormsMajorityAtOnce(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	requireWrite(t, cluster.Nodes[0], "", formatFleetLines(1), http.StatusNoContent)
	requireFleetValueOnAllNodes(cluster, 1)
	survivor := cluster.Nodes[0]
	for _, node := range cluster.Others(survivor) {
		node.Kill()
	}
	requireNoService(t, survivor)
	requireNoError(t, checkFleetValue(survivor, true, 1))
	cluster.Nodes[1].Start()
	writeUntilAcknowledged(cluster, survivor, "second", formatFleetLines(2))
	requireFleetValueOnAllNodes(cluster, 2)
}

func TestVouchEndsTheWaitForAPeer(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	survivor, rebooted, absent := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	absent.Kill()
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	rebooted.Reboot()
	requireNoService(t, survivor, rebooted)
	if output, _ := survivor.Run("status"); !strings.Contains(output, "wait for "+absent.Name) || !strings.Contains(output, "vouch") {
		t.Errorf("status does not name %s and the remedy:\n%s", absent.Name, output)
	}
	if _, err := survivor.Run("node", "vouch", rebooted.Name); err == nil {
		t.Error("vouch succeeded without --confirm")
	}
	_, err := survivor.Run("node", "vouch", rebooted.Name, "--confirm")
	requireNoError(t, err)
	requireFleetValueOnAllNodes(cluster, 1)
	writeUntilAcknowledged(cluster, rebooted, "second", formatFleetLines(2))
	absent.Start()
	requireFleetValueOnAllNodes(cluster, 2)
}

func TestForcedRecoveryKeepsTheSurvivorsData(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	survivor := cluster.Nodes[0]
	for value := range 2 { // The second write uses the source IDs that the first one cached.
		requireWrite(t, survivor, "", formatFleetLines(value), http.StatusNoContent)
	}
	cluster.WaitUntilCaughtUp()
	for _, node := range cluster.Others(survivor) {
		node.WipeDisk()
	}
	requireNoService(t, survivor)
	if output, err := survivor.Run("node", "force-recovery"); err == nil || !strings.Contains(output, "lost") {
		t.Errorf("force-recovery without --confirm: error %v, expected a refusal that states what is lost:\n%s", err, output)
	}
	_, err := survivor.Run("node", "force-recovery", "--confirm")
	requireNoError(t, err)
	requireFleetValueOnAllNodes(cluster, 1)
	writeUntilAcknowledged(cluster, survivor, "after", formatFleetLines(2))

	cluster.StartStoppedNodes()
	waitUntilFullyReplicated(cluster)
	survivor.Kill()
	requireFleetValueOnAllNodes(cluster, 2)
}

// TestMajorityOfEmptyDisksWaitsForOperator loses both copies of a write. The third replica must not hide that.
func TestMajorityOfEmptyDisksWaitsForOperator(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	lagging := cluster.Nodes[2]
	requireWrite(t, lagging, "", formatFleetLines(1), http.StatusNoContent)
	requireFleetValueOnAllNodes(cluster, 1)
	lagging.Kill()
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "lost", formatFleetLines(2))
	for _, node := range cluster.Others(lagging) {
		node.WipeDisk()
	}
	cluster.StartStoppedNodes()
	requireNoService(t, cluster.Nodes...)
	if output, _ := lagging.Run("status"); !strings.Contains(output, "force-recovery") {
		t.Errorf("status does not name the remedy:\n%s", output)
	}
	_, err := lagging.Run("node", "force-recovery", "--confirm")
	requireNoError(t, err)
	waitUntilFullyReplicated(cluster)
	requireFleetValueOnAllNodes(cluster, 1)
}
