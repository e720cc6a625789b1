package simulation_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller/rules"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	controlTickInterval = 100 * time.Millisecond
	controlHealDelay    = 10 * time.Second
	// A leader commits entriesPerTick, and a member that it reaches receives up to catchUpEntriesPerTick.
	entriesPerTick        = 10
	catchUpEntriesPerTick = 1000
)

var errNoReply = errors.New("the call has timed out")

// modelNode is a node as the controller sees it.
type modelNode struct {
	isDown, hasFailedDisk bool
	// isCutOff means that the node answers the controller, and that its learners receive nothing from their leaders.
	isCutOff bool
	// clusterMap is the node's cached map, against which it checks a request.
	clusterMap *clustermap.Map
	replicas   map[topology.ShardID]topology.ReplicaID
}

// modelGroup stands for a consensus group. Its membership changes are atomic, and need a leader.
type modelGroup struct {
	voters, learners []topology.ReplicaID
	leader           topology.ReplicaID
	commitIndex      topology.LogIndex
	matchIndexes     map[topology.ReplicaID]topology.LogIndex
	// awaitsFounders means that the group was added, and that its voters have not all run at once since.
	awaitsFounders bool
	// outgoing and incoming are zero unless the membership is joint.
	outgoing, incoming topology.ReplicaID
	// polling is a replica that has lost its disk. It does not work until it is a voter of a group in which no voter is down.
	polling topology.ReplicaID
}

// modelController is one term of the controller. A deposed one commits nothing, but goes on with its tasks.
type modelController struct {
	state        *rules.State
	clusterMap   *clustermap.Map
	isStopped    bool
	stalledMoves map[topology.ShardID]string
}

// controlSimulation drives the real rules.State and the real planner against modeled nodes and groups, from one seed.
type controlSimulation struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	tick   int
	events map[int][]func()
	// isLossy makes calls and commits slow, and loses some of their requests and replies.
	isLossy bool

	clusterMap *clustermap.Map
	nodes      map[topology.NodeID]*modelNode
	groups     map[topology.ShardID]*modelGroup
	controller *modelController
	generation uint32
	// loggedShardCount is what every node reports.
	loggedShardCount int
	// history lists every action that took effect.
	history []string
}

func newControlSimulation(t *testing.T, seed uint64) *controlSimulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &controlSimulation{
		t: t, seed: seed, random: random, events: map[int][]func(){},
		clusterMap: placementtest.NewMap(3+random.IntN(9), 1+random.IntN(3), 1, 6),
		nodes:      map[topology.NodeID]*modelNode{}, groups: map[topology.ShardID]*modelGroup{},
	}
	for _, id := range s.clusterMap.ListNodeIDs() {
		s.startEmptyNode(id)
	}
	for _, group := range s.clusterMap.Groups {
		s.groups[group.Shard] = &modelGroup{
			voters: slices.Clone(group.Replicas), commitIndex: 5000, matchIndexes: map[topology.ReplicaID]topology.LogIndex{},
		}
		for _, id := range group.Replicas {
			s.nodes[id.Node()].replicas[group.Shard] = id
		}
	}
	s.replaceController()
	return s
}

func (s *controlSimulation) startEmptyNode(id topology.NodeID) {
	s.nodes[id] = &modelNode{clusterMap: s.clusterMap, replicas: map[topology.ShardID]topology.ReplicaID{}}
}

func (s *controlSimulation) now() time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(s.tick) * controlTickInterval)
}

func (s *controlSimulation) failf(format string, arguments ...any) {
	s.t.Fatalf("seed %d at tick %d: %s\nthe last actions:\n%s", s.seed, s.tick, fmt.Sprintf(format, arguments...),
		strings.Join(s.history[max(0, len(s.history)-20):], "\n"))
}

func (s *controlSimulation) schedule(delay time.Duration, event func()) {
	tick := s.tick + max(1, int(delay/controlTickInterval))
	s.events[tick] = append(s.events[tick], event)
}

// scheduleMessage runs event after the latency of one message.
func (s *controlSimulation) scheduleMessage(event func()) {
	latency := controlTickInterval
	if s.isLossy && s.random.IntN(20) == 0 {
		latency = time.Duration(s.random.IntN(100)) * controlTickInterval
	}
	s.schedule(latency, event)
}

func (s *controlSimulation) isMessageLost() bool { return s.isLossy && s.random.IntN(30) == 0 }

// runFor advances the clock, and checks the invariants after each tick.
func (s *controlSimulation) runFor(duration time.Duration) {
	for range int(duration / controlTickInterval) {
		s.tick++
		for _, event := range s.events[s.tick] {
			event()
		}
		delete(s.events, s.tick)
		for _, group := range s.clusterMap.Groups {
			if s.foundGroup(group) {
				s.replicate(group.Shard)
				s.checkGroup(group.Shard)
			}
		}
	}
}

// listWorking returns those of replicas that exist and can sync.
func (s *controlSimulation) listWorking(shard topology.ShardID, replicas []topology.ReplicaID) []topology.ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(id topology.ReplicaID) bool {
		node := s.nodes[id.Node()]
		return node.isDown || node.hasFailedDisk || node.replicas[shard] != id || id == s.groups[shard].polling
	})
}

// replicate elects a leader if a majority works, and lets it commit and send entries.
func (s *controlSimulation) replicate(shard topology.ShardID) {
	group := s.groups[shard]
	if slices.Contains(group.voters, group.polling) && !slices.ContainsFunc(group.voters, func(id topology.ReplicaID) bool { return s.nodes[id.Node()].isDown }) {
		group.polling = 0
	}
	voters := s.listWorking(shard, group.voters)
	if !consensus.HasQuorum(group.voters, group.outgoing, group.incoming, func(id topology.ReplicaID) bool { return slices.Contains(voters, id) }) {
		group.leader = 0
		return
	}
	if !slices.Contains(voters, group.leader) {
		group.leader = voters[s.random.IntN(len(voters))]
	}
	group.commitIndex += entriesPerTick
	for _, id := range voters {
		group.matchIndexes[id] = group.commitIndex
	}
	for _, id := range s.listWorking(shard, group.learners) {
		if !s.nodes[id.Node()].isCutOff {
			group.matchIndexes[id] = min(group.commitIndex, group.matchIndexes[id]+catchUpEntriesPerTick)
		}
	}
}

func (s *controlSimulation) describeReplica(shard topology.ShardID, id topology.ReplicaID) observation.ReplicaReport {
	group := s.groups[shard]
	report := observation.ReplicaReport{Shard: shard, ID: id, Term: 1, IsLeader: id == group.leader, LastIndex: group.matchIndexes[id]}
	report.Conditions = (observation.Recovering | observation.Polling).If(id == group.polling)
	if report.IsLeader {
		report.CommitIndex, report.Voters, report.Learners = group.commitIndex, slices.Clone(group.voters), slices.Clone(group.learners)
		report.Outgoing, report.Incoming = group.outgoing, group.incoming
		for _, member := range slices.Concat(group.voters, group.learners) {
			report.Progress = append(report.Progress, observation.MemberProgress{ID: member, MatchIndex: group.matchIndexes[member]})
		}
	}
	return report
}

func (s *controlSimulation) observeNodes(clusterMap *clustermap.Map) *observation.Snapshot {
	reports := map[topology.NodeID]*observation.NodeReport{}
	for _, id := range clusterMap.ListNodeIDs() {
		node := s.nodes[id]
		if node.isDown || s.isMessageLost() {
			continue
		}
		reports[id] = &observation.NodeReport{FreeBytes: 1 << 40, CoreCount: 4, LoggedShardCount: s.loggedShardCount}
		if node.hasFailedDisk {
			reports[id].DiskFailure = "input/output error"
		}
		for _, shard := range slices.Sorted(maps.Keys(node.replicas)) {
			reports[id].Replicas = append(reports[id].Replicas, s.describeReplica(shard, node.replicas[shard]))
		}
	}
	return observation.NewSnapshot(clusterMap, reports)
}

// commitMap commits the result of change for c, which fails if c is deposed or the metadata group has no leader.
func (s *controlSimulation) commitMap(c *modelController, change func(next *clustermap.Map) error) error {
	if c != s.controller || s.groups[topology.MetadataShard].leader == 0 {
		return errNoReply
	}
	next := s.clusterMap.Clone()
	next.Version++
	if err := change(next); err != nil {
		return err
	}
	if err := next.Validate(); err != nil {
		return err // As in the controller's writer, this refuses a move to a node that was removed after the plan.
	}
	s.clusterMap, c.clusterMap = next, next
	return nil
}

// replaceController starts a controller that remembers nothing. The previous one takes a while to notice.
func (s *controlSimulation) replaceController() {
	if previous := s.controller; previous != nil {
		s.schedule(time.Duration(s.random.IntN(5))*time.Second, func() { previous.isStopped = true })
	}
	s.controller = &modelController{state: rules.NewState(controlHealDelay), clusterMap: s.clusterMap}
	s.reconcile(s.controller)
}

// reconcile runs one round of c and schedules the next. Tasks go on between the stages of a round.
func (s *controlSimulation) reconcile(c *modelController) {
	if c.isStopped {
		return
	}
	c.state.BeginObservation()
	clusterMap := c.clusterMap
	s.scheduleMessage(func() {
		observed := s.observeNodes(clusterMap)
		s.scheduleMessage(func() {
			s.schedule(time.Second, func() { s.reconcile(c) })
			decision := c.state.Step(observed, s.now())
			errUnchanged := errors.New("unchanged")
			err := s.commitMap(c, func(next *clustermap.Map) error {
				if !c.state.ChangeMap(decision, next) {
					return errUnchanged
				}
				return nil
			})
			if err == nil || errors.Is(err, errUnchanged) {
				var tasks []*rules.Task
				tasks, c.stalledMoves = c.state.StartTasks(decision)
				for _, task := range tasks {
					s.stepTask(c, task, rules.Result{})
				}
			}
		})
	})
}

func (s *controlSimulation) stepTask(c *modelController, task *rules.Task, result rules.Result) {
	if c.isStopped {
		return
	}
	switch action := c.state.StepTask(task, result, c.clusterMap, s.now()); action.Kind {
	case rules.Finish:
	case rules.Wait:
		s.schedule(action.Delay, func() { s.stepTask(c, task, rules.Result{}) })
	default:
		// A caller that times out goes on, and its request may still arrive.
		hasTimedOut := s.isMessageLost()
		if hasTimedOut {
			s.schedule(time.Second, func() { s.stepTask(c, task, rules.Result{Err: errNoReply}) })
		}
		s.scheduleMessage(func() {
			if s.isMessageLost() && hasTimedOut {
				return
			}
			result := s.performAction(c, action)
			if !hasTimedOut {
				s.scheduleMessage(func() { s.stepTask(c, task, result) })
			}
		})
	}
}

func (s *controlSimulation) performAction(c *modelController, action rules.Action) (result rules.Result) {
	shard := action.Group.Shard
	switch action.Kind {
	case rules.UpdateGroup:
		result.Err = s.commitMap(c, action.ChangeMap)
		if result.Err == nil {
			s.history = append(s.history, fmt.Sprintf("tick %d: map %+v", s.tick, *s.clusterMap.Group(shard)))
		}
		return result
	case rules.Describe: // The caller follows a change of leader.
		action.Node, action.Operation = s.groups[shard].leader.Node(), replicaops.Describe
	}
	node := s.nodes[action.Node]
	if node == nil || node.isDown {
		return rules.Result{Err: errNoReply}
	}
	if known := node.clusterMap.Group(shard); known == nil || known.Version < action.Group.Version {
		node.clusterMap = c.clusterMap
	}
	if node.clusterMap.Group(shard).Version != action.Group.Version {
		return rules.Result{Err: errors.New("the group has another version")}
	}
	result.Reply, result.Err = s.serveReplicaRequest(node, action)
	if result.Err == nil && !result.Reply.IsLearnerBehind && action.Operation != replicaops.Describe && action.Operation != replicaops.Inspect {
		s.history = append(s.history, fmt.Sprintf("tick %d: %s %v of shard %d on node %d", s.tick, action.Operation, action.Replica, shard, action.Node))
	}
	return result
}

// leaveJointMembership follows the function of that name in package consensus.
func (s *controlSimulation) leaveJointMembership(shard topology.ShardID) error {
	group := s.groups[shard]
	if len(s.listWorking(shard, group.voters)) <= len(group.voters)/2 {
		return errors.New("no majority of the voters responds")
	}
	group.outgoing, group.incoming = 0, 0
	return consensus.ErrChangePending
}

// serveReplicaRequest follows the server of package replicaops. It makes none of the checks that are the controller's duty.
func (s *controlSimulation) serveReplicaRequest(node *modelNode, action rules.Action) (reply replicaops.Reply, err error) {
	shard, id := action.Group.Shard, action.Replica
	group, local := s.groups[shard], node.replicas[shard]
	isSubject := func(other topology.ReplicaID) bool { return other == id }
	switch operation := action.Operation; {
	case operation == replicaops.Inspect:
		reply.Replica = local
	case node.hasFailedDisk:
		err = errors.New("input/output error")
	case operation == replicaops.Create && local != 0:
		err = errors.New("the replica exists")
	case operation == replicaops.Create:
		s.generation++
		reply.Replica = topology.NewReplicaID(action.Node, s.generation)
		node.replicas[shard] = reply.Replica
	case operation == replicaops.Drop && slices.Contains(node.clusterMap.Group(shard).Members(), id):
		err = errors.New("the replica is a member")
	case operation == replicaops.Drop:
		if local == id {
			delete(node.replicas, shard)
		}
	case local == 0 || local != group.leader:
		err = consensus.ErrNotLeader
	case operation == replicaops.Describe:
		reply.Report = new(s.describeReplica(shard, local))
	case operation == replicaops.Transfer && slices.Contains(s.listWorking(shard, group.voters), id):
		group.leader = id
	case operation == replicaops.AddLearner && !slices.Contains(slices.Concat(group.voters, group.learners), id):
		group.learners = append(group.learners, id)
	case operation == replicaops.Promote && slices.Contains(group.learners, id):
		reply.IsLearnerBehind = group.matchIndexes[id] < group.commitIndex
		if !reply.IsLearnerBehind && group.incoming != 0 {
			err = s.leaveJointMembership(shard)
		} else if !reply.IsLearnerBehind {
			if replaced := node.clusterMap.Group(shard).Move.Remove; slices.Contains(group.voters, replaced) && len(group.voters)%2 == 1 {
				group.outgoing, group.incoming = replaced, id
			}
			group.learners, group.voters = slices.DeleteFunc(group.learners, isSubject), append(group.voters, id)
		}
	case operation == replicaops.Remove && slices.Contains(group.learners, id):
		group.learners = slices.DeleteFunc(group.learners, isSubject)
	case operation == replicaops.Remove && id != group.leader && slices.Contains(group.voters, id):
		remaining := slices.DeleteFunc(slices.Clone(group.voters), isSubject)
		reply.IsLearnerBehind = id != group.incoming && len(s.listWorking(shard, remaining)) < consensus.CountRemovalConfirmations(len(remaining))
		if !reply.IsLearnerBehind && group.incoming != 0 && id != group.outgoing && id != group.incoming {
			err = s.leaveJointMembership(shard)
		} else if !reply.IsLearnerBehind {
			group.voters, group.outgoing, group.incoming = remaining, 0, 0
		}
	default:
		err = fmt.Errorf("%s does not apply to replica %v", operation, id)
	}
	return reply, err
}
