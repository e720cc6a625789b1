package metadata

import (
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestOnlyTheDiskThatCreatedTheClusterMayFoundGroups(t *testing.T) {
	machines := newTestMachines(t, 3)
	// n2 answers the polls, and loses power before it has the map.
	machines[1].open()
	machines[0].start()
	machines[2].start()
	requireOneCluster(t, []*testMachine{machines[0], machines[2]})
	machines[1].disk = machines[1].disk.Crash(rand.New(rand.NewPCG(1, 1)))
	machines[2].wipe()
	startAll(machines)
	requireOneCluster(t, machines)
	for index, expected := range []bool{true, true, false} {
		if actual := machines[index].agent.IsFoundingDisk(); actual != expected {
			t.Errorf("n%d is on its founding disk: %t, expected %t", index+1, actual, expected)
		}
	}

	agent := machines[0].agent
	next := agent.Map().clone()
	leaders := &nodeReport{}
	for _, group := range next.Groups {
		if clearFounderDiskIDs(next, newObservation(next, map[topology.NodeID]*nodeReport{1: leaders})) {
			t.Fatalf("the IDs were cleared while shard %s had no leader", FormatShard(group.Shard))
		}
		leaders.Replicas = append(leaders.Replicas, replicaReport{Shard: group.Shard, IsLeader: true})
	}
	clearFounderDiskIDs(next, newObservation(next, map[topology.NodeID]*nodeReport{1: leaders}))
	next.Version++
	next.encode()
	agent.install(next)
	if agent.IsFoundingDisk() {
		t.Error("n1 may found groups after all have had a leader")
	}
}

// The only poll that an emptied seed answers comes from another emptied seed.
func TestEmptiedSeedFoundsNoGroupOfAnUnchangedFirstMap(t *testing.T) {
	machines := newTestMachines(t, 3)
	first := newMap("cluster", []Node{machines[0].config.Self, machines[1].config.Self, machines[2].config.Self}, 1, "turbine")
	first.FormatVersion = 1
	first.encode()
	if err := (identity{3, first}).write(machines[2].disk, "/data", identityFileName); err != nil {
		t.Fatal(err)
	}
	startAll(machines)
	requireOneCluster(t, machines)
	for _, machine := range machines[:2] {
		isFoundingDisk := machine.agent.IsFoundingDisk()
		machine.open()
		if isFoundingDisk || machine.agent.IsFoundingDisk() {
			t.Errorf("%s may found its groups: %t, and after a restart: %t", machine.config.Self.Name, isFoundingDisk, machine.agent.IsFoundingDisk())
		}
	}
}
