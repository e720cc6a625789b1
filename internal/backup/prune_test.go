package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// fakeBucket is a remoteFS with hooks. Each hook runs once, for the first path that contains its key.
type fakeBucket struct {
	vfs.FS
	beforeRemove, beforeRename map[string]func()
	// delaysRemoval makes the next removal of a segment succeed only at its second request. The first goes to delayedPath.
	delaysRemoval bool
	delayedPath   string
	unknownCount  int64
	// delaysManifest makes the next upload of a manifest take effect at finishUpload. Its call fails, unless retriesUpload.
	delaysManifest, retriesUpload bool
	finishUpload                  func() error
	unknownUploadCount            int64
}

func (b *fakeBucket) CountUnknownUploads() int64 { return b.unknownUploadCount }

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
	if b.delaysManifest && filepath.Dir(newPath) == "/backups" {
		encoded, err := vfs.ReadFile(b.FS, oldPath)
		b.delaysManifest, b.finishUpload = false, func() error { return errors.Join(err, vfs.WriteFileAtomically(b.FS, newPath, encoded)) }
		b.unknownUploadCount++
		if !b.retriesUpload {
			return os.ErrDeadlineExceeded
		}
	}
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

// pruneToNewest keeps only the newest backup of its cluster.
func pruneToNewest(directory Directory) error {
	newest, err := directory.ReadManifest("")
	if err == nil {
		_, err = directory.Prune(newest, 1)
	}
	return err
}

func pruneToOne(t *testing.T, directory Directory) {
	t.Helper()
	requireNoError(t, pruneToNewest(directory))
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

func TestDelayedManifestKeepsItsFiles(t *testing.T) {
	for _, origin := range []string{"failed backup", "retried upload", "pinned backup"} {
		t.Run(origin, func(t *testing.T) {
			bucket := &fakeBucket{FS: memfs.New(), delaysManifest: origin != "pinned backup", retriesUpload: origin == "retried upload"}
			directory := newDirectory(bucket)
			first, second := newReplicas(t)
			delayed, err := directory.Create(t.Context(), first.buildOptions(nil))
			if (err != nil) != (origin == "failed backup") {
				t.Fatalf("Create returned %v", err)
			}
			newest := createBackup(t, directory, second, "")
			if origin == "pinned backup" { // Prune removes the manifest, and then fails to write it again.
				bucket.delaysManifest = true
				bucket.beforeRemove = map[string]func(){manifestSuffix: func() {
					_, err := directory.Pin(delayed.Manifest.Name, "n1")
					requireNoError(t, err)
				}}
				if _, err := directory.Prune(newest, 1); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Fatalf("Prune returned %v, expected %v", err, os.ErrDeadlineExceeded)
				}
			}
			pruneToOne(t, directory)
			requireNoError(t, bucket.finishUpload())
			names, err := directory.ListNames()
			requireNoError(t, err)
			requireBackups(t, directory, &Manifest{Name: names[0]}, newest)
		})
	}
}

func TestPendingManifestExpires(t *testing.T) {
	bucket := &fakeBucket{FS: memfs.New(), delaysManifest: true}
	directory := newDirectory(bucket)
	first, second := newReplicas(t)
	_, createErr := directory.Create(t.Context(), first.buildOptions(nil))
	newest := createBackup(t, directory, second, "")
	copies, err := directory.listPinObjects(pendingDirectory)
	if err != nil || len(copies) != 1 {
		t.Fatalf("the pending copies are %v (error: %v), expected only that of the backup that failed with %v", copies, err, createErr)
	}
	requireNoError(t, bucket.Rename(copies[0].path, filepath.Join(directory.Path, pendingDirectory, copies[0].backupName+".1000000000.holder")))
	pruneToOne(t, directory)
	if files, err := directory.listAllFiles(); err != nil || !slices.Equal(files, newest.listFiles()) {
		t.Fatalf("the files are %v (error: %v), expected %v", files, err, newest.listFiles())
	}
}

// proxiedBucket returns the file at pagePath in place of the read of targetPath at which remainingReadCount reaches 0.
type proxiedBucket struct {
	*fakeBucket
	targetPath, pagePath string
	remainingReadCount   int
}

func (b *proxiedBucket) Open(path string) (vfs.File, error) {
	if path == b.targetPath {
		if b.remainingReadCount--; b.remainingReadCount == 0 {
			path = b.pagePath
		}
	}
	return b.FS.Open(path)
}

func TestPruneKeepsAManifestThatAProxyHasReplaced(t *testing.T) {
	// The first read selects the backups of the own cluster. The second is what Prune writes again for a pin.
	for readIndex, clusterID := range []string{"other", "own"} {
		t.Run(fmt.Sprint("read ", readIndex), func(t *testing.T) {
			bucket := &proxiedBucket{fakeBucket: &fakeBucket{FS: memfs.New()}, pagePath: "/page"}
			requireNoError(t, vfs.WriteFileAtomically(bucket.FS, bucket.pagePath, []byte("<html>Maintenance</html>")))
			directory := newDirectory(bucket)
			first, second := newReplicas(t)
			oldest, newest := createBackup(t, directory, first, clusterID), createBackup(t, directory, second, "own")
			bucket.targetPath, bucket.remainingReadCount = directory.locateManifest(oldest.Name), readIndex+1
			bucket.beforeRemove = map[string]func(){manifestSuffix: func() { t.Error("Prune removes a manifest that it could not read") }}
			_, _ = directory.Prune(newest, 1) // It may fail.
			requireBackups(t, directory, oldest, newest)
		})
	}
}

func TestPruneKeepsTheFilesOfAPendingManifestThatAProxyHasReplaced(t *testing.T) {
	bucket := &proxiedBucket{fakeBucket: &fakeBucket{FS: memfs.New(), delaysManifest: true}, pagePath: "/page"}
	requireNoError(t, vfs.WriteFileAtomically(bucket.FS, bucket.pagePath, []byte("<html>Maintenance</html>")))
	directory := newDirectory(bucket)
	first, second := newReplicas(t)
	_, createErr := directory.Create(t.Context(), first.buildOptions(nil))
	newest := createBackup(t, directory, second, "")
	copies, err := directory.listPinObjects(pendingDirectory)
	if err != nil || len(copies) != 1 {
		t.Fatalf("the pending copies are %v (error: %v), expected only that of the backup that failed with %v", copies, err, createErr)
	}
	bucket.targetPath, bucket.remainingReadCount = copies[0].path, 1
	if _, err := directory.Prune(newest, 1); err == nil || !strings.Contains(err.Error(), bucket.targetPath) {
		t.Errorf("Prune returned %v, expected an error that names %s", err, bucket.targetPath)
	}
	requireNoError(t, bucket.finishUpload())
	requireBackups(t, directory, &Manifest{Name: copies[0].backupName}, newest)
}
