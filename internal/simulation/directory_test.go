package simulation

import (
	"context"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

var directorySeedCount = flag.Uint64("directory-seeds", 60, "number of seeds to simulate with the directory")

// directoryPaths must each occur in the default set of seeds.
var directoryPaths = []string{
	"new turbine sent to two nodes at once", "turbine under a second farm", "retry after a partial assignment", "retry after a rebuild",
	"farm list refuted", "epoch refuted", "narrow read", "read of all shards", "read of an unknown name",
	"write without the directory after a restart", "narrow read without the directory", "line refused with the cause directory_limit",
	"directory rebuilt", "turbine reassigned", "directory recovered by force", "first shard recovered by force", "acknowledged reading lost by force",
}

// directoryRun runs the real directory and write path on replicas that have no shardModel. A directoryModel checks them.
type directoryRun struct {
	*simulation
	directoryModel
	config    directory.Config
	startTime time.Time
	frontends map[*process]*frontend
	tasks     map[*task]bool
	// currentTask is the one that was resumed last.
	currentTask *task
	// hasDisaster means that two nodes are lost for good during the run. areFaultsPaused is set around that.
	hasDisaster, areFaultsPaused bool
	// addsShards makes each frontend call Server.Run, and deletions use nonces.
	addsShards     bool
	markerLossRate float64
	// idleNode, unless nil, gets only the final reads, so that its cache is from before the loss of two nodes.
	idleNode *node
	// survivors has the only voter of each group that was recovered by force.
	survivors map[topology.ShardID]topology.ReplicaID
}

func TestDirectoryUnderFaults(t *testing.T) {
	runDirectorySeeds(t, (*directoryRun).runWorkload, directoryPaths)
}

// runDirectorySeeds runs script with each seed, and requires that each of requiredPaths occurs.
func runDirectorySeeds(t *testing.T, script func(*directoryRun), requiredPaths []string) {
	if *traceSeed != 0 {
		runDirectoryScript(t, *traceSeed, os.Stdout, script)
		return
	}
	var nextSeed, failureCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	total := Counts{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := nextSeed.Add(1) - 1; i < *directorySeedCount && failureCount.Load() < *maxFailures; i = nextSeed.Add(1) - 1 {
				counts, isPassed := runDirectoryScript(t, *firstSeed+i, nil, script)
				if !isPassed {
					failureCount.Add(1)
				}
				mutex.Lock()
				total.Add(counts)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	if t.Failed() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[name], name)
	}
	for _, name := range requiredPaths {
		if total[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// startScriptedCluster places shard 0 on nodes 1 to 3, and all other groups on nodes 3 to 5. Each turbine is a group.
func (r *directoryRun) startScriptedCluster() {
	r.settings = settings{nodeCount: maxNodeCount, shardCount: 2, sealBytes: 4 << 10, clockRate: 1, maxDiskDelay: time.Millisecond}
	r.network.maxDelay = time.Millisecond
	r.config = directory.Config{Layout: sharding.Layout{ShardCount: 2, ShardKey: "turbine", LocalityKey: "farm"}, GroupSize: 1}
	r.view.placement = map[topology.ShardID][]topology.NodeID{0: {1, 2, 3}, 1: {5, 4, 3}, topology.MetadataShard: {5, 3, 4}}
	r.startCluster()
}

// runTask runs body on a node, and waits for its end.
func (r *directoryRun) runTask(id topology.NodeID, body func(f *frontend)) {
	f := r.findFrontend(r.nodes[id-1])
	isDone := false
	f.Go(func() {
		body(f)
		isDone = true
	})
	isReached := r.runUntil(healTimeout, func() bool { return isDone })
	if !isReached {
		r.fail("a task on node %d did not end within %v", id, healTimeout)
	}
}

// writeAndRead writes a reading of turbine through node 5, and reads its farm through node 4.
func (r *directoryRun) writeAndRead(turbine *fleetTurbine) {
	reading := &fleetReading{number: len(r.readings), turbine: turbine, farm: turbine.farm}
	r.readings = append(r.readings, reading)
	u := &upload{id: strconv.Itoa(reading.number), readings: []*fleetReading{reading}}
	r.runTask(5, func(f *frontend) {
		for !u.isFinal {
			r.writeUpload(f, u)
		}
	})
	r.runTask(4, func(f *frontend) {
		for !r.readAndCheck(f, "farm", turbine.farm) {
			f.Sleep(taskPollInterval)
		}
	})
}

func (r *directoryRun) loseFirstTwoNodes() {
	for _, lost := range r.nodes[:2] {
		lost.stop(false)
		lost.downUntil = forever
	}
	r.forceRecoveries([]topology.NodeID{1, 2})
}

// TestMarkersOfAnEarlierShardEpochAreNotTrusted lets a farm grow after the forced recovery of its first shard, unnoticed by one node.
func TestMarkersOfAnEarlierShardEpochAreNotTrusted(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		r.writeAndRead(&fleetTurbine{name: "t0", farm: "f0"})
		r.loseFirstTwoNodes()
		r.writeAndRead(&fleetTurbine{name: "t1", farm: "f0"})
		if r.counts["first shard recovered by force"] != 1 || r.counts["epoch refuted"] != 1 {
			r.fail("counts are %v, expected one forced recovery and one refuted epoch", r.counts)
		}
	})
}

// TestDeletedTurbineKeepsItsShard forces a recovery from a replica that has missed a deletion and a rebuild.
func TestDeletedTurbineKeepsItsShard(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		deleted := &fleetTurbine{name: "t0", farm: "f0"}
		r.writeAndRead(deleted)
		r.runFor(time.Second)
		r.cutLinks(forever, [][2]topology.NodeID{{1, 3}, {3, 1}, {2, 3}, {3, 2}})
		r.runTask(5, func(f *frontend) {
			r.deleteTurbine(f, deleted)
			if _, err := f.router.Summarize(true); err != nil {
				r.fail("the rebuild failed: %v", err)
			}
		})
		r.writeAndRead(&fleetTurbine{name: "t1", farm: "f1"})
		r.writeAndRead(deleted)
		r.loseFirstTwoNodes()
		r.writeAndRead(deleted)
		r.runFor(5 * time.Second)
		r.checkTurbinesHaveOneShard()
	})
}

func TestSeedDeterminesDirectoryRun(t *testing.T) {
	for seed := range uint64(5) {
		first, _ := runDirectorySeed(t, seed, nil)
		second, _ := runDirectorySeed(t, seed, nil)
		if !maps.Equal(first, second) {
			t.Errorf("seed %d: two runs counted %v and %v", seed, first, second)
		}
	}
}

// initializeCompression makes package codec create its shared channels, which must not belong to a synctest bubble.
var initializeCompression = sync.OnceValue(func() error {
	var column, decoded codec.Column
	column.Append(row.StringValue(make([]byte, 4096)))
	return new(codec.Decoder).DecodeValues(&decoded, (&codec.Encoder{Effort: codec.Compact}).AppendValues(nil, &column), 1)
})

func runDirectorySeed(t *testing.T, seed uint64, trace io.Writer) (counts Counts, isPassed bool) {
	return runDirectoryScript(t, seed, trace, (*directoryRun).runWorkload)
}

func runDirectoryScript(t *testing.T, seed uint64, trace io.Writer, script func(*directoryRun)) (counts Counts, isPassed bool) {
	err := initializeCompression()
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(*testing.T) {
		r := &directoryRun{
			simulation: newSimulation(seed, trace), startTime: time.Now(),
			directoryModel: directoryModel{appliedEntries: map[entryPosition]bool{}, firstShards: map[string]topology.ShardID{}},
			frontends:      map[*process]*frontend{}, tasks: map[*task]bool{}, survivors: map[topology.ShardID]topology.ReplicaID{},
		}
		err = r.catchViolation(func() { script(r) })
		for running := range r.tasks {
			running.stop()
		}
		counts = r.counts
		counts["events"] = int64(r.sequence)
	})
	if err != nil {
		t.Errorf("seed %d %v", seed, err)
	}
	return counts, err == nil
}

func (r *directoryRun) runWorkload() {
	r.drawSettings()
	r.runDrawnWorkload(r.hasDisaster)
}

func (r *directoryRun) runDrawnWorkload(schedulesDisaster bool) {
	r.startCluster()
	r.repeat(r.settings.writeInterval, r.startWrite)
	r.repeat(60*time.Millisecond, r.startRead)
	r.repeat(700*time.Millisecond, r.startDeletion)
	r.repeat(pick(r.simulation, 2*time.Second, 6*time.Second, time.Minute), r.startRebuild)
	r.repeat(r.settings.faultInterval, r.injectFault)
	if schedulesDisaster {
		r.schedule(2*time.Second+r.delay(faultDuration/2), r.loseTwoNodes)
	}
	r.runFor(faultDuration)
	r.runUntil(healTimeout, func() bool { return !r.areFaultsPaused })
	r.heal()
	r.finishWrites()
}

func (r *directoryRun) drawSettings() {
	s := r.simulation
	s.settings = settings{
		nodeCount: maxNodeCount, shardCount: pick(s, 2, 3, 4), sealBytes: pick[int64](s, 4<<10, 64<<10), clockRate: 1,
		writeInterval: pick(s, 40*time.Millisecond, 150*time.Millisecond), faultInterval: pick(s, 700*time.Millisecond, 2*time.Second, 6*time.Second),
		maxDiskDelay: pick(s, time.Millisecond, 20*time.Millisecond), faultWeights: []int{1},
	}
	s.network = network{
		lossRate: pick(s, 0, 0, 0.02), duplicateRate: pick(s, 0, 0.05), lateRate: pick(s, 0, 0.02),
		resetRate: 1, maxDelay: pick(s, time.Millisecond, 20*time.Millisecond),
	}
	r.hasDisaster = s.chance(0.5)
	r.markerLossRate = pick(s, 0, 0.3)
	r.config = directory.Config{
		Layout:    sharding.Layout{ShardCount: s.settings.shardCount, ShardKey: "turbine", LocalityKey: "farm"},
		GroupSize: pick(s, 1, 2, 4), EntryLimit: pick(s, 0, 0, 0, 30), MaxDirectNodes: pick(s, 0, 3),
	}
	s.view = clusterView{placement: map[topology.ShardID][]topology.NodeID{}}
	for _, shard := range r.listGroups() {
		for _, index := range s.random.Perm(maxNodeCount)[:3] {
			s.view.placement[shard] = append(s.view.placement[shard], topology.NodeID(index+1))
		}
	}
}

func (r *directoryRun) startCluster() {
	s := r.simulation
	s.observer = r
	s.settings.layout = r.config.Layout
	s.view.founders = s.view.placement
	s.view.founding = s.view.placement
	s.log("settings %+v, network %+v, directory %+v, placement %v", s.settings, s.network, r.config, s.view.placement)
	for i := range maxNodeCount {
		s.nodes = append(s.nodes, newNode(s, topology.NodeID(i+1)))
	}
	for _, n := range s.nodes {
		n.start()
	}
}

func (r *directoryRun) listGroups() []topology.ShardID {
	return append(sharding.ListShards(r.settings.shardCount), topology.MetadataShard)
}

// findFrontend returns the frontend of the node's process, or nil if the node is down.
func (r *directoryRun) findFrontend(n *node) *frontend {
	if n.process == nil || r.frontends[n.process] != nil {
		return r.frontends[n.process]
	}
	f := &frontend{run: r, process: n.process, startTime: r.now}
	config := r.config
	config.Environment = f
	config.Logger = r.newLogger(n.id)
	config.Node = n.id
	f.router = directory.NewRouter(config)
	f.server = directory.NewServer(f.router)
	f.writer = ingest.NewWriter(ingest.Config{
		ShardCount: config.ShardCount, ShardKey: config.ShardKey, Router: f.router, Engine: (*frontendEngine)(f),
		Queue: admission.NewQueue(4), Memory: memory.NewBudget(1 << 30),
	})
	r.frontends[n.process] = f
	if r.addsShards {
		f.Go(func() { f.server.Run(context.Background()) })
	}
	return f
}

// startTask runs body on a random node, unless that is down.
func (r *directoryRun) startTask(body func(f *frontend)) {
	n := pick(r.simulation, r.nodes...)
	if f := r.findFrontend(n); f != nil && n != r.idleNode {
		f.Go(func() { body(f) })
	}
}

func (r *directoryRun) lookUpPlacement(shard topology.ShardID) (placement consensus.Placement) {
	if survivor, isForced := r.survivors[shard]; isForced {
		return consensus.Placement{Replicas: []topology.ReplicaID{survivor}, Epoch: 1}
	}
	for _, id := range r.view.founders[shard] {
		placement.Replicas = append(placement.Replicas, topology.NewReplicaID(id, 0))
	}
	return placement
}

func (r *directoryRun) injectFault() {
	s := r.simulation
	if r.areFaultsPaused {
		return
	}
	n := pick(s, s.nodes...)
	duration := s.delay(pick(s, 300*time.Millisecond, 2*time.Second, 5*time.Second))
	if leader := s.findLeader(topology.MetadataShard); leader != nil && s.chance(0.4) {
		n = leader
	}
	switch s.random.IntN(5) {
	case 0:
		s.record("kill", n.id)
		n.stop(!r.hasDisaster && s.chance(0.3)) // After a power loss, a replica would wait for the lost nodes.
	case 1:
		s.record("pause", n.id, duration)
		n.pausedUntil = s.now + duration
	case 2:
		r.stopDirectory(2*time.Second + duration)
	default:
		s.partition(n, pick(s, "both ways", "both ways", "outbound", "inbound", "one link"), duration)
	}
}

// stopDirectory stops a majority of the metadata group for duration, and restarts another node with an empty cache.
func (r *directoryRun) stopDirectory(duration time.Duration) {
	r.record("directory stopped", duration)
	for _, id := range r.view.founders[topology.MetadataShard][:2] {
		n := r.nodes[id-1]
		n.stop(false)
		n.downUntil = max(n.downUntil, r.now+duration)
	}
	n := pick(r.simulation, r.nodes...)
	n.stop(false)
	r.schedule(time.Millisecond, n.start)
}

// loseTwoNodes lets two nodes commit without a third, then ends both for good, and forces the recovery of the groups that they shared.
func (r *directoryRun) loseTwoNodes() {
	if r.isHealed {
		return
	}
	r.areFaultsPaused = true
	members := r.view.founders[pick(r.simulation, topology.MetadataShard, pick(r.simulation, r.listGroups()...))]
	order := r.random.Perm(len(members))
	lost := []topology.NodeID{members[order[0]], members[order[1]]}
	lagging := r.nodes[members[order[2]]-1]
	r.waitUntil(r.areNodesCurrent, func() {
		duration := r.delay(4 * time.Second)
		r.idleNode = pick(r.simulation, slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return slices.Contains(members, n.id) })...)
		r.partition(lagging, "both ways", duration)
		r.schedule(duration, func() {
			r.record("two nodes lost", lost)
			for _, id := range lost {
				r.nodes[id-1].stop(false)
				r.nodes[id-1].downUntil = forever
			}
			// Frames of the lost nodes may be late.
			r.schedule(r.delay(3*time.Second), func() { r.forceRecoveries(lost) })
		})
	})
}

// waitUntil runs next once isDone holds.
func (r *directoryRun) waitUntil(isDone func() bool, next func()) {
	if isDone() {
		next()
	} else {
		r.schedule(50*time.Millisecond, func() { r.waitUntil(isDone, next) })
	}
}

func (r *directoryRun) areNodesCurrent() bool {
	return !slices.ContainsFunc(r.nodes, func(n *node) bool {
		return n.process == nil || r.now < n.pausedUntil || slices.ContainsFunc(n.process.host.Status(), func(status replica.Status) bool {
			return status.IsRecovering || status.LastIndex == 0 // A first election needs every founder.
		})
	})
}

func (r *directoryRun) forceRecoveries(lost []topology.NodeID) {
	r.recoveryTime = r.now
	for _, shard := range r.listGroups() {
		remaining := slices.DeleteFunc(slices.Clone(r.view.founders[shard]), func(id topology.NodeID) bool { return slices.Contains(lost, id) })
		if len(remaining) > 1 {
			continue
		}
		r.survivors[shard] = topology.NewReplicaID(remaining[0], 0)
		n := r.nodes[remaining[0]-1]
		r.waitUntil(func() (isAccepted bool) {
			n.withProcess(func(host *replica.Host) { isAccepted = host.ForceRecovery(shard) == nil })
			return isAccepted
		}, func() { r.record(r.describeForcedRecovery(shard), shard) })
	}
	r.waitUntil(func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(r.survivors)), func(shard topology.ShardID) bool {
			status, _ := r.nodes[r.survivors[shard].Node()-1].findStatus(shard)
			return consensus.EpochOf(status.LastTerm) == 0 || status.AppliedIndex < status.Membership.Position.Index
		})
	}, func() { r.schedule(time.Second, func() { r.areFaultsPaused = false }) })
}

func (r *directoryRun) describeForcedRecovery(shard topology.ShardID) string {
	if shard == topology.MetadataShard {
		return "directory recovered by force"
	}
	if slices.Contains(slices.Collect(maps.Values(r.firstShards)), shard) {
		return "first shard recovered by force"
	}
	return "other shard recovered by force"
}
