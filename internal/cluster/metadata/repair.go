package metadata

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// ForcedRecovery describes the forced recovery of one shard.
type ForcedRecovery struct {
	Shard string `json:"shard"`
	// Node holds the log that is kept, which ends at LastIndex. It is empty if none
	// of the shard's nodes is reachable, and the shard is then left as it is.
	Node      string            `json:"node"`
	LastIndex topology.LogIndex `json:"last_index"`
	// Term is that of the kept replica. Every election and recovery raises it, and so ends the validity of a listing.
	// It is a string in JSON, because tools that parse numbers as float64 would round it.
	Term topology.Term `json:"term,string"`
	// IsDamaged means that the kept replica has damaged files, and no other can replace it.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// LostNodes hold the replicas that are given up, with whatever only they have.
	LostNodes []string `json:"lost_nodes"`
	// RebuiltNodes hold the other replicas, also former ones. They are deleted, and new ones are copied from Node.
	RebuiltNodes []string `json:"rebuilt_nodes,omitempty"`
	// DiscardedLastIndex is set if one of those has a newer log than Node, but is damaged or cannot write.
	DiscardedLastIndex topology.LogIndex `json:"discarded_last_index,omitempty"`
	DiscardedNode      string            `json:"discarded_node,omitempty"`

	group    *Group
	survivor topology.ReplicaID
	// isAbsent means that the survivor's node no longer has that replica.
	isAbsent bool
	// emptyOrphan is a replica that an earlier attempt has created on that node, and that is in the way of a new one.
	emptyOrphan topology.ReplicaID
	// reportedMembers and newestLogEnd are the values of those fields of replicaRequest.
	reportedMembers []topology.ReplicaID
	newestLogEnd    consensus.Position
}

// ForcedRecoveryResult is the body of POST /api/v1/force-recovery.
type ForcedRecoveryResult struct {
	ClusterID string           `json:"cluster_id"`
	Shards    []ForcedRecovery `json:"shards"`
	Applied   bool             `json:"applied"`
	// IsPlanOptional means that a confirmation needs no earlier listing.
	IsPlanOptional bool `json:"is_plan_optional,omitempty"`
	// ReachableLostNodes are those of the shards' LostNodes that have answered. Their given-up replicas are fenced and deleted,
	// and their others may be the only copies, so their data directories must be kept.
	ReachableLostNodes []string `json:"reachable_lost_nodes,omitempty"`
	// DiskRefusal says why Shards lacks groups that cannot commit because of a running node's disk.
	DiskRefusal string `json:"disk_refusal,omitempty"`
}

// buildRecoveryResult plans a forced recovery.
func (s *observation) buildRecoveryResult() ForcedRecoveryResult {
	result := ForcedRecoveryResult{ClusterID: s.clusterMap.ClusterID, Shards: planForcedRecovery(s)}
	for _, node := range s.clusterMap.Nodes {
		isLost := func(recovery ForcedRecovery) bool { return slices.Contains(recovery.LostNodes, node.Name) }
		if s.reports[node.ID] != nil && slices.ContainsFunc(result.Shards, isLost) {
			result.ReachableLostNodes = append(result.ReachableLostNodes, node.Name)
		}
	}
	result.IsPlanOptional = s.isPlanOptional(result.Shards)
	result.DiskRefusal = s.buildStatus().describeDiskRefusal(result.Shards)
	return result
}

// IsComplete reports whether shards were recovered, and none was left.
func (r ForcedRecoveryResult) IsComplete() bool {
	return r.Applied && len(r.Shards) > 0 && !slices.ContainsFunc(r.Shards, func(recovery ForcedRecovery) bool { return recovery.Node == "" })
}

// planForcedRecovery selects the groups without a leader or a healthy majority
// that have a member that is absent or has lost data.
func planForcedRecovery(observed *observation) []ForcedRecovery {
	m := observed.clusterMap
	recoveries := []ForcedRecovery{}
	for index := range m.Groups {
		group := &m.Groups[index]
		if observed.findLeader(group.Shard) != nil || observed.awaitsOnlyMetadataGroup(group) {
			continue
		}
		recovery := ForcedRecovery{Shard: FormatShard(group.Shard), group: group, reportedMembers: observed.listReportedMembers(group)}
		newest := observed.findNewestReplica(group, func(*replicaReport) bool { return true })
		kept := observed.chooseSurvivor(group, newest)
		missingIndex := slices.IndexFunc(group.members(), func(id topology.ReplicaID) bool {
			return observed.isMissing(group.Shard, id) && !observed.hasDiskFailure(id.Node())
		})
		switch {
		case kept != nil:
			recovery.survivor = kept.ID
			recovery.LastIndex = kept.LastIndex
			recovery.IsDamaged = kept.IsDamaged
			recovery.newestLogEnd = newest.logEnd()
		case missingIndex >= 0:
			recovery.survivor = group.members()[missingIndex]
			recovery.isAbsent = true
		}
		for _, id := range group.members() {
			switch report := observed.findReplica(group.Shard, id); {
			case id == recovery.survivor:
			case isMemberLost(report, newest):
				recovery.LostNodes = append(recovery.LostNodes, m.nodeName(id.Node()))
			default:
				recovery.RebuiltNodes = append(recovery.RebuiltNodes, m.nodeName(id.Node()))
			}
		}
		for _, id := range observed.findOrphans(group) {
			if recovery.isAbsent && id.Node() == recovery.survivor.Node() && observed.findReplica(group.Shard, id).LastIndex == 0 {
				recovery.emptyOrphan = id
				continue
			}
			recovery.RebuiltNodes = append(recovery.RebuiltNodes, m.nodeName(id.Node()))
		}
		if len(recovery.LostNodes) == 0 {
			recovery.LostNodes = observed.listBlockingNodes(group, kept)
		}
		isMajorityLost := recovery.isAbsent || observed.isEmptied(group, newest) || slices.ContainsFunc(observed.replicas[group.Shard], func(report *replicaReport) bool {
			return report.IsMajorityLost && slices.Contains(group.members(), report.ID)
		})
		isMajorityLost = isMajorityLost || observed.needsRolledBackVoter(group, newest)
		isRolledBack := observed.isRolledBack(group, newest)
		if !isRolledBack && (len(recovery.LostNodes) == 0 && !isMajorityLost || observed.hasHealthyMajority(group, newest)) {
			continue
		}
		if recovery.survivor != 0 {
			recovery.Node = m.nodeName(recovery.survivor.Node())
		}
		observed.recordDiscardedLog(&recovery, kept, newest)
		if isRolledBack || recovery.LastIndex == 0 || recovery.survivor == group.Move.Add {
			observed.preferFormerReplica(&recovery, kept)
		}
		if survivor := observed.findReplica(group.Shard, recovery.survivor); survivor != nil {
			recovery.Term = survivor.Term
		}
		recoveries = append(recoveries, recovery)
	}
	return recoveries
}

// preferFormerReplica lets an orphan replace kept, which may be nil, if its log is newer than every member's, or as new and kept is damaged.
// A voter with data is never replaced by an orphan of a lower rank.
// The metadata group needs a member to run its controller, and continues from the cached maps anyway.
func (s *observation) preferFormerReplica(recovery *ForcedRecovery, kept *replicaReport) {
	group := recovery.group
	if group.Shard == topology.MetadataShard || recovery.survivor == 0 {
		return
	}
	var candidates []*replicaReport
	if recovery.LastIndex > 0 && recovery.survivor != group.Move.Add {
		candidates = append(candidates, kept) // The first candidate wins a tie.
	}
	for _, id := range s.findOrphans(group) {
		report := s.findReplica(group.Shard, id)
		isIntactCopy := recovery.IsDamaged && !report.IsDamaged && report.logEnd() == recovery.newestLogEnd
		if report.LastIndex > 0 && (isIntactCopy || recovery.newestLogEnd.IsOlderThan(report.logEnd())) {
			candidates = append(candidates, report)
		}
	}
	if len(candidates) == 0 || candidates[len(candidates)-1] == kept {
		return
	}
	best, newest := candidates[0], candidates[0]
	for _, report := range candidates {
		if order := cmp.Compare(s.rankReplica(report), s.rankReplica(best)); order > 0 || order == 0 && best.logEnd().IsOlderThan(report.logEnd()) {
			best = report
		}
		if newest.logEnd().IsOlderThan(report.logEnd()) {
			newest = report
		}
	}
	s.recordDiscardedLog(recovery, best, newest)
	if best == kept {
		return
	}
	name := s.clusterMap.nodeName(best.ID.Node())
	if !recovery.isAbsent || recovery.emptyOrphan != 0 {
		recovery.RebuiltNodes = append(recovery.RebuiltNodes, recovery.Node)
	}
	isSurvivor := func(other string) bool { return other == name }
	recovery.RebuiltNodes = slices.DeleteFunc(recovery.RebuiltNodes, isSurvivor)
	recovery.LostNodes = slices.DeleteFunc(recovery.LostNodes, isSurvivor)
	recovery.Node = name
	recovery.survivor = best.ID
	recovery.LastIndex = best.LastIndex
	recovery.IsDamaged = best.IsDamaged
	recovery.isAbsent = false
	recovery.emptyOrphan = 0
}

// rankReplica returns 0 for a damaged replica, 1 for an intact one that cannot write, and 2 for a working one.
func (s *observation) rankReplica(report *replicaReport) int {
	switch {
	case report.IsDamaged:
		return 0
	case s.hasDiskFailure(report.ID.Node()):
		return 1
	}
	return 2
}

// recordDiscardedLog makes recovery list the log of newest if that is newer than the log of kept, and otherwise none. Both may be nil.
func (s *observation) recordDiscardedLog(recovery *ForcedRecovery, kept, newest *replicaReport) {
	recovery.DiscardedLastIndex = 0
	recovery.DiscardedNode = ""
	if kept != newest && kept.logEnd().IsOlderThan(newest.logEnd()) {
		recovery.DiscardedLastIndex = newest.LastIndex
		recovery.DiscardedNode = s.clusterMap.nodeName(newest.ID.Node())
	}
}

// isMemberLost reports whether a member, whose report may be nil, is absent or has lost data. newest is the member with the newest log.
func isMemberLost(report, newest *replicaReport) bool {
	return report == nil || report.HasLostData || report.IsRecovering && report.LastIndex == 0 && newest.LastIndex > 0
}

// awaitsOnlyMetadataGroup reports whether a data shard will elect a leader once the metadata group has one:
// all of its nodes answer and can write, and only a minority has lost data.
func (s *observation) awaitsOnlyMetadataGroup(group *Group) bool {
	if group.Shard == topology.MetadataShard || s.findLeader(topology.MetadataShard) != nil {
		return false
	}
	newest := s.findNewestReplica(group, func(*replicaReport) bool { return true })
	lostCount := 0
	for _, id := range group.members() {
		report := s.findReplica(group.Shard, id)
		if s.reports[id.Node()] == nil || s.hasDiskFailure(id.Node()) || report != nil && (report.IsMajorityLost || report.HasDiverged) {
			return false
		}
		if isMemberLost(report, newest) {
			lostCount++
		}
	}
	return lostCount <= len(group.Replicas)/2
}

// listBlockingNodes returns the unreachable nodes whose maps a replica of the metadata group awaits in collectMaps, if no vouch can end that wait.
func (s *observation) listBlockingNodes(group *Group, report *replicaReport) (names []string) {
	if group.Shard != topology.MetadataShard || report == nil || !report.IsPolling || report.VouchRefusal == "" {
		return nil
	}
	for _, node := range s.clusterMap.Nodes {
		if !node.Dead && s.reports[node.ID] == nil {
			names = append(names, node.Name)
		}
	}
	if len(names) <= len(group.Replicas)/2 {
		return nil
	}
	return names
}

// isRolledBack reports whether every voter has answered, and no member has an entry of the group's epoch.
// Each voter has had one, and no leader of an earlier epoch counts.
func (s *observation) isRolledBack(group *Group, newest *replicaReport) bool {
	return newest != nil && consensus.EpochOf(newest.LastTerm) < group.Epoch &&
		!slices.ContainsFunc(group.Replicas, func(id topology.ReplicaID) bool { return s.findReplica(group.Shard, id) == nil })
}

// needsRolledBackVoter reports whether every majority of the voters in the newest log has one that has lost all entries of the group's epoch.
func (s *observation) needsRolledBackVoter(group *Group, newest *replicaReport) bool {
	if newest == nil || len(newest.Voters) == 0 {
		return false
	}
	remaining := slices.DeleteFunc(slices.Clone(newest.Voters), func(id topology.ReplicaID) bool {
		report := s.findReplica(group.Shard, id)
		return report != nil && consensus.EpochOf(report.LastTerm) < group.Epoch
	})
	return len(remaining) <= len(newest.Voters)/2
}

// isEmptied reports whether no member has a log, and every voter has lost its data. Such a voter may
// take the founders for its membership, and await replicas that no longer exist.
func (s *observation) isEmptied(group *Group, newest *replicaReport) bool {
	return newest != nil && newest.LastIndex == 0 && !slices.ContainsFunc(group.Replicas, func(id topology.ReplicaID) bool {
		report := s.findReplica(group.Shard, id)
		return report == nil || !report.HasLostData
	})
}

// findNewestReplica returns the report of the eligible member with the newest log, or nil. Of equal logs with entries, it prefers one without known loss.
func (s *observation) findNewestReplica(group *Group, isEligible func(*replicaReport) bool) (newest *replicaReport) {
	for _, id := range group.members() {
		report := s.findReplica(group.Shard, id)
		if report == nil || !isEligible(report) {
			continue
		}
		if newest == nil || newest.logEnd().IsOlderThan(report.logEnd()) ||
			newest.logEnd() == report.logEnd() && report.LastIndex > 0 && newest.HasLostData && !report.HasLostData {
			newest = report
		}
	}
	return newest
}

// chooseSurvivor returns newest, unless that is damaged or cannot write, and a working voter has a log that is as new or not known to have lost data.
// A sole replica that is damaged can be neither repaired nor copied.
func (s *observation) chooseSurvivor(group *Group, newest *replicaReport) *replicaReport {
	isWorking := func(report *replicaReport) bool { return !report.IsDamaged && !s.hasDiskFailure(report.ID.Node()) }
	if newest == nil || isWorking(newest) {
		return newest
	}
	isIntact := func(report *replicaReport) bool {
		isComplete := report.LastIndex > 0 && !report.HasLostData && report.ID != group.Move.Add
		return !report.IsDamaged && (isComplete || report.logEnd() == newest.logEnd())
	}
	working := s.findNewestReplica(group, func(report *replicaReport) bool { return isIntact(report) && isWorking(report) })
	// Space can be freed, but damage stays.
	return cmp.Or(working, s.findNewestReplica(group, isIntact), newest)
}

// hasHealthyMajority reports whether the voters in the newest log can elect a leader. The target of a move counts only once it is one of them.
func (s *observation) hasHealthyMajority(group *Group, newest *replicaReport) bool {
	voters := group.members()
	if newest != nil && len(newest.Voters) > 0 {
		voters = newest.Voters
	}
	healthyVoters := slices.DeleteFunc(slices.Clone(voters), func(id topology.ReplicaID) bool { return !s.isHealthy(group.Shard, id) })
	return len(healthyVoters) > len(voters)/2
}

// Verification is the body of POST /api/v1/shards/{id}/verify: each replica's
// logical digest at one log index.
type Verification struct {
	Index    topology.LogIndex `json:"index"`
	Replicas []ReplicaDigest   `json:"replicas"`
}

// ReplicaDigest is one replica's part of a Verification. It has a Digest or an Error.
type ReplicaDigest struct {
	Node   string `json:"node"`
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// IsConsistent reports whether every replica gave a digest, and all are equal.
func (v Verification) IsConsistent() bool {
	return len(v.Replicas) > 0 && !slices.ContainsFunc(v.Replicas, func(replica ReplicaDigest) bool {
		return replica.Digest == "" || replica.Digest != v.Replicas[0].Digest
	})
}

// VerifyShard reads all of a shard's data on each of its replicas.
func (a *Agent) VerifyShard(ctx context.Context, shard topology.ShardID) (Verification, error) {
	if a.Map().Group(shard) == nil {
		return Verification{}, refusef("shard %d does not exist: the cluster has %d shards", shard, a.Map().ShardCount)
	}
	err := fmt.Errorf("shard %s has no leader", FormatShard(shard))
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline) && ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		findCtx, cancel := context.WithDeadline(ctx, deadline)
		leader := a.engine.Load().FindLeaders(findCtx, []topology.ShardID{shard}, true)[0]
		cancel()
		if leader != 0 {
			var reply replicaReply
			reply, err = a.callReplica(ctx, leader, a.Map().Group(shard), operationDigest, 0)
			if err == nil {
				return reply.Verification, nil
			}
		}
	}
	return Verification{}, err
}
