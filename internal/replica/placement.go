package replica

import (
	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// PlacementLookup returns a shard's entry in one version of the cluster map.
type PlacementLookup func(topology.ShardID) consensus.Placement

// requestPlacements starts one read of the cluster map for all recoveries that need it.
func (h *Host) requestPlacements() {
	if h.isReadingPlacement || h.now%heartbeatTicks != 0 {
		return
	}
	var confirmations []func(PlacementLookup)
	for _, g := range h.sortedGroups {
		if request, ok := g.core.RequestPlacement(); ok {
			confirmations = append(confirmations, func(lookup PlacementLookup) {
				if !g.isDropped {
					g.core.ConfirmPlacement(request, lookup(g.shard))
					h.touch(g)
				}
			})
		}
	}
	if len(confirmations) == 0 {
		return
	}
	h.isReadingPlacement = true
	h.env.ReadPlacement(h.ctx, func(lookup PlacementLookup) {
		h.isReadingPlacement = false
		if lookup != nil {
			for _, confirm := range confirmations {
				confirm(lookup)
			}
		}
	})
}
