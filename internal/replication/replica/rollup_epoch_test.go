package replica

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// downloadFinalRollups returns target's finished download of a peer's final rollup file of day 0, which reflects log index 2.
func downloadFinalRollups(t *testing.T, target *store.Store) receivedFile {
	t.Helper()
	sender, _, err := store.Open(memfs.New(), "/sender", store.NewShared(store.SharedOptions{}))
	if err != nil {
		t.Fatal(err)
	}
	sender.Apply(1, encodeBatchAt(0, "power"))
	sender.Apply(2, store.EncodeRetention(segment.Day, math.MinInt64))
	sender.Seal(store.Position{Index: 2, Term: 1})
	if err := errors.Join(sender.Flush(), sender.Compact(t.Context())); err != nil {
		t.Fatal(err)
	}
	pinned := sender.PinRollups(0)
	defer pinned.Release()
	download, err := target.BeginDownload(pinned.Descriptor())
	if err != nil {
		t.Fatal(err)
	}
	content := make([]byte, pinned.Descriptor().Bytes())
	_, err = pinned.ReadFile(0, 0, content)
	if err := errors.Join(err, download.Write(content), download.Finish()); err != nil {
		t.Fatal(err)
	}
	return receivedFile{descriptor: pinned.Descriptor(), file: download}
}

// startEmptyReplica starts a replica without a log or peers in term, after prepareStore.
func startEmptyReplica(t *testing.T, term topology.Term, prepareStore func(*store.Store) error) (*hostPair, *group) {
	t.Helper()
	return startPreparedReplica(t, term, func(replayed *replayedGroup) error { return prepareStore(replayed.group.store) })
}

func startPreparedReplica(t *testing.T, term topology.Term, prepare func(*replayedGroup) error) (*hostPair, *group) {
	t.Helper()
	pair := &hostPair{}
	options := newHostOptions(2, memfs.New())
	options.FoundingReplicas = nil
	h, err := OpenHost(options, pairEnvironment{pair, 2})
	if err != nil {
		t.Fatal(err)
	}
	pair.hosts[2] = h
	replayed, err := h.lifecycle.openGroup(replicaKey{0, topology.NewReplicaID(2, 1)})
	if err == nil {
		err = prepare(replayed)
	}
	if err != nil {
		t.Fatal(err)
	}
	replayed.state.HardState.Term = term
	h.lifecycle.startGroup(replayed, true)
	return pair, replayed.group
}

// startReplicaWithRollups starts a replica in term, with a final rollup file that is ahead of its log.
func startReplicaWithRollups(t *testing.T, term, rollupTerm topology.Term) (*hostPair, *group) {
	t.Helper()
	return startEmptyReplica(t, term, func(target *store.Store) error {
		file := downloadFinalRollups(t, target).file
		defer file.Close()
		return errors.Join(target.SetRollupTerm(rollupTerm), target.Install(file, store.Position{}))
	})
}

// keepsRollupsWithSender reports whether such a replica still has the file after it has learned of a leader.
func keepsRollupsWithSender(t *testing.T, term, rollupTerm topology.Term) bool {
	t.Helper()
	pair, g := startReplicaWithRollups(t, term, rollupTerm)
	pair.hosts[2].maintenance.checkRollupEpoch(g, true)
	pair.runTicks(1)
	return g.store.HasRollupsAfter(0)
}

// The replica restarts in mid catch-up after an earlier forced recovery, and its peers are gone.
func TestReplicaWithoutALeaderKeepsReceivedRollups(t *testing.T) {
	pair, g := startReplicaWithRollups(t, consensus.NewEpochTerm(1, 0), 0)
	pair.runTicks(ElectionTicks)
	if !g.store.HasRollupsAfter(0) {
		t.Fatal("the replica has dropped the last copy of its final rollups")
	}
	if pair.hosts[2].maintenance.prepareNextEntry(g) {
		t.Fatal("the replica may apply entries beside rollups of an unknown epoch")
	}
}

func TestReplicaKeepsOnlyRollupsOfItsOwnHistory(t *testing.T) {
	term := consensus.NewEpochTerm(2, 5000)
	for rollupTerm, expected := range map[topology.Term]bool{
		term:                            true,
		term - 3:                        true,
		0:                               false, // ROLLUPS-TERM is damaged, or an earlier release received the file, which may reflect discarded entries.
		consensus.NewEpochTerm(1, 5000): false,
		consensus.NewEpochTerm(2, 1000): false, // Another forced recovery reached the same epoch.
		consensus.NewEpochTerm(3, 5000): false,
	} {
		if actual := keepsRollupsWithSender(t, term, rollupTerm); actual != expected {
			t.Errorf("rollups of term %d kept in term %d: %t, expected %t", rollupTerm, term, actual, expected)
		}
	}
}

func TestEpochCheckAwaitsARunningRollupInstall(t *testing.T) {
	term := consensus.NewEpochTerm(2, 0)
	pair, g := startEmptyReplica(t, term, func(*store.Store) error { return nil })
	pair.runTicks(1)
	h := pair.hosts[2]
	d := &download{group: g, receivedFile: downloadFinalRollups(t, g.store)}
	d.senderTerm = term
	d.ctx, d.cancel = context.WithCancel(t.Context())
	h.receiver.installRollups(d)
	g.transfer.rollupEpoch = 1 // As if the epoch had changed since the install began.
	if h.maintenance.checkRollupEpoch(g, true) {
		t.Fatal("checkRollupEpoch succeeded before the store listed the file")
	}
	pair.runTicks(1)
	if !g.store.HasRollupsAfter(0) || !h.maintenance.checkRollupEpoch(g, true) {
		t.Fatal("expected an installed file and a successful checkRollupEpoch")
	}
}

// Once an entry of the new epoch is applied, nothing tells that the rollups may reflect discarded entries.
func TestReplayAppliesNoNewEpochBesideRollupsAheadOfTheLog(t *testing.T) {
	term := consensus.NewEpochTerm(1, 0)
	for hasRollups, expected := range map[bool]topology.LogIndex{false: 1, true: 0} {
		pair, g := startPreparedReplica(t, term, func(replayed *replayedGroup) error {
			membership := consensus.Membership{Position: consensus.Position{Index: 1, Term: term}, Voters: []topology.ReplicaID{replayed.id}}
			replayed.state.Entries = []consensus.Entry{{Term: term, Kind: consensus.EntryMembership, Data: membership.Marshal()}}
			replayed.state.Commit = 1
			if !hasRollups {
				return nil
			}
			file := downloadFinalRollups(t, replayed.group.store).file
			defer file.Close()
			return replayed.group.store.Install(file, store.Position{})
		})
		(&replay{host: pair.hosts[2]}).applyCommitted()
		if actual := g.core.Applied(); actual != expected {
			t.Errorf("with hasRollups = %t, the replay applied index %d, expected %d", hasRollups, actual, expected)
		}
	}
}

// startReplicaWithRecoveries starts a replica in term that has applied index 1, and has a final rollup file of an unknown term.
// Its WAL continues with one committed forced recovery for each of survivors, in epochs 1, 2 and so on.
func startReplicaWithRecoveries(t *testing.T, term topology.Term, survivors []topology.ReplicaID) (*hostPair, *group) {
	t.Helper()
	return startPreparedReplica(t, term, func(replayed *replayedGroup) error {
		state, target := &replayed.state, replayed.group.store
		target.Seal(store.Position{Index: 1, Term: 1})
		state.Base, state.Commit = consensus.Position{Index: 1, Term: 1}, 1
		for index, survivor := range survivors {
			state.Commit++
			position := consensus.Position{Index: state.Commit, Term: consensus.NewEpochTerm(uint32(index+1), 0)}
			membership := consensus.Membership{Position: position, Voters: []topology.ReplicaID{survivor}}
			state.Entries = append(state.Entries, consensus.Entry{Term: position.Term, Kind: consensus.EntryMembership, Data: membership.Marshal()})
		}
		file := downloadFinalRollups(t, target).file
		defer file.Close()
		return errors.Join(target.Flush(), target.Install(file, store.Position{}))
	})
}

func TestReplicaThatJoinedAfterTheForcedRecoveriesKeepsItsRollups(t *testing.T) {
	own, other := topology.NewReplicaID(2, 1), topology.NewReplicaID(1, 0)
	for name, test := range map[string]struct {
		survivors                    []topology.ReplicaID
		epoch                        uint32
		hasSender, isKept, isApplied bool
	}{
		"without a sender":                  {survivors: []topology.ReplicaID{other}, epoch: 1, isKept: true, isApplied: true},
		"with a sender":                     {survivors: []topology.ReplicaID{other, other}, epoch: 2, hasSender: true, isKept: true, isApplied: true},
		"unknown recovery without a sender": {survivors: []topology.ReplicaID{other}, epoch: 2, isKept: true},
		"unknown recovery with a sender":    {survivors: []topology.ReplicaID{other}, epoch: 2, hasSender: true, isApplied: true},
		"own recovery":                      {survivors: []topology.ReplicaID{own, other}, epoch: 2, isApplied: true},
		"own recovery between others":       {survivors: []topology.ReplicaID{other, own, other}, epoch: 3, hasSender: true, isApplied: true},
	} {
		t.Run(name, func(t *testing.T) {
			pair, g := startReplicaWithRecoveries(t, consensus.NewEpochTerm(test.epoch, 0), test.survivors)
			pair.hosts[2].maintenance.checkRollupEpoch(g, test.hasSender)
			pair.runTicks(HeartbeatTicks)
			if isKept, isApplied := g.store.HasRollupsAfter(1), g.core.Applied() > 1; isKept != test.isKept || isApplied != test.isApplied {
				t.Errorf("isKept = %t and isApplied = %t, expected %t and %t", isKept, isApplied, test.isKept, test.isApplied)
			}
		})
	}
}

func TestEpochCheckAwaitsARunningRollupRemoval(t *testing.T) {
	pair, g := startReplicaWithRollups(t, consensus.NewEpochTerm(1, 0), 0)
	h := pair.hosts[2]
	h.maintenance.checkRollupEpoch(g, true)
	if err := h.ForceRecovery(0); err != nil {
		t.Fatal(err)
	}
	if h.maintenance.checkRollupEpoch(g, false) {
		t.Fatal("checkRollupEpoch succeeded before the removal of the files ended")
	}
	pair.runTicks(1)
	if !h.maintenance.checkRollupEpoch(g, false) {
		t.Fatal("checkRollupEpoch failed after the removal of the files")
	}
}

// startReplicaWithDroppedRollups returns a replica in epoch 1 whose first segment relies on final rollups that it has quarantined.
func startReplicaWithDroppedRollups(t *testing.T) (*hostPair, *group) {
	t.Helper()
	pair, g := startPreparedReplica(t, consensus.NewEpochTerm(1, 0), func(replayed *replayedGroup) error {
		sender, _, err := store.Open(memfs.New(), "/sender", store.NewShared(store.SharedOptions{}))
		if err != nil {
			return err
		}
		for index, command := range [][]byte{encodeBatchAt(0, "power"), store.EncodeRetention(segment.Day, math.MinInt64)} {
			sender.Apply(topology.LogIndex(index+1), command)
			sender.Seal(store.Position{Index: topology.LogIndex(index + 1), Term: 1})
			err = errors.Join(err, sender.Flush())
		}
		for err == nil && sender.NeedsMerge() {
			err = sender.Merge(t.Context())
		}
		replayed.state.Base, replayed.state.Commit = consensus.Position{Index: 1, Term: 1}, 1
		return errors.Join(err, copyPinnedFile(sender.PinRollups(0), replayed.group.store), copyPinnedFile(sender.PinSegment(1), replayed.group.store))
	})
	pair.hosts[2].maintenance.checkRollupEpoch(g, true)
	pair.runTicks(1)
	if _, isMissing := g.store.FindMissingRollups(); !isMissing {
		t.Fatalf("the store with index %d lacks no rollups", g.store.Durable().Index)
	}
	return pair, g
}

func copyPinnedFile(pinned *store.PinnedSegment, target *store.Store) error {
	defer pinned.Release()
	download, err := target.BeginDownload(pinned.Descriptor())
	if err != nil {
		return err
	}
	defer download.Close()
	content := make([]byte, pinned.Descriptor().Bytes())
	_, err = pinned.ReadFile(0, 0, content)
	return errors.Join(err, download.Write(content), download.Finish(), target.Install(download, store.Position{}))
}

func TestForcedRecoveryRestoresQuarantinedRollups(t *testing.T) {
	pair, g := startReplicaWithDroppedRollups(t)
	if err := pair.hosts[2].ForceRecovery(0); err != nil {
		t.Fatal(err)
	}
	pair.runTicks(3 * ElectionTicks)
	if !g.core.IsReady() || g.store.NeedsRepair() {
		t.Fatalf("the survivor has the status %+v, expected a ready leader with all rollups", g.status())
	}
}

func TestQuarantinedRollupsAreReplacedBeforeTheNextSegment(t *testing.T) {
	pair, g := startReplicaWithDroppedRollups(t)
	// Every call fails, as if the sender's rollups were damaged, which must not block the catch-up.
	for _, expected := range []bool{true, false, true} {
		pair.hosts[2].receiver.startOfferedDownload(g)
		if actual := g.transfer.download.isRepair; actual != expected {
			t.Fatalf("the download is a repair: %t, expected %t", actual, expected)
		}
		pair.runTicks(1)
	}
}
