package placement_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A group's first election needs every founder, and only a group with a leader is repaired.
func TestKnownIssueAddedShardWaitsForADeadFounder(t *testing.T) {
	observed := placementtest.ObserveHealing(1<<40, "a", "b", "c", "c")
	clusterMap := observed.Map
	clusterMap.AddPendingShard(*clusterMap.Group(0))
	added := clusterMap.Group(1)
	for _, id := range added.Replicas {
		if report := observed.Reports[id.Node()]; report != nil {
			report.Replicas = append(report.Replicas, observation.ReplicaReport{Shard: added.Shard, ID: id, Conditions: observation.Recovering})
		}
	}
	moves := placement.ComputePlan(observation.NewSnapshot(clusterMap, observed.Reports), placement.Constraints{}).Moves
	if !slices.ContainsFunc(moves, func(move placement.Move) bool { return move.Shard == 0 }) {
		t.Fatalf("the moves are %+v, expected the repair of shard 0", moves)
	}
	var result error
	if !slices.ContainsFunc(moves, func(move placement.Move) bool { return move.Shard == added.Shard }) {
		result = errors.New("the dead founder of the added shard is not replaced, although a spare node exists")
	}
	knownissue.ExpectFailure(t, result)
}
