package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// newMachinesWithOutdatedFirst returns three machines, of which the first lacks the latest map.
func newMachinesWithOutdatedFirst(t *testing.T) []*testMachine {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	installChange(machines[1:], func(*Map) {})
	machines[1].agent.exchangeHello(t.Context(), machines[0].config.Self.PeerAddress)
	return machines
}

func TestNodeFetchesTheMapThatACallerAnnounces(t *testing.T) {
	machines := newMachinesWithOutdatedFirst(t)
	outdated, expected := machines[0].agent, machines[1].agent.Map().Version
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var fetcher sync.WaitGroup
	fetcher.Go(func() { outdated.fetchNewerMaps(ctx) })
	for outdated.Map().Version != expected && sleep(ctx, 10*time.Millisecond) {
		machines[1].agent.exchangeHello(ctx, machines[0].config.Self.PeerAddress)
	}
	cancel()
	fetcher.Wait()
	if actual := outdated.Map().Version; actual != expected {
		t.Errorf("map version = %d, expected %d", actual, expected)
	}
}

func TestForcedRecoveryIsNotPlannedFromAMapThatIsKnownToBeOutdated(t *testing.T) {
	machines := newMachinesWithOutdatedFirst(t)
	outdated, announcer := machines[0].agent, machines[1]
	announcer.agent.awaitSavedMap(t.Context())
	announcer.stop()
	for _, isConfirmed := range []bool{false, true} {
		if _, err := outdated.ForceRecovery(t.Context(), isConfirmed, nil); !isRefusal(err) || !strings.Contains(err.Error(), announcer.config.Self.PeerAddress) {
			t.Errorf("confirmed %t: error %v, expected a refusal that names the node with the newer map", isConfirmed, err)
		}
	}
	announcer.open()
	_, err := outdated.ForceRecovery(t.Context(), false, nil)
	if actual, expected := outdated.Map().Version, announcer.agent.Map().Version; err != nil || actual != expected {
		t.Errorf("map version %d, error %v; expected version %d", actual, err, expected)
	}
}

func TestNodeThatAForcedRecoveryHasNotKnownIsNotToldOfARemoval(t *testing.T) {
	for name, change := range map[string]func(next *Map){
		"unassigned ID": func(next *Map) { next.Nodes, next.NextNodeID = nil, 1 },
		"reassigned ID": func(next *Map) { next.Nodes[0].Name = "other" },
	} {
		machines := newTestMachines(t, 1)
		startAll(machines)
		requireOneCluster(t, machines)
		machine := machines[0]
		installChange(machines, change)
		if err := machine.agent.checkStoredIdentity(t.Context()); !errors.Is(err, errGivenUp) {
			t.Errorf("%s: error %v, expected %v", name, err, errGivenUp)
		}
		machine.stop()
		config := machine.config
		config.FS = machine.disk.Crash(rand.New(rand.NewPCG(1, 1)))
		config.Transport = listen(t, "127.0.0.1:0")
		config.Registerer = prometheus.NewRegistry()
		if _, err := NewAgent(config); !errors.Is(err, errGivenUp) {
			t.Errorf("%s: opening the directory gave error %v, expected %v", name, err, errGivenUp)
		}
	}
}

func TestNodeWithAReassignedIDDoesNotReplaceTheAddressOfItsSuccessor(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	agent, successor := machines[0].agent, machines[1]
	agent.mutex.Lock()
	agent.meetPeerLocked(Node{ID: successor.agent.NodeID(), Name: "other", PeerAddress: machines[2].config.Self.PeerAddress}, agent.Map().describeAncestry(), false)
	agent.mutex.Unlock()
	if actual, expected := agent.findAddresses(successor.agent.NodeID())[0], successor.config.Self.PeerAddress; actual != expected {
		t.Errorf("address = %s, expected %s", actual, expected)
	}
}

// n4 is neither a seed nor a founder. If it was down while n5 joined, only n5's greeting may show that its map is outdated.
func TestEveryEarlierNodeIsGreetedWithinHalfOfTheGreetingTimeout(t *testing.T) {
	current := newTestMap(3, 1, 1, 1)
	current.Nodes = append(current.Nodes, Node{ID: 4, Name: "n4"}, Node{ID: 5, Name: "n5"})
	for index, node := range current.Nodes {
		current.Nodes[index].PeerAddress = node.Name
	}
	greeter := &Agent{config: Config{Self: current.Nodes[4], Seeds: []string{"n1", "n2", "n3"}}}
	greeter.current.Store(current)
	greeter.nodeID.Store(5)
	for firstRound := range 100 {
		var greeted []string
		for offset := range int(greetingTimeout / minGreetingInterval / 2) {
			greeted = append(greeted, greeter.listGreetingAddresses(firstRound+offset)...)
		}
		for _, node := range current.Nodes[:4] {
			if !slices.Contains(greeted, node.PeerAddress) {
				t.Fatalf("from round %d on the greetings go to %v, expected one to %s", firstRound, greeted, node.Name)
			}
		}
	}
}
