package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// faultScript is a fixed history with flushes, merges, a deletion, retention and overlapping installs.
type faultScript struct {
	entries []testEntry
	sender  *testReplica
}

func newFaultScript(t *testing.T) *faultScript {
	workload := newWorkload(rand.New(rand.NewPCG(7, 7)))
	workload.sourceCount, workload.fieldCount, workload.period, workload.maintenance = 2, 4, 30e9, false
	for len(workload.entries) < 30 {
		workload.appendEntry()
	}
	workload.entries = append(workload.entries, workload.makeDeletion(), workload.makeRetention(workload.now))
	script := &faultScript{entries: workload.entries, sender: openReplica(t, memfs.New(), makeSmallOptions())}
	for _, index := range []int{10, 16, 22, 28} {
		script.sender.applyThrough(script.entries, index)
		requireNoError(t, script.sender.flushAll())
	}
	return script
}

// listSteps returns the script for replica. Each step can be repeated after an error.
func (s *faultScript) listSteps(replica *testReplica) (steps []func() error) {
	flushThrough := func(index int) func() error {
		return func() error {
			replica.applyThrough(s.entries, index)
			return replica.flushAll()
		}
	}
	installAt := func(applied int, index topology.LogIndex) func() error {
		return func() error {
			replica.applyThrough(s.entries, applied)
			return replica.installFrom(s.sender.Store, index)
		}
	}
	return []func() error{
		flushThrough(2), flushThrough(5), flushThrough(7), replica.mergeAll,
		installAt(12, 13), // It must flush its memtable first.
		installAt(16, 17), installAt(25, 3), flushThrough(26), installAt(27, 28), replica.mergeAll,
		flushThrough(len(s.entries)), replica.mergeAll,
		func() error { return errors.Join(replica.Compact(context.Background()), replica.Scrub(1<<30)) },
	}
}

// checkRecovery opens a crashed file system, which must hold a prefix of the log through at least minIndex.
func (s *faultScript) checkRecovery(t *testing.T, crashed *memfs.FS, minIndex topology.LogIndex) {
	t.Helper()
	recovered := openReplica(t, crashed, makeSmallOptions())
	if recovered.applied < minIndex {
		t.Fatalf("durable index is %d after the crash, expected at least %d", recovered.applied, minIndex)
	}
	expected := replayIntoModel(s.entries[:recovered.applied])
	expected.requireEqual(t, recovered.Store)
	requireNoError(t, recovered.checkBatchIDs(s.entries, expected.floors.Readings))
	requireNoLeftovers(t, crashed, recovered.Store)
	requireIntactRollups(t, recovered.Store)
}

// requireIntactRollups fails if a listed rollup file is missing. Queries would hide that while the readings exist.
func requireIntactRollups(t *testing.T, store *Store) {
	t.Helper()
	for _, stored := range store.versions.Current().Rollups.ListFiles() {
		if stored.Damaged() {
			t.Fatalf("the listed rollup file %s is missing or damaged", stored.Path())
		}
	}
}

func requireNoLeftovers(t *testing.T, fileSystem *memfs.FS, store *Store) {
	t.Helper()
	files := slices.DeleteFunc(fileSystem.ListFiles(testDirectory), func(file memfs.FileInfo) bool {
		return path.Base(file.Path) == manifest.FileName || path.Base(file.Path) == manifest.RollupFileName
	})
	if len(files) != len(store.versions.Current().Files) {
		t.Fatalf("the files %v remain, expected the %d listed ones", files, len(store.versions.Current().Files))
	}
}

func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	script, fileSystem, random := newFaultScript(t), memfs.New(), rand.New(rand.NewPCG(1, 2))
	replica := openReplica(t, fileSystem, makeSmallOptions())
	crashCount := 0
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead || operation == memfs.OperationOpen {
			return nil // A crash before a read equals one before the next change.
		}
		durableIndex := replica.Durable().Index
		for _, crashed := range []*memfs.FS{fileSystem.Crash(nil), fileSystem.Crash(random), fileSystem.Crash(random)} {
			script.checkRecovery(t, crashed, durableIndex)
		}
		// What a restarted process reports as durable must survive a power loss too.
		restarted := fileSystem.Clone()
		durableIndex = openReplica(t, restarted, makeSmallOptions()).applied
		script.checkRecovery(t, restarted.Crash(random), durableIndex)
		crashCount++
		return nil
	})
	for _, step := range script.listSteps(replica) {
		requireNoError(t, step())
	}
	t.Logf("crashed at %d operations", crashCount)
	if crashCount < 100 {
		t.Fatalf("the script has only %d operations", crashCount)
	}
}

func TestFailureOfEveryOperation(t *testing.T) {
	t.Parallel()
	script, random := newFaultScript(t), rand.New(rand.NewPCG(3, 4))
	for failedOperation := 0; ; failedOperation++ {
		fileSystem := memfs.New()
		replica := openReplica(t, fileSystem, makeSmallOptions())
		operationCount, checking := 0, false
		fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
			if checking || operation == memfs.OperationRead && random.IntN(8) > 0 {
				return nil
			}
			operationCount++
			if operationCount == failedOperation+1 {
				return syscall.ENOMEM
			}
			return nil
		})
		for _, step := range script.listSteps(replica) {
			err := step()
			if err == nil {
				continue
			}
			checking = true
			if !errors.Is(err, syscall.ENOMEM) {
				t.Fatalf("failure of operation %d caused the error %v", failedOperation, err)
			}
			replayIntoModel(script.entries[:replica.applied]).requireEqual(t, replica.Store)
			script.checkRecovery(t, fileSystem.Crash(random), replica.Durable().Index)
			script.checkRecovery(t, fileSystem.Clone(), replica.Durable().Index)
			requireNoError(t, step())
		}
		script.checkRecovery(t, fileSystem.Crash(random), topology.LogIndex(len(script.entries)))
		if operationCount <= failedOperation {
			t.Logf("failed each of %d operations", failedOperation)
			return
		}
	}
}

func TestFullDiskKeepsReadsAndLeavesNoFiles(t *testing.T) {
	t.Parallel()
	script, fileSystem := newFaultScript(t), memfs.New()
	replica := openReplica(t, fileSystem, makeSmallOptions())
	for _, index := range []int{5, 10, 15} {
		replica.applyThrough(script.entries, index)
		requireNoError(t, replica.flushAll())
	}
	replica.applyThrough(script.entries, 20)
	usedBytes := fileSystem.UsedBytes()
	for spareBytes := int64(0); ; spareBytes += 97 {
		fileSystem.SetCapacity(usedBytes + spareBytes)
		if spareBytes == 0 && !errors.Is(replica.mergeAll(), syscall.ENOSPC) {
			t.Fatal("a merge on a full disk did not fail with ENOSPC")
		}
		err := replica.flushAll()
		replayIntoModel(script.entries[:20]).requireEqual(t, replica.Store)
		if err == nil {
			break
		}
		if !errors.Is(err, syscall.ENOSPC) || fileSystem.UsedBytes() != usedBytes {
			t.Fatalf("flush failed with %v and left %d bytes in use, expected %d", err, fileSystem.UsedBytes(), usedBytes)
		}
	}
	script.checkRecovery(t, fileSystem.Crash(nil), 20)
}
