package metadata

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/replica"
)

const (
	// fullDiskBytes is the free space below which a disk counts as full before any write has failed.
	fullDiskBytes = 1 << 20
	diskRemedy    = "Free space on its disk, repair or replace the disk, or run `sensorlog node remove NAME`."

	downloadSpaceRemedy = "Move any replicas/shards/*/quarantine in its data directory to another disk, free other space, or run `sensorlog node remove NAME`."
)

// describeDisk sets DiskFailure and MergeFailure. freeBytesErr is the error of measuring FreeBytes.
func (r *nodeReport) describeDisk(status replica.DiskStatus, freeBytesErr error, isSaveStalled bool) {
	switch {
	case status.WriteFailure != nil:
		r.DiskFailure = status.WriteFailure.Error()
	case freeBytesErr != nil:
		r.DiskFailure = freeBytesErr.Error()
	case isSaveStalled:
		r.DiskFailure = errSaveStalled.Error()
	case r.FreeBytes < fullDiskBytes:
		r.DiskFailure = fmt.Sprintf("%d bytes are free", r.FreeBytes)
	}
	if status.MergeFailure != nil {
		r.MergeFailure = status.MergeFailure.Error()
	}
}

func (list *problemList) addDiskProblems(node NodeStatus) {
	if node.DiskFailure != "" {
		list.add(SeverityWarning, fmt.Sprintf("Nodes whose disk is full, failed or stalled (%s)", node.DiskFailure), node.Name, diskRemedy)
	} else if node.MergeFailure != "" {
		list.add(SeverityWarning, fmt.Sprintf("Nodes that cannot merge segments (%s)", node.MergeFailure), node.Name, diskRemedy)
	}
}
