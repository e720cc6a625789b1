package rules

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// The pause of a task that waits for a member to catch up grows by a quarter each time, so a learner is promoted at most a quarter late.
const (
	minCatchUpDelay = 10 * time.Millisecond
	maxCatchUpDelay = time.Second
)

// taskPhase names the action whose Result a task awaits.
type taskPhase int

const (
	taskNew          taskPhase = iota
	taskCreating               // The target of the planned move creates its replica.
	taskDescribing             // The leader reports the committed membership.
	taskInspecting             // The target of the move reports whether it still has the new replica.
	taskChanging               // The leader changes the membership, the map changes, or the task waits. A new description follows.
	taskTransferring           // The leader hands over to the first of successors.
	taskVerifying              // The only voter checks its files before orphans are dropped.
	taskDropping               // The first of orphans is deleted.
)

// Task brings one group's membership and its entry in the map into agreement. A shard has at most one task per controller.
// Each change follows from the map and from a linearizable read of the membership, so a task continues wherever an earlier one stopped.
type Task struct {
	Shard topology.ShardID

	phase taskPhase
	// planned is a move to start, if any.
	planned *placement.Move
	// orphans are replicas to drop unless they are members.
	orphans []topology.ReplicaID
	// leaderNode is the node that led the shard last.
	leaderNode topology.NodeID
	// group was read before the latest description, which is leader.
	group  *clustermap.Group
	leader *observation.ReplicaReport
	// successors are the voters that have not yet refused to take over from the leader.
	successors   []topology.ReplicaID
	catchUpDelay time.Duration
	// dropErr collects the failures to drop orphans, because one must not keep the others.
	dropErr error
}

// taskStep joins the inputs of one step of a task.
type taskStep struct {
	*Task
	state   *State
	current *clustermap.Map
	now     time.Time
}

// StepTask takes the result of the task's previous action, or the zero value at first, and returns the next action.
// current is the controller's newest map.
func (s *State) StepTask(task *Task, result Result, current *clustermap.Map, now time.Time) Action {
	if result.Reply.IsLearnerBehind {
		result.Err = consensus.ErrLearnerBehind
	}
	action := taskStep{task, s, current, now}.advance(result)
	if action.Kind == Finish {
		delete(s.busyShards, task.Shard)
		s.moves.recordResult(task.Shard, action.Err)
	}
	return action
}

func (t taskStep) advance(result Result) Action {
	switch t.phase {
	case taskNew:
		return t.begin()
	case taskCreating:
		return t.handleCreation(result)
	case taskDescribing:
		return t.handleDescription(result)
	case taskInspecting:
		return t.handleInspection(result)
	case taskChanging:
		return t.handleChange(result.Err)
	case taskTransferring:
		return t.handleTransfer(result.Err)
	case taskVerifying:
		return t.handleVerification(result)
	case taskDropping:
		// The move is complete, and the status reports a failed disk by itself. Later tasks try again, because a drop frees a full one.
		if !t.state.observed.HasDiskFailure(t.orphans[0].Node()) {
			t.dropErr = errors.Join(t.dropErr, result.Err)
		}
		t.orphans = t.orphans[1:]
		return t.dropNextOrphan()
	}
	panic(fmt.Sprintf("the task of shard %d has unknown phase %d", t.Shard, t.phase))
}

// begin creates the new replica of a planned move before the map records the move. A failure in between leaves an orphan.
func (t taskStep) begin() Action {
	if t.planned == nil {
		return t.describeGroup()
	}
	t.group = t.current.Group(t.Shard)
	switch {
	case t.group.Version != t.planned.GroupVersion:
		return finishTask(fmt.Errorf("group has version %d, and the move was planned for %d", t.group.Version, t.planned.GroupVersion))
	case t.planned.Target == 0:
		return t.setMove(clustermap.Move{Remove: t.planned.Remove})
	}
	return t.callNode(taskCreating, t.planned.Target, replicaops.Create, 0)
}

func (t taskStep) handleCreation(result Result) Action {
	if result.Err != nil {
		// The planner chooses other nodes for a few observations.
		t.state.moves.avoidedUntil[t.planned.Target] = t.now.Add(t.current.ScaleInterval(minStallTimeout, 150*time.Millisecond))
		return finishTask(result.Err)
	}
	return t.setMove(clustermap.Move{Add: result.Reply.Replica, Remove: t.planned.Remove})
}

func (t taskStep) handleChange(err error) Action {
	switch {
	case errors.Is(err, consensus.ErrLearnerBehind):
		t.phase = taskChanging
		t.catchUpDelay = min(max(t.catchUpDelay*5/4, minCatchUpDelay), maxCatchUpDelay)
		return Action{Kind: Wait, Delay: t.catchUpDelay}
	case err != nil:
		return finishTask(err)
	}
	return t.describeGroup()
}

func (t taskStep) describeGroup() Action {
	t.phase, t.group = taskDescribing, t.current.Group(t.Shard)
	return Action{Kind: Describe, Group: t.group, Node: t.leaderNode}
}

// handleDescription chooses one change toward a settled group.
func (t taskStep) handleDescription(result Result) Action {
	if result.Err != nil {
		return finishTask(result.Err)
	}
	group, leader := t.group, result.Reply.Report
	t.leader, t.leaderNode = leader, leader.ID.Node()
	epoch := consensus.EpochOf(leader.Term)
	if epoch < group.Epoch {
		return finishTask(fmt.Errorf("leader %v is in epoch %d, which a forced recovery replaced with %d", leader.ID, epoch, group.Epoch))
	}
	add, remove := group.Move.Add, group.Move.Remove
	for _, learner := range leader.Learners {
		if learner != add {
			return t.changeMembership(replicaops.Remove, learner)
		}
	}
	if stray := t.findStrayVoter(); stray != 0 {
		return t.changeMembership(replicaops.Remove, stray)
	}
	// A forced recovery cancels the move, whose target may be among the lost nodes.
	isForced := epoch > group.Epoch
	// Other voters than the planned ones, as after a forced recovery, cancel the removal.
	isRemovalDue := remove != 0 && clustermap.HaveSameElements(leader.Voters, group.Members()) && !t.isRemovalSuperseded()
	switch {
	case !isForced && add != 0 && !slices.Contains(leader.Voters, add):
		return t.inspectTarget()
	case isRemovalDue && leader.ID == remove:
		return t.transferLeadership()
	case isRemovalDue:
		return t.changeMembership(replicaops.Remove, remove)
	case group.Move != (clustermap.Move{}) || !observation.IsRecordOf(group, leader):
		t.orphans = append(t.orphans, remove)
		action := t.updateGroup(clustermap.Group{Replicas: clustermap.OrderVoters(group, leader.Voters), Epoch: epoch})
		action.LogMessage, action.LogAttributes = "group changed", []any{"from", group.Replicas, "to", leader.Voters}
		return action
	}
	return t.dropOrphans()
}

// findStrayVoter returns a voter beyond the group's replicas whose node has left the map, or zero. A delayed promotion can take
// effect after its move was canceled and its node removed. The map cannot record such a voter, so the group would never settle.
func (t taskStep) findStrayVoter() topology.ReplicaID {
	isMissing := func(id topology.ReplicaID) bool { return !slices.Contains(t.leader.Voters, id) }
	index := slices.IndexFunc(t.leader.Voters, func(id topology.ReplicaID) bool { return t.current.Node(id.Node()) == nil })
	if index < 0 || slices.ContainsFunc(t.group.Replicas, isMissing) {
		return 0
	}
	return t.leader.Voters[index]
}

// isRemovalSuperseded reports whether the move would remove a working voter and keep a lost one, or needs a lost one to
// confirm the removal. The move then ends with a surplus voter, and the planner removes or replaces the lost one.
func (t taskStep) isRemovalSuperseded() bool {
	isOnLostNode := func(id topology.ReplicaID) bool { return t.state.nodes.isReplicaLost(t.current, id) }
	isLost := func(id topology.ReplicaID) bool {
		return isOnLostNode(id) || id == t.leader.Incoming && placement.IsIncomingBlocked(t.state.observed, t.leader, isOnLostNode)
	}
	return !isLost(t.group.Move.Remove) && slices.ContainsFunc(t.group.Members(), isLost) ||
		placement.IsRemovalBlocked(t.group.Members(), t.group.Move.Remove, t.leader.Incoming, isLost)
}

// inspectTarget cancels the move if its new replica is known to be lost or stalled, and otherwise asks that replica's node.
func (t taskStep) inspectTarget() Action {
	add, nodes := t.group.Move.Add, &t.state.nodes
	isStalled := t.state.moves.isStalled(t.group)
	target := t.current.Node(add.Node()) // A later controller may have removed it.
	if isStalled || target == nil || target.State != clustermap.NodeActive || nodes.isReplicaLost(t.current, add) ||
		nodes.isDownFor(target.ID, min(nodes.healDelay, time.Minute), t.now) {
		return t.cancelMove(isStalled)
	}
	// From this call on, the node's map lists the replica, and the node refuses to drop it.
	return t.callNode(taskInspecting, target.ID, replicaops.Inspect, 0)
}

func (t taskStep) handleInspection(result Result) Action {
	switch add := t.group.Move.Add; {
	case result.Err != nil:
		return finishTask(result.Err)
	case result.Reply.Replica != add:
		return t.cancelMove(false)
	case slices.Contains(t.leader.Learners, add):
		return t.changeMembership(replicaops.Promote, add)
	default:
		return t.changeMembership(replicaops.AddLearner, add)
	}
}

func (t taskStep) cancelMove(isStalled bool) Action {
	t.orphans = append(t.orphans, t.group.Move.Add)
	action := t.setMove(clustermap.Move{})
	action.LogMessage, action.LogAttributes = "move canceled", []any{"replica", t.group.Move.Add, "is_stalled", isStalled}
	return action
}

// transferLeadership starts to hand the shard to a voter that stays.
func (t taskStep) transferLeadership() Action {
	t.successors = slices.DeleteFunc(clustermap.OrderVoters(t.group, t.leader.Voters), func(id topology.ReplicaID) bool {
		return id == t.leader.ID || t.state.nodes.isDown(id.Node())
	})
	if len(t.successors) == 0 {
		return finishTask(fmt.Errorf("no voter of %v can take over from %v", t.leader.Voters, t.leader.ID))
	}
	// A new voter that has failed to take over may reach no other voter than this leader.
	if t.state.lastSuccessors[t.Shard] == t.successors[0] {
		slices.Reverse(t.successors)
	}
	return t.callNode(taskTransferring, t.leaderNode, replicaops.Transfer, t.successors[0])
}

func (t taskStep) handleTransfer(err error) Action {
	if err == nil {
		t.state.lastSuccessors[t.Shard] = t.successors[0]
		t.leaderNode = t.successors[0].Node()
	} else if t.successors = t.successors[1:]; len(t.successors) > 0 {
		return t.callNode(taskTransferring, t.leaderNode, replicaops.Transfer, t.successors[0])
	}
	return t.handleChange(err)
}

// dropOrphans deletes the reachable orphans of a settled group. Beside a sole voter they may hold the only intact copy,
// so that voter first reads all of its files: it knows of no damage after a restart.
func (t taskStep) dropOrphans() Action {
	t.orphans = slices.DeleteFunc(t.orphans, func(orphan topology.ReplicaID) bool {
		return orphan == 0 || slices.Contains(t.leader.Voters, orphan) || t.state.nodes.isDown(orphan.Node())
	})
	mayHaveData := func(id topology.ReplicaID) bool { return t.state.observed.MayHaveData(t.Shard, id) }
	switch {
	case len(t.leader.Voters) != 1 || !slices.ContainsFunc(t.orphans, mayHaveData):
		return t.dropNextOrphan()
	case t.leader.Has(observation.Damaged):
		return t.keepOrphans(errors.New("is damaged"))
	}
	return t.callNode(taskVerifying, t.leaderNode, replicaops.Repair, t.leader.ID)
}

func (t taskStep) handleVerification(result Result) Action {
	switch {
	case result.Err != nil:
		return t.keepOrphans(fmt.Errorf("is not known to be intact: %w", result.Err))
	case result.Reply.IsVerifying:
		return t.keepOrphans(errors.New("is still checking its files"))
	}
	return t.dropNextOrphan()
}

func (t taskStep) keepOrphans(reason error) Action {
	return finishTask(fmt.Errorf("replicas %v are kept, because the only voter %v %w", t.orphans, t.leader.ID, reason))
}

func (t taskStep) dropNextOrphan() Action {
	if len(t.orphans) == 0 {
		return finishTask(t.dropErr)
	}
	return t.callNode(taskDropping, t.orphans[0].Node(), replicaops.Drop, t.orphans[0])
}

func (t taskStep) setMove(move clustermap.Move) Action {
	return t.updateGroup(clustermap.Group{Replicas: t.group.Replicas, Move: move, Epoch: t.group.Epoch})
}

func (t taskStep) updateGroup(changed clustermap.Group) Action {
	t.phase = taskChanging
	return Action{Kind: UpdateGroup, Group: t.group, changed: changed}
}

func (t taskStep) changeMembership(operation replicaops.Operation, id topology.ReplicaID) Action {
	return t.callNode(taskChanging, t.leaderNode, operation, id)
}

func (t taskStep) callNode(phase taskPhase, node topology.NodeID, operation replicaops.Operation, id topology.ReplicaID) Action {
	t.phase = phase
	return Action{Kind: Call, Group: t.group, Node: node, Operation: operation, Replica: id}
}

func finishTask(err error) Action { return Action{Kind: Finish, Err: err} }
