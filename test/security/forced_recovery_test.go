package security

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// listRecoveryFromFirstNode erases the other nodes, starts the first, and waits until it lists the metadata group.
func (f *fixture) listRecoveryFromFirstNode(token string) {
	f.Nodes[1].WipeDisk()
	f.Nodes[2].WipeDisk()
	f.Nodes[0].Start()
	f.WaitUntil("the listing names both groups", func() error {
		if output, err := f.Nodes[0].Run("node", "force-recovery", "--token", token); strings.Count(output, "keeps the log of") != 2 {
			return fmt.Errorf("the output is %q: %w", output, err)
		}
		return nil
	})
}

// runUntilSuccess repeats a command, which may fail during an election.
func (f *fixture) runUntilSuccess(node *harness.Node, arguments ...string) (output string) {
	f.WaitUntil(fmt.Sprint(arguments[:2], " succeeds"), func() (err error) {
		output, err = node.Run(arguments...)
		return err
	})
	return strings.TrimSpace(output)
}

// createAdminToken first waits for a leader of the metadata group, since a first token whose answer is lost locks the test out.
func (f *fixture) createAdminToken(node *harness.Node, token string) string {
	f.waitForStatus(node, "GET /api/v1/tokens", token, http.StatusOK)
	return f.runUntilSuccess(node, "token", "create", "--role", "admin", "--token", token)
}

func TestForcedRecoveryWithATokenDoesNotOpenTheCluster(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Shards: 1}), t: t, client: newClient(nil)}
	survivor := f.Nodes[0]
	survivor.Kill()
	token := f.createAdminToken(f.Nodes[1], "")
	f.listRecoveryFromFirstNode(token)
	_, err := survivor.Run("node", "force-recovery", "--confirm", "--token", token)
	requireError(t, err, "would admit everyone")
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm")
}

func TestKnownIssueForcedRecoveryRestoresARevokedToken(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Shards: 1}), t: t, client: newClient(nil)}
	survivor := f.Nodes[0]
	kept := f.createAdminToken(survivor, "")
	revoked := f.createAdminToken(survivor, kept)
	f.waitForStatus(survivor, "GET /api/v1/tokens", revoked, http.StatusOK)
	survivor.Stop()
	f.WaitUntil("the token is revoked", func() error {
		_, _ = f.Nodes[1].Run("token", "revoke", computeTokenID(revoked), "--token", kept) // An attempt can fail during an election.
		return f.checkStatus(f.Nodes[1], "GET /api/v1/tokens", revoked, http.StatusUnauthorized)
	})
	f.listRecoveryFromFirstNode(kept)
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm", "--token", kept)
	f.waitForStatus(survivor, "GET /api/v1/tokens", kept, http.StatusOK)
	knownissue.ExpectFailure(t, f.checkStatus(survivor, "GET /api/v1/tokens", revoked, http.StatusUnauthorized))
}
