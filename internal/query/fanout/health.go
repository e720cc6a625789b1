package fanout

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// How long the health table keeps each fault.
const (
	// failureAvoidance is that of a node that did not answer. Finding out again costs up to headerIdleTimeout.
	failureAvoidance = 30 * time.Second
	// refusalAvoidance is that of a node whose replica was behind.
	refusalAvoidance = time.Second
	// damageAvoidance is that of a replica in which a read has met damage.
	damageAvoidance = 30 * time.Second
	// leaderlessLifetime is that of a shard without a leader, from the last query that it has failed.
	leaderlessLifetime = 30 * time.Second
)

type faultKind uint8

const (
	faultNode       faultKind = iota // The node gets only the reads that need it.
	faultDamage                      // The other replicas of the shard are asked before that of the node.
	faultLeaderless                  // Leader reads of the shard fail without retries.
)

// fault is a key of the health table. A field that its kind does not use is zero.
type fault struct {
	kind  faultKind
	node  topology.NodeID
	shard topology.ShardID
}

// healthTable holds the faults that the node's queries have recently met, so that later ones do not wait for them again.
type healthTable struct {
	mutex    sync.Mutex
	endTimes map[fault]time.Time
}

// recordFault keeps found for at least duration, and reports whether the table lacked it.
func (h *healthTable) recordFault(found fault, duration time.Duration) (isNew bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.endTimes == nil {
		h.endTimes = map[fault]time.Time{}
	}
	now, previous := time.Now(), h.endTimes[found]
	if endTime := now.Add(duration); endTime.After(previous) {
		h.endTimes[found] = endTime
	}
	return now.After(previous)
}

func (h *healthTable) removeFault(ended fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.endTimes, ended)
}

// listFaults returns the current faults of one kind, and removes the expired ones of all kinds.
func (h *healthTable) listFaults(kind faultKind) (faults []fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for current, endTime := range h.endTimes {
		if time.Now().After(endTime) {
			delete(h.endTimes, current)
		} else if current.kind == kind {
			faults = append(faults, current)
		}
	}
	return faults
}

// getAvoidanceEnd returns when the faultNode of node ends, or the zero time.
func (h *healthTable) getAvoidanceEnd(node topology.NodeID) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.endTimes[fault{kind: faultNode, node: node}]
}

func (h *healthTable) isAvoided(node topology.NodeID) bool {
	return time.Now().Before(h.getAvoidanceEnd(node))
}

// isDamagedOnAll reports whether the replica of shard on each of nodes has a faultDamage.
func (h *healthTable) isDamagedOnAll(nodes []topology.NodeID, shard topology.ShardID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node topology.NodeID) bool {
		return time.Now().After(h.endTimes[fault{kind: faultDamage, node: node, shard: shard}])
	})
}

// chooseLeastAvoided returns the one of nodes whose avoidance ends first.
func (h *healthTable) chooseLeastAvoided(nodes []topology.NodeID) topology.NodeID {
	return slices.MinFunc(nodes, func(left, right topology.NodeID) int {
		return h.getAvoidanceEnd(left).Compare(h.getAvoidanceEnd(right))
	})
}

// recordFailure records the replica that err reports as damaged, or else the whole node.
func (h *healthTable) recordFailure(node topology.NodeID, err error) (isNewDamage bool) {
	if shard, isDamaged := plan.FindDamagedShard(err); isDamaged {
		return h.recordFault(fault{kind: faultDamage, node: node, shard: shard}, damageAvoidance)
	}
	h.recordFault(fault{kind: faultNode, node: node}, failureAvoidance)
	return false
}
