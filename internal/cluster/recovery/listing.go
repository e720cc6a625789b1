package recovery

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// checkPlan refuses r if it abandons anything that plan, the Shards of an earlier listing, does not show. A nil plan shows nothing.
// The comparison is by subset, so that the plan can complete a recovery that has failed for some shards.
func (r ForcedRecoveryResult) checkPlan(plan []ForcedRecovery) error {
	if plan == nil && r.IsPlanOptional {
		return nil
	}
	for _, recovery := range r.Shards {
		if recovery.Node == "" { // The shard is left as it is.
			continue
		}
		if plan == nil {
			return rpc.Refusef("nothing was changed: the recovery may give up data that still exists, so it needs the parameter listing; %s", replicaops.ListingRemedy)
		}
		difference := "was not named"
		if index := slices.IndexFunc(plan, func(listed ForcedRecovery) bool { return listed.Shard == recovery.Shard }); index >= 0 {
			difference = recovery.describeDifference(plan[index])
		}
		if difference != "" {
			return rpc.Refusef("nothing was changed, because of a difference from the listing: shard %s %s; %s", recovery.Shard, difference, replicaops.ListingRemedy)
		}
	}
	return nil
}

// describeDifference says what r abandons and listed does not, or why listed is outdated, or returns "".
func (r *ForcedRecovery) describeDifference(listed ForcedRecovery) string {
	removeNames := func(names, removed []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
	}
	lostNodes := removeNames(r.LostNodes, listed.LostNodes)
	rebuiltNodes := removeNames(r.RebuiltNodes, slices.Concat(listed.LostNodes, listed.RebuiltNodes))
	switch {
	case len(lostNodes) > 0:
		return fmt.Sprintf("would also give up %v", lostNodes)
	case r.Node != listed.Node || r.LastIndex < listed.LastIndex || r.LastIndex > listed.LastIndex && !r.hasLeader:
		return fmt.Sprintf("would keep the log of %s through index %d", r.Node, r.LastIndex)
	case r.DiscardedLastIndex != 0 && (r.DiscardedLastIndex != listed.DiscardedLastIndex || r.DiscardedNode != listed.DiscardedNode):
		return fmt.Sprintf("would discard the newer log of %s through index %d", r.DiscardedNode, r.DiscardedLastIndex)
	case r.IsDamaged && !listed.IsDamaged:
		return "would keep a replica that has damaged files"
	case len(rebuiltNodes) > 0:
		return fmt.Sprintf("would also delete the replicas on %v", rebuiltNodes)
	case listed.Term == 0 && r.Term != 0 && r.LastIndex > 0:
		return "was listed without its term, as by a node or command of release 0.5.0, so use the command of this node's release"
	case r.Term != listed.Term && r.LastIndex > 0:
		return fmt.Sprintf("is in term %d and was listed in term %d, so the listing is outdated", r.Term, listed.Term)
	}
	return ""
}

// isPlanOptional reports whether recoveries abandon no data that may still exist, so that no listing can have shown a smaller loss.
func isPlanOptional(observed *observation.Snapshot, recoveries []ForcedRecovery) bool {
	hasUnreachableNode := slices.ContainsFunc(observed.Map.Nodes, func(node clustermap.Node) bool { return observed.Reports[node.ID] == nil })
	return !hasUnreachableNode && !slices.ContainsFunc(recoveries, func(r ForcedRecovery) bool { return r.IsDamaged || r.DiscardedLastIndex != 0 })
}
