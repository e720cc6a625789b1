package replica

import (
	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// PlacementLookup returns a shard's entry in one version of the cluster map.
type PlacementLookup func(topology.ShardID) consensus.Placement

// placementReads has a flag for each Environment.ReadPlacement in progress. That of the data shards waits for the metadata group.
type placementReads struct{ isReadingData, isReadingMetadata bool }

func (h *Host) tickPlacement() {
	if h.now%heartbeatTicks == 0 {
		h.requestPlacements(false, &h.placementReads.isReadingData)
		h.requestPlacements(true, &h.placementReads.isReadingMetadata)
	}
}

// requestPlacements starts one read of the cluster map for all recoveries that need it.
func (h *Host) requestPlacements(isForMetadata bool, isReading *bool) {
	if *isReading {
		return
	}
	var confirmations []func(PlacementLookup)
	for _, g := range h.sortedGroups {
		if request, ok := g.core.RequestPlacement(); ok && isForMetadata == (g.shard == topology.MetadataShard) {
			confirmations = append(confirmations, func(lookup PlacementLookup) {
				if !g.isDropped {
					g.core.ConfirmPlacement(request, lookup(g.shard))
					h.queueAdvance(g)
				}
			})
		}
	}
	if len(confirmations) == 0 {
		return
	}
	*isReading = true
	h.env.ReadPlacement(h.ctx, isForMetadata, func(lookup PlacementLookup) {
		*isReading = false
		if lookup != nil {
			for _, confirm := range confirmations {
				confirm(lookup)
			}
		}
	})
}
