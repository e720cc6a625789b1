package placement

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// NodeLoad is the part of nodeLoad that tests check.
type NodeLoad struct {
	ID                                 topology.NodeID
	CoreCount, ReplicaLoad, LeaderLoad float64
}

func ListNodeLoads(observed *observation.Snapshot) (loads []NodeLoad) {
	for _, node := range newPlanner(observed, Constraints{}).nodes {
		loads = append(loads, NodeLoad{node.ID, node.coreCount, node.replicaLoad, node.leaderLoad})
	}
	return loads
}

func MeasureUtilization(report *observation.NodeReport) float64 {
	return measureDisk(report).computeUtilization(0)
}

const SoleReplicaMoveFactor = soleReplicaMoveFactor
const HighDiskUtilization = highDiskUtilization
const MaxMovesPerSource = maxMovesPerSource
const LargeMetadataGroupSize = largeMetadataGroupSize

var ComputeRequiredBytes = computeRequiredBytes
