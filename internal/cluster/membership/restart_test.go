package membership_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

func TestOldMachineOfAReplacedNodeIsRefused(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	original := machines[2]
	original.Stop()
	replacement := &metadatatest.Machine{T: t, Config: original.Config, Stop: func() {}}
	t.Cleanup(func() { replacement.Stop() })
	replacement.Wipe()
	replacement.MoveToNewAddress()
	id := replacement.Agent.NodeID()
	expected := replacement.Config.Self.PeerAddress
	metadatatest.InstallChange(machines[:2], func(next *clustermap.Map) { next.Node(id).PeerAddress = expected })
	original.Start()
	if err := <-original.Result; !rpc.IsRefusal(err) || !strings.Contains(err.Error(), "already running") {
		t.Errorf("the old machine started with error %v, expected a refusal", err)
	}
	for _, peer := range machines[:2] {
		if actual := peer.Agent.Cache.FindAddresses(id)[0]; actual != expected {
			t.Errorf("%s has the address %s, expected %s", peer.Config.Self.Name, actual, expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := original.Agent.Member.RegisterLocation(ctx); !rpc.IsRefusal(err) {
		t.Errorf("a running duplicate ended with error %v, expected a refusal", err)
	}
}

func TestRemovedNodeIsRefusedWithoutAnyPeer(t *testing.T) {
	machines := metadatatest.NewMachines(t, 1)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	removed := machines[0]
	metadatatest.InstallChange(machines, func(next *clustermap.Map) { next.Nodes = nil })
	removed.Agent.Cache.AwaitSavedMap(t.Context())
	removed.Stop()
	config := removed.Config
	config.FS = removed.Disk.Crash(rand.New(rand.NewPCG(1, 1)))
	config.Transport = metadatatest.Listen(t, "127.0.0.1:0")
	config.Registerer = prometheus.NewRegistry()
	if _, err := metadata.NewAgent(config); !errors.Is(err, mapsync.ErrRemoved) {
		t.Errorf("opening the directory gave error %v, expected %v", err, mapsync.ErrRemoved)
	}
}

func TestNodeThatAForcedRecoveryHasNotKnownIsNotToldOfARemoval(t *testing.T) {
	for name, change := range map[string]func(next *clustermap.Map){
		"unassigned ID": func(next *clustermap.Map) { next.Nodes, next.NextNodeID = nil, 1 },
		"reassigned ID": func(next *clustermap.Map) { next.Nodes[0].Name = "other" },
	} {
		machines := metadatatest.NewMachines(t, 1)
		metadatatest.StartAll(machines)
		metadatatest.RequireOneCluster(t, machines)
		machine := machines[0]
		metadatatest.InstallChange(machines, change)
		if err := machine.Agent.Member.CheckStoredIdentity(t.Context()); !errors.Is(err, mapsync.ErrAbandoned) {
			t.Errorf("%s: error %v, expected %v", name, err, mapsync.ErrAbandoned)
		}
		machine.Stop()
		config := machine.Config
		config.FS = machine.Disk.Crash(rand.New(rand.NewPCG(1, 1)))
		config.Transport = metadatatest.Listen(t, "127.0.0.1:0")
		config.Registerer = prometheus.NewRegistry()
		if _, err := metadata.NewAgent(config); !errors.Is(err, mapsync.ErrAbandoned) {
			t.Errorf("%s: opening the directory gave error %v, expected %v", name, err, mapsync.ErrAbandoned)
		}
	}
}
