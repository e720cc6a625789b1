package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Node n leads shard n-1 of three, and node 1 also leads shard 3.
func TestBypassDependsOnTheDamagedShards(t *testing.T) {
	type nodeList = []topology.NodeID
	for name, test := range map[string]struct {
		damaged          []replicaLocation
		silent, expected nodeList
		isRepetition     bool
	}{
		"each leader":         {damaged: []replicaLocation{{1, 0}, {2, 1}, {3, 2}}, expected: nodeList{2, 1, 1, 1}},
		"silent third node":   {damaged: []replicaLocation{{1, 0}, {2, 1}}, silent: nodeList{3}, expected: nodeList{2, 1, 3, 1}},
		"only silent peers":   {damaged: []replicaLocation{{1, 0}}, silent: nodeList{2, 3}, expected: nodeList{1, 2, 3, 1}},
		"repetition":          {damaged: []replicaLocation{{1, 0}}, silent: nodeList{2, 3}, isRepetition: true, expected: nodeList{2, 2, 3, 1}},
		"several of one node": {damaged: []replicaLocation{{1, 0}, {1, 1}}, silent: nodeList{2}, expected: nodeList{3, 2, 3, 3}},
	} {
		c := &coordinator{ctx: t.Context(), service: &Service{config: Config{Placement: func(topology.ShardID) nodeList { return nodeList{1, 2, 3} }}}}
		if test.isRepetition {
			c.ctx = context.WithValue(c.ctx, repetitionKey{}, true)
		}
		for _, location := range test.damaged {
			failure := peerError{ErrUnavailable, reportDamagedShard(location.shard, store.ErrCorruption).Error()}
			c.service.recordFailure(location.node, failure)
		}
		for _, node := range test.silent {
			c.service.recordFailure(node, errPeerSilent)
		}
		actual := nodeList{1, 2, 3, 1}
		c.bypassDamagedReplicas(attempt{assignment: assignment{shards: []topology.ShardID{0, 1, 2, 3}, linearizable: true}}, actual)
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the shards go to the nodes %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestNewDamageHasItsOwnRepetitions(t *testing.T) {
	failureCount := maxDamageRepetitions
	err := RepeatAfterNodeFailure(t.Context(), 0, func(context.Context) error {
		if failureCount == 0 {
			return nil
		}
		failureCount--
		return fmt.Errorf("node 1: %w", errors.Join(errMidStream, errNewDamage))
	})
	if err != nil {
		t.Fatalf("RepeatAfterNodeFailure returned %v with %d failures left", err, failureCount)
	}
}
