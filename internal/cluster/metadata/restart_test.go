package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
)

// installChange gives the machines the next version of the first one's map.
func installChange(machines []*testMachine, change func(next *Map)) {
	next := machines[0].agent.Map().clone()
	next.Version++
	change(next)
	next.encode()
	for _, machine := range machines {
		machine.agent.install(next)
	}
}

// moveToNewAddress restarts the machine on another port.
func (m *testMachine) moveToNewAddress() {
	listener := listen(m.t, transporttest.ChooseAddress())
	m.config.Self.PeerAddress = listener.Address()
	listener.Close()
	m.start()
	if err := <-m.result; err != nil {
		m.t.Fatal(err)
	}
}

func TestOldMachineOfAReplacedNodeIsRefused(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	original := machines[2]
	original.stop()
	replacement := &testMachine{t: t, config: original.config, stop: func() {}}
	t.Cleanup(func() { replacement.stop() })
	replacement.wipe()
	replacement.moveToNewAddress()
	id := replacement.agent.NodeID()
	expected := replacement.config.Self.PeerAddress
	installChange(machines[:2], func(next *Map) { next.Node(id).PeerAddress = expected })
	original.start()
	if err := <-original.result; !isRefusal(err) || !strings.Contains(err.Error(), "already running") {
		t.Errorf("the old machine started with error %v, expected a refusal", err)
	}
	for _, peer := range machines[:2] {
		if actual := peer.agent.findAddresses(id)[0]; actual != expected {
			t.Errorf("%s has the address %s, expected %s", peer.config.Self.Name, actual, expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := original.agent.registerLocation(ctx); !isRefusal(err) {
		t.Errorf("a running duplicate ended with error %v, expected a refusal", err)
	}
}

func TestRemovedNodeIsRefusedWithoutAnyPeer(t *testing.T) {
	machines := newTestMachines(t, 1)
	startAll(machines)
	requireOneCluster(t, machines)
	removed := machines[0]
	installChange(machines, func(next *Map) { next.Nodes = nil })
	removed.agent.awaitSavedMap(t.Context())
	removed.stop()
	config := removed.config
	config.FS = removed.disk.Crash(rand.New(rand.NewPCG(1, 1)))
	config.Transport = listen(t, "127.0.0.1:0")
	config.Registerer = prometheus.NewRegistry()
	if _, err := NewAgent(config); !errors.Is(err, ErrRemoved) {
		t.Errorf("opening the directory gave error %v, expected %v", err, ErrRemoved)
	}
}

func TestTwoMovedNodesFindEachOtherThroughAThird(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	machines[1].stop()
	machines[2].stop()
	machines[1].moveToNewAddress()
	machines[2].moveToNewAddress()
	machines[1].agent.announceAddress(t.Context())
	for _, pair := range [][2]*testMachine{{machines[1], machines[2]}, {machines[2], machines[1]}} {
		if actual := pair[0].agent.findAddresses(pair[1].agent.NodeID())[0]; actual != pair[1].config.Self.PeerAddress {
			t.Errorf("%s has the address %s, expected %s", pair[0].config.Self.Name, actual, pair[1].config.Self.PeerAddress)
		}
	}
}

func TestControllerContinuesNoMapOfAnotherMembership(t *testing.T) {
	stored := extendMap(newTestMap(3, 1, 1, 1), 1, 5)
	voters := stored.Group(topology.MetadataShard).Replicas
	newer := extendMap(stored, 0, 4)
	for name, test := range map[string]struct {
		cached    *Map
		voters    []topology.ReplicaID
		epoch     uint32
		isRefused bool
	}{
		"own map in mid-change":           {stored, voters[:1], 0, false},
		"old disk of a single node":       {newer, voters[:1], 0, true},
		"whole group rolled back":         {newer, voters, 0, false},
		"forced recovery":                 {newer, voters[:1], 1, false},
		"map of a second forced recovery": {forceMap(newer, 2), voters[:1], 1, true},
	} {
		if err := checkMapOrigin(test.cached, stored.Version, test.voters, test.epoch); (err != nil) != test.isRefused {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

func TestTieOfASplitIgnoresTheClocks(t *testing.T) {
	shared := extendMap(newTestMap(3, 1, 1, 1), 1, 5)
	for _, staleStartSecond := range []int64{2, 4} {
		stale := extendMap(shared, staleStartSecond, 3)
		present := extendMap(shared, 3, 3)
		if !stale.describeAncestry().isTiedWith(present.describeAncestry()) {
			t.Errorf("with the clocks at %d s and 3 s, one side continues", staleStartSecond)
		}
	}
}

// The survivor may start the epoch and fail before any other node hears of it.
func TestEveryReachableNodeRemembersTheEpochOfTheMetadataGroup(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	machines[2].stop()
	machines[0].agent.reserveMetadataEpoch(t.Context(), machines[0].agent.Map().listNodeIDs(), 4)
	for _, machine := range machines[:2] {
		if actual := machine.agent.reservedEpoch.Load(); actual != 4 {
			t.Errorf("%s has reserved epoch %d, expected 4", machine.config.Self.Name, actual)
		}
	}
}

// A node of an earlier release cannot decode a map of a later format, and so would never learn of its removal.
func TestFormatWaitsUntilARemovedNodeHasHadItsMap(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 1))
	next := model.clusterMap
	next.FormatVersion = topology.MinimumFormat
	next.addNode(Node{Name: "n4"})
	next.Node(4).State = NodeLeaving
	observed := model.buildObservation()
	for id := range topology.NodeID(3) {
		observed.reports[id+1].SupportedFormat = topology.NewestFormat
	}
	c := &controller{agent: &Agent{}}
	now := time.Now()
	for _, step := range []struct {
		elapsed  time.Duration
		expected topology.FormatVersion
	}{{0, topology.MinimumFormat}, {time.Second, topology.MinimumFormat}, {time.Minute, topology.NewestFormat}} {
		c.updateNodesAndFormat(next, observed, now.Add(step.elapsed))
		if next.Node(4) != nil || next.FormatVersion != step.expected {
			t.Fatalf("%v after the removal: node %v, format version %d, expected none and %d", step.elapsed, next.Node(4), next.FormatVersion, step.expected)
		}
	}
}
