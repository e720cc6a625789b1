package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	diskRemedy = "Free space on its disk, repair or replace the disk, or run `sensorlog node remove NAME`."

	// blockingDiskRemedy takes the names of the nodes. A forced recovery cannot durably fence a replica that cannot write.
	blockingDiskRemedy = "Free space on %s or repair the disk, or start the other nodes. If a disk is lost for good, stop its node, and then run `sensorlog node force-recovery`."
	// allDisksRemedy replaces it if no node could take over.
	allDisksRemedy = "On %s, remove files other than sensorlog's, or enlarge or repair the disk. Deletions and retention free space only once writes succeed again."

	diskReserveRemedy = "The remaining space is reserved for `sensorlog delete` and `sensorlog retention set`. Run one of them, enlarge the disks, or add nodes."

	setAsideRemedy = "They take disk space. Move the directories under replicas/set-aside to another disk, or delete them if the writes that were given up are not needed."

	downloadSpaceRemedy = "Move any replicas/shards/*/quarantine in its data directory to another disk, free other space, delete data, or run `sensorlog node remove NAME`."
)

func (list *problemList) addDiskProblems(node NodeStatus) {
	if node.DiskFailure != "" {
		list.add(observation.SeverityWarning, fmt.Sprintf("Nodes whose disk is full, failed or stalled (%s)", node.DiskFailure), node.Name, diskRemedy)
	} else if node.MergeFailure != "" {
		list.add(observation.SeverityWarning, fmt.Sprintf("Nodes that cannot merge segments (%s)", node.MergeFailure), node.Name, diskRemedy)
	}
}

// addSetAsideReplicas names the nodes with set-aside replicas while their space may be needed.
func (list *problemList) addSetAsideReplicas(s Status) {
	isSpaceNeeded := slices.ContainsFunc(s.ListGroups(), func(shard ShardStatus) bool {
		return shard.IsAtDiskReserve || shard.MoveWait != nil || len(shard.Replicas) < min(len(s.Nodes), clustermap.ReplicationFactor) ||
			slices.ContainsFunc(shard.Replicas, func(replica ReplicaStatus) bool { return replica.LacksDownloadSpace })
	})
	for _, node := range s.Nodes {
		if node.SetAsideCount > 0 && (isSpaceNeeded || node.DiskFailure != "" || node.MergeFailure != "") {
			list.add(observation.SeverityNotice, "Nodes with former replicas in replicas/set-aside", node.Name, setAsideRemedy)
		}
	}
}

// listBlockingDisks returns the nodes with a disk failure without which shard has no majority.
// They answer heartbeats, so the shard may have a leader that commits nothing.
func listBlockingDisks(shard ShardStatus, failedNodes []string) (names []string) {
	var voters, working []string
	for _, replica := range shard.Replicas {
		if replica.State == ReplicaLearner {
			continue
		}
		voters = append(voters, replica.Node)
		switch {
		case slices.Contains([]ReplicaState{ReplicaDown, ReplicaMissing, ReplicaDiverged, ReplicaRecovering}, replica.State):
		case slices.Contains(failedNodes, replica.Node):
			names = append(names, replica.Node)
		default:
			working = append(working, replica.Node)
		}
	}
	hasQuorum := func(nodes []string) bool {
		return consensus.HasQuorum(voters, shard.outgoingNode, shard.incomingNode, func(node string) bool { return slices.Contains(nodes, node) })
	}
	if hasQuorum(working) || !hasQuorum(slices.Concat(working, names)) {
		return nil
	}
	slices.Sort(names)
	return names
}

func (s Status) listNodesWithDiskFailure() (names []string) {
	for _, node := range s.Nodes {
		if node.DiskFailure != "" {
			names = append(names, node.Name)
		}
	}
	return names
}

// describeDiskRemedy returns the remedy for the blocking disks of the nodes in names.
func (s Status) describeDiskRemedy(names string) string {
	if slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.State == NodeUp && node.DiskFailure == "" }) {
		return fmt.Sprintf(blockingDiskRemedy, names)
	}
	return fmt.Sprintf(allDisksRemedy, names)
}

func (list *problemList) addBlockingDisks(s Status) {
	failedNodes := s.listNodesWithDiskFailure()
	for _, shard := range s.Shards {
		if names := strings.Join(listBlockingDisks(shard, failedNodes), " and "); names != "" {
			list.add(observation.SeverityCritical, "Shards that refuse writes because their majority needs the disk of "+names,
				clustermap.FormatShard(shard.ID), s.describeDiskRemedy(names))
		} else if shard.IsAtDiskReserve {
			list.add(observation.SeverityCritical, "Shards that refuse writes because their disks are nearly full", clustermap.FormatShard(shard.ID), diskReserveRemedy)
		}
	}
}

// DescribeDiskRefusal names the disks that block the writes of any group outside excludedShards, or returns "".
func (s Status) DescribeDiskRefusal(excludedShards []topology.ShardID) string {
	failedNodes := s.listNodesWithDiskFailure()
	var blockingNodes []string
	groupCount := 0
	for _, shard := range s.ListGroups() {
		if names := listBlockingDisks(shard, failedNodes); len(names) > 0 && !slices.Contains(excludedShards, shard.ID) {
			blockingNodes = append(blockingNodes, names...)
			groupCount++
		}
	}
	if groupCount == 0 {
		return ""
	}
	slices.Sort(blockingNodes)
	names := strings.Join(slices.Compact(blockingNodes), " and ")
	return fmt.Sprintf("%d shards refuse writes because their majority needs the full or failed disk of %s. %s", groupCount, names, s.describeDiskRemedy(names))
}
