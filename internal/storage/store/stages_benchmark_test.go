package store

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// stageTimes holds the CPU time of each stage of BenchmarkWriteStages.
type stageTimes struct{ flush, merge, rollup, dense, scan time.Duration }

// BenchmarkWriteStages replays the same 17 memtables in each iteration, so that the generator is outside the loop. It
// flushes them, merges the last 16, computes rollups, rewrites everything densely, and aggregates it by a step that no rollup serves.
func BenchmarkWriteStages(b *testing.B) {
	const memtableCount = 17
	for _, profile := range []string{"tidy", "fleet", "narrow", "vibration"} {
		b.Run(profile, func(b *testing.B) {
			loader := newShardLoader(b, makeShardConfig(profile))
			var memtables [][][]byte
			for range memtableCount {
				memtables = append(memtables, loader.generateCommands(*sealBytes))
			}
			now := testStartTime
			shared := NewShared(SharedOptions{Now: func() time.Time {
				now = now.Add(time.Hour) // Batch IDs are never recent.
				return now
			}})
			var times stageTimes
			var readingCount float64
			for b.Loop() {
				readingCount += runWriteStages(b, shared, memtables, &times)
			}
			b.ReportMetric(float64(times.flush)/readingCount, "flush-ns")
			b.ReportMetric(float64(times.merge)/readingCount*memtableCount/(memtableCount-1), "merge-ns")
			b.ReportMetric(float64(times.rollup)/readingCount, "rollup-ns")
			b.ReportMetric(float64(times.dense)/readingCount, "dense-ns")
			b.ReportMetric(float64(times.scan)/readingCount, "scan-ns")
		})
	}
}

func runWriteStages(b *testing.B, shared *Shared, memtables [][][]byte, times *stageTimes) (readingCount float64) {
	store, _, err := Open(vfs.OS, b.TempDir(), shared)
	requireNoError(b, err)
	defer store.Close()
	var index topology.LogIndex
	for _, commands := range memtables {
		for _, command := range commands {
			index++
			store.Apply(index, command)
		}
		store.Seal(Position{Index: index, Term: 1})
	}
	measureTime(&times.flush, func() {
		for range memtables {
			requireNoError(b, store.Flush())
		}
	})
	readingCount = float64(store.Stats().StoredReadings)
	reportSize := func(unit string) { b.ReportMetric(float64(store.Stats().SegmentBytes)/readingCount, unit) }
	reportSize("flush-B")
	runStage := func(total *time.Duration, work func(*Snapshot) error) {
		snapshot := store.pinDurable()
		defer snapshot.Release()
		measureTime(total, func() { requireNoError(b, work(snapshot)) })
	}
	runStage(&times.merge, func(snapshot *Snapshot) error {
		return store.maintenance.runner.Run(b.Context(), snapshot.state.Version, snapshot.state.Version.Segments[1:], codec.Fast)
	})
	reportSize("merge-B")
	runStage(&times.rollup, func(snapshot *Snapshot) error {
		return store.maintenance.runRollupJob(b.Context(), snapshot, store.maintenance.planner.PlanUpdate(snapshot.state.Version.ListPendingSegments()))
	})
	runStage(&times.dense, func(snapshot *Snapshot) error {
		return store.maintenance.runner.Run(b.Context(), snapshot.state.Version, snapshot.state.Version.Segments, codec.Compact)
	})
	reportSize("dense-B")
	runStage(&times.scan, func(snapshot *Snapshot) error {
		reader, query := snapshot.NewReader(), querySummaries(row.AllTime, int64(61*time.Second))
		for source := range snapshot.Catalog().Sources() {
			if err := query(reader, selectAllFields(snapshot.Catalog(), source)); err != nil {
				return err
			}
		}
		return nil
	})
	return readingCount
}
