package replica

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// A deletion or a retention floor frees space only after a log entry, a flush and the rewrite of a file. The disk reserve
// is the free space that these need. A leader refuses batches while it cannot commit without a node that has less.
const (
	// minDiskReserveBytes and replicaReserveBytes hold log entries, manifests and the segments of tombstones.
	minDiskReserveBytes = 1 << 20
	replicaReserveBytes = 32 << 10
	// The space for a rewrite is at most the stored bytes over rewriteReserveDivisor, so that most of a small disk stays usable.
	rewriteReserveDivisor = 4
	// The margin holds new rollups, and the batches that leaders accept before they learn of a measurement.
	reserveMarginDivisor  = 32
	maxReserveMarginBytes = 256 << 20

	// Below exhaustedDiskBytes no reserve is left to protect, and write errors decide. The volume may even accept writes:
	// root may use the reserved blocks of ext4, and some file systems always report zero.
	exhaustedDiskBytes = 64 << 10
	// exhaustedDiskTicks outlasts the exhaustion by a rewrite that does not fit, which removes its output at once.
	exhaustedDiskTicks = 2 * ticksPerSecond

	diskReserveRefusal = "the disks of a majority are nearly full, and their free space is reserved for deletions and retention"
)

// RecordFreeBytes takes a measurement of the node's volume. It returns the free bytes beyond the reserve, which may be negative.
func (h *Host) RecordFreeBytes(freeBytes int64) (spareBytes int64) {
	spareBytes = freeBytes - h.computeDiskReserve()
	if freeBytes >= exhaustedDiskBytes {
		h.config.IsDiskLow = spareBytes < 0
		h.diskLowExpiry = h.now + exhaustedDiskTicks
	} else if h.now >= h.diskLowExpiry {
		h.config.IsDiskLow = false
	}
	return spareBytes
}

func (h *Host) computeDiskReserve() int64 {
	var storedBytes, largestBytes int64
	for _, g := range h.sortedGroups {
		totalBytes, fileBytes := g.store.MeasureFiles()
		storedBytes += totalBytes
		largestBytes = max(largestBytes, fileBytes)
	}
	return minDiskReserveBytes + replicaReserveBytes*int64(len(h.sortedGroups)) + h.maintenance.usedBytes +
		min(largestBytes, storedBytes/rewriteReserveDivisor) + min(storedBytes/reserveMarginDivisor, maxReserveMarginBytes)
}

// isAtDiskReserve reports whether g leads, and refuses batches. The metadata group stores the retention settings, so it never does.
func (g *group) isAtDiskReserve() bool {
	return g.shard != topology.MetadataShard && g.core.NeedsDiskReserve()
}
