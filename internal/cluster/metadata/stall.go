package metadata

import (
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// minStallTimeout applies if twice the heal delay is shorter.
	minStallTimeout = 10 * time.Second
	// maxStallDoublings limits the growth of a shard's timeout over consecutive stalled moves.
	maxStallDoublings = 6
)

// moveMonitor finds the moves whose learner does not gain on its leader: it is cut off from
// it, its disk fails, or it is slower than the writes. It is not safe for concurrent use.
type moveMonitor struct {
	timeout      time.Duration
	learners     map[topology.ShardID]*learnerProgress
	avoidedUntil map[topology.NodeID]time.Time
	changes      map[topology.ShardID]*changeProgress
}

// learnerProgress describes the latest learner of a shard.
type learnerProgress struct {
	id topology.ReplicaID
	// leastLag is the fewest committed entries that the learner has lacked.
	leastLag  uint64
	deadline  time.Time
	isStalled bool
	// doublings lets a retry outlast the download of a segment that took longer than the timeout.
	doublings int
}

func newMoveMonitor(timeout time.Duration) *moveMonitor {
	return &moveMonitor{timeout, map[topology.ShardID]*learnerProgress{}, map[topology.NodeID]time.Time{}, map[topology.ShardID]*changeProgress{}}
}

func (m *moveMonitor) observe(observed *observation, now time.Time) {
	for index := range observed.clusterMap.Groups {
		if group := &observed.clusterMap.Groups[index]; group.Move.Add != 0 {
			m.observeLearner(group, observed.findLeader(group.Shard), now)
		}
	}
}

func (m *moveMonitor) observeLearner(group *Group, leader *replicaReport, now time.Time) {
	id := group.Move.Add
	progress := m.learners[group.Shard]
	if progress == nil || progress.id != id {
		next := &learnerProgress{id: id, leastLag: ^uint64(0)}
		if progress != nil && progress.isStalled {
			next.doublings = min(progress.doublings+1, maxStallDoublings)
		}
		progress = next
		m.learners[group.Shard] = next
	}
	timeout := m.timeout << progress.doublings
	if leader == nil || slices.Contains(leader.Voters, id) { // The move does not wait for its learner.
		progress.deadline = now.Add(timeout)
	} else if lag := uint64(leader.CommitIndex - min(leader.CommitIndex, leader.findProgress(id).MatchIndex)); lag < progress.leastLag {
		progress.leastLag = lag
		progress.deadline = now.Add(timeout)
	} else if !progress.isStalled && !now.Before(progress.deadline) {
		progress.isStalled = true
		m.avoidedUntil[id.Node()] = now.Add(timeout)
	}
}

func (m *moveMonitor) isStalled(group *Group) bool {
	progress := m.learners[group.Shard]
	return progress != nil && progress.id == group.Move.Add && progress.isStalled
}

// findAvoidedNodes returns the targets of the moves that have stalled within their timeout before now.
func (m *moveMonitor) findAvoidedNodes(now time.Time) map[topology.NodeID]bool {
	maps.DeleteFunc(m.avoidedUntil, func(_ topology.NodeID, until time.Time) bool { return !now.Before(until) })
	avoided := map[topology.NodeID]bool{}
	for id := range m.avoidedUntil {
		avoided[id] = true
	}
	return avoided
}
