package metadata

import (
	"fmt"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// Problem is a condition that affects some nodes or shards, and what to do about it.
type Problem struct {
	Condition string
	Subjects  []string
	Remedy    string
}

// ListGroups returns the data shards followed by the metadata group.
func (s Status) ListGroups() []ShardStatus { return append(slices.Clip(s.Shards), s.Metadata) }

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
	reachableCount, seriesCount := 0, int64(0)
	for _, node := range s.Nodes {
		if node.IsReachable {
			reachableCount++
		}
	}
	for _, shard := range s.Shards {
		seriesCount += shard.SeriesCount
	}
	return fmt.Sprintf("%d/%d nodes up, %d/%d shards have a leader, %d series", reachableCount, len(s.Nodes), s.CountLeaders(), len(s.Shards), seriesCount)
}

// problemList merges the subjects of equal conditions.
type problemList []Problem

func (list *problemList) add(condition, subject, remedy string) {
	index := slices.IndexFunc(*list, func(problem Problem) bool { return problem.Condition == condition })
	if index < 0 {
		index, *list = len(*list), append(*list, Problem{Condition: condition, Remedy: remedy})
	}
	if problem := &(*list)[index]; !slices.Contains(problem.Subjects, subject) {
		problem.Subjects = append(problem.Subjects, subject)
	}
}

// FindProblems returns everything that differs from a healthy cluster at rest.
func (s Status) FindProblems() []Problem {
	var problems problemList
	for _, node := range s.Nodes {
		switch {
		case node.State == NodeDrained:
			problems.add("Drained nodes", node.Name, "Run `sensorlog node remove NAME`, or `sensorlog node activate NAME` to use one again.")
		case node.State == NodeDraining || node.State == NodeLeaving:
			problems.add("Nodes that are moving their replicas away", node.Name, "Wait. If the replica count does not fall, add a node or free disk space.")
		case node.IsReachable:
		case s.IsHealingSuspended:
			problems.add("Unreachable nodes, too many for automatic healing", node.Name,
				"Restore them or the network. Run `sensorlog node remove NAME` for each that is gone for good.")
		case node.State == NodeDead:
			problems.add("Dead nodes", node.Name, "Their replicas are rebuilt on spare nodes, if any. Restart them, or run `sensorlog node remove NAME`.")
		default:
			problems.add("Unreachable nodes", node.Name, "Restart them. After --heal-delay their replicas are rebuilt on spare nodes, if any.")
		}
	}
	for _, shard := range s.ListGroups() {
		problems.addShardProblems(shard, s.Metadata.Leader != "")
	}
	problems.addSeriesLimit(s.Shards)
	return problems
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
		list.add("Shards that refuse new series, or soon will", FormatShard(shard.ID), fmt.Sprintf(
			"Shard %d has %d %s. If they are a mistake, fix the sender and remove them with `sensorlog delete`. Otherwise raise --memory-limit or --series-limit, or add nodes.",
			widest.ID, widest.WidestTag.ValueCount, cause))
	}
}

func (list *problemList) addShardProblems(shard ShardStatus, hasMetadataLeader bool) {
	name := FormatShard(shard.ID)
	if shard.Leader == "" {
		list.add("Shards without a leader", name,
			"An election takes a few seconds and a majority. If a majority is lost for good, see `sensorlog node force-recovery`.")
	}
	if shard.MovingFrom != "" || shard.MovingTo != "" {
		list.add("Shards that are moving", name, "No action is needed.")
	} else if len(shard.Replicas) < ReplicationFactor {
		list.add(fmt.Sprintf("Shards with fewer than %d replicas", ReplicationFactor), name, "Add nodes or free disk space; replicas are then added automatically.")
	}
	for _, replica := range shard.Replicas {
		switch {
		case replica.IsMajorityLost:
			list.add("Shards whose majority has empty disks", name,
				"Acknowledged writes may be lost. Restore one of those disks, or run `sensorlog node force-recovery`.")
		case replica.State == ReplicaRecovering && len(replica.AwaitedNodes) > 0:
			peers := strings.Join(replica.AwaitedNodes, " and ")
			list.add(fmt.Sprintf("Shards that are recovering on %s and wait for %s", replica.Node, peers), name,
				fmt.Sprintf("Start %s. If that is impossible and the disk of %s was neither replaced nor restored, run `sensorlog node vouch %[2]s`.", peers, replica.Node))
		case replica.State == ReplicaRecovering && !hasMetadataLeader && shard.ID != topology.MetadataShard:
			list.add(fmt.Sprintf("Shards that are recovering on %s and may wait for the metadata group", replica.Node), name,
				fmt.Sprintf("Start the metadata group's nodes. If that is impossible and the disk of %s was neither replaced nor restored, run `sensorlog node vouch %[1]s`.", replica.Node))
		case replica.State == ReplicaRecovering || replica.State == ReplicaCatchingUp:
			list.add("Shards that are catching up on "+replica.Node, name, "No action is needed.")
		case replica.State == ReplicaDamaged:
			list.add("Shards with damaged files on "+replica.Node, name, "They are repaired from a peer. Check the disk.")
		case replica.State == ReplicaMissing:
			list.add("Shards whose replica is missing on "+replica.Node, name, "It is recreated as soon as another replica of the shard is running.")
		}
	}
}
