package mapupdate

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// Procedure asks the controller for one change of the map.
var Procedure = rpc.Procedure[Request, Reply]{Path: "/cluster/v1/update"}

// maxRecordsBytes bounds the keys and values of Map.Records, which every node receives with every map.
const maxRecordsBytes = 1 << 20

// ErrRecordConflict reports that a RecordSwap has found another value than Previous.
var ErrRecordConflict = errors.New("the record has changed")

// Request asks the controller for one change.
type Request struct {
	Join       *clustermap.Node `json:"join,omitempty"`
	Relocate   *clustermap.Node `json:"relocate,omitempty"`
	SetState   *clustermap.Node `json:"set_state,omitempty"`
	SwapRecord *RecordSwap      `json:"swap_record,omitempty"`
	AddShards  *ShardAddition   `json:"add_shards,omitempty"`
	// Admin is nil unless an operator has requested SetState, SwapRecord or AddShards.
	Admin *adminChange `json:"admin,omitempty"`
}

// Reply carries the encoded map that results from a Request.
type Reply struct {
	Map              []byte `json:"map"`
	IsRecordConflict bool   `json:"is_record_conflict,omitempty"`
}

// RecordSwap sets a record to Next if its value is Previous. An empty value is an absent record.
type RecordSwap struct {
	Key      string `json:"key"`
	Previous string `json:"previous"`
	Next     string `json:"next"`
}

func swapRecord(next *clustermap.Map, swap RecordSwap) error {
	if next.Records[swap.Key] != swap.Previous {
		return ErrRecordConflict
	}
	if swap.Next == "" {
		delete(next.Records, swap.Key)
		return nil
	}
	if next.Records == nil {
		next.Records = map[string]string{}
	}
	next.Records[swap.Key] = swap.Next
	totalBytes := 0
	for key, value := range next.Records {
		totalBytes += len(key) + len(value)
	}
	if totalBytes > maxRecordsBytes {
		return rpc.Refusef("records would take %d bytes, above the limit of %d", totalBytes, maxRecordsBytes)
	}
	return nil
}

// setNodeState refuses to drain or remove a node unless all of its replicas, and those that earlier drains still have to move, can be rebuilt elsewhere.
func setNodeState(next *clustermap.Map, observed *observation.Snapshot, name string, state clustermap.NodeState) error {
	node := next.FindNode(name)
	if node == nil {
		return rpc.Refusef("the cluster has no node %q", name)
	}
	if state == clustermap.NodeActive {
		node.State = state
		return nil
	}
	remainingCount := 0
	for _, other := range next.Nodes {
		if other.ID != node.ID && other.State == clustermap.NodeActive && observed.Reports[other.ID] != nil {
			remainingCount++
		}
	}
	isPossibleTarget := node.State == clustermap.NodeActive && observed.Reports[node.ID] != nil
	isEvicted := func(id topology.ReplicaID) bool {
		other := next.Node(id.Node())
		return other != nil && other.State != clustermap.NodeActive
	}
	for index := range observed.Map.Groups {
		group := &observed.Map.Groups[index]
		hasReplica := group.ReplicaOn(node.ID) != 0
		isNeeded := hasReplica || isPossibleTarget && slices.ContainsFunc(group.Replicas, isEvicted)
		if requiredCount := min(clustermap.ReplicationFactor, len(group.Replicas)); isNeeded && remainingCount < requiredCount {
			return rpc.Refusef("without node %q, %d reachable active nodes would remain for %d replicas per shard; add a node first",
				name, remainingCount, requiredCount)
		}
		if !hasReplica {
			continue
		}
		membership := consensus.Membership{Voters: group.Replicas}
		if leader := observed.FindLeader(group.Shard); leader != nil && observation.IsRecordOf(group, leader) {
			membership.Outgoing, membership.Incoming = leader.Outgoing, leader.Incoming
		}
		if !membership.HasQuorum(func(id topology.ReplicaID) bool { return observed.IsHealthy(group.Shard, id) }) {
			return rpc.Refusef("shard %s on node %q has no majority: %d of %d replicas are healthy; restart its nodes or use force-recovery first",
				clustermap.FormatShard(group.Shard), name, observed.CountHealthy(group), len(group.Replicas))
		}
	}
	node.State = state
	return nil
}

// NeedsObservation reports whether Apply uses the nodes' reports.
func (request Request) NeedsObservation() bool {
	return request.SetState != nil || request.AddShards != nil
}

// Apply makes the change in next. observed must describe all nodes if NeedsObservation is true, and may be nil otherwise.
func (request Request) Apply(next *clustermap.Map, observed *observation.Snapshot) error {
	switch err := request.Admin.appendToLog(next); {
	case errors.Is(err, errAlreadyApplied):
	case err != nil:
		return err
	case request.Join != nil && next.FindNode(request.Join.Name) == nil:
		next.AddNode(*request.Join)
	case request.Relocate != nil:
		if node := next.Node(request.Relocate.ID); node != nil {
			*node = node.WithLocation(*request.Relocate)
		}
	case request.SetState != nil:
		return setNodeState(next, observed, request.SetState.Name, request.SetState.State)
	case request.AddShards != nil:
		return request.AddShards.apply(next, observed)
	case request.SwapRecord != nil:
		return swapRecord(next, *request.SwapRecord)
	}
	return nil
}
