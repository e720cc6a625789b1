package engine

import (
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/transport"
)

var _ transport.ProgressReceiver = (*engineEnvironment)(nil)

func (env *engineEnvironment) HandleProgress(peer topology.NodeID) {
	(*Engine)(env).update(func() { env.host.HandleProgress(peer) })
}
