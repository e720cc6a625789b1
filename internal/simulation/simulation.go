// Package simulation runs the real consensus, replica, WAL and store code on a
// simulated network, disk and clock, all driven by one seed. It injects faults,
// checks every answer against a simple model, and then checks that the cluster
// makes progress once the faults stop.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/topology"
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

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation is the state of one run.
type simulation struct {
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
	isHealed bool
	// impaired is the node whose disk has lost data that it has not yet recovered.
	impaired *node
	move     *move
	requests []*request
}

// settings vary between seeds, so that each run stresses a different mix.
type settings struct {
	catchUp                      replica.CatchUp
	sealBytes                    int64
	writeInterval, faultInterval time.Duration
	maxDiskDelay                 time.Duration
	// hasCorruption confines all data loss to the first node, since corruption can stay unnoticed for long.
	hasCorruption, hasMoves bool
}

// Run simulates one seed, and writes its events to trace unless that is nil.
func Run(seed uint64, trace io.Writer) (counts Counts, err error) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), counts: Counts{}, trace: trace}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %s", seed, s.now, cause)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, s.now, cause, debug.Stack())
		}
		counts = s.counts
	}()
	s.setUp()
	s.runUntil(faultDuration, func() bool { return false })
	s.heal()
	s.checkProgress()
	for _, n := range s.nodes {
		if n.process != nil {
			n.addCounters()
		}
	}
	s.counts["events"] = int64(s.sequence)
	return s.counts, nil
}

func (s *simulation) setUp() {
	s.settings = settings{
		catchUp:       pick(s, replica.CatchUpAuto, replica.CatchUpAuto, replica.CatchUpAuto, replica.CatchUpEntries),
		sealBytes:     pick[int64](s, 1<<10, 4<<10, 16<<10),
		writeInterval: pick(s, 30*time.Millisecond, 80*time.Millisecond, 400*time.Millisecond),
		faultInterval: pick(s, 300*time.Millisecond, time.Second, 3*time.Second),
		maxDiskDelay:  pick(s, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
		hasCorruption: s.chance(0.25),
	}
	s.network = network{
		lossRate: pick(s, 0, 0, 0.02, 0.15), duplicateRate: pick(s, 0, 0.05), lateRate: pick(s, 0, 0.01, 0.05),
		maxDelay: pick(s, time.Millisecond, 20*time.Millisecond), cuts: map[[2]topology.NodeID]int{},
	}
	nodeCount := pick(s, 3, 3, 4, 5)
	s.settings.hasMoves = nodeCount > 3
	s.view = clusterView{placement: map[topology.ShardID][]topology.NodeID{}}
	for shard := range topology.ShardID(pick(s, 1, 1, 2)) {
		for _, index := range s.random.Perm(nodeCount)[:3] {
			s.view.placement[shard] = append(s.view.placement[shard], topology.NodeID(index+1))
		}
		s.shards = append(s.shards, newShardModel(s, shard, s.view.placement[shard]))
	}
	s.view.founders, s.view.founding = s.view.placement, s.view.placement
	s.log("settings %+v, network %+v, placement %v", s.settings, s.network, s.view.placement)
	for i := range nodeCount {
		s.nodes = append(s.nodes, newNode(s, topology.NodeID(i+1)))
	}
	for _, n := range s.nodes {
		n.start()
	}
	s.repeat(s.settings.writeInterval, s.startWrite)
	s.repeat(200*time.Millisecond, s.startRead)
	s.repeat(s.settings.faultInterval, s.injectFault)
	s.schedule(moveInterval, s.stepMove)
}

// repeat runs action at random intervals of the given mean until the faults stop.
func (s *simulation) repeat(mean time.Duration, action func()) {
	s.schedule(s.delay(2*mean), func() {
		if !s.isHealed {
			action()
			s.repeat(mean, action)
		}
	})
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	s.sequence++
	heap.Push(&s.events, event{s.now + delay, s.sequence, action})
}

// runUntil runs events until isDone, which it checks every 100 ms, or until deadline.
func (s *simulation) runUntil(deadline time.Duration, isDone func() bool) bool {
	for nextCheck := s.now; s.events[0].time <= deadline; {
		if s.now >= nextCheck {
			if isDone() {
				return true
			}
			nextCheck = s.now + 100*time.Millisecond
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.action()
	}
	return false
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
