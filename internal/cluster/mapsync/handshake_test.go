package mapsync_test

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/membership"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// newMachinesWithOutdatedFirst returns three machines, of which the first lacks the latest map.
func newMachinesWithOutdatedFirst(t *testing.T) []*metadatatest.Machine {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	metadatatest.InstallChange(machines[1:], func(*clustermap.Map) {})
	machines[1].Agent.Syncer.ExchangeHandshake(t.Context(), machines[0].Config.Self.PeerAddress)
	return machines
}

func TestNodeFetchesTheMapThatACallerAnnounces(t *testing.T) {
	machines := newMachinesWithOutdatedFirst(t)
	outdated, expected := machines[0].Agent, machines[1].Agent.Map().Version
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var fetcher sync.WaitGroup
	fetcher.Go(func() { outdated.Syncer.FetchNewerMaps(ctx) })
	for outdated.Map().Version != expected && rpc.Sleep(ctx, 10*time.Millisecond) {
		machines[1].Agent.Syncer.ExchangeHandshake(ctx, machines[0].Config.Self.PeerAddress)
	}
	cancel()
	fetcher.Wait()
	if actual := outdated.Map().Version; actual != expected {
		t.Errorf("map version = %d, expected %d", actual, expected)
	}
}

func TestForcedRecoveryIsNotPlannedFromAMapThatIsKnownToBeOutdated(t *testing.T) {
	machines := newMachinesWithOutdatedFirst(t)
	outdated, announcer := machines[0].Agent, machines[1]
	announcer.Agent.Cache.AwaitSavedMap(t.Context())
	announcer.Stop()
	for _, isConfirmed := range []bool{false, true} {
		if _, err := outdated.Recovery.ForceRecovery(t.Context(), isConfirmed, nil); !rpc.IsRefusal(err) || !strings.Contains(err.Error(), announcer.Config.Self.PeerAddress) {
			t.Errorf("confirmed %t: error %v, expected a refusal that names the node with the newer map", isConfirmed, err)
		}
	}
	announcer.Open()
	_, err := outdated.Recovery.ForceRecovery(t.Context(), false, nil)
	if actual, expected := outdated.Map().Version, announcer.Agent.Map().Version; err != nil || actual != expected {
		t.Errorf("map version %d, error %v; expected version %d", actual, err, expected)
	}
}

func TestNodeWithAReassignedIDDoesNotReplaceTheAddressOfItsSuccessor(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	agent, successor := machines[0].Agent, machines[1]
	agent.Cache.MeetPeer(clustermap.Node{ID: successor.Agent.NodeID(), Name: "other", PeerAddress: machines[2].Config.Self.PeerAddress}, agent.Map().DescribeAncestry(), false)
	if actual, expected := agent.Cache.FindAddresses(successor.Agent.NodeID())[0], successor.Config.Self.PeerAddress; actual != expected {
		t.Errorf("address = %s, expected %s", actual, expected)
	}
}

// n4 is neither a seed nor a founder. If it was down while n5 joined, only n5's announcement may show that its map is outdated.
func TestEveryEarlierNodeIsContactedWithinHalfOfTheAnnouncementTimeout(t *testing.T) {
	current := placementtest.NewMap(3, 1, 1, 1)
	current.Nodes = append(current.Nodes, clustermap.Node{ID: 4, Name: "n4"}, clustermap.Node{ID: 5, Name: "n5"})
	for index, node := range current.Nodes {
		current.Nodes[index].PeerAddress = node.Name
	}
	machine := metadatatest.NewMachines(t, 1)[0]
	machine.Config.Seeds = []string{"n1", "n2", "n3"}
	machine.Config.Self.Name = "n5"
	machine.Open()
	if err := machine.Agent.Member.Adopt(current); err != nil {
		t.Fatal(err)
	}
	caller := machine.Agent
	for firstRound := range 100 {
		var contacted []string
		for offset := range int(mapsync.AnnouncementTimeout / mapsync.MinAnnouncementInterval / 2) {
			contacted = append(contacted, caller.Syncer.ListAnnouncementAddresses(firstRound+offset)...)
		}
		for _, node := range current.Nodes[:4] {
			if !slices.Contains(contacted, node.PeerAddress) {
				t.Fatalf("from round %d on the announcements go to %v, expected one to %s", firstRound, contacted, node.Name)
			}
		}
	}
}

type observedFS struct {
	vfs.FS
	beforeOpen func(path string)
}

func (f observedFS) Open(path string) (vfs.File, error) {
	f.beforeOpen(path)
	return f.FS.Open(path)
}

func TestCallDuringNewAgentIsRefused(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	restarted, caller := machines[0], machines[1].Agent
	restarted.Stop()
	config := restarted.Config
	config.Transport = metadatatest.Listen(t, config.Self.PeerAddress)
	config.Registerer = prometheus.NewRegistry()
	config.Transport.Handle("/early", http.NotFoundHandler()) // Like the transport's own routes, it precedes the agent.
	var callErr error
	isRefused := func() bool { return callErr != nil && strings.Contains(callErr.Error(), "still loading") }
	config.FS = observedFS{restarted.Disk, func(path string) {
		// The first calls may fail on connections to the stopped listener.
		for attempt := 0; filepath.Base(path) == membership.DiskIDFileName && attempt < 50 && !isRefused(); attempt++ {
			time.Sleep(20 * time.Millisecond)
			_, callErr = caller.Local.Transport.Call(t.Context(), restarted.Agent.NodeID(), "/early", nil)
		}
	}}
	if _, err := metadata.NewAgent(config); err != nil {
		t.Fatal(err)
	}
	if !isRefused() {
		t.Errorf("the call returned %v, expected a refusal", callErr)
	}
}

func TestTwoMovedNodesFindEachOtherThroughAThird(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	machines[1].Stop()
	machines[2].Stop()
	machines[1].MoveToNewAddress()
	machines[2].MoveToNewAddress()
	machines[1].Agent.Syncer.AnnounceAddress(t.Context())
	for _, pair := range [][2]*metadatatest.Machine{{machines[1], machines[2]}, {machines[2], machines[1]}} {
		if actual := pair[0].Agent.Cache.FindAddresses(pair[1].Agent.NodeID())[0]; actual != pair[1].Config.Self.PeerAddress {
			t.Errorf("%s has the address %s, expected %s", pair[0].Config.Self.Name, actual, pair[1].Config.Self.PeerAddress)
		}
	}
}

func TestPushReachesEveryRunningNode(t *testing.T) {
	machines := metadatatest.NewMachines(t, 100)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	for index := 1; index < len(machines); index += 6 {
		machines[index].Stop()
	}
	next := machines[0].Agent.Map().Clone()
	next.Version++
	next.Encode()
	machines[0].Agent.Syncer.PushMap(t.Context(), next.Encoded(), next.ListNodeIDs())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, machine := range machines {
		for index%6 != 1 && machine.Agent.Map().Version != next.Version {
			isRunning := rpc.Sleep(ctx, time.Millisecond)
			if !isRunning {
				t.Fatalf("%s has not received the map", machine.Config.Self.Name)
			}
		}
	}
}
