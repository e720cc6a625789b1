package consensus

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// recoveryPhase is a step of a recovery. The phases follow in order, except that phaseCatchUp returns to phasePoll to lower the floor.
type recoveryPhase uint8

const (
	// phasePrePoll precedes the poll of a disk that did not last run on this machine. Another copy of the replica may be
	// intact, and would count as lost once a peer has recorded a higher lineage. So until every member has answered, this
	// copy keeps its lineage and answers only other pre-polls. It can then be abandoned as if it had never started.
	phasePrePoll recoveryPhase = iota
	// phasePoll collects the reports of the other members. The replica has raised its lineage, and takes no part in the
	// protocol except to report.
	phasePoll
	// phaseCatchUp follows the poll. The replica follows a leader, but votes only for a log at least as new as
	// recovery.floor. It has recovered when its synced log is that new.
	phaseCatchUp
)

// recovery is the state of a replica whose disk may lack something that it promised.
type recovery struct {
	phase recoveryPhase
	// deferredPolls have arrived during phasePrePoll, and are answered when phasePoll begins.
	deferredPolls []Message
	nonce         uint64
	nextPoll      uint64
	reports       []report
	// contacts are peers that have addressed this replica; its own membership may be old or absent.
	contacts []topology.ReplicaID
	floor    Position
	// reportedCommit is the newest committed position in any report, also one that has been replaced. floor is never older.
	reportedCommit Position
	commitCheck    commitCheck
	// placed are the replicas of the latest Placement.
	placed    []topology.ReplicaID
	placement placementState
	// mayHaveLostStart is that of the latest Placement.
	mayHaveLostStart bool
	// isFounding means that the replica has never run before this recovery, on any disk; see MarkFounding.
	isFounding bool
	vouch      vouchState
	// confirmingPeer is the holder that has confirmed this replica's token, or zero.
	confirmingPeer topology.ReplicaID
}

// report is one peer's answer to a poll.
type report struct {
	from                      topology.ReplicaID
	term                      topology.Term
	last, commit              Position
	committed, latest         Membership
	isRecovering, hasLostData bool
	flags, lineage            uint64
	evidenceLineages          [evidenceKindCount]uint64
	// tick is when the report arrived.
	tick uint64
}

// IsRecovering reports whether this replica must not serve reads.
func (r *Replica) IsRecovering() bool { return r.recovery != nil }

// IsRecoveryDurable reports whether the replica is not recovering, and would not be after a restart.
func (r *Replica) IsRecoveryDurable() bool { return r.recovery == nil && !r.isDiskRecovering }

// IsPolling reports whether a recovering replica still waits for reports.
func (r *Replica) IsPolling() bool { return r.recovery != nil && r.recovery.phase != phaseCatchUp }

// DataLoss returns the evidence against the disk of a recovering replica.
func (r *Replica) DataLoss() DataLoss { return r.hard.DataLoss }

func (r *Replica) startRecovery(loss DataLoss) {
	r.becomeFollower(r.hard.Term, 0)
	r.acknowledgment = acknowledgment{}
	r.messagesAfterSync = nil
	r.confirmation = nil
	r.hard.Recovering = true
	r.hard.DataLoss = max(r.hard.DataLoss, loss)
	// An old disk may hold tokens that this replica has voided since.
	r.hard.PeerShutdownTokens = nil
	r.claims = nil
	r.hardChanged = true
	r.recovery = &recovery{phase: phasePrePoll}
	if r.hard.Machine == r.config.Machine {
		r.endPrePoll()
	} else {
		r.recovery.nonce = r.config.Random.Uint64()
		r.pollAwaited()
	}
	r.evaluateReports()
}

func (r *Replica) endRecovery() {
	r.recovery = nil
	r.hard.Recovering = false
	r.hard.DataLoss = LossUnproven
	r.hard.Machine = r.config.Machine
	r.hard.OwnShutdownToken = ShutdownToken{}
	r.hardChanged = true
}

func (r *Replica) tickRecovery() {
	state := r.recovery
	switch {
	case r.now < state.nextPoll:
	case r.IsPolling() && !r.IsMajorityLost():
		r.pollAwaited()
		if r.awaitsPlacement() || state.confirmingPeer != 0 {
			// Reporters that have recovered since then make the placement unnecessary, and count for the token.
			for _, previous := range state.reports {
				if previous.isRecovering {
					r.sendPoll(previous.from)
				}
			}
		}
	case !r.hasRecentLeader():
		// A reporter may have lost the log that it reported, so that none can reach floor.
		state.nonce = r.config.Random.Uint64()
		state.nextPoll = r.now + r.config.ElectionTicks
		for _, previous := range state.reports {
			r.sendPoll(previous.from)
		}
		r.pollAwaited()
	}
}

func (r *Replica) pollAwaited() {
	state := r.recovery
	state.nextPoll = max(state.nextPoll, r.now+2*r.config.HeartbeatTicks)
	for _, id := range slices.Concat(r.AwaitedPeers(), state.contacts) {
		r.sendPoll(id)
	}
	state.contacts = nil
}

// sendPoll waits for a sync, because the disk must hold the lineage that peers record.
func (r *Replica) sendPoll(to topology.ReplicaID) {
	if to.Node() == r.id.Node() {
		return
	}
	isQueued := func(m Message) bool { return m.Kind == MessagePoll && m.To == to }
	r.messagesAfterSync = slices.DeleteFunc(r.messagesAfterSync, isQueued)
	poll := Message{Kind: MessagePoll, Flag: !r.hard.Recovering, To: to, Nonce: r.recovery.nonce, Epoch: r.hard.OwnShutdownToken.Value}
	if r.isPrePolling() {
		poll.Position = prePollMark
	}
	r.sendAfterSync(poll)
}

// addPollTarget makes a polling replica poll id again. A peer that addresses this
// replica, or another one on its node, may know a newer membership than it reported.
func (r *Replica) addPollTarget(id topology.ReplicaID) {
	if r.IsPolling() && !slices.Contains(r.recovery.contacts, id) && !slices.Contains(r.AwaitedPeers(), id) {
		r.recovery.contacts = append(r.recovery.contacts, id)
	}
}

// committedMembership returns the newest membership known to be committed. Changes
// are made one at a time, so the predecessor of the latest always is.
func (r *Replica) committedMembership() Membership {
	return r.log.memberships[max(r.log.findMembership(r.commit), len(r.log.memberships)-2)]
}

// reportedMembership returns the newest committed membership that this replica or its reports know.
func (r *Replica) reportedMembership() Membership {
	newest := r.committedMembership()
	if r.recovery != nil {
		for _, report := range r.recovery.reports {
			if len(newest.Voters) == 0 || newest.Position.IsOlderThan(report.committed.Position) {
				newest = report.committed
			}
		}
	}
	return newest
}

// FindSuccessor returns the member that has replaced this replica on its node, or zero.
// The Placement decides if it lists the node. A membership from before this replica joined
// may name its predecessor, so it counts only when all of its members have reported.
func (r *Replica) FindSuccessor() topology.ReplicaID {
	if r.recovery == nil {
		return 0
	}
	placed := findOnNode(r.recovery.placed, r.id.Node())
	if placed != 0 && placed != r.id {
		return placed
	}
	if placed == r.id || r.recovery.placement == placementUnread || r.isReportedMember() {
		return 0
	}
	// An empty disk may be the one that held a newer membership.
	if slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.term == 0 && r.reportedMembership().IsVoter(other.from) }) {
		return 0
	}
	var other topology.ReplicaID
	for _, membership := range r.listReportedMemberships() {
		other = cmp.Or(other, membership.FindOnNode(r.id.Node()))
	}
	if slices.ContainsFunc(r.listUnreportedMembers(), func(id topology.ReplicaID) bool { return id != other }) {
		return 0
	}
	return other
}

// AwaitedPeers returns the replicas whose report a recovering replica still needs.
func (r *Replica) AwaitedPeers() []topology.ReplicaID {
	if r.recovery == nil {
		return nil
	}
	if r.awaitsOnlyShutdownTokenHolder() {
		return []topology.ReplicaID{r.ShutdownTokenHolder()}
	}
	if !r.needsPlacement() {
		return r.listUnreportedMembers()
	}
	return r.removeReporters(append(r.listUnreportedMembers(), r.recovery.placed...))
}

// listUnreportedMembers includes learners, because one may hold its own promotion, and so collect votes, before any voter has synced it.
func (r *Replica) listUnreportedMembers() []topology.ReplicaID {
	var members []topology.ReplicaID
	for _, membership := range r.listReportedMemberships() {
		members = append(members, membership.Members()...)
	}
	return r.removeReporters(members)
}

// removeReporters sorts ids, and removes repetitions, this replica and those that have reported.
func (r *Replica) removeReporters(ids []topology.ReplicaID) []topology.ReplicaID {
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id topology.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(r.recovery.reports, func(other report) bool { return other.from == id })
	})
}

// listReportedMemberships returns the newest committed membership and each later one that may still commit.
func (r *Replica) listReportedMemberships() []Membership {
	memberships := []Membership{r.reportedMembership()}
	committed := memberships[0].Position
	for _, report := range r.recovery.reports {
		if committed.IsOlderThan(report.commit) {
			committed = report.commit
		}
	}
	if committed.IsOlderThan(r.Membership().Position) {
		memberships = append(memberships, r.Membership())
	}
	for _, report := range r.recovery.reports {
		if committed.IsOlderThan(report.latest.Position) {
			memberships = append(memberships, report.latest)
		}
	}
	return memberships
}

func (r *Replica) handlePoll(m *Message) {
	isAccepted := r.checkLineage(m)
	if !isAccepted {
		return
	}
	r.addPollTarget(m.From)
	p := r.findFollower(m.From)
	if p != nil && !m.Flag {
		*p = progress{id: p.id, next: r.log.lastIndex() + 1, lastContact: p.lastContact, isRecovering: true}
		r.restartReplication(p, stateProbing)
	}
	poll := Message{From: m.From, Lineage: m.Lineage, Position: m.Position, Nonce: m.Nonce, Epoch: m.Epoch}
	if r.isPrePolling() && m.Position != prePollMark {
		r.recovery.deferredPolls = replacePoll(r.recovery.deferredPolls, poll)
		return
	}
	r.unansweredPolls = replacePoll(r.unansweredPolls, poll)
}

func (r *Replica) buildReport(poll *Message) Message {
	flags, evidenceLineages := r.describeEvidence()
	if r.IsReady() {
		flags |= reportIsFromLeader
	}
	if r.hard.DataLoss != LossUnproven {
		flags |= reportHasLostData
	}
	if r.hard.OwnShutdownToken != (ShutdownToken{}) {
		flags |= reportIsProvisional
	}
	if r.config.IsRestoringProcess && r.hard.Term <= r.config.RestoredTerm && r.config.Format.Allows(topology.Format7) {
		flags |= reportIsFromRestoringProcess
	}
	if r.canRedeem(poll) {
		flags |= reportRedeemsShutdownToken
	}
	latest := r.Membership()
	// A pre-poll may reach only this replica, whose own membership may name replicas that no longer exist.
	if reported := r.reportedMembership(); poll.Position == prePollMark && latest.Position.IsOlderThan(reported.Position) {
		latest = reported
	}
	return r.address(Message{
		Kind: MessageReport, Flag: r.hard.Recovering, To: poll.From, Nonce: poll.Nonce, Epoch: flags, EvidenceLineages: evidenceLineages,
		Position: r.log.last(), Commit: r.log.position(r.commit), Memberships: []Membership{r.committedMembership(), latest},
	})
}

func (r *Replica) handleReport(m *Message) {
	isAccepted := r.checkLineage(m)
	if !isAccepted {
		return
	}
	if r.confirmation != nil {
		r.handleConfirmation(m)
	}
	if r.shutdown != nil {
		r.handleShutdownReport(m)
	}
	if r.recovery != nil {
		r.recovery.commitCheck.recordReport(m)
	}
	if r.recovery == nil || m.Nonce != r.recovery.nonce {
		return
	}
	if r.isPrePolling() {
		r.addReport(m)
		return
	}
	if m.From == r.ShutdownTokenHolder() {
		r.handleHolderReport(m)
	} else if r.showsHolderRemoved(m) {
		r.forgetOwnShutdownToken()
	}
	if r.hard.Recovering && m.Epoch&reportIsProvisional == 0 {
		r.addReport(m)
	}
}

func (r *Replica) addReport(m *Message) {
	state := r.recovery
	state.reports = slices.DeleteFunc(state.reports, func(other report) bool { return other.from == m.From })
	state.reports = append(state.reports, report{
		from: m.From, term: m.Term, last: m.Position, commit: m.Commit, committed: m.Memberships[0], latest: m.Memberships[1],
		isRecovering: m.Flag, hasLostData: m.Epoch&reportHasLostData != 0, flags: m.Epoch, lineage: m.Lineage, evidenceLineages: m.EvidenceLineages, tick: r.now,
	})
	r.applyEvidence()
	for _, committed := range []Position{m.Commit, m.Memberships[0].Position} {
		if state.reportedCommit.IsOlderThan(committed) {
			state.reportedCommit = committed
		}
	}
	r.startCommitCheck()
	r.evaluateReports()
}

func (r *Replica) evaluateReports() {
	if r.isPrePolling() && r.canEndPrePoll() {
		r.endPrePoll()
	}
	if r.isPrePolling() {
		return
	}
	if r.isShutdownTokenRedeemed() {
		r.endRecovery()
		return
	}
	state := r.recovery
	lacksReports := len(r.AwaitedPeers()) > 0 && (state.vouch == notVouched || !r.hasMajorityOfReports()) && !r.isConfirmedLearner()
	if lacksReports || !r.isReportedMember() || r.IsMajorityLost() || r.needsPlacement() {
		return
	}
	term := r.hard.Term
	floor := state.reportedCommit
	memberships := r.listReportedMemberships()
	for _, report := range state.reports {
		term = max(term, report.term)
		// A non-voter may hold an uncommitted entry that no electable log has. So may a learner whose own log lacks its promotion.
		isVoter := slices.ContainsFunc(memberships, func(m Membership) bool { return m.IsVoter(report.from) }) &&
			(memberships[0].IsVoter(report.from) || report.latest.IsVoter(report.from))
		if isVoter && state.vouch != vouchedAfterPoll && floor.IsOlderThan(report.last) {
			floor = report.last
		}
	}
	if r.hasMissedForcedRecovery(term) {
		r.stopAsDiverged()
		return
	}
	if state.phase == phaseCatchUp && floor.IsOlderThan(state.floor) {
		// The reporters may have been removed and lost data since, so a lower floor needs the evidence of a first poll.
		state.phase = phasePoll
		state.placement = min(state.placement, placementRead)
		r.evaluateReports()
		return
	}
	state.floor = floor
	// A holder that is no longer a member can redeem nothing that counts.
	r.hard.OwnShutdownToken = ShutdownToken{}
	// Term 0 proves no loss in a learner, which may have rebooted before the leader's first message.
	if r.hard.Term == 0 && floor.Index > 0 && slices.ContainsFunc(memberships, func(m Membership) bool { return m.IsVoter(r.id) }) {
		r.hard.DataLoss = LossProven
	}
	if state.phase == phasePoll || term > r.hard.Term {
		r.becomeFollower(term, 0)
		r.hard.Vote = spentVote
		r.hardChanged = true
		state.phase = phaseCatchUp
		state.nextPoll = r.now + r.config.ElectionTicks
	}
	r.checkCaughtUp()
}

// isConfirmedLearner reports whether the present leader and a majority of trusted voters show that this replica was never promoted by an entry
// that can still commit. Only that leader could count its acknowledgments. Its forgotten vote decides nothing: a log that
// promotes it lacks that leader's commit, and so cannot win with any votes of the learner.
func (r *Replica) isConfirmedLearner() bool {
	memberships := r.listReportedMemberships()
	var trusted []topology.ReplicaID
	var leaderTerm topology.Term
	term := r.hard.Term
	for _, report := range r.recovery.reports {
		term = max(term, report.term)
		if report.flags&reportIsFromLeader != 0 {
			leaderTerm = max(leaderTerm, report.term)
		}
		if !report.isRecovering {
			trusted = append(trusted, report.from)
		}
	}
	return leaderTerm > 0 && leaderTerm == term && r.ShutdownTokenHolder() == 0 && !slices.ContainsFunc(memberships, func(m Membership) bool {
		return m.IsVoter(r.id) || !m.hasMajority(trusted)
	})
}

// IsMajorityLost reports whether this replica's poll shows that most voters have lost data. Acknowledged
// entries may be gone, so only a forced recovery or the right disks end the poll.
func (r *Replica) IsMajorityLost() bool {
	if !r.IsPolling() {
		return false
	}
	membership := r.reportedMembership()
	own := report{from: r.id, term: r.hard.Term, last: r.log.last(), latest: r.Membership(), hasLostData: r.hard.DataLoss != LossUnproven}
	if r.config.IsRestoringProcess {
		own.flags = reportIsFromRestoringProcess
	}
	reports := append(slices.Clip(r.recovery.reports), own)
	if r.recovery.mayHaveLostStart && !slices.ContainsFunc(reports, func(other report) bool { return other.term > 0 }) {
		return len(membership.Voters) > 0 && len(r.listUnreportedMembers()) == 0
	}
	isBeforeFirstTerm := !slices.ContainsFunc(reports, func(other report) bool { return other.term > r.config.RestoredTerm })
	// Before the first election, term 0 is no evidence.
	hasLog := slices.ContainsFunc(reports, func(other report) bool { return other.last.Index > 0 })
	newest := own
	for _, report := range reports {
		if newest.last.IsOlderThan(report.last) {
			newest = report
		}
	}
	var lost []topology.ReplicaID
	for _, report := range reports {
		// A new learner is in term 0 on an intact disk.
		isVoter := membership.IsVoter(report.from) || newest.latest.IsVoter(report.from)
		if report.hasLostData || hasLog && report.term == 0 && isVoter || r.isProvenOld(report) {
			lost = append(lost, report.from)
		}
	}
	if isBeforeFirstTerm {
		// A forced recovery may have started the group without the intact founders, unless one of those has never stopped.
		// A restore relies on that exception when two directories are emptied before it has finished.
		hasRestoringProcess := slices.ContainsFunc(reports, func(other report) bool {
			return other.flags&reportIsFromRestoringProcess != 0 && membership.IsVoter(other.from) && !slices.Contains(lost, other.from)
		})
		return membership.hasMajority(lost) && len(r.listUnreportedMembers()) == 0 && !hasRestoringProcess
	}
	// The membership of the newest log may have committed, and so may a change that only the lost disks held.
	return membership.hasMajority(lost) || newest.latest.canCommitWithOnly(lost)
}

// isReportedMember is false for a replica that its group has removed, or that knows no group yet.
func (r *Replica) isReportedMember() bool {
	return slices.ContainsFunc(r.listReportedMemberships(), func(m Membership) bool { return m.Contains(r.id) })
}

func (r *Replica) checkCaughtUp() {
	if r.recovery != nil && r.recovery.phase == phaseCatchUp && !r.log.position(r.log.synced).IsOlderThan(r.recovery.floor) {
		r.endRecovery()
	}
}
