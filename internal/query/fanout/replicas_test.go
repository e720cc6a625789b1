package fanout

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Node n leads shard n-1 of three, and node 1 also leads shard 3.
func TestBypassDependsOnTheDamagedShards(t *testing.T) {
	type replicaLocation struct {
		node  topology.NodeID
		shard topology.ShardID
	}
	type nodeList = []topology.NodeID
	for name, test := range map[string]struct {
		damaged          []replicaLocation
		silent, expected nodeList
		failureCount     int
	}{
		"each leader":         {damaged: []replicaLocation{{1, 0}, {2, 1}, {3, 2}}, expected: nodeList{2, 1, 1, 1}},
		"silent third node":   {damaged: []replicaLocation{{1, 0}, {2, 1}}, silent: nodeList{3}, expected: nodeList{2, 1, 3, 1}},
		"only silent peers":   {damaged: []replicaLocation{{1, 0}}, silent: nodeList{2, 3}, expected: nodeList{1, 2, 3, 1}},
		"retry":               {damaged: []replicaLocation{{1, 0}}, silent: nodeList{2, 3}, failureCount: 1, expected: nodeList{2, 2, 3, 1}},
		"several of one node": {damaged: []replicaLocation{{1, 0}, {1, 1}}, silent: nodeList{2}, expected: nodeList{3, 2, 3, 3}},
	} {
		c := &coordinator{ctx: t.Context(), dispatcher: &Dispatcher{Config: Config{Placement: func(topology.ShardID) nodeList { return nodeList{1, 2, 3} }}}}
		for _, location := range test.damaged {
			failure := errors.New(plan.ReportDamagedShard(location.shard, store.ErrCorruption).Error()) // Only the message travels between nodes.
			c.dispatcher.health.recordFailure(location.node, failure)
		}
		for _, node := range test.silent {
			c.dispatcher.health.recordFailure(node, errPeerSilent)
		}
		actual := nodeList{1, 2, 3, 1}
		c.bypassDamagedReplicas(attempt{Assignment: plan.Assignment{Shards: []topology.ShardID{0, 1, 2, 3}, Linearizable: true}, failureCount: test.failureCount}, actual)
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the shards go to the nodes %v, expected %v", name, actual, test.expected)
		}
	}
}

// Each newly found damaged replica changes where the next attempt goes, so the query continues although its retry timeout has passed.
func TestNewDamageRenewsTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &Dispatcher{RetryTimeout: defaultRetryTimeout, retries: prometheus.NewCounter(prometheus.CounterOpts{})}
		reportDamage := func(shard topology.ShardID, renewalCount int) error {
			ctx, cancel := context.WithCancelCause(t.Context())
			defer cancel(nil) // It ends the retry during its backoff.
			s := &stream{coordinator: &coordinator{dispatcher: d, plan: &plan.Plan{}, ctx: ctx, cancel: cancel}, node: 1}
			s.Shards, s.failureCount, s.renewalCount, s.deadline = []topology.ShardID{shard}, 1, renewalCount, time.Now().Add(-time.Second)
			s.retryUndeliveredShards(plan.ReportDamagedShard(shard, store.ErrCorruption), 0)
			return context.Cause(ctx)
		}
		for renewalCount := range 8 {
			if err := reportDamage(topology.ShardID(renewalCount), renewalCount); err != nil {
				t.Errorf("new damage after %d renewals failed the query with %v, expected a retry", renewalCount, err)
			}
		}
		if err := reportDamage(0, 0); !errors.Is(err, plan.ErrUnavailable) {
			t.Errorf("known damage gave the error %v, expected ErrUnavailable", err)
		}
	})
}

func TestRetriesEndSoonAfterAnObjectHasFailedOnAllReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		cause          error
		failingNodes   []topology.NodeID
		expectsFailure bool
	}{
		"object on all replicas": {store.ErrObject, []topology.NodeID{1, 2, 3}, true},
		"object on two replicas": {store.ErrObject, []topology.NodeID{1, 2}, false},
		"damage on all replicas": {store.ErrCorruption, []topology.NodeID{1, 2, 3}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := &Dispatcher{RetryTimeout: defaultRetryTimeout, retries: prometheus.NewCounter(prometheus.CounterOpts{})}
			d.Config.Placement = func(topology.ShardID) []topology.NodeID { return []topology.NodeID{1, 2, 3} }
			reportFailure := func(node topology.NodeID, objectDeadline time.Time) error {
				ctx, cancel := context.WithCancelCause(t.Context())
				defer cancel(nil) // It ends the retry during its backoff.
				s := &stream{coordinator: &coordinator{dispatcher: d, plan: &plan.Plan{}, ctx: ctx, cancel: cancel}, node: node}
				s.Shards, s.objectDeadline = []topology.ShardID{0}, objectDeadline
				s.retryUndeliveredShards(plan.ReportDamagedShard(0, test.cause), 0)
				return context.Cause(ctx)
			}
			for _, node := range test.failingNodes {
				if err := reportFailure(node, time.Time{}); err != nil {
					t.Errorf("%s: the first failure of node %d gave the error %v, expected a retry", name, node, err)
				}
			}
			if err := reportFailure(1, time.Now().Add(-time.Nanosecond)); errors.Is(err, plan.ErrUnavailable) != test.expectsFailure {
				t.Errorf("%s: a failure after objectDeadline gave the error %v, expected ErrUnavailable: %t", name, err, test.expectsFailure)
			}
		})
	}
}
