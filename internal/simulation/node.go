package simulation

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// clusterView is the placement as one node knows it. Its maps are immutable.
type clusterView struct {
	placement map[topology.ShardID][]topology.NodeID
	// founders are each group's first voters; founding are those that have never left.
	founders, founding map[topology.ShardID][]topology.NodeID
	// pendingShards are the added shards that await their first leaders.
	pendingShards []topology.ShardID
}

// diskCopy is an old state of a node.
type diskCopy struct {
	disk *memfs.FS
	view clusterView
	// witness is set if the node moved to another machine then, and left it on the former one.
	witness *wal.MemoryWitness
	machine uint64
}

// node is a machine, which outlives its processes.
type node struct {
	s       *simulation
	id      topology.NodeID
	disk    *memfs.FS
	witness *wal.MemoryWitness
	// machine changes when the node moves.
	machine uint64
	view    clusterView
	copies  []diskCopy
	process *process
	// caches are those of the latest process.
	caches []sourceCache

	// hasStarted means that a process has run on the node, or has tried to.
	hasStarted bool
	// hasLostData means that the disk was replaced or corrupted at some time.
	hasLostData bool
	// hasHadStaleWitness means that a peer may have recorded the lineage of an abandoned copy of the disk.
	hasHadStaleWitness bool
	// isAbandoned means that the node's replica belongs to the epoch before a forced recovery.
	isAbandoned bool

	downUntil, pausedUntil, stalledUntil time.Duration
	// errorRate applies to the disk operations whose name and path contain errorFilter.
	errorRate   float64
	errorFilter string
	// crashCountdown is the number of disk operations until the process dies; 0 means never.
	crashCountdown int
	isCrashing     bool
}

var errInjected = errors.New("injected failure")

func newNode(s *simulation, id topology.NodeID) *node {
	return &node{s: s, id: id, disk: memfs.New(), witness: &wal.MemoryWitness{}, machine: 1, view: s.view}
}

func (n *node) start() {
	s := n.s
	if n.process != nil {
		return
	}
	if s.now < n.downUntil {
		s.schedule(100*time.Millisecond, n.start)
		return
	}
	p := newProcess(n)
	n.disk.SetHook(p.checkDiskOperation)
	options := n.drawOptions(p)
	options.IsFoundingProcess, n.hasStarted = s.hasFoundingProcesses && !n.hasStarted && !n.hasLostData, true
	p.shared = options.Shared
	p.refreshTiering()
	host, err := replica.OpenHost(options, p)
	if err != nil || n.isCrashing {
		s.record("start failed", n.id, err)
		n.isCrashing = false
		n.disk = n.disk.Clone()
		s.schedule(s.delay(time.Second), n.start)
		return
	}
	s.record("start", n.id)
	p.host = host
	n.process = p
	n.pausedUntil = 0
	p.deliver(s.delay(replica.TickInterval), p.tick)
	p.deliver(s.delay(3*time.Second), p.refreshView)
}

func (n *node) listFoundingReplicas() map[topology.ShardID][]topology.NodeID {
	founding := map[topology.ShardID][]topology.NodeID{}
	for shard, nodes := range n.view.founding {
		if slices.Contains(nodes, n.id) {
			founding[shard] = n.view.founders[shard]
		}
	}
	return founding
}

func (n *node) drawOptions(p *process) replica.HostOptions {
	s := n.s
	var budget *memory.Budget
	if n.id == s.settings.nodeWithoutSeriesMemory {
		budget = memory.NewBudget(1 << 30)
		budget.SetLimitBytes(memory.Series, 1000)
	}
	return replica.HostOptions{
		Node: n.id, FS: n.disk, Directory: "/data", Witness: (*processWitness)(p), Machine: n.machine,
		Placement: n.view.placement, FoundingReplicas: n.listFoundingReplicas(), IsFoundingOver: n.hasLostData, PendingShards: n.view.pendingShards,
		CatchUp: s.settings.catchUp, EntryRetentionBytes: 8 * s.settings.sealBytes, SeriesLimitPerShard: s.settings.seriesLimit,
		MemoryBytes: 8 * s.settings.sealBytes, SealBytes: s.settings.sealBytes, ControlBytes: s.settings.controlBytes, WorkerCount: 2, MaxBatchDelay: p.batchDelay,
		ReadClock:              func() time.Duration { return s.now },
		TransferBytesPerSecond: pick[int64](s, 0, 8<<10, 64<<10),
		ObserveEntry: func(shard topology.ShardID, index topology.LogIndex, entry *consensus.Entry) {
			if s.observer != nil {
				s.observer.observeEntry(shard, index, entry)
			} else if !n.isAbandoned {
				s.shards[shard].observeEntry(n.id, index, entry)
			}
		},
		WAL: wal.Options{FileBytes: 2 * s.settings.sealBytes, BlockBytes: 64, MaxSpareFiles: pick(s, 1, 8)},
		// Replicas merge differently, so the same indexes have different shapes.
		Shared: store.NewShared(p.addObjectOptions(store.SharedOptions{
			Layout: s.settings.layout, Memory: budget, Disk: p.space,
			CacheBytes: pick[int64](s, 1, 1<<20), MaxOpenFiles: pick(s, 0, 0, 2), MinRollupRows: pick(s, 0, 1),
			MergeFanIn: pick(s, 2, 3, 6), UnmergedSegments: cmp.Or(s.settings.unmergedSegments, pick(s, -1, 1, 2)), BlockRows: pick(s, 4, 64),
			Now: func() time.Time { return time.Unix(1_700_000_000, 0).Add(s.now * time.Duration(s.settings.clockRate)) },
		})),
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 2)), Logger: s.newLogger(n.id),
	}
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
	n.isCrashing = false
	n.crashCountdown = 0
	if isPowerLoss {
		n.disk = n.disk.Crash(s.random)
		n.witness = &wal.MemoryWitness{}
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
		"slow leader deposed":    counters.Depositions,
		"derived rollups copied": counters.RollupCopies,
		"final rollups received": n.process.shared.Counters().RollupInstalls,
	})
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
