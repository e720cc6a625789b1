package consensus

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// maxPeerLineages is the record count above which those of former members are dropped.
	maxPeerLineages = 8
	// minLineageIncrease keeps a recovery's lineage above that of a stale copy which adds 1 at each start.
	minLineageIncrease = 1 << 16
)

// Lineage is the number under which a replica last polled its group. Each
// recovery raises it by a random amount, and a peer's record of it never
// decreases, so a disk that holds a lower one than a peer recorded is an old copy.
type Lineage struct {
	Replica topology.ReplicaID
	Number  uint64
}

func appendLineages(dst []byte, lineages []Lineage) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(lineages)))
	for _, lineage := range lineages {
		dst = wire.AppendUvarints(dst, uint64(lineage.Replica), lineage.Number)
	}
	return dst
}

func decodeLineages(decoder *wire.Decoder) []Lineage {
	var lineages []Lineage
	for range decoder.Count() {
		lineages = append(lineages, Lineage{Replica: topology.ReplicaID(decoder.Uvarint()), Number: decoder.Uvarint()})
	}
	return lineages
}

func (r *Replica) raiseLineage() {
	r.hard.Lineage += minLineageIncrease + uint64(r.config.Random.Uint32())
	r.hardChanged = true
}

// checkLineage records the sender's lineage, and reports whether it is at least the one that was recorded before.
func (r *Replica) checkLineage(m *Message) bool {
	recorded := r.recordLineage(Lineage{m.From, m.Lineage})
	if m.Lineage < recorded {
		r.send(Message{Kind: MessageDistrust, To: m.From, Nonce: m.Lineage, Epoch: recorded})
		return false
	}
	return true
}

// findPeerLineage returns the record of a peer, or 0.
func (r *Replica) findPeerLineage(id topology.ReplicaID) uint64 {
	for _, peer := range r.hard.PeerLineages {
		if peer.Replica == id {
			return peer.Number
		}
	}
	return 0
}

// recordLineage raises the record of a peer to lineage, and returns the record.
func (r *Replica) recordLineage(lineage Lineage) uint64 {
	peers := r.hard.PeerLineages
	i := slices.IndexFunc(peers, func(peer Lineage) bool { return peer.Replica == lineage.Replica })
	switch {
	case i < 0:
		if len(peers) >= maxPeerLineages {
			membership := r.reportedMembership()
			peers = slices.DeleteFunc(peers, func(peer Lineage) bool {
				return !membership.Contains(peer.Replica) && !r.Membership().Contains(peer.Replica)
			})
		}
		peers = append(peers, lineage)
		r.hard.PeerLineages = peers
	case lineage.Number > peers[i].Number:
		peers[i].Number = lineage.Number
	default:
		return peers[i].Number
	}
	r.hardChanged = true
	r.voidShutdownToken(lineage)
	return lineage.Number
}

// listMemberLineages returns this replica's knowledge of the lineages of membership's members.
func (r *Replica) listMemberLineages(membership Membership) []Lineage {
	lineages := append(slices.Clone(r.hard.PeerLineages), Lineage{r.id, r.hard.Lineage})
	return slices.DeleteFunc(lineages, func(lineage Lineage) bool { return !membership.Contains(lineage.Replica) })
}

// VoterLineages returns the lineage of each voter as far as this replica knows it, or 0.
func (r *Replica) VoterLineages() (lineages []Lineage) {
	for _, id := range r.Membership().Voters {
		number := r.findPeerLineage(id)
		if id == r.id {
			number = r.hard.Lineage
		}
		lineages = append(lineages, Lineage{id, number})
	}
	return lineages
}

// recordMemberLineages learns from the latest membership. A replica that joins after a peer's poll has no other record of it.
func (r *Replica) recordMemberLineages() {
	for _, lineage := range r.Membership().Lineages {
		if lineage.Replica != r.id {
			r.recordLineage(lineage)
		}
	}
}

func (r *Replica) handleDistrust(m *Message) {
	if m.Nonce != r.hard.Lineage {
		return
	}
	// A late poll or a former member may bring up a lineage that an interrupted rebuild drew. That is no evidence against a disk.
	loss := LossUnproven
	if r.confirmation != nil || r.awaitsOnlyShutdownTokenHolder() || r.recovery != nil && r.Membership().Contains(m.From) {
		loss = LossSuperseded
	}
	r.hard.Lineage = max(r.hard.Lineage, m.Epoch)
	r.startRecovery(loss)
	if r.recovery != nil { // A group's only member awaits no report, so its recovery may have ended.
		r.sendPoll(m.From)
	}
}

// confirmation is the check of a replica that started with a valid witness. That witness may be stale, which only a peer can tell.
type confirmation struct {
	nonce    uint64
	nextPoll uint64
}

// IsConfirmed reports whether the replica is not recovering, and a peer has accepted its lineage since it started.
func (r *Replica) IsConfirmed() bool {
	return r.recovery == nil && r.confirmation == nil && !r.hasDiverged
}

func (r *Replica) tickConfirmation() {
	if r.now < r.confirmation.nextPoll {
		return
	}
	r.confirmation.nextPoll = r.now + 2*r.config.HeartbeatTicks
	peers := r.Membership().Members()
	if len(peers) == 1 && peers[0] == r.id {
		r.confirmation = nil
		return
	}
	if r.leader != 0 && !slices.Contains(peers, r.leader) {
		peers = append(peers, r.leader)
	}
	for _, id := range peers {
		if id.Node() != r.id.Node() {
			r.send(Message{Kind: MessagePoll, Flag: true, To: id, Nonce: r.confirmation.nonce})
		}
	}
}

// handleConfirmation takes a report from a peer that has not lost its records.
func (r *Replica) handleConfirmation(m *Message) {
	if m.Nonce == r.confirmation.nonce && m.Term > 0 && m.Epoch&reportHasLostData == 0 {
		r.confirmation = nil
	}
}
