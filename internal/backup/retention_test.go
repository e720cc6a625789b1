package backup

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// A restored cluster logs the manifest's floors with the segments' selectors, so the floors must not be the newer of the two.
func TestRetentionChangeDuringTheFlushExpiresNoKeptReading(t *testing.T) {
	engine, directory := newTestEngine(t), newDirectory(memfs.New())
	engine.writeRows(10)
	engine.afterFlush = func() {
		engine.applyCommand(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
		engine.applyCommand(store.EncodeRetention(segment.Day, math.MinInt64))
	}
	result, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)

	target := memfs.New()
	requireNoError(t, restoreInto(t, directory, result.Manifest.Name, target))
	restored := &testEngine{t: t, store: openStore(t, target)}
	restored.lastIndex = restored.store.Durable().Index
	declared, err := directory.ReadKeep(result.Manifest)
	requireNoError(t, err)
	floors := result.Manifest.Floors()
	restored.applyCommand(store.EncodeKeep(declared))
	restored.applyCommand(store.EncodeRetention(floors.Readings, floors.Rollups))
	for name, checked := range map[string]*testEngine{"source": engine, "restored": restored} {
		if actual := computeDigest(t, checked.store).ReadingCount; actual != 10 {
			t.Errorf("the %s store has %d readings, expected 10; the backup has the floors %+v and the selectors %q", name, actual, floors, declared.Selectors)
		}
	}
}

func TestLeastFloorsRemoveNothingFromAnyShard(t *testing.T) {
	buildShard := func(readings, rollups int64, segmentCount int) Shard {
		return Shard{Floors: store.Floors{Readings: readings, Rollups: rollups}, Segments: make([]Segment, segmentCount)}
	}
	manifest := Manifest{Shards: []Shard{buildShard(9, 1, 1), buildShard(5, 3, 2), buildShard(math.MinInt64, math.MinInt64, 0)}}
	if actual, expected := manifest.FindLeastFloors(), (store.Floors{Readings: 5, Rollups: 1}); actual != expected {
		t.Errorf("the least floors are %+v, expected %+v", actual, expected)
	}
}
