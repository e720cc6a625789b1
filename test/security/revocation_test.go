package security

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestKnownIssueCutOffNodeAcceptsARevokedToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true}), t: t, client: newClient(nil)}
	isolated := f.Nodes[2]
	first := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin")
	f.waitForStatus(isolated, "GET /api/v1/retention", first, http.StatusOK)
	second := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin", "--token", first)
	f.Isolate(isolated)
	f.WaitUntil("the token is revoked", func() error {
		// An attempt can fail, or take effect without an answer, while the metadata group elects a leader.
		_, _ = f.Nodes[0].Run("token", "revoke", computeTokenID(first), "--token", second)
		return f.checkStatus(f.Nodes[0], "GET /api/v1/retention", first, http.StatusUnauthorized)
	})
	knownissue.ExpectFailure(t, f.checkStatus(isolated, "GET /api/v1/retention", first, http.StatusServiceUnavailable))
}
