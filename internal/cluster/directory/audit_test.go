package directory

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func (*singleNode) ListNodes() []topology.NodeID { return []topology.NodeID{1} }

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
			n := newSingleNode(t)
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

// pausedReplicas is a singleNode whose shard is on nodes 2 and 3. Those up to lastPausedNode do not answer.
type pausedReplicas struct {
	*singleNode
	lastPausedNode atomic.Uint32
}

func (*pausedReplicas) ListNodes() []topology.NodeID { return []topology.NodeID{1, 2, 3} }

func (*pausedReplicas) ListReplicaNodes(shard topology.ShardID) []topology.NodeID {
	if shard == topology.MetadataShard {
		return []topology.NodeID{1}
	}
	return []topology.NodeID{2, 3}
}

func (p *pausedReplicas) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	if node > 1 && uint32(node) <= p.lastPausedNode.Load() {
		time.Sleep(time.Until(deadline))
		return nil, errLookupTimeout
	}
	return p.singleNode.Call(node, request, deadline)
}

var (
	retainedKey = sharding.Key{Turbine: sharding.HashName([]byte("t0")), Farm: sharding.HashName([]byte("a"))}
	lostKey     = sharding.Key{Turbine: sharding.HashName([]byte("t1")), Farm: sharding.HashName([]byte("b"))}
)

func newPausedReplicas(t *testing.T, lastPausedNode uint32) *pausedReplicas {
	n := &pausedReplicas{singleNode: newSingleNode(t)}
	n.lastPausedNode.Store(lastPausedNode)
	n.server.config.Environment, n.server.router.config.Environment = n, n
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Background calls must end within the synctest bubble.
	return n
}

// newRolledBackNode returns a node whose table has retainedKey, and whose shard has stored lostKey.
func newRolledBackNode(t *testing.T, lastPausedNode uint32) *pausedReplicas {
	n := newPausedReplicas(t, lastPausedNode)
	stored := newTable(1)
	stored.assignKey(sharding.Demand{Key: retainedKey, Weight: 1}, &Config{})
	records, _ := encodeRecords(stored.pending, 0, 1)
	n.applyCommand(topology.MetadataShard, records)
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	sourceKey := row.AppendSourceKey(nil, []row.Label{{Name: "farm", Value: "b"}, {Name: "turbine", Value: "t1"}})
	n.applyCommand(0, row.AppendNamedRow(command, sourceKey, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}))
	return n
}

func TestRolledBackTableDeniesNoTurbineOfAnUnreachableShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newRolledBackNode(t, 3)
		resolveRequest := func(request lookupRequest) (*lookupReply, error) {
			return n.server.router.resolve(&request, false, time.Now().Add(10*time.Second))
		}
		lostRead := lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: lostKey.Turbine}}}}
		for name, request := range map[string]lookupRequest{
			"read of the turbine":   lostRead,
			"read of the farm":      {farms: []farmQuery{{name: lostKey.Farm}}},
			"write of the turbine":  {demands: []sharding.Demand{{Key: retainedKey, Weight: 1}, {Key: lostKey, Weight: 1}}},
			"write under that farm": {demands: []sharding.Demand{{Key: sharding.Key{Turbine: retainedKey.Turbine, Farm: lostKey.Farm}, Weight: 1}}},
		} {
			if reply, err := resolveRequest(request); err == nil {
				t.Errorf("%s: the reply is %+v, expected an error", name, reply)
			}
		}
		if _, _, isCached := n.server.router.FindCachedRoutes([]sharding.Demand{{Key: retainedKey}}); !isCached {
			t.Error("a known turbine that shared a lookup with an unknown one has no route")
		}
		n.lastPausedNode.Store(0)
		if reply, err := resolveRequest(lostRead); err != nil || reply.routes[0].Shard != 0 {
			t.Errorf("with a reachable shard the lookup returned %+v and %v, expected shard 0", reply, err)
		}
	})
}

func TestPausedReplicaDelaysANewTurbineByLessThanASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newRolledBackNode(t, 2).server.router
		_, epoch, err := router.ResolveRoutes([]sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(9)}}}, time.Now().Add(time.Second))
		if err != nil || epoch == 0 {
			t.Errorf("the lookup returned epoch %d and %v, expected the epoch of a rebuild", epoch, err)
		}
	})
}

func TestShardThatFailsBeforeTheFirstLookupBlocksNoNewTurbine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPausedReplicas(t, 0)
		go n.server.Run(t.Context())
		time.Sleep(time.Second)
		n.lastPausedNode.Store(3)
		if _, _, err := n.server.router.ResolveRoutes([]sharding.Demand{farmlessDemand}, time.Now().Add(time.Second)); err != nil {
			t.Error(err)
		}
	})
}

// electedReplicas is pausedReplicas with a term and the voters' lineages.
type electedReplicas struct {
	*pausedReplicas
	state atomic.Pointer[replica.ReadResult]
}

func (n *electedReplicas) elect(term topology.Term, lineages ...uint64) {
	state := &replica.ReadResult{Term: term}
	for index, number := range lineages {
		state.VoterLineages = append(state.VoterLineages, consensus.Lineage{Replica: topology.NewReplicaID(topology.NodeID(index+1), 0), Number: number})
	}
	n.state.Store(state)
}

func (n *electedReplicas) Read(shard topology.ShardID, isLinearizable bool, deadline time.Time) replica.ReadResult {
	result := *n.state.Load()
	result.Snapshot = n.pausedReplicas.Read(shard, isLinearizable, deadline).Snapshot
	return result
}

func TestShardThatIsDownBlocksNewTurbinesOnlyAfterMostVotersRebooted(t *testing.T) {
	for name, test := range map[string]struct {
		lineagesByTerm [][]uint64
		isBlocked      bool
	}{
		"no reboot":                {[][]uint64{{1, 1, 1}}, false},
		"one reboot":               {[][]uint64{{2, 1, 1}}, false},
		"one reboot after another": {[][]uint64{{2, 1, 1}, {2, 2, 1}, {2, 2, 2}}, false},
		"two reboots":              {[][]uint64{{2, 2, 1}}, true},
		"a further election":       {[][]uint64{{2, 2, 1}, {2, 2, 1}}, true},
		"their removal":            {[][]uint64{{1, 2, 2}, {1}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &electedReplicas{pausedReplicas: newPausedReplicas(t, 0)}
			n.server.config.Environment, n.server.router.config.Environment = n, n
			n.elect(1, 1, 1, 1)
			go n.server.Run(t.Context())
			time.Sleep(2 * time.Second)
			n.lastPausedNode.Store(3)
			for index, lineages := range test.lineagesByTerm {
				n.elect(topology.Term(index+2), lineages...)
				time.Sleep(2 * time.Second)
			}
			if _, _, err := n.server.router.ResolveRoutes([]sharding.Demand{farmlessDemand}, time.Now().Add(time.Minute)); (err != nil) != test.isBlocked {
				t.Errorf("%s: the lookup returned %v, expected an error: %t", name, err, test.isBlocked)
			}
		})
	}
}

func TestWaitForAnUnreachableShardIsDescribed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newRolledBackNode(t, 3)
		leader, err := n.server.confirmLeader(time.Now().Add(lookupTimeout))
		if err != nil {
			t.Fatal(err)
		}
		n.server.advanceAudit(leader)
		early := n.server.DescribeWait(leader.term)
		time.Sleep(auditTimeout)
		if late := n.server.DescribeWait(leader.term); early != "" || late == "" || n.server.DescribeWait(leader.term+1) != "" {
			t.Errorf("the wait is %q before auditTimeout and %q after it, expected only the latter, and only in term %d", early, late, leader.term)
		}
		n.lastPausedNode.Store(0)
		time.Sleep(time.Minute)
		n.server.awaitAudit(leader)
		time.Sleep(time.Minute)
		if actual := n.server.DescribeWait(leader.term); actual != "" {
			t.Errorf("the wait is %q after the shard has answered, expected none", actual)
		}
	})
}
