package placement

import (
	"cmp"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

const (
	// balanceMargin is the share of a shard's weight by which the source must be above, and the
	// target below, their common load per core. At 0.5 a move could merely swap the imbalance.
	balanceMargin = 0.75
	// reservedDiskBytes is the free space that is never available to segments.
	reservedDiskBytes = 256 << 20
	// maxMergeRoomBytes bounds the space for a new replica's merges. A merge that finds none is retried, and loses nothing.
	maxMergeRoomBytes = 1 << 30
	// A node receives replicas for the sake of load up to lowDiskUtilization. Above highDiskUtilization it
	// moves replicas to nodes that stay below the former, or diskUtilizationMargin below itself.
	lowDiskUtilization    = 0.7
	highDiskUtilization   = 0.8
	diskUtilizationMargin = 0.02
)

// replicaDemand is what one replica of a shard takes of a node.
type replicaDemand struct {
	weight    float64
	diskBytes int64
}

// diskUse describes a node's volume. Whatever else the volume holds is outside capacityBytes.
type diskUse struct{ segmentBytes, capacityBytes int64 }

func measureDisk(report *observation.NodeReport) diskUse {
	var segmentBytes int64
	for index := range report.Replicas {
		segmentBytes += report.Replicas[index].DiskBytes
	}
	return diskUse{segmentBytes, segmentBytes + report.FreeBytes}
}

// computeUtilization returns the used share of the capacity after addedBytes more.
func (d diskUse) computeUtilization(addedBytes int64) float64 {
	return float64(d.segmentBytes+addedBytes+reservedDiskBytes) / float64(max(d.capacityBytes, 1))
}

func (d diskUse) computeFreeBytes() int64 { return d.capacityBytes - d.segmentBytes }

// computeRequiredBytes returns the free space that a node needs to receive a replica.
func computeRequiredBytes(replicaBytes int64) int64 {
	return replicaBytes + min(replicaBytes/4, maxMergeRoomBytes) + reservedDiskBytes
}

func (d diskUse) canHold(replicaBytes int64) bool {
	return d.computeFreeBytes() >= computeRequiredBytes(replicaBytes)
}

// nodeLoad is a node's capacity, and its share of the replicas and preferred leaders once all moves have finished.
type nodeLoad struct {
	*clustermap.Node
	zoneIndex, hostIndex    int
	coreCount               float64
	replicaLoad, leaderLoad float64
	disk                    diskUse
	isAvoided               bool
}

func (n *nodeLoad) addReplica(demand replicaDemand) {
	n.replicaLoad += demand.weight
	n.disk.segmentBytes += demand.diskBytes
}

func (n *nodeLoad) removeReplica(demand replicaDemand) {
	n.addReplica(replicaDemand{-demand.weight, -demand.diskBytes})
}

// canAcceptLoad reports whether the node may receive a replica that could also stay where it is.
func (n *nodeLoad) canAcceptLoad(demand replicaDemand) bool {
	return !n.isAvoided && n.disk.computeUtilization(demand.diskBytes) <= lowDiskUtilization
}

// setCapacities takes each node's disk and cores from its report. While any node
// runs a version that reports no cores, all count as equal.
func (l *layout) setCapacities(observed *observation.Snapshot) {
	areCoresKnown := true
	for _, report := range observed.Reports {
		areCoresKnown = areCoresKnown && report.CoreCount > 0
	}
	for id, report := range observed.Reports {
		node := l.nodesByID[id]
		node.disk.capacityBytes = measureDisk(report).capacityBytes
		if areCoresKnown {
			node.coreCount = float64(report.CoreCount)
		}
	}
}

// compareTargets orders nodes by their disk utilization above lowDiskUtilization, and then by load per core.
func compareTargets(a, b *nodeLoad, demand replicaDemand) int {
	margin := balanceMargin * demand.weight
	return cmp.Or(
		cmp.Compare(max(a.disk.computeUtilization(demand.diskBytes), lowDiskUtilization), max(b.disk.computeUtilization(demand.diskBytes), lowDiskUtilization)),
		cmp.Compare((a.replicaLoad+margin)/a.coreCount, (b.replicaLoad+margin)/b.coreCount))
}

// isWorthMoving reports whether moving weight lowers the sum of load squared over cores by a margin.
func isWorthMoving(weight, sourceLoad, sourceCores, targetLoad, targetCores float64) bool {
	return weight > 0 && (sourceLoad-balanceMargin*weight)/sourceCores > (targetLoad+balanceMargin*weight)/targetCores
}

// IsNearlyFull reports whether the node's disk utilization is high enough to move replicas away, should it last.
func IsNearlyFull(report *observation.NodeReport) bool {
	return measureDisk(report).computeUtilization(0) > highDiskUtilization
}
