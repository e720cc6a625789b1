package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// WithholdReports makes the local replica ignore polls until the caller calls resumeReports, between the Host's inputs.
func (h *Host) WithholdReports(shard topology.ShardID) (resumeReports func(), err error) {
	err = h.withGroup(shard, func(g *group) error {
		resumeReports = g.core.ResumeReports
		return g.core.WithholdReports()
	})
	return resumeReports, err
}

// Fence is consensus.Replica.Fence for replica id. It returns the zero position if id is not here.
func (h *Host) Fence(shard topology.ShardID, id topology.ReplicaID, currentEpoch uint32) (logEnd consensus.Position, err error) {
	if g := h.groups.find(shard); g == nil || g.core.ID() != id {
		return logEnd, nil
	}
	err = h.withGroup(shard, func(g *group) (err error) {
		logEnd, err = g.core.Fence(currentEpoch)
		return err
	})
	return logEnd, err
}

// KeepFenceWithoutDisk makes a fence outlast a restart of the process, although the disk has not synced it.
// Until the next sync, all replicas would start as after a reboot, and so with a new poll.
func (h *Host) KeepFenceWithoutDisk(shard topology.ShardID) {
	if g := h.groups.find(shard); g != nil {
		g.core.RewriteAfter(g.core.LastIndex())
		h.persistence.queueSync(g)
		h.persistence.suspendWitness()
	}
}
