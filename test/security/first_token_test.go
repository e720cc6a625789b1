package security

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

const createAdminTokenCall = "POST /api/v1/tokens?roles=admin"

func startClusterWithoutTLS(t *testing.T) *fixture {
	return &fixture{Cluster: harness.Start(t, harness.Options{}), t: t, client: newClient(nil)}
}

func TestNodeThatMissedTheFirstTokenIsClosed(t *testing.T) {
	f := startClusterWithoutTLS(t)
	lagging := f.Nodes[2]
	lagging.Kill()
	admin := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin")
	f.KillAll()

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
	lagging.Kill()
	f.runCommand(f.Nodes[0], "token", "create", "--role", "admin")
	f.KillAll()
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

func TestFirstTokenIsNotCreatedWhileARunningNodeIsCutOff(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true}), t: t, client: newClient(nil)}
	isolated := f.Nodes[2]
	f.Isolate(isolated)
	createToken := func(expected int) error {
		response, err := f.client.Post(f.Nodes[0].URL+"/api/v1/tokens?roles=admin", "", nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expected {
			return fmt.Errorf("the creation got status %d, expected %d", response.StatusCode, expected)
		}
		return nil
	}
	if err := createToken(http.StatusServiceUnavailable); err != nil {
		t.Fatal(err)
	}
	f.Heal()
	f.WaitUntil("the first token is created", func() error { return createToken(http.StatusOK) })
	f.Isolate(isolated)
	if f.checkStatus(isolated, "GET /api/v1/retention", "", http.StatusOK) == nil {
		t.Fatal("a request without a token got status 200, expected 401 or 503")
	}
}

func TestKnownIssueNodeBehindAFirewallMissesTheFirstToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true}), t: t, client: newClient(nil)}
	isolated := f.Nodes[2]
	f.waitForStatus(isolated, "GET /api/v1/retention", "", http.StatusOK)
	f.RefuseConnections(isolated)
	f.WaitUntil("the first token is created", func() error {
		// An attempt can fail, or take effect without an answer, while the metadata group elects a leader.
		_, _ = f.Nodes[0].Run("token", "create", "--role", "admin")
		return f.checkStatus(f.Nodes[0], "GET /api/v1/retention", "", http.StatusUnauthorized)
	})
	knownissue.ExpectFailure(t, f.checkStatus(isolated, "GET /api/v1/retention", "", http.StatusServiceUnavailable))
}
