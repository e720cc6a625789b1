package replica

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/batching"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/routing"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Environment performs a Host's network I/O and runs its blocking work.
type Environment interface {
	// Send copies frame and queues it. False means that it is never delivered.
	Send(node topology.NodeID, frame []byte) bool
	// Run calls work concurrently with the Host, and later calls done as an input of the Host.
	Run(work, done func())
	// Call passes request to PrepareCall on node and returns the reply. Only work may use it.
	Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error)
	// ReadPlacement starts Config.ReadPlacement, and later calls done as an input of the Host, with nil after a failure.
	ReadPlacement(ctx context.Context, isForMetadata bool, done func(PlacementLookup))
}

// HostOptions configures a Host.
type HostOptions struct {
	Node      topology.NodeID
	FS        vfs.FS
	Directory string
	Witness   wal.Witness
	// Machine identifies the machine. A disk that last ran on another one cannot be vouched for.
	Machine uint64
	// Format limits the entry kinds and records that the Host may write.
	Format *topology.ClusterFormat
	// Placement lists each shard's nodes, the preferred leader first.
	Placement map[topology.ShardID][]topology.NodeID
	// FoundingReplicas lists the founding voters of each group in which this node
	// is still a founding member. A replica that is absent on disk is created as recovering.
	FoundingReplicas map[topology.ShardID][]topology.NodeID
	// IsFoundingOver means that the node's replicas may have run before, on this disk or another. One without state
	// has then lost data, unless it belongs to one of PendingShards: the added shards, ascending, that have never held any.
	IsFoundingOver bool
	PendingShards  []topology.ShardID
	FirstTerm      topology.Term // That of PendingShards; see consensus.Replica.SetFirstTerm.
	RestoredTerm   topology.Term // See consensus.Config.
	// IsFoundingProcess means that the node has run since before the cluster's creation; see consensus.Replica.MarkFounding.
	IsFoundingProcess bool

	CatchUp CatchUp
	// EntryRetentionBytes limits the entries that CatchUpEntries keeps for lagging followers, within MemoryBytes.
	EntryRetentionBytes int64
	// MemoryBytes limits the log entries and memtables of all replicas.
	MemoryBytes int64
	// SealBytes is the memtable size at which a leader logs a seal. Zero derives it from MemoryBytes.
	SealBytes int64
	// ControlBytes scales the disk space that is reserved for log entries and manifests. Default: 1 MiB.
	ControlBytes int64
	// TransferBytesPerSecond paces the segment downloads that no commit waits for. Zero means no limit.
	TransferBytesPerSecond int64
	// SeriesLimitPerShard is the series count at which new series are refused. Zero means no limit.
	SeriesLimitPerShard int
	// WorkerCount limits concurrent flushes and, separately, merges.
	WorkerCount int
	// OpenConcurrency limits the goroutines with which OpenHost opens stores and rebuilds memtables. With zero it starts none.
	OpenConcurrency int
	// MaxBatchDelay limits how long a write waits for concurrent ones, to share frames and syncs with them. Zero never waits.
	MaxBatchDelay time.Duration
	// ReadClock ends each DeletionNonce. It must be monotonic and, unlike the ticks, continue while the process is paused.
	ReadClock func() time.Duration

	// ObserveEntry, if set, sees every entry that is applied. The simulation checks them.
	ObserveEntry func(shard topology.ShardID, index topology.LogIndex, entry *consensus.Entry)

	WAL    wal.Options
	Shared *store.Shared
	Random *rand.Rand
	Logger *slog.Logger
}

// Host holds a node's replicas. Its methods must not be called concurrently.
// After each input the caller runs Advance, and then EmitOutputs. A caller that
// does its own batching may run SendFrames and StartSync at any time instead.
type Host struct {
	*groupSet
	cancel context.CancelFunc
	// sendQueue holds the groups that may have messages for SendFrames.
	sendQueue []*group

	router    *routing.Router
	scheduler batching.Scheduler
	detector  failureDetector
	// proposalSequences has the highest number of a frame with proposals from each process.
	// Proposals in earlier frames are dropped, so a resend never precedes its original.
	proposalSequences map[uint64]uint64
	scratchMessage    consensus.Message

	maintenance  *maintenance
	persistence  *persistence
	tiering      *tieringScheduler
	receiver     *segmentReceiver
	sender       *segmentSender
	seriesMemory *seriesMemory
	proposals    *proposalHandler
	deletions    *deletionResolver
	latency      *latencyMonitor
	linkWindows  *linkWindows
	slowLeaders  *slowLeaders
	health       *leaderHealth
	leadership   *leadership
	lifecycle    *lifecycle
	placement    *placementReader
	peerReads    *peerReader
}

// newHost returns a Host without replicas and without a WAL. A job depends only on those that precede it, except through functions.
func newHost(options HostOptions, env Environment) *Host {
	set := &groupSet{options: options, env: env}
	set.options.WAL.Incarnation = options.Random.Uint64()
	set.config = consensus.Config{HeartbeatTicks: HeartbeatTicks, ElectionTicks: ElectionTicks, Machine: options.Machine, Random: options.Random}
	set.config.RestoredTerm = options.RestoredTerm
	set.config.IsRestoringProcess = options.IsFoundingProcess && options.RestoredTerm > 0
	set.config.Format = options.Format
	set.config.IsBatch = isBatchEntry
	set.config.MeasureDiskCredit = set.measureDiskCredit
	h := &Host{groupSet: set}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.initializeRouting()

	h.maintenance = &maintenance{groupSet: set}
	h.persistence = &persistence{groupSet: set, maintenance: h.maintenance}
	h.receiver = &segmentReceiver{groupSet: set, maintenance: h.maintenance}
	h.tiering = &tieringScheduler{groupSet: set, maintenance: h.maintenance}
	h.maintenance.startTieringJobs = h.tiering.startJobs
	h.sender = &segmentSender{groupSet: set}
	h.seriesMemory = &seriesMemory{groupSet: set}
	h.deletions = &deletionResolver{groupSet: set}
	h.proposals = &proposalHandler{
		groupSet: set, maintenance: h.maintenance, persistence: h.persistence, seriesMemory: h.seriesMemory, deletions: h.deletions, advanceGroup: h.advanceGroup,
	}
	h.deletions.appendDeletion = h.proposals.appendDeletion
	h.latency = &latencyMonitor{groupSet: set, persistence: h.persistence, byNode: map[topology.NodeID]*peerLatency{}}
	h.linkWindows = &linkWindows{groupSet: set, byNode: map[topology.NodeID]*linkWindow{}}
	set.config.FindLinkRoom = h.linkWindows.findRoom
	h.slowLeaders = &slowLeaders{groupSet: set, latency: h.latency, history: map[topology.NodeID]slowHistory{}}
	h.health = &leaderHealth{groupSet: set, maintenance: h.maintenance, latency: h.latency, lagTicks: map[topology.NodeID]uint64{}}
	h.health.backlog = flushBacklog{groupSet: set, maintenance: h.maintenance, latency: h.latency}
	h.leadership = &leadership{groupSet: set, persistence: h.persistence, health: h.health, slowLeaders: h.slowLeaders}
	h.proposals.handOver = h.leadership.handOver
	h.lifecycle = &lifecycle{groupSet: set, persistence: h.persistence, sender: h.sender, proposals: h.proposals}
	h.placement = &placementReader{groupSet: set}
	h.peerReads = &peerReader{groupSet: set, startRead: h.StartRead, excludedUntil: map[topology.NodeID]uint64{}}
	return h
}

// initializeRouting requires options.WAL.Incarnation.
func (h *Host) initializeRouting() {
	h.outbox = frame.NewOutbox(frame.OutboxOptions{
		Node: h.options.Node, Incarnation: h.options.WAL.Incarnation, Send: h.env.Send,
		HandleUnsent: func(attempt frame.Attempt) { h.router.HandleUnsent(attempt) },
	})
	h.router = routing.NewRouter(routing.Options{
		Node: h.options.Node, Outbox: h.outbox, Format: h.options.Format, FirstRequestID: h.options.Random.Uint64(), FindLocalReplica: h.findLocalRoute,
	})
	h.router.SetPlacement(h.options.Placement)
	h.scheduler = batching.NewScheduler(h.options.MaxBatchDelay)
	h.proposalSequences = map[uint64]uint64{}
}

// Tick advances the logical clock.
func (h *Host) Tick() {
	h.latency.tick()
	h.now++
	h.persistence.tick()
	h.detector.tick(h.now, h.latency.computeExtraSilenceTicks(), h.handleSilence)
	for _, g := range h.sortedGroups {
		g.core.Tick()
		h.queueAdvance(g)
	}
	h.linkWindows.tick()
	h.slowLeaders.tick()
	h.health.tick()
	h.leadership.tick()
	h.maintenance.tick()
	h.tickDiskCredits()
	h.seriesMemory.tick()
	h.tickDigests()
	h.receiver.tick()
	h.sender.tick()
	h.tiering.tick()
	h.lifecycle.tick()
	h.placement.tick()
	h.peerReads.tick()
	h.router.Tick()
}

// Advance applies committed entries and completes the writes and reads that were waiting.
func (h *Host) Advance() {
	for len(h.advanceQueue) > 0 || h.router.NeedsScan() || h.outbox.HasLoopbackFrame() {
		h.outbox.DeliverLoopbackFrame(h.handleLoopbackFrame)
		for i := 0; i < len(h.advanceQueue); i++ { //nolint:intrange // The queue may grow meanwhile.
			g := h.advanceQueue[i]
			g.isQueuedForAdvance = false
			if !g.isDropped {
				h.advanceGroup(g)
			}
		}
		h.advanceQueue = h.advanceQueue[:0]
		if h.router.NeedsScan() {
			h.router.Scan()
		}
	}
}

// SetPlacement replaces the placement. The Host retains the map.
func (h *Host) SetPlacement(placement map[topology.ShardID][]topology.NodeID) {
	h.options.Placement = placement
	h.router.SetPlacement(placement)
}

// SetShards is SetPlacement for a cluster whose shard count may change. It creates the founding replicas of the shards
// that the previous placement lacked. The arguments are those of HostOptions.
func (h *Host) SetShards(placement, foundingReplicas map[topology.ShardID][]topology.NodeID, pendingShards []topology.ShardID, firstTerm topology.Term) {
	h.options.PendingShards, h.options.FirstTerm = pendingShards, firstTerm
	h.lifecycle.addFoundingReplicas(foundingReplicas)
	h.SetPlacement(placement)
}

// Counters returns the Host's totals.
func (h *Host) Counters() Counters {
	counters := h.counters
	counters.FramesByKind = h.outbox.SentCounts()
	counters.SentFrames = counters.FramesByKind.Sum()
	counters.Batches = h.scheduler.Counts()
	counters.Resends = h.router.ResendCount()
	return counters
}

// MemoryBytes returns the size of the memtables and of the unapplied and retained entries at the last tick.
func (h *Host) MemoryBytes() int64 { return h.maintenance.usedBytes + h.maintenance.retainedBytes }

// HasWorkInFlight reports whether a write, a sync or a download is waiting.
func (h *Host) HasWorkInFlight() bool {
	return h.router.WriteCount() > 0 || len(h.persistence.syncQueue) > 0 || h.persistence.isInFlight || h.receiver.count > 0
}

// IsIdle reports whether nothing but heartbeats depends on the clock.
func (h *Host) IsIdle() bool {
	if h.HasWorkInFlight() || h.maintenance.flushCount > 0 || h.maintenance.mergeCount > 0 {
		return false
	}
	for _, g := range h.sortedGroups {
		if g.leader == 0 || g.core.IsRecovering() || h.now < g.applyTick+IdleDelayTicks {
			return false
		}
	}
	return true
}

// Status returns the state of every local replica, ascending by shard.
func (h *Host) Status() []Status {
	statuses := make([]Status, len(h.sortedGroups))
	for i, g := range h.sortedGroups {
		statuses[i] = h.describeGroup(g)
	}
	return statuses
}

// FindStatus returns the state of the local replica of shard, if there is one.
func (h *Host) FindStatus(shard topology.ShardID) (Status, bool) {
	if g := h.groups.find(shard); g != nil {
		return h.describeGroup(g), true
	}
	return Status{}, false
}

func (h *Host) describeGroup(g *group) Status {
	status := g.status()
	status.IsNearSeriesLimit = h.seriesMemory.isNearSeriesLimit(g)
	status.IsAtDiskReserve = g.isAtDiskReserve() || g.isLeader() && h.now < g.creditRefusalExpiry
	if running := g.transfer.download; running != nil {
		status.DownloadedBytes = running.receivedBytes
	}
	return status
}

// Interrupt ends merges and downloads early, and gives every waiting write and read its result.
func (h *Host) Interrupt() {
	h.cancel()
	h.router.CancelAll()
	h.peerReads.removeReads(func(*peerRead) bool { return true })
	for _, g := range h.sortedGroups {
		g.failReads(ErrStopped)
	}
}

// Close releases the Host's files. No background work may be running.
func (h *Host) Close() error {
	h.cancel()
	h.sender.releaseLeases(func(*lease) bool { return true })
	for _, g := range slices.Concat(h.sortedGroups, h.lifecycle.droppedGroups) {
		g.releaseDigestSnapshot()
		g.store.Close()
	}
	return h.persistence.log.Close()
}

// Usage describes the resources of a Host.
type Usage struct{ MemtableBytes, WALBytes, WALWrittenBytes, MergeBacklog int64 }

// MeasureUsage returns the current values.
func (h *Host) MeasureUsage() Usage {
	p := h.persistence
	usage := Usage{
		MemtableBytes: h.MemoryBytes(), WALBytes: int64(p.file-p.releasedFile+1) * h.options.WAL.FileBytes, WALWrittenBytes: p.log.WrittenBytes(),
	}
	for _, g := range h.sortedGroups {
		if g.store.NeedsMerge() {
			usage.MergeBacklog++
		}
	}
	return usage
}
