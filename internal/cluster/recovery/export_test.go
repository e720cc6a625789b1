package recovery

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func (c *Coordinator) ReserveMetadataEpoch(ctx context.Context, nodes []topology.NodeID, epoch uint32) {
	c.reserveMetadataEpoch(ctx, nodes, epoch)
}
