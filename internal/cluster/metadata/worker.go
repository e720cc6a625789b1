package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// groupWorker brings one group's membership and its entry in the map into
// agreement. A shard has at most one worker per controller. Each step follows from
// the map and from a linearizable read of the membership, so a worker continues
// wherever an earlier one stopped.
type groupWorker struct {
	*controller
	shard topology.ShardID
	// leader is the node that led the shard last.
	leader topology.NodeID
	// planned is a move to start, if any.
	planned *plannedMove
	// orphans are replicas to drop unless they are members.
	orphans []topology.ReplicaID
}

// run returns nil once the group is settled. After an error the next observation starts a new worker.
func (w *groupWorker) run(ctx context.Context) error {
	if w.planned != nil {
		err := w.beginMove(ctx)
		if err != nil {
			return err
		}
	}
	delay := 10 * time.Millisecond
	for ctx.Err() == nil {
		group := w.agent.Map().Group(w.shard)
		leader, err := w.describeGroup(ctx, group)
		if err != nil {
			return err
		}
		isSettled, err := w.applyNextChange(ctx, group, leader)
		if errors.Is(err, consensus.ErrLearnerBehind) {
			sleep(ctx, delay)
			delay = min(delay*5/4, time.Second) // The learner is promoted at most a quarter late.
		} else if err != nil || isSettled {
			return err
		}
	}
	return ctx.Err()
}

// describeGroup returns the leader's report. It follows a change of leader, because
// the next observation of a large cluster is many seconds away.
func (w *groupWorker) describeGroup(ctx context.Context, group *Group) (*replicaReport, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for {
		reply, err := w.agent.callReplica(ctx, w.leader, group, operationDescribe, 0)
		if err == nil {
			if epoch := consensus.EpochOf(reply.Report.Term); epoch < group.Epoch {
				return nil, fmt.Errorf("leader %v is in epoch %d, which a forced recovery replaced with %d", reply.Report.ID, epoch, group.Epoch)
			}
			return reply.Report, nil
		}
		isRunning := sleep(ctx, 25*time.Millisecond)
		if !isRunning {
			return nil, err
		}
		w.leader = w.agent.engine.Load().FindLeaders(ctx, []topology.ShardID{w.shard}, true)[0]
		if w.leader == 0 {
			return nil, err
		}
	}
}

// beginMove creates the new replica, and then records the move. A failure in between leaves an orphan.
func (w *groupWorker) beginMove(ctx context.Context) error {
	group := w.agent.Map().Group(w.shard)
	if group.Version != w.planned.groupVersion {
		return fmt.Errorf("group has version %d, and the move was planned for %d", group.Version, w.planned.groupVersion)
	}
	move := Move{Remove: w.planned.remove}
	if w.planned.target != 0 {
		reply, err := w.agent.callReplica(ctx, w.planned.target, group, operationCreate, 0)
		if err != nil {
			w.avoidTarget(w.planned.target)
			return err
		}
		move.Add = reply.Replica
	}
	return w.updateGroup(group, func(next *Group) { next.Move = move })
}

// applyNextChange makes one change toward a settled group, given the leader's report.
func (w *groupWorker) applyNextChange(ctx context.Context, group *Group, leader *replicaReport) (isSettled bool, err error) {
	add := group.Move.Add
	remove := group.Move.Remove
	for _, learner := range leader.Learners {
		if learner != add {
			return false, w.callLeader(ctx, group, operationRemove, learner)
		}
	}
	// A forced recovery cancels the move, whose target may be among the lost nodes.
	isForced := consensus.EpochOf(leader.Term) > group.Epoch
	switch {
	case !isForced && add != 0 && !slices.Contains(leader.Voters, add):
		return false, w.addVoter(ctx, group, slices.Contains(leader.Learners, add))
	case remove != 0 && haveSameElements(leader.Voters, group.members()) && !w.isRemovalSuperseded(group):
		// Other voters than the planned ones, as after a forced recovery, cancel the removal.
		if leader.ID == remove {
			return false, w.transferLeadership(ctx, group, leader)
		}
		return false, w.callLeader(ctx, group, operationRemove, remove)
	case group.Move != (Move{}) || !group.isRecordOf(leader):
		w.orphans = append(w.orphans, remove)
		w.logger.Info("group changed", "shard", FormatShard(w.shard), "from", group.Replicas, "to", leader.Voters)
		return false, w.updateGroup(group, func(next *Group) {
			next.Replicas = orderVoters(group, leader.Voters)
			next.Move = Move{}
			next.Epoch = consensus.EpochOf(leader.Term)
		})
	}
	return true, w.dropOrphans(ctx, group, leader)
}

func (w *groupWorker) dropOrphans(ctx context.Context, group *Group, leader *replicaReport) (err error) {
	orphans := slices.DeleteFunc(slices.Clone(w.orphans), func(orphan topology.ReplicaID) bool {
		return orphan == 0 || slices.Contains(leader.Voters, orphan) || w.measureDowntime(orphan.Node()) > 0
	})
	observed := w.latestObservation.Load()
	mayHaveData := func(id topology.ReplicaID) bool { return observed == nil || observed.mayHaveData(group.Shard, id) }
	if len(leader.Voters) == 1 && slices.ContainsFunc(orphans, mayHaveData) {
		if err := w.checkSoleVoter(ctx, group, leader); err != nil {
			return fmt.Errorf("replicas %v are kept, because the only voter %v %w", orphans, leader.ID, err)
		}
	}
	for _, orphan := range orphans {
		_, dropErr := w.agent.callReplica(ctx, orphan.Node(), group, operationDrop, orphan)
		err = errors.Join(err, dropErr)
	}
	return err
}

// checkSoleVoter returns nil if the leader's process has lately read all of its files, and they are intact. It knows of no damage after a restart.
func (w *groupWorker) checkSoleVoter(ctx context.Context, group *Group, leader *replicaReport) error {
	if leader.IsDamaged {
		return errors.New("is damaged")
	}
	reply, err := w.agent.callReplica(ctx, leader.ID.Node(), group, operationRepair, leader.ID)
	if err != nil {
		return fmt.Errorf("is not known to be intact: %w", err)
	}
	if reply.IsVerifying {
		return errors.New("is still checking its files")
	}
	return nil
}

// isRecordOf reports whether the group has the voters and the epoch of leader.
func (g *Group) isRecordOf(leader *replicaReport) bool {
	return haveSameElements(leader.Voters, g.Replicas) && g.Epoch == consensus.EpochOf(leader.Term)
}

// isRemovalSuperseded reports whether the move would remove a working voter and keep a lost one, or needs a lost one to
// confirm the removal. The move then ends with a surplus voter, and the planner removes or replaces the lost one.
func (w *groupWorker) isRemovalSuperseded(group *Group) bool {
	return !w.isReplicaLost(group.Move.Remove) && slices.ContainsFunc(group.members(), w.isReplicaLost) ||
		isRemovalBlocked(group.members(), group.Move.Remove, w.isReplicaLost)
}

// isRemovalBlocked reports whether too many of the voters besides removed are lost to confirm its removal.
func isRemovalBlocked(voters []topology.ReplicaID, removed topology.ReplicaID, isLost func(topology.ReplicaID) bool) bool {
	working := slices.DeleteFunc(slices.Clone(voters), func(id topology.ReplicaID) bool { return id == removed || isLost(id) })
	return len(working) < consensus.CountRemovalConfirmations(len(voters)-1)
}

// addVoter adds or promotes the move's new replica, or cancels the move if that replica is lost or stalled.
func (w *groupWorker) addVoter(ctx context.Context, group *Group, isLearner bool) error {
	add := group.Move.Add
	isStalled := w.isMoveStalled(group)
	target := w.agent.Map().Node(add.Node()) // A later controller may have removed it.
	isLost := isStalled || target == nil || target.State != NodeActive || w.isReplicaLost(add) || w.measureDowntime(target.ID) > min(w.agent.config.HealDelay, time.Minute)
	if !isLost {
		// From this call on, the node's map lists the replica, and the node refuses to drop it.
		reply, err := w.agent.callReplica(ctx, add.Node(), group, operationInspect, 0)
		if err != nil {
			return err
		}
		isLost = reply.Replica != add
	}
	switch {
	case isLost:
		w.logger.Info("move canceled", "shard", FormatShard(w.shard), "replica", add, "is_stalled", isStalled)
		w.orphans = append(w.orphans, add)
		return w.updateGroup(group, func(next *Group) { next.Move = Move{} })
	case isLearner:
		return w.callLeader(ctx, group, operationPromote, add)
	}
	return w.callLeader(ctx, group, operationAddLearner, add)
}

// transferLeadership starts to hand the shard to a voter that stays.
func (w *groupWorker) transferLeadership(ctx context.Context, group *Group, leader *replicaReport) error {
	remaining := slices.DeleteFunc(orderVoters(group, leader.Voters), func(id topology.ReplicaID) bool {
		return id == leader.ID || w.measureDowntime(id.Node()) > 0
	})
	if len(remaining) == 0 {
		return fmt.Errorf("no voter of %v can take over from %v", leader.Voters, leader.ID)
	}
	// A new voter that has failed to take over may reach no other voter than this leader.
	if tried, _ := w.lastSuccessors.Load(w.shard); tried == remaining[0] {
		slices.Reverse(remaining)
	}
	var err error
	for _, id := range remaining {
		err = w.callLeader(ctx, group, operationTransfer, id)
		if err == nil {
			w.lastSuccessors.Store(w.shard, id)
			w.leader = id.Node()
			break
		}
	}
	return err
}

// orderVoters returns voters in the group's order, with the added replica at the index of the removed one.
func orderVoters(group *Group, voters []topology.ReplicaID) []topology.ReplicaID {
	var ordered []topology.ReplicaID
	for _, id := range slices.Concat(group.Replicas, voters) {
		if id == group.Move.Remove && slices.Contains(voters, group.Move.Add) && !slices.Contains(ordered, group.Move.Add) {
			ordered = append(ordered, group.Move.Add)
		}
		if slices.Contains(voters, id) && !slices.Contains(ordered, id) {
			ordered = append(ordered, id)
		}
	}
	return ordered
}

// updateGroup applies change to the map's group, unless that is no longer the expected one.
func (w *groupWorker) updateGroup(expected *Group, change func(next *Group)) error {
	return w.update(func(next *Map) error {
		group := next.Group(w.shard)
		if group.Version != expected.Version {
			return fmt.Errorf("group has version %d, expected %d", group.Version, expected.Version)
		}
		change(group)
		group.Version = next.Version
		return nil
	})
}

func (w *groupWorker) callLeader(ctx context.Context, group *Group, operation replicaOperation, id topology.ReplicaID) error {
	reply, err := w.agent.callReplica(ctx, w.leader, group, operation, id)
	if reply.IsLearnerBehind {
		return consensus.ErrLearnerBehind
	}
	return err
}
