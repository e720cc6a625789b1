package system

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// waitForListing returns once a listing keeps the node's replica in groupCount groups.
func waitForListing(cluster *harness.Cluster, node *harness.Node, groupCount int) {
	cluster.WaitUntil("the listing names every group", func() error {
		if output, _ := node.Run("node", "force-recovery"); strings.Count(output, "keeps the log of "+node.Name) != groupCount {
			return fmt.Errorf("the output is:\n%s", output)
		}
		return nil
	})
}

// checkListing returns nil if the node's listing contains expected.
func checkListing(node *harness.Node, expected string) error {
	if output, _ := node.Run("node", "force-recovery"); !strings.Contains(output, expected) {
		return fmt.Errorf("the listing lacks %q:\n%s", expected, output)
	}
	return nil
}

// The node that serves the commands was down while its replicas were rebuilt on a node that its map lacks.
func TestForcedRecoveryOnANodeWithAnOutdatedMapKeepsTheNewestLog(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1, Flags: []string{"--heal-delay", "1s"}})
	outdated, others := cluster.Nodes[0], cluster.Others(cluster.Nodes[0])
	writeUntilAcknowledged(cluster, outdated, "first", formatFleetLines(1))
	outdated.Kill()
	joined := cluster.AddNode()
	cluster.WaitUntil("both replicas are rebuilt on "+joined.Name, func() error {
		status, err := joined.Status()
		if err != nil {
			return err
		}
		for _, group := range append(status.Shards, status.Metadata) {
			if members, _ := listGroupNodes(cluster, group); slices.Contains(members, outdated) || !slices.Contains(members, joined) || group.MovingTo != "" {
				return fmt.Errorf("a group is %+v", group)
			}
		}
		return nil
	})
	writeUntilAcknowledged(cluster, joined, "second", formatFleetLines(2))
	requireFleetValueOnAllNodes(cluster, 2)
	for _, node := range others {
		node.Kill()
	}
	outdated.Start()
	cluster.WaitUntil("the listing names both groups", func() error {
		output, _ := outdated.Run("node", "force-recovery")
		if strings.Contains(output, "keeps the log of "+outdated.Name) {
			t.Fatalf("the listing keeps a replaced replica:\n%s", output)
		}
		if strings.Count(output, "keeps the log of "+joined.Name) != 2 {
			return fmt.Errorf("the output is:\n%s", output)
		}
		return nil
	})
	// The recovered metadata log may end in an update of shard 0 that no node had cached. The command then asks for a repetition.
	cluster.WaitUntil("the forced recovery succeeds", func() error {
		output, err := outdated.Run("node", "force-recovery", "--confirm")
		if err != nil && !strings.Contains(output+err.Error(), "group has version") {
			t.Fatalf("the confirmation failed: %v\n%s", err, output)
		}
		return err
	})
	requireFleetValueOnAllNodes(cluster, 2)
}

// The only node that has the listing is down at the confirmation, which would give up that node.
func TestListingLimitsTheConfirmationOnANodeThatMissedIt(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	survivor, lagging := cluster.Nodes[0], cluster.Nodes[2]
	lagging.Kill()
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	cluster.Nodes[1].WipeDisk()
	waitForListing(cluster, survivor, 2)
	survivor.Kill()
	lagging.Start()
	waitForStatusText(cluster, lagging, "1/3 nodes up")
	requireRefusal(t, lagging, "nothing was changed", "node", "force-recovery", "--confirm")
	requireUnlistedConfirmationIsRefused(t, lagging)
	survivor.Start()
	requireFleetValueOnAllNodes(cluster, 1)
}

// The scrub visits one shard a second, so the controller is faster in most of them.
func TestRestartedSoleVoterChecksItsFilesBeforeOtherReplicasAreDeleted(t *testing.T) {
	runInParallel(t)
	const shardCount = 8
	options := newCompactingOptions()
	options.Shards = shardCount
	options.Flags = append(options.Flags, "--locality-key", "")
	cluster := harness.Start(t, options)
	survivor, other := cluster.Nodes[0], cluster.Nodes[1]
	listSegments := func(shard any) []string {
		paths, err := filepath.Glob(filepath.Join(survivor.DataDirectory, "replicas", "shards", fmt.Sprint(shard, "-0"), "*.segment"))
		requireNoError(t, err)
		return paths
	}
	rowCount := 0
	cluster.WaitUntil("every shard has a segment", func() error {
		var lines strings.Builder
		for range 5000 {
			rowCount++
			fmt.Fprintf(&lines, "fleet,turbine=t%d note=%q %d\n", rowCount%200, rand.Text()+rand.Text(), 1700000000000000000+rowCount)
		}
		writeUntilAcknowledged(cluster, survivor, fmt.Sprint(rowCount), lines.String())
		for shard := range shardCount {
			if len(listSegments(shard)) == 0 {
				return fmt.Errorf("shard %d has none after %d rows", shard, rowCount)
			}
		}
		return nil
	})
	cluster.WaitUntilCaughtUp()
	for _, node := range cluster.Others(survivor) {
		node.Kill()
	}
	waitForListing(cluster, survivor, shardCount+1)
	requireCommand(t, survivor, "node", "force-recovery", "--confirm")
	survivor.Kill()
	for _, path := range listSegments("?") {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		content[len(content)/4] ^= 1
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	other.Start()
	waitForStatusText(cluster, other, "1/3 nodes up")
	survivor.Start()
	cluster.WaitUntil("the controller has declined to delete each replica", func() error {
		for shard := range shardCount {
			if _, err := os.Stat(filepath.Join(other.DataDirectory, "replicas", "shards", fmt.Sprint(shard, "-0"))); err != nil {
				t.Fatalf("the intact replica of shard %d is gone: %v", shard, err)
			}
		}
		keptShards := map[string]bool{}
		for line := range strings.Lines(survivor.ReadProcessLog()) {
			if _, rest, hasShard := strings.Cut(line, "shard="); hasShard && strings.Contains(line, "are kept") && strings.Contains(line, "is damaged") {
				keptShards[strings.Fields(rest)[0]] = true
			}
		}
		if len(keptShards) < shardCount {
			return fmt.Errorf("it has kept only those of shards %v", keptShards)
		}
		return nil
	})
}

// requireUnlistedConfirmationIsRefused uses the HTTP API, as a machine does that has not stored the listing.
func requireUnlistedConfirmationIsRefused(t *testing.T, node *harness.Node) {
	t.Helper()
	requirePostStatus(t, node, "/api/v1/force-recovery?confirm=true", http.StatusConflict, "needs the parameter listing")
}

func requirePostStatus(t *testing.T, node *harness.Node, target string, expectedStatus int, expectedText string) {
	t.Helper()
	response, err := http.Post(node.URL+target, "", nil)
	requireNoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		t.Fatalf("%s answered %d %s, expected %d and %q", node.Name, response.StatusCode, body, expectedStatus, expectedText)
	}
}

// The lagging node is paused while the survivor lists, and has heard from it before. A listing with --plan leaves nothing in the cache directory.
func TestConfirmationOnAnotherMachineNeedsThePlan(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	survivor, lagging := cluster.Nodes[0], cluster.Nodes[2]
	lagging.Pause()
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	cluster.Nodes[1].WipeDisk()
	plan := filepath.Join(t.TempDir(), "plan")
	cluster.WaitUntil("the listing names both groups", func() error {
		if output, _ := survivor.Run("node", "force-recovery", "--plan", plan); strings.Count(output, "keeps the log of "+survivor.Name) != 2 {
			return fmt.Errorf("the output is:\n%s", output)
		}
		return nil
	})
	survivor.Kill()
	lagging.Resume()
	waitForStatusText(cluster, lagging, "1/3 nodes up", "force-recovery")
	requireUnlistedConfirmationIsRefused(t, lagging)
	requireRefusal(t, lagging, "would also give up", "node", "force-recovery", "--plan", plan, "--confirm")
	requireRefusal(t, lagging, "had no plan", "node", "force-recovery", "--confirm")
	survivor.Start()
	requireFleetValueOnAllNodes(cluster, 1)
}

// The same two nodes are down again, after the cluster has worked in between.
func TestPlanOfAnEarlierOutageIsRefused(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	survivor := cluster.Nodes[0]
	plan := filepath.Join(t.TempDir(), "plan")
	for value := range 2 {
		cluster.StartStoppedNodes()
		writeUntilAcknowledged(cluster, survivor, fmt.Sprint(value), formatFleetLines(value))
		cluster.WaitUntilCaughtUp()
		for _, node := range cluster.Others(survivor) {
			node.Kill()
		}
		waitForListing(cluster, survivor, 2)
		if value == 0 {
			requireRefusal(t, survivor, "--confirm", "node", "force-recovery", "--plan", plan)
		}
	}
	requireRefusal(t, survivor, "difference from the listing", "node", "force-recovery", "--plan", plan, "--confirm")
	requireRefusal(t, survivor, "--confirm", "node", "force-recovery", "--plan", plan)
	requireCommand(t, survivor, "node", "force-recovery", "--plan", plan, "--confirm")
	requireFleetValueOnAllNodes(cluster, 1)
}
