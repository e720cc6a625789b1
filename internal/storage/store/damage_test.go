package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// makeDamageVictim returns a log, and a file system with segments of several pages that hold it.
func makeDamageVictim(t *testing.T) ([]testEntry, *memfs.FS) {
	workload := newWorkload(rand.New(rand.NewPCG(5, 5)))
	workload.sourceCount, workload.fieldCount, workload.period, workload.maintenance = 3, 6, 30e9, false
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, makeSmallOptions())
	for _, index := range []int{30, 60, 90} {
		for len(workload.entries) < index-1 {
			workload.appendEntry()
		}
		workload.entries = append(workload.entries, workload.makeDeletion())
		replica.applyThrough(workload.entries, index)
		requireNoError(t, replica.flushAll())
	}
	replica.Close()
	return workload.entries, fileSystem
}

func TestDamageIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	entries, original := makeDamageVictim(t)
	peer := openReplica(t, original.Clone(), makeSmallOptions())
	requireNoError(t, peer.Compact(t.Context()))
	outcomes := map[string]int{}
	for _, file := range original.ListFiles(testDirectory) {
		damages := []func(*memfs.FS) error{func(system *memfs.FS) error { return system.DeleteFile(file.Path) }}
		for offset := int64(0); offset < file.Size; offset += 1 + file.Size/23 {
			damages = append(damages,
				func(system *memfs.FS) error { return system.FlipBits(file.Path, offset, 1) },
				func(system *memfs.FS) error { return system.TruncateFile(file.Path, offset) })
		}
		for _, damage := range damages {
			fileSystem := original.Clone()
			requireNoError(t, damage(fileSystem))
			outcome := repairFromPeer(t, fileSystem, entries, peer)
			outcomes[path.Ext(file.Path)+" "+outcome]++
		}
	}
	if outcomes[" at open"] == 0 || outcomes[".segment at open"] == 0 || outcomes[".segment at read"] == 0 {
		t.Fatalf("outcomes = %v, expected damage to the manifest and to segments, found at open and at a read", outcomes)
	}
}

// repairFromPeer checks that a damaged store gives no wrong answer, repairs it, and returns when the damage showed.
func repairFromPeer(t *testing.T, fileSystem *memfs.FS, entries []testEntry, peer *testReplica) (outcome string) {
	t.Helper()
	store, report, err := Open(fileSystem, testDirectory, NewShared(makeSmallOptions()))
	requireNoError(t, err)
	replica := &testReplica{Store: store, applied: store.Durable().Index}
	if report.Damaged != (replica.applied < topology.LogIndex(len(entries))) {
		t.Fatalf("report is %+v at durable index %d of %d", report, replica.applied, len(entries))
	}
	snapshot := store.Snapshot()
	if err := replayIntoModel(entries[:replica.applied]).checkAll(snapshot); !errors.Is(err, ErrCorruption) {
		requireNoError(t, err)
	}
	snapshot.Release()

	outcome = "at read"
	if report.Damaged {
		outcome = "at open"
		if _, report, err := Open(fileSystem.Crash(nil), testDirectory, NewShared(makeSmallOptions())); err != nil || !report.Damaged {
			t.Fatalf("the second Open returned %+v and %v, expected the damage again", report, err)
		}
		requireNoError(t, replica.installFrom(peer.Store, replica.applied+1))
	} else {
		requireNoError(t, replica.Scrub(1<<30))
		ranges := replica.DamagedRanges()
		if len(ranges) != 1 || replica.PinSegment(ranges[0].First) != nil {
			t.Fatalf("damaged ranges = %v, expected one that cannot be sent", ranges)
		}
		requireNoError(t, replica.installFrom(peer.Store, ranges[0].First))
	}
	if ranges := replica.DamagedRanges(); len(ranges) > 0 {
		t.Fatalf("%v is damaged after the repair", ranges)
	}
	replayIntoModel(entries).requireEqual(t, openReplica(t, fileSystem.Crash(nil), makeSmallOptions()).Store)
	return outcome
}

func TestDamagedManifestKeepsSegmentsInQuarantine(t *testing.T) {
	t.Parallel()
	_, fileSystem := makeDamageVictim(t)
	requireNoError(t, fileSystem.DeleteFile(path.Join(testDirectory, manifest.FileName)))
	_, _, err := Open(fileSystem, testDirectory, NewShared(makeSmallOptions()))
	requireNoError(t, err)
	if files := fileSystem.Crash(nil).ListFiles(path.Join(testDirectory, manifest.QuarantineName)); len(files) != 3 {
		t.Fatalf("quarantine holds %v, expected 3 segments", files)
	}
}

func TestScrubFindsDeletedFileAndRewritesManifest(t *testing.T) {
	t.Parallel()
	entries, fileSystem := makeDamageVictim(t)
	replica := openReplica(t, fileSystem, makeSmallOptions())
	requireNoError(t, fileSystem.FlipBits(replica.directory.LocateManifest(), 20, 1))
	for range 100 {
		requireNoError(t, replica.Scrub(1000))
	}
	replayIntoModel(entries).requireEqual(t, openReplica(t, fileSystem.Crash(nil), makeSmallOptions()).Store)

	requireNoError(t, fileSystem.DeleteFile(replica.directory.LocateSegment(2)))
	requireNoError(t, errors.Join(replica.Scrub(1<<30), replica.Scrub(1<<30)))
	if actual, expected := replica.DamagedRanges(), []IndexRange{{31, 60}}; !slices.Equal(actual, expected) {
		t.Fatalf("damaged ranges = %v, expected %v", actual, expected)
	}
}

func TestSwappedSegmentFilesAreDetected(t *testing.T) {
	t.Parallel()
	_, fileSystem := makeDamageVictim(t)
	other, err := vfs.ReadFile(fileSystem, path.Join(testDirectory, manifest.FormatSegmentName(2)))
	requireNoError(t, err)
	requireNoError(t, vfs.WriteFileAtomically(fileSystem, path.Join(testDirectory, manifest.FormatSegmentName(3)), other))
	store, report, err := Open(fileSystem, testDirectory, NewShared(makeSmallOptions()))
	if err != nil || !report.Damaged || store.Durable().Index != 60 {
		t.Fatalf("Open returned %+v and %v, expected damage and durable index 60", report, err)
	}
}

func TestNewerManifestVersionIsRefused(t *testing.T) {
	t.Parallel()
	_, fileSystem := makeDamageVictim(t)
	name := path.Join(testDirectory, manifest.FileName)
	encoded, err := vfs.ReadFile(fileSystem, name)
	requireNoError(t, err)
	encoded[len(manifest.Magic)] = manifest.NewestVersion + 1
	requireNoError(t, vfs.WriteFileAtomically(fileSystem, name, manifest.AppendChecksum(encoded[:len(encoded)-4])))
	if _, _, err := Open(fileSystem, testDirectory, NewShared(makeSmallOptions())); !errors.Is(err, segment.ErrUnsupportedVersion) {
		t.Fatalf("Open returned %v, expected an unsupported version", err)
	}
	if files := fileSystem.ListFiles(testDirectory); len(files) != 4 {
		t.Fatalf("files = %v, expected the original 4", files)
	}
}

func TestDownloadResumesFromAnotherSenderAndRejectsWrongBytes(t *testing.T) {
	t.Parallel()
	entries, original := makeDamageVictim(t)
	_, rebuilt := makeDamageVictim(t)
	first := openReplica(t, original, makeSmallOptions()).PinSegment(1)
	second := openReplica(t, rebuilt, makeSmallOptions())
	receiver := openReplica(t, memfs.New(), makeSmallOptions())

	download, err := receiver.BeginDownload(first.Descriptor())
	requireNoError(t, err)
	requireNoError(t, download.Write([]byte("wrong")))
	requireNoError(t, copyBytes(download, first, 1<<30))
	if err := download.Finish(); !errors.Is(err, ErrCorruption) || receiver.Install(download, Position{}) == nil {
		t.Fatalf("Finish returned %v for wrong bytes, expected corruption and no install", err)
	}
	download.Close()

	download, err = receiver.BeginDownload(first.Descriptor())
	requireNoError(t, err)
	requireNoError(t, copyBytes(download, first, 3001))
	download.Close()
	before := receiver.shared.Counters().TransferBytes
	requireNoError(t, receiver.installFrom(second.Store, 1))
	if actual, expected := receiver.shared.Counters().TransferBytes-before, first.Descriptor().Bytes()-3001; actual != expected {
		t.Fatalf("the resumed download received %d bytes, expected %d", actual, expected)
	}
	replayIntoModel(entries[:30]).requireEqual(t, receiver.Store)
	if err := receiver.installFrom(second.Store, 61); err == nil {
		t.Fatal("a segment after a gap was installed")
	}
}

func TestPinnedSegmentOutlivesMergeButNotClose(t *testing.T) {
	t.Parallel()
	_, fileSystem := makeDamageVictim(t)
	replica := openReplica(t, fileSystem, makeSmallOptions())
	pinned := replica.PinSegment(40)
	requireNoError(t, replica.Compact(t.Context()))
	buffer := make([]byte, 1<<20)
	if size, err := pinned.ReadFile(0, 0, buffer); err != nil || int64(size) != pinned.Descriptor().Bytes() {
		t.Fatalf("ReadFile returned %d bytes and %v, expected %d", size, err, pinned.Descriptor().Bytes())
	}
	replica.Close()
	if _, err := pinned.ReadFile(0, 0, buffer); err == nil || fileSystem.OpenFileCount() != 0 {
		t.Fatalf("ReadFile after Close returned %v with %d open files, expected an error and none", err, fileSystem.OpenFileCount())
	}
}

// A repair can put an older segment below one that starts at index 1, which must still hide its deleted readings.
func TestRepairDoesNotRestoreDeletedReadings(t *testing.T) {
	t.Parallel()
	entries, original := makeDamageVictim(t)
	peer, fileSystem := openReplica(t, original.Clone(), makeSmallOptions()), original.Clone()
	replica := openReplica(t, fileSystem, makeSmallOptions())
	requireNoError(t, replica.Compact(t.Context()))
	requireNoError(t, fileSystem.FlipBits(replica.directory.LocateSegment(replica.versions.Current().Segments[0].Number), 0, 1))
	requireNoError(t, replica.Scrub(1<<30))
	for _, first := range []uint64{1, 31, 61} {
		if actual, expected := fmt.Sprint(replica.DamagedRanges()), fmt.Sprint([]IndexRange{{topology.LogIndex(first), 90}}); actual != expected {
			t.Fatalf("damaged ranges = %s, expected %s", actual, expected)
		}
		requireNoError(t, replica.installFrom(peer.Store, topology.LogIndex(first)))
		requireNoError(t, replica.mergeAll())
	}
	replayIntoModel(entries).requireEqual(t, replica.Store)
}

// Each page of a segment with two sources is damaged in turn, and then more and more is deleted.
func TestDamagedSegmentIsRewrittenOnlyWithoutLoss(t *testing.T) {
	t.Parallel()
	const pageBytes = 4096
	deletions := []struct {
		selector string
		testDeletion
	}{
		{`power{turbine="t0"}`, testDeletion{series: powerSeries, times: selectDays(0, 2)}},
		{`{turbine="t0"}`, testDeletion{series: testSeries{source: "t0"}, times: selectDays(0, 1)}},
		{`{turbine="t0"}`, testDeletion{series: testSeries{source: "t0"}, times: selectDays(0, 2)}},
	}
	// repairCounts counts the pages by the number of deletions that left the segment damaged.
	repairCounts := make([]int, len(deletions)+1)
	for offset := int64(0); ; offset += pageBytes {
		store, random := newScriptedStore(t, SharedOptions{CacheBytes: 1, BlockRows: 2000}), rand.New(rand.NewPCG(1, 1))
		for _, written := range []testSeries{powerSeries, {"t0", "speed"}, {"t1", "power"}} {
			store.write(row.BatchHeader{}, makeNoise(random, written, selectDays(0, 2), 20e9)...)
		}
		requireNoError(t, store.flushAll())
		stored := store.versions.Current().Segments[0]
		if offset >= stored.Size {
			break
		}
		requireNoError(t, errors.Join(store.fileSystem.FlipBits(stored.Path(), offset, 1), store.VerifyFiles(t.Context())))
		// Later readings keep the series in the catalog.
		store.write(row.BatchHeader{}, testReading{powerSeries, 3 * segment.Day, row.IntValue(1)}, testReading{testSeries{"t0", "speed"}, 3 * segment.Day, row.IntValue(1)})
		damagedCount := 0
		for _, deletion := range deletions {
			command, err := EncodeDeletion([]string{deletion.selector}, deletion.times)
			requireNoError(t, err)
			resolved := store.NewDeletion(command)
			requireNoError(t, resolved.Resolve(t.Context()))
			store.apply(testEntry{command: resolved.Command(), deletion: &deletion.testDeletion})
			store.flush() // It ends only if a failed rewrite is not repeated.
			snapshot := store.Snapshot()
			err = store.expected.checkAll(snapshot)
			snapshot.Release()
			if store.NeedsRepair() {
				damagedCount++
			}
			if err != nil && (!store.NeedsRepair() || !errors.Is(err, ErrCorruption)) {
				t.Fatalf("with damage at offset %d, after the deletion of %s: %v", offset, deletion.selector, err)
			}
		}
		repairCounts[damagedCount]++
	}
	if repairCounts[0] != 0 || repairCounts[1] == 0 || repairCounts[2] == 0 || repairCounts[3] == 0 {
		t.Fatalf("repairCounts = %v, expected 0 only for the deletion of one field", repairCounts)
	}
}

func TestDeletedSegmentIsNoticedDespiteItsOpenDescriptor(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*Store){
		"digest": func(s *Store) {
			snapshot := s.Snapshot()
			defer snapshot.Release()
			if _, err := snapshot.Digest(t.Context()); !errors.Is(err, ErrCorruption) {
				t.Errorf("Digest returned %v, expected ErrCorruption", err)
			}
		},
		"scrub": func(s *Store) {
			requireNoError(t, s.Scrub(1))
			later := s.shared.options.Now().Add(time.Minute)
			s.shared.options.Now = func() time.Time { return later }
			requireNoError(t, s.Scrub(1))
		},
	} {
		store := newDailyStore(t, 3)
		countReadings(t, store.Store) // It opens every segment.
		deleted := store.versions.Current().Segments[len(store.versions.Current().Segments)-1]
		requireNoError(t, store.fileSystem.Remove(deleted.Path()))
		check(store.Store)
		if ranges := store.DamagedRanges(); len(ranges) != 1 || ranges[0].First != deleted.First {
			t.Errorf("%s: the damaged ranges are %v, expected one from index %d", name, ranges, deleted.First)
		}
	}
}
