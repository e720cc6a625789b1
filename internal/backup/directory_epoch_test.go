package backup

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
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
				// Both shards have had a forced recovery, so a rebuild may have moved turbines.
				FetchShardEpochs: func(context.Context) ([]uint32, error) { return []uint32{9, 9}, nil },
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

func TestBackupFinishesWhileTheDirectoryIsRebuiltRepeatedly(t *testing.T) {
	for _, test := range []struct {
		name string
		// The first shard is copied in copiedEpoch, has the directory's check of checkedEpoch, and is in finalEpoch afterwards.
		copiedEpoch, checkedEpoch, finalEpoch uint32
		failedFetchCount                      int
		isAccepted                            bool
	}{
		{name: "no forced recovery", isAccepted: true},
		{name: "an election delays the epochs", failedFetchCount: 2, isAccepted: true},
		{name: "a checked forced recovery", copiedEpoch: 9, checkedEpoch: 9, finalEpoch: 9, isAccepted: true},
		{name: "an unchecked forced recovery", copiedEpoch: 9, checkedEpoch: 4, finalEpoch: 9},
		{name: "a forced recovery after the copy", finalEpoch: 9},
		{name: "the epochs stay unknown", failedFetchCount: maxRoundCount * maxAttemptCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			engines := []*testEngine{newTestEngine(t), newTestEngine(t)}
			engines[0].readTerm = consensus.NewEpochTerm(test.copiedEpoch, 1)
			engines[0].applyCommand(store.EncodeMarkers(0, []byte{3, byte(test.checkedEpoch)}))
			var copyCount, fetchCount int
			directory := newDirectory(memfs.New())
			_, err := directory.Create(t.Context(), Options{
				ShardCount: len(engines), OnShardDone: func() {},
				OpenStream: func(ctx context.Context, shard topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error) {
					// One rebuild has ended before each copy, and the next has begun.
					copyCount++
					engines[shard].recordRebuild(sharding.DirectoryEpoch(2 * copyCount))
					engines[shard].applyCommand(store.EncodeMarkers(sharding.JoinEpochs(sharding.DirectoryEpoch(2*copyCount+1), 0)))
					return engines[shard].buildOptions(nil).OpenStream(ctx, shard, present, attempt)
				},
				RebuildDirectory: func(context.Context) error { return nil },
				FetchShardEpochs: func(context.Context) ([]uint32, error) {
					if fetchCount++; fetchCount <= test.failedFetchCount {
						return nil, errors.New("shard 0 has no reachable leader")
					}
					return []uint32{test.finalEpoch, 0}, nil
				},
			})
			if !test.isAccepted {
				if err == nil || !strings.Contains(err.Error(), "different directory epochs") {
					t.Fatalf("error = %v, expected one about different directory epochs", err)
				}
				return
			}
			requireNoError(t, err)
			manifest, err := directory.ReadManifest("")
			requireNoError(t, err)
			if first := manifest.Shards[0]; copyCount != len(engines) || first.LacksRebuild || first.KeptShardEpoch != nil {
				t.Errorf("%d copies gave %+v, expected one copy of each shard, without LacksRebuild and KeptShardEpoch", copyCount, manifest.Shards)
			}
		})
	}
}
