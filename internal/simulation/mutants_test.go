package simulation

// mutants each remove one rule. docs/simulation.md says how to run them.
var mutants = []mutant{
	{"jobs leave no disk reserve", "simulation.TestCommandsFreeDisksThatWritesHaveFilled", false, []substitution{
		{"sys/diskspace/allocator.go", "addedBytes > a.spare[r.priority]", "false"},
	}},
	{"exhausted follower receives batches", "simulation.TestCommandsFreeDisksThatWritesHaveFilled", false, []substitution{
		{"replication/consensus/disk_reserve.go", "disk.isPaused = level == DiskExhausted &&", "disk.isPaused = false &&"},
	}},
	{"full replica fetches no smaller segment", "simulation.TestCommandsFreeDisksThatWritesHaveFilled", false, []substitution{
		{"storage/store/download_space.go", "for range maxShrinkProbes {", "for range 0 {"},
	}},
	{"uncommitted entries are compacted", "replication/consensus.TestCompactionStopsAtTheCommitIndex", true, []substitution{
		{"replication/consensus/replica.go", "r.applied >= min(r.commit, r.log.synced)", "r.applied >= r.log.synced"},
	}},
	{"one report ends the poll", "replication/consensus.TestOldDiskFormsNoMajority", true, []substitution{
		{"replication/consensus/recovery.go", "len(r.AwaitedPeers()) > 0 && (", "len(r.AwaitedPeers()) > 1 && ("},
		{"replication/consensus/placement.go", "!membership.HasQuorum(isTrusted)", "isTrusted == nil"}, // It would await the other report too.
	}},
	{"recovery needs no placement", "simulation.TestFormerVotersOnOldDisksElectNoLeader", false, []substitution{
		{"replication/consensus/placement.go", "!membership.HasQuorum(isTrusted)", "isTrusted == nil"},
	}},
	{"any empty disk founds without the placement", "simulation.TestFormerVotersOnDisksFromBeforeTheFoundingElectNoLeader", false, []substitution{
		{"replication/replica/open.go", "if h.options.IsFoundingProcess {", "if true {"},
	}},
	{"repeated poll forgets a reported commit", "replication/consensus.TestRepeatedPollKeepsTheReportedCommit", false, []substitution{
		{"replication/consensus/recovery.go", "floor := state.reportedCommit", "floor := Position{}"},
		{"replication/consensus/recovery.go", "state.phase == phaseCatchUp && floor.IsOlderThan(state.floor)", "false"}, // It would await the placement too.
	}},
	{"repeated poll lowers the floor without the placement", "replication/consensus.TestLoweringTheFloorNeedsThePlacement", false, []substitution{
		{"replication/consensus/recovery.go", "state.phase == phaseCatchUp && floor.IsOlderThan(state.floor)", "false"},
	}},
	{"trusted majority of the committed membership suffices", "replication/consensus.TestTrustedMajorityMustCoverEveryReportedMembership", false, []substitution{
		{"replication/consensus/placement.go", "r.listReportedMemberships()", "r.listReportedMemberships()[:1]"},
	}},
	{"learner is promoted before it has synced the membership", "replication/consensus.TestPromotionWaitsUntilTheLearnerHasSyncedTheMembership", false, []substitution{
		{"replication/consensus/membership.go", " || r.findFollower(id).match < current.Position.Index", ""},
	}},
	{"removal ignores a lagging voter", "simulation.TestRemovalWaitsForEveryRemainingVoter", false, []substitution{
		{"replication/consensus/membership.go", "remainingCount/2+2", "remainingCount/2+1"},
	}},
	{"promotion is never joint", "simulation.TestMoveSurvivesTheLossOfItsZone", false, []substitution{
		{"replication/consensus/membership.go", "len(current.Voters)%2 == 1", "false"},
	}},
	{"joint quorum counts only the new voters", "replication/consensus.TestJointMembershipCommitsAndElectsWithExactlyItsQuorums", true, []substitution{
		{"replication/consensus/quorum.go", "oldMargin > 0 && newMargin > 0", "newMargin > 0"},
	}},
	{"joint quorum counts only the old voters", "replication/consensus.TestJointMembershipCommitsAndElectsWithExactlyItsQuorums", true, []substitution{
		{"replication/consensus/quorum.go", "oldMargin > 0 && newMargin > 0", "oldMargin > 0"},
	}},
	{"lost majority ignores an unreported removal", "replication/consensus.TestLossOfTheMajorityAfterARemovalWaitsForTheOperator", false, []substitution{
		{"replication/consensus/quorum.go", "len(m.Voters) > 2 && ", "false && "},
	}},
	{"lost majority ignores an unreported promotion", "replication/consensus.TestLossOfTheMajorityAfterAPromotionWaitsForTheOperator", false, []substitution{
		{"replication/consensus/quorum.go", "m.Incoming == 0 && ", "false && "},
	}},
	{"any voter leaves a joint membership", "replication/consensus.TestThirdVoterIsRemovedOnlyAfterTheJointMembershipHasEnded", false, []substitution{
		{"replication/consensus/membership.go", "case current.Incoming != 0 && id != current.Outgoing", "case false && id != current.Outgoing"},
	}},
	{"commit passes the synced index of the leader", "replication/consensus.TestCommitStaysWithinTheLeadersSyncedLog", false, []substitution{
		{"replication/consensus/leader.go", "min(r.log.synced, findMajorityValue(r, ", "min(r.log.lastIndex(), findMajorityValue(r, "},
	}},
	{"recovering replica votes for any log", "replication/consensus.TestReplicaWithAllReportsElectsNoOlderLog", true, []substitution{
		{"replication/consensus/election.go", "r.recovery == nil || !m.Position.IsOlderThan(r.recovery.floor)", "true"},
	}},
	{"witness clears the recovering flag", "simulation.TestMatchingWitnessDoesNotEndARecovery", true, []substitution{
		{"replication/replica/lifecycle.go", "state.HardState.Recovering || isRecovering", "isRecovering"},
	}},
	{"witness has no incarnation", "simulation.TestOldDiskDoesNotMatchTheWitnessOfAnEmptyOne", true, []substitution{
		{"replication/replica/open.go", "recovery.Incarnation == incarnation", "(incarnation != 0)"},
	}},
	{"witness has no sequence number", "simulation.TestDiskBehindItsWitnessRecovers", true, []substitution{
		{"replication/replica/open.go", "recovery.Sequence < sequence", "false"},
	}},
	{"grant for an earlier process counts", "replication/consensus.TestGrantForAnEarlierProcessIsNotCounted", false, []substitution{
		{"replication/consensus/election.go", "m.Nonce == r.ballot.nonce", "m.Kind == MessageVoteResponse == (r.role == Candidate)"},
		{"replication/consensus/replica.go", "isFromLeader || r.checkLineage(m)", "true"},
	}},
	{"install drops acknowledged entries", "replication/consensus.TestInstallKeepsAcknowledgedEntriesAfterTheSegment", false, []substitution{
		{"replication/consensus/persistence.go", "if r.log.contains(last) {", "if false {"},
	}},
	{"install keeps a conflicting suffix", "replication/consensus.TestInstallDiscardsAConflictingSuffix", false, []substitution{
		{"replication/consensus/persistence.go", "if r.log.contains(last) {", "if last.Index <= r.log.lastIndex() {"},
	}},
	{"segments are ranked by first index", "simulation.TestReceivedSegmentOutranksTheFollowersOwn", false, []substitution{
		{"storage/store/manifest/version_set.go", "segments := insertSegment(previous.Segments, added)", "segments := insertSegment(previous.Segments, added)\n\tif added.Last.Index > previous.Durable.Index {\n\t\tsegments = SortByFirst(append(slices.Clip(previous.Segments), added))\n\t}"},
	}},
	{"commit notice has no term", "replication/consensus.TestCommitNoticeNamesItsTerm", true, []substitution{
		{"replication/consensus/follower.go", "r.log.contains(notice)", "notice.Index <= r.log.lastIndex()"},
	}},
	{"report precedes the sync", "replication/consensus.TestReportWaitsForTheSync", false, []substitution{
		{"replication/consensus/recovery.go", "r.unansweredPolls = replacePoll(r.unansweredPolls, poll)", "r.send(r.buildReport(m))"},
	}},
	{"poll is not repeated", "replication/consensus.TestPollRepeatsWhenAReportedLogIsLost", true, []substitution{
		{"replication/consensus/recovery.go", "case !r.hasRecentLeader():", "case false:"},
	}},
	{"retry is answered before the commit", "simulation.TestRetryOfAnUncommittedBatchIsNotAcknowledged", true, []substitution{
		{"replication/replica/proposals.go", "case index <= g.core.Applied():", "case true:"},
	}},
	{"new leader filters before it has applied its log", "simulation.TestNewLeaderFindsABatchInItsUnappliedEntries", true, []substitution{
		{"replication/consensus/leader.go", "r.role == Leader && r.applied >= r.leadership.firstIndex &&", "r.role == Leader &&"},
	}},
	{"follower acknowledges across a gap", "replication/consensus.TestFollowerAcknowledgesNothingAcrossAGap", true, []substitution{
		{"replication/consensus/follower.go", "if index >= r.commit && !r.log.contains(m.Position) {", "if index <= r.log.lastIndex() && index >= r.commit && !r.log.contains(m.Position) {"},
	}},
	{"reads ignore the retention floor", "simulation.TestRetentionBringsNoOverwrittenValueBack", true, []substitution{
		{"storage/store/reader.go", "return r.layers.Read(part, retained, 0, visit)", "return r.layers.Read(part, times, 0, visit)"},
	}},
	{"reported memberships are ignored", "replication/consensus.TestOldDiskAndRemovedPeersFormNoSecondGroup", false, []substitution{
		{"replication/consensus/recovery.go", "\tcommitted := memberships[0].Position\n", "\tif len(r.committedMembership().Voters) > 0 {\n\t\treturn []Membership{r.committedMembership()}\n\t}\n\tcommitted := memberships[0].Position\n"},
	}},
	{"report has no nonce", "replication/consensus.TestWipedFounderIgnoresReportsFromTheCreation", false, []substitution{
		{"replication/consensus/recovery.go", " || m.Nonce != r.recovery.nonce", ""},
	}},
	{"empty append skips the prefix check", "replication/consensus.TestEmptyAppendChecksThePrefix", true, []substitution{
		{"replication/consensus/follower.go", "if index >= r.commit && !r.log.contains(m.Position) {", "if len(m.Entries) > 0 && index >= r.commit && !r.log.contains(m.Position) {"},
	}},
	{"any heartbeat response confirms a read", "replication/consensus.TestDelayedHeartbeatResponseConfirmsNoLaterRead", false, []substitution{
		{"replication/consensus/progress.go", "max(p.readRound, m.Nonce)", "r.leadership.readRound"},
	}},
	{"leader reads need no majority", "", true, []substitution{
		{"replication/consensus/leader.go", "return findMajorityValue(r, r.leadership.readRound, func(p *progress) uint64 { return p.readRound })", "return r.leadership.readRound"},
	}},
	{"voter of a later term confirms a read", "replication/consensus.TestDeposedLeaderConfirmsNoPeerRead", false, []substitution{
		{"replication/consensus/peer_reads.go", "voter.Term != leader.Term", "voter.Term < leader.Term"},
	}},
	{"follower serves a confirmed read before it has applied", "", true, []substitution{
		{"replication/replica/reads.go", "case g.core.Applied() >= index:", "case true:"},
	}},
	{"leader removes itself", "replication/consensus.TestLeaderCannotRemoveItself", false, []substitution{
		{"replication/consensus/membership.go", "case id == r.id:", "case false:"},
	}},
	{"heartbeat carries no commit", "replication/consensus.TestFollowersApplyTheLastEntryWithoutAnother", true, []substitution{
		{"replication/consensus/follower.go", "case MessageHeartbeat:\n\t\tr.handleCommitNotice(m.Commit)", "case MessageHeartbeat:"},
	}},
	{"segment in transfer is not pinned", "simulation.TestSegmentInTransferOutlivesMergesUntilItsLeaseEnds", false, []substitution{
		{"replication/replica/calls.go", "\tdescriptor := pinned.Descriptor()\n", "\tdescriptor := pinned.Descriptor()\n\tpinned.Release()\n"},
	}},
	{"failed download keeps its slot", "simulation.TestSenderRestartsLeakNoDownloadSlot", true, []substitution{
		{"replication/replica/transfer.go", "r.count--", "if err == nil {\n\t\t\tr.count--\n\t\t}"},
	}},
	{"replay keeps the entries that an install replaced", "simulation.TestInstallSurvivesACrashAtEachOperation", false, []substitution{
		{"replication/replica/lifecycle.go", "if replayed.isReplaced {", "if false {"},
	}},
	{"replay takes replaced entries for a gap", "simulation.TestKillAfterAnInstallOverUncommittedEntriesLosesNothing", false, []substitution{
		{"replication/replica/open.go", "previous.Index < base.Index {", "previous != base {"},
	}},
	{"newest file wins", "simulation.TestLaterWriteWinsWhenAFlushOverlapsAMerge", true, []substitution{
		{"storage/store/manifest/version.go", "segments[rank-1].Last.Index > added.Last.Index", "segments[rank-1].Last.Index > added.Last.Index && rank == len(segments)"},
	}},
	{"segments hold no batch IDs", "simulation.TestReplicaRebuiltFromSegmentsRecognizesRetries", true, []substitution{
		{"storage/store/dedup/records.go", "writer.AddBatch(batch)", "_ = batch"},
	}},
	{"WAL is never released", "simulation.TestAbsentFollowerDoesNotLengthenWALReplay", false, []substitution{
		{"replication/replica/persistence.go", "p.log.Release(oldest)", ""},
	}},
	{"WAL is released before the flush", "", true, []substitution{
		{"replication/replica/persistence.go", "findOldestFile(g.durableIndex)", "findOldestFile(g.sealedIndex)"},
	}},
	{"failed sync is acknowledged", "simulation.TestFullDisksShowNothingThatAPowerLossRemoves", true, []substitution{
		{"replication/replica/persistence.go", "\t\tif err != nil {\n\t\t\tif p.failure == nil {", "\t\tif false {\n\t\t\tif p.failure == nil {"},
	}},
	{"failed sync is not repeated", "simulation.TestWritesResumeWithoutARestartOnceSpaceIsFreed", true, []substitution{
		{"replication/replica/persistence.go", "p.now + syncRetryTicks", "0"},
	}},
	{"election has no pre-vote", "replication/consensus.TestBurstOfTicksDeposesNoLeader", false, []substitution{
		{"replication/consensus/election.go", "r.requestVotes(Message{Kind: MessagePreVote, Term: r.hard.Term + 1}, r.send)", "r.campaign(false)"},
	}},
	{"stalled disk goes unnoticed", "simulation.TestLeaderWithAStalledDiskStepsDownWithoutASuccessor", false, []substitution{
		{"replication/replica/persistence.go", "return p.now - p.startTick", "return 0"},
	}},
	{"entry of an earlier term commits by count", "replication/consensus.TestEntryOfAnEarlierTermDoesNotCommitByCount", false, []substitution{
		{"replication/consensus/leader.go", "index > r.commit && index >= r.leadership.firstIndex", "index > r.commit"},
	}},
	{"vote ignores the log", "", true, []substitution{
		{"replication/consensus/election.go", "!m.Position.IsOlderThan(r.log.last()) && (", "("},
	}},
	{"replica votes twice in a term", "", true, []substitution{
		{"replication/consensus/election.go", "r.hard.Vote == 0 || r.hard.Vote == m.From", "true"},
	}},
	{"resend does not search the log", "", true, []substitution{
		{"replication/replica/proposals.go", "if p.IsResend {", "if false {"},
	}},
	{"proposal of an overtaken frame counts", "", true, []substitution{
		{"replication/replica/frames.go", "header.Sequence > h.proposalSequences[header.Incarnation]", "true"},
	}},
	{"uncertain write is reported as rejected", "", true, []substitution{
		{"replication/replica/routing/proposal.go", "if p.isInFlight || p.isUncertain {", "if p.isInFlight {"},
	}},
	{"stale source IDs are accepted", "", true, []substitution{
		{"replication/replica/proposals.go", "epoch == sharding.JoinEpochs(directoryEpoch, consensus.EpochOf(g.term))", "true"},
	}},
	{"lineage is not checked", "replication/consensus.TestRebootedPeerStillDetectsAStaleWitness", true, []substitution{
		{"replication/consensus/lineage.go", "if m.Lineage < recorded {", "if m.Lineage < recorded && false {"},
	}},
	{"reboot forgets the lineages of peers", "replication/consensus.TestRebootedPeerStillDetectsAStaleWitness", false, []substitution{
		{"replication/consensus/recovery.go", "r.hard.Recovering = true", "r.hard.Recovering, r.hard.PeerLineages = true, nil"},
	}},
	{"late poll lowers a lineage", "replication/consensus.TestLatePollDoesNotRevalidateAStaleWitness", false, []substitution{
		{"replication/consensus/lineage.go", "\trecorded := r.recordLineage(", "\tif m.Kind == MessagePoll {\n\t\tr.hard.PeerLineages = slices.DeleteFunc(r.hard.PeerLineages, func(peer Lineage) bool { return peer.Replica == m.From })\n\t}\n\trecorded := r.recordLineage("},
	}},
	{"membership carries no lineages", "replication/consensus.TestVoterThatJoinsLaterDetectsAStaleWitness", false, []substitution{
		{"replication/consensus/membership.go", "next.Lineages = r.listMemberLineages(next)", ""},
	}},
	{"vouch ignores the machine", "replication/consensus.TestVouchIsRefusedOnAnotherMachine", false, []substitution{
		{"replication/consensus/vouch.go", "r.hard.Machine != r.config.Machine", "false"},
	}},
	{"copy on another machine skips the pre-poll", "replication/consensus.TestAbandonedChangeOfMachineAndOneLostDiskAreNoLostMajority", false, []substitution{
		{"replication/consensus/recovery.go", "r.hard.Machine == r.config.Machine", "true"},
	}},
	{"copy reports during its pre-poll", "replication/consensus.TestCopyGivesNoReportBeforeItHasRaisedItsLineage", false, []substitution{
		{"replication/consensus/recovery.go", "m.Position != prePollMark", "false"},
	}},
	{"vouch needs no report", "replication/consensus.TestVouchWaitsForAPeersReport", false, []substitution{
		{"replication/consensus/recovery.go", " || !r.hasMajorityOfReports()", ""},
	}},
	{"vouch bypasses the token holder", "replication/consensus.TestValidWitnessAndVouchAwaitTheTokenHolder", false, []substitution{
		{"replication/consensus/vouch.go", "case r.ShutdownTokenHolder() != 0:", "case false:"},
	}},
	{"empty peer confirms a restart", "replication/consensus.TestRestartedReplicaIsUnconfirmedUntilAPeerAnswers", false, []substitution{
		{"replication/consensus/lineage.go", " && m.Term > 0", ""},
	}},
	{"proven loss does not count", "replication/consensus.TestMajorityOfDisksKnownToBeOldWaitsForTheOperator", false, []substitution{
		{"replication/consensus/recovery.go", "report.hasLostData || ", ""},
	}},
	{"valid witness skips the token holder", "replication/consensus.TestValidWitnessAndVouchAwaitTheTokenHolder", false, []substitution{
		{"replication/consensus/replica.go", "case r.hard.OwnShutdownToken != ShutdownToken{}:", "case false:"},
	}},
	{"removed holder redeems a token", "replication/consensus.TestRemovedHolderRedeemsNoToken", false, []substitution{
		{"replication/consensus/shutdown_token.go", "!membership.IsVoter(r.recovery.confirmingPeer)", "r.recovery.confirmingPeer == 0"},
	}},
	{"holder alone redeems a token", "replication/consensus.TestRemovedHolderRedeemsNoToken", false, []substitution{
		{"replication/consensus/shutdown_token.go", " || !membership.hasMajority(trusted)", " || len(trusted) == 0"},
	}},
	{"token is never void", "replication/consensus.TestTokenEndsTheRecoveryOnce", false, []substitution{
		{"replication/consensus/shutdown_token.go", "\t\t\tr.hard.PeerShutdownTokens = r.listShutdownTokensOfOthers(owner.Replica)\n", ""},
	}},
	{"recovering holder keeps its tokens", "replication/consensus.TestRecoveringHolderDiscardsItsTokens", false, []substitution{
		{"replication/consensus/recovery.go", "r.hard.PeerShutdownTokens = nil", ""},
	}},
	{"restart with a token keeps its lineage", "replication/consensus.TestLateTokenMessageIsRefused", false, []substitution{
		{"replication/consensus/shutdown_token.go", "r.hard.Lineage++", ""},
	}},
	{"poll trusts an uncommitted removal", "replication/consensus.TestUncommittedRemovalDoesNotShortenThePoll", false, []substitution{
		{"replication/consensus/recovery.go", "memberships = append(memberships, report.latest)", "memberships = []Membership{report.latest}"},
	}},
	{"poll skips learners", "replication/consensus.TestPollAwaitsALearnerThatHoldsItsPromotionAlone", false, []substitution{
		{"replication/consensus/recovery.go", "membership.Members()...", "membership.Voters..."},
	}},
	{"removal settles without a barrier", "replication/consensus.TestColdStartDoesNotAwaitADeletedReplica", false, []substitution{
		{"replication/consensus/replica.go", "r.leadership.barrierIndex = r.Propose(EntryNoop, nil)", ""},
	}},
	{"majority of empty disks rejoins", "replication/consensus.TestMajorityOfEmptyDisksWaitsForTheOperator", false, []substitution{
		{"replication/consensus/recovery.go", " || r.IsMajorityLost() || r.needsPlacement() {", " || r.needsPlacement() {"},
		{"replication/consensus/placement.go", " && !r.IsMajorityLost()", ""},
	}},
	{"first election needs only a majority", "replication/consensus.TestFirstElectionNeedsEveryFounder", true, []substitution{
		{"replication/consensus/election.go", "if r.log.last().Term <= r.config.RestoredTerm {", "if false {"},
	}},
	{"refusal by a later process is final", "simulation.TestRefusalOfADuplicateFrameByALaterProcessProvesNothing", false, []substitution{
		{"replication/replica/routing/proposal.go", "r.senders[p.node].incarnation != p.incarnation", "false"},
	}},
	{"removed founder is recreated", "simulation.TestRemovedFoundersAreNotRecreated", false, []substitution{
		{"replication/replica/lifecycle.go", "len(c.options.FoundingReplicas[key.shard]) == 0", "false"},
	}},
	{"emptied founders found the group again", "simulation.TestLaterWritesSurviveTheLossOfAGroup", false, []substitution{
		{"replication/replica/lifecycle.go", "!replayed.hasState && c.options.IsFoundingOver", "false"},
	}},
	{"IDs of a lost history are accepted", "simulation.TestLaterWritesSurviveTheLossOfAGroup", false, []substitution{
		{"replication/replica/routing/proposal.go", "sent.Scope = p.part.NameChecksum,", "sent.Scope = 0,"},
	}},
	{"any schema checksum is accepted", "simulation.TestLaterWritesSurviveTheLossOfAGroup", false, []substitution{
		{"storage/store/check.go", " && names.ChecksumSchemas(rows) == schemas", ""},
	}},
	{"resend searches after an index of a lost history", "replication/replica/routing.TestResendSearchesTheWholeLogOfAnotherHistory", false, []substitution{
		{"replication/consensus/types.go", " && max(a, b)-min(a, b) < maxElectionGap", ""},
	}},
	{"forced recovery installs the old epoch", "simulation.TestForcedRecoveryDiscardsADownloadOfTheOldEpoch", false, []substitution{
		{"replication/consensus/persistence.go", " && EpochOf(senderTerm) == EpochOf(r.hard.Term)", ""},
		{"replication/replica/membership.go", "g.cancelTransfer()\n\t\tg.core.ForceRecovery(", "g.core.ForceRecovery("},
		{"replication/replica/forced_recovery.go", "if g.transfer.download != nil {", "if false {"},
	}},
	{"row of a dropped series is appended", "", true, []substitution{
		{"storage/store/check.go", "hasSeriesOf(encoded, names.Dropped()) || ", ""},
	}},
	{"row follows an unapplied drop", "simulation.TestWritesDuringADeletionFollowTheLog", false, []substitution{
		{"storage/store/check.go", " || hasSeriesOf(encoded, pendingDrops)", ""},
	}},
	{"series is defined during the last pass of a deletion", "simulation.TestWritesDuringADeletionFollowTheLog", false, []substitution{
		{"replication/replica/proposals.go", "header.HasNamedRows && g.deletions.holdsNamedRows", "false"},
	}},
	{"last pass of a deletion precedes logged writes", "simulation.TestWritesDuringADeletionFollowTheLog", false, []substitution{
		{"replication/replica/deletions.go", "first.cancel != nil || !isBarrierApplied", "first.cancel != nil"},
	}},
	{"install ignores drops", "", true, []substitution{
		{"storage/store/download.go", "d.dropped = manifest.CollectDropped(tombstones)", "_ = tombstones"},
	}},
	{"leader ignores the memory of followers", "simulation.TestLeaderRefusesSeriesThatAFollowerCannotHold", false, []substitution{
		{"replication/replica/series_limit.go", "s.now < report.expiry", "false"},
	}},
	{"leader waits for a discarded deletion", "simulation.TestForcedRecoveryInMidCatchUpServesLeaderReads", false, []substitution{
		{"replication/replica/reads.go", " && !g.core.HasAppliedAllCommitted()", ""},
	}},
	{"election timeout ignores an overload", "simulation.TestStarvedNodesKeepTheirLeaderUntilItFails", false, []substitution{
		{"replication/replica/peer_latency.go", "extraElectionFactor   = 8", "extraElectionFactor = 0"},
		{"replication/replica/peer_latency.go", "overloadElectionTicks = 2 * ElectionTicks", "overloadElectionTicks = 0"},
	}},
	{"slow leader stays", "simulation.TestSlowLeaderIsReplacedUntilItIsFastAgain", false, []substitution{
		{"replication/replica/slow_leaders.go", "return membership.HasQuorum(isAgainst)", "return isAgainst == nil"},
	}},
	{"latency is not compared with that of other peers", "simulation.TestSlownessOfAllNodesMovesNoLeader", false, []substitution{
		{"replication/replica/peer_latency.go", "m.referenceTicks[(len(m.referenceTicks)-2)/2]", "0.0"},
	}},
}
