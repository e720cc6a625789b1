package store

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// newDailyStore returns a store with a segment for each of the days from 0 on, and with rollups of every level.
func newDailyStore(t *testing.T, dayCount int64) *scriptedStore {
	store := newScriptedStore(t, SharedOptions{MaxSegmentBytes: 1000, FullRollupBytes: 1 << 20, MinRollupRows: 2, CacheBytes: 1})
	random := rand.New(rand.NewPCG(1, 1))
	for day := range dayCount {
		store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(day, 1), 50e9)...)
		store.flush()
	}
	return store
}

func (s *scriptedStore) expireReadings(dayCount int64) {
	floors := Floors{Readings: dayCount * segment.Day, Rollups: math.MinInt64}
	s.apply(testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors})
	s.flush()
}

// listReadFiles checks a query against the model, and returns the number of segments and of rollup files that it read.
func (s *scriptedStore) listReadFiles(times row.TimeRange, step int64) (segmentCount, rollupCount int) {
	paths := map[string]bool{}
	s.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead {
			paths[path] = true
		}
		return nil
	})
	defer s.fileSystem.SetHook(nil)
	snapshot := s.Snapshot()
	defer snapshot.Release()
	requireNoError(s.t, s.expected.checkSummaries(snapshot.NewReader(), catalog.Selection{Fields: []row.FieldIndex{0}}, times, step))
	for path := range paths {
		if strings.HasSuffix(path, manifest.SegmentSuffix) {
			segmentCount++
		}
	}
	return segmentCount, len(paths) - segmentCount
}

func TestQueriesOnBucketEdgesReadNoSegment(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 60)
	for _, step := range []int64{segment.Day, segment.Hour, segment.TenMinutes, 0} {
		times := row.TimeRange{Min: 3*segment.Day + 7*segment.TenMinutes, Max: 55*segment.Day - segment.TenMinutes - 1}
		if segmentCount, rollupCount := store.listReadFiles(times, step); segmentCount != 0 || rollupCount > 20 {
			t.Errorf("a query by %d read %d segments and %d rollup files, expected none and at most 20", step, segmentCount, rollupCount)
		}
	}
}

func TestLateReadingCostsOneBucket(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 60)
	store.write(row.BatchHeader{}, testReading{powerSeries, 20*segment.Day + segment.Hour + 50e9, row.IntValue(1e6)})
	store.flush()
	if segmentCount, _ := store.listReadFiles(row.AllTime, segment.Day); segmentCount != 2 {
		t.Errorf("a query read %d segments, expected that of the late reading and that of its bucket", segmentCount)
	}
	before := store.shared.Counters().RollupBytes
	snapshot := store.pinDurable()
	requireNoError(t, store.maintenance.runRollupJob(t.Context(), snapshot, store.maintenance.planner.PlanUpdate(snapshot.state.Version.ListPendingSegments())))
	snapshot.Release()
	if written := store.shared.Counters().RollupBytes - before; written > 4000 {
		t.Errorf("the update wrote %d of %d bytes of rollups, expected at most 4000", written, store.Stats().RollupBytes)
	}
	if segmentCount, _ := store.listReadFiles(row.AllTime, segment.Day); segmentCount != 0 {
		t.Errorf("after the update a query read %d segments, expected none", segmentCount)
	}
}

func TestSegmentIsRefusedWithoutItsFinalRollups(t *testing.T) {
	t.Parallel()
	sender := newDailyStore(t, 3)
	sender.expireReadings(2)
	receiver, pinned := openReplica(t, memfs.New(), sender.options), sender.PinSegment(1)
	defer pinned.Release()
	download, err := receiver.BeginDownload(pinned.Descriptor())
	requireNoError(t, err)
	defer download.Close()
	requireNoError(t, errors.Join(copyBytes(download, pinned, math.MaxInt64), download.Finish()))
	if err := receiver.Install(download, Position{}); err == nil || receiver.Durable().Index != 0 {
		t.Fatalf("Install returned %v at durable index %d, expected a refusal", err, receiver.Durable().Index)
	}
}

// At every operation of a catch-up past the floor and of the work that follows, a crashed copy can finish the catch-up.
func TestCrashWhileReceivingFinalRollups(t *testing.T) {
	t.Parallel()
	sender := newDailyStore(t, 3)
	sender.expireReadings(1)
	sender.expireReadings(2)
	catchUp := func(replica *testReplica) {
		for replica.applied < sender.applied {
			requireNoError(t, replica.installFrom(sender.Store, replica.applied+1))
		}
		requireNoError(t, replica.mergeAll())
		sender.expected.requireEqual(t, replica.Store)
	}
	fileSystem, random := memfs.New(), rand.New(rand.NewPCG(1, 2))
	receiver := openReplica(t, fileSystem, sender.options)
	crashCount := 0
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation != memfs.OperationRead && operation != memfs.OperationOpen {
			recovered := openReplica(t, fileSystem.Crash(random), sender.options)
			if recovered.NeedsRepair() {
				t.Fatalf("crash %d lost final rollups that a segment needs", crashCount)
			}
			catchUp(recovered)
			crashCount++
		}
		return nil
	})
	catchUp(receiver)
	if crashCount < 50 {
		t.Fatalf("the catch-up has only %d operations", crashCount)
	}
}

func TestDamagedFinalRollupsGiveNoAnswerUntilRepaired(t *testing.T) {
	t.Parallel()
	store, peer := newDailyStore(t, 3), newDailyStore(t, 3)
	store.expireReadings(2)
	peer.expireReadings(2)
	final := store.versions.Current().Rollups.Finals[0]
	requireNoError(t, store.fileSystem.FlipBits(final.Path(), 100, 1))
	snapshot := store.Snapshot()
	defer snapshot.Release()
	if err := store.expected.checkSummaries(snapshot.NewReader(), selectAllFields(store.Catalog(), 0), row.AllTime, segment.TenMinutes); !errors.Is(err, ErrCorruption) {
		t.Fatalf("a query returned %v, expected ErrCorruption", err)
	}
	if _, err := snapshot.PinRollups(); !errors.Is(err, ErrCorruption) {
		t.Fatalf("PinRollups returned %v, expected ErrCorruption", err)
	}
	timestamp, _ := store.FindMissingRollups()
	requireNoError(t, store.installRollupsFrom(peer.Store, timestamp))
	store.listReadFiles(row.AllTime, segment.TenMinutes)
	if store.NeedsRepair() {
		t.Fatal("the store still needs a repair")
	}
}

func TestRollupsForgetOverwrittenAndDeletedNumbers(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 3)
	var texts []testReading
	for _, reading := range store.expected.listReadings(powerSeries, row.TimeRange{Min: segment.Day, Max: segment.Day + segment.Hour - 1}, 0) {
		texts = append(texts, testReading{powerSeries, reading.timestamp, row.StringValue([]byte("fault"))})
	}
	store.write(row.BatchHeader{}, texts...)
	deleted := row.TimeRange{Min: 2*segment.Day + 200e9, Max: 2*segment.Day + 2*segment.Hour + 200e9}
	command, err := EncodeDeletion([]string{"power"}, deleted)
	requireNoError(t, err)
	store.apply(testEntry{command: command, deletion: &testDeletion{series: powerSeries, times: deleted}})
	store.flush()
	for _, step := range segment.LevelWidths {
		if segmentCount, _ := store.listReadFiles(row.AllTime, step); segmentCount != 0 {
			t.Errorf("a query by %d read %d segments, expected none", step, segmentCount)
		}
	}
}

func TestReceivedRollupsAreNotReadBeforeTheirIndex(t *testing.T) {
	t.Parallel()
	sender := newDailyStore(t, 3)
	sender.expireReadings(2)
	receiver := openReplica(t, memfs.New(), sender.options)
	requireNoError(t, receiver.installRollupsFrom(sender.Store, 0))
	snapshot := receiver.Snapshot()
	defer snapshot.Release()
	if actual := snapshot.MinReadableIndex(); actual != sender.applied {
		t.Fatalf("MinReadableIndex = %d, expected %d", actual, sender.applied)
	}
}

// After a forced recovery, other entries take the indexes of the lost ones.
func TestRollupsOfLostSegmentsAreDropped(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 3)
	requireNoError(t, store.fileSystem.DeleteFile(store.versions.Current().Segments[2].Path()))
	reopened, report, err := Open(store.fileSystem, testDirectory, NewShared(store.options))
	if err != nil || !report.Damaged {
		t.Fatalf("Open returned %+v and %v, expected damage", report, err)
	}
	store.testReplica = &testReplica{Store: reopened, options: store.options, applied: 2}
	maps.DeleteFunc(store.expected.readings[powerSeries], func(timestamp int64, _ row.Value) bool { return timestamp >= 2*segment.Day })
	store.write(row.BatchHeader{}, testReading{powerSeries, 1, row.IntValue(-5)})
	requireNoError(t, store.flushAll())
	store.expected.requireEqual(t, openReplica(t, store.fileSystem.Crash(nil), store.options).Store)
}

func TestRollupsCoverSeriesThatFollowAnUnflushedDrop(t *testing.T) {
	t.Parallel()
	sender, receiver := newScriptedStore(t, SharedOptions{}), newScriptedStore(t, SharedOptions{})
	command, err := EncodeDeletion([]string{`{turbine="t0"}`}, row.AllTime)
	requireNoError(t, err)
	for _, store := range []*scriptedStore{sender, receiver} {
		store.write(row.BatchHeader{}, testReading{powerSeries, 1, row.IntValue(1)})
		resolver := store.NewDeletion(command)
		requireNoError(t, resolver.Resolve(t.Context()))
		store.apply(testEntry{command: resolver.Command(), deletion: &testDeletion{times: row.AllTime, dropped: []testSeries{powerSeries}}})
		store.write(row.BatchHeader{}, testReading{testSeries{"t1", "power"}, 1, row.IntValue(2)})
		store.apply(testEntry{command: EncodeRetention(segment.Day, math.MinInt64), floors: &Floors{Readings: segment.Day, Rollups: math.MinInt64}})
	}
	requireNoError(t, sender.flushAll())
	receiver.write(row.BatchHeader{}, testReading{testSeries{"t1", "power"}, segment.Day, row.IntValue(3)})
	requireNoError(t, errors.Join(receiver.installFrom(sender.Store, 1), receiver.mergeAll()))
	receiver.expected.requireEqual(t, receiver.Store)
}

// A query or Scrub can find the damage after the job was planned.
func TestRebuildDoesNotOmitFinalRollupsThatBecomeDamaged(t *testing.T) {
	t.Parallel()
	sender := newDailyStore(t, 3)
	sender.expireReadings(2)
	receiver := openReplica(t, memfs.New(), sender.options)
	for receiver.applied < sender.applied {
		requireNoError(t, receiver.installFrom(sender.Store, receiver.applied+1))
	}
	snapshot := receiver.pinDurable()
	_ = snapshot.state.Version.Rollups.Finals[0].ReportCorruption(errors.New("checksum mismatch"))
	err := receiver.maintenance.runRollupJob(t.Context(), snapshot, rollups.PlanRebuild(snapshot.state.Version.Rollups.Invalid[0]))
	snapshot.Release()
	requireNoError(t, errors.Join(receiver.installRollupsFrom(sender.Store, 0), receiver.mergeAll()))
	sender.expected.requireEqual(t, receiver.Store)
	if !errors.Is(err, ErrCorruption) {
		t.Fatalf("the rebuild returned %v, expected ErrCorruption", err)
	}
}

// countScannedRecords returns the number of rollup records that a scan of the first series receives.
func countScannedRecords(t *testing.T, store *Store, omitted rollup.Fields) (recordCount int) {
	snapshot := store.Snapshot()
	defer snapshot.Release()
	requireNoError(t, snapshot.NewReader().Scan(catalog.Selection{Fields: []row.FieldIndex{0}}, row.AllTime, &Scanner{
		MaxWidth: segment.Day, Omitted: omitted,
		VisitReadings: func(row.FieldIndex, []int64, *codec.Column, int, int) error { return nil },
		VisitRecords: func(_ row.FieldIndex, records []rollup.Record) (int, error) {
			recordCount += len(records)
			return len(records), nil
		},
	}))
	return recordCount
}

func TestIntegralsAvoidRollupsOfFormat5UntilTheyAreRebuilt(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 4)
	format := new(topology.ClusterFormat)
	store.options.Format = format
	fileSystem := store.fileSystem.Crash(nil)
	requireNoError(t, openReplica(t, fileSystem, store.options).versions.CommitRollups(func(*manifest.RollupSet, *manifest.Version) {}))
	fileSystem = fileSystem.Crash(nil)
	reopened := openReplica(t, fileSystem, store.options)
	integralCount, otherCount := countScannedRecords(t, reopened.Store, 0), countScannedRecords(t, reopened.Store, rollup.FieldIntegrals)
	if integralCount != 0 || otherCount == 0 {
		t.Fatalf("before the rebuild, scans with and without integrals got %d and %d records, expected none and some", integralCount, otherCount)
	}
	format.Raise(topology.Format6)
	requireNoError(t, reopened.mergeAll())
	reopened = openReplica(t, fileSystem.Crash(nil), store.options)
	store.expected.requireEqual(t, reopened.Store)
	if countScannedRecords(t, reopened.Store, 0) == 0 || len(reopened.versions.Current().Rollups.Outdated) > 0 {
		t.Fatalf("after the rebuild and a restart the days %v are outdated, expected none and records with integrals", reopened.versions.Current().Rollups.Outdated)
	}
}

func TestRollupFilesAreDurableBeforeTheirManifest(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 2)
	random := rand.New(rand.NewPCG(1, 2))
	switchCount := 0
	store.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRename && strings.Contains(path, manifest.RollupFileName) {
			switchCount++
		}
		for count := 0; count < 20 && operation == memfs.OperationSyncDirectory; count++ {
			requireIntactRollups(t, openReplica(t, store.fileSystem.Crash(random), store.options).Store)
		}
		return nil
	})
	store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(2, 1), 50e9)...)
	store.expireReadings(1)
	if switchCount == 0 || len(store.versions.Current().Rollups.Finals) == 0 {
		t.Fatalf("%d manifest switches and %d final rollup files, expected some of each", switchCount, len(store.versions.Current().Rollups.Finals))
	}
}

func TestEveryFlippedByteOfARollupFileIsDetected(t *testing.T) {
	t.Parallel()
	store := newDailyStore(t, 0)
	store.write(row.BatchHeader{}, makeNoise(rand.New(rand.NewPCG(1, 1)), powerSeries, row.TimeRange{Min: 0, Max: 2 * segment.Hour}, 50e9)...)
	store.expireReadings(1)
	final := store.versions.Current().Rollups.Finals[0]
	for offset := range final.Size {
		fileSystem := store.fileSystem.Clone()
		requireNoError(t, fileSystem.FlipBits(final.Path(), offset, 0x10))
		damaged := openReplica(t, fileSystem, store.options)
		snapshot := damaged.Snapshot()
		err := store.expected.checkSummaries(snapshot.NewReader(), catalog.Selection{Fields: []row.FieldIndex{0}}, selectDays(0, 1), segment.TenMinutes)
		if err != nil && !errors.Is(err, ErrCorruption) {
			t.Fatalf("flip at offset %d: %v, expected the right answer or ErrCorruption", offset, err)
		}
		snapshot.Release()
		requireNoError(t, damaged.Scrub(1<<40))
		if _, isMissing := damaged.FindMissingRollups(); !isMissing {
			t.Fatalf("the flip at offset %d of %d was not detected", offset, final.Size)
		}
	}
}
