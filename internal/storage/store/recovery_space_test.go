package store

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

func TestRemovalsFreeSpaceBehindAMergeThatDoesNotFit(t *testing.T) {
	t.Parallel()
	const dayCount = 12
	for name, remove := range map[string]func(*scriptedStore){
		"deletion": func(s *scriptedStore) {
			command, err := EncodeDeletion([]string{"power"}, row.AllTime)
			requireNoError(t, err)
			s.apply(testEntry{command: command, deletion: &testDeletion{times: row.AllTime}})
		},
		"both floors": func(s *scriptedStore) {
			floors := Floors{Readings: dayCount * segment.Day, Rollups: dayCount * segment.Day}
			s.apply(testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors})
		},
		"readings floor": func(s *scriptedStore) {
			floors := Floors{Readings: dayCount * segment.Day, Rollups: math.MinInt64}
			s.apply(testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors})
		},
	} {
		store := newScriptedStore(t, SharedOptions{MergeFanIn: 8})
		flushOnly := func() {
			store.Seal(makePosition(store.applied))
			requireNoError(t, store.Flush())
		}
		random := rand.New(rand.NewPCG(1, 1))
		for day := range int64(dayCount) {
			store.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(day, 1), 2e9)...)
			flushOnly()
		}
		sizeBytes := store.Stats().SegmentBytes
		store.fileSystem.SetCapacity(store.fileSystem.UsedBytes() + sizeBytes/6)
		remove(store)
		flushOnly()
		for range 100 {
			_ = store.Merge(t.Context()) // The first attempts may lack space.
		}
		if actual := store.Stats().SegmentBytes; actual > sizeBytes/10 {
			t.Errorf("%s: the segments have %d of %d bytes, expected under a tenth", name, actual, sizeBytes)
		}
		store.expected.requireEqual(t, store.Store)
	}
}

func TestQuarantineYieldsItsSpaceOnlyToARepairThatNeedsIt(t *testing.T) {
	t.Parallel()
	for _, hasSpace := range []bool{false, true} {
		sender, damaged := newDailyStore(t, 10), newDailyStore(t, 10)
		fileSystem := damaged.fileSystem
		if !hasSpace {
			fileSystem.SetCapacity(fileSystem.UsedBytes() + damaged.Stats().SegmentBytes/2)
		}
		damaged.reopenWithDamagedManifest()
		quarantine := filepath.Join(testDirectory, manifest.QuarantineName)
		fileCount := len(fileSystem.ListFiles(quarantine))
		for damaged.applied < sender.applied {
			requireNoError(t, damaged.installFrom(sender.Store, damaged.applied+1))
		}
		sender.expected.requireEqual(t, damaged.Store)
		if actual := len(fileSystem.ListFiles(quarantine)); hasSpace && actual != fileCount {
			t.Fatalf("the quarantine has %d files, expected all %d on a disk with space", actual, fileCount)
		}
	}
}

func TestRemovedDirectoryIsCreatedAgain(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 3), newDailyStore(t, 3)
	requireNoError(t, damaged.fileSystem.RemoveAll(testDirectory))
	for range 3 {
		_ = damaged.Scrub(math.MaxInt64) // It cannot rewrite the manifests yet.
	}
	for attempt := 0; attempt < 10 && len(damaged.DamagedRanges()) > 0; attempt++ {
		_ = damaged.installFrom(sender.Store, damaged.DamagedRanges()[0].First) // The first attempt may fail.
	}
	if ranges := damaged.DamagedRanges(); len(ranges) > 0 {
		t.Fatalf("the ranges %v are damaged, expected none", ranges)
	}
	requireNoError(t, damaged.Scrub(math.MaxInt64))
	sender.expected.requireEqual(t, openReplica(t, damaged.fileSystem, damaged.options).Store)
}
