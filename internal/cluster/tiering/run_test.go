package tiering

import (
	"context"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// staleCluster has records that only a linearizable read returns.
type staleCluster struct {
	Cluster
	records map[string]string
}

func (c staleCluster) ReadMap(_ context.Context, level mapsync.ReadLevel) (*clustermap.Map, error) {
	if level != mapsync.Linearizable {
		return &clustermap.Map{}, nil
	}
	return &clustermap.Map{Records: c.records}, nil
}

func TestRunIsRefusedOnlyIfTheCurrentMapHasNoSettings(t *testing.T) {
	records := map[string]string{}
	s := &Service{config: Config{Cluster: staleCluster{records: records}}}
	s.settings.Store(&Settings{})
	if _, err := s.ContinueRun(t.Context(), ""); err == nil {
		t.Error("a run without settings has no error, expected a refusal")
	}
	if err := AddSettings(records, Settings{URL: "file:///objects"}); err != nil {
		t.Fatal(err)
	}
	if err := s.checkEnabled(t.Context()); err != nil {
		t.Errorf("error with settings that the cache lacks = %v, expected none", err)
	}
}

// The shard has a segment per 10 log entries, and one more of them becomes due in each round.
func TestRunUploadsOnlyWhatWasDueAtItsStart(t *testing.T) {
	const lastIndex, firstDueIndex = 1000, 100
	orders := map[topology.ShardID]shardOrder{}
	var uploadedIndex topology.LogIndex
	for round := topology.LogIndex(0); ; round++ {
		order := orders[0]
		replica := replicaReport{IsLeader: true, LastIndex: lastIndex, DurableIndex: lastIndex}
		if dueIndex := min(firstDueIndex+10*round, order.Limit); dueIndex > uploadedIndex {
			replica.BacklogIndex = dueIndex
		}
		uploadedIndex = max(uploadedIndex, order.UploadIndex)
		if advanceOrders(orders, Settings{}, []*nodeReport{{Replicas: []replicaReport{replica}}}, 1) {
			break
		}
		orders[0] = shardOrder{Limit: mustDecodeLimit(t, encodeCursor(orders, 1)), UploadIndex: orders[0].UploadIndex}
	}
	if uploadedIndex < firstDueIndex || uploadedIndex > firstDueIndex+10 {
		t.Errorf("the run has uploaded through index %d, expected %d or one segment more", uploadedIndex, firstDueIndex)
	}
}

func mustDecodeLimit(t *testing.T, cursor string) topology.LogIndex {
	t.Helper()
	orders, err := decodeCursor(cursor, 1)
	if err != nil {
		t.Fatal(err)
	}
	return orders[0].Limit
}

func TestRunKeepsItsLimitWhileABacklogMayBeUnknown(t *testing.T) {
	reported := &nodeReport{Replicas: []replicaReport{{IsLeader: true, LastIndex: 1000, DurableIndex: 1000, BacklogIndex: 100}}}
	for name, other := range map[string]*nodeReport{
		"a node does not answer":    nil,
		"a node has other settings": {Settings: Settings{URL: "file:///objects"}},
		"a replica has not flushed": {Replicas: []replicaReport{{LastIndex: 1000, DurableIndex: 900}}},
	} {
		orders := map[topology.ShardID]shardOrder{0: {Limit: 1000}}
		if isDone := advanceOrders(orders, Settings{}, []*nodeReport{reported, other}, 1); isDone || orders[0].Limit != 1000 {
			t.Errorf("%s: isDone = %v and Limit = %d, expected false and 1000", name, isDone, orders[0].Limit)
		}
	}
}
