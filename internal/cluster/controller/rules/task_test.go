package rules

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestGroupUpdateFailsAfterAnotherChangeOfTheGroup(t *testing.T) {
	current := placementtest.NewMap(4, 1, 1, 1)
	group := current.Group(0)
	task := &Task{planned: &placement.Move{Remove: group.Replicas[0], GroupVersion: group.Version}}
	action := NewState(time.Minute).StepTask(task, Result{}, current, time.Now())
	next := current.Clone()
	next.Group(0).Version++
	if err := action.ChangeMap(next); action.Kind != UpdateGroup || err == nil || next.Group(0).Move != (clustermap.Move{}) {
		t.Errorf("action %+v gave the group %+v and error %v, expected an update that fails", action, next.Group(0), err)
	}
}

func TestOrphanBesideASoleVoterIsDroppedOnlyAfterACheckOfItsFiles(t *testing.T) {
	for name, test := range map[string]struct {
		conditions   observation.Conditions
		verification Result
		expected     []replicaops.Operation
	}{
		"intact":       {0, Result{}, []replicaops.Operation{replicaops.Repair, replicaops.Drop}},
		"damaged":      {observation.Damaged, Result{}, nil},
		"checking":     {0, Result{Reply: replicaops.Reply{IsVerifying: true}}, []replicaops.Operation{replicaops.Repair}},
		"check failed": {0, Result{Err: errors.New("timeout")}, []replicaops.Operation{replicaops.Repair}},
	} {
		current := placementtest.NewMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		leader := observation.ReplicaReport{ID: 1, IsLeader: true, Voters: []topology.ReplicaID{1}, Conditions: test.conditions}
		state, now := NewState(time.Minute), time.Now()
		state.BeginObservation()
		tasks, _ := state.StartTasks(state.Step(observation.NewSnapshot(current, map[topology.NodeID]*observation.NodeReport{
			1: {Replicas: []observation.ReplicaReport{leader}},
			2: {Replicas: []observation.ReplicaReport{{ID: 2, LastIndex: 9}}},
		}), now))
		state.StepTask(tasks[0], Result{}, current, now)
		action := state.StepTask(tasks[0], Result{Reply: replicaops.Reply{Report: &leader}}, current, now)
		var actual []replicaops.Operation
		for action.Kind == Call {
			actual = append(actual, action.Operation)
			action = state.StepTask(tasks[0], test.verification, current, now)
		}
		isDropped := slices.Contains(test.expected, replicaops.Drop)
		if !slices.Equal(actual, test.expected) || action.Kind != Finish || (action.Err == nil) != isDropped {
			t.Errorf("%s: operations %v and then %+v, expected %v", name, actual, action, test.expected)
		}
	}
}

// The move to n4 was canceled, n4 has left the map, and a delayed promotion has made its replica a voter nevertheless.
func TestSurplusVoterOnARemovedNodeIsRemoved(t *testing.T) {
	stray := topology.NewReplicaID(4, 7)
	for _, test := range []struct {
		voters    []topology.ReplicaID
		isRemoved bool
	}{{[]topology.ReplicaID{1, 2, 3, stray}, true}, {[]topology.ReplicaID{1, 2, stray}, false}} {
		current := placementtest.NewMap(3, 1, 1, 1)
		state, task, now := NewState(time.Minute), &Task{}, time.Now()
		state.StepTask(task, Result{}, current, now)
		leader := &observation.ReplicaReport{ID: 1, IsLeader: true, Voters: test.voters}
		action := state.StepTask(task, Result{Reply: replicaops.Reply{Report: leader}}, current, now)
		if actual := action.Operation == replicaops.Remove && action.Replica == stray; actual != test.isRemoved {
			t.Errorf("voters %v: action = %+v, expected the removal of %v: %t", test.voters, action, stray, test.isRemoved)
		}
	}
}

func TestOrphanOnAFailedDiskIsNoStalledMove(t *testing.T) {
	for diskFailure, isStalled := range map[string]bool{"": true, "input/output error": false} {
		current := placementtest.NewMap(4, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1, 2, 3}
		leader := observation.ReplicaReport{ID: 1, IsLeader: true, Voters: []topology.ReplicaID{1, 2, 3}}
		observed := observation.NewSnapshot(current, map[topology.NodeID]*observation.NodeReport{
			1: {Replicas: []observation.ReplicaReport{leader}},
			2: {Replicas: []observation.ReplicaReport{{ID: 2}}},
			3: {Replicas: []observation.ReplicaReport{{ID: 3}}},
			4: {Replicas: []observation.ReplicaReport{{ID: 4, LastIndex: 9}}, DiskFailure: diskFailure},
		})
		state, now := NewState(time.Minute), time.Now()
		for range 600 {
			now = now.Add(time.Second)
			state.BeginObservation()
			tasks, _ := state.StartTasks(state.Step(observed, now))
			state.StepTask(tasks[0], Result{}, current, now)
			if action := state.StepTask(tasks[0], Result{Reply: replicaops.Reply{Report: &leader}}, current, now); action.Operation != replicaops.Drop {
				t.Fatalf("the action is %+v, expected a drop", action)
			}
			state.StepTask(tasks[0], Result{Err: errors.New("timeout")}, current, now)
		}
		if causes := state.moves.findStalledMoves(observed, nil, now); (len(causes) > 0) != isStalled {
			t.Errorf("with the disk failure %q the stalled moves are %v, expected one: %t", diskFailure, causes, isStalled)
		}
	}
}
