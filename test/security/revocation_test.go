package security

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// revokeWithoutNode revokes secret through node, and expects the command to fail and to name only the node missing.
func (f *fixture) revokeWithoutNode(node, missing *harness.Node, secret, admin string) {
	f.t.Helper()
	f.waitForStatus(node, "GET /api/v1/tokens", admin, http.StatusOK) // The metadata group has a leader.
	_, err := node.Run("token", "revoke", computeTokenID(secret), "--token", admin)
	requireError(f.t, err, "reconnected: "+missing.Name+";")
	f.requireStatus(node, "GET /api/v1/retention", secret, http.StatusUnauthorized)
}

func TestRevocationNamesTheNodesThatMayAcceptTheToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true}), t: t, client: newClient(nil)}
	isolated := f.Nodes[2]
	first := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin")
	second := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin", "--token", first)
	f.Isolate(isolated)
	f.revokeWithoutNode(f.Nodes[0], isolated, first, second)
	f.requireStatus(isolated, "GET /api/v1/retention", first, http.StatusOK)
	f.requireStatus(isolated, "GET /api/v1/tokens", first, http.StatusServiceUnavailable)

	f.Heal()
	f.runUntilSuccess(f.Nodes[0], "token", "revoke", computeTokenID(first), "--token", second)
	f.KillAll()
	isolated.Start()
	f.waitForStatus(isolated, "GET /api/v1/retention", second, http.StatusOK)
	f.requireStatus(isolated, "GET /api/v1/retention", first, http.StatusServiceUnavailable) // An unknown token needs the metadata group.
}
