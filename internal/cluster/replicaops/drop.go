package replicaops

import (
	"context"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// redundancyRecord remembers, for each shard, an epoch whose log has every entry of the local replica. A restart forgets it, which only keeps more files.
type redundancyRecord struct{ byShard sync.Map }

type redundantReplica struct {
	id    topology.ReplicaID
	epoch uint32
	// limitIndex, unless zero, ends the proof. A replica that has lost data may have later entries in its quarantine or its rollups.
	limitIndex topology.LogIndex
}

func (r *redundancyRecord) recordReplica(shard topology.ShardID, id topology.ReplicaID, epoch uint32) {
	r.byShard.Store(shard, redundantReplica{id: id, epoch: epoch})
}

// recordFence notes a fenced replica whose acknowledged entries are all in the log that the recovery keeps.
// Logs that end in one term come from one leader. Within one history, an entry that differs from a committed one was never acknowledged.
func (r *redundancyRecord) recordFence(status replica.Status, request Request) {
	kept := request.KeptLogEnd
	isPrefix := status.LastTerm == kept.Term && status.LastIndex <= kept.Index
	isCovered := status.LastTerm < kept.Term && consensus.AreOfOneHistory(status.LastTerm, kept.Term) && status.LastIndex <= request.KeptCommitIndex
	if status.LastIndex == 0 || status.HasDiverged || !isPrefix && !isCovered {
		r.byShard.Delete(status.Shard) // An abandoned recovery to the same epoch may have kept a longer log.
		return
	}
	recorded := redundantReplica{id: status.ID, epoch: consensus.EpochOf(request.Term)}
	if status.HasLostData {
		recorded.limitIndex = status.LastIndex
	}
	r.byShard.Store(status.Shard, recorded)
}

// findRedundantIndex returns the index through which the voters of epoch have the entries of a replica that is not redundant as a whole.
func (r *redundancyRecord) findRedundantIndex(status replica.Status, epoch uint32) topology.LogIndex {
	value, _ := r.byShard.Load(status.Shard)
	if recorded, _ := value.(redundantReplica); recorded.id == status.ID && recorded.epoch == epoch {
		return recorded.limitIndex
	}
	return 0
}

// isRedundant reports whether the voters of epoch have every acknowledged write of a replica that is not among them.
// Consensus ensures that within an epoch, and a forced recovery only for the log that it has kept.
func (r *redundancyRecord) isRedundant(status replica.Status, epoch uint32) bool {
	recorded, _ := r.byShard.Load(status.Shard)
	return consensus.EpochOf(status.LastTerm) == epoch || recorded == redundantReplica{id: status.ID, epoch: epoch}
}

func (s *server) handleFence(ctx context.Context, group *clustermap.Group, request Request) (consensus.Position, error) {
	refusingEpoch := group.Epoch // A leader of this epoch or a later one prevents the fence.
	if request.IsLeaderBlocked {
		refusingEpoch++
	}
	logEnd, err := s.local.Engine().Fence(ctx, group.Shard, request.Replica, refusingEpoch)
	if status, _ := s.local.FindReplicaStatus(group.Shard); err == nil && status.ID == request.Replica {
		s.redundancy.recordFence(status, request)
	}
	return logEnd, err
}

// handleDrop deletes a replica that group does not list, or sets it aside if it may have the last copy of a write.
func (s *server) handleDrop(ctx context.Context, group *clustermap.Group, id topology.ReplicaID) error {
	if status, _ := s.local.FindReplicaStatus(group.Shard); status.ID == id && !s.redundancy.isRedundant(status, group.Epoch) {
		if err := s.local.Engine().SetAsideReplica(ctx, group.Shard, id, s.redundancy.findRedundantIndex(status, group.Epoch)); err != nil {
			return err
		}
	}
	return s.local.Engine().DropReplica(ctx, group.Shard, id, group.Epoch)
}
