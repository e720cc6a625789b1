package query

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// failureAvoidance is how long a node that did not answer gets only the reads that need it. Finding out again costs up to headerIdleTimeout.
	failureAvoidance = 30 * time.Second
	// refusalAvoidance is the same for a node whose replica was behind.
	refusalAvoidance = time.Second
)

// avoidedNodes holds the nodes that recently failed a read.
type avoidedNodes struct {
	mutex    sync.Mutex
	endTimes map[topology.NodeID]time.Time
	damaged  damagedReplicas
}

func (a *avoidedNodes) avoidNode(node topology.NodeID, duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.endTimes == nil {
		a.endTimes = map[topology.NodeID]time.Time{}
	}
	if endTime := time.Now().Add(duration); endTime.After(a.endTimes[node]) {
		a.endTimes[node] = endTime
	}
}

func (a *avoidedNodes) isAvoided(node topology.NodeID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	endTime, isFound := a.endTimes[node]
	if isFound && time.Now().After(endTime) {
		delete(a.endTimes, node)
	}
	return isFound
}

// chooseLeastAvoided returns the one of nodes whose avoidance ends first.
func (a *avoidedNodes) chooseLeastAvoided(nodes []topology.NodeID) topology.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.MinFunc(nodes, func(left, right topology.NodeID) int { return a.endTimes[left].Compare(a.endTimes[right]) })
}

// spreadOverReplicas returns a replica of each shard for a linearizable read, or nil to ask the leaders. Any replica
// confirms a read with one exchange, so the panels of a popular farm need not all reach its leader. The choice depends
// only on the node, which therefore keeps few connections.
func (s *Service) spreadOverReplicas(shards []topology.ShardID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(shards))
	isLocal := true
	for index, shard := range shards {
		replicas := s.config.Placement(shard)
		switch {
		case slices.Contains(replicas, s.config.Node):
			nodes[index] = s.config.Node
		case len(replicas) > 0:
			nodes[index] = replicas[int(s.config.Node)%len(replicas)]
		}
		if nodes[index] == 0 || s.avoided.isAvoided(nodes[index]) {
			return nil
		}
		isLocal = isLocal && nodes[index] == s.config.Node
	}
	if isLocal { // The node has already failed to confirm the read.
		return nil
	}
	return nodes
}
