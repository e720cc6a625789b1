package metadata

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// A node receives at most maxMovesPerTarget replicas at once, and a shard
	// leader sends at most maxMovesPerSource.
	maxMovesPerTarget = 4
	maxMovesPerSource = 4
	// minFreeBytes is the free space that a node keeps after it has received twice a shard's size.
	minFreeBytes = 256 << 20
)

// plannedMove is a move whose new replica does not exist yet.
type plannedMove struct {
	shard  topology.ShardID
	target topology.NodeID    // Zero: only remove.
	remove topology.ReplicaID // Zero: only add.
	// groupVersion is the version of the group that the move was planned for.
	groupVersion uint64
}

// plan is the planner's decision for one survey.
type plan struct {
	moves   []plannedMove
	leaders map[topology.ShardID]topology.ReplicaID // New preferred leaders.
}

// planner decides which replicas and preferred leaders move next. It does no I/O.
type planner struct {
	*layout
	survey  *survey
	weights map[topology.ShardID]float64
	// incoming and outgoing count the moves in progress and the planned ones.
	incoming, outgoing map[topology.NodeID]int
	moving             map[topology.ShardID]bool
	// targets lists the active nodes that answered the survey.
	targets []*nodeLoad
	// downCount is the number of active nodes that did not, and deadCount those past the heal delay.
	downCount, deadCount int
	result               plan
}

// isMassFailure reports whether so many nodes are unreachable that a partition
// or a zone outage is more likely than lost machines.
func isMassFailure(downCount, activeCount int) bool { return downCount > max(1, activeCount/5) }

// computePlan returns the next moves: repairs first, least redundant shard first,
// and balancing only while no repair is due. weights gives each data shard's load
// relative to the mean. busyShards holds the shards that have a worker, each with
// the move that the worker was started for, if any.
func computePlan(clusterMap *Map, observed *survey, weights map[topology.ShardID]float64, busyShards map[topology.ShardID]*plannedMove) plan {
	p := newPlanner(clusterMap, observed, weights)
	for shard, move := range busyShards {
		p.moving[shard] = true
		// A move that the map does not show yet would otherwise be planned a second time, on another shard.
		if move != nil && move.groupVersion == clusterMap.Group(shard).Version {
			p.accountForMove(*move)
		}
	}
	var groups []*Group
	for index := range clusterMap.Groups {
		if group := &clusterMap.Groups[index]; !p.moving[group.Shard] && observed.findLeader(group.Shard) != nil {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b *Group) int { return cmp.Compare(observed.countHealthy(a), observed.countHealthy(b)) })
	isRepairDue := false
	for _, group := range groups {
		isRepairDue = p.planRepair(group) || isRepairDue
	}
	if isRepairDue || p.downCount > p.deadCount || isMassFailure(p.downCount, p.activeCount) {
		return p.result
	}
	groups = slices.DeleteFunc(groups, func(group *Group) bool { return observed.countHealthy(group) < len(group.Replicas) })
	p.planBalance(groups)
	if len(p.moving) == 0 {
		p.planLeaders(groups)
	}
	return p.result
}

func newPlanner(clusterMap *Map, observed *survey, weights map[topology.ShardID]float64) *planner {
	p := &planner{
		layout: newLayout(clusterMap.Nodes), survey: observed, weights: weights,
		incoming: map[topology.NodeID]int{}, outgoing: map[topology.NodeID]int{}, moving: map[topology.ShardID]bool{},
		result: plan{leaders: map[topology.ShardID]topology.ReplicaID{}},
	}
	for _, node := range p.nodes {
		switch {
		case node.State != NodeActive:
		case observed.reports[node.ID] != nil:
			node.freeBytes = observed.reports[node.ID].FreeBytes
			p.targets = append(p.targets, node)
		case node.Dead:
			p.downCount++
			p.deadCount++
		default:
			p.downCount++
		}
	}
	for _, group := range clusterMap.Groups {
		for _, host := range p.findHosts(group.Replicas, 0) {
			host.replicaLoad += weights[group.Shard]
		}
		p.nodesByID[group.Replicas[0].Node()].leaderLoad += weights[group.Shard]
		if group.Move != (Move{}) {
			p.accountForMove(plannedMove{group.Shard, group.Move.Add.Node(), group.Move.Remove, group.Version})
		}
	}
	return p
}

func (p *planner) accountForMove(move plannedMove) {
	p.moving[move.shard] = true
	if move.remove != 0 {
		p.nodesByID[move.remove.Node()].replicaLoad -= p.weights[move.shard]
	}
	if move.target != 0 {
		p.nodesByID[move.target].replicaLoad += p.weights[move.shard]
		// A move that waits for an election transfers nothing, and must not delay other shards.
		if leader := p.survey.findLeader(move.shard); leader != nil {
			p.incoming[move.target]++
			p.outgoing[leader.ID.Node()]++
		}
	}
}

// startMove plans a move unless its source or its target is at its limit. The
// move then waits: a worse target would only have to be corrected later.
func (p *planner) startMove(group *Group, target topology.NodeID, remove topology.ReplicaID) {
	move := plannedMove{group.Shard, target, remove, group.Version}
	source := p.survey.findLeader(move.shard).ID.Node()
	if move.target == 0 || p.incoming[move.target] < maxMovesPerTarget && p.outgoing[source] < maxMovesPerSource {
		p.accountForMove(move)
		p.result.moves = append(p.result.moves, move)
	}
}

// chooseTarget returns the best node for a replica that replaces the given one, or nil.
func (p *planner) chooseTarget(group *Group, replaced topology.ReplicaID) *nodeLoad {
	requiredBytes := 2*p.survey.findLeader(group.Shard).DiskBytes + minFreeBytes
	candidates := slices.DeleteFunc(slices.Clone(p.targets), func(node *nodeLoad) bool {
		return node.ID == replaced.Node() || node.freeBytes < requiredBytes
	})
	return chooseNode(candidates, p.findHosts(group.Replicas, replaced))
}

// planRepair restores the group's size and moves it off dead and draining nodes.
// It reports whether such a move is due and possible.
func (p *planner) planRepair(group *Group) bool {
	var evicted topology.ReplicaID
	for _, id := range group.Replicas {
		node, isDown := p.nodesByID[id.Node()], p.survey.reports[id.Node()] == nil
		isDead := isDown && node.Dead && !isMassFailure(p.downCount, p.activeCount)
		if (isDead || node.State != NodeActive) && (evicted == 0 || isDown) {
			evicted = id
		}
	}
	switch size := p.expectedSize(group.Shard); {
	case len(group.Replicas) > size:
		p.startMove(group, 0, cmp.Or(evicted, p.chooseSurplus(group)))
		return true
	case len(group.Replicas) < size:
		evicted = 0
	case evicted == 0:
		return false
	}
	target := p.chooseTarget(group, evicted)
	if target != nil {
		p.startMove(group, target.ID, evicted)
	}
	return target != nil
}

// chooseSurplus returns the replica that the group needs least: an unhealthy one,
// else the one with the most conflicts, else the one on the most loaded node.
func (p *planner) chooseSurplus(group *Group) topology.ReplicaID {
	for _, id := range group.Replicas {
		if !p.survey.isHealthy(group.Shard, id) {
			return id
		}
	}
	return slices.MaxFunc(group.Replicas, func(a, b topology.ReplicaID) int {
		nodeA, nodeB := p.nodesByID[a.Node()], p.nodesByID[b.Node()]
		return cmp.Or(
			cmp.Compare(countConflicts(nodeA, p.findHosts(group.Replicas, a)), countConflicts(nodeB, p.findHosts(group.Replicas, b))),
			cmp.Compare(nodeA.replicaLoad, nodeB.replicaLoad))
	})
}

// planBalance searches for a target only where one can exist, so a balanced
// cluster costs one pass over its groups and not groups times nodes.
func (p *planner) planBalance(groups []*Group) {
	if len(p.targets) == 0 {
		return
	}
	compareLoads := func(a, b *nodeLoad) int { return cmp.Compare(a.replicaLoad, b.replicaLoad) }
	leastLoad := slices.MinFunc(p.targets, compareLoads).replicaLoad
	zoneCount, hostCount := countDomains(p.targets)
	for _, group := range groups {
		hosts := p.findHosts(group.Replicas, 0)
		usedZoneCount, usedHostCount := countDomains(hosts)
		if usedZoneCount < min(zoneCount, len(hosts)) || usedHostCount < min(hostCount, len(hosts)) ||
			slices.MaxFunc(hosts, compareLoads).replicaLoad-leastLoad > balanceThreshold*p.weights[group.Shard] {
			p.balanceGroup(group)
		}
	}
}

func countDomains(nodes []*nodeLoad) (zoneCount, hostCount int) {
	zones, hosts := map[int]bool{}, map[int]bool{}
	for _, node := range nodes {
		zones[node.zoneIndex], hosts[node.hostIndex] = true, true
	}
	return len(zones), len(hosts)
}

// balanceGroup moves one replica if that removes a conflict or evens the load.
func (p *planner) balanceGroup(group *Group) {
	weight := p.weights[group.Shard]
	byLoad := slices.SortedStableFunc(slices.Values(group.Replicas), func(a, b topology.ReplicaID) int {
		return cmp.Compare(p.nodesByID[b.Node()].replicaLoad, p.nodesByID[a.Node()].replicaLoad)
	})
	for _, id := range byLoad {
		target := p.chooseTarget(group, id)
		if target == nil {
			return
		}
		source, others := p.nodesByID[id.Node()], p.findHosts(group.Replicas, id)
		removedConflicts := countConflicts(source, others) - countConflicts(target, others)
		isOverloaded := weight > 0 && source.replicaLoad-target.replicaLoad > balanceThreshold*weight
		if removedConflicts > 0 || removedConflicts == 0 && isOverloaded {
			p.startMove(group, target.ID, id)
			return
		}
	}
}

// planLeaders evens the preferred leaders among each group's replicas.
func (p *planner) planLeaders(groups []*Group) {
	for _, group := range groups {
		weight := p.weights[group.Shard]
		hosts := p.findHosts(group.Replicas, 0)
		current := hosts[0]
		best := slices.MinFunc(hosts, func(a, b *nodeLoad) int { return cmp.Compare(a.leaderLoad, b.leaderLoad) })
		if weight > 0 && best.State == NodeActive && current.leaderLoad-best.leaderLoad > balanceThreshold*weight {
			current.leaderLoad -= weight
			best.leaderLoad += weight
			p.result.leaders[group.Shard] = group.replicaOn(best.ID)
		}
	}
}
