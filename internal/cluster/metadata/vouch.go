package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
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

	replicas []replicaReport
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

const (
	reasonSuperseded = "another copy of its disk has started since; vouch for the node by name only if that copy never finished its recovery"
	reasonRestarted  = "its present process was not in the listing, and may run on another disk; repeat the command"
)

// findVouchRefusal returns the reason why the operator cannot vouch for a recovering replica, or "".
func (r *replicaReport) findVouchRefusal(isByName bool) string {
	switch {
	case r.VouchRefusal != "":
		return r.VouchRefusal
	case r.LastIndex == 0:
		return consensus.ErrDiskEmpty.Error()
	case r.HasLostData && !isByName:
		return reasonSuperseded
	}
	return ""
}

// planVouch sorts the recovering replicas of a node. Unless isByName, it leaves those alone that only have to catch up.
// Unless processIDs is nil, it refuses the replicas of any other process.
func planVouch(name string, report *nodeReport, isByName bool, processIDs []string) VouchResult {
	result := VouchResult{Node: name, ProcessID: report.ProcessID, Shards: []string{}}
	for _, replica := range report.Replicas {
		if !replica.IsRecovering || !isByName && !replica.IsPolling {
			continue
		}
		shard := FormatShard(replica.Shard)
		reason := replica.findVouchRefusal(isByName)
		if reason == "" && processIDs != nil && !slices.Contains(processIDs, report.ProcessID) {
			reason = reasonRestarted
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

func (a *Agent) applyVouch(ctx context.Context, result *VouchResult) error {
	a.config.Logger.Warn("vouching for a disk", "vouched_node", result.Node, "replica_count", len(result.replicas))
	failures := make([]error, len(result.replicas))
	forEachConcurrently(result.replicas, func(index int, replica replicaReport) {
		request := replicaRequest{Operation: operationVouch, Replica: replica.ID, ProcessID: result.ProcessID}
		_, failures[index] = a.sendReplicaRequest(ctx, replica.ID.Node(), a.Map().Group(replica.Shard), request)
	})
	result.Applied = true
	return errors.Join(failures...)
}

// Vouch lets a node's replicas recover without their absent peers, on the operator's word
// that its disk holds everything that it ever synced. Unless isConfirmed, it only lists them.
// processIDs, unless nil, holds the VouchResult.ProcessID of the listing that is confirmed.
func (a *Agent) Vouch(ctx context.Context, name string, isConfirmed bool, processIDs []string) (VouchResult, error) {
	node := a.Map().FindNode(name)
	if node == nil {
		return VouchResult{}, refusef("the cluster has no node %q", name)
	}
	report, err := a.reportProcedure.call(ctx, node.ID, operationTimeout, struct{}{})
	if err != nil {
		return VouchResult{}, fmt.Errorf("nothing was changed: node %q: %w", name, err)
	}
	result := planVouch(name, report, true, processIDs)
	if len(result.Shards) == 0 && len(result.Refusals) > 0 {
		reason := result.Refusals[0].Reason
		if reason != reasonRestarted {
			reason += "; start the other nodes, or use force-recovery"
		}
		return VouchResult{}, refusef("cannot vouch for node %q: %s", name, reason)
	}
	if isConfirmed {
		err = a.applyVouch(ctx, &result)
	}
	return result, err
}

// VouchAll is Vouch for every reachable node with a replica that waits for a peer or for the metadata group.
func (a *Agent) VouchAll(ctx context.Context, isConfirmed bool, processIDs []string) (VouchAllResult, error) {
	current := a.Map()
	observed := a.observeNodes(ctx, current, current.listNodeIDs())
	result := VouchAllResult{Nodes: []VouchResult{}, UnreachableNodes: []string{}, Applied: isConfirmed}
	for _, node := range current.Nodes {
		report := observed.reports[node.ID]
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
	forEachConcurrently(result.Nodes, func(index int, _ VouchResult) { failures[index] = a.applyVouch(ctx, &result.Nodes[index]) })
	return result, errors.Join(failures...)
}
