package replica

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const setAsidePath = "/data/" + SetAsideDirectory + "/0-0"

func openDisk(t *testing.T, disk *memfs.FS) *hostPair {
	t.Helper()
	pair := &hostPair{}
	var err error
	if pair.hosts[2], err = OpenHost(newHostOptions(2, disk), pairEnvironment{pair, 2}); err != nil {
		t.Fatal(err)
	}
	return pair
}

// requireSetAsideLog requires that the directory which disk has set aside holds a log through expected, without the WAL and after a restart.
func requireSetAsideLog(t *testing.T, disk *memfs.FS, expected topology.LogIndex) {
	t.Helper()
	if err := errors.Join(disk.RemoveAll("/data/wal"), disk.RemoveAll("/data/shards/0-0"), disk.Rename(setAsidePath, "/data/shards/0-0")); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		pair := openDisk(t, disk)
		if actual := pair.hosts[2].groups.find(0).core.LastIndex(); actual != expected {
			t.Fatalf("the replica that was set aside ends at index %d, expected %d", actual, expected)
		}
		pair.runTicks(HeartbeatTicks)
		disk = disk.Clone()
	}
}

func TestSetAsideReplicaKeepsItsWholeLogAfterAnyCrash(t *testing.T) {
	pair := newHostPair(t)
	h, random := pair.hosts[2], rand.New(rand.NewPCG(1, 2))
	pair.runTicks(HeartbeatTicks)
	g, disk := h.groups.find(0), h.options.FS.(*memfs.FS)
	expected := g.core.LastIndex()
	if g.durableIndex == 0 || g.durableIndex == expected {
		t.Fatalf("the segments end at index %d, expected that they hold a part of %d entries", g.durableIndex, expected)
	}
	var crashed []*memfs.FS
	disk.SetHook(func(memfs.Operation, string) error {
		crashed = append(crashed, disk.Crash(random))
		return nil
	})
	isSaved := h.SetAsideReplica(0, g.core.ID(), 0)
	pair.runTicks(1)
	if isDone, err := isSaved(); !isDone || h.DropReplica(0, g.core.ID()) != nil {
		t.Fatalf("the replica was not set aside and dropped: %v", err)
	}
	pair.runTicks(3 * HeartbeatTicks)
	disk.SetHook(nil)
	for _, copied := range crashed {
		if kept := openDisk(t, copied).hosts[2].groups.find(0); kept == nil {
			requireSetAsideLog(t, copied.Clone(), expected)
		} else if actual := kept.core.LastIndex(); actual != expected {
			t.Fatalf("after a crash before the drop the log ends at index %d, expected %d", actual, expected)
		}
	}
	requireSetAsideLog(t, disk.Clone(), expected)
}

func TestReplicaIsNotSetAsideWithoutItsLog(t *testing.T) {
	pair := newHostPair(t)
	h := pair.hosts[2]
	h.options.FS.(*memfs.FS).SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && filepath.Base(path) == savedLogName+".tmp" {
			return syscall.ENOSPC
		}
		return nil
	})
	isSaved := h.SetAsideReplica(0, h.groups.find(0).core.ID(), 0)
	pair.runTicks(1)
	if isDone, err := isSaved(); isDone || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the condition holds: %t, with error %v; expected ENOSPC", isDone, err)
	}
}

func TestEmptyReplicaIsDeleted(t *testing.T) {
	disk := memfs.New()
	pair := openDisk(t, disk)
	h := pair.hosts[2]
	id := h.groups.find(0).core.ID()
	h.SetAsideReplica(0, id, 0)
	pair.runTicks(1)
	if err := h.DropReplica(0, id); err != nil {
		t.Fatal(err)
	}
	pair.runTicks(3 * HeartbeatTicks)
	if names, _ := disk.List("/data"); slices.Contains(names, SetAsideDirectory) {
		t.Errorf("the data directory has %v, expected nothing to be set aside", names)
	}
	if _, err := disk.List("/data/shards/0-0"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("listing the replica gave error %v, expected that it is deleted", err)
	}
}

// The node has returned on a disk from before its replica was replaced by another one on the same node.
func TestPredecessorOnAnOldDiskIsSetAside(t *testing.T) {
	original := newFlushedHostPair(t).hosts[2]
	disk := original.options.FS.(*memfs.FS).Clone()
	pair := openDisk(t, disk)
	h, successor := pair.hosts[2], topology.NewReplicaID(2, 7)
	core := h.groups.find(0).core
	request, _ := core.RequestPlacement()
	core.ConfirmPlacement(request, consensus.Placement{Replicas: []topology.ReplicaID{1, successor}})
	pair.runTicks(4 * HeartbeatTicks)
	if actual := h.groups.find(0).core.ID(); actual != successor {
		t.Fatalf("the node has replica %v, expected %v", actual, successor)
	}
	if err := disk.RemoveAll("/data/shards/0-7"); err != nil {
		t.Fatal(err)
	}
	requireSetAsideLog(t, disk.Clone(), original.groups.find(0).core.LastIndex())
}

func TestFenceOutlastsARestartBeforeItsSync(t *testing.T) {
	for name, test := range map[string]struct{ hasFrameInFlight, isSynced bool }{
		"idle disk": {}, "earlier frame completes": {hasFrameInFlight: true}, "disk recovers": {isSynced: true},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newHostPair(t)
			pair.hosts[1] = nil
			h := pair.hosts[2]
			if test.hasFrameInFlight {
				h.groups.find(0).core.RewriteAfter(0)
				h.persistence.queueSync(h.groups.find(0))
				h.StartSync()
			}
			if _, err := h.Fence(0, h.groups.find(0).core.ID(), 1); err != nil {
				t.Fatal(err)
			}
			h.KeepFenceWithoutDisk(0)
			for _, input := range pair.queue {
				input()
			}
			pair.queue = nil
			if test.isSynced {
				pair.runTicks(1)
			}
			options := newHostOptions(2, h.options.FS.(*memfs.FS).Clone())
			options.Witness = h.options.Witness
			if incarnation, _, _ := options.Witness.Load(); (incarnation == h.options.WAL.Incarnation) != test.isSynced {
				t.Errorf("the witness has incarnation %d, expected the WAL's only after the sync", incarnation)
			}
			restarted, err := OpenHost(options, pairEnvironment{&hostPair{}, 2})
			if err != nil {
				t.Fatal(err)
			}
			if status := restarted.groups.find(0).status(); !status.IsPolling || status.HasLostData {
				t.Errorf("the status is %+v, expected a poll without a loss of data", status)
			}
		})
	}
}

func TestReplicaWithARedundantLogIsSetAsideOnlyForOtherData(t *testing.T) {
	for name, test := range map[string]struct {
		laterEntryCount         topology.LogIndex
		hasQuarantine, expected bool
	}{"no other data": {0, false, false}, "later entry": {1, false, true}, "quarantine": {0, true, true}} {
		pair := newHostPair(t)
		h := pair.hosts[2]
		g, disk := h.groups.find(0), h.options.FS
		if test.hasQuarantine {
			if err := disk.MkdirAll("/data/shards/0-0/" + manifest.QuarantineName); err != nil {
				t.Fatal(err)
			}
		}
		isSaved := h.SetAsideReplica(0, g.core.ID(), g.core.LastIndex()-test.laterEntryCount)
		pair.runTicks(1)
		if isDone, err := isSaved(); !isDone || h.DropReplica(0, g.core.ID()) != nil {
			t.Fatalf("%s: the replica was not dropped: %v", name, err)
		}
		pair.runTicks(3 * HeartbeatTicks)
		if _, err := disk.List(setAsidePath); (err == nil) != test.expected {
			t.Errorf("%s: listing %s gave error %v, expected it to exist: %t", name, setAsidePath, err, test.expected)
		}
	}
}
