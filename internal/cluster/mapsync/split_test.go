package mapsync_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// Both maps list both nodes as alive, so only the timelines show the split.
func TestFirstCallAcrossASplitIsRefusedAndStopsTheStaleSide(t *testing.T) {
	for _, elections := range []struct{ shared, stale, present int }{
		{0, 0, 0}, {0, 0, placementtest.ManyElections}, {0, placementtest.ManyElections, 0}, {placementtest.ManyElections, 0, 0},
		{placementtest.ManyElections, placementtest.ManyElections, placementtest.ManyElections}, {placementtest.ManyElections, placementtest.ManyElections, 3 * placementtest.ManyElections},
	} {
		for _, callerIndex := range []int{0, 1} {
			t.Run(fmt.Sprintf("elections %+v, caller %d", elections, callerIndex), func(t *testing.T) {
				machines := metadatatest.StartWithMaps(t, func(first *clustermap.Map) [2]*clustermap.Map {
					shared := placementtest.HoldElections(placementtest.ExtendMap(first, 1, 5), elections.shared)
					return [2]*clustermap.Map{placementtest.HoldElections(placementtest.ExtendMap(shared, 2, 20), elections.stale), placementtest.HoldElections(placementtest.ExtendMap(shared, 0, 9), elections.present)}
				})
				requireSplitIsFound(t, machines, callerIndex)
			})
		}
	}
}

// requireSplitIsFound requires that one call stops the first machine, and leaves both maps unchanged.
func requireSplitIsFound(t *testing.T, machines []*metadatatest.Machine, callerIndex int) {
	stale := machines[0].Agent
	present := machines[1].Agent
	staleMap := stale.Map()
	presentMap := present.Map()
	caller := machines[callerIndex].Agent
	_, err := mapsync.RefreshProcedure.Call(t.Context(), caller.Local.Endpoint, machines[1-callerIndex].Agent.NodeID(), rpc.OperationTimeout, 0)
	if err == nil || !strings.Contains(err.Error(), "has not shown a cluster map that agrees") {
		t.Fatalf("the call from node %d gave error %v, expected a refusal", caller.NodeID(), err)
	}
	if stale.Cache.CheckStale() == nil || present.Cache.CheckStale() != nil {
		t.Fatalf("the stale node has error %v, and the present one %v", stale.Cache.CheckStale(), present.Cache.CheckStale())
	}
	if stale.Map() != staleMap || present.Map() != presentMap {
		t.Fatalf("the maps have versions %d and %d, expected %d and %d", stale.Map().Version, present.Map().Version, staleMap.Version, presentMap.Version)
	}
	stale.Cache.AwaitSavedMap(t.Context())
	_, err = metadata.NewAgent(machines[0].Config)
	if !errors.Is(err, mapsync.ErrStale) {
		t.Fatalf("opening the stale directory gave error %v", err)
	}
}

func TestNodeThatMissedManyElectionsCatchesUp(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		machines := metadatatest.StartWithMaps(t, func(first *clustermap.Map) [2]*clustermap.Map {
			shared := placementtest.HoldElections(first, placementtest.ManyElections)
			return [2]*clustermap.Map{shared, placementtest.HoldElections(shared, placementtest.ManyElections)}
		})
		lagging := machines[0].Agent
		present := machines[1].Agent
		_, err := mapsync.RefreshProcedure.Call(t.Context(), machines[callerIndex].Agent.Local.Endpoint, machines[1-callerIndex].Agent.NodeID(), rpc.OperationTimeout, 0)
		if err == nil || err.Error() != controller.ErrNotController.Error() {
			t.Fatalf("the call from machine %d gave error %v, expected %q", callerIndex, err, controller.ErrNotController)
		}
		clusterID := lagging.Syncer.ExchangeHandshake(t.Context(), machines[1].Config.Self.PeerAddress)
		if clusterID == "" || lagging.Map().Version != present.Map().Version {
			t.Fatalf("the lagging node has map version %d and error %v, expected version %d", lagging.Map().Version, lagging.Cache.CheckStale(), present.Map().Version)
		}
	}
}

// Both sides began after a reboot at one version, so only their clocks differ.
func TestSymmetricSplitStopsBothSides(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		for _, hasCallerStopped := range []bool{false, true} {
			machines := metadatatest.StartWithMaps(t, func(first *clustermap.Map) [2]*clustermap.Map {
				shared := placementtest.ExtendMap(first, 1, 5)
				return [2]*clustermap.Map{placementtest.ExtendMap(shared, 2, 3), placementtest.ExtendMap(shared, 3, 3)}
			})
			caller, callee := machines[callerIndex], machines[1-callerIndex]
			if hasCallerStopped {
				caller.Agent.Cache.Install(callee.Agent.Map())
			}
			caller.Agent.Syncer.ExchangeHandshake(t.Context(), callee.Config.Self.PeerAddress)
			for _, machine := range machines {
				machine.Agent.Cache.AwaitSavedMap(t.Context())
				_, startErr := metadata.NewAgent(machine.Config)
				problems := machine.Agent.Status.Collect(t.Context()).Problems
				for _, message := range []any{machine.Agent.Cache.CheckStale(), startErr, problems} {
					if !strings.Contains(fmt.Sprint(message), "hoose the side") || !strings.Contains(fmt.Sprint(message), "kept node among their --seeds") {
						t.Fatalf("caller %d: %s says %v, expected it to ask for a choice", callerIndex, machine.Config.Self.Name, message)
					}
				}
			}
			callee.Wipe()
			if err := caller.Disk.DeleteFile("/data/" + mapsync.StaleFileName); err != nil {
				t.Fatal(err)
			}
			metadatatest.StartAll([]*metadatatest.Machine{caller, callee})
			metadatatest.RequireOneCluster(t, machines)
		}
	}
}
