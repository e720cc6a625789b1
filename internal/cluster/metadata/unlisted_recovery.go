package metadata

import (
	"context"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// checkUnlistedRecoveries refuses a confirmation for which no listing was found, if one may exist. A listing goes to all nodes that
// run. So it can be missed if the unreachable nodes that a shard gives up had stopped before any reachable one started.
func (a *Agent) checkUnlistedRecoveries(ctx context.Context, recoveries []ForcedRecovery, observed *observation) error {
	reachable := slices.Collect(maps.Keys(observed.reports))
	unreachable := slices.DeleteFunc(observed.clusterMap.listNodeIDs(), func(id topology.NodeID) bool { return observed.reports[id] != nil })
	replies := make([][]topology.NodeID, len(reachable))
	forEachConcurrently(reachable, func(index int, node topology.NodeID) {
		replies[index], _ = a.contactsProcedure.call(ctx, node, callTimeout, unreachable) // A node that does not answer is no evidence.
	})
	contacts := slices.Concat(replies...)
	for _, recovery := range recoveries {
		var unseenNames []string
		hasContact := false
		for _, id := range unreachable {
			if name := observed.clusterMap.nodeName(id); slices.Contains(recovery.LostNodes, name) {
				unseenNames = append(unseenNames, name)
				hasContact = hasContact || slices.Contains(contacts, id)
			}
		}
		if recovery.Node != "" && len(unseenNames) > 0 && !hasContact {
			return refusef("nothing was changed: shard %s would give up %v, which no reachable node has heard from since it started, "+
				"and which may hold a different listing; %s", recovery.Shard, unseenNames, listingRemedy)
		}
	}
	return nil
}

// handleContacts returns those of nodes that this process has heard from.
func (a *Agent) handleContacts(_ context.Context, nodes []topology.NodeID) ([]topology.NodeID, error) {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool {
		_, isContact := a.contacts.Load(id)
		return !isContact
	}), nil
}

func (a *Agent) recordContact(id topology.NodeID) { a.contacts.LoadOrStore(id, struct{}{}) }
