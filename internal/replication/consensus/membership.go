package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Membership lists a group's replicas. Its slices are immutable.
type Membership struct {
	// Position is the entry that holds this membership; zero for the founding one.
	Position         Position
	Voters, Learners []topology.ReplicaID
	// In a joint membership, the voter Incoming replaces the voter Outgoing; see HasQuorum. Otherwise both are zero.
	Outgoing, Incoming topology.ReplicaID
	// Lineages are those of the members, as the leader that appended the entry knew them.
	Lineages []Lineage
}

// IsVoter reports whether id counts toward a majority.
func (m Membership) IsVoter(id topology.ReplicaID) bool { return slices.Contains(m.Voters, id) }

// Contains reports whether id is a voter or a learner.
func (m Membership) Contains(id topology.ReplicaID) bool {
	return m.IsVoter(id) || slices.Contains(m.Learners, id)
}

// Members returns the voters followed by the learners.
func (m Membership) Members() []topology.ReplicaID { return slices.Concat(m.Voters, m.Learners) }

// FindOnNode returns the member that node hosts, or zero.
func (m Membership) FindOnNode(node topology.NodeID) topology.ReplicaID {
	return findOnNode(m.Members(), node)
}

func findOnNode(ids []topology.ReplicaID, node topology.NodeID) topology.ReplicaID {
	for _, id := range ids {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// jointMarker is no replica's ID. In the encoded learners of a joint membership, it precedes Outgoing and Incoming.
const jointMarker topology.ReplicaID = 0

// Append appends the encoding of m, without its lineages, to dst.
func (m Membership) Append(dst []byte) []byte {
	dst = wire.AppendUvarints(dst, uint64(m.Position.Index), uint64(m.Position.Term))
	learners := m.Learners
	if m.Incoming != 0 {
		learners = append(slices.Clip(learners), jointMarker, m.Outgoing, m.Incoming)
	}
	for _, ids := range [][]topology.ReplicaID{m.Voters, learners} {
		dst = binary.AppendUvarint(dst, uint64(len(ids)))
		for _, id := range ids {
			dst = binary.AppendUvarint(dst, uint64(id))
		}
	}
	return dst
}

// DecodeMembership reads a value written by Membership.Append.
func DecodeMembership(decoder *wire.Decoder) Membership {
	m := Membership{Position: decodePosition(decoder)}
	for _, ids := range []*[]topology.ReplicaID{&m.Voters, &m.Learners} {
		for range decoder.Count() {
			*ids = append(*ids, topology.ReplicaID(decoder.Uvarint()))
		}
	}
	if index := slices.Index(m.Learners, jointMarker); index >= 0 {
		pair := m.Learners[index+1:]
		if len(pair) != 2 || pair[0] == pair[1] || slices.Contains(pair, 0) || !m.IsVoter(pair[0]) || !m.IsVoter(pair[1]) {
			decoder.Fail()
			return Membership{}
		}
		m.Learners, m.Outgoing, m.Incoming = m.Learners[:index:index], pair[0], pair[1]
	}
	return m
}

// Marshal returns the encoding that log entries and segments hold.
func (m Membership) Marshal() []byte {
	if len(m.Lineages) == 0 {
		return m.Append(nil)
	}
	return appendLineages(m.Append(nil), m.Lineages)
}

// UnmarshalMembership reads a value written by Membership.Marshal. Malformed data gives a membership without voters.
func UnmarshalMembership(data []byte) Membership {
	decoder := wire.NewDecoder(data)
	m := DecodeMembership(&decoder)
	if decoder.Len() > 0 {
		m.Lineages = decodeLineages(&decoder)
	}
	if decoder.Err() != nil {
		return Membership{}
	}
	return m
}

func isValidMembership(data []byte) bool { return len(UnmarshalMembership(data).Voters) > 0 }

// ChangeKind is one step of a membership change.
type ChangeKind uint8

// Membership change steps. Each changes the voters by at most one.
const (
	AddLearner ChangeKind = iota
	Promote
	Remove
)

// Change is one membership change.
type Change struct {
	Kind    ChangeKind
	Replica topology.ReplicaID
	// Replaced is the voter that a move removes after this promotion, or zero.
	Replaced topology.ReplicaID
}

// ProposeChange appends a membership entry and returns its index. If the
// committed membership already reflects change, it returns that entry's index.
// If change must follow the end of a joint membership, it appends that end and returns ErrChangePending.
func (r *Replica) ProposeChange(change Change) (topology.LogIndex, error) {
	if !r.IsReady() {
		return 0, ErrNotLeader
	}
	current := r.Membership()
	id := change.Replica
	if current.Position.Index > r.commit {
		return 0, ErrChangePending
	}
	without := func(ids []topology.ReplicaID) []topology.ReplicaID {
		return slices.DeleteFunc(slices.Clone(ids), func(other topology.ReplicaID) bool { return other == id })
	}
	next := Membership{Voters: without(current.Voters), Learners: without(current.Learners)}
	changesVoters := change.Kind == Promote || current.IsVoter(id)
	switch {
	case change.Kind == AddLearner && current.Contains(id),
		change.Kind == Promote && current.IsVoter(id),
		change.Kind == Remove && !current.Contains(id):
		return current.Position.Index, nil
	case change.Kind == AddLearner:
		if other := current.FindOnNode(id.Node()); other != 0 {
			return 0, fmt.Errorf("cannot add replica %v: its node already hosts member %v", id, other)
		}
		next.Learners = append(next.Learners, id)
	case change.Kind == Promote:
		if !current.Contains(id) {
			return 0, fmt.Errorf("cannot promote replica %v: it is not a learner", id)
		}
		// A recovery may rely on this voter's report to learn of the others.
		if !r.IsFollowerCurrent(id) || r.findFollower(id).match < current.Position.Index {
			return 0, ErrLearnerBehind
		}
		next.Voters = append(next.Voters, id)
		// With an even number of voters before the promotion, a joint membership would tolerate fewer failures than a plain one.
		if current.IsVoter(change.Replaced) && len(current.Voters)%2 == 1 && r.config.Format.Allows(topology.Format7) {
			next.Outgoing, next.Incoming = change.Replaced, id
		}
	case id == r.id:
		return 0, fmt.Errorf("cannot remove replica %v: it is the leader", id)
	case current.IsVoter(id) && !r.hasActiveMajority(next, 0):
		return 0, fmt.Errorf("cannot remove replica %v: no majority of the remaining voters %v responds", id, next.Voters)
	case current.IsVoter(id) && id != current.Incoming && !r.isMembershipReplicated(next.Voters):
		return 0, ErrVoterBehind
	}
	switch {
	case !changesVoters:
		next.Outgoing, next.Incoming = current.Outgoing, current.Incoming
	case current.Incoming != 0 && id != current.Outgoing && id != current.Incoming:
		return 0, r.leaveJointMembership()
	}
	return r.appendMembership(next), nil
}

// leaveJointMembership appends a plain membership of the same voters, and returns the reason why the requested change must wait.
// After a change of any voter but Outgoing or Incoming, two quorums could be disjoint: {A, B} of the
// joint membership in which D replaces C of {A, B, C}, and {C, D} of {B, C, D}.
func (r *Replica) leaveJointMembership() error {
	plain := Membership{Voters: r.Membership().Voters, Learners: r.Membership().Learners}
	if !r.hasActiveMajority(plain, 0) {
		return fmt.Errorf("cannot leave the joint membership: no majority of the voters %v responds", plain.Voters)
	}
	r.appendMembership(plain)
	return ErrChangePending
}

// isMembershipReplicated reports whether more than a majority of voters, or all of them, have synced the latest membership.
// A removed replica is never rebuilt. If it and a minority of voters return on old disks, another voter must know better.
// The removal of Incoming needs no such confirmation: it is a voter of no earlier membership, and all other voters stay.
func (r *Replica) isMembershipReplicated(voters []topology.ReplicaID) bool {
	count := 1
	for _, follower := range r.leadership.followers {
		if slices.Contains(voters, follower.id) && !follower.isRecovering && follower.match >= r.Membership().Position.Index {
			count++
		}
	}
	return count >= CountRemovalConfirmations(len(voters))
}

// CountRemovalConfirmations returns how many of the voters that remain after a removal must have synced the present membership.
func CountRemovalConfirmations(remainingCount int) int {
	return min(remainingCount, remainingCount/2+2)
}

// IsMembershipSettled reports whether this replica leads and a majority has persisted that the
// latest membership is committed. Only then may a replica that it excludes be deleted.
func (r *Replica) IsMembershipSettled() bool {
	return r.role == Leader && r.applied >= max(r.Membership().Position.Index, r.leadership.firstIndex, r.leadership.barrierIndex)
}

func (r *Replica) appendMembership(next Membership) topology.LogIndex {
	next.Position = Position{Index: r.log.lastIndex() + 1, Term: r.hard.Term}
	next.Lineages = r.listMemberLineages(next)
	r.log.append(Entry{Term: r.hard.Term, Kind: EntryMembership, Data: next.Marshal()})
	if r.role == Leader {
		r.updateFollowers()
	}
	return next.Position.Index
}

// ForceRecovery makes this replica the only voter of a new shard epoch, which starts in minimumTerm
// or later. Entries that only other replicas hold are lost, including acknowledged ones.
// Until it has committed, a restart or a timeout cancels the recovery.
func (r *Replica) ForceRecovery(minimumTerm topology.Term) {
	r.becomeFollower(max(minimumTerm, NewEpochTerm(EpochOf(r.hard.Term)+1, 0)), 0)
	r.appendMembership(Membership{Voters: []topology.ReplicaID{r.id}})
	r.hasDiverged = false
	if r.isPrePolling() {
		r.raiseLineage()
	}
	if r.shutdown != nil {
		r.shutdown = &shutdown{isDone: true}
	}
	r.endRecovery()
	r.unansweredPolls = nil
	r.forcedRecoveryDeadline = r.now + forcedRecoveryElections*r.config.ElectionTicks
	r.campaign(false)
}
