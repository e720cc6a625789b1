package engine

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
)

// Tiering returns the state that the tiering of all local replicas shares.
func (e *Engine) Tiering() *tiering.Node { return e.shared.Tiering() }

// TieringStatus is Host.TieringStatus.
func (e *Engine) TieringStatus() (statuses []replica.TieringStatus) {
	e.update(func() { statuses = e.host.TieringStatus() })
	return statuses
}

// ForceTiering is Host.ForceTiering.
func (e *Engine) ForceTiering(shard topology.ShardID, needsSeal bool, uploadIndex topology.LogIndex) {
	e.update(func() { e.host.ForceTiering(shard, needsSeal, uploadIndex) })
}
