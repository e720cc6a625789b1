package metadata

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// manyElections exceeds the number of timelines that a hello carries.
const manyElections = 600

// holdElections returns m after electionCount further controllers.
func holdElections(m *Map, electionCount int) *Map {
	for range electionCount {
		m = extendMap(m, 50, 2)
	}
	return m
}

// startWithMaps returns two founders that have installed the maps which buildMaps derives from their first one.
func startWithMaps(t *testing.T, buildMaps func(first *Map) [2]*Map) []*testMachine {
	machines := newTestMachines(t, 2)
	startAll(machines)
	requireOneCluster(t, machines)
	for index, next := range buildMaps(machines[0].agent.Map()) {
		next.encode()
		machines[index].agent.install(next)
	}
	return machines
}

// Both maps list both nodes as alive, so only the timelines show the split.
func TestFirstCallAcrossASplitIsRefusedAndStopsTheStaleSide(t *testing.T) {
	for _, elections := range []struct{ shared, stale, present int }{
		{0, 0, 0}, {0, 0, manyElections}, {0, manyElections, 0}, {manyElections, 0, 0},
		{manyElections, manyElections, manyElections}, {manyElections, manyElections, 3 * manyElections},
	} {
		for _, callerIndex := range []int{0, 1} {
			t.Run(fmt.Sprintf("elections %+v, caller %d", elections, callerIndex), func(t *testing.T) {
				machines := startWithMaps(t, func(first *Map) [2]*Map {
					shared := holdElections(extendMap(first, 1, 5), elections.shared)
					return [2]*Map{holdElections(extendMap(shared, 2, 20), elections.stale), holdElections(extendMap(shared, 0, 9), elections.present)}
				})
				requireSplitIsFound(t, machines, callerIndex)
			})
		}
	}
}

// requireSplitIsFound requires that one call stops the first machine, and leaves both maps unchanged.
func requireSplitIsFound(t *testing.T, machines []*testMachine, callerIndex int) {
	stale := machines[0].agent
	present := machines[1].agent
	staleMap := stale.Map()
	presentMap := present.Map()
	caller := machines[callerIndex].agent
	_, err := caller.refreshProcedure.call(t.Context(), machines[1-callerIndex].agent.NodeID(), operationTimeout, 0)
	if err == nil || !strings.Contains(err.Error(), "has not shown a cluster map that agrees") {
		t.Fatalf("the call from node %d gave error %v, expected a refusal", caller.NodeID(), err)
	}
	if stale.CheckStale() == nil || present.CheckStale() != nil {
		t.Fatalf("the stale node has error %v, and the present one %v", stale.CheckStale(), present.CheckStale())
	}
	if stale.Map() != staleMap || present.Map() != presentMap {
		t.Fatalf("the maps have versions %d and %d, expected %d and %d", stale.Map().Version, present.Map().Version, staleMap.Version, presentMap.Version)
	}
	stale.awaitSavedMap(t.Context())
	_, err = NewAgent(machines[0].config)
	if !errors.Is(err, ErrStale) {
		t.Fatalf("opening the stale directory gave error %v", err)
	}
}

func TestNodeThatMissedManyElectionsCatchesUp(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		machines := startWithMaps(t, func(first *Map) [2]*Map {
			shared := holdElections(first, manyElections)
			return [2]*Map{shared, holdElections(shared, manyElections)}
		})
		lagging := machines[0].agent
		present := machines[1].agent
		_, err := machines[callerIndex].agent.refreshProcedure.call(t.Context(), machines[1-callerIndex].agent.NodeID(), operationTimeout, 0)
		if err == nil || err.Error() != errNotController.Error() {
			t.Fatalf("the call from machine %d gave error %v, expected %q", callerIndex, err, errNotController)
		}
		clusterID := lagging.exchangeHello(t.Context(), machines[1].config.Self.PeerAddress)
		if clusterID == "" || lagging.Map().Version != present.Map().Version {
			t.Fatalf("the lagging node has map version %d and error %v, expected version %d", lagging.Map().Version, lagging.CheckStale(), present.Map().Version)
		}
	}
}

// Both sides began after a reboot at one version, so only their clocks differ.
func TestSymmetricSplitStopsBothSides(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		for _, hasCallerStopped := range []bool{false, true} {
			machines := startWithMaps(t, func(first *Map) [2]*Map {
				shared := extendMap(first, 1, 5)
				return [2]*Map{extendMap(shared, 2, 3), extendMap(shared, 3, 3)}
			})
			caller, callee := machines[callerIndex], machines[1-callerIndex]
			if hasCallerStopped {
				caller.agent.install(callee.agent.Map())
			}
			caller.agent.exchangeHello(t.Context(), callee.config.Self.PeerAddress)
			for _, machine := range machines {
				machine.agent.awaitSavedMap(t.Context())
				_, startErr := NewAgent(machine.config)
				problems := machine.agent.CollectStatus(t.Context()).Problems
				for _, message := range []any{machine.agent.CheckStale(), startErr, problems} {
					if !strings.Contains(fmt.Sprint(message), "hoose the side") || !strings.Contains(fmt.Sprint(message), "kept node among their --seeds") {
						t.Fatalf("caller %d: %s says %v, expected it to ask for a choice", callerIndex, machine.config.Self.Name, message)
					}
				}
			}
			callee.wipe()
			if err := caller.disk.DeleteFile("/data/" + staleFileName); err != nil {
				t.Fatal(err)
			}
			startAll([]*testMachine{caller, callee})
			requireOneCluster(t, machines)
		}
	}
}

// The survivor's log ends in an update that the next controller discarded. The other node has that controller's map.
func TestForcedRecoveryOfADiscardedUpdateIsNoSplit(t *testing.T) {
	for _, helloStep := range []string{"before the controller", "before its first map", "after its first map"} {
		t.Run(helloStep, func(t *testing.T) {
			var shared *Map
			machines := startWithMaps(t, func(first *Map) [2]*Map {
				shared = extendMap(first, 1, 5)
				return [2]*Map{shared, extendMap(shared, 2, 1)}
			})
			survivor, other := machines[0].agent, machines[1].agent
			greetAt := func(step string) {
				if step == helloStep {
					survivor.exchangeHello(t.Context(), machines[1].config.Self.PeerAddress)
				}
			}
			c := &controller{agent: survivor, term: consensus.NewEpochTerm(1, 0)}
			c.writer = mapWriter{loadMap: survivor.Map, commitMap: func(next *Map) error { survivor.install(next); return nil }}
			stored := retryUpdate(shared)
			stored.encode()
			greetAt("before the controller")
			c.adoptStoredMap(stored)
			greetAt("before its first map")
			if err := c.update(func(next *Map) error { next.beginTimeline(1, time.Now()); return nil }); err != nil {
				t.Fatal(err)
			}
			other.exchangeHello(t.Context(), machines[0].config.Self.PeerAddress)
			if err := errors.Join(survivor.CheckStale(), other.CheckStale()); err != nil || other.Map().Version != 1<<epochVersionShift {
				t.Fatalf("the other node has map version %d, with error %v; expected the first of epoch 1", other.Map().Version, err)
			}
		})
	}
}
