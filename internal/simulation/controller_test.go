package simulation_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

var (
	firstControllerSeed = flag.Uint64("first-controller-seed", 0, "first seed of TestControllerHealsThroughFaults")
	controllerSeedCount = flag.Uint64("controller-seeds", 300, "number of seeds of TestControllerHealsThroughFaults")
)

// checkGroup requires what must hold at every instant, whatever the faults.
func (s *controlSimulation) checkGroup(shard topology.ShardID) {
	voters := s.groups[shard].voters
	listedCount := 0
	for _, id := range voters {
		if s.nodes[id.Node()].replicas[shard] != id {
			s.failf("voter %v of shard %d was deleted", id, shard)
		}
		if s.clusterMap.Node(id.Node()) != nil {
			listedCount++
		}
	}
	if listedCount < clustermap.ReplicationFactor {
		s.failf("shard %d has the voters %v, of which only %d are on nodes of the map", shard, voters, listedCount)
	}
}

// findLostRedundancy returns "" if every voter works, and otherwise a group with one that does not.
func (s *controlSimulation) findLostRedundancy() string {
	for _, entry := range s.clusterMap.Groups {
		voters := s.groups[entry.Shard].voters
		if working := s.listWorking(entry.Shard, voters); len(working) < len(voters) {
			return fmt.Sprintf("of the voters %v of group %+v, only %v work", voters, entry, working)
		}
	}
	return ""
}

// findUnhealedState returns "" if the cluster is at rest with full redundancy, and otherwise what it lacks.
func (s *controlSimulation) findUnhealedState() string {
	for _, entry := range s.clusterMap.Groups {
		group := s.groups[entry.Shard]
		isOnInactiveNode := func(id topology.ReplicaID) bool { return s.clusterMap.Node(id.Node()).State != clustermap.NodeActive }
		hasExpectedSize := len(group.voters) == clustermap.ReplicationFactor || entry.Shard == topology.MetadataShard && len(group.voters) == 5
		if entry.Move != (clustermap.Move{}) || len(group.learners) > 0 || !clustermap.HaveSameElements(entry.Replicas, group.voters) ||
			!hasExpectedSize || slices.ContainsFunc(group.voters, isOnInactiveNode) {
			return fmt.Sprintf("the map has the group %+v, which has the voters %v and the learners %v", entry, group.voters, group.learners)
		}
	}
	for _, entry := range s.clusterMap.Nodes {
		node := s.nodes[entry.ID]
		if entry.State == clustermap.NodeLeaving || entry.Dead != node.isDown {
			return fmt.Sprintf("the map has the node %+v, which is down: %t", entry, node.isDown)
		}
		for shard, id := range node.replicas {
			if !node.isDown && !slices.Contains(s.groups[shard].voters, id) {
				return fmt.Sprintf("orphan %v of shard %d remains", id, shard)
			}
		}
	}
	if len(s.controller.stalledMoves) > 0 {
		return fmt.Sprintf("the controller reports the stalled moves %v", s.controller.stalledMoves)
	}
	return s.findLostRedundancy()
}

// waitUntilHealed runs until findDefect returns "".
func (s *controlSimulation) waitUntilHealed(findDefect func() string) {
	for deadline := s.now().Add(30 * time.Minute); findDefect() != ""; s.runFor(time.Second) {
		if s.now().After(deadline) {
			s.failf("the cluster has not healed: %s", findDefect())
		}
	}
}

func (s *controlSimulation) chooseNode() clustermap.Node {
	return s.clusterMap.Nodes[s.random.IntN(len(s.clusterMap.Nodes))]
}

// requestUpdate sends an operator's request to the controller, and reports whether it was committed.
func (s *controlSimulation) requestUpdate(request mapupdate.Request) bool {
	return s.commitMap(s.controller, func(next *clustermap.Map) error { return request.Apply(next, s.observeNodes(s.clusterMap)) }) == nil
}

func (s *controlSimulation) addNode() {
	id := s.clusterMap.NextNodeID
	if s.requestUpdate(mapupdate.Request{Join: new(placementtest.NewNode(int(id)-1, 3, 1))}) {
		s.startEmptyNode(id)
	}
}

// injectFault starts one random fault or one command of an operator.
func (s *controlSimulation) injectFault() {
	entry := s.chooseNode()
	setForAWhile := func(fault *bool) {
		*fault = true
		s.schedule(time.Duration(1+s.random.IntN(40))*time.Second, func() { *fault = false })
	}
	switch node := s.nodes[entry.ID]; s.random.IntN(7) {
	case 0:
		setForAWhile(&node.isDown)
	case 1:
		setForAWhile(&node.hasFailedDisk)
	case 2:
		setForAWhile(&node.isCutOff)
	case 3:
		s.addNode()
	case 4:
		states := []clustermap.NodeState{clustermap.NodeActive, clustermap.NodeDraining, clustermap.NodeLeaving}
		s.requestUpdate(mapupdate.Request{SetState: &clustermap.Node{Name: entry.Name, State: states[s.random.IntN(len(states))]}})
	default:
		s.replaceController()
	}
}

// runScenario injects temporary faults, and then loses a node or a disk beside a cut-off node. The cluster must heal after each stage.
func (s *controlSimulation) runScenario() {
	s.isLossy = true
	for range 40 {
		s.runFor(time.Duration(s.random.IntN(6000)) * time.Millisecond)
		s.injectFault()
	}
	s.isLossy = false
	s.runFor(time.Minute)
	s.waitUntilHealed(s.findUnhealedState)

	// The first new node is cut off, so each move to it stalls. The others can replace the node that is lost below.
	cutOffID := s.clusterMap.NextNodeID
	for range 3 {
		s.addNode()
	}
	s.nodes[cutOffID].isCutOff = true
	s.runFor(time.Duration(s.random.IntN(3000)) * time.Millisecond)
	shard := s.clusterMap.Groups[s.random.IntN(len(s.clusterMap.Groups))].Shard
	lost := s.nodes[s.groups[shard].voters[0].Node()]
	if s.random.IntN(2) == 0 {
		lost.isDown = true
	} else {
		lost.hasFailedDisk = true
	}
	s.waitUntilHealed(s.findLostRedundancy)
	// The controller keeps retrying moves to the cut-off node and deletions on a failed disk, so it comes to rest only after their repair.
	s.nodes[cutOffID].isCutOff, lost.hasFailedDisk = false, false
	s.waitUntilHealed(s.findUnhealedState)
}

func TestControllerHealsThroughFaults(t *testing.T) {
	operationCounts := map[replicaops.Operation]int{}
	for index := range *controllerSeedCount {
		s := newControlSimulation(t, *firstControllerSeed+index)
		s.runScenario()
		for _, line := range s.history {
			operationCounts[replicaops.Operation(strings.Fields(line)[2])]++
		}
	}
	t.Logf("actions: %v", operationCounts)
	for _, operation := range []replicaops.Operation{replicaops.Promote, replicaops.Remove, replicaops.Transfer, replicaops.Drop} {
		if uint64(operationCounts[operation]) < *controllerSeedCount {
			t.Errorf("%d operations %q in %d seeds, too few to check anything", operationCounts[operation], operation, *controllerSeedCount)
		}
	}
}

// Both replicas of a move are lost for good, so neither can confirm the removal of the other.
func TestControllerHealsAJointMembershipWithoutItsZone(t *testing.T) {
	checkHealingWithoutOutgoingVoter(t, func(s *controlSimulation, joint *modelGroup) { s.nodes[joint.incoming.Node()].isDown = true })
}

// The poll of the incoming voter awaits the outgoing one, whose removal awaits the confirmation of the incoming one.
func TestControllerHealsAJointMembershipWhoseIncomingVoterPolls(t *testing.T) {
	checkHealingWithoutOutgoingVoter(t, func(_ *controlSimulation, joint *modelGroup) { joint.polling = joint.incoming })
}

// checkHealingWithoutOutgoingVoter stops the outgoing node of a joint membership for good, calls failIncoming, and requires the cluster to heal.
func checkHealingWithoutOutgoingVoter(t *testing.T, failIncoming func(s *controlSimulation, joint *modelGroup)) {
	checkedCount := 0
	for seed := range uint64(60) {
		s := newControlSimulation(t, seed)
		s.runFor(10 * time.Second)
		for range 12 - len(s.clusterMap.Nodes) {
			s.addNode()
		}
		s.isLossy = true // Slow calls keep a membership joint for several ticks.
		var joint *modelGroup
		for deadline := s.now().Add(time.Minute); joint == nil && s.now().Before(deadline); {
			s.runFor(controlTickInterval)
			for _, entry := range s.clusterMap.Groups {
				if group := s.groups[entry.Shard]; group.incoming != 0 {
					joint = group
				}
			}
		}
		if joint == nil {
			continue
		}
		s.nodes[joint.outgoing.Node()].isDown = true
		failIncoming(s, joint)
		s.isLossy = false
		s.runFor(controlTickInterval)
		if slices.ContainsFunc(s.clusterMap.Groups, func(entry clustermap.Group) bool { return s.groups[entry.Shard].leader == 0 }) {
			continue // The move was between two zones, whose nodes are the majority of another group.
		}
		checkedCount++
		s.waitUntilHealed(s.findUnhealedState)
	}
	if checkedCount < 10 {
		t.Errorf("%d seeds lost both replicas of a joint membership, expected at least 10", checkedCount)
	}
}

func TestControllerSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		first, second := newControlSimulation(t, seed), newControlSimulation(t, seed)
		first.runScenario()
		second.runScenario()
		if !slices.Equal(first.history, second.history) {
			t.Errorf("seed %d gives two different histories, of %d and %d actions", seed, len(first.history), len(second.history))
		}
	}
}
