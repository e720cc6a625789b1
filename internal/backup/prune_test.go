package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/vfs"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
)

// fakeBucket is a remoteFS with hooks. Each hook runs once, for the first path that contains its key.
type fakeBucket struct {
	vfs.FS
	beforeRemove, beforeRename map[string]func()
	// delaysRemoval makes the next removal of a segment succeed only at its second request. The first goes to delayedPath.
	delaysRemoval bool
	delayedPath   string
	unknownCount  int64
}

func (b *fakeBucket) CountUnknownRemovals() int64 { return b.unknownCount }

func runHook(hooks map[string]func(), path string) {
	for key, hook := range hooks {
		if strings.Contains(path, key) {
			delete(hooks, key)
			hook()
		}
	}
}

func (b *fakeBucket) Rename(oldPath, newPath string) error {
	runHook(b.beforeRename, newPath)
	return b.FS.Rename(oldPath, newPath)
}

func (b *fakeBucket) Create(path string) (vfs.File, error) {
	if err := b.MkdirAll(path[:strings.LastIndexByte(path, '/')]); err != nil {
		return nil, err
	}
	return b.FS.Create(path)
}

func (b *fakeBucket) List(directory string) ([]string, error) {
	if err := b.MkdirAll(directory); err != nil {
		return nil, err
	}
	names, err := b.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, vfs.TemporarySuffix) }), err
}

func (b *fakeBucket) Remove(path string) error {
	runHook(b.beforeRemove, path)
	if b.delaysRemoval && strings.HasSuffix(path, segmentSuffix) {
		b.delaysRemoval, b.delayedPath = false, path
		b.unknownCount++
	}
	return b.FS.Remove(path)
}

// newReplicas returns two engines whose files differ, as those of two replicas may.
func newReplicas(t *testing.T) (first, second *testEngine) {
	first, second = newTestEngine(t), newTestEngine(t)
	first.writeSegments(10)
	second.writeSegments(20)
	return first, second
}

func createBackup(t *testing.T, directory Directory, engine *testEngine, clusterID string) *Manifest {
	t.Helper()
	options := engine.buildOptions(nil)
	options.ClusterID = clusterID
	result, err := directory.Create(t.Context(), options)
	requireNoError(t, err)
	return result.Manifest
}

// requireBackups requires that exactly the expected backups exist, and are intact.
func requireBackups(t *testing.T, directory Directory, expected ...*Manifest) {
	t.Helper()
	names, err := directory.ListNames()
	requireNoError(t, err)
	if !slices.EqualFunc(names, expected, func(name string, manifest *Manifest) bool { return name == manifest.Name }) {
		t.Fatalf("the backups are %v, expected %d others", names, len(expected))
	}
	for _, name := range names {
		manifest, err := directory.ReadManifest(name)
		requireNoError(t, err)
		requireNoError(t, directory.Verify(t.Context(), manifest))
	}
}

func pruneToOne(t *testing.T, directory Directory) {
	t.Helper()
	_, err := directory.Prune(1)
	requireNoError(t, err)
}

func TestPruneKeepsTheBackupsOfOtherClusters(t *testing.T) {
	directory := newDirectory(memfs.New())
	first, second := newReplicas(t)
	oldest := createBackup(t, directory, first, "other")
	createBackup(t, directory, second, "own")
	later := createBackup(t, directory, first, "other")
	newest := createBackup(t, directory, second, "own")
	pruneToOne(t, directory)
	requireBackups(t, directory, oldest, later, newest)
}

func TestPruneKeepsAPinnedBackup(t *testing.T) {
	for name, directory := range map[string]Directory{
		"directory": {FS: vfs.OS, Path: t.TempDir(), Concurrency: 1}, "bucket": newDirectory(&fakeBucket{FS: memfs.New()}),
	} {
		t.Run(name, func(t *testing.T) {
			first, second := newReplicas(t)
			pinned := createBackup(t, directory, first, "")
			newest := createBackup(t, directory, second, "")
			var releases []func() error
			for _, holder := range []string{"n1", "n1.example"} {
				release, err := directory.Pin(pinned.Name, holder)
				requireNoError(t, err)
				releases = append(releases, release)
			}
			for _, release := range releases {
				pruneToOne(t, directory)
				requireBackups(t, directory, pinned, newest)
				requireNoError(t, release())
			}
			pruneToOne(t, directory)
			requireBackups(t, directory, newest)
			if _, err := directory.Pin(pinned.Name, "n1"); !errors.Is(err, ErrBackupRemoved) {
				t.Fatalf("pinning a removed backup: %v, expected %v", err, ErrBackupRemoved)
			}
		})
	}
}

func TestPinDuringPruneKeepsTheBackup(t *testing.T) {
	bucket := &fakeBucket{FS: memfs.New()}
	directory := newDirectory(bucket)
	first, second := newReplicas(t)
	pinned := createBackup(t, directory, first, "")
	newest := createBackup(t, directory, second, "")
	bucket.beforeRemove = map[string]func(){manifestSuffix: func() {
		_, err := directory.Pin(pinned.Name, "n1")
		requireNoError(t, err)
	}}
	pruneToOne(t, directory)
	requireBackups(t, directory, pinned, newest)
}

// The lock of the pruning command expires at different steps, and another command adds a backup with the old file.
func TestPruneWithoutItsLockRemovesNoFileOfANewBackup(t *testing.T) {
	for _, step := range []string{"before the announcement", "before the removal", "after a delayed removal"} {
		t.Run(step, func(t *testing.T) {
			bucket := &fakeBucket{FS: memfs.New()}
			directory := newDirectory(bucket)
			first, second := newReplicas(t)
			createBackup(t, directory, first, "")
			expected := []*Manifest{createBackup(t, directory, second, "")}
			addBackup := func() { expected = append(expected, createBackup(t, directory, first, "")) }
			switch step {
			case "before the announcement":
				bucket.beforeRename = map[string]func(){removalsDirectory: addBackup}
			case "before the removal":
				bucket.beforeRemove = map[string]func(){segmentSuffix: addBackup}
			default:
				bucket.delaysRemoval = true
			}
			pruneToOne(t, directory)
			if bucket.delayedPath != "" {
				addBackup()
				_ = bucket.FS.Remove(bucket.delayedPath) // It finds nothing if the new backup has avoided the name.
			}
			if len(expected) != 2 {
				t.Fatal("no backup was added")
			}
			requireBackups(t, directory, expected...)
			requireRestore(t, directory, "", memfs.New(), computeDigest(t, first.store))
		})
	}
}

func TestBackupWithoutItsLockFailsIfItsFileIsRemoved(t *testing.T) {
	bucket := &fakeBucket{FS: memfs.New()}
	directory := newDirectory(bucket)
	first, second := newReplicas(t)
	kept := createBackup(t, directory, first, "")
	bucket.beforeRename = map[string]func(){manifestSuffix: func() { pruneToOne(t, directory) }}
	if _, err := directory.Create(t.Context(), second.buildOptions(nil)); err == nil {
		t.Error("the backup succeeded, expected an error for its removed file")
	}
	requireBackups(t, directory, kept)
}
