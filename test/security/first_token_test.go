package security

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

const createAdminTokenCall = "POST /api/v1/tokens?roles=admin"

func startClusterWithoutTLS(t *testing.T) *fixture {
	return &fixture{Cluster: harness.Start(t, harness.Options{}), t: t, client: newClient(nil)}
}

// restoreDiskFromBeforeTheFirstToken creates that token, and kills all nodes.
func (f *fixture) restoreDiskFromBeforeTheFirstToken(node *harness.Node) (admin string) {
	node.Stop()
	diskCopy := node.CopyDisk()
	node.Start()
	admin = f.runUntilSuccess(node, "token", "create", "--role", "admin")
	f.KillAll()
	node.RestoreDisk(diskCopy)
	return admin
}

func TestNodeOnADiskFromBeforeTheFirstTokenIsClosed(t *testing.T) {
	f := startClusterWithoutTLS(t)
	lagging := f.Nodes[2]
	admin := f.restoreDiskFromBeforeTheFirstToken(lagging)

	lagging.Start()
	f.waitForStatus(lagging, "GET /api/v1/cluster", "", http.StatusOK) // The operator on the node's machine can still diagnose it.
	for _, call := range []string{"GET /debug/pprof/goroutine", "GET /api/v1/retention", createAdminTokenCall} {
		f.requireStatus(lagging, call, "", http.StatusServiceUnavailable)
	}
	proxied, err := http.NewRequest(http.MethodPost, lagging.URL+"/api/v1/force-recovery", nil)
	if err != nil {
		t.Fatal(err)
	}
	proxied.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := f.client.Do(proxied)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("a forced recovery through a proxy got status %d, expected 503", response.StatusCode)
	}

	f.StartStoppedNodes()
	f.waitForStatus(lagging, writeCall, admin, http.StatusNoContent)
	f.requireStatus(lagging, createAdminTokenCall, "", http.StatusUnauthorized)
}

func TestDamagedMapKeepsTokensAndRevocations(t *testing.T) {
	f := startClusterWithoutTLS(t)
	node := f.Nodes[2]
	first := f.runCommand(node, "token", "create", "--role", "admin")
	second := f.runCommand(node, "token", "rotate", computeTokenID(first), "--overlap", "0s", "--token", first)
	f.KillAll()
	if err := os.WriteFile(filepath.Join(node.DataDirectory, "cluster-map"), []byte("damaged file"), 0o644); err != nil {
		t.Fatal(err)
	}
	node.Start()
	f.waitForStatus(node, "GET /api/v1/retention", second, http.StatusOK)
	f.requireStatus(node, "GET /api/v1/retention", first, http.StatusServiceUnavailable) // An unknown token needs the metadata group.
	f.requireStatus(node, "GET /api/v1/retention", "", http.StatusUnauthorized)
}

func computeTokenID(secret string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))[:12]
}

func TestEmptiedNodeDoesNotConfirmAMissedFirstToken(t *testing.T) {
	f := startClusterWithoutTLS(t)
	emptied, lagging := f.Nodes[1], f.Nodes[2]
	f.restoreDiskFromBeforeTheFirstToken(lagging)
	emptied.WipeDisk()
	lagging.Start()
	emptied.Start()
	for _, node := range []*harness.Node{emptied, lagging} {
		f.waitForStatus(node, "GET /api/v1/cluster", "", http.StatusOK)
	}
	for _, node := range []*harness.Node{emptied, lagging} {
		f.requireStatus(node, "GET /debug/pprof/goroutine", "", http.StatusServiceUnavailable)
	}
}

func TestFirstTokenNeedsEveryNode(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true, Shards: 1}), t: t, client: newClient(nil)}
	missing := f.Nodes[2]
	for _, fault := range []struct{ begin, end func() }{
		{func() { f.Isolate(missing) }, f.Heal},
		{missing.Kill, func() { missing.Start() }},
	} {
		fault.begin()
		f.requireFirstTokenRefused(missing)
		fault.end()
	}
	admin := f.runUntilSuccess(f.Nodes[0], "token", "create", "--role", "admin")
	joined := f.NewNode()
	joined.Start()
	f.waitForStatus(joined, "GET /api/v1/retention", admin, http.StatusOK)
	f.KillAll()
	for _, node := range f.Nodes { // Each enforces from its own disk.
		node.Start()
		if node == joined { // A lone node without a replica has no evidence that its disk is current, and accepts no token.
			f.waitForStatus(node, "GET /api/v1/cluster", admin, http.StatusOK)
			f.requireStatus(node, "GET /api/v1/retention", admin, http.StatusServiceUnavailable)
		} else {
			f.waitForStatus(node, "GET /api/v1/retention", admin, http.StatusOK)
		}
		f.waitForStatus(node, "GET /api/v1/cluster", admin, http.StatusOK)
		f.requireStatus(node, "GET /api/v1/retention", "", http.StatusUnauthorized)
		node.Kill()
	}
}

func TestNodeBehindAFirewallPreventsTheFirstToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true, Shards: 1}), t: t, client: newClient(nil)}
	f.RefuseConnections(f.Nodes[2])
	f.requireFirstTokenRefused(f.Nodes[2])
}

// requireFirstTokenRefused expects that a creation names the node missing, and leaves the cluster as it was.
func (f *fixture) requireFirstTokenRefused(missing *harness.Node) {
	f.t.Helper()
	f.waitForStatus(f.Nodes[0], "GET /api/v1/tokens", "", http.StatusOK) // The metadata group has a leader.
	output, err := f.Nodes[0].Run("token", "create", "--role", "admin")
	requireError(f.t, err, "nothing was changed")
	requireError(f.t, err, missing.Name+"]")
	if output != "" {
		f.t.Fatalf("the command printed %q, expected nothing", output)
	}
	f.requireStatus(f.Nodes[0], "GET /api/v1/retention", "", http.StatusOK)
}
