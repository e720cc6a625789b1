package security

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// revokeAfterDiskCopy revokes a token without and one with a scope on every node, kills node, and gives it a disk from before that.
func (f *scopeFixture) revokeAfterDiskCopy(node *harness.Node) (revoked []string) {
	revoked = []string{f.runUntilSuccess(f.Nodes[0], "token", "create", "--role", "read,write", "--token", f.admin), f.createScopedToken("power")}
	f.runUntilSuccess(f.Nodes[0], "token", "revoke", computeTokenID(f.createScopedToken("power")), "--token", f.admin) // Every node saves its scoped tokens.
	f.waitForStatus(node, scopedCall, revoked[0], http.StatusOK)
	node.Stop()
	diskCopy := node.CopyDisk()
	node.Start()
	for _, token := range revoked {
		f.runUntilSuccess(f.Nodes[0], "token", "revoke", computeTokenID(token), "--token", f.admin)
	}
	node.RestoreDisk(diskCopy)
	node.PowerOff()
	return revoked
}

func TestLoneNodeOnAnOldDiskAcceptsNoRevokedToken(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Shards: 1})
	restored := f.Nodes[2]
	revoked := f.revokeAfterDiskCopy(restored)
	f.KillAll()
	restored.Start()
	f.waitForStatus(restored, "GET /api/v1/cluster", f.admin, http.StatusOK) // The operator on the node's machine can still diagnose it.
	for _, token := range revoked {
		f.requireStatus(restored, "GET /api/v1/cluster", token, http.StatusServiceUnavailable)
	}
	f.requireStatus(restored, scopedCall, f.admin, http.StatusServiceUnavailable)
}

func TestOldDiskLearnsRevocationsWithoutTheMetadataGroup(t *testing.T) {
	// With 6 nodes, the single shard is on n1 to n3, and the metadata group on n4 to n6.
	f := startClusterWithAdmin(t, harness.Options{Nodes: 6, Shards: 1})
	restored, valid := f.Nodes[2], f.createScopedToken("power")
	f.waitForStatus(f.Nodes[0], writeCall, valid, http.StatusNoContent)
	revoked := f.revokeAfterDiskCopy(restored)
	for _, node := range f.Nodes[3:] {
		node.Kill()
	}
	restored.Start()
	f.waitForStatus(restored, scopedCall, valid, http.StatusOK)
	f.waitForStatus(restored, writeCall, valid, http.StatusNoContent)
	for _, token := range revoked {
		f.requireStatus(restored, scopedCall, token, http.StatusServiceUnavailable) // An unknown token needs the metadata group.
	}
}

// The survivor cannot tell its disk from one of a cluster in which nothing was revoked.
func TestKnownIssueForcedRecoveryFromAnOldDiskRestoresARevokedToken(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Shards: 1})
	survivor := f.Nodes[0]
	revoked := f.revokeAfterDiskCopy(survivor)
	f.listRecoveryFromFirstNode(f.admin)
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm", "--token", f.admin)
	f.waitForStatus(survivor, "GET /api/v1/tokens", f.admin, http.StatusOK)
	knownissue.ExpectFailure(t, f.checkStatus(survivor, scopedCall, revoked[0], http.StatusUnauthorized))
}

// The two nodes cannot tell their disks and witnesses from those of a restart while the third node is down.
func TestKnownIssueTwoSnapshotsFromBeforeTheFirstTokenAreOpen(t *testing.T) {
	f := startClusterWithoutTLS(t)
	f.KillAll()
	var snapshots []harness.DiskCopy
	for _, node := range f.Nodes[:2] {
		snapshots = append(snapshots, node.LeaveHost())
	}
	f.StartStoppedNodes()
	f.runUntilSuccess(f.Nodes[0], "token", "create", "--role", "admin")
	f.KillAll()
	for index, node := range f.Nodes[:2] {
		node.RestoreDisk(snapshots[index])
		node.Start()
	}
	(&scopeFixture{fixture: f}).sendRequest(f.Nodes[0], "", scopedCall, "") // It waits until the node has confirmed its map.
	knownissue.ExpectFailure(t, f.checkStatus(f.Nodes[0], scopedCall, "", http.StatusUnauthorized))
}
