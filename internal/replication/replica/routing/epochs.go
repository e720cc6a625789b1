package routing

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// Epochs holds the greatest shard epoch of any data shard, and that of the metadata group.
type Epochs struct {
	Data     uint32 `json:"data,omitempty"`
	Metadata uint32 `json:"metadata,omitempty"`
}

// Raise makes the value for shard at least epoch.
func (e *Epochs) Raise(shard topology.ShardID, epoch uint32) {
	if shard == topology.MetadataShard {
		e.Metadata = max(e.Metadata, epoch)
	} else {
		e.Data = max(e.Data, epoch)
	}
}

// FindNewestEpochs returns the epochs of the cached routes. The Router ignores a leader of an earlier one.
func (r *Router) FindNewestEpochs() (newest Epochs) {
	for shard, cached := range r.routes {
		newest.Raise(shard, consensus.EpochOf(cached.Term))
	}
	return newest
}
