package simulation_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// foundGroup reports whether the group has been founded. An added one needs all of its founders, and must be pending until then.
func (s *controlSimulation) foundGroup(entry clustermap.Group) bool {
	if s.groups[entry.Shard] == nil {
		s.groups[entry.Shard] = &modelGroup{voters: slices.Clone(entry.Replicas), matchIndexes: map[topology.ReplicaID]topology.LogIndex{}, awaitsFounders: true}
	}
	group := s.groups[entry.Shard]
	if !group.awaitsFounders {
		return true
	}
	if int(entry.Shard) < s.clusterMap.CountActiveShards() {
		s.failf("shard %d is active before its first election", entry.Shard)
	}
	for _, id := range group.voters {
		if node := s.nodes[id.Node()]; node.isDown || node.hasFailedDisk || node.isCutOff {
			return false
		}
	}
	for _, id := range group.voters {
		s.nodes[id.Node()].replicas[entry.Shard] = id
	}
	group.awaitsFounders = false
	return true
}

// rollBackShards gives a new controller a map without the added shards, as after a forced recovery from an old disk.
func (s *controlSimulation) rollBackShards() {
	next := s.clusterMap.Clone()
	next.Version++
	next.ShardCount, next.AddedShardCount = next.Layout().ShardCount, 0
	next.Groups = slices.Delete(next.Groups, next.ShardCount, s.loggedShardCount)
	s.clusterMap = next
	s.replaceController()
}

// TestControllerAddsShardsThroughFaults repeats two additions throughout the faults, and later rolls the map back while nodes are down.
func TestControllerAddsShardsThroughFaults(t *testing.T) {
	for index := range *controllerSeedCount {
		seed := *firstControllerSeed + index
		s := newControlSimulation(t, seed)
		s.clusterMap.LocalityKey = "farm"
		random := rand.New(rand.NewPCG(seed, 1))
		initialCount, firstCount, secondCount := s.clusterMap.ShardCount, 1+random.IntN(4), 1+random.IntN(4)
		expectedCount := initialCount + firstCount + secondCount
		var requestAdditions func()
		requestAdditions = func() {
			s.requestUpdate(mapupdate.Request{AddShards: &mapupdate.ShardAddition{Count: firstCount, PreviousCount: initialCount}})
			s.requestUpdate(mapupdate.Request{AddShards: &mapupdate.ShardAddition{Count: secondCount, PreviousCount: initialCount + firstCount}})
			if s.loggedShardCount == 0 {
				s.schedule(time.Duration(random.IntN(20_000))*time.Millisecond, requestAdditions)
			}
		}
		findDefect := func() string {
			if s.clusterMap.CountActiveShards() != expectedCount || s.clusterMap.Layout().ShardCount != initialCount {
				return "the active shards or the hash modulus differ from the expected ones"
			}
			return s.findUnhealedState()
		}
		s.schedule(time.Duration(random.IntN(60))*time.Second, requestAdditions)
		s.isLossy = true
		for range 40 {
			s.runFor(time.Duration(s.random.IntN(6000)) * time.Millisecond)
			s.injectFault()
		}
		s.isLossy = false
		s.runFor(time.Minute)
		s.waitUntilHealed(findDefect)

		s.loggedShardCount = expectedCount
		s.runFor(30 * time.Second) // The last request ends.
		for _, id := range s.groups[topology.ShardID(expectedCount-1)].voters[:1+random.IntN(3)] {
			node := s.nodes[id.Node()]
			node.isDown = true
			s.schedule(time.Duration(3+random.IntN(5))*time.Second, func() { node.isDown = false })
		}
		s.rollBackShards()
		s.waitUntilHealed(findDefect)
	}
}
