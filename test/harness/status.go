package harness

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const requestTimeout = 20 * time.Second

// ClusterStatus is the response of GET /api/v1/cluster.
type ClusterStatus struct {
	Metadata ShardStatus `json:"metadata"`
	Nodes    []struct {
		Name  string `json:"name"`
		State string `json:"state"`
	} `json:"nodes"`
	Shards []ShardStatus `json:"shards"`
}

// ShardStatus is one shard of a ClusterStatus.
type ShardStatus struct {
	ID          uint32 `json:"id"`
	Leader      string `json:"leader"`
	Term        uint64 `json:"term"`
	CommitIndex uint64 `json:"commit_index"`
	MovingTo    string `json:"moving_to"`
	Replicas    []struct {
		Node         string `json:"node"`
		State        string `json:"state"`
		MatchIndex   uint64 `json:"match_index"`
		AppliedIndex uint64 `json:"applied_index"`
	} `json:"replicas"`
}

// Get returns the body of a GET request for path. Any status but 200 is an error.
func (n *Node) Get(path string) (string, error) {
	body, err := n.cluster.client.Get(n.URL + path)
	return string(body), err
}

// Status returns the node's view of the cluster.
func (n *Node) Status() (ClusterStatus, error) {
	var status ClusterStatus
	body, err := n.Get("/api/v1/cluster")
	if err == nil {
		err = json.Unmarshal([]byte(body), &status)
	}
	return status, err
}

// ReadMetric returns the sum of the samples whose line starts with prefix, such
// as `sensorlog_disk_written_bytes_total{kind="wal"`.
func (n *Node) ReadMetric(prefix string) float64 {
	c := n.cluster
	c.t.Helper()
	body, err := n.Get("/metrics")
	c.requireNoError(err)
	sum := 0.0
	for line := range strings.Lines(body) {
		if strings.HasPrefix(line, prefix) {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			c.requireNoError(err)
			sum += value
		}
	}
	return sum
}

// CheckReady returns the reason why /ready does not answer 200, or nil.
func (n *Node) CheckReady() error {
	_, err := n.Get("/ready")
	return err
}

// WaitUntil polls check until it returns nil, and fails the test after Timeout.
func (c *Cluster) WaitUntil(description string, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(Timeout)
	for delay := time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout after %v waiting until %s: %v", Timeout, description, err)
		}
		for _, node := range c.Nodes {
			if current := node.process.Load(); current != nil && !node.IsRunning() && !current.exitExpected.Load() {
				c.t.Fatalf("%s exited while waiting until %s: %v", node.Name, description, err)
			}
		}
		time.Sleep(delay)
	}
}

// WaitUntilReady waits until /ready answers 200 on every running node.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	for _, node := range c.Nodes {
		if node.IsRunning() {
			c.WaitUntil(node.Name+" is ready", node.CheckReady)
		}
	}
}

// WaitUntilCaughtUp waits until every replica has applied all that was committed
// before the call, so that follower reads show it. All nodes must be running; writes may continue.
func (c *Cluster) WaitUntilCaughtUp() {
	c.t.Helper()
	c.WaitUntilReady()
	c.WaitUntil("every replica has caught up", c.NewCatchUpCheck())
}

// NewCatchUpCheck returns a function that returns nil once every replica has applied all that was committed before its first call.
func (c *Cluster) NewCatchUpCheck() func() error {
	// A new leader's commit index may be below an acknowledged entry, but the end of its log is not.
	type logEnd struct{ term, index uint64 }
	targets := map[uint32]logEnd{}
	return func() error {
		status, err := c.Nodes[0].Status()
		if err != nil {
			return err
		}
		var lagging error
		for _, shard := range status.Shards {
			if shard.Leader == "" {
				lagging = fmt.Errorf("shard %d has no leader", shard.ID)
				continue
			}
			target := targets[shard.ID]
			if target.term != shard.Term && (target.index == 0 || shard.CommitIndex < target.index) {
				target = logEnd{term: shard.Term}
				for _, replica := range shard.Replicas {
					target.index = max(target.index, replica.MatchIndex)
				}
				targets[shard.ID] = target
			}
			for _, replica := range shard.Replicas {
				if min(replica.MatchIndex, replica.AppliedIndex) < target.index {
					lagging = fmt.Errorf("shard %d on %s has match_index %d and applied_index %d, expected %d",
						shard.ID, replica.Node, replica.MatchIndex, replica.AppliedIndex, target.index)
				}
			}
		}
		return lagging
	}
}

// FindLeader waits until the shard has a running leader, and returns it.
func (c *Cluster) FindLeader(shardID uint32) *Node {
	c.t.Helper()
	var leader *Node
	c.WaitUntil(fmt.Sprintf("shard %d has a leader", shardID), func() error {
		for _, node := range c.Nodes {
			status, _ := node.Status() // A node that is down reports no shard.
			for _, shard := range status.Shards {
				if shard.ID == shardID && shard.Leader == node.Name {
					leader = node
					return nil
				}
			}
		}
		return fmt.Errorf("no node reports itself as the leader of shard %d", shardID)
	})
	return leader
}
