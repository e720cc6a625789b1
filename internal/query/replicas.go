package query

import (
	"errors"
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
	// damageAvoidance is how long other replicas are asked before a node that has met damage. It spans the repetitions of a query.
	damageAvoidance = 5 * time.Second
	// bypassCycle is the number of attempts of which the last asks such a node nevertheless. It may be the only one that can answer.
	bypassCycle = 3
)

// avoidedNodes holds the nodes that recently failed a read.
type avoidedNodes struct {
	mutex    sync.Mutex
	endTimes map[topology.NodeID]time.Time
	// damageEndTimes holds those of them that ran the read, and reported its failure.
	damageEndTimes map[topology.NodeID]time.Time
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

func (a *avoidedNodes) addDamagedNode(node topology.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.damageEndTimes == nil {
		a.damageEndTimes = map[topology.NodeID]time.Time{}
	}
	a.damageEndTimes[node] = time.Now().Add(damageAvoidance)
}

func (a *avoidedNodes) listDamagedNodes() (nodes []topology.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for node, endTime := range a.damageEndTimes {
		if time.Now().After(endTime) {
			delete(a.damageEndTimes, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// chooseLeastAvoided returns the one of nodes whose avoidance ends first.
func (a *avoidedNodes) chooseLeastAvoided(nodes []topology.NodeID) topology.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.MinFunc(nodes, func(left, right topology.NodeID) int { return a.endTimes[left].Compare(a.endTimes[right]) })
}

// recordDamage counts the stream's node as damaged if err comes from its execution, not from the connection or from a relay's branch.
func (s *stream) recordDamage(err error) {
	if s.node == s.service.config.Node || !s.isRelayed && errors.As(err, new(peerError)) {
		s.service.avoided.addDamagedNode(s.node)
	}
}

// bypassDamagedNodes replaces the damaged ones among nodes, which were chosen for the shards of current, by other replicas.
// A linearizable read stays so: a follower confirms it with the leader, or refuses it.
func (c *coordinator) bypassDamagedNodes(current attempt, nodes []topology.NodeID) {
	s := c.service
	damaged := s.avoided.listDamagedNodes()
	if len(damaged) == 0 || current.failureCount%bypassCycle == bypassCycle-1 || current.fallbackCount > 0 {
		return
	}
	isDamaged := func(node topology.NodeID) bool { return slices.Contains(damaged, node) }
	for index, shard := range current.shards {
		if !isDamaged(nodes[index]) || !current.linearizable && c.mustCatchUp(shard) {
			continue
		}
		if others := slices.DeleteFunc(slices.Clone(s.config.Placement(shard)), isDamaged); len(others) > 0 {
			nodes[index] = s.avoided.chooseLeastAvoided(others)
		}
	}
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
