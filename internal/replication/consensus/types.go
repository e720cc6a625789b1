// Package consensus implements one replica of a compaction-aware replicated log.
//
// A Replica is a deterministic state machine. Its inputs are messages, ticks and
// a seeded random source; its outputs are messages (TakeMessages), data to
// persist (TakeWrite) and committed entries (NextCommitted). It performs no I/O,
// reads no clock and does not interpret commands. It is not safe for concurrent
// use. docs/consensus.md gives the protocol and its safety argument.
package consensus

import (
	"errors"
	"math/rand/v2"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Position identifies a logical entry. The zero value precedes every entry.
type Position struct {
	Index topology.LogIndex
	Term  topology.Term
}

// IsOlderThan compares two log ends as elections do: by term, then by index.
func (p Position) IsOlderThan(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// epochShift is the number of term bits below the shard epoch.
const epochShift = 40

// EpochOf returns the shard epoch of a term. Only a forced recovery changes it.
func EpochOf(term topology.Term) uint32 { return uint32(term >> epochShift) }

// MaxEpoch is the greatest shard epoch that a write can state.
const MaxEpoch = 1<<16 - 1

// NewEpochTerm returns a term in which a forced recovery can start epoch. Different values of offset
// keep the entries of two recoveries apart that reach the same epoch without knowing of each other.
func NewEpochTerm(epoch uint32, offset uint64) topology.Term {
	return topology.Term(epoch)<<epochShift | topology.Term(offset%(1<<(epochShift-1)))
}

// maxElectionGap is below the difference of the offsets of any two forced recoveries.
const maxElectionGap = 64

// AreOfOneHistory reports whether no forced recovery lies between two terms, so that an index which is committed
// in one is committed in the other. It is also false for terms that are many elections apart.
func AreOfOneHistory(a, b topology.Term) bool {
	return EpochOf(a) == EpochOf(b) && max(a, b)-min(a, b) < maxElectionGap
}

// EntryKind says how an entry's data is interpreted.
type EntryKind uint8

// Entry kinds. The values are part of the wire and WAL formats.
const (
	EntryNoop       EntryKind = iota // The first entry of a term, and the one after a membership change.
	EntryCommand                     // Data belongs to the state machine.
	EntrySeal                        // Every replica ends a segment at this index.
	EntryMembership                  // Data is an encoded Membership, effective once appended.
	EntryDigest                      // Every replica keeps a snapshot of this index for comparison.
	entryKindCount
)

// Entry is the log element that covers one index.
type Entry struct {
	Term topology.Term
	Data []byte
	Kind EntryKind
	// endOffset is the size of the log through this entry, counted from an arbitrary origin.
	endOffset int64
}

// Role is a replica's part in the current term.
type Role uint8

// Roles.
const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

func (r Role) String() string {
	return [...]string{"follower", "pre-candidate", "candidate", "leader"}[r]
}

// SegmentIndex describes the durable segments that stand for the log's committed prefix.
type SegmentIndex interface {
	// FindSegment returns the last index and size of the segment that covers index.
	FindSegment(index topology.LogIndex) (last topology.LogIndex, sizeBytes int64, ok bool)
}

// Config holds the parameters of a Replica. The caller may change them
// between calls; the replicas of one node share one Config.
type Config struct {
	// HeartbeatTicks is the interval of heartbeats. A follower campaigns after
	// ElectionTicks to 1.5 times ElectionTicks without one.
	HeartbeatTicks, ElectionTicks uint64
	// ExtraElectionTicks extends the time for which a follower keeps its leader, and a leader its followers, while all nodes are slow.
	ExtraElectionTicks uint64
	// WindowBytes limits the unacknowledged entries sent to one follower.
	WindowBytes int64
	// FindLinkRoom, if set, returns how many more bytes of entries all groups together may send to node. TakeMessages calls it.
	FindLinkRoom func(node topology.NodeID) int64
	// SegmentGapBytes is the smallest gap for which a segment is considered
	// while the entries are still available. Zero means never.
	SegmentGapBytes int64
	// IsCampaignDisabled prevents campaigns while the node's disk fails or the node shuts down.
	IsCampaignDisabled bool
	// DeclinesTransfers tells leaders that this node has been failing or slow recently.
	DeclinesTransfers bool
	// IsOnlySlow adds that its disk works, so that it is a better leader than one whose disk does not.
	IsOnlySlow bool
	// DiskLevel tells leaders how much of its disk reserve this node has left.
	DiskLevel DiskLevel
	// MeasureDiskCredit, if set, returns the credit that this node states to leaders. DiskCredits has those of its followers.
	MeasureDiskCredit func() int64
	DiskCredits       DiskCredits
	// MeasureDiskLimit, if set, returns the bytes of further batches that this node can log and flush, or UnlimitedCredit.
	MeasureDiskLimit func() int64
	// IsBatch reports whether an entry holds readings. It is called only while a node is short of disk space.
	IsBatch func(*Entry) bool
	// RestoredTerm is the term of the entries that a backup has supplied, or zero. No election takes place in it.
	RestoredTerm topology.Term
	// IsRestoringProcess means that this process has run since before the creation of a restored cluster.
	IsRestoringProcess bool
	// Machine identifies the machine that the process runs on.
	Machine uint64
	// Format limits the fields that messages may have.
	Format *topology.ClusterFormat
	Random *rand.Rand
}

// DurableState is the state of a replica on its disk.
type DurableState struct {
	HardState HardState
	// Base is the last entry that segments cover, and Membership the membership at Base.
	Base       Position
	Membership Membership
	// Entries follow Base without a gap.
	Entries []Entry
	Commit  topology.LogIndex
}

// Errors of proposals and membership changes.
var (
	ErrNotLeader     = errors.New("this replica is not the leader")
	ErrChangePending = errors.New("the previous membership change has not committed")
	ErrLearnerBehind = errors.New("the learner has not caught up")
	ErrVoterBehind   = errors.New("a remaining voter has not synced the latest membership")
)
