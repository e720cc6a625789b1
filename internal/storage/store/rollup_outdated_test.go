package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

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
