package security

import (
	"errors"
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A node's copy of the tokens has no lease, so it receives the same messages whether or not a token was revoked.
func TestKnownIssueIsolatedNodeAcceptsARevokedToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Proxies: true, Shards: 1}), t: t, client: newClient(nil)}
	const call = "GET /api/v1/retention"
	isolated := f.Nodes[2]
	admin := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin")
	revoked := f.runCommand(f.Nodes[0], "token", "create", "--role", "admin", "--token", admin)
	f.waitForStatus(isolated, call, revoked, http.StatusOK)
	f.Isolate(isolated)
	f.revokeWithoutNode(f.Nodes[0], isolated, revoked, admin)
	var result error
	if f.checkStatus(isolated, call, revoked, http.StatusOK) == nil {
		result = errors.New("the isolated node answered the revoked token with status 200, expected 401 or 503")
	}
	knownissue.ExpectFailure(t, result)
}
