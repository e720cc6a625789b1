// Package placement decides where replicas and preferred leaders belong: in a new cluster, after a failure, and for balance.
// It has no clock and does no I/O. A new rule that starts a move goes into planRepair or planBalance.
package placement

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// The limits on concurrent moves.
const (
	// A node receives at most MaxMovesPerTarget replicas at once, and a shard
	// leader sends at most maxMovesPerSource.
	MaxMovesPerTarget = 4
	maxMovesPerSource = 4
	// soleReplicaMoveFactor raises both limits for a shard that has one replica. The target's byte budget still applies.
	soleReplicaMoveFactor = 4
	// The move of a shard of at most SmallShardBytes waits for round trips and syncs rather than for its bytes, so
	// SmallShardMoveFactor raises the limits: journal/replica-moves.md.
	SmallShardBytes      = 16 << 20
	SmallShardMoveFactor = 12
)

// Move is a move whose new replica does not exist yet.
type Move struct {
	Shard  topology.ShardID
	Target topology.NodeID    // Zero: only remove.
	Remove topology.ReplicaID // Zero: only add.
	// GroupVersion is the version of the group that the move was planned for.
	GroupVersion uint64
}

// Plan is the planner's decision for one observation.
type Plan struct {
	Moves   []Move
	Leaders map[topology.ShardID]topology.ReplicaID // New preferred leaders.
}

// Constraints holds what the controller knows beyond one observation.
type Constraints struct {
	// BusyShards holds the shards that have a task, each with the move that the task was started for, if any.
	BusyShards map[topology.ShardID]*Move
	// AvoidedNodes had a move stall recently. They receive only repairs that no other node can take.
	AvoidedNodes map[topology.NodeID]bool
	// FullNodes have been above highDiskUtilization for a while.
	FullNodes map[topology.NodeID]bool
	// FailedNodes answer, but cannot write. Their replicas are rebuilt like those of dead nodes.
	FailedNodes map[topology.NodeID]bool
}

// planner decides which replicas and preferred leaders move next. It does no I/O.
type planner struct {
	*layout
	Constraints
	observed *observation.Snapshot
	// incoming and outgoing count the moves in progress and the planned ones.
	incoming, outgoing map[topology.NodeID]int
	moving             map[topology.ShardID]bool
	// targets lists the active nodes that reported.
	targets []*nodeLoad
	// downCount is the number of active nodes that did not, and deadCount those past the heal delay.
	downCount, deadCount int
	result               Plan
}

// IsMassFailure reports whether so many nodes are unreachable that a partition
// or a zone outage is more likely than lost machines.
func IsMassFailure(downCount, activeCount int) bool { return downCount > max(1, activeCount/5) }

// ComputePlan returns the next moves: repairs first, least redundant shard first,
// and balancing only while no repair is due.
func ComputePlan(observed *observation.Snapshot, constraints Constraints) Plan {
	p := newPlanner(observed, constraints)
	clusterMap := observed.Map
	for shard, move := range p.BusyShards {
		p.moving[shard] = true
		// A move that the map does not show yet would otherwise be planned a second time, on another shard.
		// Its target may have been removed meanwhile.
		if move != nil && move.GroupVersion == clusterMap.Group(shard).Version && (move.Target == 0 || clusterMap.Node(move.Target) != nil) {
			p.accountForMove(*move)
		}
	}
	var groups []*clustermap.Group
	for index := range clusterMap.Groups {
		if group := &clusterMap.Groups[index]; !p.moving[group.Shard] && observed.FindLeader(group.Shard) != nil {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b *clustermap.Group) int {
		return cmp.Compare(observed.CountHealthy(a), observed.CountHealthy(b))
	})
	isRepairDue := false
	for _, group := range groups {
		isRepairDue = p.planRepair(group) || isRepairDue
	}
	if isRepairDue || p.downCount > p.deadCount || IsMassFailure(p.downCount, p.activeCount) {
		return p.result
	}
	groups = slices.DeleteFunc(groups, func(group *clustermap.Group) bool { return observed.CountHealthy(group) < len(group.Replicas) })
	p.planBalance(groups)
	if len(p.moving) == 0 {
		p.planLeaders(groups)
	}
	return p.result
}

func newPlanner(observed *observation.Snapshot, constraints Constraints) *planner {
	clusterMap := observed.Map
	p := &planner{
		layout: newLayout(clusterMap.Nodes), Constraints: constraints, observed: observed,
		incoming: map[topology.NodeID]int{}, outgoing: map[topology.NodeID]int{}, moving: map[topology.ShardID]bool{},
		result: Plan{Leaders: map[topology.ShardID]topology.ReplicaID{}},
	}
	p.setCapacities(observed)
	for _, node := range p.nodes {
		node.isAvoided = p.AvoidedNodes[node.ID]
		switch {
		case node.State != clustermap.NodeActive:
		case p.FailedNodes[node.ID]:
		case observed.Reports[node.ID] != nil:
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
		if group.Move != (clustermap.Move{}) {
			p.accountForMove(Move{group.Shard, group.Move.Add.Node(), group.Move.Remove, group.Version})
		}
	}
	return p
}

func (p *planner) measureDemand(shard topology.ShardID) replicaDemand {
	return replicaDemand{p.observed.Map.Group(shard).ComputeWeight(), p.observed.MeasureShardBytes(shard)}
}

func (p *planner) accountForMove(move Move) {
	p.moving[move.Shard] = true
	demand := p.measureDemand(move.Shard)
	if move.Remove != 0 {
		p.nodesByID[move.Remove.Node()].removeReplica(demand)
	}
	if move.Target != 0 {
		p.nodesByID[move.Target].addReplica(demand)
		// A move that waits for an election or for the removal transfers nothing, and must not delay other shards.
		isOnTarget := func(id topology.ReplicaID) bool { return id.Node() == move.Target }
		if leader := p.observed.FindLeader(move.Shard); leader != nil && !slices.ContainsFunc(leader.Voters, isOnTarget) {
			p.incoming[move.Target]++
			p.outgoing[leader.ID.Node()]++
		}
	}
}

// startMove plans a move unless its source or its target is at its limit. The
// move then waits: a worse target would only have to be corrected later.
func (p *planner) startMove(group *clustermap.Group, target topology.NodeID, remove topology.ReplicaID) {
	move := Move{group.Shard, target, remove, group.Version}
	source := p.observed.FindLeader(move.Shard).ID.Node()
	factor := 1
	if p.observed.MeasureShardBytes(group.Shard) <= SmallShardBytes {
		factor = SmallShardMoveFactor
	} else if len(group.Replicas) == 1 {
		factor = soleReplicaMoveFactor
	}
	if move.Target == 0 || p.incoming[move.Target] < factor*MaxMovesPerTarget && p.outgoing[source] < factor*maxMovesPerSource {
		p.accountForMove(move)
		p.result.Moves = append(p.result.Moves, move)
	}
}

// chooseTarget returns the best eligible node for a replica that replaces the given one, or nil.
func (p *planner) chooseTarget(group *clustermap.Group, replaced topology.ReplicaID, isEligible func(*nodeLoad) bool) *nodeLoad {
	demand := p.measureDemand(group.Shard)
	candidates := slices.DeleteFunc(slices.Clone(p.targets), func(node *nodeLoad) bool {
		return node.ID == replaced.Node() || !node.disk.canHold(demand.diskBytes) || p.observed.HasDiskFailure(node.ID) || !isEligible(node)
	})
	return chooseNode(candidates, p.findHosts(group.Replicas, replaced), demand)
}

// planRepair restores the group's size and moves it off dead and draining nodes.
// It reports whether such a move is due and possible.
func (p *planner) planRepair(group *clustermap.Group) bool {
	evicted := p.findEvictedReplica(group)
	switch size := p.expectedSize(group.Shard); {
	case len(group.Replicas) > size:
		evicted = cmp.Or(p.findLostReplica(group), evicted, p.chooseSurplus(group))
		leader := p.observed.FindLeader(group.Shard)
		incoming := leader.Incoming
		if slices.Contains(group.Replicas, incoming) && (p.isReplicaLost(incoming) || IsIncomingBlocked(p.observed, leader, p.isReplicaLost)) {
			evicted = incoming // Its removal is never blocked.
		}
		// With a second lost voter, only a new one can complete the confirmations of the removal.
		if !IsRemovalBlocked(group.Replicas, evicted, incoming, p.isReplicaLost) {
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
func (p *planner) findEvictedReplica(group *clustermap.Group) topology.ReplicaID {
	var evicted topology.ReplicaID
	for _, id := range group.Replicas {
		node := p.nodesByID[id.Node()]
		isDown := p.observed.Reports[id.Node()] == nil || p.FailedNodes[id.Node()]
		isDead := p.isReplicaLost(id) && !IsMassFailure(p.downCount, p.activeCount)
		if (isDead || node.State != clustermap.NodeActive) && (evicted == 0 || isDown) {
			evicted = id
		}
	}
	return evicted
}

// findLostReplica returns a voter whose node is not expected to return, or zero.
func (p *planner) findLostReplica(group *clustermap.Group) topology.ReplicaID {
	for _, id := range group.Replicas {
		if p.isReplicaLost(id) {
			return id
		}
	}
	return 0
}

func (p *planner) isReplicaLost(id topology.ReplicaID) bool {
	return p.nodesByID[id.Node()].IsLost(p.observed.Reports[id.Node()] == nil) || p.FailedNodes[id.Node()]
}

// chooseSurplus returns the replica that the group needs least: an unhealthy one,
// else the one with the most conflicts, else the one on the most loaded node.
func (p *planner) chooseSurplus(group *clustermap.Group) topology.ReplicaID {
	for _, id := range group.Replicas {
		if !p.observed.IsHealthy(group.Shard, id) {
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

// IsRemovalBlocked reports whether too many of the voters besides removed are lost to confirm its removal.
// incoming is the new voter of a joint membership, whose removal needs no confirmations, or zero.
func IsRemovalBlocked(voters []topology.ReplicaID, removed, incoming topology.ReplicaID, isLost func(topology.ReplicaID) bool) bool {
	working := slices.DeleteFunc(slices.Clone(voters), func(id topology.ReplicaID) bool { return id == removed || isLost(id) })
	return removed != incoming && len(working) < consensus.CountRemovalConfirmations(len(voters)-1)
}

// IsIncomingBlocked reports whether the incoming voter of leader's joint membership polls while the outgoing one is lost.
// Its poll awaits that voter, whose removal it therefore never confirms, so it counts as lost too.
func IsIncomingBlocked(observed *observation.Snapshot, leader *observation.ReplicaReport, isLost func(topology.ReplicaID) bool) bool {
	if leader.Incoming == 0 {
		return false
	}
	report := observed.FindReplica(leader.Shard, leader.Incoming)
	return report != nil && report.Has(observation.Polling) && isLost(leader.Outgoing)
}
