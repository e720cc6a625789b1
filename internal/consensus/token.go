package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// Token lets a replica that stopped cleanly prove to one peer, once, that its disk is current. The owner syncs the value
// and the holder's name as its last write, and promises nothing more until the holder has durably voided the token.
// So a disk that has the value of a token which is not void has everything that its replica ever promised.
type Token struct {
	// Replica is the holder in the owner's state, and the owner in the holder's.
	Replica topology.ReplicaID
	Value   uint64
}

// claim is a voided token, which only the process that has lineage may redeem.
type claim struct {
	Token
	lineage uint64
}

// shutdown is the state of a replica whose process is about to end.
type shutdown struct {
	nonce    uint64
	deadline uint64
	// responders are the voters that have answered the poll with nonce.
	responders []topology.ReplicaID
	// isFrozen means that the token is written, so that the replica must not promise anything more.
	isFrozen, isDone bool
}

// BeginShutdown polls the other voters. If only one answers, the replica stops working and leaves a token
// with that one. IsShutdownDone reports the end, which takes at most one election timeout.
func (r *Replica) BeginShutdown() {
	if r.shutdown != nil {
		return
	}
	r.shutdown = &shutdown{nonce: r.config.Random.Uint64(), deadline: r.now + r.config.ElectionTicks/2, isDone: !r.canLeaveToken()}
	r.tickShutdown()
}

// IsShutdownDone reports whether the steps that BeginShutdown started have ended.
func (r *Replica) IsShutdownDone() bool { return r.shutdown != nil && r.shutdown.isDone }

// canLeaveToken requires three voters. Such a group cannot remove the holder before this replica has
// returned and voided the token, so every later poll of this replica reaches the holder.
func (r *Replica) canLeaveToken() bool {
	return r.recovery == nil && r.Membership().IsVoter(r.id) && len(r.Membership().Voters) == 3 && len(r.committedMembership().Voters) == 3
}

func (r *Replica) isFrozen() bool { return r.hasDiverged || r.shutdown != nil && r.shutdown.isFrozen }

func (r *Replica) tickShutdown() {
	state := r.shutdown
	switch {
	case state.isDone:
	case r.now < state.deadline && state.isFrozen:
		r.sendToken()
	case r.now < state.deadline:
		for _, id := range r.Membership().Voters {
			if id != r.id && !slices.Contains(state.responders, id) {
				r.send(Message{Kind: MessagePoll, Flag: true, To: id, Nonce: state.nonce})
			}
		}
	case state.isFrozen || len(state.responders) != 1 || !r.canLeaveToken() || !r.Membership().IsVoter(state.responders[0]):
		state.isDone = true
	default:
		state.isFrozen = true
		state.deadline = r.now + r.config.ElectionTicks/2
		r.becomeFollower(r.hard.Term, 0)
		r.unansweredPolls = nil
		r.hard.OwnToken = Token{state.responders[0], r.config.Random.Uint64() | 1}
		r.hardChanged = true
		r.sendToken()
	}
}

func (r *Replica) handleShutdownReport(m *Message) {
	state := r.shutdown
	if m.Nonce == state.nonce && r.Membership().IsVoter(m.From) && !slices.Contains(state.responders, m.From) {
		state.responders = append(state.responders, m.From)
		// A recovering peer accepts no token, and without a dead peer none is needed.
		state.isDone = state.isDone || m.Flag || len(state.responders) > 1
	}
}

// sendToken names the holder's lineage, because a holder that has recovered since may have forgotten that it voided the token.
func (r *Replica) sendToken() {
	token := r.hard.OwnToken
	holderLineage := r.recordLineage(Lineage{Replica: token.Replica})
	r.sendAfterSync(Message{Kind: MessageToken, To: token.Replica, Nonce: token.Value, Epoch: holderLineage})
}

// handleToken stores a token. Each start of its owner raises the owner's lineage, so a late copy of the message is refused.
func (r *Replica) handleToken(m *Message) {
	if m.Flag {
		if r.shutdown != nil && r.hard.OwnToken == (Token{m.From, m.Nonce}) {
			r.shutdown.isDone = true
		}
		return
	}
	if r.isFrozen() || r.recovery != nil || m.Epoch != r.hard.Lineage || !r.checkLineage(m) {
		return
	}
	r.hard.PeerTokens = append(r.listTokensOfOthers(m.From), Token{m.From, m.Nonce})
	r.hardChanged = true
	r.sendAfterSync(Message{Kind: MessageToken, Flag: true, To: m.From, Nonce: m.Nonce})
}

func (r *Replica) listTokensOfOthers(owner topology.ReplicaID) []Token {
	return slices.DeleteFunc(slices.Clone(r.hard.PeerTokens), func(token Token) bool { return token.Replica == owner })
}

// voidToken runs when the owner's recorded lineage rises. The claim is not durable: without it the owner awaits every member.
func (r *Replica) voidToken(owner Lineage) {
	r.claims = slices.DeleteFunc(r.claims, func(other claim) bool { return other.Replica == owner.Replica })
	for _, token := range r.hard.PeerTokens {
		if token.Replica == owner.Replica {
			r.claims = append(r.claims, claim{token, owner.Number})
			r.hard.PeerTokens = r.listTokensOfOthers(owner.Replica)
		}
	}
}

// canRedeem reports whether poll presents the token that its sender's present lineage has voided.
func (r *Replica) canRedeem(poll *Message) bool {
	return r.recovery == nil && slices.Contains(r.claims, claim{Token{poll.From, poll.Epoch}, poll.Lineage})
}

// TokenHolder returns the peer whose report this replica needs before anything else, or zero.
func (r *Replica) TokenHolder() topology.ReplicaID {
	if r.recovery == nil {
		return 0
	}
	return r.hard.OwnToken.Replica
}

// awaitTokenHolder starts a replica that has a valid witness and has left a token. Its disk stays
// trusted, but an old copy of it could redeem the token, so the holder must void that first.
func (r *Replica) awaitTokenHolder() {
	r.hard.Lineage++
	r.recovery = &recovery{isPolling: true, nonce: r.config.Random.Uint64()}
	r.pollAwaited()
}

// awaitsOnlyTokenHolder reports whether awaitTokenHolder started the present recovery.
func (r *Replica) awaitsOnlyTokenHolder() bool { return r.recovery != nil && !r.hard.Recovering }

// handleHolderReport takes a report that follows the holder's sync of the voided token.
func (r *Replica) handleHolderReport(m *Message) {
	switch {
	case r.awaitsOnlyTokenHolder(), m.Epoch&reportRedeemsToken != 0 && r.hard.DataLoss == LossUnproven:
		r.endRecovery()
	case m.Epoch&reportIsProvisional != 0 && !m.Flag:
		// The holder awaits its own holder, and may redeem the token afterwards.
	default:
		r.hard.OwnToken = Token{}
		r.hardChanged = true
	}
}
