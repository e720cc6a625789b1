package security

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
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

func TestForcedRecoveryWithATokenDoesNotOpenTheCluster(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Shards: 1}), t: t, client: newClient(nil)}
	survivor := f.Nodes[0]
	token := f.restoreDiskFromBeforeTheFirstToken(survivor)
	f.listRecoveryFromFirstNode(token)
	_, err := survivor.Run("node", "force-recovery", "--confirm", "--token", token)
	requireError(t, err, "would admit everyone")
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm")
}

func TestForcedRecoveryRestoresOnlyARevocationThatWasReportedAsIncomplete(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{Shards: 1}), t: t, client: newClient(nil)}
	survivor := f.Nodes[0]
	kept := f.runCommand(survivor, "token", "create", "--role", "admin")
	complete := f.runCommand(survivor, "token", "create", "--role", "admin", "--token", kept)
	incomplete := f.runCommand(survivor, "token", "create", "--role", "admin", "--token", kept)
	f.runCommand(f.Nodes[1], "token", "revoke", computeTokenID(complete), "--token", kept)
	survivor.Stop()
	f.revokeWithoutNode(f.Nodes[1], survivor, incomplete, kept)
	f.listRecoveryFromFirstNode(kept)
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm", "--token", kept)
	f.waitForStatus(survivor, "GET /api/v1/tokens", kept, http.StatusOK)
	f.requireStatus(survivor, "GET /api/v1/tokens", complete, http.StatusUnauthorized)
	f.requireStatus(survivor, "GET /api/v1/tokens", incomplete, http.StatusOK)
}
