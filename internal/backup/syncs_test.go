package backup

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const syncLatency = 100 * time.Millisecond

// delaySyncs adds syncLatency to each operation that syncs, and calls onSync before the operation takes effect.
func delaySyncs(fileSystem *memfs.FS, onSync func()) {
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory || operation == memfs.OperationMkdir {
			time.Sleep(syncLatency)
			onSync()
		}
		return nil
	})
}

// buildShardOptions returns the options for shardCount equal shards.
func buildShardOptions(t *testing.T, shardCount, segmentCount int) Options {
	engine := newTestEngine(t)
	engine.writeSegments(slices.Repeat([]int{10}, segmentCount)...)
	options := engine.buildOptions(nil)
	options.ShardCount = shardCount
	return options
}

func TestSyncLatenciesDoNotAddUp(t *testing.T) {
	// The root, the shards' directories, the files, the shards' directories again, the manifest and the root again.
	const stepCount = 6
	for _, size := range []struct{ shardCount, segmentCount int }{{1, 1}, {1, 100}, {60, 4}, {60, 6}} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, options := memfs.New(), buildShardOptions(t, size.shardCount, size.segmentCount)
			delaySyncs(fileSystem, func() {})
			start := time.Now()
			_, err := newDirectory(fileSystem).Create(t.Context(), options)
			requireNoError(t, err)
			expected := time.Duration(stepCount+size.shardCount*size.segmentCount/maxSyncCount) * syncLatency
			if duration := time.Since(start); duration > expected {
				t.Errorf("%+v: the backup took %v, expected at most %v", size, duration, expected)
			}
		})
	}
}

func TestPowerLossDuringConcurrentSyncsLeavesNoDamagedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, options := memfs.New(), buildShardOptions(t, 3, 4)
		var seed atomic.Uint64
		// checkCrashes returns the lowest count of backups after a power loss.
		checkCrashes := func() int {
			backupCount := 1
			for range 8 {
				directory := newDirectory(fileSystem.Clone().Crash(rand.New(rand.NewPCG(seed.Add(1), 0))))
				names, _ := directory.ListNames() // The directory may not exist yet.
				backupCount = min(backupCount, len(names))
				for _, name := range names {
					manifest, err := directory.ReadManifest(name)
					if err == nil {
						err = directory.Verify(t.Context(), manifest)
					}
					if err != nil {
						t.Errorf("backup %s after a power loss: %v", name, err)
					}
				}
				files, _ := directory.listAllFiles()
				for _, file := range files {
					if content, err := vfs.ReadFile(directory.FS, directory.locateFile(file)); err != nil || xxh3.Hash128(content).Bytes() != file.Hash {
						t.Errorf("%s has other contents after a power loss, error %v", directory.locateFile(file), err)
					}
				}
			}
			return backupCount
		}
		delaySyncs(fileSystem, func() { checkCrashes() })
		_, err := newDirectory(fileSystem).Create(t.Context(), options)
		requireNoError(t, err)
		if checkCrashes() == 0 {
			t.Error("a power loss removed a backup that had succeeded")
		}
	})
}

func TestFailedSyncOfASegmentFailsTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, options := memfs.New(), buildShardOptions(t, 3, 4)
		var syncCount atomic.Int64
		fileSystem.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && strings.Contains(path, segmentSuffix) && syncCount.Add(1) == 5 {
				time.Sleep(syncLatency) // The failure follows the last copy.
				return syscall.EIO
			}
			return nil
		})
		directory := newDirectory(fileSystem)
		_, err := directory.Create(t.Context(), options)
		if names, _ := directory.ListNames(); !errors.Is(err, syscall.EIO) || len(names) > 0 || fileSystem.OpenFileCount() > 0 {
			t.Fatalf("error %v, backups %v and %d open files, expected only EIO", err, names, fileSystem.OpenFileCount())
		}
	})
}
