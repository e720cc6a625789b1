package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// newLongHistory returns a store with a full segment per day. In each, source t1 has a clock that is a century ahead.
func newLongHistory(t *testing.T, dayCount int64) *scriptedStore {
	store := newScriptedStore(t, SharedOptions{MaxSegmentBytes: 8 << 10, CacheBytes: 1})
	for day := range dayCount {
		store.writeDay(day)
	}
	return store
}

func (s *scriptedStore) writeDay(day int64) {
	s.write(row.BatchHeader{}, makeNoise(rand.New(rand.NewPCG(1, uint64(day))), powerSeries, selectDays(day, 1), 100e9)...)
	s.write(row.BatchHeader{}, testReading{testSeries{"t1", "power"}, (36500 + day) * segment.Day, row.IntValue(day)})
	s.flush()
}

func (s *scriptedStore) countWrittenBytes(work func()) int64 {
	before := s.shared.Counters()
	work()
	after := s.shared.Counters()
	return after.FlushBytes + after.CompactionBytes - before.FlushBytes - before.CompactionBytes
}

func listBases(fileSystem *memfs.FS) (paths []string) {
	for _, file := range fileSystem.ListFiles(testDirectory) {
		if strings.Contains(file.Path, manifest.BasePrefix) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestCostsDoNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	const dayCount = 10*manifest.BaseStepSegments + 1
	store := newLongHistory(t, dayCount)
	dayBytes := store.versions.Current().SizeBytes / dayCount
	if len(store.versions.Current().Segments) != dayCount || len(listBases(store.fileSystem)) != 1 {
		t.Fatalf("%d segments and the bases %v exist, expected %d and one base", len(store.versions.Current().Segments), listBases(store.fileSystem), dayCount)
	}

	lateBytes := store.countWrittenBytes(func() {
		store.write(row.BatchHeader{}, testReading{powerSeries, 3 * segment.Day, row.IntValue(1)})
		store.flush()
		requireNoError(t, store.MergeIdle(t.Context()))
	})
	if lateBytes > dayBytes/2 {
		t.Errorf("a late reading wrote %d bytes, expected less than half of a segment's %d", lateBytes, dayBytes)
	}

	readLastDay := func() {
		snapshot := store.Snapshot()
		defer snapshot.Release()
		requireNoError(t, snapshot.NewReader().Read(selectAllFields(store.Catalog(), 0), selectDays(dayCount-1, 1),
			func(row.FieldIndex, []int64, *codec.Column) error { return nil }))
	}
	readLastDay()
	if readCount := store.countReads(readLastDay); readCount > 12 {
		t.Errorf("a query of one day made %d reads of %d segments, expected at most 12", readCount, dayCount)
	}

	before := store.Stats().SegmentBytes
	compactionBytes := store.shared.Counters().CompactionBytes
	store.apply(testEntry{command: EncodeRetention(100*segment.Day, 100*segment.Day), floors: &Floors{Readings: 100 * segment.Day, Rollups: 100 * segment.Day}})
	store.flush()
	freedBytes, writtenBytes := before-store.Stats().SegmentBytes, store.shared.Counters().CompactionBytes-compactionBytes
	if freedBytes < 95*dayBytes || writtenBytes > freedBytes/2 {
		t.Errorf("expiring 100 days of %d bytes freed %d bytes and wrote %d", dayBytes, freedBytes, writtenBytes)
	}
	store.expected.requireEqual(t, openReplica(t, store.fileSystem.Crash(nil), store.options).Store)
}

func TestManifestBaseSurvivesCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	for _, dayCount := range []int64{manifest.BaseStepSegments - 1, 2*manifest.BaseStepSegments - 1} {
		store, random := newLongHistory(t, dayCount), rand.New(rand.NewPCG(1, 2))
		store.fileSystem.SetHook(func(memfs.Operation, string) error {
			for _, crashed := range []*memfs.FS{store.fileSystem.Crash(nil), store.fileSystem.Crash(random), store.fileSystem.Clone()} {
				if actual, expected := openReplica(t, crashed, store.options).applied, store.Durable().Index; actual < expected {
					t.Fatalf("durable index is %d after a crash, expected at least %d", actual, expected)
				}
			}
			return nil
		})
		store.writeDay(dayCount)
		store.writeDay(dayCount + 1)
		if bases := listBases(store.fileSystem); len(bases) != 1 {
			t.Fatalf("the bases are %v, expected one", bases)
		}
	}
}

func TestDamagedManifestBaseIsDetectedAndRewritten(t *testing.T) {
	t.Parallel()
	store := newLongHistory(t, manifest.BaseStepSegments+1)
	basePath := listBases(store.fileSystem)[0]
	for _, damage := range []func() error{
		func() error { return store.fileSystem.Remove(basePath) },
		func() error { return vfs.WriteFileAtomically(store.fileSystem, basePath, manifest.Encode(nil, nil)) },
	} {
		requireNoError(t, damage())
		if _, report, err := Open(store.fileSystem.Clone(), testDirectory, NewShared(store.options)); err != nil || !report.Damaged {
			t.Fatalf("Open returned %+v and %v, expected a report of damage", report, err)
		}
		requireNoError(t, store.Scrub(math.MaxInt64))
		store.expected.requireEqual(t, openReplica(t, store.fileSystem.Crash(nil), store.options).Store)
	}
}

func TestIdleMergeEncodesSingleSegmentDensely(t *testing.T) {
	t.Parallel()
	store := newScriptedStore(t, SharedOptions{})
	for index := range int64(500) {
		store.write(row.BatchHeader{}, testReading{powerSeries, index, row.StringValue(fmt.Append(nil, "converter fault number ", index))})
	}
	store.flush()
	flushedBytes := store.Stats().SegmentBytes
	requireNoError(t, store.MergeIdle(t.Context()))
	merged := store.versions.Current().Segments[0]
	requireNoError(t, store.MergeIdle(t.Context())) // It updates the rollups.
	if store.versions.Current().Segments[0] != merged {
		t.Fatal("the second MergeIdle rewrote the segment, expected only an update of the rollups")
	}
	if actual := store.Stats().SegmentBytes; actual > flushedBytes/2 || store.NeedsIdleMerge() {
		t.Fatalf("%d of %d bytes remain and NeedsIdleMerge is %t, expected at most half and false", actual, flushedBytes, store.NeedsIdleMerge())
	}
	store.expected.requireEqual(t, store.Store)
}

func TestIdleMergeCombinesSegmentsButSparesLargeOnes(t *testing.T) {
	t.Parallel()
	store, random := newScriptedStore(t, SharedOptions{}), rand.New(rand.NewPCG(1, 1))
	mergeIdle := func() {
		for store.flush(); store.NeedsIdleMerge(); {
			requireNoError(t, store.MergeIdle(t.Context()))
		}
	}
	for day := range int64(5) {
		store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(day, 1), 4e9)...)
		store.flush()
	}
	mergeIdle()
	if len(store.versions.Current().Segments) != 1 {
		t.Fatalf("%d segments remain, expected 1", len(store.versions.Current().Segments))
	}
	large := store.versions.Current().Segments[0]
	for day := range int64(20) {
		store.write(row.BatchHeader{}, testReading{powerSeries, day * segment.Hour, row.IntValue(day)})
		mergeIdle()
	}
	if segments := store.versions.Current().Segments; len(segments) != 2 || segments[0] != large {
		t.Fatalf("late readings left %d segments, expected the unchanged large one and one more", len(segments))
	}
	store.expected.requireEqual(t, store.Store)
}

// BenchmarkLongHistory has the segment count of a terabyte, in small files.
func BenchmarkLongHistory(b *testing.B) {
	const segmentCount = 5000
	directory, options := b.TempDir(), SharedOptions{MaxSegmentBytes: 8}
	store, _, err := Open(vfs.OS, directory, NewShared(options))
	requireNoError(b, err)
	defer store.Close()
	index := uint64(0)
	flushHour := func() {
		index++
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for second := range int64(1000) {
			field := row.NamedField{Name: "power", Value: row.IntValue(second * second % 1021)}
			command = row.AppendNamedRow(command, makeSourceKey("t0"), int64(index)*segment.Hour+second*1e9, field)
		}
		command = row.AppendNamedRow(command, makeSourceKey("wrong clock"), int64(index)+36500*segment.Day, row.NamedField{Name: "power"})
		store.Apply(topology.LogIndex(index), command)
		store.Seal(Position{Index: topology.LogIndex(index), Term: 1})
		requireNoError(b, store.Flush())
	}
	for range segmentCount {
		flushHour()
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			opened, _, err := Open(vfs.OS, directory, NewShared(options))
			requireNoError(b, err)
			opened.Close()
		}
	})
	source, _ := store.Catalog().LookupSource(makeSourceKey("t0"))
	b.Run("last-hour", func(b *testing.B) {
		times := row.TimeRange{Min: segmentCount * segment.Hour, Max: (segmentCount + 1) * segment.Hour}
		for b.Loop() {
			snapshot := store.Snapshot()
			requireNoError(b, snapshot.NewReader().Read(selectAllFields(store.Catalog(), source), times,
				func(row.FieldIndex, []int64, *codec.Column) error { return nil }))
			snapshot.Release()
		}
	})
	b.Run("flush", func(b *testing.B) {
		for b.Loop() {
			flushHour()
		}
		encoded, err := vfs.ReadFile(vfs.OS, store.directory.LocateManifest())
		requireNoError(b, err)
		b.ReportMetric(float64(len(encoded)), "manifest-B")
	})
}
