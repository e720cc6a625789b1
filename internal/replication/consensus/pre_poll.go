package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// prePoll precedes the poll of a disk that did not last run on this machine. Another copy of the replica may be
// intact, and would count as lost once a peer has recorded a higher lineage. So until every member has answered, this
// copy keeps its lineage and answers only other pre-polls. It can then be abandoned as if it had never started.
type prePoll struct {
	// deferredPolls are answered when the poll begins.
	deferredPolls []Message
}

// prePollMark is the Position of a MessagePoll that belongs to a pre-poll.
var prePollMark = Position{Index: 1}

func (r *Replica) isPrePolling() bool { return r.recovery != nil && r.recovery.prePoll != nil }

// canEndPrePoll reports whether the poll would get the reports that it needs.
func (r *Replica) canEndPrePoll() bool {
	hasAnswered := func(id topology.ReplicaID) bool {
		return slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.from.Node() == id.Node() })
	}
	if r.recovery.isVouched || hasAnswered(r.ShutdownTokenHolder()) {
		return true
	}
	isSilent := func(id topology.ReplicaID) bool { return id.Node() != r.id.Node() && !hasAnswered(id) }
	return len(r.reportedMembership().Voters) > 0 && !slices.ContainsFunc(r.listUnreportedMembers(), isSilent)
}

// endPrePoll raises the lineage and starts the poll. The answers to the pre-poll are no reports.
func (r *Replica) endPrePoll() {
	previous := r.recovery
	r.raiseLineage()
	r.recovery = &recovery{isPolling: true, nonce: r.config.Random.Uint64(), isVouched: previous.isVouched}
	for _, answer := range previous.reports {
		r.addPollTarget(answer.from)
	}
	for _, poll := range previous.prePoll.deferredPolls {
		r.unansweredPolls = replacePoll(r.unansweredPolls, poll)
	}
	r.pollAwaited()
}

// replacePoll returns polls with poll in place of any earlier one from its sender.
func replacePoll(polls []Message, poll Message) []Message {
	return append(slices.DeleteFunc(polls, func(other Message) bool { return other.From == poll.From }), poll)
}
