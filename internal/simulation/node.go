package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/wal"
)

// clusterView is the placement as one node knows it. Its maps are immutable.
type clusterView struct {
	placement map[topology.ShardID][]topology.NodeID
	// founders are each group's first voters; founding are those that have never left.
	founders, founding map[topology.ShardID][]topology.NodeID
}

// diskCopy is an old state of a node.
type diskCopy struct {
	disk *memfs.FS
	view clusterView
	// witness is the one left on the machine that the node ran on then.
	witness *wal.MemoryWitness
}

// node is a machine, which outlives its processes.
type node struct {
	s       *simulation
	id      topology.NodeID
	disk    *memfs.FS
	witness *wal.MemoryWitness
	view    clusterView
	copies  []diskCopy
	process *process

	pausedUntil, stalledUntil time.Duration
	errorRate                 float64
	// crashCountdown is the number of disk operations until the process dies; 0 means never.
	crashCountdown int
	isCrashing     bool
}

// process is one run of a node. It is the Host's Environment.
type process struct {
	node *node
	host *replica.Host
	// isOutputDue means that an event to send frames and start a sync is scheduled.
	isOutputDue bool
	// resolved caches the IDs of sources, as the ingest path does.
	resolved map[sourceName]resolvedSource
}

var errInjected = errors.New("injected failure")

func newNode(s *simulation, id topology.NodeID) *node {
	return &node{s: s, id: id, disk: memfs.New(), witness: &wal.MemoryWitness{}, view: s.view}
}

func (n *node) start() {
	s := n.s
	if n.process != nil {
		return
	}
	founding := map[topology.ShardID][]topology.NodeID{}
	for shard, nodes := range n.view.founding {
		if slices.Contains(nodes, n.id) {
			founding[shard] = n.view.founders[shard]
		}
	}
	n.disk.SetHook(n.checkDiskOperation)
	p := &process{node: n, resolved: map[sourceName]resolvedSource{}}
	host, err := replica.OpenHost(replica.HostOptions{
		Node: n.id, FS: n.disk, Directory: "/data", Witness: n.witness, Placement: n.view.placement, FoundingReplicas: founding,
		CatchUp: s.settings.catchUp, EntryRetentionBytes: 8 * s.settings.sealBytes,
		MemoryBytes: 8 * s.settings.sealBytes, SealBytes: s.settings.sealBytes, WorkerCount: 2,
		TransferBytesPerSecond: pick[int64](s, 0, 64<<10),
		ObserveEntry: func(shard topology.ShardID, index uint64, entry *consensus.Entry) {
			s.shards[shard].observeEntry(n.id, index, entry)
		},
		WAL: wal.Options{FileBytes: 2 * s.settings.sealBytes, BlockBytes: 64},
		// Replicas merge differently, so the same indexes have different shapes.
		Shared: store.NewShared(store.SharedOptions{
			CacheBytes: pick[int64](s, 1, 1<<20), MergeFanIn: pick(s, 2, 3, 6), UnmergedSegments: pick(s, 1, 2), BlockRows: pick(s, 4, 64),
			Now: func() time.Time { return time.Unix(1_700_000_000, 0).Add(s.now) },
		}),
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 2)), Logger: s.newLogger(n.id),
	}, p)
	if err != nil || n.isCrashing {
		s.record("start failed", n.id, err)
		n.isCrashing, n.disk = false, n.disk.Clone()
		s.schedule(s.delay(time.Second), n.start)
		return
	}
	s.record("start", n.id)
	p.host, n.process, n.pausedUntil = host, p, 0
	p.deliver(s.delay(replica.TickInterval), p.tick)
	p.deliver(s.delay(3*time.Second), p.refreshView)
}

func (n *node) checkDiskOperation(operation memfs.Operation, path string) error {
	if n.crashCountdown > 0 && operation != memfs.OperationRead {
		n.crashCountdown--
		n.isCrashing = n.crashCountdown == 0
	}
	if n.isCrashing {
		return errInjected
	}
	if n.errorRate > 0 && operation != memfs.OperationRead && operation != memfs.OperationOpen && n.s.chance(n.errorRate) {
		n.s.record("failed "+string(operation), n.id, path)
		return errInjected
	}
	return nil
}

// stop ends the process. A power loss also drops unsynced writes and the witness.
func (n *node) stop(isPowerLoss bool) {
	s := n.s
	if n.process != nil {
		n.addCounters()
		n.process = nil
		for _, other := range s.nodes {
			if p := other.process; p != nil && !isPowerLoss && s.network.isOpen(n.id, other.id) {
				p.deliver(s.delay(s.network.maxDelay), func() { p.host.HandleDisconnect(n.id) })
			}
		}
	}
	n.isCrashing, n.crashCountdown = false, 0
	if isPowerLoss {
		n.disk, n.witness = n.disk.Crash(s.random), &wal.MemoryWitness{}
	} else {
		n.disk = n.disk.Clone()
	}
	s.schedule(s.delay(pick(s, 50*time.Millisecond, time.Second, 4*time.Second)), n.start)
}

func (n *node) addCounters() {
	counters := n.process.host.Counters()
	n.s.counts.Add(Counts{
		"duplicate recognized": counters.Duplicates, "batch ID disk lookup": counters.DiskLookups, "proposal resent": counters.Resends,
		"flush": counters.Flushes, "merge": counters.Merges, "install": counters.Installs, "repair": counters.Repairs,
		"leader elected": counters.LeaderStarts, "WAL append failed": counters.FailedSyncs,
	})
}

func (p *process) isRunning() bool { return p.node.process == p }

// deliver runs input on the process after delay, or after a pause has ended.
func (p *process) deliver(delay time.Duration, input func()) {
	n, s := p.node, p.node.s
	s.schedule(delay, func() {
		switch {
		case !p.isRunning():
		case s.now < n.pausedUntil:
			p.deliver(n.pausedUntil-s.now+s.delay(time.Millisecond), input)
		default:
			p.apply(input)
		}
	})
}

// apply runs an input, and emits the outputs at once or a little later, as the Engine does.
func (p *process) apply(input func()) {
	n, s := p.node, p.node.s
	input()
	if !n.isCrashing {
		p.host.Advance()
	}
	switch {
	case n.isCrashing:
		s.record("crash inside a disk operation", n.id)
		n.stop(s.chance(0.5))
	case !p.isOutputDue && s.chance(0.2):
		p.isOutputDue = true
		p.deliver(s.delay(3*time.Millisecond), func() { p.isOutputDue = false })
	case !p.isOutputDue:
		p.host.StartSync()
		p.host.SendFrames()
	}
}

func (p *process) tick() {
	p.host.Tick()
	p.deliver(replica.TickInterval, p.tick)
}

func (p *process) refreshView() {
	p.node.view = p.node.s.view
	p.host.SetPlacement(p.node.view.placement)
	p.deliver(p.node.s.delay(3*time.Second), p.refreshView)
}

func (p *process) Run(work, done func()) {
	n, s := p.node, p.node.s
	p.deliver(max(n.stalledUntil-s.now, 0)+s.delay(s.settings.maxDiskDelay), func() {
		work()
		p.deliver(s.delay(s.settings.maxDiskDelay), done)
	})
}

func (p *process) Send(to topology.NodeID, frame []byte) bool {
	return p.node.s.sendFrame(p.node.id, to, slices.Clone(frame))
}

func (p *process) Call(ctx context.Context, to topology.NodeID, request []byte) ([]byte, error) {
	s, from := p.node.s, p.node.id
	target := s.nodes[to-1]
	if target.process == nil || s.now < target.pausedUntil || !s.network.isOpen(from, to) || !s.network.isOpen(to, from) || s.chance(s.network.lossRate/4) {
		s.counts["call failed"]++
		return nil, errInjected
	}
	reply, err := target.process.host.PrepareCall(request)
	if err != nil {
		return nil, err
	}
	return reply(ctx)
}

// findStatus returns the state of the node's replica of shard, if the node is running and has one.
func (n *node) findStatus(shard topology.ShardID) (replica.Status, bool) {
	if n.process != nil {
		for _, status := range n.process.host.Status() {
			if status.Shard == shard {
				return status, true
			}
		}
	}
	return replica.Status{}, false
}
