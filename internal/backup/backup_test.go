package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// testEngine leads one shard, in an epoch after a forced recovery.
type testEngine struct {
	t         testing.TB
	store     *store.Store
	lastIndex topology.LogIndex
	readTerm  topology.Term
	random    *rand.Rand
	// afterFlush runs once, at the end of the next Flush.
	afterFlush func()
}

func openStore(t testing.TB, fileSystem vfs.FS) *store.Store {
	opened, report, err := store.Open(fileSystem, "/store", store.NewShared(store.SharedOptions{}))
	if err != nil || report.Damaged {
		t.Fatalf("open: report %+v, error %v", report, err)
	}
	return opened
}

func newTestEngine(t testing.TB) *testEngine {
	return &testEngine{t: t, store: openStore(t, memfs.New()), random: rand.New(rand.NewPCG(1, 0))}
}

func (e *testEngine) applyCommand(command []byte) {
	e.lastIndex++
	e.store.Apply(e.lastIndex, command)
}

// writeRows applies a batch that overwrites the first rowCount timestamps.
func (e *testEngine) writeRows(rowCount int) {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for timestamp := range int64(rowCount) {
		command = row.AppendNamedRow(command, key, timestamp, row.NamedField{Name: "power", Value: row.FloatValue(e.random.Float64())})
	}
	e.applyCommand(command)
}

func (e *testEngine) FindLeaders(context.Context, []topology.ShardID, bool) []topology.NodeID {
	return nil
}

func (e *testEngine) Read(context.Context, []topology.ShardID, bool) []replica.ReadResult {
	return []replica.ReadResult{{Snapshot: e.store.Snapshot(), Index: e.lastIndex, Term: e.readTerm}}
}

func (e *testEngine) Flush(context.Context, topology.ShardID) (err error) {
	e.store.Seal(store.Position{Index: e.lastIndex, Term: 1<<40 + 3, Membership: []byte("membership of the old cluster")})
	if e.store.FrozenCount() > 0 {
		err = e.store.Flush()
	}
	if hook := e.afterFlush; hook != nil {
		e.afterFlush = nil
		hook()
	}
	return err
}

func (e *testEngine) writeSegments(rowCounts ...int) {
	for _, rowCount := range rowCounts {
		e.writeRows(rowCount)
		requireNoError(e.t, e.Flush(context.Background(), 0))
	}
}

// buildOptions passes each stream through alter, unless that is nil.
func (e *testEngine) buildOptions(alter func(stream []byte, attempt int) []byte) Options {
	return Options{ShardCount: 1, OnShardDone: func() {}, OpenStream: func(ctx context.Context, _ topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error) {
		var buffer bytes.Buffer
		err := writeLocalShard(ctx, &buffer, e, peerRequest{Present: present})
		stream := buffer.Bytes()
		if alter != nil {
			stream = alter(stream, attempt)
		}
		return io.NopCloser(bytes.NewReader(stream)), err
	}}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func computeDigest(t *testing.T, source *store.Store) store.Digest {
	t.Helper()
	snapshot := source.Snapshot()
	defer snapshot.Release()
	digest, err := snapshot.Digest(t.Context())
	requireNoError(t, err)
	return digest
}

func newDirectory(fileSystem vfs.FS) Directory {
	return Directory{FS: fileSystem, Path: "/backups", Concurrency: 1}
}

func restoreInto(t *testing.T, directory Directory, name string, target vfs.FS) error {
	t.Helper()
	manifest, err := directory.ReadManifest(name)
	requireNoError(t, err)
	return directory.Restore(t.Context(), manifest, map[topology.ShardID]Target{0: {FS: target, Directory: "/store", Founders: []topology.NodeID{4, 5}}})
}

// requireRestore restores into target, and requires the digest and the new cluster's position in every segment.
func requireRestore(t *testing.T, directory Directory, name string, target vfs.FS, expected store.Digest) {
	t.Helper()
	requireNoError(t, restoreInto(t, directory, name, target))
	restored := openStore(t, target)
	if actual := computeDigest(t, restored); actual != expected {
		t.Fatalf("backup %q restores digest %+v, expected %+v", name, actual, expected)
	}
	for _, pinned := range restored.Snapshot().PinSegments(t.Context()) {
		last := pinned.Descriptor().Last
		decoder := wire.NewDecoder(last.Membership)
		if voters := consensus.DecodeMembership(&decoder).Voters; last.Term != restoredTerm || !slices.Equal(voters, []topology.ReplicaID{4, 5}) {
			t.Fatalf("the segment at index %d has term %d and voters %v, expected the new cluster's", last.Index, last.Term, voters)
		}
	}
}

// failFrom fails every operation of fileSystem after the first operationCount.
func failFrom(fileSystem *memfs.FS, operationCount int) {
	var startedCount atomic.Int64
	fileSystem.SetHook(func(memfs.Operation, string) error {
		if startedCount.Add(1) > int64(operationCount) {
			return errors.New("power loss")
		}
		return nil
	})
}

func TestFooterIsReplacedAtAnyPageOffset(t *testing.T) {
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	for rowCount := 320; rowCount > 0; rowCount-- {
		engine.writeSegments(rowCount)
	}
	_, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
}

func TestPowerLossDuringBackupAndPruneLeavesOnlyCompleteBackups(t *testing.T) {
	engine, base := newTestEngine(t), memfs.New()
	engine.writeSegments(900, 800)
	first, err := newDirectory(base).Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	firstDigest := computeDigest(t, engine.store)
	engine.writeSegments(700)
	requireNoError(t, engine.store.Compact(t.Context()))
	engine.writeRows(600)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(4) {
			fileSystem := base.Clone()
			failFrom(fileSystem, operationCount)
			result, createErr := newDirectory(fileSystem).Create(t.Context(), engine.buildOptions(nil))
			pruneErr := pruneToNewest(newDirectory(fileSystem))
			isComplete = createErr == nil && pruneErr == nil
			directory := newDirectory(fileSystem.Crash(rand.New(rand.NewPCG(seed, uint64(operationCount)))))
			names, err := directory.ListNames()
			if err != nil || len(names) == 0 || createErr == nil && !slices.Contains(names, result.Manifest.Name) {
				t.Fatalf("after %d operations: backups %v, error %v; Create returned %v", operationCount, names, err, createErr)
			}
			for _, name := range names {
				expected := computeDigest(t, engine.store)
				if name == first.Manifest.Name {
					expected = firstDigest
				}
				requireRestore(t, directory, name, memfs.New(), expected)
			}
			last, err := directory.Create(t.Context(), engine.buildOptions(nil))
			requireNoError(t, err)
			_, err = directory.Prune(last.Manifest, 1)
			requireNoError(t, errors.Join(err, directory.Verify(t.Context(), last.Manifest)))
			if present, _ := directory.listSegments(0, nil); len(present) != 2 {
				t.Fatalf("after %d operations: %d segments remain, expected 2", operationCount, len(present))
			}
			if names, _ := directory.FS.List(directory.locateShard(0)); len(names) != 2 {
				t.Fatalf("after %d operations: the shard has the files %v, expected no temporary file", operationCount, names)
			}
		}
	}
}

func TestRestoreContinuesAfterPowerLoss(t *testing.T) {
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	engine.writeSegments(900, 800, 700)
	_, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		target := memfs.New()
		failFrom(target, operationCount)
		isComplete = restoreInto(t, directory, "", target) == nil
		requireRestore(t, directory, "", target.Crash(rand.New(rand.NewPCG(0, uint64(operationCount)))), computeDigest(t, engine.store))
	}
}

func TestRestoreLeavesTheDiskReserve(t *testing.T) {
	const reserveBytes = 1 << 20
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	engine.writeSegments(900, 800, 700)
	_, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	manifest, err := directory.ReadManifest("")
	requireNoError(t, err)
	target := memfs.New()
	target.SetCapacity(reserveBytes + manifest.Shards[0].Segments[0].SizeBytes)
	disk := diskspace.NewAllocator(target, "/")
	disk.SetDemand(diskspace.Demand{ControlBytes: reserveBytes})
	err = directory.Restore(t.Context(), manifest, map[topology.ShardID]Target{0: {FS: target, Directory: "/store", Founders: []topology.NodeID{4, 5}, Disk: disk}})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Restore returned %v, expected ENOSPC", err)
	}
	requireRestore(t, directory, "", target, computeDigest(t, engine.store))
}

func TestOnlyNewAndDamagedSegmentsAreCopied(t *testing.T) {
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	engine.writeSegments(900, 800)
	_, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	engine.writeRows(50)
	second, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	segments := second.Manifest.Shards[0].Segments
	requireNoError(t, vfs.WriteFileAtomically(directory.FS, directory.locateSegment(0, segments[1]), make([]byte, segments[1].SizeBytes)))
	if err := directory.Verify(t.Context(), second.Manifest); !errors.Is(err, store.ErrCorruption) {
		t.Fatalf("Verify returned %v, expected corruption", err)
	}
	third, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, errors.Join(err, directory.Verify(t.Context(), second.Manifest)))
	if second.CopiedBytes != segments[2].SizeBytes || third.CopiedBytes != segments[1].SizeBytes {
		t.Fatalf("copied %d and %d bytes of the segments %+v, expected the new and the damaged one", second.CopiedBytes, third.CopiedBytes, segments)
	}
}

func TestDamagedStreamIsNeverStored(t *testing.T) {
	engine := newTestEngine(t)
	engine.writeSegments(2000)
	for name, damage := range map[string]func([]byte) []byte{
		"truncated": func(stream []byte) []byte { return stream[:len(stream)/2] },
		"flipped":   func(stream []byte) []byte { stream[len(stream)/2] ^= 1; return stream },
	} {
		directory := newDirectory(memfs.New())
		_, err := directory.Create(t.Context(), engine.buildOptions(func(stream []byte, _ int) []byte { return damage(stream) }))
		if present, _ := directory.listSegments(0, nil); err == nil || len(present) > 0 {
			t.Fatalf("%s stream: error %v and %d segments, expected an error and none", name, err, len(present))
		}
		_, err = directory.Create(t.Context(), engine.buildOptions(func(stream []byte, attempt int) []byte {
			if attempt == 0 {
				return damage(stream)
			}
			return stream
		}))
		requireNoError(t, err)
		requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
	}
}

func TestBackupCoversDeletionThatReceivedSegmentReflects(t *testing.T) {
	deletion, err := store.EncodeDeletion([]string{"power"}, row.TimeRange{Max: 499})
	requireNoError(t, err)
	peer, leader := newTestEngine(t), newTestEngine(t)
	peer.writeSegments(900, 100)
	peer.applyCommand(deletion)
	requireNoError(t, errors.Join(peer.Flush(t.Context(), 0), peer.store.Merge(t.Context())))
	leader.writeSegments(900, 100)
	// After the flush, a repair brings the first segment without the deleted readings, while the second still has them.
	leader.afterFlush = func() {
		leader.applyCommand(deletion)
		pinned := peer.store.PinSegment(1)
		contents := make([]byte, pinned.Descriptor().Bytes())
		_, readErr := pinned.ReadFile(0, 0, contents)
		download, err := leader.store.BeginDownload(pinned.Descriptor())
		requireNoError(t, errors.Join(readErr, err))
		requireNoError(t, errors.Join(download.Write(contents), download.Finish(), leader.store.Install(download, store.Position{Index: 3})))
	}
	directory := newDirectory(memfs.New())
	_, err = directory.Create(t.Context(), leader.buildOptions(nil))
	requireNoError(t, err)
	requireRestore(t, directory, "", memfs.New(), computeDigest(t, peer.store))
}

func TestManifestIsChecked(t *testing.T) {
	encode := func(version int, first uint64) []byte {
		encoded, err := (&Manifest{Version: version, Shards: []Shard{{Segments: []Segment{{First: topology.LogIndex(first), Last: 9, SizeBytes: 1}}}}}).encode()
		requireNoError(t, err)
		return encoded
	}
	for expected, encoded := range map[string][]byte{
		"<nil>": encode(1, 1), "format version 2": encode(2, 1), "cannot follow index 0": encode(1, 2),
		"checksum": bytes.Replace(encode(1, 1), []byte(`"last":9`), []byte(`"last":8`), 1),
	} {
		if _, err := decodeManifest(encoded); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add([]byte(`{"version":1,"shards":[{"segments":[{"first":1,"last":2,"size_bytes":3,"hash":"000102030405060708090a0b0c0d0e0f"}]}]}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		if manifest, err := decodeManifest(fmt.Appendf(nil, "%x\n%s", xxh3.Hash128(document).Bytes(), document)); err == nil && len(manifest.Shards) == 0 {
			t.Fatal("a manifest without shards was accepted")
		}
	})
}

func FuzzReceiveStream(f *testing.F) {
	engine := newTestEngine(f)
	engine.writeSegments(20, 10)
	var seed bytes.Buffer
	requireNoError(f, writeLocalShard(f.Context(), &seed, engine, peerRequest{}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		directory := newDirectory(memfs.New())
		if result, err := directory.Create(t.Context(), engine.buildOptions(func([]byte, int) []byte { return stream })); err == nil {
			requireNoError(t, directory.Verify(t.Context(), result.Manifest))
		}
	})
}

// Release 0.5.0 restores only versions 1 to 3, and cannot read all segments of cluster format 6.
func TestBackupAtFormat6HasManifestVersion4(t *testing.T) {
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	engine.writeSegments(20, 10)
	options := engine.buildOptions(nil)
	options.Format = topology.Format6
	result, err := directory.Create(t.Context(), options)
	requireNoError(t, err)
	if result.Manifest.Version != 4 {
		t.Errorf("the manifest has version %d, expected 4", result.Manifest.Version)
	}
	requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
}

// Releases before 0.5.0 restore only versions 1 and 2, and would take canceled batch IDs for applied ones.
func TestNewBackupHasManifestVersion3(t *testing.T) {
	result, err := newDirectory(memfs.New()).Create(t.Context(), newTestEngine(t).buildOptions(nil))
	requireNoError(t, err)
	if result.Manifest.Version != 3 {
		t.Errorf("the manifest has version %d, expected 3", result.Manifest.Version)
	}
}
