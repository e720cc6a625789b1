package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// The survivor's log ends in an update that the next controller discarded. The other node has that controller's map.
func TestForcedRecoveryOfADiscardedUpdateIsNoSplit(t *testing.T) {
	for _, handshakeStep := range []string{"before the controller", "before its first map", "after its first map"} {
		t.Run(handshakeStep, func(t *testing.T) {
			var shared *clustermap.Map
			machines := metadatatest.StartWithMaps(t, func(first *clustermap.Map) [2]*clustermap.Map {
				shared = placementtest.ExtendMap(first, 1, 5)
				return [2]*clustermap.Map{shared, placementtest.ExtendMap(shared, 2, 1)}
			})
			survivor, other := machines[0].Agent, machines[1].Agent
			exchangeHandshakeAt := func(step string) {
				if step == handshakeStep {
					survivor.Syncer.ExchangeHandshake(t.Context(), machines[1].Config.Self.PeerAddress)
				}
			}
			c := controller.NewTestController(survivor.Cache, consensus.NewEpochTerm(1, 0))
			stored := placementtest.RetryUpdate(shared)
			stored.Encode()
			exchangeHandshakeAt("before the controller")
			c.AdoptStoredMap(stored)
			exchangeHandshakeAt("before its first map")
			if err := c.Update(func(next *clustermap.Map) error { next.BeginTimeline(1, time.Now()); return nil }); err != nil {
				t.Fatal(err)
			}
			other.Syncer.ExchangeHandshake(t.Context(), machines[0].Config.Self.PeerAddress)
			if err := errors.Join(survivor.Cache.CheckStale(), other.Cache.CheckStale()); err != nil || other.Map().Version != 1<<clustermap.EpochVersionShift {
				t.Fatalf("the other node has map version %d, with error %v; expected the first of epoch 1", other.Map().Version, err)
			}
		})
	}
}
