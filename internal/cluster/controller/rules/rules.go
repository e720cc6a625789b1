// Package rules holds the controller's decisions as step functions. It reads no clock, starts no goroutine and does no I/O:
// the caller supplies the time and the results of calls, and carries out what a step returns. So a seeded test can drive it.
//
// State.Step decides about the whole cluster from one observation, and State.StepTask about the next action for one group.
// A new rule goes to the file of its subject:
//
//   - nodes.go: when a node counts as down, dead, full or failed, and when it leaves the map.
//   - rules.go: other changes of the map, and which groups get a task.
//   - shards.go: when added shards become active, and how a map that has lost them gets them back.
//   - task.go: the steps of a membership change.
//   - move_record.go: when a move counts as stalled.
//
// Which replica moves where is the decision of package placement.
package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// State is what one controller remembers between steps. All that a successor needs is in the map, so a controller
// may stop at any point, and the next one starts with a new State. It is not safe for concurrent use.
type State struct {
	nodes   nodeHealth
	moves   *moveMonitor
	weights placement.WeightTracker
	// busyShards holds the shards that have a task, each with the task's planned move, if any.
	busyShards map[topology.ShardID]*placement.Move
	// busyAtObservation is the copy of busyShards that BeginObservation has made.
	busyAtObservation map[topology.ShardID]*placement.Move
	// observed is the input of the latest Step.
	observed *observation.Snapshot
	// lastSuccessors maps a shard to the replica that a task last asked to lead it.
	lastSuccessors map[topology.ShardID]topology.ReplicaID
}

// NewState returns the state of a new controller. healDelay is how long a node is unreachable before its replicas are rebuilt.
func NewState(healDelay time.Duration) *State {
	return &State{
		nodes: nodeHealth{healDelay: healDelay}, moves: newMoveMonitor(max(2*healDelay, minStallTimeout)),
		busyShards: map[topology.ShardID]*placement.Move{}, lastSuccessors: map[topology.ShardID]topology.ReplicaID{},
	}
}

// Decision is the result of one Step. The caller commits it with State.ChangeMap, and then passes it to State.StartTasks.
type Decision struct {
	observed *observation.Snapshot
	time     time.Time
	weights  map[topology.ShardID]float64
	leaders  map[topology.ShardID]topology.ReplicaID
	tasks    []*Task
}

// BeginObservation must precede the read of the map and the reports for each Step. The map and the
// reports may disagree about a shard whose task ends during the observation, so Step leaves that shard alone.
func (s *State) BeginObservation() { s.busyAtObservation = maps.Clone(s.busyShards) }

// Step takes an observation of all nodes, and decides which changes of the map and which tasks it calls for.
func (s *State) Step(observed *observation.Snapshot, now time.Time) Decision {
	s.observed = observed
	s.nodes.observe(observed, now)
	s.moves.observe(observed, now)
	plan := placement.ComputePlan(observed, placement.Constraints{
		BusyShards: s.busyAtObservation, AvoidedNodes: s.moves.findAvoidedNodes(now), FullNodes: s.nodes.full, FailedNodes: s.nodes.failed,
	})
	return Decision{observed, now, s.weights.ComputeChanges(observed, now), plan.Leaders, s.chooseTasks(observed, plan.Moves)}
}

// chooseTasks returns a task for each group with a leader that is unsettled, has orphans, or is to move. Settling precedes a new move.
func (s *State) chooseTasks(observed *observation.Snapshot, moves []placement.Move) (tasks []*Task) {
	planned := map[topology.ShardID]*placement.Move{}
	for _, move := range moves {
		planned[move.Shard] = &move
	}
	for index := range observed.Map.Groups {
		group := &observed.Map.Groups[index]
		leader := observed.FindLeader(group.Shard)
		if _, isBusy := s.busyAtObservation[group.Shard]; isBusy || leader == nil {
			continue
		}
		move, orphans := planned[group.Shard], observed.FindOrphans(group)
		if move != nil { // A replica that cannot be dropped must not delay the move.
			orphans = slices.DeleteFunc(orphans, func(id topology.ReplicaID) bool { return observed.HasDiskFailure(id.Node()) })
		}
		isSettled := group.Move == (clustermap.Move{}) && len(leader.Learners) == 0 && observation.IsRecordOf(group, leader)
		if !isSettled || len(orphans) > 0 {
			tasks = append(tasks, &Task{Shard: group.Shard, leaderNode: leader.ID.Node(), orphans: orphans})
		} else if move != nil {
			tasks = append(tasks, &Task{Shard: group.Shard, leaderNode: leader.ID.Node(), planned: move})
		}
	}
	return tasks
}

// ChangeMap applies decision to next, which may follow the observed map by several versions, and reports whether it changed next.
func (s *State) ChangeMap(decision Decision, next *clustermap.Map) (isChanged bool) {
	isChanged = adoptKnownShards(next, decision.observed) // A leaving node may hold one of their replicas.
	isChanged = s.nodes.updateMap(next, decision.time) || len(decision.weights) > 0 || isChanged
	// An earlier release must be able to decode the map from which it learns of its removal, so the format waits for that push.
	if decision.time.Sub(s.nodes.removalTime) > next.ScaleInterval(3*rpc.CallTimeout, 10*time.Millisecond) {
		isChanged = raiseFormat(next, decision.observed) || isChanged
	}
	isChanged = clearFounderDiskIDs(next, decision.observed) || isChanged
	isChanged = activatePendingShards(next, decision.observed) || isChanged
	for shard, weight := range decision.weights {
		next.Group(shard).Weight = weight
	}
	for shard, leader := range decision.leaders {
		if group := next.Group(shard); group.Version == decision.observed.Map.Group(shard).Version {
			group.Replicas = clustermap.PreferLeader(group.Replicas, leader)
			group.Version = next.Version
			isChanged = true
		}
	}
	return isChanged
}

// StartTasks returns the decision's tasks, each of which the caller must pass to StepTask until it finishes.
// It also returns the cause for each shard whose membership change makes no progress.
func (s *State) StartTasks(decision Decision) (tasks []*Task, stalledMoves map[topology.ShardID]string) {
	for _, task := range decision.tasks {
		s.busyShards[task.Shard] = task.planned
	}
	return decision.tasks, s.moves.findStalledMoves(decision.observed, s.busyShards, decision.time)
}

// IsDown reports whether the node has missed the latest request for its report.
func (s *State) IsDown(id topology.NodeID) bool { return s.nodes.isDown(id) }

// raiseFormat sets next.FormatVersion to the greatest version that every node of next has reported to
// support, and reports whether that is an increase. An unreachable node prevents an increase.
func raiseFormat(next *clustermap.Map, observed *observation.Snapshot) bool {
	supported := topology.NewestFormat
	for _, node := range next.Nodes {
		report := observed.Reports[node.ID]
		if report == nil {
			return false
		}
		supported = min(supported, report.SupportedFormat)
	}
	if supported <= next.FormatVersion {
		return false
	}
	next.FormatVersion = supported
	return true
}

// clearFounderDiskIDs removes the ID of each node whose founding groups all have a leader, and reports whether it changed next.
func clearFounderDiskIDs(next *clustermap.Map, observed *observation.Snapshot) (isChanged bool) {
	if !slices.ContainsFunc(next.Nodes, func(node clustermap.Node) bool { return node.FounderDiskID != "" }) {
		return false
	}
	isFounding := map[topology.NodeID]bool{}
	for _, group := range next.Groups {
		if observed.FindLeader(group.Shard) == nil {
			for _, id := range group.Founders {
				isFounding[id] = true
			}
		}
	}
	for index := range next.Nodes {
		if node := &next.Nodes[index]; node.FounderDiskID != "" && !isFounding[node.ID] {
			node.FounderDiskID = ""
			isChanged = true
		}
	}
	return isChanged
}
