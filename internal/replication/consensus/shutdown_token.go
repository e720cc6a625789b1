package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ShutdownToken lets a replica that stopped cleanly prove to one peer, once, that its disk is current. The owner syncs the value
// and the holder's name as its last write, and promises nothing more until the holder has durably voided the token.
// So a disk that has the value of a token which is not void has everything that its replica ever promised.
type ShutdownToken struct {
	// Replica is the holder in the owner's state, and the owner in the holder's.
	Replica topology.ReplicaID
	Value   uint64
}

// claim is a voided token, which only the process that has lineage may redeem.
type claim struct {
	ShutdownToken
	lineage uint64
}

const (
	// holderTimeoutElections is how long a holder may be silent before it answers the poll, and again before it confirms the token.
	holderTimeoutElections = 2
	// maxShutdownElections bounds the wait for a holder that is slow, but sends other messages. The caller may give up sooner.
	maxShutdownElections = 16
)

// shutdown is the state of a replica whose process is about to end.
type shutdown struct {
	nonce uint64
	// A member that is silent at silenceDeadline counts as down. holderDeadline ends the present wait for a holder.
	silenceDeadline, holderDeadline uint64
	startTick                       uint64
	// responders are the peers that have answered the poll with nonce, and trustedResponders those of them that are not recovering.
	responders, trustedResponders []topology.ReplicaID
	// isFrozen means that the replica must not promise anything more, because its token is written or it is a learner that can leave none.
	isFrozen, isDone bool
}

// BeginShutdown polls the other members. If one stays silent and a majority answers, the replica stops working and
// leaves a token with one that has answered. IsShutdownDone reports the end, which takes at most twice holderTimeoutElections unless a holder is slow.
func (r *Replica) BeginShutdown() {
	if r.shutdown != nil {
		return
	}
	r.shutdown = &shutdown{nonce: r.config.Random.Uint64(), silenceDeadline: r.now + r.config.ElectionTicks/2, holderDeadline: r.computeHolderDeadline(), startTick: r.now}
	r.shutdown.isDone = !r.needsShutdownToken()
	// The node's other replicas can delay its exit. A learner that caught up meanwhile would be promoted, and stop as a voter without a token.
	if !r.canLeaveShutdownToken() && !r.Membership().IsVoter(r.id) {
		r.freeze()
	}
	r.tickShutdown()
}

// freeze ends the replica's part in the protocol. Without a leader, it does not acknowledge a segment install that is still running.
func (r *Replica) freeze() {
	r.shutdown.isFrozen = true
	r.becomeFollower(r.hard.Term, 0)
	r.unansweredPolls = nil
}

func (r *Replica) computeHolderDeadline() uint64 {
	return r.now + holderTimeoutElections*r.config.ElectionTicks
}

// postponeShutdown restarts the wait for an answer that m's sender owes. A peer that is stopping too sends only the excluded kinds.
func (r *Replica) postponeShutdown(m *Message) {
	state := r.shutdown
	if m.Kind == MessagePoll || m.Kind == MessageReport || m.Kind == MessageShutdownToken || r.now >= state.startTick+maxShutdownElections*r.config.ElectionTicks {
		return
	}
	if state.isFrozen && m.From == r.hard.OwnShutdownToken.Replica || !state.isFrozen && slices.Contains(r.listSilentMembers(), m.From) {
		state.holderDeadline = r.computeHolderDeadline()
	}
}

// IsShutdownDone reports whether the steps that BeginShutdown started have ended.
func (r *Replica) IsShutdownDone() bool { return r.shutdown != nil && r.shutdown.isDone }

// needsShutdownToken reports whether the poll after a reboot would await a member that has not answered.
func (r *Replica) needsShutdownToken() bool {
	return r.canLeaveShutdownToken() && len(r.listSilentMembers()) > 0
}

func (r *Replica) canLeaveShutdownToken() bool {
	return r.recovery == nil && r.Membership().Contains(r.id)
}

func (r *Replica) listSilentMembers() []topology.ReplicaID {
	return slices.DeleteFunc(r.Membership().Members(), func(id topology.ReplicaID) bool {
		return id == r.id || slices.Contains(r.shutdown.responders, id)
	})
}

// chooseShutdownTokenHolder returns a voter with which the token could be redeemed now, or zero.
func (r *Replica) chooseShutdownTokenHolder() topology.ReplicaID {
	trusted := r.shutdown.trustedResponders
	if !r.needsShutdownToken() || !r.Membership().hasMajority(append(slices.Clip(trusted), r.id)) {
		return 0
	}
	for _, id := range trusted {
		if r.Membership().IsVoter(id) && r.committedMembership().IsVoter(id) {
			return id
		}
	}
	return 0
}

func (r *Replica) isFrozen() bool { return r.hasDiverged || r.shutdown != nil && r.shutdown.isFrozen }

func (r *Replica) tickShutdown() {
	state := r.shutdown
	switch {
	case state.isDone:
	case r.now < state.holderDeadline && state.isFrozen:
		r.sendShutdownToken()
	case r.now < state.silenceDeadline, r.now < state.holderDeadline && r.chooseShutdownTokenHolder() == 0:
		for _, id := range r.listSilentMembers() {
			r.send(Message{Kind: MessagePoll, Flag: true, To: id, Nonce: state.nonce})
		}
	case state.isFrozen || r.chooseShutdownTokenHolder() == 0:
		state.isDone = true
	default:
		r.freeze()
		state.holderDeadline = r.computeHolderDeadline()
		r.hard.OwnShutdownToken = ShutdownToken{r.chooseShutdownTokenHolder(), r.config.Random.Uint64() | 1}
		r.hardChanged = true
		r.sendShutdownToken()
	}
}

func (r *Replica) handleShutdownReport(m *Message) {
	state := r.shutdown
	if m.Nonce != state.nonce || slices.Contains(state.responders, m.From) {
		return
	}
	state.responders = append(state.responders, m.From)
	if !m.Flag {
		state.trustedResponders = append(state.trustedResponders, m.From)
	}
	state.isDone = state.isDone || !r.needsShutdownToken()
}

// sendShutdownToken names the holder's lineage, because a holder that has recovered since may have forgotten that it voided the token.
func (r *Replica) sendShutdownToken() {
	token := r.hard.OwnShutdownToken
	holderLineage := r.recordLineage(Lineage{Replica: token.Replica})
	r.sendAfterSync(Message{Kind: MessageShutdownToken, To: token.Replica, Nonce: token.Value, Epoch: holderLineage})
}

// handleShutdownToken stores a token. Each start of its owner raises the owner's lineage, so a late copy of the message is refused.
func (r *Replica) handleShutdownToken(m *Message) {
	if m.Flag {
		if r.shutdown != nil && r.hard.OwnShutdownToken == (ShutdownToken{m.From, m.Nonce}) {
			r.shutdown.isDone = true
		}
		return
	}
	if r.isFrozen() || r.recovery != nil || m.Epoch != r.hard.Lineage {
		return
	}
	isAccepted := r.checkLineage(m)
	if !isAccepted {
		return
	}
	r.hard.PeerShutdownTokens = append(r.listShutdownTokensOfOthers(m.From), ShutdownToken{m.From, m.Nonce})
	r.hardChanged = true
	r.sendAfterSync(Message{Kind: MessageShutdownToken, Flag: true, To: m.From, Nonce: m.Nonce})
}

func (r *Replica) listShutdownTokensOfOthers(owner topology.ReplicaID) []ShutdownToken {
	return slices.DeleteFunc(slices.Clone(r.hard.PeerShutdownTokens), func(token ShutdownToken) bool { return token.Replica == owner })
}

// voidShutdownToken runs when the owner's recorded lineage rises. The claim is not durable: without it the owner awaits every member.
func (r *Replica) voidShutdownToken(owner Lineage) {
	r.claims = slices.DeleteFunc(r.claims, func(other claim) bool { return other.Replica == owner.Replica })
	for _, token := range r.hard.PeerShutdownTokens {
		if token.Replica == owner.Replica {
			r.claims = append(r.claims, claim{token, owner.Number})
			r.hard.PeerShutdownTokens = r.listShutdownTokensOfOthers(owner.Replica)
		}
	}
}

// canRedeem reports whether poll presents the token that its sender's present lineage has voided.
func (r *Replica) canRedeem(poll *Message) bool {
	return r.recovery == nil && slices.Contains(r.claims, claim{ShutdownToken{poll.From, poll.Epoch}, poll.Lineage})
}

// ShutdownTokenHolder returns the peer whose report this replica needs before anything else, or zero.
func (r *Replica) ShutdownTokenHolder() topology.ReplicaID {
	if r.recovery == nil {
		return 0
	}
	return r.hard.OwnShutdownToken.Replica
}

// awaitShutdownTokenHolder starts a replica that has a valid witness and has left a token. Its disk stays
// trusted, but an old copy of it could redeem the token, so the holder must void that first.
func (r *Replica) awaitShutdownTokenHolder() {
	r.hard.Lineage++
	r.recovery = &recovery{phase: phasePoll, nonce: r.config.Random.Uint64()}
	r.pollAwaited()
}

// awaitsOnlyShutdownTokenHolder reports whether awaitShutdownTokenHolder started the present recovery.
func (r *Replica) awaitsOnlyShutdownTokenHolder() bool {
	return r.recovery != nil && !r.hard.Recovering
}

// handleHolderReport takes a report that follows the holder's sync of the voided token.
func (r *Replica) handleHolderReport(m *Message) {
	switch {
	case m.Epoch&reportRedeemsShutdownToken != 0 && r.hard.DataLoss == LossUnproven:
		r.recovery.confirmingPeer = m.From
		r.forgetOwnShutdownToken()
	case m.Epoch&reportIsProvisional != 0 && !m.Flag && r.hard.Recovering:
		// The holder awaits its own holder, and may redeem the token afterwards.
	default:
		r.forgetOwnShutdownToken()
	}
}

// showsHolderRemoved reports whether a report's committed membership follows this replica's and lacks the holder.
func (r *Replica) showsHolderRemoved(m *Message) bool {
	committed := m.Memberships[0]
	return r.ShutdownTokenHolder() != 0 && r.committedMembership().Position.IsOlderThan(committed.Position) && !committed.Contains(r.ShutdownTokenHolder())
}

// forgetOwnShutdownToken runs once no copy of this disk can redeem the token.
func (r *Replica) forgetOwnShutdownToken() {
	r.hard.OwnShutdownToken = ShutdownToken{}
	r.hardChanged = true
	if r.awaitsOnlyShutdownTokenHolder() {
		r.endRecovery()
	}
}

// isShutdownTokenRedeemed reports whether the holder has redeemed the token, and has been a voter ever since it took it. Another copy of this replica
// can have recovered without voiding the token only after the holder's removal. That would have committed without this replica, so on one of the reporters.
func (r *Replica) isShutdownTokenRedeemed() bool {
	trusted := []topology.ReplicaID{r.id}
	for _, report := range r.recovery.reports {
		if !report.isRecovering {
			trusted = append(trusted, report.from)
		}
	}
	return !slices.ContainsFunc(r.listReportedMemberships(), func(membership Membership) bool {
		return !membership.IsVoter(r.recovery.confirmingPeer) || !membership.hasMajority(trusted)
	})
}
