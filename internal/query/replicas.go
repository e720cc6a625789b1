package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// failureAvoidance is how long a node that did not answer gets only the reads that need it. Finding out again costs up to headerIdleTimeout.
	failureAvoidance = 30 * time.Second
	// refusalAvoidance is the same for a node whose replica was behind.
	refusalAvoidance = time.Second
	// defaultSlowLatency is a few times that of a panel's read on one shard, its two round trips included.
	defaultSlowLatency = 25 * time.Millisecond
)

// avoidedNodes holds the nodes that have failed or delayed a read.
type avoidedNodes struct {
	mutex sync.Mutex
	// slowLatency, unless zero, replaces defaultSlowLatency. Tests use it.
	slowLatency time.Duration
	nodes       map[topology.NodeID]nodeHistory
}

type nodeHistory struct{ avoidanceEnd, lastSlowTime time.Time }

func (a *avoidedNodes) updateHistory(node topology.NodeID, update func(*nodeHistory)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.nodes == nil {
		a.nodes = map[topology.NodeID]nodeHistory{}
	}
	history := a.nodes[node]
	update(&history)
	a.nodes[node] = history
}

func (a *avoidedNodes) avoidNode(node topology.NodeID, duration time.Duration) {
	a.updateHistory(node, func(history *nodeHistory) {
		if endTime := time.Now().Add(duration); endTime.After(history.avoidanceEnd) {
			history.avoidanceEnd = endTime
		}
	})
}

// recordLatency takes the time from a request to node until the header of its answer.
func (a *avoidedNodes) recordLatency(node topology.NodeID, latency time.Duration) {
	if latency > cmp.Or(a.slowLatency, defaultSlowLatency) {
		a.updateHistory(node, func(history *nodeHistory) { history.lastSlowTime = time.Now() })
	}
}

// chooseReplica returns the replica that was slow least recently, or 0 if all are avoided. A node thus stays with one replica
// until that is slow, and spends little time on one that often is. Ties go to the first replica from the index offset on.
func (a *avoidedNodes) chooseReplica(replicas []topology.NodeID, offset int) (chosen topology.NodeID) {
	now := time.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range replicas {
		node := replicas[(offset+index)%len(replicas)]
		history := a.nodes[node]
		if !now.Before(history.avoidanceEnd) && (chosen == 0 || history.lastSlowTime.Before(a.nodes[chosen].lastSlowTime)) {
			chosen = node
		}
	}
	return chosen
}

// spreadOverReplicas returns a replica of each shard for a linearizable read, or nil to ask the leaders. Any replica
// confirms a read with one exchange, so the panels of a popular farm need not all reach its leader.
func (s *Service) spreadOverReplicas(shards []topology.ShardID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(shards))
	isLocal := true
	for index, shard := range shards {
		replicas := s.config.Placement(shard)
		if slices.Contains(replicas, s.config.Node) {
			replicas = []topology.NodeID{s.config.Node}
		}
		nodes[index] = s.avoided.chooseReplica(replicas, int(s.config.Node))
		if nodes[index] == 0 {
			return nil
		}
		isLocal = isLocal && nodes[index] == s.config.Node
	}
	if isLocal { // The node has already failed to confirm the read.
		return nil
	}
	return nodes
}
