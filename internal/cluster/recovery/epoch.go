package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	// epochRecordKey names the record with the greatest epoch that any forced recovery of a data shard has reserved.
	epochRecordKey = "shard_epoch"
	// epochStepDivisor limits the random step between two reserved epochs to that fraction of the unused ones.
	epochStepDivisor = 64
)

var reserveProcedure = rpc.Procedure[uint32, struct{}]{Path: "/cluster/v1/reserve"}

// findNewestEpochs returns the greatest epochs that the map or any node that has reported knows.
func findNewestEpochs(observed *observation.Snapshot) (newest replica.Epochs) {
	for _, group := range observed.Map.Groups {
		newest.Raise(group.Shard, group.Epoch)
	}
	for _, report := range observed.Reports {
		newest.Data = max(newest.Data, report.RouteEpochs.Data)
		newest.Metadata = max(newest.Metadata, report.RouteEpochs.Metadata, uint32(report.MapVersion>>clustermap.EpochVersionShift))
		for _, replica := range report.Replicas {
			newest.Raise(replica.Shard, consensus.EpochOf(replica.Term))
		}
	}
	return newest
}

// reserveMetadataEpoch makes nodes report epoch from now on, so that a later recovery exceeds it even if nobody hears from this one's survivor.
func (c *Coordinator) reserveMetadataEpoch(ctx context.Context, nodes []topology.NodeID, epoch uint32) {
	rpc.ForEachConcurrently(nodes, func(_ int, node topology.NodeID) {
		_, _ = reserveProcedure.CallWatched(ctx, c.local.Endpoint, node, rpc.CallTimeout, epoch) // One node that remembers it is enough.
	})
}

func (c *Coordinator) handleReserve(_ context.Context, epoch uint32) (struct{}, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedEpoch.Store(max(c.reservedEpoch.Load(), epoch))
	return struct{}{}, nil
}

// drawEpoch returns an epoch above the reserved one and newestEpoch. The step is random,
// so that a cluster whose nodes were all rolled back is unlikely to reach an epoch that a client has seen.
func drawEpoch(reservedRecord string, newestEpoch uint32) (uint32, error) {
	reserved, err := strconv.ParseUint(cmp.Or(reservedRecord, "0"), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("record %q: %w", epochRecordKey, err)
	}
	used := max(uint32(reserved), newestEpoch)
	if used >= consensus.MaxEpoch {
		return 0, rpc.Refusef("the cluster has reached shard epoch %d, the limit for forced recoveries; restore a backup into a new cluster", used)
	}
	return used + 1 + rand.Uint32N(1+(consensus.MaxEpoch-used-1)/epochStepDivisor), nil
}
