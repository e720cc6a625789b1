package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// TestSlidingWindowsEqualReplay repeats a dashboard's queries, on current and older snapshots, while the store changes.
func TestSlidingWindowsEqualReplay(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, *seedCount/2, func(t *testing.T, seed uint64, coverage map[string]int) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := &scenario{t: t, random: random, workload: newWorkload(random), now: testStartTime, coverage: coverage}
		for range 2 {
			options, fileSystem := makeSmallOptions(), memfs.New()
			options.Now, options.CacheBytes = func() time.Time { return s.now }, []int64{30_000, 64 << 20}[random.IntN(2)]
			s.members = append(s.members, &member{testReplica: openReplica(t, fileSystem, options), fileSystem: fileSystem})
		}
		span := s.workload.period * (1 + random.Int64N(3000))
		for range 80 {
			m := s.members[random.IntN(len(s.members))]
			s.runStep(m)
			m.shared.windowOptions.MaxSpan = 1 << 58
			m.shared.windowOptions.TailSpan = span / 2
			snapshot := m.Snapshot()
			if m.applied >= snapshot.MinReadableIndex() {
				if err := s.checkWindows(snapshot, m.applied, span); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			snapshot.Release()
			if m.snapshot != nil {
				if err := s.checkWindows(m.snapshot, m.snapshotIndex, span); err != nil {
					t.Fatalf("seed %d, older snapshot: %v", seed, err)
				}
			}
			filled, rejected := countWindows(snapshot)
			coverage["filled"] += filled
			coverage["rejected"] += rejected
		}
	})
	if *seedCount >= 100 && (coverage["filled"] == 0 || coverage["rejected"] == 0) {
		t.Errorf("%d filled and %d rejected windows, expected some of each", coverage["filled"], coverage["rejected"])
	}
}

func (s *scenario) checkWindows(snapshot *Snapshot, index topology.LogIndex, span int64) error {
	expected, reader, end := replayIntoModel(s.workload.entries[:index]), snapshot.NewReader(), s.workload.now
	for _, entry := range s.workload.entries[:index] {
		if len(entry.readings) > 0 {
			end = entry.readings[0].timestamp
		}
	}
	sources := slices.Collect(snapshot.Catalog().Sources())
	for _, source := range sources[:min(2, len(sources))] {
		if selection := selectAllFields(snapshot.Catalog(), source); len(selection.Fields) > 0 && len(selection.Fields) < 10 {
			if err := expected.checkReadings(reader, selection, row.TimeRange{Min: end - span, Max: math.MaxInt64}); err != nil {
				return fmt.Errorf("index %d: %w", index, err)
			}
		}
		fields := selectAllFields(snapshot.Catalog(), source).Fields
		for _, field := range fields[:min(4, len(fields))] {
			times := row.TimeRange{Min: end - span>>s.random.IntN(2), Max: []int64{end, end, end + span, math.MaxInt64}[s.random.IntN(4)]}
			if s.random.IntN(3) == 0 && end > math.MinInt64/2 {
				times.Min = rollup.BucketStart(end, segment.Day)
			}
			if archived := expected.floors.ClipArchived(times); archived.Min <= archived.Max {
				times.Min, times.Max = expected.floors.Readings, max(times.Max, expected.floors.Readings)
			}
			selection := catalog.Selection{Source: source, Fields: []row.FieldIndex{field}}
			if err := expected.checkSummaries(reader, selection, times, []int64{0, segment.TenMinutes, segment.Day}[s.random.IntN(3)]); err != nil {
				return fmt.Errorf("index %d: %w", index, err)
			}
		}
	}
	return nil
}

func countWindows(snapshot *Snapshot) (filledCount, rejectedCount int) {
	positions, rejectedCount := snapshot.cache.windows.Inspect()
	return len(positions), rejectedCount
}

func TestWindowAheadOfSnapshotNeedsConsent(t *testing.T) {
	t.Parallel()
	store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
	requireNoError(t, err)
	defer store.Close()
	var snapshots []*Snapshot
	for index := range int64(2) {
		header := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		store.Apply(topology.LogIndex(index+1), row.AppendNamedRow(header, makeSourceKey("t0"), 5e9+index, row.NamedField{Name: "f", Value: row.IntValue(1)}))
		snapshots = append(snapshots, store.Snapshot())
		defer snapshots[index].Release()
	}
	for _, test := range []struct {
		snapshot          int
		acceptsLaterState bool
		expectedCount     uint64 // 0 means that the window does not answer.
	}{{0, false, 1}, {1, false, 2}, {0, false, 0}, {0, true, 2}} {
		result, err := snapshots[test.snapshot].NewReader().SummarizeWindow(&WindowQuery{
			Selections: []catalog.Selection{{Fields: []row.FieldIndex{0}}}, Times: row.TimeRange{Min: 1e9, Max: 9e9},
			LocateBucket: func(int64) row.TimeRange { return row.AllTime }, AcceptsLaterState: test.acceptsLaterState,
		})
		var count uint64
		if result != nil {
			count = result.Summaries[0].Count
		}
		if err != nil || count != test.expectedCount {
			t.Errorf("%+v: count %d, error %v", test, count, err)
		}
	}
}

// A flush advances a window without selecting its series again, so the window is no state of the query.
func TestWindowThatFlushAdvancedIsNoLaterState(t *testing.T) {
	t.Parallel()
	store := newScriptedStore(t, SharedOptions{})
	query := &WindowQuery{
		Selections: []catalog.Selection{{Fields: []row.FieldIndex{0}}}, Times: row.TimeRange{Min: 1e9, Max: 9e9},
		LocateBucket: func(int64) row.TimeRange { return row.AllTime }, AcceptsLaterState: true,
	}
	store.write(row.BatchHeader{}, testReading{powerSeries, 5e9, row.IntValue(1)})
	snapshot := store.Snapshot()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	_, err := reader.SummarizeWindow(query)
	requireNoError(t, err)
	store.write(row.BatchHeader{}, testReading{testSeries{"t1", "power"}, 6e9, row.IntValue(1)}, testReading{powerSeries, 6e9, row.IntValue(1)})
	store.flush()
	result, err := reader.SummarizeWindow(query)
	requireNoError(t, err)
	if result != nil && result.Summaries[0].Count != 1 {
		t.Fatalf("count = %d, expected 1: the answer has part of the second batch, without its new series", result.Summaries[0].Count)
	}
}
