package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// PlacementLookup returns a shard's entry in one version of the cluster map.
type PlacementLookup func(topology.ShardID) consensus.Placement

// placementReader gives recovering replicas the placement that they await.
type placementReader struct {
	*groupSet
	// Each flag marks an Environment.ReadPlacement in progress. That of the data shards waits for the metadata group.
	isReadingData, isReadingMetadata bool
}

func (r *placementReader) tick() {
	if r.now%HeartbeatTicks == 0 {
		r.requestPlacements(false, &r.isReadingData)
		r.requestPlacements(true, &r.isReadingMetadata)
	}
}

// requestPlacements starts one read of the cluster map for all recoveries that need it.
func (r *placementReader) requestPlacements(isForMetadata bool, isReading *bool) {
	if *isReading {
		return
	}
	var confirmations []func(PlacementLookup)
	for _, g := range r.sortedGroups {
		request, isRequested := g.core.RequestPlacement()
		if isRequested && isForMetadata == (g.shard == topology.MetadataShard) {
			confirmations = append(confirmations, func(lookup PlacementLookup) {
				if !g.isDropped {
					g.core.ConfirmPlacement(request, lookup(g.shard))
					r.queueAdvance(g)
				}
			})
		}
	}
	if len(confirmations) == 0 {
		return
	}
	*isReading = true
	r.env.ReadPlacement(r.ctx, isForMetadata, func(lookup PlacementLookup) {
		*isReading = false
		if lookup != nil {
			for _, confirm := range confirmations {
				confirm(lookup)
			}
		}
	})
}
