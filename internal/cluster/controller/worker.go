package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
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
	planned *placement.Move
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
		group := w.runner.cache.Map().Group(w.shard)
		leader, err := w.describeGroup(ctx, group)
		if err != nil {
			return err
		}
		isSettled, err := w.applyNextChange(ctx, group, leader)
		if errors.Is(err, consensus.ErrLearnerBehind) {
			rpc.Sleep(ctx, delay)
			delay = min(delay*5/4, time.Second) // The learner is promoted at most a quarter late.
		} else if err != nil || isSettled {
			return err
		}
	}
	return ctx.Err()
}

// describeGroup returns the leader's report. It follows a change of leader, because
// the next observation of a large cluster is many seconds away.
func (w *groupWorker) describeGroup(ctx context.Context, group *clustermap.Group) (*observation.ReplicaReport, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	for {
		reply, err := w.runner.replicas.Call(ctx, w.leader, group, replicaops.Describe, 0)
		if err == nil {
			if epoch := consensus.EpochOf(reply.Report.Term); epoch < group.Epoch {
				return nil, fmt.Errorf("leader %v is in epoch %d, which a forced recovery replaced with %d", reply.Report.ID, epoch, group.Epoch)
			}
			return reply.Report, nil
		}
		isRunning := rpc.Sleep(ctx, 25*time.Millisecond)
		if !isRunning {
			return nil, err
		}
		w.leader = w.runner.local.Engine().FindLeaders(ctx, []topology.ShardID{w.shard}, true)[0]
		if w.leader == 0 {
			return nil, err
		}
	}
}

// beginMove creates the new replica, and then records the move. A failure in between leaves an orphan.
func (w *groupWorker) beginMove(ctx context.Context) error {
	group := w.runner.cache.Map().Group(w.shard)
	if group.Version != w.planned.GroupVersion {
		return fmt.Errorf("group has version %d, and the move was planned for %d", group.Version, w.planned.GroupVersion)
	}
	move := clustermap.Move{Remove: w.planned.Remove}
	if w.planned.Target != 0 {
		reply, err := w.runner.replicas.Call(ctx, w.planned.Target, group, replicaops.Create, 0)
		if err != nil {
			w.avoidTarget(w.planned.Target)
			return err
		}
		move.Add = reply.Replica
	}
	return w.updateGroup(group, func(next *clustermap.Group) { next.Move = move })
}

// applyNextChange makes one change toward a settled group, given the leader's report.
func (w *groupWorker) applyNextChange(ctx context.Context, group *clustermap.Group, leader *observation.ReplicaReport) (isSettled bool, err error) {
	add := group.Move.Add
	remove := group.Move.Remove
	for _, learner := range leader.Learners {
		if learner != add {
			return false, w.callLeader(ctx, group, replicaops.Remove, learner)
		}
	}
	// A forced recovery cancels the move, whose target may be among the lost nodes.
	isForced := consensus.EpochOf(leader.Term) > group.Epoch
	switch {
	case !isForced && add != 0 && !slices.Contains(leader.Voters, add):
		return false, w.addVoter(ctx, group, slices.Contains(leader.Learners, add))
	case remove != 0 && clustermap.HaveSameElements(leader.Voters, group.Members()) && !w.isRemovalSuperseded(group):
		// Other voters than the planned ones, as after a forced recovery, cancel the removal.
		if leader.ID == remove {
			return false, w.transferLeadership(ctx, group, leader)
		}
		return false, w.callLeader(ctx, group, replicaops.Remove, remove)
	case group.Move != (clustermap.Move{}) || !observation.IsRecordOf(group, leader):
		w.orphans = append(w.orphans, remove)
		w.logger.Info("group changed", "shard", clustermap.FormatShard(w.shard), "from", group.Replicas, "to", leader.Voters)
		return false, w.updateGroup(group, func(next *clustermap.Group) {
			next.Replicas = clustermap.OrderVoters(group, leader.Voters)
			next.Move = clustermap.Move{}
			next.Epoch = consensus.EpochOf(leader.Term)
		})
	}
	return true, w.dropOrphans(ctx, group, leader)
}

func (w *groupWorker) dropOrphans(ctx context.Context, group *clustermap.Group, leader *observation.ReplicaReport) (err error) {
	orphans := slices.DeleteFunc(slices.Clone(w.orphans), func(orphan topology.ReplicaID) bool {
		return orphan == 0 || slices.Contains(leader.Voters, orphan) || w.measureDowntime(orphan.Node()) > 0
	})
	observed := w.latestObservation.Load()
	mayHaveData := func(id topology.ReplicaID) bool { return observed == nil || observed.MayHaveData(group.Shard, id) }
	if len(leader.Voters) == 1 && slices.ContainsFunc(orphans, mayHaveData) {
		if err := w.checkSoleVoter(ctx, group, leader); err != nil {
			return fmt.Errorf("replicas %v are kept, because the only voter %v %w", orphans, leader.ID, err)
		}
	}
	for _, orphan := range orphans {
		_, dropErr := w.runner.replicas.Call(ctx, orphan.Node(), group, replicaops.Drop, orphan)
		err = errors.Join(err, dropErr)
	}
	return err
}

// checkSoleVoter returns nil if the leader's process has lately read all of its files, and they are intact. It knows of no damage after a restart.
func (w *groupWorker) checkSoleVoter(ctx context.Context, group *clustermap.Group, leader *observation.ReplicaReport) error {
	if leader.Has(observation.Damaged) {
		return errors.New("is damaged")
	}
	reply, err := w.runner.replicas.Call(ctx, leader.ID.Node(), group, replicaops.Repair, leader.ID)
	if err != nil {
		return fmt.Errorf("is not known to be intact: %w", err)
	}
	if reply.IsVerifying {
		return errors.New("is still checking its files")
	}
	return nil
}

// isRemovalSuperseded reports whether the move would remove a working voter and keep a lost one, or needs a lost one to
// confirm the removal. The move then ends with a surplus voter, and the planner removes or replaces the lost one.
func (w *groupWorker) isRemovalSuperseded(group *clustermap.Group) bool {
	return !w.isReplicaLost(group.Move.Remove) && slices.ContainsFunc(group.Members(), w.isReplicaLost) ||
		placement.IsRemovalBlocked(group.Members(), group.Move.Remove, w.isReplicaLost)
}

// addVoter adds or promotes the move's new replica, or cancels the move if that replica is lost or stalled.
func (w *groupWorker) addVoter(ctx context.Context, group *clustermap.Group, isLearner bool) error {
	add := group.Move.Add
	isStalled := w.isMoveStalled(group)
	target := w.runner.cache.Map().Node(add.Node()) // A later controller may have removed it.
	isLost := isStalled || target == nil || target.State != clustermap.NodeActive || w.isReplicaLost(add) || w.measureDowntime(target.ID) > min(w.runner.healDelay, time.Minute)
	if !isLost {
		// From this call on, the node's map lists the replica, and the node refuses to drop it.
		reply, err := w.runner.replicas.Call(ctx, add.Node(), group, replicaops.Inspect, 0)
		if err != nil {
			return err
		}
		isLost = reply.Replica != add
	}
	switch {
	case isLost:
		w.logger.Info("move canceled", "shard", clustermap.FormatShard(w.shard), "replica", add, "is_stalled", isStalled)
		w.orphans = append(w.orphans, add)
		return w.updateGroup(group, func(next *clustermap.Group) { next.Move = clustermap.Move{} })
	case isLearner:
		return w.callLeader(ctx, group, replicaops.Promote, add)
	}
	return w.callLeader(ctx, group, replicaops.AddLearner, add)
}

// transferLeadership starts to hand the shard to a voter that stays.
func (w *groupWorker) transferLeadership(ctx context.Context, group *clustermap.Group, leader *observation.ReplicaReport) error {
	remaining := slices.DeleteFunc(clustermap.OrderVoters(group, leader.Voters), func(id topology.ReplicaID) bool {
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
		err = w.callLeader(ctx, group, replicaops.Transfer, id)
		if err == nil {
			w.lastSuccessors.Store(w.shard, id)
			w.leader = id.Node()
			break
		}
	}
	return err
}

// updateGroup applies change to the map's group, unless that is no longer the expected one.
func (w *groupWorker) updateGroup(expected *clustermap.Group, change func(next *clustermap.Group)) error {
	return w.update(func(next *clustermap.Map) error {
		group := next.Group(w.shard)
		if group.Version != expected.Version {
			return fmt.Errorf("group has version %d, expected %d", group.Version, expected.Version)
		}
		change(group)
		group.Version = next.Version
		return nil
	})
}

func (w *groupWorker) callLeader(ctx context.Context, group *clustermap.Group, operation replicaops.Operation, id topology.ReplicaID) error {
	reply, err := w.runner.replicas.Call(ctx, w.leader, group, operation, id)
	if reply.IsLearnerBehind {
		return consensus.ErrLearnerBehind
	}
	return err
}
