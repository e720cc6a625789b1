package engine

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

var _ transport.ProgressReceiver = (*engineEnvironment)(nil)

func (env *engineEnvironment) HandleProgress(peer topology.NodeID) {
	(*Engine)(env).update(func() { env.host.HandleProgress(peer) })
}
