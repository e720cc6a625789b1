package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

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
