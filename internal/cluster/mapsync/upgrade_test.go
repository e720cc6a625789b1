package mapsync_test

import (
	"context"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/membership"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// storeMap gives the directories of machines a map with version, and returns it.
func storeMap(t *testing.T, machines []*metadatatest.Machine, version topology.FormatVersion) *clustermap.Map {
	t.Helper()
	var nodes []clustermap.Node
	for _, machine := range machines {
		nodes = append(nodes, machine.Config.Self)
	}
	stored := placement.BuildFirstMap("cluster", nodes, 1, "turbine")
	stored.FormatVersion = version
	stored.Encode()
	for index, machine := range machines {
		for _, name := range []string{mapsync.IdentityFileName, mapsync.MapFileName} {
			if err := mapsync.NewIdentity(topology.NodeID(index+1), stored).Write(machine.Disk, "/data", name); err != nil {
				t.Fatal(err)
			}
		}
	}
	return stored
}

func TestMapBelowTheMinimumFormatIsRaisedAtTheStart(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	stored := storeMap(t, machines, 3)
	machine := machines[0]
	machine.Start()
	metadatatest.RequireOneCluster(t, machines[:1])
	requireStoredFormat(machine, t, topology.NewestFormat)

	// The metadata group may have committed a later map, which this node has missed.
	later := placementtest.ExtendMap(stored, 1, 1)
	later.Encode()
	machine.Agent.Cache.Install(later)
	machine.Agent.Cache.AwaitSavedMap(t.Context())
	if actual := machine.Agent.Map().Version; actual != later.Version {
		t.Fatalf("the map has version %d, expected %d", actual, later.Version)
	}
	requireStoredFormat(machine, t, topology.NewestFormat)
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
			machines := metadatatest.NewMachines(t, 3)
			stored := storeMap(t, machines, test.clusterFormat)
			serveEarlierRelease(machines[0], t, stored, test.peerFormat)
			machines[2].Wipe()
			for _, machine := range machines[1:] {
				machine.Start()
				err := <-machine.Result
				machine.Stop()
				if rpc.IsRefusal(err) != test.isRefused || err != nil && !strings.Contains(err.Error(), membership.UpgradeRemedy) {
					t.Errorf("%s: error = %v, expected a refusal with the remedy: %t", machine.Config.Self.Name, err, test.isRefused)
				}
			}
			requireStoredFormat(machines[1], t, test.clusterFormat)
			if hasJoined := machines[2].Agent.Map() != nil; hasJoined == test.isRefused {
				t.Errorf("the emptied node has joined: %t, expected %t", hasJoined, !test.isRefused)
			}
		})
	}
}

func requireStoredFormat(m *metadatatest.Machine, t *testing.T, expected topology.FormatVersion) {
	t.Helper()
	for _, name := range []string{mapsync.IdentityFileName, mapsync.MapFileName} {
		encoded, _ := vfs.ReadFile(m.Disk, "/data/"+name)
		stored, err := mapsync.DecodeIdentity(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if actual := stored.Map().FormatVersion; actual != expected {
			t.Errorf("%s has format version %d, expected %d", name, actual, expected)
		}
	}
}

// serveEarlierRelease answers handshakes as a member that has Map and supports formats through supported.
func serveEarlierRelease(m *metadatatest.Machine, t *testing.T, clusterMap *clustermap.Map, supported topology.FormatVersion) {
	listener := metadatatest.Listen(t, m.Config.Self.PeerAddress)
	mapsync.HandshakeProcedure.Serve(rpc.NewEndpoint(listener), func(context.Context, mapsync.HandshakeRequest) (mapsync.HandshakeReply, error) {
		return mapsync.HandshakeReply{Node: m.Config.Self, SupportedFormat: supported, ClusterID: clusterMap.ClusterID, Map: clusterMap.Encoded()}, nil
	})
}

// The node has missed its cluster's raise to format 5, and starts while its peers of 0.5.0 do not answer.
func TestNodeUpgradedAloneAdoptsTheFormatOfItsCluster(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	stored := storeMap(t, machines, 3)
	machine := machines[0]
	requireFormats := func(expectedWritten, expectedInMap topology.FormatVersion) {
		t.Helper()
		for range 2 { // Before and after a restart.
			if written, inMap := machine.Agent.Format().Version(), machine.Agent.Map().FormatVersion; written != expectedWritten || inMap != expectedInMap {
				t.Fatalf("the node writes format version %d and its map has %d, expected %d and %d", written, inMap, expectedWritten, expectedInMap)
			}
			machine.Agent.Cache.AwaitSavedMap(t.Context())
			requireStoredFormat(machine, t, expectedInMap)
			machine.Stop()
			machine.Start()
			metadatatest.RequireOneCluster(t, machines[:1])
		}
	}
	installLaterMap := func(version topology.FormatVersion) {
		stored = stored.Clone()
		stored.Version++
		stored.FormatVersion = version
		stored.Encode()
		machine.Agent.Cache.Install(stored)
	}
	machine.Start()
	metadatatest.RequireOneCluster(t, machines[:1])
	requireFormats(topology.MinimumFormat, topology.NewestFormat)
	installLaterMap(3)
	requireFormats(topology.MinimumFormat, topology.NewestFormat)
	installLaterMap(topology.Format5)
	requireFormats(topology.Format5, topology.Format5)
	installLaterMap(topology.NewestFormat)
	installLaterMap(topology.Format5) // Only a provisional version decreases.
	requireFormats(topology.NewestFormat, topology.NewestFormat)
}

func TestProvisionalFormatStaysProvisionalAtAPeer(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	later := placementtest.ExtendMap(storeMap(t, machines, 3), 1, 1)
	later.Encode()
	for _, machine := range machines[:2] {
		machine.Start()
	}
	metadatatest.RequireOneCluster(t, machines[:2])
	machines[0].Agent.Cache.Install(later)
	receiver := machines[1].Agent
	receiver.Syncer.FetchFromNode(t.Context(), 1)
	if version, format := receiver.Map().Version, receiver.Format().Version(); version != later.Version || format != topology.MinimumFormat {
		t.Errorf("the peer has map version %d and writes format version %d, expected %d and %d", version, format, later.Version, topology.MinimumFormat)
	}
}
