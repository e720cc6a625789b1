// Package replica runs all replicas of one node: it binds each consensus replica
// to its store, shares one write-ahead log and one frame per peer among them, and
// appends the commands that are proposed to its leaders. Package routing sends writes to
// leaders, package frame assembles frames, and package batching decides when they leave.
//
// Host is the deterministic part. It is single-threaded, counts time in ticks and
// does blocking work through an Environment, so a simulation can run it under a
// seed. Package engine drives a Host with real goroutines, sockets and time.
//
// Host only dispatches inputs. Each job has its own type, which sees the groupSet and the jobs that it names as fields.
package replica

import (
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/batching"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/routing"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// TickInterval is the real time between calls of Host.Tick.
const TickInterval = 25 * time.Millisecond

const (
	ticksPerSecond = uint64(time.Second / TickInterval)
	// HeartbeatTicks is the interval between a leader's heartbeats.
	HeartbeatTicks = 4
	// ElectionTicks is the minimum election timeout.
	ElectionTicks = 24
	// IdleDelayTicks is how long after its last command a replica counts as idle.
	IdleDelayTicks = 2 * ticksPerSecond
)

// CatchUp selects how a lagging follower is brought up to date.
type CatchUp uint8

const (
	// CatchUpAuto chooses between entries and segments by cost.
	CatchUpAuto CatchUp = iota
	// CatchUpEntries sends entries for as long as they are retained. It is plain
	// Raft, kept as the baseline for measurements; it gains nothing in production
	// (journal/catch-up.md).
	CatchUpEntries
)

// Write is a request's commands on their way to their shards' leaders.
type Write = routing.Write

// Part is one shard's share of a write.
type Part = routing.Part

// Outcome is the result of a Part.
type Outcome = frame.Outcome

// The final outcomes of a Part. Package frame describes them.
const (
	Unknown     = frame.Unknown
	Committed   = frame.Committed
	Rejected    = frame.Rejected
	Conflict    = frame.Conflict
	StaleEpoch  = frame.StaleEpoch
	SeriesLimit = frame.SeriesLimit
	Invalid     = frame.Invalid
	Expired     = frame.Expired
	Dropped     = frame.Dropped
	Omitted     = frame.Omitted
	Absent      = frame.Absent
	Described   = frame.Described
	Forbidden   = frame.Forbidden
)

// ReadResult is one shard's snapshot, which the caller releases, or an error.
type ReadResult struct {
	Snapshot *store.Snapshot
	// Index is the last entry that Snapshot reflects.
	Index topology.LogIndex
	// Term is the replica's when it took Snapshot.
	Term topology.Term
	// VoterLineages is set only for the metadata group.
	VoterLineages []consensus.Lineage
	Err           error
}

// Change is one step of a membership change.
type Change = consensus.Change

// Membership change steps.
const (
	AddLearner = consensus.AddLearner
	Promote    = consensus.Promote
	Remove     = consensus.Remove
)

// Errors of reads and administrative calls.
var (
	ErrNotLeader     = consensus.ErrNotLeader
	ErrChangePending = consensus.ErrChangePending
	ErrLearnerBehind = consensus.ErrLearnerBehind
	ErrNoReplica     = errors.New("this node has no replica of the shard")
	ErrRecovering    = errors.New("the replica is recovering")
	ErrReplicaExists = errors.New("this node already has a replica of the shard")
	ErrStopped       = errors.New("the node is shutting down")
)

// Status is the state of one local replica.
type Status struct {
	Shard    topology.ShardID
	ID       topology.ReplicaID
	IsLeader bool
	Leader   topology.ReplicaID
	Term     topology.Term
	// DurableIndex is the last index that segments cover.
	CommitIndex, AppliedIndex, LastIndex, DurableIndex topology.LogIndex
	LastTerm                                           topology.Term
	// AppliedBytes is the size of the commands applied since the node started.
	AppliedBytes int64
	// DownloadedBytes is what the running download of a segment has received.
	DownloadedBytes int64
	IsRecovering    bool
	// AwaitedPeers must report before a recovering replica can rejoin.
	AwaitedPeers []topology.ReplicaID
	// IsMajorityLost means that most voters have lost data, so the recovery waits for the operator.
	IsMajorityLost bool
	// IsPolling means that the recovery lacks reports or the placement.
	IsPolling bool
	// HasLostData means that there is evidence against a recovering replica's disk.
	HasLostData bool
	// VouchRefusal is the reason for which Vouch would fail, or nil.
	VouchRefusal error
	// HasDiverged means that the replica has stopped, because its log contradicts its leader's.
	HasDiverged bool
	// IsDamaged means that a segment awaits repair from a peer.
	IsDamaged bool
	// LacksDownloadSpace means that a download has failed for lack of disk space, and that none has succeeded since.
	LacksDownloadSpace bool
	// IsNearSeriesLimit means that new series were refused lately, or that under a tenth of their memory is left.
	IsNearSeriesLimit bool
	// IsAtDiskReserve is set on a leader that refuses batches, to keep disk space for deletions and retention.
	IsAtDiskReserve bool
	// Membership is the latest one; it is committed if its index is at most CommitIndex.
	Membership consensus.Membership
	// IsMembershipSettled is set on a leader once a replica that Membership excludes may be dropped.
	IsMembershipSettled bool
	// Followers is set on a leader.
	Followers []consensus.FollowerStatus
	Store     store.Stats
}

// Counters are a Host's totals since it was opened.
type Counters struct {
	Batches      batching.Counts
	FramesByKind frame.Counts

	ReceivedEntryBytes, ReceivedSegmentBytes         int64
	SentFrames, Syncs, FailedSyncs                   int64
	Proposals, Duplicates, DiskLookups, Resends      int64
	Flushes, Merges, Installs, Repairs, LeaderStarts int64
	// Depositions counts the leaders that a local follower has stopped following because they were slow.
	Depositions            int64
	Listings, RollupCopies int64
}
