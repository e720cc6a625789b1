package replica

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/replica/batching"
	"github.com/juniper-grid/sensorlog/internal/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/replica/routing"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs"
	"github.com/juniper-grid/sensorlog/internal/wal"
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

	CatchUp CatchUp
	// EntryRetentionBytes limits the entries that CatchUpEntries keeps for lagging followers.
	EntryRetentionBytes int64
	// MemoryBytes limits the log entries and memtables of all replicas.
	MemoryBytes int64
	// SealBytes is the memtable size at which a leader logs a seal. Zero derives it from MemoryBytes.
	SealBytes int64
	// TransferBytesPerSecond paces the segment downloads that no commit waits for. Zero means no limit.
	TransferBytesPerSecond int64
	// SeriesLimitPerShard is the series count at which new series are refused. Zero means no limit.
	SeriesLimitPerShard int
	// WorkerCount limits concurrent flushes and, separately, merges.
	WorkerCount int
	// MaxBatchDelay limits how long a write waits for concurrent ones, to share frames and syncs with them. Zero never waits.
	MaxBatchDelay time.Duration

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
	options HostOptions
	env     Environment
	config  consensus.Config
	now     uint64
	// ctx ends when the Host closes, and with it merges and downloads.
	ctx        context.Context
	cancel     context.CancelFunc
	isStopping bool
	counters   Counters

	groups shardTable[group]
	// sortedGroups ascends by shard, so that iteration is deterministic.
	sortedGroups []*group
	// The queues hold groups that may have work for Advance, SendFrames and StartSync.
	advanceQueue, sendQueue, syncQueue []*group

	outbox    *frame.Outbox
	router    *routing.Router
	scheduler batching.Scheduler
	// proposalSequences has the highest number of a frame with proposals from each process.
	// Proposals in earlier frames are dropped, so a resend never precedes its original.
	proposalSequences map[uint64]uint64
	scratchMessage    consensus.Message

	persistence  persistence
	maintenance  maintenance
	transfers    transfers
	removals     removals
	health       leaderHealth
	lookupCount  int
	seriesMemory seriesMemory
	// isResolvingDeletion is set while the first pass of any deletion runs.
	isResolvingDeletion bool
	placementReads      placementReads
	readStates          readStateTable
	// unsentBytes and unsyncedBytes estimate the commands that wait for SendFrames and StartSync.
	unsentBytes, unsyncedBytes int
}

// initializeRouting requires options.WAL.Incarnation.
func (h *Host) initializeRouting() {
	h.outbox = frame.NewOutbox(frame.OutboxOptions{
		Node: h.options.Node, Incarnation: h.options.WAL.Incarnation, Send: h.env.Send,
		HandleUnsent: func(attempt frame.Attempt) { h.router.HandleUnsent(attempt) },
	})
	h.router = routing.NewRouter(routing.Options{Outbox: h.outbox, FirstRequestID: h.options.Random.Uint64(), FindLocalReplica: h.findLocalRoute})
	h.router.SetPlacement(h.options.Placement)
	h.scheduler = batching.NewScheduler(h.options.MaxBatchDelay)
	h.proposalSequences = map[uint64]uint64{}
}

// Tick advances the logical clock.
func (h *Host) Tick() {
	h.now++
	h.tickPersistence()
	for _, g := range h.sortedGroups {
		g.core.Tick()
		h.queueAdvance(g)
	}
	h.tickLeaderHealth()
	h.tickLeadership()
	h.tickMaintenance()
	h.tickTransfers()
	h.tickRemovals()
	h.tickPlacement()
	h.router.Tick()
}

// queueAdvance queues g after an input that may have changed it.
func (h *Host) queueAdvance(g *group) {
	if !g.isQueuedForAdvance {
		g.isQueuedForAdvance = true
		h.advanceQueue = append(h.advanceQueue, g)
	}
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

func (h *Host) addGroup(g *group) {
	h.groups.set(g.shard, g)
	index, _ := slices.BinarySearchFunc(h.sortedGroups, g.shard, func(other *group, shard topology.ShardID) int {
		return cmp.Compare(other.shard, shard)
	})
	h.sortedGroups = slices.Insert(h.sortedGroups, index, g)
	h.queueAdvance(g)
}

// runGroupJob runs work in the background and keeps g's store open until done has run.
func (h *Host) runGroupJob(g *group, work, done func()) {
	g.jobCount++
	h.env.Run(work, func() {
		g.jobCount--
		done()
		h.queueAdvance(g)
	})
}

// Counters returns the Host's totals.
func (h *Host) Counters() Counters {
	counters := h.counters
	counters.SentFrames = h.outbox.SentCount()
	counters.Batches = h.scheduler.Counts()
	counters.Resends = h.router.ResendCount()
	return counters
}

// MemoryBytes returns the size of the memtables and unapplied entries at the last tick.
func (h *Host) MemoryBytes() int64 { return h.maintenance.usedBytes }

// HasWorkInFlight reports whether a write, a sync or a download is waiting.
func (h *Host) HasWorkInFlight() bool {
	return h.router.WriteCount() > 0 || len(h.syncQueue) > 0 || h.persistence.isInFlight || h.transfers.count > 0
}

// IsIdle reports whether nothing but heartbeats depends on the clock.
func (h *Host) IsIdle() bool {
	if h.HasWorkInFlight() || h.maintenance.flushCount > 0 || h.maintenance.mergeCount > 0 {
		return false
	}
	for _, g := range h.sortedGroups {
		if g.leader == 0 || g.core.IsRecovering() || h.now < g.applyTick+idleDelayTicks {
			return false
		}
	}
	return true
}

// Status returns the state of every local replica, ascending by shard.
func (h *Host) Status() []Status {
	statuses := make([]Status, len(h.sortedGroups))
	for i, g := range h.sortedGroups {
		statuses[i] = g.status()
		statuses[i].IsNearSeriesLimit = h.isNearSeriesLimit(g)
	}
	return statuses
}

// Interrupt ends merges and downloads early, and gives every waiting write and read its result.
func (h *Host) Interrupt() {
	h.cancel()
	h.router.CancelAll()
	for _, g := range h.sortedGroups {
		g.failReads(ErrStopped)
	}
}

// Close releases the Host's files. No background work may be running.
func (h *Host) Close() error {
	h.cancel()
	h.releaseLeases(func(*lease) bool { return true })
	for _, g := range slices.Concat(h.sortedGroups, h.removals.groups) {
		g.releaseDigestSnapshot()
		g.store.Close()
	}
	return h.persistence.log.Close()
}
