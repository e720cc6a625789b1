package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// scriptedStore applies explicit commands to a store and to the model.
type scriptedStore struct {
	*testReplica
	t          *testing.T
	fileSystem *memfs.FS
	names      *catalog.Catalog
	expected   *model
}

func newScriptedStore(t *testing.T, options SharedOptions) *scriptedStore {
	fileSystem := memfs.New()
	return &scriptedStore{openReplica(t, fileSystem, options), t, fileSystem, catalog.New(), newModel()}
}

func (s *scriptedStore) apply(entry testEntry) {
	s.applied++
	s.Apply(s.applied, entry.command)
	s.expected.apply(entry)
}

// write applies a batch with one row per reading.
func (s *scriptedStore) write(header row.BatchHeader, readings ...testReading) {
	header.HasNamedRows = true
	command := row.AppendBatchHeader(nil, header)
	for _, reading := range readings {
		fields := []row.NamedField{{Name: reading.series.field, Value: reading.value}}
		command, _ = appendTestRow(command, s.names, makeSourceKey(reading.series.source), reading.timestamp, fields)
	}
	s.apply(testEntry{command: command, readings: readings})
}

func (s *scriptedStore) flush() {
	s.t.Helper()
	requireNoError(s.t, errors.Join(s.flushAll(), s.mergeAll()))
}

// countReads returns the number of file reads that work causes.
func (s *scriptedStore) countReads(work func()) (count int) {
	s.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			count++
		}
		return nil
	})
	defer s.fileSystem.SetHook(nil)
	work()
	return count
}

var powerSeries = testSeries{"t0", "power"}

func makeNoise(random *rand.Rand, series testSeries, times row.TimeRange, period int64) (readings []testReading) {
	for timestamp := times.Min; timestamp <= times.Max; timestamp += period {
		readings = append(readings, testReading{series, timestamp, row.IntValue(random.Int64N(60_000))})
	}
	return readings
}

func selectDays(first, count int64) row.TimeRange {
	return row.TimeRange{Min: first * segment.Day, Max: (first+count)*segment.Day - 1}
}

func TestRollupsAnswerWithoutReadingsAndRespectCorrections(t *testing.T) {
	t.Parallel()
	store, random := newScriptedStore(t, SharedOptions{BlockRows: 1024}), rand.New(rand.NewPCG(1, 1))
	store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(0, 20), 10e9)...)
	store.write(row.BatchHeader{}, testReading{powerSeries, 5*segment.Day + 20e9, row.IntValue(1e6)})
	store.flush()
	summarize := func(step int64) func() {
		return func() {
			snapshot := store.Snapshot()
			defer snapshot.Release()
			requireNoError(t, store.expected.checkSummaries(snapshot.NewReader(), selectAllFields(store.Catalog(), 0), row.AllTime, step))
		}
	}
	rawReads := store.countReads(summarize(60e9))
	// The correction lowers the maximum of its day: first from the memtable, and then from a newer segment.
	store.write(row.BatchHeader{}, testReading{powerSeries, 5*segment.Day + 20e9, row.IntValue(1)})
	for range 2 {
		if reads := store.countReads(summarize(segment.Day)); reads > rawReads/10 {
			t.Fatalf("a query by day made %d reads, expected a tenth of the %d by minute", reads, rawReads)
		}
		store.flush()
	}
}

func TestRetentionAndDeletionFreeDisk(t *testing.T) {
	t.Parallel()
	store, random := newScriptedStore(t, SharedOptions{}), rand.New(rand.NewPCG(1, 1))
	otherSeries := testSeries{"t1", "power"}
	for day := range int64(4) {
		store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(day, 1), 2e9)...)
		store.write(row.BatchHeader{}, makeNoise(random, otherSeries, selectDays(day, 1), 2e9)...)
		store.flush()
	}
	requireShrink := func(entry testEntry, maxShare float64) {
		t.Helper()
		before := store.fileSystem.UsedBytes()
		store.apply(entry)
		store.flush()
		store.expected.requireEqual(t, store.Store)
		if after := store.fileSystem.UsedBytes(); float64(after) > maxShare*float64(before) {
			t.Fatalf("%d of %d bytes remain, expected at most a share of %v", after, before, maxShare)
		}
	}
	command, err := EncodeDeletion([]string{`power{turbine="t1"}`}, row.AllTime)
	requireNoError(t, err)
	requireShrink(testEntry{command: command, deletion: &testDeletion{series: otherSeries, times: row.AllTime}}, 0.51)
	requireShrink(testEntry{command: EncodeRetention(4*segment.Day+5, math.MinInt64), floors: &Floors{Readings: 4 * segment.Day, Rollups: math.MinInt64}}, 0.1)

	snapshot := store.Snapshot()
	defer snapshot.Release()
	visit := func(row.FieldIndex, int64, *rollup.Summary) error { return nil }
	for _, err := range []error{
		snapshot.NewReader().Summarize(selectAllFields(store.Catalog(), 0), row.AllTime, 60e9, visit),
		snapshot.NewReader().Summarize(selectAllFields(store.Catalog(), 0), row.TimeRange{Min: 1, Max: math.MaxInt64}, 0, visit),
		snapshot.Floors().CheckDeletion(row.TimeRange{Min: 0, Max: segment.Hour - 1}),
	} {
		if !errors.Is(err, ErrSplitsRollup) {
			t.Fatalf("error = %v, expected ErrSplitsRollup", err)
		}
	}
	snapshot.Release()

	// A deletion that the floor overtook removes only the whole days within its range.
	command, err = EncodeDeletion([]string{"power"}, row.TimeRange{Min: 1, Max: 2*segment.Day + 1})
	requireNoError(t, err)
	requireShrink(testEntry{command: command, deletion: &testDeletion{times: selectDays(1, 1)}}, 0.9)
	requireShrink(testEntry{command: EncodeRetention(0, 4*segment.Day), floors: &Floors{Readings: 4 * segment.Day, Rollups: 4 * segment.Day}}, 0.3)
}

// A newer snapshot fills the caches that an older one then uses.
func TestCachesKeepOlderSnapshotsExact(t *testing.T) {
	t.Parallel()
	store := newScriptedStore(t, SharedOptions{})
	var entries []testEntry
	var snapshots []*Snapshot
	for timestamp := range int64(2) {
		var readings []testReading
		for field := range latest.MinCachedFields {
			readings = append(readings, testReading{testSeries{"t0", fmt.Sprint("f", field)}, timestamp, row.IntValue(timestamp)})
		}
		store.write(row.BatchHeader{}, readings...)
		entries, snapshots = append(entries, testEntry{readings: readings}), append(snapshots, store.Snapshot())
	}
	retention := testEntry{command: EncodeRetention(segment.Day, segment.Day), floors: &Floors{Readings: segment.Day, Rollups: segment.Day}}
	store.apply(retention)
	entries, snapshots = append(entries, retention), append(snapshots, store.Snapshot())
	for index, snapshot := range slices.Backward(snapshots) {
		expected := replayIntoModel(entries[:index+1])
		requireNoError(t, expected.checkAll(snapshot))
		requireNoError(t, expected.checkReadings(snapshot.NewReader(), catalog.Selection{Fields: []row.FieldIndex{1}}, row.AllTime))
		snapshot.Release()
	}
}

func TestMergesBoundSegmentCountAndWriteAmplification(t *testing.T) {
	t.Parallel()
	store, random := newScriptedStore(t, SharedOptions{}), rand.New(rand.NewPCG(1, 1))
	const flushCount, rowCount = 300, 17_000
	command := row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), 0, row.NamedField{Name: "power"})
	for flush := range int64(flushCount) {
		for i := range int64(rowCount) {
			command = row.AppendRow(command, 0, flush*rowCount+i, row.Field{Value: row.IntValue(random.Int64N(1000))})
		}
		store.apply(testEntry{command: command})
		store.flush()
		command = row.AppendBatchHeader(nil, row.BatchHeader{})
		if store.Stats().SegmentCount > 2*16+4 {
			t.Fatalf("%d segments after %d flushes", store.Stats().SegmentCount, flush+1)
		}
	}
	counters := store.shared.Counters()
	if ratio := float64(counters.FlushBytes+counters.CompactionBytes) / float64(store.Stats().SegmentBytes); ratio > 3 {
		t.Fatalf("write amplification is %.2f, expected at most 3", ratio)
	}
	for range 500 { // Seals of an idle shard.
		store.applied++
		store.flush()
	}
	if count := store.Stats().SegmentCount; count > 2*16+4 {
		t.Fatalf("%d segments after 500 empty seals", count)
	}
}

func TestIrregularShapesSurviveFlushAndMerge(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for name, makeReading := range map[string]func(index int64) testReading{
		"one of many fields per row": func(index int64) testReading {
			return testReading{testSeries{"t0", fmt.Sprint("f", random.IntN(1500))}, index, row.IntValue(index)}
		},
		"thousands of fields per timestamp": func(index int64) testReading {
			return testReading{testSeries{"t0", fmt.Sprint("f", index%3000)}, index / 3000, row.FloatValue(random.Float64())}
		},
		"few of several fields per row": func(index int64) testReading {
			return testReading{testSeries{"t0", fmt.Sprint("f", random.IntN(1+random.IntN(12)))}, index / 2, row.IntValue(index)}
		},
		"descending timestamps": func(index int64) testReading { return testReading{powerSeries, -index / 2, row.IntValue(index)} },
		"long strings": func(index int64) testReading {
			return testReading{powerSeries, random.Int64N(20_000), row.StringValue(slices.Repeat([]byte{byte(index)}, int(index%600)))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newScriptedStore(t, SharedOptions{})
			var readings []testReading
			for index := range int64(30_000) {
				readings = append(readings, makeReading(index))
				if len(readings) == 10_000 {
					store.flush()
					store.write(row.BatchHeader{}, readings...)
					readings = nil
				}
			}
			store.expected.requireEqual(t, store.Store)
			snapshot := store.Snapshot()
			defer snapshot.Release()
			requireNoError(t, store.expected.checkReadings(snapshot.NewReader(), catalog.Selection{Fields: []row.FieldIndex{0}}, row.AllTime))
			store.flush()
			requireNoError(t, store.Compact(t.Context()))
			store.expected.requireEqual(t, store.Store)
		})
	}
}

func TestSeriesLimitAndUndefinedIDs(t *testing.T) {
	t.Parallel()
	store := newScriptedStore(t, SharedOptions{})
	store.write(row.BatchHeader{}, testReading{powerSeries, 1, row.IntValue(1)})
	named := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	for _, fieldNames := range [][]string{{"a", "a"}, {"b", "c"}, {"power", "a"}, {"b"}, {"c"}} {
		var fields []row.NamedField
		for _, name := range fieldNames {
			fields = append(fields, row.NamedField{Name: name})
		}
		named = row.AppendNamedRow(named, makeSourceKey("t0"), 2, fields...)
	}
	if refused, _ := store.ReserveSeries(named[row.BatchHeaderBytes:], SeriesBudget{SeriesCount: 2, SizeBytes: 1 << 20}); !slices.Equal(refused, []int{1, 4}) {
		t.Fatalf("ReserveSeries refused rows %v, expected rows 1 and 4", refused)
	}
	untrusted := row.AppendBatchHeader(nil, row.BatchHeader{Untrusted: true})
	for _, command := range [][]byte{
		row.AppendRow(slices.Clone(untrusted), 1, 3, row.Field{}),
		row.AppendRow(slices.Clone(untrusted), 0, 3, row.Field{Index: 1}),
	} {
		if err := store.CheckIDs(row.BatchHeader{Untrusted: true}, command[row.BatchHeaderBytes:], 0, 0, nil); err == nil {
			t.Fatalf("CheckIDs accepted the undefined ID in %x", command)
		}
		store.apply(testEntry{command: command})
	}
	store.flush()
	store.expected.requireEqual(t, store.Store)
}

func TestDigestDependsOnReadingsAlone(t *testing.T) {
	t.Parallel()
	computeDigest := func(readings ...testReading) Digest {
		store := newScriptedStore(t, SharedOptions{})
		store.write(row.BatchHeader{}, readings...)
		snapshot := store.Snapshot()
		defer snapshot.Release()
		digest, err := snapshot.Digest(t.Context())
		requireNoError(t, err)
		return Digest{}.Add(digest)
	}
	first, second := testReading{powerSeries, 1, row.FloatValue(1.5)}, testReading{testSeries{"t1", "speed"}, 2, row.IntValue(0)}
	expected := computeDigest(first, second)
	sameValue := testReading{powerSeries, 1, row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(1.5)}}
	if computeDigest(second, sameValue) != expected || computeDigest(first).Add(computeDigest(second)) != expected {
		t.Fatal("the digest depends on IDs, representations or shards")
	}
	for _, changed := range []testReading{
		{testSeries{"t2", "speed"}, 2, row.IntValue(0)}, {testSeries{"t1", "other"}, 2, row.IntValue(0)},
		{second.series, 3, row.IntValue(0)}, {second.series, 2, row.IntValue(1)}, {second.series, 2, row.UintValue(0)},
	} {
		if computeDigest(first, changed) == expected {
			t.Fatalf("the digest ignores the change to %v", changed)
		}
	}
}

// The race detector checks the locking. Each snapshot must equal the replay of exactly its prefix.
func TestSnapshotsDuringConcurrentWork(t *testing.T) {
	t.Parallel()
	workload := newWorkload(rand.New(rand.NewPCG(9, 9)))
	workload.sourceCount, workload.fieldCount, workload.period, workload.maintenance = 4, 4, 30e9, true
	for range 200 {
		workload.appendEntry()
	}
	replica := openReplica(t, memfs.New(), makeSmallOptions())
	var workers sync.WaitGroup
	var finished atomic.Bool
	for _, work := range []func() error{replica.Flush, replica.mergeAll, func() error { return replica.Scrub(4096) }} {
		workers.Go(func() {
			for !finished.Load() {
				if err := work(); err != nil {
					t.Error(err)
				}
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	for index := range len(workload.entries) {
		replica.applyThrough(workload.entries, index+1)
		if index%3 == 0 {
			replica.Seal(makePosition(replica.applied))
		}
		if index%5 == 0 {
			snapshot := replica.Snapshot()
			workers.Go(func() {
				defer snapshot.Release()
				expected, random := replayIntoModel(workload.entries[:index+1]), rand.New(rand.NewPCG(1, uint64(index)))
				if err := errors.Join(expected.checkAll(snapshot), expected.checkRandomQueries(snapshot, workload, random)); err != nil {
					t.Errorf("snapshot at index %d: %v", index+1, err)
				}
			})
			requireNoError(t, replica.checkBatchIDs(workload.entries, workload.floors.Readings))
		}
		time.Sleep(time.Millisecond)
	}
	finished.Store(true)
	workers.Wait()
}

// Each sensor is a source, and most have the irregular timestamps of their device.
func TestSourcesShareTimestamps(t *testing.T) {
	t.Parallel()
	sizes := map[bool]int64{}
	for _, areEqual := range []bool{true, false} {
		store, random := newScriptedStore(t, SharedOptions{BlockRows: 64, MergeFanIn: 3, UnmergedSegments: -1}), rand.New(rand.NewPCG(1, 1))
		for round := range int64(8) {
			var readings []testReading
			for index := range int64(100) {
				timestamp := (round*90+index)*1e9 + random.Int64N(1e9)
				for sensor := range 12 {
					if !areEqual {
						timestamp++
					}
					if sensor != 5 || random.IntN(50) > 0 {
						readings = append(readings, testReading{testSeries{fmt.Sprint("t", sensor), "power"}, timestamp, row.IntValue(random.Int64N(4))})
					}
				}
			}
			store.write(row.BatchHeader{}, readings...)
			store.flush()
			store.expected.requireEqual(t, store.Store)
		}
		command, err := EncodeDeletion([]string{`power{turbine="t0"}`}, row.AllTime)
		requireNoError(t, err)
		store.apply(testEntry{command: command, deletion: &testDeletion{series: powerSeries, times: row.AllTime}})
		store.flush()
		store.expected.requireEqual(t, openReplica(t, store.fileSystem.Crash(nil), store.options).Store)
		sizes[areEqual] = store.Stats().SegmentBytes
	}
	if sizes[true] > sizes[false]/2 {
		t.Fatalf("segments have %d bytes, expected at most half of the %d with distinct timestamps", sizes[true], sizes[false])
	}
}
