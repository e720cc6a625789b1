package rules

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
	// maxProgressTimeout bounds how long the status takes a membership change without progress for a normal one.
	maxProgressTimeout = 5 * time.Minute
)

// movePhase is the state of a shard's membership change at the latest observation.
type movePhase int

const (
	// phaseIdle means that the shard needs no change.
	phaseIdle movePhase = iota
	// phaseChanging covers the steps before and after a catch-up, and the pauses between failed attempts.
	phaseChanging
	// phaseCatchingUp means that the leader has a learner, which the move waits for.
	phaseCatchingUp
)

// moveRecord is all that the controller remembers of one shard's membership change. A change spans every attempt
// to leave one set of voters, so neither a canceled move nor a new learner hides that it makes no progress.
type moveRecord struct {
	phase movePhase
	// voters is the set that the change started from.
	voters []topology.ReplicaID
	// progressTime is when the change began or last made progress, and attemptTime when the shard last had a move or a task.
	progressTime, attemptTime time.Time
	// maxDownloadedBytes is the most that one download has received since a learner last gained on its leader.
	maxDownloadedBytes int64
	// lastFailure is the error of the latest attempt that failed.
	lastFailure string
	// learner outlasts the change, so that the next attempt inherits its doublings.
	learner learnerProgress
	// hasUsedLearner means that learner belongs to this change, and not to an earlier one.
	hasUsedLearner bool
}

// learnerProgress describes the latest new replica of a shard.
type learnerProgress struct {
	id topology.ReplicaID
	// leastLag is the fewest committed entries that the learner has lacked. It is valid if isLagKnown.
	leastLag   topology.LogIndex
	isLagKnown bool
	// isStalled is set once leastLag has not fallen until deadline. The move is then canceled.
	deadline  time.Time
	isStalled bool
	// doublings lets a retry outlast the download of a segment that took longer than the timeout.
	doublings int
}

// moveMonitor keeps a moveRecord for each shard that has moved. The records decide which moves are canceled,
// which nodes the planner avoids, and which moves the status reports as stalled. It is not safe for concurrent use.
type moveMonitor struct {
	timeout      time.Duration
	records      map[topology.ShardID]*moveRecord
	avoidedUntil map[topology.NodeID]time.Time
}

func newMoveMonitor(timeout time.Duration) *moveMonitor {
	return &moveMonitor{timeout, map[topology.ShardID]*moveRecord{}, map[topology.NodeID]time.Time{}}
}

// computeProgressTimeout returns the time without progress after which the status reports a change as stalled.
func (m *moveMonitor) computeProgressTimeout(clusterMap *clustermap.Map) time.Duration {
	return clusterMap.ScaleInterval(min(m.timeout, maxProgressTimeout), 150*time.Millisecond)
}

func (m *moveMonitor) ensureRecord(shard topology.ShardID) *moveRecord {
	if m.records[shard] == nil {
		m.records[shard] = &moveRecord{}
	}
	return m.records[shard]
}

// observe updates the records from the leaders' reports.
func (m *moveMonitor) observe(observed *observation.Snapshot, now time.Time) {
	maps.DeleteFunc(m.avoidedUntil, func(_ topology.NodeID, until time.Time) bool { return !now.Before(until) })
	for index := range observed.Map.Groups {
		group := &observed.Map.Groups[index]
		if group.Move != (clustermap.Move{}) || m.records[group.Shard] != nil {
			m.observeGroup(observed, group, now)
		}
	}
}

func (m *moveMonitor) observeGroup(observed *observation.Snapshot, group *clustermap.Group, now time.Time) {
	record, leader := m.ensureRecord(group.Shard), observed.FindLeader(group.Shard)
	hasGained := group.Move.Add != 0 && m.observeLearner(&record.learner, group.Move.Add, leader, now)
	if leader == nil {
		return
	}
	// The planner repeats a failed attempt within the progress timeout, unless it avoids a stalled learner's node.
	isAbandoned := !m.isLearnerAvoided(record) && now.Sub(record.attemptTime) > 2*m.computeProgressTimeout(observed.Map)
	if isAbandoned || !clustermap.HaveSameElements(record.voters, leader.Voters) {
		record.endChange()
	} else if record.phase == phaseCatchingUp {
		record.phase = phaseChanging
	}
	if group.Move != (clustermap.Move{}) {
		m.recordAttempt(leader, now)
	}
	if group.Move.Add == 0 {
		return
	}
	record.hasUsedLearner = true
	if len(leader.Learners) > 0 {
		record.phase = phaseCatchingUp
	}
	if hasGained {
		record.progressTime, record.maxDownloadedBytes = now, 0
	}
	// A learner gains only at the end of a segment, so its download counts as progress too. A repeated download
	// does not, nor do the further ones of a learner that is slower than the writes.
	if learner := observed.FindReplica(group.Shard, group.Move.Add); learner != nil && learner.DownloadedBytes > record.maxDownloadedBytes {
		record.progressTime, record.maxDownloadedBytes = now, learner.DownloadedBytes
	}
}

// observeLearner reports whether replica id has gained on its leader, whose report may be nil.
func (m *moveMonitor) observeLearner(
	learner *learnerProgress, id topology.ReplicaID, leader *observation.ReplicaReport, now time.Time,
) (hasGained bool) {
	if learner.id != id {
		doublings := 0
		if learner.isStalled {
			doublings = min(learner.doublings+1, maxStallDoublings)
		}
		*learner = learnerProgress{id: id, doublings: doublings}
	}
	timeout := m.timeout << learner.doublings
	if leader == nil { // The move waits for an election, which is not the learner's fault.
		learner.deadline = now.Add(timeout)
		return false
	}
	lag := leader.CommitIndex - min(leader.CommitIndex, leader.FindProgress(id).MatchIndex)
	hasGained = learner.isLagKnown && lag < learner.leastLag
	switch {
	case hasGained || !learner.isLagKnown:
		learner.leastLag, learner.isLagKnown = lag, true
		learner.deadline = now.Add(timeout)
	case slices.Contains(leader.Voters, id): // The move no longer waits for its new replica.
		learner.deadline = now.Add(timeout)
	case !learner.isStalled && !now.Before(learner.deadline):
		learner.isStalled = true
		m.avoidedUntil[id.Node()] = now.Add(timeout)
	}
	return hasGained
}

// recordAttempt notes that the shard of leader has a move or a task.
func (m *moveMonitor) recordAttempt(leader *observation.ReplicaReport, now time.Time) {
	record := m.ensureRecord(leader.Shard)
	if record.phase == phaseIdle {
		*record = moveRecord{phase: phaseChanging, voters: leader.Voters, progressTime: now, learner: record.learner}
	}
	record.attemptTime = now
}

// recordResult stores the error of the shard's task. A task without one has settled the group, or has canceled a stalled move.
func (m *moveMonitor) recordResult(shard topology.ShardID, err error) {
	switch record := m.records[shard]; {
	case record == nil:
	case err != nil:
		record.lastFailure = err.Error()
	case !m.isLearnerAvoided(record):
		record.endChange()
	}
}

func (r *moveRecord) endChange() { *r = moveRecord{learner: r.learner} }

// isLearnerAvoided reports whether the record's learner has stalled, and the planner still avoids its node.
func (m *moveMonitor) isLearnerAvoided(record *moveRecord) bool {
	return record.learner.isStalled && !m.avoidedUntil[record.learner.id.Node()].IsZero()
}

// isStalled reports whether the group's new replica has stopped gaining on its leader: it is
// cut off from it, its disk fails, or it is slower than the writes.
func (m *moveMonitor) isStalled(group *clustermap.Group) bool {
	record := m.records[group.Shard]
	return record != nil && record.learner.id == group.Move.Add && record.learner.isStalled
}

// findAvoidedNodes returns the nodes on which a move has lately stalled or failed to start.
func (m *moveMonitor) findAvoidedNodes(now time.Time) map[topology.NodeID]bool {
	avoided := map[topology.NodeID]bool{}
	for id, until := range m.avoidedUntil {
		if now.Before(until) {
			avoided[id] = true
		}
	}
	return avoided
}

// findStalledMoves counts each of busyShards, which have a task, as an attempt. It returns the cause
// for each shard with a leader whose membership change makes no progress.
func (m *moveMonitor) findStalledMoves(
	observed *observation.Snapshot, busyShards map[topology.ShardID]*placement.Move, now time.Time,
) map[topology.ShardID]string {
	for shard := range busyShards {
		if leader := observed.FindLeader(shard); leader != nil {
			m.recordAttempt(leader, now)
		}
	}
	causes := map[topology.ShardID]string{}
	for shard, record := range m.records {
		isOverdue := record.attemptTime.Sub(record.progressTime) >= m.computeProgressTimeout(observed.Map)
		switch {
		case record.phase == phaseIdle || observed.FindLeader(shard) == nil:
		case m.isLearnerAvoided(record) && record.hasUsedLearner || isOverdue && record.phase == phaseCatchingUp:
			causes[shard] = fmt.Sprintf("the new replica on %s does not gain on its leader", observed.Map.NodeName(record.learner.id.Node()))
		case isOverdue:
			causes[shard] = cmp.Or(record.lastFailure, "a voter is behind the leader, or does not take over from it")
		}
	}
	return causes
}
