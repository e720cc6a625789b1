package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// newSurvivor returns a store with the first of a sender's segments, and with a final file of day 0 that also holds a series of
// the next segment. With isPurged, the first segment is the sender's rewritten one, which relies on that file.
func newSurvivor(t *testing.T, isPurged bool) *scriptedStore {
	sender, survivor := newDailyStore(t, 1), newDailyStore(t, 1)
	sender.write(row.BatchHeader{}, makeNoise(rand.New(rand.NewPCG(2, 2)), testSeries{"lost", "power"}, selectDays(0, 2), 50e9)...)
	sender.flush()
	for range 5 { // The final file's index exceeds those of the new epoch's entries.
		sender.write(row.BatchHeader{}, testReading{powerSeries, segment.Day, row.IntValue(1)})
	}
	sender.expireReadings(1)
	if isPurged {
		survivor.fileSystem = memfs.New()
		survivor.testReplica = openReplica(t, survivor.fileSystem, sender.options)
		requireNoError(t, survivor.installFrom(sender.Store, 1))
		survivor.expected.floors.Readings = segment.Day
	} else {
		requireNoError(t, survivor.installRollupsFrom(sender.Store, 0))
	}
	if survivor.applied != 1 || !survivor.HasRollupsAfter(1) {
		t.Fatalf("the survivor has applied index %d, expected 1 and later final rollups", survivor.applied)
	}
	return survivor
}

func TestTruncatedRollupsMatchTheKeptLog(t *testing.T) {
	t.Parallel()
	for _, isPurged := range []bool{true, false} {
		survivor := newSurvivor(t, isPurged)
		requireNoError(t, survivor.TruncateRollups(t.Context(), makePosition(1)))
		if copies, err := survivor.fileSystem.List(filepath.Join(testDirectory, manifest.QuarantineName, "after-1")); len(copies) != 1 {
			t.Fatalf("the quarantine holds %v (error: %v), expected one file", copies, err)
		}
		if actual := survivor.ReadingsFloor(); actual != survivor.expected.floors.Readings {
			t.Fatalf("ReadingsFloor = %d, expected %d", actual, survivor.expected.floors.Readings)
		}
		snapshot := survivor.Snapshot()
		if actual := snapshot.LoggedFloors(); actual != Floors(segment.NoFloors) {
			t.Fatalf("LoggedFloors = %v, expected none, so that the leader logs the floors again", actual)
		}
		snapshot.Release()
		survivor.write(row.BatchHeader{}, testReading{testSeries{"new", "power"}, segment.Day, row.IntValue(1)})
		survivor.expected.requireEqual(t, survivor.Store)
		survivor.expireReadings(1)

		rebuilt := openReplica(t, memfs.New(), survivor.options)
		for rebuilt.applied < survivor.applied {
			requireNoError(t, rebuilt.installFrom(survivor.Store, rebuilt.applied+1))
		}
		survivor.expected.requireEqual(t, rebuilt.Store)

		command, err := EncodeDeletion([]string{"power"}, selectDays(0, 1))
		requireNoError(t, err)
		survivor.apply(testEntry{command: command, deletion: &testDeletion{times: selectDays(0, 1)}})
		survivor.expected.requireEqual(t, survivor.Store)
	}
}

func TestCrashWhileTruncatingRollups(t *testing.T) {
	t.Parallel()
	survivor, random := newSurvivor(t, true), rand.New(rand.NewPCG(1, 2))
	var crashed []*memfs.FS
	survivor.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.OperationRead && operation != memfs.OperationOpen {
			crashed = append(crashed, survivor.fileSystem.Crash(random))
		}
		return nil
	})
	requireNoError(t, survivor.TruncateRollups(t.Context(), makePosition(1)))
	if len(crashed) < 10 {
		t.Fatalf("the truncation has %d operations, expected at least 10", len(crashed))
	}
	for _, fileSystem := range crashed {
		recovered := openReplica(t, fileSystem, survivor.options)
		requireNoError(t, recovered.TruncateRollups(t.Context(), makePosition(1)))
		survivor.expected.requireEqual(t, recovered.Store)
	}
}

func TestDroppedRollupsReachTheQuarantineAfterAnyCrash(t *testing.T) {
	t.Parallel()
	survivor, random := newSurvivor(t, true), rand.New(rand.NewPCG(1, 2))
	expected, err := vfs.ReadFile(survivor.fileSystem, survivor.versions.Current().Rollups.Finals[0].Path())
	requireNoError(t, err)
	var crashed []*memfs.FS
	survivor.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.OperationRead && operation != memfs.OperationOpen {
			crashed = append(crashed, survivor.fileSystem.Crash(random))
		}
		return nil
	})
	requireNoError(t, survivor.DropRollupsAfter(1))
	for index, fileSystem := range append(crashed, survivor.fileSystem.Crash(random)) {
		recovered := openReplica(t, fileSystem, survivor.options)
		requireNoError(t, recovered.DropRollupsAfter(1))
		files, _, err := recovered.directory.ListQuarantine()
		if len(files) == 0 || recovered.HasRollupsAfter(1) || !recovered.NeedsRepair() {
			t.Fatalf("after crash %d the quarantine holds %v (error: %v), expected a file that the store lacks", index, files, err)
		}
		if actual, err := vfs.ReadFile(fileSystem, files[0].Path); !slices.Equal(actual, expected) {
			t.Fatalf("after crash %d, %s differs from the dropped file (error: %v)", index, files[0].Path, err)
		}
	}
}

func TestSurvivorRestoresDroppedRollupsAfterAnyCrash(t *testing.T) {
	t.Parallel()
	survivor, random := newSurvivor(t, true), rand.New(rand.NewPCG(1, 2))
	requireNoError(t, survivor.DropRollupsAfter(1))
	var crashed []*memfs.FS
	survivor.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.OperationRead && operation != memfs.OperationOpen {
			crashed = append(crashed, survivor.fileSystem.Crash(random))
		}
		return nil
	})
	requireNoError(t, survivor.RestoreRollups(makePosition(1)))
	for _, fileSystem := range append(crashed, survivor.fileSystem.Crash(random)) {
		recovered := openReplica(t, fileSystem, survivor.options)
		requireNoError(t, recovered.RestoreRollups(makePosition(1)))
		requireNoError(t, recovered.TruncateRollups(t.Context(), makePosition(1)))
		survivor.expected.requireEqual(t, recovered.Store)
	}
}

func TestDownloadOfDroppedRollupsUsesOnlyAnEqualFile(t *testing.T) {
	t.Parallel()
	for _, isEqual := range []bool{true, false} {
		survivor := newSurvivor(t, true)
		pinned := survivor.PinRollups(0)
		descriptor := pinned.Descriptor()
		pinned.Release()
		requireNoError(t, survivor.DropRollupsAfter(1))
		if !isEqual {
			descriptor.Files = []FileInfo{{Size: descriptor.Bytes()}}
		}
		download, err := survivor.BeginDownload(descriptor)
		requireNoError(t, err)
		if _, offset, _, isDone := download.Next(); isDone != isEqual || !isDone && offset != 0 {
			t.Fatalf("with an equal file: %t, the download continues at offset %d of %d", isEqual, offset, descriptor.Bytes())
		}
		if isEqual {
			requireNoError(t, errors.Join(download.Finish(), survivor.Install(download, Position{})))
		}
		download.Close()
		if survivor.NeedsRepair() == isEqual {
			t.Errorf("with an equal file: %t, the store needs a repair: %t", isEqual, survivor.NeedsRepair())
		}
	}
}

// Entries of a later epoch may have given the file's series IDs to other series, and entries after its index may have deleted its readings.
func TestDroppedRollupsAreNotRestoredOnceTheLogHasPassedThem(t *testing.T) {
	t.Parallel()
	for _, applied := range []Position{{Index: 2, Term: consensus.NewEpochTerm(1, 1)}, makePosition(100)} {
		survivor := newSurvivor(t, true)
		requireNoError(t, survivor.DropRollupsAfter(1))
		requireNoError(t, survivor.RestoreRollups(applied))
		if _, isMissing := survivor.FindMissingRollups(); !isMissing {
			t.Errorf("the rollups were restored at %+v, expected them to stay missing", applied)
		}
	}
}

func TestTruncationOfDamagedRollupsMakesQueriesFail(t *testing.T) {
	t.Parallel()
	survivor := newSurvivor(t, true)
	requireNoError(t, survivor.fileSystem.FlipBits(survivor.versions.Current().Rollups.Finals[0].Path(), 100, 1))
	requireNoError(t, survivor.TruncateRollups(t.Context(), makePosition(1)))
	snapshot := survivor.Snapshot()
	defer snapshot.Release()
	if err := survivor.expected.checkAll(snapshot); !errors.Is(err, ErrCorruption) {
		t.Fatalf("a query returned %v, expected ErrCorruption", err)
	}
}

func TestFinalRollupsAheadOfTheIntactSegmentsSurviveInQuarantine(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 3)
	store.expireReadings(2)
	segments, finals := store.versions.Current().Segments, store.versions.Current().Rollups.Finals
	requireNoError(t, store.fileSystem.DeleteFile(segments[len(segments)-1].Path()))
	for range 2 { // The second Open finds a rollup manifest that lists missing files.
		reopened, report, err := Open(store.fileSystem, testDirectory, NewShared(store.options))
		if err != nil || !report.Damaged || !reopened.NeedsRepair() {
			t.Fatalf("Open returned %+v and %v, expected damage and a store that needs a repair", report, err)
		}
		snapshot := reopened.Snapshot()
		err = store.expected.checkSummaries(snapshot.NewReader(), selectAllFields(reopened.Catalog(), 0), row.AllTime, segment.Day)
		snapshot.Release()
		if !errors.Is(err, ErrCorruption) {
			t.Fatalf("a query returned %v, expected ErrCorruption", err)
		}
		names, err := store.fileSystem.List(filepath.Join(testDirectory, manifest.QuarantineName, "1"))
		if !slices.Contains(names, manifest.FormatRollupName(finals[0].Number)) {
			t.Fatalf("the quarantine holds %v (error: %v), expected %s", names, err, finals[0].Path())
		}
	}
}
