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

// The first map of an earlier release has no disk IDs. Emptied seeds answer a formation poll before they find the cluster.
func TestEmptiedSeedOfAnEarlierFormatFoundsNoGroup(t *testing.T) {
	machines := newTestMachines(t, 1)
	machines[0].open()
	agent := machines[0].agent
	first := newMap("cluster", []Node{{Name: "n1"}}, 1, "turbine")
	first.FormatVersion = topology.Format3
	first.encode()
	if _, err := agent.handleHello(t.Context(), helloRequest{IsPoll: true}); err != nil {
		t.Fatal(err)
	}
	agent.mutex.Lock()
	err := agent.adoptLocked(first)
	agent.mutex.Unlock()
	if err != nil || !agent.IsFoundingDisk() {
		t.Fatalf("the node may not found the groups of the first map (error %v)", err)
	}
	later := extendMap(first, 1, 1)
	later.encode()
	agent.install(later)
	if !agent.IsFoundingDisk() {
		t.Error("the node may not finish a restore that it began under the first map")
	}
	agent.awaitSavedMap(t.Context())
	machines[0].open()
	agent = machines[0].agent
	if agent.IsFoundingDisk() {
		t.Error("the node may found groups after a controller has run")
	}

	machines[0].wipe()
	machines[0].open()
	agent = machines[0].agent
	if _, err := agent.handleHello(t.Context(), helloRequest{IsPoll: true}); err != nil {
		t.Fatal(err)
	}
	agent.mutex.Lock()
	err = agent.adoptLocked(later)
	agent.mutex.Unlock()
	if err != nil || agent.IsFoundingDisk() {
		t.Errorf("an emptied node that has answered a poll may found the groups of a later map (error %v)", err)
	}
}

// The only poll that an emptied seed answers comes from another emptied seed.
func TestEmptiedSeedFoundsNoGroupOfAnUnchangedFirstMap(t *testing.T) {
	machines := newTestMachines(t, 3)
	first := newMap("cluster", []Node{machines[0].config.Self, machines[1].config.Self, machines[2].config.Self}, 1, "turbine")
	first.FormatVersion = topology.Format1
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
