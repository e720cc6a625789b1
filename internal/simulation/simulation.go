// Package simulation runs the real consensus, replica, WAL and store code on a
// simulated network, disk and clock, all driven by one seed. It injects faults,
// checks every answer against a simple model, and then checks that the cluster
// makes progress once the faults stop.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	faultDuration = 15 * time.Second
	// healTimeout is how long the cluster may take to converge after the faults stop.
	healTimeout = 60 * time.Second
)

// Counts says how often each event occurred.
type Counts map[string]int64

// Add adds other to counts.
func (counts Counts) Add(other Counts) {
	for name, count := range other {
		counts[name] += count
	}
}

// violation is the panic value that ends a run in which a promise is broken.
type violation string

// simulation is the state of one run.
type simulation struct {
	// hasFoundingProcesses makes each node's first process a founding one. Otherwise the nodes have restarted since the formation poll.
	hasFoundingProcesses bool

	random   *rand.Rand
	now      time.Duration
	events   eventQueue
	sequence uint64
	counts   Counts
	trace    io.Writer

	settings settings
	nodes    []*node
	shards   []*shardModel
	view     clusterView
	network  network
	objects  *objectStore // Nil in a run without tiering.
	isHealed bool
	// impaired is the node whose disk has lost data that it has not yet recovered.
	impaired *node
	// mayCountTwoLosses means that a disk was lost after another had returned with a stale witness, which a peer may notice only later.
	mayCountTwoLosses bool
	// suspended is the job inside whose disk operation or call the current events run.
	suspended *job
	move      *move
	forced    *forcedRecovery
	// recoveryTerm is the least term in which a forced recovery starts its epoch.
	recoveryTerm topology.Term
	batches      []*batch
	// observer, if set, takes the place of shards.
	observer groupObserver
}

// groupObserver is a model of all groups together, for a run whose workload spans them.
type groupObserver interface {
	observeEntry(shard topology.ShardID, index topology.LogIndex, entry *consensus.Entry)
	lookUpPlacement(shard topology.ShardID) consensus.Placement
}

// settings vary between seeds, so that each run stresses a different mix.
type settings struct {
	nodeCount, shardCount        int
	catchUp                      replica.CatchUp
	sealBytes                    int64
	layout                       sharding.Layout
	nodeWithoutSeriesMemory      topology.NodeID
	seriesLimit                  int
	writeInterval, faultInterval time.Duration
	maxDiskDelay                 time.Duration
	// unmergedSegments, unless zero, replaces the value that each process draws for store.SharedOptions.UnmergedSegments.
	unmergedSegments int
	// suspendRate is the probability that other events run inside a job's disk operation or call.
	suspendRate float64
	// clockRate is the speed of the wall clock. Above 1, the table of recent batch IDs expires during a run.
	clockRate int
	// faultWeights is the relative frequency of each element of faults.
	faultWeights []int
	// hasCorruption confines all data loss to the first node, since corruption can stay unnoticed for long.
	hasCorruption               bool
	hasMoves, hasStaleWitnesses bool
	hasForcedRecovery           bool
	// controlBytes, unless zero, makes each process keep a disk reserve; see replica.HostOptions.ControlBytes.
	controlBytes int64
	// keepsCaches lets the cached source IDs outlive a process, like those of a running client.
	keepsCaches bool
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	return &simulation{random: rand.New(rand.NewPCG(seed, 1)), counts: Counts{}, trace: trace}
}

// Run simulates one seed, and writes its events to trace unless that is nil.
func Run(seed uint64, trace io.Writer) (Counts, error) {
	return newSimulation(seed, trace).run(seed)
}

func (s *simulation) run(seed uint64) (Counts, error) {
	err := s.catchViolation(func() {
		s.drawSettings()
		s.startCluster()
		s.repeat(s.settings.writeInterval, s.startWrite)
		s.repeat(200*time.Millisecond, s.startRead)
		s.repeat(s.settings.faultInterval, s.injectFault)
		s.schedule(moveInterval, s.stepMove)
		if s.settings.hasForcedRecovery {
			s.schedule(s.delay(faultDuration), s.loseMajority)
		}
		s.runFor(faultDuration)
		s.heal()
		recoverable := s.listRecoverableShards()
		if len(recoverable) < len(s.shards) {
			s.checkShardProgress(recoverable)
			return
		}
		s.checkProgress()
		if s.objects != nil {
			s.checkTiering()
		}
		s.checkNoWorkRemains()
		s.checkProgressWithMajority()
	})
	if err != nil {
		return s.counts, fmt.Errorf("seed %d %w", seed, err)
	}
	for _, n := range s.nodes {
		if n.process != nil {
			n.addCounters()
		}
	}
	s.counts["events"] = int64(s.sequence)
	return s.counts, nil
}

// catchViolation returns the broken promise or the panic that ends run.
func (s *simulation) catchViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", s.now, cause)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func (s *simulation) drawSettings() {
	s.settings = settings{
		nodeCount:     pick(s, 3, 3, 4, 5),
		shardCount:    pick(s, 1, 1, 2),
		catchUp:       pick(s, replica.CatchUpAuto, replica.CatchUpAuto, replica.CatchUpAuto, replica.CatchUpEntries),
		sealBytes:     pick[int64](s, 1<<10, 4<<10, 16<<10),
		seriesLimit:   pick(s, 0, 0, 0, 14),
		writeInterval: pick(s, 30*time.Millisecond, 80*time.Millisecond, 400*time.Millisecond),
		faultInterval: pick(s, 300*time.Millisecond, time.Second, 3*time.Second),
		maxDiskDelay:  pick(s, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
		suspendRate:   pick(s, 0, 0.05, 0.5),
		clockRate:     pick(s, 1, 1, 1, 200),
		hasCorruption: s.chance(0.25),
	}
	s.settings.controlBytes = pick(s, 0, 2*s.settings.sealBytes)
	s.settings.hasMoves = s.settings.nodeCount > 3
	s.settings.hasStaleWitnesses = s.chance(0.5)
	s.settings.hasForcedRecovery = s.settings.shardCount == 1 && !s.settings.hasCorruption && s.chance(0.2)
	// Half of the seeds leave out some faults and stress others, which reaches deeper than an even mix.
	isUneven := s.chance(0.5)
	for _, fault := range faults {
		weight := fault.weight
		if isUneven {
			weight *= pick(s, 0, 1, 5)
		}
		s.settings.faultWeights = append(s.settings.faultWeights, weight)
	}
	s.network = network{
		lossRate: pick(s, 0, 0, 0.02, 0.15), duplicateRate: pick(s, 0, 0.05), lateRate: pick(s, 0, 0.01, 0.05),
		resetRate: pick(s, 0, 0.1, 1), maxDelay: pick(s, time.Millisecond, 20*time.Millisecond),
	}
}

func (s *simulation) startCluster() {
	s.view = clusterView{placement: map[topology.ShardID][]topology.NodeID{}}
	for shard := range topology.ShardID(s.settings.shardCount) {
		for _, index := range s.random.Perm(s.settings.nodeCount)[:3] {
			s.view.placement[shard] = append(s.view.placement[shard], topology.NodeID(index+1))
		}
		s.shards = append(s.shards, newShardModel(s, shard, s.view.placement[shard]))
	}
	s.view.founders = s.view.placement
	s.view.founding = s.view.placement
	s.log("settings %+v, network %+v, placement %v", s.settings, s.network, s.view.placement)
	for i := range s.settings.nodeCount {
		s.nodes = append(s.nodes, newNode(s, topology.NodeID(i+1)))
	}
	for _, n := range s.nodes {
		n.start()
	}
}

func (s *simulation) chance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) delay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) + 1
}

func pick[T any](s *simulation, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *simulation) log(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%9.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// record counts an event and traces it.
func (s *simulation) record(name string, details ...any) {
	s.counts[name]++
	s.log("%s %v", name, details)
}

func (s *simulation) fail(format string, arguments ...any) {
	s.logState()
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) logState() {
	for _, n := range s.nodes {
		if n.process != nil && s.trace != nil {
			for _, status := range n.process.host.Status() {
				s.log("node %d: %+v", n.id, status)
			}
		}
	}
}

func (s *simulation) newLogger(id topology.NodeID) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.now)
			}
			return attribute
		},
	})).With("node", id)
}
