package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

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
