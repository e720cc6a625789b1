package replica

import (
	"errors"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
)

// installFinalRollups gives target a peer's final rollup file of day 0, which reflects log index 2.
func installFinalRollups(t *testing.T, target *store.Store) error {
	sender, _, err := store.Open(memfs.New(), "/sender", store.NewShared(store.SharedOptions{}))
	if err != nil {
		return err
	}
	sender.Apply(1, encodeBatchAt(0, "power"))
	sender.Apply(2, store.EncodeRetention(segment.Day, math.MinInt64))
	sender.Seal(store.Position{Index: 2, Term: 1})
	if err := errors.Join(sender.Flush(), sender.Compact(t.Context())); err != nil {
		return err
	}
	pinned := sender.PinRollups(0)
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

// The replica restarts in mid catch-up after an earlier forced recovery, and its peers are gone.
func TestReplicaWithoutALeaderKeepsReceivedRollups(t *testing.T) {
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
		err = installFinalRollups(t, replayed.group.store)
	}
	if err != nil {
		t.Fatal(err)
	}
	replayed.state.HardState.Term = consensus.NewEpochTerm(1, 0)
	h.lifecycle.startGroup(replayed, true)
	pair.runTicks(ElectionTicks)
	if !replayed.group.store.HasRollupsAfter(0) {
		t.Fatal("the replica has dropped the last copy of its final rollups")
	}
	if h.maintenance.prepareNextEntry(replayed.group) {
		t.Fatal("the replica may apply entries beside rollups of an unknown epoch")
	}
}
