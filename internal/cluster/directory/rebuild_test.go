package directory

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// singleNode leads one shard and the metadata group, and applies each command at once.
type singleNode struct {
	applyMutex sync.Mutex // A rebuild writes beside lookups.
	nodeEnvironment
	server    *Server
	stores    map[topology.ShardID]*store.Store
	lastIndex topology.LogIndex
	// afterApply, unless nil, follows each command.
	afterApply func(part *replica.Part)
}

func newSingleNode(t *testing.T) *singleNode {
	layout := sharding.Layout{ShardCount: 1, ShardKey: "turbine", LocalityKey: "farm"}
	n := &singleNode{stores: map[topology.ShardID]*store.Store{}}
	for _, shard := range []topology.ShardID{0, topology.MetadataShard} {
		opened, _, err := store.Open(memfs.New(), "/store", store.NewShared(store.SharedOptions{Layout: layout}))
		if err != nil {
			t.Fatal(err)
		}
		n.stores[shard] = opened
	}
	n.server = NewServer(NewRouter(Config{Layout: layout, Environment: n, Node: 1, Logger: slog.New(slog.DiscardHandler)}))
	return n
}

func (n *singleNode) applyCommand(shard topology.ShardID, command []byte) {
	n.applyMutex.Lock()
	defer n.applyMutex.Unlock()
	if store.IsDeletion(command) { // A leader logs it resolved.
		deletion := n.stores[shard].NewDeletion(command)
		if err := deletion.Resolve(context.Background()); err != nil {
			panic(err)
		}
		command = deletion.Command()
	}
	n.lastIndex++
	n.stores[shard].Apply(n.lastIndex, command)
}

func (n *singleNode) Write(parts []replica.Part, _ time.Time) {
	for index := range parts {
		n.applyCommand(parts[index].Shard, parts[index].Command)
		parts[index].Outcome = replica.Committed
		if n.afterApply != nil {
			n.afterApply(&parts[index])
		}
	}
}

func (n *singleNode) Read(shard topology.ShardID, _ bool, _ time.Time) replica.ReadResult {
	return replica.ReadResult{Snapshot: n.stores[shard].Snapshot(), Term: 1}
}

func (n *singleNode) FindLeader(topology.ShardID, bool, time.Time) topology.NodeID { return 1 }

func (n *singleNode) Call(_ topology.NodeID, request []byte, _ time.Time) ([]byte, error) {
	return n.server.HandleCall(request), nil
}

// markDropped leaves the marker of a deletion of the first count turbines.
func (n *singleNode) markDropped(count int) {
	marker := []byte{markerDropped, 0, 0, 0, 0, 0, 0, 0, 0}
	for index := range count {
		marker = append(marker, sharding.AppendKey(nil, sharding.Key{Turbine: hashTurbine(index)})[:8]...)
	}
	n.applyCommand(0, store.EncodeMarkers(0, marker))
}

func TestLargeTableIsCommittedInSmallEntriesAndUsableOnlyWhole(t *testing.T) {
	const turbineCount = 50_000
	n := newSingleNode(t)
	n.markDropped(turbineCount)
	var usableCounts []int
	entryCount := 0
	n.afterApply = func(part *replica.Part) {
		if part.Shard != topology.MetadataShard || !row.IsBatch(part.Command) {
			return
		}
		entryCount++
		if len(part.Command) > maxEntryBytes*11/10 {
			t.Errorf("an entry has %d bytes, expected about %d at most", len(part.Command), maxEntryBytes)
		}
		snapshot := n.stores[part.Shard].Snapshot()
		defer snapshot.Release()
		loaded, _, err := loadTable(snapshot, 1)
		if err != nil {
			t.Error(err)
		} else if loaded.begunEpoch <= loaded.epoch {
			usableCounts = append(usableCounts, len(loaded.turbines))
		}
	}
	if _, err := n.server.router.Summarize(true); err != nil {
		t.Fatal(err)
	}
	if entryCount < 4 || !slices.Equal(usableCounts, []int{turbineCount}) {
		t.Fatalf("a new leader would use tables of %v turbines after %d entries, expected only one of %d", usableCounts, entryCount, turbineCount)
	}
}

// A node may have read the deleted turbine's route from the catalog, so the rebuild must not end in that epoch.
func TestRebuildStartsAgainAfterAnOverlappingDeletion(t *testing.T) {
	n := newSingleNode(t)
	n.afterApply = func(part *replica.Part) {
		if part.Shard == 0 {
			n.afterApply = nil
			n.markDropped(1)
		}
	}
	if summary, err := n.server.router.Summarize(true); err != nil || summary.Epoch != 2 {
		t.Fatalf("the rebuild returned %+v and %v, expected epoch 2", summary, err)
	}
}

// A read may share the demand of a write, and the turbine may have been written since through a cached route.
func TestFullDirectoryStillAnswersForADeletedTurbine(t *testing.T) {
	full := newTable(1)
	deleted := sharding.Key{Turbine: hashTurbine(0)}
	full.addRecord(record{kind: recordTurbine, key: deleted})
	full.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: hashTurbine(1)}, number: 1})
	request := &lookupRequest{demands: []sharding.Demand{{Key: deleted, Weight: 1}, {Key: sharding.Key{Turbine: hashTurbine(2)}, Weight: 1}}}
	routes := (&lookup{table: full}).answerRequest(request, &Config{EntryLimit: 1}).routes
	if routes[0].Shard != 0 || routes[1].Shard != sharding.NoShard {
		t.Fatalf("routes are %+v, expected shard 0 for the deleted turbine and none for the new one", routes)
	}
}

func TestRebuildTakesTheGenerationFromTheLaterRecord(t *testing.T) {
	const shardGeneration, tableGeneration = 3, 2
	for tableEpoch, expected := range map[sharding.DirectoryEpoch]sharding.DirectoryEpoch{2: shardGeneration, 4: tableGeneration} {
		n := newSingleNode(t)
		n.applyCommand(0, store.EncodeMarkers(sharding.JoinEpochs(shardGeneration, 0), encodeRebuildMarker(shardGeneration, nil)))
		n.markDropped(1)
		previous := newTable(1)
		previous.addRecord(record{kind: recordBegin, epoch: uint32(tableEpoch)})
		previous.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: hashTurbine(0)}, epoch: tableGeneration})
		found, err := n.server.listShard(0, 1, 5, previous, nil)
		if err != nil || found.entries[0].generation != expected {
			t.Errorf("after a table of epoch %d the inventory is %+v (error: %v), expected generation %d", tableEpoch, found, err, expected)
		}
	}
}

// The shard may hold the cancellation or the refusal of a batch of such a turbine, under the key of its generation.
func TestRebuildKeepsTurbinesWithoutRowsWithinHalfOfTheLimit(t *testing.T) {
	const entryLimit = 10
	for assignedCount, expectedCount := range map[int]int{3: 3, 9: entryLimit / 2} {
		n := newSingleNode(t)
		n.server.config.EntryLimit = entryLimit
		request := &lookupRequest{}
		for index := range assignedCount {
			request.demands = append(request.demands, sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(index)}, Weight: 1})
		}
		if _, err := n.server.answerLookup(request, time.Now().Add(lookupTimeout)); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if summary, err := n.server.router.Summarize(true); err != nil || summary.EntryCount != 0 {
				t.Fatalf("the rebuild returned %+v and %v, expected no entry in use", summary, err)
			}
		}
		keptCount := 0
		for _, kept := range n.server.leader.table.turbines {
			if kept.Generation == 0 {
				keptCount++
			}
		}
		if keptCount != expectedCount {
			t.Errorf("%d of %d turbines have kept their generation, expected %d", keptCount, assignedCount, expectedCount)
		}
	}
}
