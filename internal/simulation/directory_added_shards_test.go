package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// TestAddedShardsUnderFaults founds shards on running nodes during the workload of TestDirectoryUnderFaults, and also reads all shards.
func TestAddedShardsUnderFaults(t *testing.T) {
	runDirectorySeeds(t, (*directoryRun).runWorkloadWithAddedShards, []string{
		"shards activated", "shard count refuted", "turbine on an added shard", "directory rebuilt", "directory recovered by force",
	})
}

func (r *directoryRun) runWorkloadWithAddedShards() {
	r.drawSettings()
	r.addsShards = true
	r.repeat(200*time.Millisecond, r.startReadOfAllShards)
	r.schedule(r.delay(faultDuration/3), func() {
		r.addShards(1+r.random.IntN(3), func() {
			if r.hasDisaster {
				r.schedule(r.delay(3*time.Second), r.loseTwoNodes)
			}
		})
	})
	r.runDrawnWorkload(false)
	if slices.ContainsFunc(r.turbines, func(turbine *fleetTurbine) bool { return turbine.isStored && int(turbine.shard) >= r.config.ShardCount }) {
		r.counts["turbine on an added shard"]++
	}
}

func (r *directoryRun) startReadOfAllShards() {
	r.startTask(func(f *frontend) { r.readAndCheck(f, "_measurement", "scada") })
}

// addNonces wraps the deletions in parts, whose shards were chosen among shardCount. A shard that issues no nonce refuses its part.
func (f *frontend) addNonces(parts []replica.Part, shardCount int) {
	requests := slices.Clone(parts)
	for index := range requests {
		requests[index].Command = replica.EncodeNonceRequest()
	}
	f.Write(requests, time.Now().Add(writeTimeout))
	deletionID := f.run.random.Uint64()
	for index := range parts {
		decoder := wire.NewDecoder(requests[index].Resolution)
		nonce := replica.DecodeDeletionNonce(&decoder)
		f.router.ObserveShardCount(nonce.ShardCount)
		nonce.ShardCount = shardCount
		parts[index].Command = replica.EncodeDeletionWithNonce(deletionID, nonce, parts[index].Command)
	}
}

// addShards does what the controller does. Only the node that leads the metadata group at the activation learns the count from
// the map, as if that rolled back at once. Every other process must learn it from the shards.
func (r *directoryRun) addShards(count int, onActivation func()) {
	placement := maps.Clone(r.view.placement)
	var added []topology.ShardID
	for range count {
		shard := topology.ShardID(len(placement) - 1)
		for _, index := range r.random.Perm(maxNodeCount)[:3] {
			placement[shard] = append(placement[shard], topology.NodeID(index+1))
		}
		added = append(added, shard)
	}
	r.view.placement, r.view.founders, r.view.founding, r.view.pendingShards = placement, placement, placement, added
	r.waitUntil(func() bool {
		return !slices.ContainsFunc(append(added, topology.MetadataShard), func(shard topology.ShardID) bool { return r.findLeader(shard) == nil })
	}, func() {
		r.record("shards activated", added)
		r.view.pendingShards = nil
		r.settings.shardCount += count
		r.findFrontend(r.findLeader(topology.MetadataShard)).router.ObserveShardCount(r.settings.shardCount)
		onActivation()
	})
}
