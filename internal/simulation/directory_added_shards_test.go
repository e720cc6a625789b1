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

// TestAddedShardStatesTheGenerationOfItsTurbines repeats a batch through a node that takes its route from the added shard's catalog.
func TestAddedShardStatesTheGenerationOfItsTurbines(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.addsShards = true
		r.startScriptedCluster()
		r.writeAndRead(&fleetTurbine{name: "t0", farm: "f0"})
		r.writeAndRead(&fleetTurbine{name: "t1", farm: "f1"})
		r.addShards([][]topology.NodeID{{1, 2, 3}}, func() {})
		r.runTask(5, func(f *frontend) {
			for summary, _ := f.router.Summarize(true); summary.ShardCount < 3; summary, _ = f.router.Summarize(false) {
				f.Sleep(taskPollInterval)
			}
		})
		added := &fleetTurbine{name: "t2", farm: "f2"}
		r.writeAndRead(added)
		if added.shard != 2 {
			r.fail("the new turbine is on shard %d, expected 2", added.shard)
		}
		for _, n := range r.nodes[3:] {
			n.stop(false)
			n.downUntil = forever
		}
		retry := &upload{id: "2", readings: r.readings[2:]}
		r.runTask(1, func(f *frontend) {
			for !retry.isFinal {
				r.writeUpload(f, retry)
			}
		})
	})
}

func (r *directoryRun) runWorkloadWithAddedShards() {
	r.drawSettings()
	r.addsShards = true
	r.repeat(200*time.Millisecond, r.startReadOfAllShards)
	r.schedule(r.delay(faultDuration/3), func() {
		founders := make([][]topology.NodeID, 1+r.random.IntN(3))
		for index := range founders {
			for _, nodeIndex := range r.random.Perm(maxNodeCount)[:3] {
				founders[index] = append(founders[index], topology.NodeID(nodeIndex+1))
			}
		}
		r.addShards(founders, func() {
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
func (r *directoryRun) addShards(founders [][]topology.NodeID, onActivation func()) {
	placement := maps.Clone(r.view.placement)
	var added []topology.ShardID
	for _, nodes := range founders {
		shard := topology.ShardID(len(placement) - 1)
		placement[shard] = nodes
		added = append(added, shard)
	}
	r.view.placement, r.view.founders, r.view.founding, r.view.pendingShards = placement, placement, placement, added
	r.waitUntil(func() bool {
		return !slices.ContainsFunc(append(added, topology.MetadataShard), func(shard topology.ShardID) bool { return r.findLeader(shard) == nil })
	}, func() {
		r.record("shards activated", added)
		r.view.pendingShards = nil
		r.settings.shardCount += len(founders)
		r.findFrontend(r.findLeader(topology.MetadataShard)).router.ObserveShardCount(r.settings.shardCount)
		onActivation()
	})
}
