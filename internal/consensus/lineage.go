package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// maxPeerLineages is the record count above which those of former members are dropped.
const maxPeerLineages = 8

// Lineage is the number under which a replica last polled its group. Each
// recovery raises it by a random amount, and a peer's record of it never
// decreases, so a disk that holds a lower one than a peer recorded is an old copy.
type Lineage struct {
	Replica topology.ReplicaID
	Nonce   uint64
}

// checkLineage reports whether the sender's lineage is at least the recorded one, and then records it.
func (r *Replica) checkLineage(m *Message) bool {
	peers := r.hard.PeerLineages
	i := slices.IndexFunc(peers, func(peer Lineage) bool { return peer.Replica == m.From })
	switch {
	case i < 0:
		if len(peers) >= maxPeerLineages {
			membership := r.reportedMembership()
			peers = slices.DeleteFunc(peers, func(peer Lineage) bool {
				return !membership.Contains(peer.Replica) && !r.Membership().Contains(peer.Replica)
			})
		}
		peers = append(peers, Lineage{Replica: m.From, Nonce: m.Lineage})
		r.hard.PeerLineages, r.hardChanged = peers, true
	case m.Lineage > peers[i].Nonce:
		peers[i].Nonce, r.hardChanged = m.Lineage, true
	case m.Lineage < peers[i].Nonce:
		r.send(Message{Kind: MessageDistrust, To: m.From, Nonce: m.Lineage, Epoch: peers[i].Nonce})
		return false
	}
	return true
}

func (r *Replica) handleDistrust(m *Message) {
	if m.Nonce == r.hard.Lineage {
		r.hard.Lineage = max(r.hard.Lineage, m.Epoch)
		r.startRecovery()
		if r.recovery != nil { // A group's only member awaits no report, so its recovery has already ended.
			r.sendPoll(m.From)
		}
	}
}
