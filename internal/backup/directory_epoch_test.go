package backup

import (
	"context"
	"io"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
)

// recordRebuild applies the marker of a rebuild that has kept no turbine.
func (e *testEngine) recordRebuild(epoch sharding.DirectoryEpoch) {
	e.applyCommand(store.EncodeMarkers(sharding.JoinEpochs(epoch, 0), []byte{1, byte(epoch)}))
}

func TestBackupHasOneCompleteRebuildOnAllShards(t *testing.T) {
	for _, test := range []struct {
		name          string
		prepare       func(first, second *testEngine)
		expectedEpoch sharding.DirectoryEpoch
	}{
		{"a rebuild falls between two copies", func(first, second *testEngine) {
			second.recordRebuild(1)
			second.afterFlush = func() { first.recordRebuild(1) }
		}, 1},
		{"a shard has lost the rebuild", func(first, _ *testEngine) { first.recordRebuild(1) }, 2},
		{"a shard has lost the rebuild and was written since", func(first, second *testEngine) {
			first.recordRebuild(1)
			second.applyCommand(store.EncodeMarkers(sharding.JoinEpochs(1, 0)))
		}, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			engines := []*testEngine{newTestEngine(t), newTestEngine(t)}
			for _, engine := range engines {
				engine.writeSegments(10)
			}
			test.prepare(engines[0], engines[1])
			result, err := newDirectory(memfs.New()).Create(t.Context(), Options{
				ShardCount: len(engines), OnShardDone: func() {},
				OpenStream: func(ctx context.Context, shard topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error) {
					return engines[shard].buildOptions(nil).OpenStream(ctx, shard, present, attempt)
				},
				RebuildDirectory: func(context.Context) error {
					for _, engine := range engines {
						engine.recordRebuild(2)
					}
					return nil
				},
			})
			requireNoError(t, err)
			for shard, listing := range result.Manifest.Shards {
				if listing.DirectoryEpoch != test.expectedEpoch {
					t.Errorf("shard %d has directory epoch %d, expected %d", shard, listing.DirectoryEpoch, test.expectedEpoch)
				}
			}
		})
	}
}
