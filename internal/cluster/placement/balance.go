package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Balancing has three goals, in this order: separate failure domains, no nearly full disk, and
// equal load per core. Each move improves one goal and worsens no earlier one, so the planner
// converges: journal/balancing.md.

// planBalance searches for a target only where one can exist, so a balanced
// cluster costs one pass over its groups and not groups times nodes.
func (p *planner) planBalance(groups []*clustermap.Group) {
	leastLoadPerCore := math.Inf(1)
	mostCores := 1.0
	for _, node := range p.targets {
		if node.canAcceptLoad(replicaDemand{}) {
			leastLoadPerCore = min(leastLoadPerCore, node.replicaLoad/node.coreCount)
			mostCores = max(mostCores, node.coreCount)
		}
	}
	zoneCount, hostCount := countDomains(p.targets)
	for _, group := range groups {
		hosts := p.findHosts(group.Replicas, 0)
		margin := balanceMargin * group.ComputeWeight()
		usedZoneCount, usedHostCount := countDomains(hosts)
		isOverloaded := func(node *nodeLoad) bool {
			return p.needsDiskRelief(node) || (node.replicaLoad-margin)/node.coreCount > leastLoadPerCore+margin/mostCores
		}
		if usedZoneCount < min(zoneCount, len(hosts)) || usedHostCount < min(hostCount, len(hosts)) || slices.ContainsFunc(hosts, isOverloaded) {
			p.balanceGroup(group)
		}
	}
}

func countDomains(nodes []*nodeLoad) (zoneCount, hostCount int) {
	zones := map[int]bool{}
	hosts := map[int]bool{}
	for _, node := range nodes {
		zones[node.zoneIndex] = true
		hosts[node.hostIndex] = true
	}
	return len(zones), len(hosts)
}

// needsDiskRelief reports whether the node is nearly full even after its moves have finished.
func (p *planner) needsDiskRelief(node *nodeLoad) bool {
	return p.FullNodes[node.ID] && node.disk.computeUtilization(0) > highDiskUtilization
}

// balanceGroup moves one replica if that removes a conflict, relieves a disk or evens the load.
func (p *planner) balanceGroup(group *clustermap.Group) {
	demand := p.measureDemand(group.Shard)
	byLoad := slices.SortedStableFunc(slices.Values(group.Replicas), func(a, b topology.ReplicaID) int {
		return compareTargets(p.nodesByID[b.Node()], p.nodesByID[a.Node()], replicaDemand{})
	})
	for _, id := range byLoad {
		source := p.nodesByID[id.Node()]
		others := p.findHosts(group.Replicas, id)
		needsRelief := p.needsDiskRelief(source)
		target := p.chooseTarget(group, id, func(node *nodeLoad) bool {
			isRelief := needsRelief && node.disk.computeUtilization(demand.diskBytes)+diskUtilizationMargin < source.disk.computeUtilization(-demand.diskBytes)
			return node.canAcceptLoad(demand) || isRelief && !node.isAvoided
		})
		if target == nil {
			continue
		}
		removedConflicts := countConflicts(source, others) - countConflicts(target, others)
		isOverloaded := isWorthMoving(demand.weight, source.replicaLoad, source.coreCount, target.replicaLoad, target.coreCount)
		if removedConflicts > 0 || removedConflicts == 0 && (needsRelief || isOverloaded) {
			p.startMove(group, target.ID, id)
			return
		}
	}
}

// planLeaders evens the preferred leaders per core among each group's replicas.
func (p *planner) planLeaders(groups []*clustermap.Group) {
	for _, group := range groups {
		weight := group.ComputeWeight()
		hosts := p.findHosts(group.Replicas, 0)
		current := hosts[0]
		best := slices.MinFunc(hosts, func(a, b *nodeLoad) int {
			return cmp.Compare((a.leaderLoad+balanceMargin*weight)/a.coreCount, (b.leaderLoad+balanceMargin*weight)/b.coreCount)
		})
		if best.State == clustermap.NodeActive && isWorthMoving(weight, current.leaderLoad, current.coreCount, best.leaderLoad, best.coreCount) {
			current.leaderLoad -= weight
			best.leaderLoad += weight
			p.result.Leaders[group.Shard] = group.ReplicaOn(best.ID)
		}
	}
}
