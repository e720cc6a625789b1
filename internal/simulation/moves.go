package simulation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const moveInterval = 100 * time.Millisecond

// move adds a voter on another node and then removes one, through the steps that the controller takes.
type move struct {
	model  *shardModel
	target *node
	// removed is zero while the group has fewer than three voters, and equals added once the move is canceled.
	removed topology.ReplicaID
	added   topology.ReplicaID
	// isSynced reports whether the target has persisted added.
	isSynced  replica.Condition
	creator   *process
	isCreated bool
	// isPlain imitates a cluster before topology.Format7. isPromoted is set once the promotion has committed.
	isPlain, isPromoted bool
	// resumeTime delays the next step.
	resumeTime time.Duration
}

// withProcess runs action on the node if it is running and not paused.
func (n *node) withProcess(action func(*replica.Host)) {
	if n != nil && n.process != nil && n.s.now >= n.pausedUntil {
		p := n.process
		p.apply(func() { action(p.host) })
	}
}

func (s *simulation) stepMove() {
	s.schedule(moveInterval, s.stepMove)
	if s.forced != nil && !s.forced.isDone {
		s.stepForcedRecovery()
		return
	}
	if s.move == nil {
		s.startMove()
		return
	}
	m := s.move
	shard := m.model.shard
	committed := m.model.membership
	leader := s.findLeader(shard)
	change := func(change replica.Change) {
		leader.withProcess(func(host *replica.Host) {
			previous, _ := leader.findStatus(shard)
			_, _ = host.ChangeMembership(shard, change)
			s.splitJointMembership(leader, previous.Membership)
		})
	}
	switch {
	case s.now < m.resumeTime && !s.isHealed:
	case !m.isCreated:
		s.createLearner(m)
	case m.removed != m.added && committed.Contains(m.added) && !committed.IsVoter(m.added) && !s.isHealed && s.chance(0.1):
		s.record("move canceled", shard, m.added)
		m.removed = m.added
	case m.removed != m.added && !committed.Contains(m.added):
		change(replica.Change{Kind: replica.AddLearner, Replica: m.added})
	case m.removed != m.added && !committed.IsVoter(m.added):
		promotion := replica.Change{Kind: replica.Promote, Replica: m.added, Replaced: m.removed}
		if m.isPlain {
			promotion.Replaced = 0
		}
		change(promotion)
	case !m.isPromoted && committed.Incoming == m.added && s.settings.hasMoves:
		s.varyJointMove(m)
	case committed.Contains(m.removed) && leader != nil && leader.id == m.removed.Node():
		leader.withProcess(func(host *replica.Host) { _ = host.TransferLeadership(shard, pick(s, committed.Voters...).Node()) })
	case committed.Contains(m.removed):
		s.updatePlacement(shard, func(nodes []topology.NodeID) []topology.NodeID { // The removed node must not be preferred.
			if nodes[0] == m.removed.Node() {
				slices.Reverse(nodes)
			}
			return nodes
		}, 0)
		change(replica.Change{Kind: replica.Remove, Replica: m.removed})
	case leader == nil || !leader.hasSettledMembership(shard, committed):
	case m.removed == 0:
		s.record("replica added", shard, m.added)
		s.move = nil
	default:
		s.updatePlacement(shard, nil, m.removed.Node())
		if s.chance(0.7) { // Otherwise the removed replica stays, as on a node that the controller cannot reach.
			s.nodes[m.removed.Node()-1].withProcess(func(host *replica.Host) { _ = host.DropReplica(shard, m.removed) })
		}
		s.record("replica moved", shard, m.removed, m.added)
		s.move = nil
	}
}

// varyJointMove may keep the joint membership for longer, and remove another voter than the planned one, as the controller does with a lost one.
func (s *simulation) varyJointMove(m *move) {
	s.record("joint membership", m.model.shard)
	m.isPromoted = true
	if s.chance(0.3) {
		m.resumeTime = s.now + s.delay(3*time.Second)
	}
	if m.removed != m.added && s.chance(0.5) {
		m.removed = pick(s, m.model.membership.Voters...)
	}
	if m.removed == m.added {
		s.record("joint membership reverted", m.model.shard)
	}
}

// splitJointMembership may cut the leader and one other node off from the rest, if the leader has just entered or left a joint membership.
func (s *simulation) splitJointMembership(leader *node, previous consensus.Membership) {
	status, _ := leader.findStatus(s.move.model.shard)
	latest := status.Membership
	if latest.Incoming == previous.Incoming || !s.settings.hasMoves || s.isHealed {
		return
	}
	if latest.Incoming == 0 && len(latest.Voters) == len(previous.Voters) {
		s.record("joint membership made plain", s.move.model.shard)
	}
	if !s.chance(0.3) {
		return
	}
	side := []topology.NodeID{leader.id, pick(s, latest.Voters...).Node()}
	var links [][2]topology.NodeID
	for _, other := range s.nodes {
		for _, id := range side {
			if !slices.Contains(side, other.id) {
				links = append(links, [2]topology.NodeID{id, other.id}, [2]topology.NodeID{other.id, id})
			}
		}
	}
	s.record("joint membership split", side)
	s.cutLinks(s.delay(3*time.Second), links)
}

func (n *node) hasSettledMembership(shard topology.ShardID, expected consensus.Membership) bool {
	status, _ := n.findStatus(shard)
	return status.IsMembershipSettled && status.Membership.Position == expected.Position
}

func (s *simulation) startMove() {
	model := pick(s, s.shards...)
	target := pick(s, s.nodes...)
	switch {
	case model.membership.FindOnNode(target.id) != 0:
	case len(model.membership.Voters) < 3:
		s.move = &move{model: model, target: target}
	case s.settings.hasMoves && !s.isHealed && s.chance(0.1):
		s.move = &move{model: model, target: target, removed: pick(s, model.membership.Voters...), isPlain: s.chance(0.2)}
		s.log("move of shard %d from %v to node %d", model.shard, s.move.removed, target.id)
	}
}

func (s *simulation) createLearner(m *move) {
	shard := m.model.shard
	m.target.withProcess(func(host *replica.Host) {
		if m.creator == m.target.process {
			var err error
			m.isCreated, err = m.isSynced()
			if err != nil {
				m.creator = nil
			} else if m.isCreated {
				m.target.isAbandoned = false
				s.updatePlacement(shard, func(nodes []topology.NodeID) []topology.NodeID { return append(nodes, m.target.id) }, 0)
			}
			return
		}
		id, isSynced, err := host.CreateReplica(shard)
		if errors.Is(err, replica.ErrReplicaExists) {
			_ = host.DropReplica(shard, id)
		} else if err == nil {
			m.added = id
			m.isSynced = isSynced
			m.creator = m.target.process
		}
	})
}

// ReadPlacement implements replica.Environment. The metadata group is sometimes slow or down.
func (p *process) ReadPlacement(_ context.Context, _ bool, done func(replica.PlacementLookup)) {
	s := p.node.s
	delay := func() time.Duration {
		if !s.isHealed && s.chance(0.1) {
			return s.delay(3 * time.Second)
		}
		return s.delay(s.network.maxDelay)
	}
	p.deliver(delay(), func() {
		if !s.isHealed && s.chance(0.1) {
			done(nil)
			return
		}
		s.record("placement read", p.node.id)
		if s.observer != nil {
			done(s.observer.lookUpPlacement)
			return
		}
		placements := make([]consensus.Placement, len(s.shards))
		for i, model := range s.shards {
			placements[i] = model.buildPlacement()
		}
		p.deliver(delay(), func() { done(func(shard topology.ShardID) consensus.Placement { return placements[shard] }) })
	})
}

// buildPlacement returns the shard's entry in the newest cluster map.
func (model *shardModel) buildPlacement() consensus.Placement {
	replicas := slices.Clone(model.membership.Voters)
	if m := model.s.move; m != nil && m.model == model && m.isCreated {
		replicas = slices.DeleteFunc(append(replicas, m.added), func(id topology.ReplicaID) bool { return id == m.removed })
	}
	return consensus.Placement{Replicas: replicas, Epoch: consensus.EpochOf(model.membership.Position.Term)}
}

// updatePlacement edits a shard's node list, and takes removed out of it. Nodes learn of it later.
func (s *simulation) updatePlacement(shard topology.ShardID, edit func([]topology.NodeID) []topology.NodeID, removed topology.NodeID) {
	without := func(nodes []topology.NodeID) []topology.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return id == removed })
	}
	s.view.placement = maps.Clone(s.view.placement)
	s.view.founding = maps.Clone(s.view.founding)
	s.view.placement[shard] = without(s.view.placement[shard])
	s.view.founding[shard] = without(s.view.founding[shard])
	if edit != nil {
		s.view.placement[shard] = edit(s.view.placement[shard])
	}
}

// restoreVotersAfterMoves copies the disks of a shard's voters, and restores them once one or two have been removed.
func (s *simulation) restoreVotersAfterMoves() {
	model := pick(s, s.shards...)
	removalCount := pick(s, 1, 2, 2)
	if !s.settings.hasMoves {
		return
	}
	var voters []*node
	copies := map[*node]diskCopy{}
	for _, id := range model.membership.Voters {
		n := s.nodes[id.Node()-1]
		voters = append(voters, n)
		copies[n] = n.copyDisk(nil)
	}
	var check func()
	check = func() {
		switch removed := slices.DeleteFunc(slices.Clone(voters), (*node).isPlaced); {
		case s.isHealed || s.forced != nil:
		case len(removed) < removalCount:
			s.schedule(moveInterval, check)
		default:
			s.restoreFormerVoters(model, copies, removed, s.chooseImpaired(voters[max(slices.IndexFunc(voters, (*node).isPlaced), 0)]))
		}
	}
	check()
}

// restoreFormerVoters returns the removed nodes and impaired to their copies, and isolates the voters that have joined since.
func (s *simulation) restoreFormerVoters(model *shardModel, copies map[*node]diskCopy, removed []*node, impaired *node) {
	s.record("former voters restored", model.shard)
	isRebooted := s.chance(0.8) // Otherwise the witnesses show that the disks are old.
	for _, n := range s.nodes {
		switch {
		case copies[n].disk == nil && model.membership.FindOnNode(n.id) != 0:
			s.partition(n, "both ways", s.delay(6*time.Second))
		case copies[n].disk != nil && (n == impaired || slices.Contains(removed, n)):
			n.stop(isRebooted)
			n.restoreDisk(copies[n], false)
			s.schedule(s.delay(100*time.Millisecond), n.start)
		}
	}
}

// isPlaced reports whether the node has a replica that a group or a move counts on.
func (n *node) isPlaced() bool {
	return n.s.move != nil && n.s.move.target == n || slices.ContainsFunc(n.s.shards, func(model *shardModel) bool {
		return model.membership.FindOnNode(n.id) != 0 || slices.Contains(n.s.view.placement[model.shard], n.id)
	})
}
