package query_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

func TestKeepVersionIsTheGreatestOfAllShards(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 4, ShardCount: 3})
	for shard, version := range []uint64{5, 9, 7} {
		cluster.ApplyToShard(topology.ShardID(shard), store.EncodeKeep(keep.Declaration{Version: version, Selectors: []string{"alarm"}}))
	}
	if version, err := cluster.Services[0].ReadKeepVersion(t.Context()); err != nil || version != 9 {
		t.Errorf("the version is %d with error %v, expected 9", version, err)
	}
	cluster.SetRefusal(func(_ topology.NodeID, shard topology.ShardID) error {
		if shard == 1 {
			return errors.New("no leader")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if version, err := cluster.Services[0].ReadKeepVersion(ctx); err == nil {
		t.Errorf("the version is %d without shard 1, expected an error", version)
	}
}
