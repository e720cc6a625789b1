package replica

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const quarantineMessage = "damaged files were quarantined"

// newFlushedHostPair returns a hostPair in which both replicas have a segment.
func newFlushedHostPair(t *testing.T) *hostPair {
	pair := newHostPair(t)
	for _, h := range pair.hosts[1:] {
		g := h.groups.find(0)
		g.sealMemtable()
		if err := g.store.Flush(); err != nil || g.store.Durable().Index == 0 {
			t.Fatalf("Flush returned %v at index %d, expected a segment", err, g.store.Durable().Index)
		}
		h.maintenance.updateDurableIndex(g)
	}
	return pair
}

// reopenWithoutPaths opens a copy of the disk of h that lacks paths, and returns the new Host and its log.
func reopenWithoutPaths(t *testing.T, h *Host, paths ...string) (*Host, string) {
	disk := h.options.FS.(*memfs.FS).Clone()
	disk.SetHook(nil)
	for _, path := range paths {
		if err := disk.RemoveAll(path); err != nil {
			t.Fatal(err)
		}
	}
	var log strings.Builder
	options := newHostOptions(h.options.Node, disk)
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	reopened, err := OpenHost(options, pairEnvironment{&hostPair{}, options.Node})
	if err != nil {
		t.Fatal(err)
	}
	return reopened, log.String()
}

func TestInterruptedDeletionOfAReplicaIsNoDamage(t *testing.T) {
	pair := newFlushedHostPair(t)
	h := pair.hosts[2]
	g := h.groups.find(0)
	g.jobCount++ // It delays the deletion of the files.
	h.lifecycle.dropGroup(g)
	pair.runTicks(HeartbeatTicks)
	if _, log := reopenWithoutPaths(t, h, filepath.Join(h.groupDirectory(0, g.core.ID()), "MANIFEST")); strings.Contains(log, quarantineMessage) {
		t.Fatalf("the log reports damage of a dropped replica: %s", log)
	}
}

func TestQuarantineSurvivesTheLossOfTheWAL(t *testing.T) {
	h := newFlushedHostPair(t).hosts[2]
	directory := h.groupDirectory(0, h.groups.find(0).core.ID())
	h, log := reopenWithoutPaths(t, h, filepath.Join(directory, "MANIFEST"), filepath.Join(h.options.Directory, "wal"))
	if status := h.groups.find(0).status(); !strings.Contains(log, quarantineMessage) || !status.IsRecovering {
		t.Fatalf("the replica has the status %+v and the log %q, expected a recovery from damage", status, log)
	}
	h, _ = reopenWithoutPaths(t, h)
	if names, err := h.options.FS.List(filepath.Join(directory, "quarantine", "1")); len(names) == 0 {
		t.Fatalf("the quarantine is empty (error: %v), expected a segment", err)
	}
}

// callingEnvironment is a pairEnvironment that delivers calls.
type callingEnvironment struct{ pairEnvironment }

func (env callingEnvironment) Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	reply, err := env.pair.hosts[node].PrepareCall(request)
	if err != nil {
		return nil, err
	}
	return reply(ctx)
}

func TestStatusShowsADownloadWithoutSpace(t *testing.T) {
	pair := newFlushedHostPair(t)
	disk := pair.hosts[2].options.FS.(*memfs.FS).Clone()
	options := newHostOptions(2, disk)
	options.Witness = pair.hosts[2].options.Witness
	h, err := OpenHost(options, callingEnvironment{pairEnvironment{pair, 2}})
	if err != nil {
		t.Fatal(err)
	}
	pair.hosts[2] = h
	g := h.groups.find(0)
	for _, isFull := range []bool{true, false} {
		disk.SetHook(func(operation memfs.Operation, path string) error {
			if isFull && operation == memfs.OperationWrite && filepath.Ext(path) == ".partial" {
				return syscall.ENOSPC
			}
			return nil
		})
		h.receiver.startDownload(&download{group: g, from: 1, index: 1}, encodeCall(callDescribe, 0, 1))
		pair.runTicks(HeartbeatTicks)
		if actual := g.status().LacksDownloadSpace; actual != isFull {
			t.Fatalf("LacksDownloadSpace is %t, expected %t", actual, isFull)
		}
	}
}

// timeoutEnvironment is a pairEnvironment whose calls record their timeouts, and fail at once.
type timeoutEnvironment struct {
	pairEnvironment
	timeouts *[]time.Duration
}

func (env timeoutEnvironment) Call(ctx context.Context, _ topology.NodeID, _ []byte) ([]byte, error) {
	deadline, _ := ctx.Deadline()
	*env.timeouts = append(*env.timeouts, time.Until(deadline))
	return nil, context.DeadlineExceeded
}

func TestRepairWaitsLongOnlyAfterItHasAskedEachPeer(t *testing.T) {
	pair := newFlushedHostPair(t)
	h := pair.hosts[2]
	var timeouts []time.Duration
	h.env = timeoutEnvironment{pairEnvironment{pair, 2}, &timeouts}
	g, disk := h.groups.find(0), h.options.FS.(*memfs.FS)
	for _, file := range disk.ListFiles(h.groupDirectory(0, g.core.ID())) {
		if filepath.Ext(file.Path) == ".segment" {
			if err := disk.FlipBits(file.Path, 1, 1); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := g.store.VerifyFiles(t.Context()); err != nil {
		t.Fatal(err)
	}
	pair.runTicks(4 * transferRetryTicks)
	if len(timeouts) < 2 || timeouts[0] > 2*time.Second || timeouts[1] <= 2*time.Second {
		t.Fatalf("the calls have the timeouts %v, expected at most 2 s and then more", timeouts)
	}
}
