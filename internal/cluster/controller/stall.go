package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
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

func (m *moveMonitor) observe(observed *observation.Snapshot, now time.Time) {
	for index := range observed.Map.Groups {
		if group := &observed.Map.Groups[index]; group.Move.Add != 0 {
			m.observeLearner(group, observed.FindLeader(group.Shard), now)
		}
	}
}

func (m *moveMonitor) observeLearner(group *clustermap.Group, leader *observation.ReplicaReport, now time.Time) {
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
	} else if lag := uint64(leader.CommitIndex - min(leader.CommitIndex, leader.FindProgress(id).MatchIndex)); lag < progress.leastLag {
		progress.leastLag = lag
		progress.deadline = now.Add(timeout)
	} else if !progress.isStalled && !now.Before(progress.deadline) {
		progress.isStalled = true
		m.avoidedUntil[id.Node()] = now.Add(timeout)
	}
}

func (m *moveMonitor) isStalled(group *clustermap.Group) bool {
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

// maxProgressTimeout bounds how long the status takes a membership change without progress for a normal one.
const maxProgressTimeout = 5 * time.Minute

// changeProgress follows the attempts to change one set of voters. Unlike learnerProgress, it spans
// canceled moves, and includes the steps before and after the learner's catch-up.
type changeProgress struct {
	voters   []topology.ReplicaID
	learner  topology.ReplicaID
	leastLag topology.LogIndex
	// maxDownloadedBytes is the most that one download has received since a learner last gained on its leader.
	maxDownloadedBytes int64
	// progressTime is when leastLag or maxDownloadedBytes last improved, and attemptTime when the shard last had a move or a worker.
	progressTime, attemptTime time.Time
	lastFailure               string
}

// recordResult stores the error of the shard's worker. A worker without one has settled the group.
func (m *moveMonitor) recordResult(shard topology.ShardID, err error) {
	if change := m.changes[shard]; change != nil && err != nil {
		change.lastFailure = err.Error()
	} else if m.findAvoidedLearner(shard) == 0 {
		delete(m.changes, shard)
	}
}

// findAvoidedLearner returns the shard's latest learner if that has stalled and its node is still avoided, or zero.
func (m *moveMonitor) findAvoidedLearner(shard topology.ShardID) topology.ReplicaID {
	if progress := m.learners[shard]; progress != nil && progress.isStalled && !m.avoidedUntil[progress.id.Node()].IsZero() {
		return progress.id
	}
	return 0
}

// findStalledMoves returns the cause for each shard whose membership change makes no progress. BusyShards holds the shards that have a worker.
func (m *moveMonitor) findStalledMoves(observed *observation.Snapshot, busyShards map[topology.ShardID]*placement.Move, now time.Time) map[topology.ShardID]string {
	clusterMap := observed.Map
	timeout := clusterMap.ScaleInterval(min(m.timeout, maxProgressTimeout), 150*time.Millisecond)
	causes := map[topology.ShardID]string{}
	for index := range clusterMap.Groups {
		group := &clusterMap.Groups[index]
		leader := observed.FindLeader(group.Shard)
		if leader == nil {
			continue
		}
		change := m.changes[group.Shard]
		avoidedLearner := m.findAvoidedLearner(group.Shard)
		// The planner repeats a failed attempt within timeout, unless it avoids a stalled learner's node.
		if change != nil && (!clustermap.HaveSameElements(change.voters, leader.Voters) || avoidedLearner == 0 && now.Sub(change.attemptTime) > 2*timeout) {
			delete(m.changes, group.Shard)
			change = nil
		}
		if _, isBusy := busyShards[group.Shard]; isBusy || group.Move != (clustermap.Move{}) {
			change = cmp.Or(change, &changeProgress{voters: leader.Voters, progressTime: now})
			change.observeAttempt(group.Move.Add, leader, now)
			change.observeDownload(observed.FindReplica(group.Shard, group.Move.Add), now)
			m.changes[group.Shard] = change
		}
		switch {
		case change == nil:
		case avoidedLearner != 0 && avoidedLearner == change.learner:
			causes[group.Shard] = describeSlowLearner(clusterMap, avoidedLearner)
		case change.attemptTime.Sub(change.progressTime) < timeout:
		case group.Move.Add != 0 && len(leader.Learners) > 0:
			causes[group.Shard] = describeSlowLearner(clusterMap, group.Move.Add)
		default:
			causes[group.Shard] = cmp.Or(change.lastFailure, "a voter is behind the leader, or does not take over from it")
		}
	}
	return causes
}

func (c *changeProgress) observeAttempt(learner topology.ReplicaID, leader *observation.ReplicaReport, now time.Time) {
	c.attemptTime = now
	if learner == 0 {
		return
	}
	lag := leader.CommitIndex - min(leader.CommitIndex, leader.FindProgress(learner).MatchIndex)
	if learner != c.learner {
		c.learner = learner
		c.leastLag = lag
	} else if lag < c.leastLag {
		c.leastLag = lag
		c.maxDownloadedBytes = 0
		c.progressTime = now
	}
}

// observeDownload accepts a nil learner. A learner gains only at the end of a segment, so the download counts as progress.
// One that is repeated does not, nor do the further ones of a learner that is slower than the writes.
func (c *changeProgress) observeDownload(learner *observation.ReplicaReport, now time.Time) {
	if learner != nil && learner.DownloadedBytes > c.maxDownloadedBytes {
		c.maxDownloadedBytes = learner.DownloadedBytes
		c.progressTime = now
	}
}

func describeSlowLearner(clusterMap *clustermap.Map, learner topology.ReplicaID) string {
	return fmt.Sprintf("the new replica on %s does not gain on its leader", clusterMap.NodeName(learner.Node()))
}
