package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// prePollMark is the Position of a MessagePoll that belongs to a pre-poll.
var prePollMark = Position{Index: 1}

func (r *Replica) isPrePolling() bool { return r.recovery != nil && r.recovery.phase == phasePrePoll }

// canEndPrePoll reports whether the poll would get the reports that it needs.
func (r *Replica) canEndPrePoll() bool {
	hasAnswered := func(id topology.ReplicaID) bool {
		return slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.from.Node() == id.Node() })
	}
	if r.recovery.vouch != notVouched || hasAnswered(r.ShutdownTokenHolder()) {
		return true
	}
	isSilent := func(id topology.ReplicaID) bool { return id.Node() != r.id.Node() && !hasAnswered(id) }
	return len(r.reportedMembership().Voters) > 0 && !slices.ContainsFunc(r.listUnreportedMembers(), isSilent)
}

// endPrePoll raises the lineage and starts the poll. The answers to the pre-poll are no reports.
func (r *Replica) endPrePoll() {
	previous := r.recovery
	r.raiseLineage()
	r.recovery = &recovery{phase: phasePoll, nonce: r.config.Random.Uint64(), vouch: previous.vouch, isFounding: previous.isFounding}
	for _, answer := range previous.reports {
		r.addPollTarget(answer.from)
	}
	for _, poll := range previous.deferredPolls {
		r.unansweredPolls = replacePoll(r.unansweredPolls, poll)
	}
	r.pollAwaited()
}

// replacePoll returns polls with poll in place of any earlier one from its sender.
func replacePoll(polls []Message, poll Message) []Message {
	return append(slices.DeleteFunc(polls, func(other Message) bool { return other.From == poll.From }), poll)
}
