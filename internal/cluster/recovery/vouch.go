package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// VouchResult is the body of POST /api/v1/nodes/{name}/vouch.
type VouchResult struct {
	Node string `json:"node"`
	// ProcessID names the node's present process. A later one may run on another disk. It is empty for release 0.5.0.
	ProcessID string `json:"process_id,omitempty"`
	// Shards lists the recovering replicas that the operator may vouch for, and Refusals the others.
	Shards   []string       `json:"shards"`
	Refusals []VouchRefusal `json:"refusals,omitempty"`
	Applied  bool           `json:"applied"`

	replicas []observation.ReplicaReport
}

// VouchRefusal lists the replicas of one node that cannot be vouched for, for one reason.
type VouchRefusal struct {
	Reason string   `json:"reason"`
	Shards []string `json:"shards"`
}

// VouchAllResult is the body of POST /api/v1/vouch.
type VouchAllResult struct {
	// Nodes lists the reachable nodes that have a replica whose recovery waits.
	Nodes            []VouchResult `json:"nodes"`
	UnreachableNodes []string      `json:"unreachable_nodes"`
	Applied          bool          `json:"applied"`
}

// planVouch sorts the recovering replicas of a node. Unless isByName, it leaves those alone that only have to catch up.
// Unless processIDs is nil, it refuses the replicas of any other process.
func planVouch(name string, report *observation.NodeReport, isByName bool, processIDs []string) VouchResult {
	result := VouchResult{Node: name, ProcessID: report.ProcessID, Shards: []string{}}
	for _, replica := range report.Replicas {
		if !replica.Has(observation.Recovering) || !isByName && !replica.Has(observation.Polling) {
			continue
		}
		shard := clustermap.FormatShard(replica.Shard)
		reason := replica.FindVouchRefusal(isByName)
		if reason == "" && processIDs != nil && !slices.Contains(processIDs, report.ProcessID) {
			reason = replicaops.ReasonRestarted
		}
		index := slices.IndexFunc(result.Refusals, func(refusal VouchRefusal) bool { return refusal.Reason == reason })
		switch {
		case reason == "":
			result.Shards = append(result.Shards, shard)
			result.replicas = append(result.replicas, replica)
		case index < 0:
			result.Refusals = append(result.Refusals, VouchRefusal{reason, []string{shard}})
		default:
			result.Refusals[index].Shards = append(result.Refusals[index].Shards, shard)
		}
	}
	return result
}

func (c *Coordinator) applyVouch(ctx context.Context, result *VouchResult) error {
	c.local.Logger.Warn("vouching for a disk", "vouched_node", result.Node, "replica_count", len(result.replicas))
	failures := make([]error, len(result.replicas))
	rpc.ForEachConcurrently(result.replicas, func(index int, replica observation.ReplicaReport) {
		request := replicaops.Request{Operation: replicaops.Vouch, Replica: replica.ID, ProcessID: result.ProcessID}
		if group := c.cache.Map().Group(replica.Shard); group != nil {
			_, failures[index] = c.replicas.Send(ctx, replica.ID.Node(), group, request)
		} else {
			failures[index] = fmt.Errorf("this node's cluster map lacks the added shard %d; repeat the command", replica.Shard)
		}
	})
	result.Applied = true
	return errors.Join(failures...)
}

// Vouch lets a node's replicas recover without their absent peers, on the operator's word
// that its disk holds everything that it ever synced. Unless isConfirmed, it only lists them.
// processIDs, unless nil, holds the VouchResult.ProcessID of the listing that is confirmed.
func (c *Coordinator) Vouch(ctx context.Context, name string, isConfirmed bool, processIDs []string) (VouchResult, error) {
	node := c.cache.Map().FindNode(name)
	if node == nil {
		return VouchResult{}, rpc.Refusef("the cluster has no node %q", name)
	}
	report, err := observation.ReportProcedure.Call(ctx, c.local.Endpoint, node.ID, rpc.OperationTimeout, struct{}{})
	if err != nil {
		return VouchResult{}, fmt.Errorf("nothing was changed: node %q: %w", name, err)
	}
	result := planVouch(name, report, true, processIDs)
	if len(result.Shards) == 0 && len(result.Refusals) > 0 {
		reason := result.Refusals[0].Reason
		if reason != replicaops.ReasonRestarted {
			reason += "; start the other nodes, or use force-recovery"
		}
		return VouchResult{}, rpc.Refusef("cannot vouch for node %q: %s", name, reason)
	}
	if isConfirmed {
		err = c.applyVouch(ctx, &result)
	}
	return result, err
}

// VouchAll is Vouch for every reachable node with a replica that waits for a peer or for the metadata group.
func (c *Coordinator) VouchAll(ctx context.Context, isConfirmed bool, processIDs []string) (VouchAllResult, error) {
	current := c.cache.Map()
	observed := observation.Collect(ctx, c.local.Endpoint, current, current.ListNodeIDs())
	result := VouchAllResult{Nodes: []VouchResult{}, UnreachableNodes: []string{}, Applied: isConfirmed}
	for _, node := range current.Nodes {
		report := observed.Reports[node.ID]
		if report == nil {
			result.UnreachableNodes = append(result.UnreachableNodes, node.Name)
			continue
		}
		if planned := planVouch(node.Name, report, false, processIDs); len(planned.Shards)+len(planned.Refusals) > 0 {
			result.Nodes = append(result.Nodes, planned)
		}
	}
	if !isConfirmed {
		return result, nil
	}
	failures := make([]error, len(result.Nodes))
	rpc.ForEachConcurrently(result.Nodes, func(index int, _ VouchResult) { failures[index] = c.applyVouch(ctx, &result.Nodes[index]) })
	return result, errors.Join(failures...)
}
