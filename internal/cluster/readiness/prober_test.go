package readiness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

const processCount, shardCount, blockSize = 20, 400, 20

// testCluster has processCount probers, whose map has enough nodes that no result expires.
type testCluster struct {
	probers []*Prober
	// isReachable reports whether a node gets the answer of a shard's leader.
	isReachable func(topology.NodeID, topology.ShardID) bool

	mutex sync.Mutex
	// asked has the shards whose leaders each node has asked.
	asked map[topology.NodeID][]topology.ShardID
	// replacedLeader, unless zero, has lost its shards to the next node.
	replacedLeader topology.NodeID
}

// findLeader gives each block's first shard to another node.
func findLeader(shard topology.ShardID) topology.NodeID { return topology.NodeID(shard/blockSize + 1) }

func newTestCluster(t *testing.T, format topology.FormatVersion, isReachable func(topology.NodeID, topology.ShardID) bool) *testCluster {
	c := &testCluster{isReachable: isReachable, asked: map[topology.NodeID][]topology.ShardID{}}
	clusterMap := &clustermap.Map{Nodes: make([]clustermap.Node, 100_000), ShardCount: shardCount, FormatVersion: format}
	var transports []*transport.Transport
	for node := topology.NodeID(1); node <= processCount; node++ {
		peers, err := transport.Listen(transport.Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { peers.Close() })
		transports = append(transports, peers)
		endpoint := rpc.NewEndpoint(peers)
		endpoint.SetIdentity("cluster", node)
		c.probers = append(c.probers, NewProber(Config{
			Endpoint: endpoint, LoadMap: func() *clustermap.Map { return clusterMap },
			ConfirmLeaders: func(_ context.Context, shards []topology.ShardID) []topology.NodeID {
				return c.confirmLeaders(node, shards)
			},
		}))
	}
	for _, peers := range transports {
		for index, other := range transports {
			peers.SetAddress(topology.NodeID(index+1), other.Address())
		}
	}
	return c
}

func (c *testCluster) confirmLeaders(node topology.NodeID, shards []topology.ShardID) []topology.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.asked[node] = append(c.asked[node], shards...)
	leaders := make([]topology.NodeID, len(shards))
	for index, shard := range shards {
		if c.isReachable(node, shard) {
			leaders[index] = findLeader(shard)
			if leaders[index] == c.replacedLeader {
				leaders[index]++
			}
		}
	}
	return leaders
}

// requireResult repeats the check of each node until it gives expected, since a check on a busy machine may end before its probe.
func (c *testCluster) requireResult(t *testing.T, expected string) {
	t.Helper()
	var checks sync.WaitGroup
	for index, prober := range c.probers {
		checks.Go(func() {
			for deadline := time.Now().Add(time.Minute); ; {
				err := prober.CheckLeaders(t.Context(), nil)
				if strings.Contains(fmt.Sprint(err), expected) {
					return
				}
				if err == nil || time.Now().After(deadline) {
					t.Errorf("node %d: the check returned %v, expected %q", index+1, err, expected)
					return
				}
			}
		})
	}
	checks.Wait()
}

func (c *testCluster) countAsked(node topology.NodeID) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(slices.Compact(slices.Sorted(slices.Values(c.asked[node]))))
}

func reachAll(topology.NodeID, topology.ShardID) bool { return true }

func TestNodesOfALargeClusterShareOneProbe(t *testing.T) {
	c := newTestCluster(t, topology.Format7, reachAll)
	c.requireResult(t, "<nil>")
	for node := topology.NodeID(1); node <= processCount; node++ {
		if count := c.countAsked(node); count > 4*blockSize {
			t.Errorf("node %d has asked the leaders of %d shards, expected at most %d", node, count, 4*blockSize)
		}
	}
}

func TestEarlierFormatProbesDirectly(t *testing.T) {
	c := newTestCluster(t, topology.Format6, reachAll)
	if err := c.probers[3].CheckLeaders(t.Context(), nil); err != nil || c.countAsked(4) != shardCount || c.countAsked(1) != 0 {
		t.Errorf("the check returned %v, and the nodes have asked for %v; expected nil, and node 4 to ask for all", err, c.asked)
	}
}

func TestShardWithoutALeaderMakesEveryNodeUnready(t *testing.T) {
	for _, leaderless := range []topology.ShardID{0, blockSize, shardCount - 1} {
		c := newTestCluster(t, topology.Format7, func(_ topology.NodeID, shard topology.ShardID) bool { return shard != leaderless })
		c.requireResult(t, fmt.Sprint("shard ", leaderless))
		c.mutex.Lock()
		c.isReachable = reachAll
		c.mutex.Unlock()
		c.requireResult(t, "<nil>")
	}
}

func TestOneBrokenLinkMakesNoNodeUnready(t *testing.T) {
	for name, isReachable := range map[string]func(topology.NodeID, topology.ShardID) bool{
		"within a block":       func(node topology.NodeID, shard topology.ShardID) bool { return node != 3 || shard != 2*blockSize+1 },
		"from a relay to root": func(node topology.NodeID, shard topology.ShardID) bool { return node != 3 || shard != 0 },
	} {
		t.Run(name, func(t *testing.T) { newTestCluster(t, topology.Format7, isReachable).requireResult(t, "<nil>") })
	}
}

func TestSuspectIsAskedDespiteAValidProbe(t *testing.T) {
	c := newTestCluster(t, topology.Format7, func(node topology.NodeID, shard topology.ShardID) bool { return node != 5 || shard != 7 })
	c.requireResult(t, "<nil>")
	if err := c.probers[4].CheckLeaders(t.Context(), []topology.ShardID{7}); err == nil {
		t.Error("the check returned nil, expected that shard 7 has no reachable leader")
	}
}

func TestProbeFollowsTheSuccessorOfAPausedLeader(t *testing.T) {
	for name, test := range map[string]struct {
		level  probeLevel
		shard  topology.ShardID
		caller topology.NodeID
	}{"root": {levelRoot, 0, 5}, "relay": {levelRelay, blockSize, 5}, "block": {levelBlock, 2 * blockSize, 1}} {
		t.Run(name, func(t *testing.T) {
			c, paused := newTestCluster(t, topology.Format7, reachAll), findLeader(test.shard)
			// The paused node's probe never ends, so its callers wait.
			request := probeRequest{Level: test.level, ShardCount: shardCount}
			if test.level == levelBlock {
				request.FirstShard = test.shard
			}
			pausedProber, caller := c.probers[paused-1], c.probers[test.caller-1]
			pausedProber.mutex.Lock()
			pausedProber.probes[request] = &sharedProbe{done: make(chan struct{})}
			pausedProber.mutex.Unlock()
			confirmLeaders, electSuccessor := caller.config.ConfirmLeaders, sync.OnceFunc(func() {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.replacedLeader = paused
			})
			caller.config.ConfirmLeaders = func(ctx context.Context, shards []topology.ShardID) []topology.NodeID {
				defer electSuccessor()
				return confirmLeaders(ctx, shards)
			}
			if reply, err := caller.callLeader(test.shard, request); err != nil || len(reply.UnconfirmedShards) > 0 {
				t.Errorf("the call returned %+v and %v, expected the successor's confirmation of all shards", reply, err)
			}
		})
	}
}
