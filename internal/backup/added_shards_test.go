package backup

import (
	"context"
	"io"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestBackupWithALowerShardCountIncludesTheAddedShards(t *testing.T) {
	const shardCount = 5
	var engines []*testEngine
	for range shardCount {
		engine := newTestEngine(t)
		engine.writeSegments(10)
		engines = append(engines, engine)
	}
	engines[1].applyCommand(store.EncodeMarkers(0, store.ListShardCountMarkers(shardCount)...))
	result, err := newDirectory(memfs.New()).Create(t.Context(), Options{
		ShardCount: 3, AddedShardCount: 1, Format: topology.Format6, OnShardDone: func() {},
		OpenStream: func(ctx context.Context, shard topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error) {
			return engines[shard].buildOptions(nil).OpenStream(ctx, shard, present, attempt)
		},
	})
	requireNoError(t, err)
	if manifest := result.Manifest; len(manifest.Shards) != shardCount || manifest.AddedShardCount != 3 || len(manifest.Shards[shardCount-1].Segments) == 0 {
		t.Errorf("the manifest is %+v, expected %d shards with segments, of which 3 are added", manifest, shardCount)
	}
}
