package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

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
	// lostReservationCount is the number of reservations, each with the greatest step, that SkipLostEpochs covers.
	lostReservationCount = 4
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

// chooseMetadataEpoch returns the epoch for a forced recovery of the metadata group, above newestEpoch.
// It omits the epoch of a forced start that only the lost disks may know.
func chooseMetadataEpoch(observed *observation.Snapshot, newestEpoch uint32) uint32 {
	if findIntactFounder(observed, observed.Map.Group(topology.MetadataShard)) != nil {
		return newestEpoch + 2
	}
	return newestEpoch + 1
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
	reserved, err := parseReservedEpoch(reservedRecord)
	if err != nil {
		return 0, err
	}
	used := max(reserved, newestEpoch)
	if used >= consensus.MaxEpoch {
		return 0, rpc.Refusef("the cluster has reached shard epoch %d, the limit for forced recoveries; restore a backup into a new cluster", used)
	}
	return used + 1 + rand.Uint32N(computeMaxEpochStep(used)), nil
}

func parseReservedEpoch(reservedRecord string) (uint32, error) {
	reserved, err := strconv.ParseUint(cmp.Or(reservedRecord, "0"), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("record %q: %w", epochRecordKey, err)
	}
	return uint32(reserved), nil
}

// computeMaxEpochStep returns the greatest step of a reservation after usedEpoch, which must be below consensus.MaxEpoch.
func computeMaxEpochStep(usedEpoch uint32) uint32 {
	return 1 + (consensus.MaxEpoch-usedEpoch-1)/epochStepDivisor
}

// SkipLostEpochs raises the reserved shard epoch in next, the first map after the forced recovery that began metadataEpoch.
// The lost versions may have reserved epochs that no reachable node knows, and a disk with one of those must not outrank a later recovery.
// They may also have added shards, so those that are added from now on start in the last skipped epoch.
func SkipLostEpochs(next *clustermap.Map, metadataEpoch uint32) {
	reserved, err := parseReservedEpoch(next.Records[epochRecordKey])
	if err != nil { // drawEpoch reports it.
		return
	}
	reserved = max(reserved, findNewestEpochs(&observation.Snapshot{Map: next}).Data)
	stepCount := lostReservationCount
	if metadataEpoch > next.Epoch()+1 { // A lost metadata epoch has skipped from the same value.
		stepCount *= 2
	}
	for count := 0; count < stepCount && reserved < consensus.MaxEpoch-1; count++ {
		reserved += computeMaxEpochStep(reserved)
	}
	if next.Records == nil {
		next.Records = map[string]string{}
	}
	next.Records[epochRecordKey] = strconv.FormatUint(uint64(reserved), 10)
	next.Records[clustermap.FirstTermRecordKey] = strconv.FormatUint(uint64(newRecoveryTerm(reserved)), 10)
}

// EnsureFirstTerm calls SkipLostEpochs if the metadata group was recovered under a release before topology.Format7, which recorded no first term.
func EnsureFirstTerm(next *clustermap.Map) {
	if next.FormatVersion >= topology.Format7 && next.Epoch() > 0 && next.FindFirstTerm() == 0 {
		SkipLostEpochs(next, next.Epoch())
	}
}

// newRecoveryTerm returns a term of epoch. With the time, the terms of two recoveries differ and ascend even if their epochs are equal.
func newRecoveryTerm(epoch uint32) topology.Term {
	return consensus.NewEpochTerm(epoch, uint64(time.Now().UnixMilli()/10))
}
