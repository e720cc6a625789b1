package system

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// receiverOnlySteps are never reached by a leader.
var receiverOnlySteps = []string{failpoint.ChunkReceived, failpoint.BeforeInstall, failpoint.AfterInstall}

// crashTest runs the workloads on one shard, whose preferred leader crashes at chosen steps.
type crashTest struct {
	*workload
	shardID uint32
	target  *harness.Node
	peers   []*harness.Node
}

func startCrashTest(t *testing.T) *crashTest {
	runInParallel(t)
	options := newSingleShardOptions()
	options.Proxies, options.Failpoints = true, true
	cluster := harness.Start(t, options)
	test := &crashTest{workload: startWorkload(t, cluster, load.Options{})}
	waitForIncrease(cluster, cluster.Nodes[0], flushBytesMetric, 0)
	test.shardID = findBusiestShard(t, cluster)
	test.target = cluster.FindLeader(test.shardID)
	test.peers = cluster.Others(test.target)
	return test
}

func findBusiestShard(t *testing.T, cluster *harness.Cluster) uint32 {
	status, err := cluster.Nodes[0].Status()
	requireNoError(t, err)
	return slices.MaxFunc(status.Shards, func(a, b harness.ShardStatus) int { return int(a.CommitIndex) - int(b.CommitIndex) }).ID
}

// waitUntilTargetLeads waits until the target leads and every replica has caught up.
func (c *crashTest) waitUntilTargetLeads() {
	checkCaughtUp := c.cluster.NewCatchUpCheck()
	c.cluster.WaitUntil(c.target.Name+" leads again", func() error {
		if !c.target.IsRunning() {
			c.t.Fatalf("%s ended with %v before it led again", c.target.Name, c.target.ExitState())
		}
		if err := checkCaughtUp(); err != nil {
			return err
		}
		if leader := c.cluster.FindLeader(c.shardID); leader != c.target {
			return errors.New(leader.Name + " leads")
		}
		return nil
	})
}

// waitForCrash calls provoke until node has died at step.
func (c *crashTest) waitForCrash(node *harness.Node, step string, provoke func()) {
	c.cluster.WaitUntil(node.Name+" reaches "+step, func() error {
		if !node.IsRunning() {
			return nil
		}
		provoke()
		return errors.New("it is still running")
	})
	if !strings.Contains(node.ReadProcessLog(), "failpoint reached: "+step) {
		c.t.Fatalf("%s ended with %v before it reached %s", node.Name, node.ExitState(), step)
	}
}

// waitForSeals waits until the shard has moved on by several segments.
func (c *crashTest) waitForSeals(node *harness.Node) {
	waitForIncrease(c.cluster, node, flushBytesMetric, 300e3)
}

func TestLeaderCrashesAtEachSegmentStep(t *testing.T) {
	c := startCrashTest(t)
	for _, step := range failpoint.Names {
		if slices.Contains(receiverOnlySteps, step) {
			continue
		}
		c.recordFault("leader "+c.target.Name+" crashes at "+step, func() {
			// Without the background load and deletions, little is sealed before the target leads again.
			c.background.Pause()
			c.recorder.SetDeletionsPaused(true)
			c.cluster.WaitUntilCaughtUp()
			c.target.Kill()
			// The replay of the WAL and the catch-up also reach step, so the failpoint is armed only once the target leads.
			armFile := filepath.Join(t.TempDir(), "armed")
			c.target.StartExpectingExit("SENSORLOG_FAILPOINT="+step+":2", "SENSORLOG_FAILPOINT_ARM_FILE="+armFile)
			c.waitUntilTargetLeads()
			requireNoError(t, os.WriteFile(armFile, nil, 0o600))
			lagging, acknowledging := c.peers[0], c.peers[1]
			lagging.Kill()
			c.background.Resume()
			c.recorder.SetDeletionsPaused(false)
			if step == failpoint.ChunkSent {
				c.waitForSeals(acknowledging)
				lagging.Start()
			}
			// The acknowledgments are held most of the time, so the leader has an uncommitted tail.
			c.waitForCrash(c.target, step, func() {
				for deadline := time.Now().Add(5 * time.Second); c.target.IsRunning() && time.Now().Before(deadline); {
					c.cluster.Block(acknowledging, c.target)
					time.Sleep(20 * time.Millisecond)
					c.cluster.Heal()
					time.Sleep(time.Millisecond)
				}
			})
			if !lagging.IsRunning() {
				lagging.Start()
			}
			c.waitForSeals(acknowledging)
			c.target.Start()
			c.cluster.WaitUntilCaughtUp()
		})
	}
	c.finishAndVerify()
}

// The failpoint is armed from the start, so the crash may interrupt the replay of the WAL, the catch-up or later work.
func TestRestartedFollowerCrashesAtEachSegmentStep(t *testing.T) {
	c := startCrashTest(t)
	for _, step := range failpoint.Names {
		if step == failpoint.ChunkSent || slices.Contains(receiverOnlySteps, step) {
			continue
		}
		c.waitUntilTargetLeads()
		follower := c.peers[0]
		c.recordFault("follower "+follower.Name+" crashes at "+step, func() {
			follower.Kill()
			follower.StartExpectingExit("SENSORLOG_FAILPOINT=" + step)
			c.waitForCrash(follower, step, func() {})
			follower.Start()
			c.cluster.WaitUntilCaughtUp()
		})
	}
	c.finishAndVerify()
}

func TestFollowerCrashesAtEachStepOfReplacingUncommittedEntries(t *testing.T) {
	c := startCrashTest(t)
	for _, step := range append([]string{failpoint.BeforeManifestSwitch, failpoint.AfterManifestSwitch}, receiverOnlySteps...) {
		c.waitUntilTargetLeads()
		c.recordFault("deposed leader "+c.target.Name+" crashes at "+step, func() {
			// The isolated leader appends entries that never commit, and its successor seals others at their indexes.
			c.cluster.Isolate(c.target)
			time.Sleep(300 * time.Millisecond)
			c.target.Kill()
			c.cluster.ResetConnections()
			c.cluster.Heal()
			c.waitForSeals(c.peers[0])
			c.target.StartExpectingExit("SENSORLOG_FAILPOINT=" + step)
			c.waitForCrash(c.target, step, func() {})
			c.target.Start()
			c.cluster.WaitUntilCaughtUp()
		})
	}
	c.finishAndVerify()
}
