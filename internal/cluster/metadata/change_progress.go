package metadata

import (
	"cmp"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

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

// findStalledMoves returns the cause for each shard whose membership change makes no progress. busyShards holds the shards that have a worker.
func (m *moveMonitor) findStalledMoves(observed *observation, busyShards map[topology.ShardID]*plannedMove, now time.Time) map[topology.ShardID]string {
	clusterMap := observed.clusterMap
	timeout := clusterMap.scaleInterval(min(m.timeout, maxProgressTimeout), 150*time.Millisecond)
	causes := map[topology.ShardID]string{}
	for index := range clusterMap.Groups {
		group := &clusterMap.Groups[index]
		leader := observed.findLeader(group.Shard)
		if leader == nil {
			continue
		}
		change := m.changes[group.Shard]
		avoidedLearner := m.findAvoidedLearner(group.Shard)
		// The planner repeats a failed attempt within timeout, unless it avoids a stalled learner's node.
		if change != nil && (!haveSameElements(change.voters, leader.Voters) || avoidedLearner == 0 && now.Sub(change.attemptTime) > 2*timeout) {
			delete(m.changes, group.Shard)
			change = nil
		}
		if _, isBusy := busyShards[group.Shard]; isBusy || group.Move != (Move{}) {
			change = cmp.Or(change, &changeProgress{voters: leader.Voters, progressTime: now})
			change.observeAttempt(group.Move.Add, leader, now)
			change.observeDownload(observed.findReplica(group.Shard, group.Move.Add), now)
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

func (c *changeProgress) observeAttempt(learner topology.ReplicaID, leader *replicaReport, now time.Time) {
	c.attemptTime = now
	if learner == 0 {
		return
	}
	lag := leader.CommitIndex - min(leader.CommitIndex, leader.findProgress(learner).MatchIndex)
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
func (c *changeProgress) observeDownload(learner *replicaReport, now time.Time) {
	if learner != nil && learner.DownloadedBytes > c.maxDownloadedBytes {
		c.maxDownloadedBytes = learner.DownloadedBytes
		c.progressTime = now
	}
}

func describeSlowLearner(clusterMap *Map, learner topology.ReplicaID) string {
	return fmt.Sprintf("the new replica on %s does not gain on its leader", clusterMap.nodeName(learner.Node()))
}

// explainStall returns nil unless the controller reports that the shard's move makes no progress.
func (s *observation) explainStall(shard topology.ShardID) *MoveWait {
	cause := s.findControllerReport().StalledMoves[shard]
	if cause == "" {
		return nil
	}
	return &MoveWait{"it makes no progress", fmt.Sprintf("Check the disks of their nodes, the network between those, and --transfer-rate. Shard %s: %s.", FormatShard(shard), cause)}
}
