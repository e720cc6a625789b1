package rules

import (
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ActionKind says what the caller of State.StepTask does next.
type ActionKind int

const (
	// Finish ends the task. Err is nil if the group is settled. Otherwise a later Step starts another task.
	Finish ActionKind = iota
	// Wait pauses the task for Delay.
	Wait
	// Describe asks the group's leader, which was on Node last, for its committed membership. The Result holds its report.
	Describe
	// Call requests Operation for Replica on Node. The Result holds the reply.
	Call
	// UpdateGroup commits the change of Action.ChangeMap.
	UpdateGroup
)

// Action is the one piece of I/O that a step of a task requests.
type Action struct {
	Kind ActionKind
	// Group is the entry of the map on which the action rests. The action must fail if the group has another version by then.
	Group     *clustermap.Group
	Node      topology.NodeID
	Operation replicaops.Operation
	Replica   topology.ReplicaID
	Delay     time.Duration
	Err       error
	// LogMessage, unless empty, is logged with LogAttributes, which alternate between keys and values.
	LogMessage    string
	LogAttributes []any

	// changed holds the replicas, the move and the epoch that UpdateGroup writes.
	changed clustermap.Group
}

// Result is the outcome of an Action. The zero value means success without a reply.
type Result struct {
	Reply replicaops.Reply
	Err   error
}

// ChangeMap applies an UpdateGroup to next, unless the group is no longer the expected one.
func (a Action) ChangeMap(next *clustermap.Map) error {
	group := next.Group(a.Group.Shard)
	if group.Version != a.Group.Version {
		return fmt.Errorf("group has version %d, expected %d", group.Version, a.Group.Version)
	}
	group.Replicas, group.Move, group.Epoch = a.changed.Replicas, a.changed.Move, a.changed.Epoch
	group.Version = next.Version
	return nil
}
