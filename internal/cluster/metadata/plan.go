package metadata

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// A node receives at most maxMovesPerTarget replicas at once, and a shard
	// leader sends at most maxMovesPerSource.
	maxMovesPerTarget = 4
	maxMovesPerSource = 4
	// soleReplicaMoveFactor raises both limits for a shard that has one replica. The target's byte budget still applies.
	soleReplicaMoveFactor = 4
	// The move of a shard of at most smallShardBytes waits for round trips and syncs rather than for its bytes, so
	// smallShardMoveFactor raises the limits: journal/replica-moves.md.
	smallShardBytes      = 16 << 20
	smallShardMoveFactor = 12
)

// plannedMove is a move whose new replica does not exist yet.
type plannedMove struct {
	shard  topology.ShardID
	target topology.NodeID    // Zero: only remove.
	remove topology.ReplicaID // Zero: only add.
	// groupVersion is the version of the group that the move was planned for.
	groupVersion uint64
}

// plan is the planner's decision for one observation.
type plan struct {
	moves   []plannedMove
	leaders map[topology.ShardID]topology.ReplicaID // New preferred leaders.
}

// planConstraints holds what the controller knows beyond one observation.
type planConstraints struct {
	// busyShards holds the shards that have a worker, each with the move that the worker was started for, if any.
	busyShards map[topology.ShardID]*plannedMove
	// avoidedNodes had a move stall recently. They receive only repairs that no other node can take.
	avoidedNodes map[topology.NodeID]bool
	// fullNodes have been above highDiskUtilization for a while.
	fullNodes map[topology.NodeID]bool
	// failedNodes answer, but cannot write. Their replicas are rebuilt like those of dead nodes.
	failedNodes map[topology.NodeID]bool
}

// planner decides which replicas and preferred leaders move next. It does no I/O.
type planner struct {
	*layout
	planConstraints
	observed *observation
	// incoming and outgoing count the moves in progress and the planned ones.
	incoming, outgoing map[topology.NodeID]int
	moving             map[topology.ShardID]bool
	// targets lists the active nodes that reported.
	targets []*nodeLoad
	// downCount is the number of active nodes that did not, and deadCount those past the heal delay.
	downCount, deadCount int
	result               plan
}

// isMassFailure reports whether so many nodes are unreachable that a partition
// or a zone outage is more likely than lost machines.
func isMassFailure(downCount, activeCount int) bool { return downCount > max(1, activeCount/5) }

// computePlan returns the next moves: repairs first, least redundant shard first,
// and balancing only while no repair is due.
func computePlan(observed *observation, constraints planConstraints) plan {
	p := newPlanner(observed, constraints)
	clusterMap := observed.clusterMap
	for shard, move := range p.busyShards {
		p.moving[shard] = true
		// A move that the map does not show yet would otherwise be planned a second time, on another shard.
		// Its target may have been removed meanwhile.
		if move != nil && move.groupVersion == clusterMap.Group(shard).Version && (move.target == 0 || clusterMap.Node(move.target) != nil) {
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

func newPlanner(observed *observation, constraints planConstraints) *planner {
	clusterMap := observed.clusterMap
	p := &planner{
		layout: newLayout(clusterMap.Nodes), planConstraints: constraints, observed: observed,
		incoming: map[topology.NodeID]int{}, outgoing: map[topology.NodeID]int{}, moving: map[topology.ShardID]bool{},
		result: plan{leaders: map[topology.ShardID]topology.ReplicaID{}},
	}
	p.setCapacities(observed)
	for _, node := range p.nodes {
		node.isAvoided = p.avoidedNodes[node.ID]
		switch {
		case node.State != NodeActive:
		case p.failedNodes[node.ID]:
		case observed.reports[node.ID] != nil:
			p.targets = append(p.targets, node)
		case node.Dead:
			p.downCount++
			p.deadCount++
		default:
			p.downCount++
		}
	}
	for _, group := range clusterMap.Groups {
		demand := p.measureDemand(group.Shard)
		for _, host := range p.findHosts(group.Replicas, 0) {
			host.addReplica(demand)
		}
		p.nodesByID[group.Replicas[0].Node()].leaderLoad += demand.weight
		if group.Move != (Move{}) {
			p.accountForMove(plannedMove{group.Shard, group.Move.Add.Node(), group.Move.Remove, group.Version})
		}
	}
	return p
}

func (p *planner) measureDemand(shard topology.ShardID) replicaDemand {
	return replicaDemand{p.observed.clusterMap.Group(shard).computeWeight(), p.observed.measureShardBytes(shard)}
}

func (p *planner) accountForMove(move plannedMove) {
	p.moving[move.shard] = true
	demand := p.measureDemand(move.shard)
	if move.remove != 0 {
		p.nodesByID[move.remove.Node()].removeReplica(demand)
	}
	if move.target != 0 {
		p.nodesByID[move.target].addReplica(demand)
		// A move that waits for an election or for the removal transfers nothing, and must not delay other shards.
		isOnTarget := func(id topology.ReplicaID) bool { return id.Node() == move.target }
		if leader := p.observed.findLeader(move.shard); leader != nil && !slices.ContainsFunc(leader.Voters, isOnTarget) {
			p.incoming[move.target]++
			p.outgoing[leader.ID.Node()]++
		}
	}
}

// startMove plans a move unless its source or its target is at its limit. The
// move then waits: a worse target would only have to be corrected later.
func (p *planner) startMove(group *Group, target topology.NodeID, remove topology.ReplicaID) {
	move := plannedMove{group.Shard, target, remove, group.Version}
	source := p.observed.findLeader(move.shard).ID.Node()
	factor := 1
	if p.observed.measureShardBytes(group.Shard) <= smallShardBytes {
		factor = smallShardMoveFactor
	} else if len(group.Replicas) == 1 {
		factor = soleReplicaMoveFactor
	}
	if move.target == 0 || p.incoming[move.target] < factor*maxMovesPerTarget && p.outgoing[source] < factor*maxMovesPerSource {
		p.accountForMove(move)
		p.result.moves = append(p.result.moves, move)
	}
}

// chooseTarget returns the best eligible node for a replica that replaces the given one, or nil.
func (p *planner) chooseTarget(group *Group, replaced topology.ReplicaID, isEligible func(*nodeLoad) bool) *nodeLoad {
	demand := p.measureDemand(group.Shard)
	candidates := slices.DeleteFunc(slices.Clone(p.targets), func(node *nodeLoad) bool {
		return node.ID == replaced.Node() || !node.disk.canHold(demand.diskBytes) || p.observed.hasDiskFailure(node.ID) || !isEligible(node)
	})
	return chooseNode(candidates, p.findHosts(group.Replicas, replaced), demand)
}

// planRepair restores the group's size and moves it off dead and draining nodes.
// It reports whether such a move is due and possible.
func (p *planner) planRepair(group *Group) bool {
	evicted := p.findEvictedReplica(group)
	switch size := p.expectedSize(group.Shard); {
	case len(group.Replicas) > size:
		evicted = cmp.Or(p.findLostReplica(group), evicted, p.chooseSurplus(group))
		// With a second lost voter, only a new one can complete the confirmations of the removal.
		if !isRemovalBlocked(group.Replicas, evicted, p.isReplicaLost) {
			p.startMove(group, 0, evicted)
			return true
		}
	case len(group.Replicas) < size:
		evicted = 0
	case evicted == 0:
		return false
	}
	target := p.chooseTarget(group, evicted, func(node *nodeLoad) bool { return !node.isAvoided })
	if target == nil {
		target = p.chooseTarget(group, evicted, func(*nodeLoad) bool { return true })
	}
	if target != nil {
		p.startMove(group, target.ID, evicted)
	}
	return target != nil
}

// findEvictedReplica returns a voter that must leave its dead or draining node, or zero.
func (p *planner) findEvictedReplica(group *Group) topology.ReplicaID {
	var evicted topology.ReplicaID
	for _, id := range group.Replicas {
		node := p.nodesByID[id.Node()]
		isDown := p.observed.reports[id.Node()] == nil || p.failedNodes[id.Node()]
		isDead := p.isReplicaLost(id) && !isMassFailure(p.downCount, p.activeCount)
		if (isDead || node.State != NodeActive) && (evicted == 0 || isDown) {
			evicted = id
		}
	}
	return evicted
}

// findLostReplica returns a voter whose node is not expected to return, or zero.
func (p *planner) findLostReplica(group *Group) topology.ReplicaID {
	for _, id := range group.Replicas {
		if p.isReplicaLost(id) {
			return id
		}
	}
	return 0
}

func (p *planner) isReplicaLost(id topology.ReplicaID) bool {
	return p.nodesByID[id.Node()].isLost(p.observed.reports[id.Node()] == nil) || p.failedNodes[id.Node()]
}

// chooseSurplus returns the replica that the group needs least: an unhealthy one,
// else the one with the most conflicts, else the one on the most loaded node.
func (p *planner) chooseSurplus(group *Group) topology.ReplicaID {
	for _, id := range group.Replicas {
		if !p.observed.isHealthy(group.Shard, id) {
			return id
		}
	}
	return slices.MaxFunc(group.Replicas, func(a, b topology.ReplicaID) int {
		nodeA := p.nodesByID[a.Node()]
		nodeB := p.nodesByID[b.Node()]
		return cmp.Or(
			cmp.Compare(countConflicts(nodeA, p.findHosts(group.Replicas, a)), countConflicts(nodeB, p.findHosts(group.Replicas, b))),
			compareTargets(nodeA, nodeB, replicaDemand{}))
	})
}
