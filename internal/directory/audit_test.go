package directory

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

func (n *singleNode) ListReplicaNodes(topology.ShardID) []topology.NodeID {
	return []topology.NodeID{1}
}

func TestLeaderRebuildsATableThatLacksStoredTurbines(t *testing.T) {
	sourceKey := row.AppendSourceKey(nil, []row.Label{{Name: "farm", Value: "a"}, {Name: "turbine", Value: "t1"}})
	key := sharding.Key{Turbine: sharding.HashName([]byte("t1")), Farm: sharding.HashName([]byte("a"))}
	for _, test := range []struct {
		name        string
		assigned    []sharding.Key
		needsRepair bool
	}{
		{"the table is complete", []sharding.Key{key}, false},
		{"the turbine is lost", nil, true},
		{"its farm is lost", []sharding.Key{{Turbine: key.Turbine}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newSingleNode(t, nil)
			stored := newTable(1)
			for _, assigned := range test.assigned {
				stored.assignKey(sharding.Demand{Key: assigned, Weight: 1}, &Config{})
			}
			records, _ := encodeRecords(stored.pending, 0, 1)
			n.applyCommand(topology.MetadataShard, records)
			command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
			n.applyCommand(0, row.AppendNamedRow(command, sourceKey, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}))

			request := &lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: key.Turbine}}}, farms: []farmQuery{{name: key.Farm}}}
			reply, err := n.server.answerLookup(request, time.Now().Add(lookupTimeout))
			if errors.Is(err, errRebuilding) != test.needsRepair {
				t.Fatalf("%s: the first lookup returned %+v and %v", test.name, reply, err)
			}
			synctest.Wait()
			reply, err = n.server.answerLookup(request, time.Now().Add(lookupTimeout))
			if err != nil || reply.routes[0].Shard != 0 || len(reply.lists[0].shards) != 1 {
				t.Fatalf("%s: the lookup returned %+v and %v, expected shard 0 for the turbine and its farm", test.name, reply, err)
			}
		})
	}
}

// unreachableShards is a singleNode whose shard has no reachable replica.
type unreachableShards struct{ *singleNode }

func (unreachableShards) ListReplicaNodes(topology.ShardID) []topology.NodeID { return nil }

func TestKnownIssueRolledBackTableDeniesATurbineOfAnUnreachableShard(t *testing.T) {
	n := newSingleNode(t, nil)
	n.server.config.Environment = unreachableShards{n}
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	sourceKey := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	n.applyCommand(0, row.AppendNamedRow(command, sourceKey, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}))

	request := &lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: sharding.HashName([]byte("t1"))}}}}
	var result error
	if reply, err := n.server.answerLookup(request, time.Now().Add(lookupTimeout)); err == nil && reply.routes[0].Shard == sharding.NoShard {
		result = errors.New("the directory denies a stored turbine, expected its shard or an error")
	}
	knownissue.ExpectFailure(t, result)
}
