package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const fakeLeader topology.NodeID = 1

// fakeCluster has a real Router on each node. One table answers for the leader and for the shards' catalogs.
type fakeCluster struct {
	nodeEnvironment
	layout sharding.Layout

	mutex   sync.Mutex
	table   *table
	servers map[topology.NodeID]*Server
	// leaderErr is the leader's answer to every lookup. With errNoLeader there is no leader.
	leaderErr  error
	callCounts map[byte]int // By kind.
}

// newFakeCluster assigns the turbines t0, t1, ... to farms of 100.
func newFakeCluster(nodeCount, turbineCount int) *fakeCluster {
	nodes := make([]topology.NodeID, nodeCount)
	for index := range nodes {
		nodes[index] = topology.NodeID(index + 1)
	}
	c := &fakeCluster{
		layout: sharding.Layout{ShardCount: nodeCount, ShardKey: "turbine", LocalityKey: "farm"},
		table:  newTable(nodeCount), servers: map[topology.NodeID]*Server{}, callCounts: map[byte]int{},
	}
	c.Nodes = func() []topology.NodeID { return nodes }
	c.Placement = func(topology.ShardID) []topology.NodeID { return nodes[:3] }
	for index := range turbineCount {
		c.table.assignKey(sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(index), Farm: sharding.NameHash(1 + index/100)}, Weight: 1}, &Config{})
	}
	return c
}

func hashTurbine(index int) sharding.NameHash {
	return sharding.HashName(fmt.Append(nil, "t", index))
}

func (c *fakeCluster) findServer(node topology.NodeID) *Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.servers[node] == nil {
		c.servers[node] = NewServer(NewRouter(Config{Layout: c.layout, Environment: c, Node: node, Logger: slog.New(slog.DiscardHandler)}))
	}
	return c.servers[node]
}

func (c *fakeCluster) FindLeader(_ topology.ShardID, _ bool, deadline time.Time) topology.NodeID {
	if errors.Is(c.leaderErr, errNoLeader) {
		time.Sleep(time.Until(deadline))
		return 0
	}
	return fakeLeader
}

func (c *fakeCluster) Call(node topology.NodeID, request []byte, _ time.Time) ([]byte, error) {
	kind := request[1]
	if kind == callRelayedLookup {
		reply := c.findServer(node).HandleCall(request)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.callCounts[kind]++
		return reply, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callCounts[kind]++
	decoder := wire.NewDecoder(request[callHeaderBytes:])
	if kind == callInventory {
		return encodeReply(c.listInventory(decodeShard(&decoder, c.layout.ShardCount)).encode(), nil), nil
	}
	lookupRequest := decodeLookupRequest(&decoder, c.layout.ShardCount)
	return encodeReply((&lookup{table: c.table}).answerWithPrefetch(lookupRequest, &Config{}).encode(), c.leaderErr), nil
}

func (c *fakeCluster) copyCallCounts() map[byte]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.callCounts)
}

func (c *fakeCluster) listInventory(shard topology.ShardID) *inventory {
	found := &inventory{}
	for name, known := range c.table.turbines {
		if known.Shard == shard {
			found.entries = append(found.entries, inventoryEntry{key: sharding.Key{Turbine: name}, seriesCount: 1})
		}
	}
	return found
}

// requirePlan plans a read of a turbine, which must visit its shard alone, or all shards if it has none.
func (c *fakeCluster) requirePlan(t *testing.T, node topology.NodeID, turbineIndex int) {
	t.Helper()
	expected := sharding.ListShards(c.layout.ShardCount)
	if known, found := c.table.turbines[hashTurbine(turbineIndex)]; found {
		expected = []topology.ShardID{known.Shard}
	}
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "turbine", fmt.Sprint("t", turbineIndex))}}
	plan, err := c.findServer(node).router.PlanRead(selectors, true, func() {})
	if err != nil || !slices.Equal(plan.Shards, expected) {
		t.Errorf("node %d plans %d shards for turbine %d with error %v, expected %d", node, len(plan.Shards), turbineIndex, err, len(expected))
	}
}

func TestColdNodesReadKnownTurbinesWithoutTheDirectory(t *testing.T) {
	const turbineCount = 1000
	for _, nodeCount := range []int{maxDirectNodes + 1, 48, 1000} {
		for _, leaderErr := range []error{errNoLeader, errors.New("the disk is full")} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster(nodeCount, turbineCount)
				cluster.leaderErr = leaderErr
				// These nodes share one relay, which is the last of them.
				runLength := computeRunLength(nodeCount)
				var readers sync.WaitGroup
				for index := range runLength {
					readers.Go(func() { cluster.requirePlan(t, topology.NodeID(index+1), index) })
					readers.Go(func() { cluster.requirePlan(t, topology.NodeID(index+1), turbineCount) })
				}
				readers.Wait()
				time.Sleep(time.Minute) // The last calls end.
				if actual := cluster.copyCallCounts()[callInventory]; actual != nodeCount {
					t.Errorf("%d nodes, %v: %d catalogs were read, expected one scan of %d", nodeCount, leaderErr, actual, nodeCount)
				}
			})
		}
	}
}

func TestSmallClusterVisitsAllShardsWithoutTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(maxDirectNodes, 0)
		cluster.leaderErr = errNoLeader
		cluster.requirePlan(t, 2, 0)
		time.Sleep(time.Minute) // The last calls end.
	})
}

func TestReadsFillTheCacheInBulk(t *testing.T) {
	const turbineCount = 30_000
	const maxCallCount = turbineCount/maxPrefetchKeys + 1
	for _, nodeCount := range []int{3, 48} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(nodeCount, turbineCount)
			for index := range turbineCount {
				cluster.requirePlan(t, 2, turbineCount-1-index)
			}
			time.Sleep(time.Minute) // The last calls end.
			for kind, actual := range cluster.copyCallCounts() {
				if actual > maxCallCount {
					t.Errorf("%d nodes: %d calls of kind %d, expected at most %d", nodeCount, actual, kind, maxCallCount)
				}
			}
		})
	}
}

func TestPrefetchWaitsWhileWritesNeedLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(3, 1000)
		router := cluster.findServer(2).router
		_, _, err := router.ResolveRoutes([]sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(0)}}}, time.Now().Add(time.Second))
		if err != nil {
			t.Fatal(err)
		}
		for index, expected := range []int{2, 1000} {
			cluster.requirePlan(t, 2, 1+index)
			time.Sleep(prefetchDelay)
			if actual := router.routes.countElements(); actual != expected {
				t.Errorf("read %d leaves %d cached routes, expected %d", index, actual, expected)
			}
		}
	})
}

// clockHook calls onNow before each reading of the time.
type clockHook struct {
	*fakeCluster
	onNow func()
}

func (c *clockHook) Now() time.Time {
	c.onNow()
	return time.Now()
}

// Go and Wait make every lookup time out without a call.
func (*clockHook) Go(func())                            {}
func (*clockHook) Wait(<-chan struct{}, time.Time) bool { return false }

func TestReadUsesAScanThatEndsDuringItsRetry(t *testing.T) {
	cluster := newFakeCluster(3, 1)
	environment := &clockHook{fakeCluster: cluster, onNow: func() {}}
	router := NewRouter(Config{Layout: cluster.layout, Environment: environment, Node: 2, Logger: slog.New(slog.DiscardHandler)})
	expected := cluster.table.turbines[hashTurbine(0)].Shard
	environment.onNow = func() {
		environment.onNow = func() {}
		router.storeInventory(expected, cluster.listInventory(expected))
		router.outage = outage{startTime: time.Now(), lastErr: errNoLeader, nextScanTime: time.Now().Add(time.Minute)}
	}
	request := &lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(0)}}}}
	if reply, err := router.resolve(request, false, time.Now().Add(time.Minute)); err != nil || reply.routes[0].Shard != expected {
		t.Fatalf("resolve returned %+v and %v, expected shard %d", reply, err, expected)
	}
}
