package backup

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// The lock has expired between Create and Prune, and other commands have added backups.
func TestPruneRemovesOnlyEarlierBackupsOfItsOwnCluster(t *testing.T) {
	directory := newDirectory(&fakeBucket{FS: memfs.New()})
	first, second := newReplicas(t)
	other := createBackup(t, directory, first, "other")
	createBackup(t, directory, second, "own")
	kept, created := createBackup(t, directory, second, "own"), createBackup(t, directory, second, "own")
	later, laterOther := createBackup(t, directory, second, "own"), createBackup(t, directory, first, "other")
	_, err := directory.Prune(created, 2)
	requireNoError(t, err)
	requireBackups(t, directory, other, kept, created, later, laterOther)
}

func TestPruneRemovesNothingBesideADamagedManifest(t *testing.T) {
	disk := memfs.New()
	directory := newDirectory(disk)
	first, second := newReplicas(t)
	damaged, created := createBackup(t, directory, first, "other"), createBackup(t, directory, second, "own")
	path := directory.locateManifest(damaged.Name)
	requireNoError(t, disk.FlipBits(path, 60, 1))
	if _, err := directory.Prune(created, 1); err == nil || !strings.Contains(err.Error(), filepath.Base(path)) {
		t.Errorf("Prune returned %v, expected an error that names %s", err, path)
	}
	requireNoError(t, disk.FlipBits(path, 60, 1))
	requireBackups(t, directory, damaged, created)
}

func TestPruneRemovesNothingWithoutTheNewBackup(t *testing.T) {
	for _, missing := range []string{"manifest", "segment"} {
		directory := newDirectory(&fakeBucket{FS: memfs.New()})
		first, second := newReplicas(t)
		earlier, created := createBackup(t, directory, first, ""), createBackup(t, directory, second, "")
		paths := map[string]string{"manifest": directory.locateManifest(created.Name), "segment": directory.locateFile(created.listFiles()[0])}
		requireNoError(t, directory.FS.Remove(paths[missing]))
		if removedNames, err := directory.Prune(created, 1); err == nil || len(removedNames) > 0 {
			t.Errorf("without the %s, Prune removed %v with error %v, expected only an error", missing, removedNames, err)
		}
		requireNoError(t, directory.Verify(t.Context(), earlier))
	}
}

func TestPruneKeepsTheFilesOfARenamedManifest(t *testing.T) {
	directory := newDirectory(memfs.New())
	first, second := newReplicas(t)
	renamed, created := createBackup(t, directory, first, ""), createBackup(t, directory, second, "")
	requireNoError(t, directory.FS.Rename(directory.locateManifest(renamed.Name), directory.locateManifest("before-upgrade")))
	requireNoError(t, vfs.WriteFileAtomically(directory.FS, directory.locateManifest("notes"), []byte("text")))
	_, err := directory.Prune(created, 1)
	requireNoError(t, errors.Join(err, directory.Verify(t.Context(), renamed)))
}

func TestBackupWithoutRecheckAdoptsNoDamagedFile(t *testing.T) {
	for _, origin := range []string{"a failed backup", "a backup that is newer than the pruned one"} {
		t.Run(origin, func(t *testing.T) {
			disk := memfs.New()
			directory := newDirectory(disk)
			first, second := newReplicas(t)
			createBackup(t, directory, first, "")
			damaged := createBackup(t, directory, second, "")
			requireNoError(t, disk.FlipBits(directory.locateFile(damaged.listFiles()[0]), 5, 1))
			options := second.buildOptions(nil)
			options.TrustsPresentFiles, options.PrecedesPrune = true, origin != "a failed backup"
			if !options.PrecedesPrune {
				requireNoError(t, disk.Remove(directory.locateManifest(damaged.Name)))
			}
			result, err := directory.Create(t.Context(), options)
			requireNoError(t, err)
			requireNoError(t, directory.Verify(t.Context(), result.Manifest))
		})
	}
}

func TestBackupRepeatsAManifestUploadThatAGatewayHasAnswered(t *testing.T) {
	for _, pageCount := range []int64{1, maxAttemptCount} {
		mock := &mockBucket{objects: map[string][]byte{}, states: map[string]archiveState{}}
		var uploadCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && filepath.Dir(request.URL.Path) == "/backups/wind" && uploadCount.Add(1) <= pageCount {
				_, _ = io.WriteString(response, "<html>Maintenance</html>")
				return
			}
			mock.ServeHTTP(response, request)
		}))
		t.Cleanup(server.Close)
		bucket, err := s3.New(t.Context(), s3.Config{URL: "s3://backups/wind", Endpoint: server.URL, Region: "test", AccessKeyID: "key", SecretAccessKey: "secret"})
		requireNoError(t, err)
		directory, engine := Directory{FS: bucket, Path: bucket.Root, Concurrency: 1}, newTestEngine(t)
		engine.writeSegments(10)
		_, err = directory.Create(t.Context(), engine.buildOptions(nil))
		if names, _ := directory.ListNames(); (err == nil) != (len(names) == 1) || (err == nil) != (pageCount == 1) {
			t.Errorf("after %d pages: error %v and backups %v, expected a backup after 1 page, and otherwise an error", pageCount, err, names)
		}
	}
}

// An earlier release must refuse the manifest, because the later shards' files may be in the new format.
func TestManifestHasTheClusterStateAfterTheLastCopy(t *testing.T) {
	directory, engine := newDirectory(memfs.New()), newTestEngine(t)
	format := topology.Format6
	engine.afterFlush = func() { format = topology.Format7 }
	options := engine.buildOptions(nil)
	options.Format = format
	options.FetchClusterState = func(context.Context) (topology.FormatVersion, bool, error) { return format, true, nil }
	_, err := directory.Create(t.Context(), options)
	requireNoError(t, err)
	manifest, err := directory.ReadManifest("")
	requireNoError(t, err)
	if manifest.Version != 5 || !manifest.RequiresTokens {
		t.Errorf("the manifest has version %d and RequiresTokens %t, expected 5 and true", manifest.Version, manifest.RequiresTokens)
	}
}

func TestShardsOfABackupAgreeOnTheKeptSeries(t *testing.T) {
	changeRetention := func(engine *testEngine) {
		engine.applyCommand(store.EncodeKeep(keep.Declaration{Version: 2}))
		engine.applyCommand(store.EncodeRetention(segment.Day, math.MinInt64))
		engine.applyCommand(store.EncodeKeep(keep.Declaration{Version: 3, Selectors: []string{"power"}}))
	}
	// Otherwise the shards themselves differ, as they may after a forced recovery, which must not prevent backups.
	for _, reachesFirstShard := range []bool{true, false} {
		first, second := newReplicas(t)
		engines := []*testEngine{first, second}
		for _, engine := range engines {
			engine.applyCommand(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
		}
		changeRetention(second)
		if reachesFirstShard {
			second.afterFlush = func() { changeRetention(first) }
		}
		directory := newDirectory(memfs.New())
		_, err := directory.Create(t.Context(), Options{
			ShardCount: len(engines), OnShardDone: func() {},
			OpenStream: func(ctx context.Context, shard topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error) {
				return engines[shard].buildOptions(nil).OpenStream(ctx, shard, present, attempt)
			},
		})
		requireNoError(t, err)
		requireRestore(t, directory, "", memfs.New(), computeDigest(t, first.store))
	}
}
