package query_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// partitionedCluster has one shard on nodes 1 to 3, which node 1 leads. While isCut, calls reach only reachableNode.
type partitionedCluster struct {
	*querytest.Cluster
	written           model
	reachableNode     topology.NodeID
	isCut, isIsolated atomic.Bool
	// waitCount counts the calls of peers and the directory lookups.
	waitCount atomic.Int64
}

// uncachedRouter counts a lookup for each read.
type uncachedRouter struct {
	query.Router
	lookupCount *atomic.Int64
}

func (r uncachedRouter) PlanRead(_ [][]*labels.Matcher, _ bool, beforeWait func() error) (directory.ReadPlan, error) {
	if beforeWait() == nil {
		r.lookupCount.Add(1)
	}
	return r.PlanAllShards(), nil
}

func startPartitionedCluster(t *testing.T, reachableNode topology.NodeID, needsLookups bool) *partitionedCluster {
	c := &partitionedCluster{reachableNode: reachableNode}
	options := querytest.Options{NodeCount: 4, ShardCount: 1}
	if needsLookups {
		options.WrapRouter = func(base query.Router) query.Router { return uncachedRouter{base, &c.waitCount} }
	}
	c.Cluster = querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		c.waitCount.Add(1)
		if c.isCut.Load() && node != c.reachableNode {
			return nil, errors.New("no route to host")
		}
		return call()
	}))
	c.written = writeSmallFleet(c.Cluster)
	c.SetLeader(0, 1)
	for _, service := range c.Services {
		service.SetIsolationSignal(c.isIsolated.Load)
	}
	c.isCut.Store(true)
	c.isIsolated.Store(true)
	return c
}

func (c *partitionedCluster) requireRefusal(t *testing.T, service *query.Service, request query.Request, expectedWaitCount int64) {
	t.Helper()
	c.waitCount.Store(0)
	err := service.Readings(t.Context(), request, discardReadings)
	if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "use another node") || c.waitCount.Load() != expectedWaitCount {
		t.Fatalf("Readings returned %v after %d calls and lookups, expected the refusal of an isolated node after %d", err, c.waitCount.Load(), expectedWaitCount)
	}
}

func makeFollowerRequest(t *testing.T) query.Request {
	request := makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	return request
}

func TestIsolatedNodeRefusesLeaderReadsUntilItsLinksReturn(t *testing.T) {
	cluster, request := startPartitionedCluster(t, 0, true), makeRequest(t, `power`)
	service := cluster.Services[3]
	cluster.requireRefusal(t, service, request, 2)
	cluster.requireRefusal(t, service, request, 0)
	cluster.isCut.Store(false)
	cluster.isIsolated.Store(false)
	requireCompleteReadings(t, service, cluster.written, request)
}

func TestIsolatedNodeServesFollowerReadsFromAnyReachableReplica(t *testing.T) {
	for replicaNode := topology.NodeID(1); replicaNode <= 3; replicaNode++ {
		cluster := startPartitionedCluster(t, replicaNode, false)
		cluster.SetLeader(0, 0)
		for _, service := range []*query.Service{cluster.Services[replicaNode-1], cluster.Services[3]} {
			for range 2 {
				if err := service.Readings(t.Context(), makeRequest(t, `power`), discardReadings); !errors.Is(err, query.ErrUnavailable) {
					t.Fatalf("the leader read returned %v, expected ErrUnavailable", err)
				}
				requireCompleteReadings(t, service, cluster.written, makeFollowerRequest(t))
			}
		}
	}
}

func TestIsolatedNodeAsksEachReplicaOnceBeforeItRefusesFollowerReads(t *testing.T) {
	cluster, request := startPartitionedCluster(t, 0, false), makeFollowerRequest(t)
	service := cluster.Services[3]
	cluster.requireRefusal(t, service, request, 3)
	cluster.requireRefusal(t, service, request, 0)
	cluster.isCut.Store(false)
	cluster.isIsolated.Store(false)
	requireCompleteReadings(t, service, cluster.written, request)
}

func TestIsolatedNodeRefusesFollowerReadsOfItsRecoveringReplica(t *testing.T) {
	cluster := startPartitionedCluster(t, 0, false)
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error { return replica.ErrRecovering })
	cluster.requireRefusal(t, cluster.Services[1], makeFollowerRequest(t), 0)
}

func TestIsolationSignalAloneRefusesNoQuery(t *testing.T) {
	cluster := startPartitionedCluster(t, 0, true)
	cluster.isCut.Store(false)
	requireCompleteReadings(t, cluster.Services[2], cluster.written, makeRequest(t, `power`))
}

func TestEarlierIsolationDoesNotEndTheRetriesOfAnElection(t *testing.T) {
	cluster, request := startPartitionedCluster(t, 0, false), makeRequest(t, `power`)
	service := cluster.Services[3]
	service.SetRetryTimeout(time.Minute)
	cluster.requireRefusal(t, service, request, 1)
	cluster.isCut.Store(false)
	cluster.isIsolated.Store(false)
	cluster.SetLeader(0, 0)
	defer time.AfterFunc(50*time.Millisecond, func() { cluster.SetLeader(0, 2) }).Stop()
	requireCompleteReadings(t, service, cluster.written, request)
}
