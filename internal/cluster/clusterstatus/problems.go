package clusterstatus

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Health sums up a cluster's problems.
type Health string

// The values of Health.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"    // Every shard has a leader, and there is a problem of SeverityWarning.
	Unavailable Health = "unavailable" // There is a problem of SeverityCritical.
)

// Problem is a condition that affects some nodes or shards, and what to do about it.
type Problem struct {
	Severity  observation.Severity `json:"severity"`
	Condition string               `json:"condition"`
	Subjects  []string             `json:"subjects"`
	Remedy    string               `json:"remedy"`
}

// ListGroups returns the data shards followed by the metadata group.
func (s Status) ListGroups() []ShardStatus { return append(slices.Clip(s.Shards), s.Metadata) }

// ListActiveShards returns the data shards that are not pending.
func (s Status) ListActiveShards() []ShardStatus { return s.Shards[:len(s.Shards)-s.PendingShardCount] }

func (s Status) isPending(shard ShardStatus) bool {
	return s.PendingShardCount > 0 && shard.ID != topology.MetadataShard && int(shard.ID) >= len(s.ListActiveShards())
}

// CountLeaders returns the number of data shards that have a leader.
func (s Status) CountLeaders() int {
	count := 0
	for _, node := range s.Nodes {
		count += node.LeaderCount
	}
	return count
}

// Summarize describes the cluster in one line.
func (s Status) Summarize() string {
	reachableCount := 0
	for _, node := range s.Nodes {
		if node.IsReachable {
			reachableCount++
		}
	}
	series := "an unknown number of"
	if s.CountLeaders() == len(s.Shards) && !s.IsScoped {
		var seriesCount int64
		for _, shard := range s.Shards {
			if shard.SeriesCount != nil {
				seriesCount += *shard.SeriesCount
			}
		}
		series = fmt.Sprint(seriesCount)
	}
	return fmt.Sprintf("%d/%d nodes up, %d/%d shards have a leader, %s series", reachableCount, len(s.Nodes), s.CountLeaders(), len(s.Shards), series)
}

// Diagnose sets Problems and Health from the other fields.
func (s *Status) Diagnose() {
	s.Problems = s.FindProblems()
	s.Health = Healthy
	for _, problem := range s.Problems {
		if problem.Severity == observation.SeverityCritical {
			s.Health = Unavailable
		} else if problem.Severity == observation.SeverityWarning && s.Health == Healthy {
			s.Health = Degraded
		}
	}
}

// The conditions that neither reduce redundancy nor end by themselves.
const (
	seriesLimitCondition   = "Shards that refuse new series, or soon will"
	fullDirectoryCondition = "Nodes whose directory is full, so that new turbines are refused"
	retentionCondition     = "Nodes that cannot expire the cluster's data on time"
	clockCondition         = "Nodes whose clock disagrees with the cluster's time"
)

// IsOnlyAtLimits reports whether the cluster is degraded by nothing but the series limit, a full directory, retention or a clock.
func (s Status) IsOnlyAtLimits() bool {
	return s.Health == Degraded && len(s.Problems) > 0 && !slices.ContainsFunc(s.Problems, func(problem Problem) bool {
		return problem.Severity != observation.SeverityNotice &&
			!slices.Contains([]string{seriesLimitCondition, fullDirectoryCondition, retentionCondition, clockCondition}, problem.Condition)
	})
}

// problemList merges the subjects of equal conditions.
type problemList []Problem

func (list *problemList) add(severity observation.Severity, condition, subject, remedy string) {
	index := slices.IndexFunc(*list, func(problem Problem) bool { return problem.Condition == condition })
	if index < 0 {
		index = len(*list)
		*list = append(*list, Problem{Severity: severity, Condition: condition, Remedy: remedy})
	}
	if problem := &(*list)[index]; !slices.Contains(problem.Subjects, subject) {
		problem.Subjects = append(problem.Subjects, subject)
	}
}

// FindProblems returns everything that differs from a healthy cluster at rest. Remedies that risk no data come first.
func (s Status) FindProblems() []Problem {
	problems := problemList{}
	if s.IsSplitTied { // The other remedies would destroy both sides.
		problems.add(observation.SeverityCritical, "Nodes on both sides of a split, stopped because nothing shows which side ran on old disks",
			strings.Join(s.StaleNodes, ", "), "Choose "+mapsync.TieRemedy+".")
		return problems
	}
	for _, name := range s.StaleNodes {
		problems.add(observation.SeverityWarning, "Stale nodes, stopped after a split of the cluster", name,
			"They ran on old disks apart from the present cluster, which lacks the writes that they accepted. "+
				"Send clients to the other nodes, and start these on empty data directories.")
	}
	for _, node := range s.Nodes {
		problems.addNodeProblems(node, s.IsHealingSuspended)
		problems.addDiskProblems(node)
		problems.addTieringProblem(node)
		problems.addClockProblem(node)
	}
	problems.addBlockingDisks(s)
	problems.addSetAsideReplicas(s)
	problems.addControllerFailure(s)
	problems.addWaitingRecoveries(s)
	zones, hosts := map[string]string{}, map[string]string{}
	for _, node := range s.Nodes {
		zones[node.Name], hosts[node.Name] = node.Zone, node.Host
	}
	hasSeveralZones := slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Zone != s.Nodes[0].Zone })
	// No other machine can join a cluster on loopback addresses, such as that of `sensorlog dev`.
	isLocalCluster := !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool {
		address, _ := netip.ParseAddrPort(node.PeerAddress) // A host name gives the zero value.
		return node.Host != s.Nodes[0].Host || !address.Addr().IsLoopback()
	})
	for _, shard := range s.ListGroups() {
		if s.isPending(shard) {
			problems.addPendingShard(shard)
			continue
		}
		problems.addShardProblems(shard, s.Nodes)
		if hasSeveralZones {
			problems.addSharedDomain(shard, "zone", zones)
		}
		if !isLocalCluster {
			problems.addSharedDomain(shard, "host", hosts)
		}
	}
	problems.addSeriesLimit(s.Shards)
	problems.addFullDirectory(s)
	problems.addDirectoryWait(s)
	problems.addRetentionProblem(s)
	return problems
}

func (list *problemList) addNodeProblems(node NodeStatus, isHealingSuspended bool) {
	switch {
	case node.State == NodeStale:
	case node.IsCertificateExpired:
		list.add(observation.SeverityWarning, "Unreachable nodes whose certificate has expired", node.Name,
			"Renew it with `sensorlog certificates`, and restart them. If it should be valid, check the clocks.")
	case node.State == NodeDrained && !node.IsReachable:
		list.add(observation.SeverityWarning, "Unreachable drained nodes", node.Name, "Restart them, or run `sensorlog node remove NAME`.")
	case node.State == NodeDrained:
		list.add(observation.SeverityNotice, "Drained nodes", node.Name, "Run `sensorlog node remove NAME`, or `sensorlog node activate NAME` to use one again.")
	case node.State == clustermap.NodeDraining || node.State == clustermap.NodeLeaving:
		severity := observation.SeverityNotice
		condition := "Nodes that are moving their replicas away"
		if !node.IsReachable {
			severity = observation.SeverityWarning
			condition = "Unreachable nodes whose replicas are being rebuilt elsewhere"
		}
		list.add(severity, condition, node.Name, "Wait. If the replica count does not fall, add a node or free disk space.")
	case node.IsReachable:
	case isHealingSuspended:
		list.add(observation.SeverityWarning, "Unreachable nodes, too many for automatic healing", node.Name,
			"Restore them or the network. Run `sensorlog node remove NAME` for each that is gone for good.")
	case node.State == NodeDead:
		list.add(observation.SeverityWarning, "Dead nodes", node.Name,
			"Their replicas are rebuilt on spare nodes, if any. Restart them, or run `sensorlog node remove NAME`.")
	default:
		list.add(observation.SeverityWarning, "Unreachable nodes", node.Name, "Restart them. After --heal-delay their replicas are rebuilt on spare nodes, if any.")
	}
}

// addWaitingRecoveries lists the replicas that wait for a peer or for the metadata group. One command serves several nodes.
func (list *problemList) addWaitingRecoveries(s Status) {
	var vouchableNodes []string
	for _, shard := range s.ListGroups() {
		for _, replica := range shard.Replicas {
			if replica.isWaiting(s, shard) && replica.VouchRefusal == "" && !slices.Contains(vouchableNodes, replica.Node) {
				vouchableNodes = append(vouchableNodes, replica.Node)
			}
		}
	}
	var refused problemList
	for _, shard := range s.ListGroups() {
		for _, replica := range shard.Replicas {
			if !replica.isWaiting(s, shard) || s.isPending(shard) {
				continue
			}
			awaited := "the nodes of the metadata group"
			if len(replica.AwaitedNodes) > 0 {
				awaited = strings.Join(replica.AwaitedNodes, " and ")
			} else if shard.ID == topology.MetadataShard {
				awaited = "the unreachable nodes"
			}
			name := clustermap.FormatShard(shard.ID)
			condition := fmt.Sprintf("Shards that are recovering on %s and wait for %s", replica.Node, awaited)
			switch {
			case replica.VouchRefusal != "":
				refused.add(observation.SeverityWarning, condition, name, fmt.Sprintf("Start %s. Vouching for %s is refused: %s.", awaited, replica.Node, replica.VouchRefusal))
			case len(vouchableNodes) > 1:
				list.add(observation.SeverityWarning, "Shards that wait for unreachable nodes after a reboot of several nodes", name,
					"Start the unreachable nodes. If that is impossible and no disk was replaced or restored, as after a power loss, run `sensorlog node vouch --all`.")
			default:
				list.add(observation.SeverityWarning, condition, name,
					fmt.Sprintf("Start %s. If that is impossible and the disk of %s was neither replaced nor restored, run `sensorlog node vouch %[2]s`.", awaited, replica.Node))
			}
		}
	}
	*list = append(*list, refused...)
}

// isWaiting reports whether the replica's recovery needs a peer, or a cluster map that it cannot read now.
func (r ReplicaStatus) isWaiting(s Status, shard ShardStatus) bool {
	return r.State == ReplicaRecovering && !r.IsMajorityLost && (len(r.AwaitedNodes) > 0 || s.Metadata.Leader == "" && shard.Leader == "")
}

func (list *problemList) addPendingShard(shard ShardStatus) {
	name := clustermap.FormatShard(shard.ID)
	if slices.ContainsFunc(shard.Replicas, func(replica ReplicaStatus) bool { return replica.IsMajorityLost }) {
		list.add(observation.SeverityWarning, "Added shards that cannot start, because their majority may have empty, old or damaged disks", name,
			"Restore one of the current disks, or run `sensorlog node force-recovery`.")
		return
	}
	list.add(observation.SeverityWarning, "Added shards that are not in use yet", name,
		"Wait: they start once each has a leader, which needs two of the shard's nodes, or all if one has restarted meanwhile. "+
			"If those are gone for good, run `sensorlog node force-recovery`; these shards hold no data.")
}

func (list *problemList) addShardProblems(shard ShardStatus, nodes []NodeStatus) {
	name := clustermap.FormatShard(shard.ID)
	if shard.Leader == "" {
		severity := observation.SeverityCritical
		condition := "Shards without a leader"
		if shard.ID == topology.MetadataShard {
			severity = observation.SeverityWarning
			condition = "Groups without a leader, so that joins, moves, new turbines and settings wait"
		}
		list.add(severity, condition, name,
			"An election takes a few seconds and a majority. Only if a majority is lost for good, see `sensorlog node force-recovery`.")
	}
	hasDiskFailure := func(name string) bool {
		return slices.ContainsFunc(nodes, func(node NodeStatus) bool { return node.Name == name && node.DiskFailure != "" })
	}
	switch {
	case shard.MovingTo != "" && hasDiskFailure(shard.MovingTo):
		list.add(observation.SeverityWarning, "Shards that cannot move to "+shard.MovingTo+" because of its disk", name, diskRemedy)
	case shard.MoveWait != nil:
		list.add(observation.SeverityWarning, "Shards whose move waits because "+shard.MoveWait.Reason, name, shard.MoveWait.Remedy)
	case shard.MovingFrom != "" || shard.MovingTo != "":
		list.add(observation.SeverityNotice, "Shards that are moving", name, "Wait. A move that makes no progress becomes a warning.")
	}
	// A learner neither votes nor has all data yet.
	voters := slices.DeleteFunc(slices.Clone(shard.Replicas), func(replica ReplicaStatus) bool { return replica.State == ReplicaLearner })
	if len(voters) < clustermap.ReplicationFactor {
		severity := observation.SeverityWarning
		if len(nodes) == 1 {
			severity = observation.SeverityNotice
		}
		list.add(severity, fmt.Sprintf("Shards with fewer than %d replicas", clustermap.ReplicationFactor), name,
			"Replicas are added as soon as there are nodes with free disk space.")
	}
	for _, replica := range shard.Replicas {
		isCatchingUp := replica.State == ReplicaCatchingUp || replica.State == ReplicaRecovering && len(replica.AwaitedNodes) == 0 && shard.Leader != ""
		switch {
		case replica.IsMajorityLost:
			list.add(observation.SeverityWarning, "Shards whose majority has empty, old or damaged disks", name,
				"Acknowledged writes may be lost. Restore one of the current disks, or run `sensorlog node force-recovery`.")
		case replica.State == ReplicaDiverged:
			list.add(observation.SeverityWarning, "Shards that have stopped on "+replica.Node+" because their log contradicts the leader's", name,
				"More than one old disk has returned, or one from before a forced recovery. Find out which nodes ran on old disks, and stop all of them. "+
					"Then run `sensorlog node force-recovery`, and start them on empty data directories.")
		case replica.LacksDownloadSpace && (isCatchingUp || replica.State == ReplicaDamaged):
			list.add(observation.SeverityWarning, "Shards whose download does not fit on the disk of "+replica.Node, name, downloadSpaceRemedy)
		case isCatchingUp && hasDiskFailure(replica.Node):
			list.add(observation.SeverityWarning, "Shards that cannot catch up on "+replica.Node+" because of its disk", name, diskRemedy)
		case isCatchingUp:
			list.add(observation.SeverityWarning, "Shards that are catching up on "+replica.Node, name,
				"Wait. If the lag does not fall, check the node's disk, its network to the leaders, and --transfer-rate.")
		case replica.State == ReplicaDamaged && len(voters) == 1:
			list.add(observation.SeverityWarning, "Shards with damaged files on "+replica.Node+", their only replica", name,
				"They cannot be replicated or backed up. Restore a backup, or run the deletion that `sensorlog verify` prints; if the damage remains, export the rest into a new cluster.")
		case replica.State == ReplicaDamaged:
			list.add(observation.SeverityWarning, "Shards with damaged files on "+replica.Node, name, "They are repaired from a peer. Check the disk.")
		case replica.State == ReplicaMissing:
			list.add(observation.SeverityWarning, "Shards whose replica is missing on "+replica.Node, name,
				"It is recreated as soon as another replica of the shard is running.")
		}
	}
}

// addSharedDomain reports a zone or host whose failure would take the majority of a shard at rest. domains maps node names to those of kind.
func (list *problemList) addSharedDomain(shard ShardStatus, kind string, domains map[string]string) {
	if shard.MovingFrom != "" || shard.MovingTo != "" {
		return
	}
	replicaCounts := map[string]int{}
	for _, replica := range shard.Replicas {
		domain := domains[replica.Node]
		replicaCounts[domain]++
		if replicaCounts[domain] > max(1, len(shard.Replicas)/2) {
			list.add(observation.SeverityNotice, fmt.Sprintf("Shards whose majority shares %s %q", kind, domain), clustermap.FormatShard(shard.ID),
				fmt.Sprintf("They stop if that %[1]s fails. Add nodes with free disk space until there are three %[1]ss; replicas then move automatically.", kind))
		}
	}
}

// addSeriesLimit names the widest tag of all shards, because one shard can fill the memory of its nodes for the others.
func (list *problemList) addSeriesLimit(shards []ShardStatus) {
	for _, shard := range shards {
		if !shard.IsNearSeriesLimit {
			continue
		}
		widest := slices.MaxFunc(shards, func(left, right ShardStatus) int { return left.WidestTag.ValueCount - right.WidestTag.ValueCount })
		cause := fmt.Sprintf("values of the tag %q", widest.WidestTag.Name)
		if widest.WidestTag.Name == row.FieldLabel {
			cause = "field keys"
		}
		list.add(observation.SeverityWarning, seriesLimitCondition, clustermap.FormatShard(shard.ID), fmt.Sprintf(
			"Shard %d has %d %s. If they are a mistake, fix the sender and remove them with `sensorlog delete`. Otherwise raise --memory-limit or --series-limit, or add nodes. "+
				"A source that has had 8,388,608 fields must be deleted as a whole, or get another tag value.",
			widest.ID, widest.WidestTag.ValueCount, cause))
	}
}

func (list *problemList) addControllerFailure(s Status) {
	if s.ControllerFailure != "" {
		list.add(observation.SeverityWarning, fmt.Sprintf("Nodes whose controller does not work, so that joins, moves, healing and settings wait (%s)", s.ControllerFailure),
			s.Metadata.Leader, "Restart the node, so that another one takes over. If that one fails too, check the logs and disks of the metadata group.")
	}
}

func (list *problemList) addFullDirectory(s Status) {
	if s.IsDirectoryFull {
		list.add(observation.SeverityWarning, fullDirectoryCondition, s.Metadata.Leader,
			"If names are a mistake, remove them with `sensorlog delete` and run `sensorlog directory rebuild`. Otherwise raise --directory-limit on all nodes.")
	}
}

func (list *problemList) addDirectoryWait(s Status) {
	if s.DirectoryWait != "" {
		list.add(observation.SeverityWarning, "Nodes whose directory waits for the shards, so that new turbines get 503", s.Metadata.Leader,
			fmt.Sprintf("Wait, or start a node of each shard that has none running: %s.", s.DirectoryWait))
	}
}

func (list *problemList) addClockProblem(node NodeStatus) {
	skew, direction := time.Duration(node.ClockSkewSeconds)*time.Second, "ahead"
	if skew < 0 {
		direction = "behind"
	}
	if skew != 0 {
		list.add(observation.SeverityWarning, clockCondition, node.Name,
			fmt.Sprintf("Check their time synchronization, such as NTP. The clock of %s is %v %s.", node.Name, skew.Abs(), direction))
	}
}

func (list *problemList) addRetentionProblem(s Status) {
	if problem := s.RetentionProblem; problem.Message != "" {
		list.add(problem.Severity, retentionCondition, s.Metadata.Leader, "The node reports that "+problem.Message+".")
	}
}
