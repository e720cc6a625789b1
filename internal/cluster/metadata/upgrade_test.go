package metadata

import (
	"context"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// storeMap gives the directories of machines a map with version, and returns it.
func storeMap(t *testing.T, machines []*testMachine, version topology.FormatVersion) *Map {
	t.Helper()
	var nodes []Node
	for _, machine := range machines {
		nodes = append(nodes, machine.config.Self)
	}
	stored := newMap("cluster", nodes, 1, "turbine")
	stored.FormatVersion = version
	stored.encode()
	for index, machine := range machines {
		for _, name := range []string{identityFileName, mapFileName} {
			if err := (identity{topology.NodeID(index + 1), stored}).write(machine.disk, "/data", name); err != nil {
				t.Fatal(err)
			}
		}
	}
	return stored
}

func (m *testMachine) requireStoredFormat(expected topology.FormatVersion) {
	m.t.Helper()
	for _, name := range []string{identityFileName, mapFileName} {
		encoded, _ := vfs.ReadFile(m.disk, "/data/"+name)
		stored, err := decodeIdentity(encoded)
		if err != nil {
			m.t.Fatal(err)
		}
		if actual := stored.clusterMap.FormatVersion; actual != expected {
			m.t.Errorf("%s has format version %d, expected %d", name, actual, expected)
		}
	}
}

// serveEarlierRelease answers hellos as a member that has clusterMap and supports formats through supported.
func (m *testMachine) serveEarlierRelease(clusterMap *Map, supported topology.FormatVersion) {
	listener := listen(m.t, m.config.Self.PeerAddress)
	agent := &Agent{}
	newProcedure(agent, listener.HandleOpen, "/cluster/v1/hello", func(context.Context, helloRequest) (helloReply, error) {
		return helloReply{Node: m.config.Self, SupportedFormat: supported, ClusterID: clusterMap.ClusterID, Map: clusterMap.encoded}, nil
	})
	agent.registrations[0]()
	agent.isInitialized.Store(true)
}

func TestMapBelowTheMinimumFormatIsRaisedAtTheStart(t *testing.T) {
	machines := newTestMachines(t, 3)
	stored := storeMap(t, machines, 3)
	machine := machines[0]
	machine.start()
	requireOneCluster(t, machines[:1])
	machine.requireStoredFormat(topology.NewestFormat)
	if actual := machine.agent.Format().Version(); actual != topology.NewestFormat {
		t.Errorf("peers need format version %d, expected %d", actual, topology.NewestFormat)
	}

	// The metadata group may have committed a later map, which this node has missed.
	later := extendMap(stored, 1, 1)
	later.encode()
	machine.agent.install(later)
	machine.agent.awaitSavedMap(t.Context())
	if actual := machine.agent.Map().Version; actual != later.Version {
		t.Fatalf("the map has version %d, expected %d", actual, later.Version)
	}
	machine.requireStoredFormat(topology.NewestFormat)
}

func TestStartBesideAnEarlierReleaseNeedsTheMinimumFormat(t *testing.T) {
	for name, test := range map[string]struct {
		clusterFormat, peerFormat topology.FormatVersion
		isRefused                 bool
	}{
		"0.2.0":                         {1, 0, true},
		"0.4.0":                         {3, 3, true},
		"0.5.0 before its format raise": {3, topology.Format5, true},
		"0.5.0":                         {topology.Format5, topology.Format5, false},
	} {
		t.Run(name, func(t *testing.T) {
			machines := newTestMachines(t, 3)
			stored := storeMap(t, machines, test.clusterFormat)
			machines[0].serveEarlierRelease(stored, test.peerFormat)
			machines[2].wipe()
			for _, machine := range machines[1:] {
				machine.start()
				err := <-machine.result
				machine.stop()
				if isRefusal(err) != test.isRefused || err != nil && !strings.Contains(err.Error(), upgradeRemedy) {
					t.Errorf("%s: error = %v, expected a refusal with the remedy: %t", machine.config.Self.Name, err, test.isRefused)
				}
			}
			machines[1].requireStoredFormat(test.clusterFormat)
			if hasJoined := machines[2].agent.Map() != nil; hasJoined == test.isRefused {
				t.Errorf("the emptied node has joined: %t, expected %t", hasJoined, !test.isRefused)
			}
		})
	}
}
