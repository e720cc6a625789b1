package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// maxRecordsBytes bounds the keys and values of Map.Records, which every node receives with every map.
const maxRecordsBytes = 1 << 20

var (
	errNotController  = errors.New("the leader of the metadata group is not running the controller yet")
	errRecordConflict = errors.New("the record has changed")
)

// updateRequest asks the controller for one change.
type updateRequest struct {
	Join       *Node       `json:"join,omitempty"`
	Relocate   *Node       `json:"relocate,omitempty"`
	SetState   *Node       `json:"set_state,omitempty"`
	SwapRecord *recordSwap `json:"swap_record,omitempty"`
	// Admin is nil unless an operator has requested SetState or SwapRecord.
	Admin *adminChange `json:"admin,omitempty"`
}

type updateReply struct {
	Map              []byte `json:"map"`
	IsRecordConflict bool   `json:"is_record_conflict,omitempty"`
}

// recordSwap sets a record to Next if its value is Previous. An empty value is an absent record.
type recordSwap struct {
	Key      string `json:"key"`
	Previous string `json:"previous"`
	Next     string `json:"next"`
}

// UpdateRecord replaces the record at key with the result of change, and returns
// once that is committed and in the local map. An empty value is an absent record;
// values must be valid UTF-8. change runs again if another node changed the record
// first, and after a controller failure it may run on its own earlier result.
// Read records from Map().Records, or through Subscribe.
func (a *Agent) UpdateRecord(ctx context.Context, key string, change func(previous string) (string, error)) error {
	return a.updateRecord(ctx, nil, key, change)
}

// ChangeRecord is UpdateRecord for an operator's change of subject, such as "the retention settings". It is bound to the
// Precondition of ctx, or else to one that it issues first. If another copy of the request has committed, it returns nil
// without using a result of change, so the caller must read the outcome from Map().Records.
func (a *Agent) ChangeRecord(ctx context.Context, subject, key string, change func(previous string) (string, error)) error {
	admin, err := a.bindAdminChange(ctx, subject)
	if err != nil {
		return err
	}
	return a.updateRecord(ctx, admin, key, change)
}

func (a *Agent) updateRecord(ctx context.Context, admin *adminChange, key string, change func(previous string) (string, error)) error {
	// An empty request fetches the committed map.
	err := a.requestUpdate(ctx, updateRequest{})
	if err != nil {
		return err
	}
	for {
		current := a.Map()
		if err := admin.checkPrecondition(current); errors.Is(err, errAlreadyApplied) {
			return nil
		} else if err != nil {
			return err
		}
		previous := current.Records[key]
		next, err := change(previous)
		if err != nil {
			return err
		}
		if !utf8.ValidString(key) || !utf8.ValidString(next) {
			return refusef("record %q has a key or value that is not valid UTF-8", key)
		}
		err = a.requestUpdate(ctx, updateRequest{SwapRecord: &recordSwap{key, previous, next}, Admin: admin})
		if !errors.Is(err, errRecordConflict) {
			return err
		}
	}
}

// SetNodeState drains, removes or reactivates a node. It returns once the intent
// is committed; the replicas move afterwards. It is bound to a Precondition like ChangeRecord.
func (a *Agent) SetNodeState(ctx context.Context, name string, state NodeState) error {
	admin, err := a.bindAdminChange(ctx, fmt.Sprintf("the state of node %q", name))
	if err != nil {
		return err
	}
	return a.requestUpdate(ctx, updateRequest{SetState: &Node{Name: name, State: state}, Admin: admin})
}

// requestUpdate sends request to the controller, rides out its failover, and installs the resulting map.
func (a *Agent) requestUpdate(ctx context.Context, request updateRequest) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	lastErr := errors.New("the metadata group has no leader")
	for {
		// The cached leader may be paused or cut off, and a call to it would use up the timeout.
		leader := a.engine.Load().FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
		if leader != 0 {
			reply, err := a.updateProcedure.call(ctx, leader, operationTimeout, request)
			if err == nil {
				err = a.installEncoded(reply.Map)
				a.awaitSavedMap(ctx)
				if err == nil && reply.IsRecordConflict {
					return errRecordConflict
				}
				return err
			} else if isRefusal(err) {
				return err
			}
			lastErr = err
		}
		isRunning := sleep(ctx, 100*time.Millisecond)
		if !isRunning {
			return fmt.Errorf("updating the cluster map: %w", lastErr)
		}
	}
}

// handleUpdate applies a request, and returns the encoded map that results.
func (a *Agent) handleUpdate(ctx context.Context, request updateRequest) (updateReply, error) {
	c := a.controller.Load()
	if c == nil {
		return updateReply{}, errNotController
	}
	var observed *observation
	if request.SetState != nil {
		observed = a.observeNodes(ctx, a.Map(), a.Map().listNodeIDs())
	}
	// A request that changes nothing is written too: only a commit proves that this controller's map is current.
	err := c.update(func(next *Map) error {
		switch err := request.Admin.appendToLog(next); {
		case errors.Is(err, errAlreadyApplied):
		case err != nil:
			return err
		case request.Join != nil && next.FindNode(request.Join.Name) == nil:
			next.addNode(*request.Join)
		case request.Relocate != nil:
			if node := next.Node(request.Relocate.ID); node != nil {
				*node = node.withLocation(*request.Relocate)
			}
		case request.SetState != nil:
			return setNodeState(next, observed, request.SetState.Name, request.SetState.State)
		case request.SwapRecord != nil:
			return swapRecord(next, *request.SwapRecord)
		}
		return nil
	})
	isConflict := errors.Is(err, errRecordConflict)
	if err != nil && !isConflict {
		return updateReply{}, err
	}
	if cmp.Or(request.Join, request.Relocate, request.SetState) != nil {
		notify(c.reconcileDue)
	}
	return updateReply{a.Map().encoded, isConflict}, nil
}

func swapRecord(next *Map, swap recordSwap) error {
	if next.Records[swap.Key] != swap.Previous {
		return errRecordConflict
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
		return refusef("records would take %d bytes, above the limit of %d", totalBytes, maxRecordsBytes)
	}
	return nil
}

// setNodeState refuses to drain or remove a node unless all of its replicas can be rebuilt elsewhere.
func setNodeState(next *Map, observed *observation, name string, state NodeState) error {
	node := next.FindNode(name)
	if node == nil {
		return refusef("the cluster has no node %q", name)
	}
	if state == NodeActive {
		node.State = state
		return nil
	}
	remainingCount := 0
	for _, other := range next.Nodes {
		if other.ID != node.ID && other.State == NodeActive && observed.reports[other.ID] != nil {
			remainingCount++
		}
	}
	for index := range observed.clusterMap.Groups {
		group := &observed.clusterMap.Groups[index]
		if group.replicaOn(node.ID) == 0 {
			continue
		}
		if requiredCount := min(ReplicationFactor, len(group.Replicas)); remainingCount < requiredCount {
			return refusef("without node %q, %d reachable active nodes would remain for %d replicas per shard; add a node first",
				name, remainingCount, requiredCount)
		}
		if healthyCount := observed.countHealthy(group); healthyCount <= len(group.Replicas)/2 {
			return refusef("shard %s on node %q has no majority: %d of %d replicas are healthy; restart its nodes or use force-recovery first",
				FormatShard(group.Shard), name, healthyCount, len(group.Replicas))
		}
	}
	node.State = state
	return nil
}
