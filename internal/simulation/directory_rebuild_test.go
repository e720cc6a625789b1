package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func (r *directoryRun) requireRebuild(f *frontend) directory.Summary {
	summary, err := f.router.Summarize(true)
	if err != nil {
		r.fail("the rebuild failed: %v", err)
	}
	return summary
}

// raiseEpoch does the first step of a rebuild on shard 0.
func (r *directoryRun) raiseEpoch(f *frontend) {
	parts := []replica.Part{{Command: store.EncodeMarkers(sharding.JoinEpochs(1, f.router.LoadEpoch(0)))}}
	f.Write(parts, time.Now().Add(writeTimeout))
	if parts[0].Outcome != replica.Committed {
		r.fail("the directory epoch was not raised: %s", parts[0].Reason)
	}
}

func TestShardThatLostARebuildIsListedAgain(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		turbine := &fleetTurbine{name: "t0", farm: "f0"}
		r.writeAndRead(turbine)
		r.runFor(time.Second)
		r.cutLinks(forever, [][2]topology.NodeID{{1, 3}, {3, 1}, {2, 3}, {3, 2}})
		r.runTask(5, func(f *frontend) { r.requireRebuild(f) })
		r.loseFirstTwoNodes()
		r.writeAndRead(turbine)
		r.runFor(5 * time.Second)
		r.runTask(3, func(f *frontend) {
			snapshot := f.Read(0, true, time.Now().Add(writeTimeout)).Snapshot
			defer snapshot.Release()
			if actual, expected := directory.FindRebuiltEpoch(snapshot), snapshot.FindDirectoryEpoch(1); actual != expected {
				r.fail("shard 0 was listed in directory epoch %d, expected %d", actual, expected)
			}
		})
	})
}

func TestKnownTurbinesAreWrittenAfterAnInterruptedRebuild(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.settings = settings{nodeCount: maxNodeCount, shardCount: 2, sealBytes: 4 << 10, clockRate: 1, maxDiskDelay: time.Millisecond}
		r.network.maxDelay = time.Millisecond
		r.config = directory.Config{Layout: sharding.Layout{ShardCount: 2, ShardKey: "turbine", LocalityKey: "farm"}, GroupSize: 1}
		r.view.placement = map[topology.ShardID][]topology.NodeID{0: {5, 4, 3}, 1: {4, 5, 3}, topology.MetadataShard: {1, 2, 3}}
		r.startCluster()
		var turbines []*fleetTurbine
		for index := range 2 { // One on each shard.
			turbines = append(turbines, &fleetTurbine{name: "t" + strconv.Itoa(index), farm: "f0"})
			r.writeAndRead(turbines[index])
		}
		for _, n := range r.nodes[:2] {
			n.stop(false)
			n.downUntil = forever
		}
		r.runTask(5, r.raiseEpoch)
		for _, turbine := range turbines {
			r.writeAndRead(turbine)
		}
	})
}

func TestRecoveredShardIsWrittenAfterAnInterruptedRebuild(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.settings = settings{nodeCount: maxNodeCount, shardCount: 1, sealBytes: 4 << 10, clockRate: 1, maxDiskDelay: time.Millisecond}
		r.network.maxDelay = time.Millisecond
		r.config = directory.Config{Layout: sharding.Layout{ShardCount: 1, ShardKey: "turbine", LocalityKey: "farm"}}
		r.view.placement = map[topology.ShardID][]topology.NodeID{0: {1, 2, 5}, topology.MetadataShard: {3, 4, 1}}
		r.startCluster()
		turbine := &fleetTurbine{name: "t0", farm: "f0"}
		r.writeAndRead(turbine)
		r.loseFirstTwoNodes()
		r.writeAndRead(turbine)
		r.runFor(time.Second)
		r.nodes[2].stop(false)
		r.nodes[2].downUntil = forever
		r.runTask(5, r.raiseEpoch)
		r.writeAndRead(turbine)
	})
}

// TestMarkersOfAnEarlierDirectoryEpochAreNotTrusted lets a farm grow after a rebuild, unnoticed by the reading node.
func TestMarkersOfAnEarlierDirectoryEpochAreNotTrusted(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		r.writeAndRead(&fleetTurbine{name: "t0", farm: "f0"})
		r.runFor(time.Second)
		r.runTask(5, func(f *frontend) { r.requireRebuild(f) })
		r.writeAndRead(&fleetTurbine{name: "t1", farm: "f0"})
	})
}

// TestRouteThatARebuildHasFreedIsRefused writes through a node that has cached the route, and has not noticed the rebuild.
func TestRouteThatARebuildHasFreedIsRefused(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		r.config.EntryLimit = 3 // A rebuild keeps no turbine without rows.
		turbine := &fleetTurbine{name: "t0"}
		r.runTask(4, func(f *frontend) {
			demands := []sharding.Demand{{Key: sharding.Key{Turbine: sharding.HashName([]byte(turbine.name))}}}
			if _, _, err := f.router.ResolveRoutes(demands, time.Now().Add(healTimeout)); err != nil {
				r.fail("the turbine has no route: %v", err)
			}
		})
		r.runTask(5, func(f *frontend) { r.requireRebuild(f) })
		r.readings = []*fleetReading{{turbine: turbine}}
		r.runTask(4, func(f *frontend) {
			for u := (&upload{id: "0", readings: r.readings}); !u.isFinal; {
				r.writeUpload(f, u)
			}
		})
		r.runTask(5, func(f *frontend) {
			for !r.readAndCheck(f, "turbine", turbine.name) {
				f.Sleep(taskPollInterval)
			}
		})
	})
}
