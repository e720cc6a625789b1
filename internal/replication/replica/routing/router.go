// Package routing is the sending side of writes. It finds each shard's leader, proposes commands to it, and
// resends them after a failure so that each applies at most once. It does no I/O and reads no clock.
package routing

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Part is one shard's share of a write.
type Part struct {
	Shard   topology.ShardID
	Command []byte
	// Term, if not zero, is the only leader term that may append the command.
	Term topology.Term
	// NameChecksum, if not zero, is that of the numbered rows in Command. Other names on the leader cause the outcome Dropped.
	NameChecksum row.NameChecksum
	// SchemaChecksum, if not zero, covers every numbered row in Command, and each of its fields.
	SchemaChecksum row.SchemaChecksum
	// Scope, if not empty, is the scope.Scope.Key against which the leader checks Command.
	Scope string
	// SkipsBatchDelay, in the first part, exempts a write from the batch delay. A request with several writes in sequence thus waits for it once.
	SkipsBatchDelay bool

	Outcome frame.Outcome
	Reason  string
	// Resolution holds the IDs of Command's named rows. It is empty for a recognized retry. With the outcome Described it holds row.Descriptions.
	Resolution []byte
	// Epoch is the shard's, as its leader has reported it.
	Epoch uint32
	// RefusedRows lists the rows that caused the outcome SeriesLimit, Expired or Omitted.
	RefusedRows []int
	// ExpiredFingerprints is parallel to RefusedRows if the leader has answered frame.ExpiredWithFingerprints, and otherwise nil.
	ExpiredFingerprints row.Fingerprints
	// Repetition is nil unless the leader has answered frame.Repeated.
	Repetition *frame.Repetition
}

// HasStoredOmission reports whether an earlier attempt has stored the row, of timestamp, whose omission in Command has ordinal.
func (p *Part) HasStoredOmission(ordinal int, timestamp int64) bool {
	if p.Repetition == nil || timestamp < p.Repetition.ReadingsFloor {
		return false
	}
	_, isRecorded := slices.BinarySearch(p.Repetition.RecordedOmissions, ordinal)
	return !isRecorded
}

// Write is a request's commands on their way to their shards' leaders.
type Write struct {
	Parts      []Part
	IsBackfill bool
	// Deadline, unless zero, is the time at which ExpireWrites cancels the write.
	Deadline time.Duration
	// Done is called once, when every part has its outcome. The Router refers to the write until its current call returns.
	Done func()

	proposals    []proposal
	pendingCount int
	isHeld       bool
	startTick    uint64
	// scanTick is the next tick at which a proposal may be due, unless a leader changes.
	scanTick uint64
	// index locates the write in Router.writes.
	index int
}

// Reset prepares a finished write for reuse.
func (w *Write) Reset() {
	clear(w.proposals)
	*w = Write{Done: w.Done, proposals: w.proposals[:0]}
}

// SizeBytes returns the size of the commands.
func (w *Write) SizeBytes() (sizeBytes int) {
	for i := range w.Parts {
		sizeBytes += len(w.Parts[i].Command)
	}
	return sizeBytes
}

// Options configures a Router.
type Options struct {
	Node   topology.NodeID
	Outbox *frame.Outbox
	// Format is the cluster's. Nil means the newest.
	Format *topology.ClusterFormat
	// FirstRequestID must be random, so that the request IDs of different processes do not meet.
	FirstRequestID uint64
	// FindLocalReplica returns the state of this node's replica of shard, if it has one.
	FindLocalReplica func(shard topology.ShardID) (frame.Route, bool)
}

// Router tracks one node's unfinished writes and its knowledge of leaders. Its methods must not be called concurrently.
type Router struct {
	options   Options
	now       uint64
	placement map[topology.ShardID][]topology.NodeID
	nodeCount int

	routes            map[topology.ShardID]*route
	confirmationCount uint64
	queries           queryQueue
	search            contactSearch
	senders           map[topology.NodeID]sender

	// writes holds all unfinished writes, and held those that wait for Release, in order of arrival.
	writes, held []*Write
	proposals    proposalTable
	// nextDeadline is zero, or at most the earliest deadline in writes.
	nextDeadline time.Duration
	// needsScan means that time has passed or, with hasLeaderChanged, that any write may be due.
	needsScan, hasLeaderChanged bool

	finishedBytes, resendCount int64
	stalls                     atomic.Pointer[Stalls]
}

// sender describes a node's last frame.
type sender struct {
	incarnation uint64
	// silenceTick is suspectTicks after its arrival.
	silenceTick uint64
}

// NewRouter returns a Router without a placement.
func NewRouter(options Options) *Router {
	return &Router{
		options: options, routes: map[topology.ShardID]*route{}, senders: map[topology.NodeID]sender{},
		proposals: proposalTable{lastID: options.FirstRequestID}, search: contactSearch{startTick: contactTicks},
	}
}

// SetPlacement replaces the lists of each shard's nodes, which start with the preferred leader. The Router retains the map.
func (r *Router) SetPlacement(placement map[topology.ShardID][]topology.NodeID) {
	distinctNodes := map[topology.NodeID]bool{}
	for _, nodes := range placement {
		for _, node := range nodes {
			distinctNodes[node] = true
		}
	}
	r.placement = placement
	r.search.hasReplica = distinctNodes[r.options.Node]
	r.search.shards = slices.Sorted(maps.Keys(placement))
	r.nodeCount = len(distinctNodes)
}

// Tick advances the logical clock.
func (r *Router) Tick() {
	r.now++
	r.tickLeaderQueries()
	r.tickContactSearch()
	r.updateStalls()
	r.needsScan = true
}

// WriteCount returns the number of unfinished writes, held ones included.
func (r *Router) WriteCount() int { return len(r.writes) }

// FinishedBytes returns the total size of the commands that have got an outcome.
func (r *Router) FinishedBytes() int64 { return r.finishedBytes }

// ResendCount returns the number of sends that followed one with an unknown outcome.
func (r *Router) ResendCount() int64 { return r.resendCount }

// Hold accepts a write. From the next Release on, the Router keeps trying until each part has an outcome or the write is canceled.
func (r *Router) Hold(write *Write) {
	partCount := len(write.Parts)
	if partCount == 0 {
		write.Done()
		return
	}
	write.proposals = slices.Grow(write.proposals[:0], partCount)[:partCount]
	write.pendingCount = partCount
	write.isHeld = true
	write.index = len(r.writes)
	r.writes = append(r.writes, write)
	r.held = append(r.held, write)
	r.recordDeadline(write.Deadline)
	for i := range write.Parts {
		part := &write.Parts[i]
		*part = Part{Shard: part.Shard, Command: part.Command, Term: part.Term, NameChecksum: part.NameChecksum, SchemaChecksum: part.SchemaChecksum, Scope: part.Scope}
		write.proposals[i] = proposal{write: write, part: part, route: r.findRoute(part.Shard)}
		r.proposals.add(&write.proposals[i])
	}
}

// Release sends the parts of the held writes.
func (r *Router) Release() {
	for _, write := range r.held {
		r.releaseWrite(write)
	}
	clear(r.held)
	r.held = r.held[:0]
}

// Send is Hold and Release for one write with at least one part. The others stay held.
func (r *Router) Send(write *Write) {
	r.Hold(write)
	r.held = slices.Delete(r.held, len(r.held)-1, len(r.held))
	r.releaseWrite(write)
}

func (r *Router) releaseWrite(write *Write) {
	write.isHeld = false
	write.startTick = r.now
	r.dispatchWrite(write)
}

func (r *Router) recordDeadline(deadline time.Duration) {
	if deadline != 0 && (r.nextDeadline == 0 || deadline < r.nextDeadline) {
		r.nextDeadline = deadline
	}
}

// NextDeadline returns when ExpireWrites must be called, or zero.
func (r *Router) NextDeadline() time.Duration { return r.nextDeadline }

// ExpireWrites cancels the writes whose deadline has passed.
func (r *Router) ExpireWrites(now time.Duration) {
	if r.nextDeadline == 0 || now < r.nextDeadline {
		return
	}
	r.nextDeadline = 0
	r.visitWrites(func(write *Write) {
		if write.Deadline != 0 && now >= write.Deadline {
			r.Cancel(write)
		} else {
			r.recordDeadline(write.Deadline)
		}
	})
}

// CancelAll cancels every write.
func (r *Router) CancelAll() { r.visitWrites(r.Cancel) }

// visitWrites lets visit finish the write that it is given.
func (r *Router) visitWrites(visit func(*Write)) {
	// Descending, because a finished write is replaced by the last one.
	for i := len(r.writes) - 1; i >= 0; i-- {
		visit(r.writes[i])
	}
}

// NeedsScan reports whether Scan may have anything to do.
func (r *Router) NeedsScan() bool { return r.needsScan }

// Scan sends the parts that a tick or a new leader has made due.
func (r *Router) Scan() {
	hasLeaderChanged := r.hasLeaderChanged
	r.needsScan = false
	r.hasLeaderChanged = false
	r.visitWrites(func(write *Write) {
		if !write.isHeld && (hasLeaderChanged || r.now >= write.scanTick) {
			r.dispatchWrite(write)
		}
	})
}

func (r *Router) removeWrite(write *Write) {
	last := len(r.writes) - 1
	r.writes[write.index] = r.writes[last]
	r.writes[write.index].index = write.index
	r.writes[last] = nil
	r.writes = r.writes[:last]
	if write.isHeld {
		r.held = slices.DeleteFunc(r.held, func(other *Write) bool { return other == write })
	}
}
