package recovery

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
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
	// LostNodes hold the replicas that are abandoned, with whatever only they have.
	LostNodes []string `json:"lost_nodes"`
	// RebuiltNodes hold the other replicas, also former ones. They are deleted or set aside, and new ones are copied from Node.
	RebuiltNodes []string `json:"rebuilt_nodes,omitempty"`
	// DiscardedLastIndex is set if one of those has a newer log than Node, but is damaged, cannot write, or has left the metadata group.
	DiscardedLastIndex topology.LogIndex `json:"discarded_last_index,omitempty"`
	DiscardedNode      string            `json:"discarded_node,omitempty"`

	group    *clustermap.Group
	survivor topology.ReplicaID
	// hasLeader means that a leader cannot commit because of a disk error. The kept log may then grow after the listing.
	hasLeader bool
	// isAbsent means that the survivor's node no longer has that replica.
	isAbsent bool
	// emptyOrphan is a replica that an earlier attempt has created on that node, and that is in the way of a new one.
	emptyOrphan topology.ReplicaID
	// reportedMembers and newestLogEnd are the values of those fields of replicaops.Request.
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
	// ReachableLostNodes are those of the shards' LostNodes that have answered. Their abandoned replicas are fenced and deleted,
	// and their others may be the only copies, so their data directories must be kept.
	ReachableLostNodes []string `json:"reachable_lost_nodes,omitempty"`
	// DiskRefusal says why Shards lacks groups that cannot commit because of a running node's disk.
	DiskRefusal string `json:"disk_refusal,omitempty"`
}

// buildRecoveryResult plans a forced recovery.
func buildRecoveryResult(observed *observation.Snapshot) ForcedRecoveryResult {
	result := ForcedRecoveryResult{ClusterID: observed.Map.ClusterID, Shards: planForcedRecovery(observed)}
	for _, node := range observed.Map.Nodes {
		isLost := func(recovery ForcedRecovery) bool { return slices.Contains(recovery.LostNodes, node.Name) }
		if observed.Reports[node.ID] != nil && slices.ContainsFunc(result.Shards, isLost) {
			result.ReachableLostNodes = append(result.ReachableLostNodes, node.Name)
		}
	}
	result.IsPlanOptional = isPlanOptional(observed, result.Shards)
	var listedShards []topology.ShardID
	for _, recovery := range result.Shards {
		listedShards = append(listedShards, recovery.group.Shard)
	}
	result.DiskRefusal = clusterstatus.Build(observed).DescribeDiskRefusal(listedShards)
	return result
}

// IsComplete reports whether shards were recovered, and none was left.
func (r ForcedRecoveryResult) IsComplete() bool {
	return r.Applied && len(r.Shards) > 0 && !slices.ContainsFunc(r.Shards, func(recovery ForcedRecovery) bool { return recovery.Node == "" })
}

// planForcedRecovery selects the groups without a leader or a healthy majority
// that have a member that is absent or has lost data, those that an absent member and a disk error block,
// and the added shards whose start a forced recovery of the metadata group may lose or have lost.
func planForcedRecovery(observed *observation.Snapshot) []ForcedRecovery {
	m := observed.Map
	recoveries := []ForcedRecovery{}
	metadataEpoch := m.Epoch()
	for index := range slices.Backward(m.Groups) { // The metadata group is the last one.
		group := &m.Groups[index]
		// These replicas report a lost majority only once they can read the map of metadataEpoch.
		mayHaveLostStart := m.MayHaveLostStart(group, metadataEpoch) && isInTermZero(observed, group)
		hasLeader, isBlocked := observed.FindLeader(group.Shard) != nil, observed.IsBlockedByDiskError(group)
		if hasLeader && !isBlocked || !mayHaveLostStart && awaitsOnlyMetadataGroup(observed, group) {
			continue
		}
		recovery := ForcedRecovery{Shard: clustermap.FormatShard(group.Shard), group: group, hasLeader: hasLeader, reportedMembers: observed.ListReportedMembers(group)}
		newest := findNewestReplica(observed, group, func(*observation.ReplicaReport) bool { return true })
		if mayHaveLostStart {
			// An emptied node may have survived the lost recovery under the same replica ID, and its original disk could then not be replaced.
			newest = cmp.Or(findNewestReplica(observed, group, func(report *observation.ReplicaReport) bool {
				return slices.ContainsFunc(observed.Reports[report.ID.Node()].Replicas, func(other observation.ReplicaReport) bool { return other.LastIndex > 0 })
			}), newest)
		}
		if newest != nil && newest.Has(observation.LostData) { // For the same reason, after a lost start of a new cluster.
			newest = cmp.Or(findIntactFounder(observed, group), newest)
		}
		kept := chooseSurvivor(observed, group, newest)
		missingIndex := slices.IndexFunc(group.Members(), func(id topology.ReplicaID) bool {
			return observed.IsMissing(group.Shard, id) && !observed.HasDiskFailure(id.Node())
		})
		switch {
		case kept != nil:
			recovery.survivor = kept.ID
			recovery.LastIndex = kept.LastIndex
			recovery.IsDamaged = kept.Has(observation.Damaged)
			recovery.newestLogEnd = newest.LogEnd()
		case missingIndex >= 0:
			recovery.survivor = group.Members()[missingIndex]
			recovery.isAbsent = true
		}
		for _, id := range group.Members() {
			switch report := observed.FindReplica(group.Shard, id); {
			case id == recovery.survivor:
			case isMemberLost(report, newest):
				recovery.LostNodes = append(recovery.LostNodes, m.NodeName(id.Node()))
			default:
				recovery.RebuiltNodes = append(recovery.RebuiltNodes, m.NodeName(id.Node()))
			}
		}
		for _, id := range observed.FindOrphans(group) {
			if recovery.isAbsent && id.Node() == recovery.survivor.Node() && observed.FindReplica(group.Shard, id).LastIndex == 0 {
				recovery.emptyOrphan = id
				continue
			}
			recovery.RebuiltNodes = append(recovery.RebuiltNodes, m.NodeName(id.Node()))
		}
		if len(recovery.LostNodes) == 0 {
			recovery.LostNodes = listBlockingNodes(observed, group, kept)
		}
		isMajorityLost := recovery.isAbsent || isEmptied(observed, group, newest) ||
			slices.ContainsFunc(observed.Replicas[group.Shard], func(report *observation.ReplicaReport) bool {
				return report.Has(observation.MajorityLost) && slices.Contains(group.Members(), report.ID)
			})
		// The log of a single node may name former voters, and its poll then never finds the loss.
		isSingleNodeLost := len(m.Nodes) == 1 && newest != nil && newest.LastIndex > 0 && newest.Has(observation.LostData)
		isMajorityLost = isMajorityLost || isSingleNodeLost || mayHaveLostStart || needsRolledBackVoter(observed, group, newest)
		isRolledBack := isRolledBack(observed, group, newest)
		if !isRolledBack && !isBlocked && (len(recovery.LostNodes) == 0 && !isMajorityLost || hasHealthyMajority(observed, group, newest)) {
			continue
		}
		for _, node := range listUnmappedLostNodes(observed, group) {
			recovery.LostNodes = append(recovery.LostNodes, m.NodeName(node))
		}
		if recovery.survivor != 0 {
			recovery.Node = m.NodeName(recovery.survivor.Node())
		}
		preferFormerReplica(observed, &recovery, kept)
		var keptLogEnd consensus.Position
		if survivor := observed.FindReplica(group.Shard, recovery.survivor); survivor != nil {
			recovery.Term = survivor.Term
			keptLogEnd = survivor.LogEnd()
		}
		if recovery.survivor != 0 {
			recordDiscardedLog(observed, &recovery, keptLogEnd)
		}
		if group.Shard == topology.MetadataShard && recovery.survivor != 0 {
			metadataEpoch++
		}
		recoveries = append(recoveries, recovery)
	}
	slices.Reverse(recoveries)
	return recoveries
}

// isInTermZero reports whether no reported member of group has taken part in an election.
func isInTermZero(observed *observation.Snapshot, group *clustermap.Group) bool {
	return findNewestReplica(observed, group, func(report *observation.ReplicaReport) bool { return report.Term > 0 }) == nil
}

// findIntactFounder returns a founder that has not lost data, if group is in term 0 and reports a lost majority. Otherwise it returns nil.
// A forced recovery may have started the group without that founder.
func findIntactFounder(observed *observation.Snapshot, group *clustermap.Group) *observation.ReplicaReport {
	isMajorityLost := findNewestReplica(observed, group, func(report *observation.ReplicaReport) bool { return report.Has(observation.MajorityLost) }) != nil
	if !isMajorityLost || !isInTermZero(observed, group) {
		return nil
	}
	return findNewestReplica(observed, group, func(report *observation.ReplicaReport) bool {
		return report.ID == topology.NewReplicaID(report.ID.Node(), 0) && !report.Has(observation.LostData|observation.Damaged)
	})
}

// preferFormerReplica lets an orphan replace kept, which may be nil, if its log is newer, or as new and its rank is higher.
// A voter that is not known to have lost data is never replaced by an orphan of a lower rank.
// The metadata group needs a member to run its controller, and continues from the cached maps anyway.
func preferFormerReplica(observed *observation.Snapshot, recovery *ForcedRecovery, kept *observation.ReplicaReport) {
	group := recovery.group
	if group.Shard == topology.MetadataShard || recovery.survivor == 0 {
		return
	}
	var best *observation.ReplicaReport
	if recovery.LastIndex > 0 && recovery.survivor != group.Move.Add && !kept.Has(observation.LostData) {
		best = kept
	}
	isBetter := func(report, other *observation.ReplicaReport) bool {
		order := cmp.Compare(rankReplica(observed, report), rankReplica(observed, other))
		return order > 0 || order == 0 && other.LogEnd().IsOlderThan(report.LogEnd())
	}
	for _, id := range observed.FindOrphans(group) {
		report := observed.FindReplica(group.Shard, id)
		isCandidate := kept == nil || kept.LogEnd().IsOlderThan(report.LogEnd()) || kept.LogEnd() == report.LogEnd() && isBetter(report, kept)
		if report.LastIndex > 0 && isCandidate && (best == nil || isBetter(report, best)) {
			best = report
		}
	}
	if best == nil || best == kept {
		return
	}
	name := observed.Map.NodeName(best.ID.Node())
	if !recovery.isAbsent || recovery.emptyOrphan != 0 {
		recovery.RebuiltNodes = append(recovery.RebuiltNodes, recovery.Node)
	}
	isSurvivor := func(other string) bool { return other == name }
	recovery.RebuiltNodes = slices.DeleteFunc(recovery.RebuiltNodes, isSurvivor)
	recovery.LostNodes = slices.DeleteFunc(recovery.LostNodes, isSurvivor)
	recovery.Node = name
	recovery.survivor = best.ID
	recovery.LastIndex = best.LastIndex
	recovery.IsDamaged = best.Has(observation.Damaged)
	recovery.isAbsent = false
	recovery.emptyOrphan = 0
}

// rankReplica returns 0 for a damaged replica, 1 for an intact one that cannot write, and 2 for a working one.
func rankReplica(observed *observation.Snapshot, report *observation.ReplicaReport) int {
	switch {
	case report.Has(observation.Damaged):
		return 0
	case observed.HasDiskFailure(report.ID.Node()):
		return 1
	}
	return 2
}

// recordDiscardedLog makes recovery list the newest log of all reported replicas, members or not, if that is newer than keptLogEnd.
func recordDiscardedLog(observed *observation.Snapshot, recovery *ForcedRecovery, keptLogEnd consensus.Position) {
	newestLogEnd := keptLogEnd
	for _, report := range observed.Replicas[recovery.group.Shard] {
		if newestLogEnd.IsOlderThan(report.LogEnd()) {
			newestLogEnd = report.LogEnd()
			recovery.DiscardedLastIndex = report.LastIndex
			recovery.DiscardedNode = observed.Map.NodeName(report.ID.Node())
		}
	}
}

// isMemberLost reports whether a member, whose report may be nil, is absent or has lost data. newest is the member with the newest log.
func isMemberLost(report, newest *observation.ReplicaReport) bool {
	return report == nil || report.Has(observation.LostData) || report.Has(observation.Recovering) && report.LastIndex == 0 && newest.LastIndex > 0
}

// awaitsOnlyMetadataGroup reports whether a data shard will elect a leader once the metadata group has one:
// all of its nodes answer and can write, and only a minority has lost data.
func awaitsOnlyMetadataGroup(observed *observation.Snapshot, group *clustermap.Group) bool {
	if group.Shard == topology.MetadataShard || observed.FindLeader(topology.MetadataShard) != nil {
		return false
	}
	newest := findNewestReplica(observed, group, func(*observation.ReplicaReport) bool { return true })
	lostCount := 0
	for _, id := range group.Members() {
		report := observed.FindReplica(group.Shard, id)
		if observed.Reports[id.Node()] == nil || observed.HasDiskFailure(id.Node()) || report != nil && report.Has(observation.MajorityLost|observation.Diverged) {
			return false
		}
		if isMemberLost(report, newest) {
			lostCount++
		}
	}
	// A learner can commit its promotion, and later entries, with a majority of the enlarged group.
	hasLostLearner := len(listUnmappedLostNodes(observed, group)) > 0
	return lostCount <= len(group.Replicas)/2 && (!hasLostLearner || lostCount+1 <= (len(group.Replicas)+1)/2)
}

// listUnmappedLostNodes returns the nodes outside group that have answered without a replica that a member's poll awaits.
// A log names that replica, and the map may lag behind the log. Founders do not count, because an emptied one first awaits the others.
func listUnmappedLostNodes(observed *observation.Snapshot, group *clustermap.Group) (nodes []topology.NodeID) {
	for _, member := range observed.ListReportedMembers(group) {
		for _, id := range observed.FindReplica(group.Shard, member).AwaitedPeers {
			isFounder := id == topology.NewReplicaID(id.Node(), 0)
			if !isFounder && group.ReplicaOn(id.Node()) == 0 && observed.IsMissing(group.Shard, id) && !slices.Contains(nodes, id.Node()) {
				nodes = append(nodes, id.Node())
			}
		}
	}
	return nodes
}

// listBlockingNodes returns the unreachable nodes whose maps a replica of the metadata group awaits in collectMaps, if no vouch can end that wait.
func listBlockingNodes(observed *observation.Snapshot, group *clustermap.Group, report *observation.ReplicaReport) (names []string) {
	if group.Shard != topology.MetadataShard || report == nil || !report.Has(observation.Polling) || report.VouchRefusal == "" {
		return nil
	}
	for _, node := range observed.Map.Nodes {
		if !node.Dead && observed.Reports[node.ID] == nil {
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
func isRolledBack(observed *observation.Snapshot, group *clustermap.Group, newest *observation.ReplicaReport) bool {
	return newest != nil && consensus.EpochOf(newest.LastTerm) < group.Epoch &&
		!slices.ContainsFunc(group.Replicas, func(id topology.ReplicaID) bool { return observed.FindReplica(group.Shard, id) == nil })
}

// needsRolledBackVoter reports whether every majority of the voters in the newest log has one that has lost all entries of the group's epoch.
func needsRolledBackVoter(observed *observation.Snapshot, group *clustermap.Group, newest *observation.ReplicaReport) bool {
	if newest == nil || len(newest.Voters) == 0 {
		return false
	}
	return !newest.HasQuorum(func(id topology.ReplicaID) bool {
		report := observed.FindReplica(group.Shard, id)
		return report == nil || consensus.EpochOf(report.LastTerm) >= group.Epoch
	})
}

// isEmptied reports whether no member has a log, and every voter has lost its data. Such a voter may
// take the founders for its membership, and await replicas that no longer exist.
func isEmptied(observed *observation.Snapshot, group *clustermap.Group, newest *observation.ReplicaReport) bool {
	return newest != nil && newest.LastIndex == 0 && !slices.ContainsFunc(group.Replicas, func(id topology.ReplicaID) bool {
		report := observed.FindReplica(group.Shard, id)
		return report == nil || !report.Has(observation.LostData)
	})
}

// findNewestReplica returns the report of the eligible member with the newest log, or nil. Of equal logs with entries, it prefers one without known loss.
func findNewestReplica(
	observed *observation.Snapshot, group *clustermap.Group, isEligible func(*observation.ReplicaReport) bool,
) (newest *observation.ReplicaReport) {
	for _, id := range group.Members() {
		report := observed.FindReplica(group.Shard, id)
		if report == nil || !isEligible(report) {
			continue
		}
		if newest == nil || newest.LogEnd().IsOlderThan(report.LogEnd()) ||
			newest.LogEnd() == report.LogEnd() && report.LastIndex > 0 && newest.Has(observation.LostData) && !report.Has(observation.LostData) {
			newest = report
		}
	}
	return newest
}

// chooseSurvivor returns newest, unless that is damaged or cannot write, and a working voter has a log that is as new or not known to have lost data.
// A sole replica that is damaged can be neither repaired nor copied.
func chooseSurvivor(observed *observation.Snapshot, group *clustermap.Group, newest *observation.ReplicaReport) *observation.ReplicaReport {
	isWorking := func(report *observation.ReplicaReport) bool {
		return !report.Has(observation.Damaged) && !observed.HasDiskFailure(report.ID.Node())
	}
	if newest == nil || isWorking(newest) {
		return newest
	}
	isIntact := func(report *observation.ReplicaReport) bool {
		isComplete := report.LastIndex > 0 && !report.Has(observation.LostData) && report.ID != group.Move.Add
		return !report.Has(observation.Damaged) && (isComplete || report.LogEnd() == newest.LogEnd())
	}
	working := findNewestReplica(observed, group, func(report *observation.ReplicaReport) bool { return isIntact(report) && isWorking(report) })
	// Space can be freed, but damage stays.
	return cmp.Or(working, findNewestReplica(observed, group, isIntact), newest)
}

// hasHealthyMajority reports whether the voters in the newest log can elect a leader. The target of a move counts only once it is one of them.
func hasHealthyMajority(observed *observation.Snapshot, group *clustermap.Group, newest *observation.ReplicaReport) bool {
	if newest != nil && newest.LastTerm <= observed.Map.RestoredTerm { // The first election needs every founder.
		return observed.CountHealthy(group) == len(group.Replicas)
	}
	isHealthy := func(id topology.ReplicaID) bool { return observed.IsHealthy(group.Shard, id) }
	if newest != nil && len(newest.Voters) > 0 {
		return newest.HasQuorum(isHealthy)
	}
	return consensus.Membership{Voters: group.Members()}.HasQuorum(isHealthy)
}
