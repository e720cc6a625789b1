package metadata

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// DirectoryReporter describes the directory in a term in which the node leads the metadata group. Its methods do no I/O.
type DirectoryReporter interface {
	IsFull(topology.Term) bool
	DescribeWait(topology.Term) string
}

// AttachDirectory supplies the node's reports while it leads the metadata group.
func (a *Agent) AttachDirectory(directory DirectoryReporter) { a.directory.Store(&directory) }

func (a *Agent) reportDirectory(report *observation.NodeReport, term topology.Term) {
	if directory := a.directory.Load(); directory != nil {
		report.IsDirectoryFull = (*directory).IsFull(term)
		report.DirectoryWait = (*directory).DescribeWait(term)
	}
}

// AttachRetention supplies the node's reports while it leads the metadata group. getProblem does no I/O.
func (a *Agent) AttachRetention(getProblem func() observation.RetentionProblem) {
	a.getRetentionProblem.Store(&getProblem)
}

// AttachStorage supplies the node's reports. describe does no I/O.
func (a *Agent) AttachStorage(describe func() observation.StorageReport) {
	a.describeStorage.Store(&describe)
}

// AttachClock supplies the node's reports. getSkew does no I/O.
func (a *Agent) AttachClock(getSkew func() time.Duration) { a.getClockSkew.Store(&getSkew) }

func (a *Agent) reportRetention(report *observation.NodeReport) {
	if getProblem := a.getRetentionProblem.Load(); getProblem != nil {
		report.RetentionProblem = (*getProblem)()
	}
}

func (a *Agent) handleReport(context.Context, struct{}) (*observation.NodeReport, error) {
	engine := a.Local.Engine()
	if engine == nil {
		return nil, rpc.ErrStarting
	}
	// After an error the node reports no free space, and so receives no replica.
	freeBytes, err := a.Local.FS.FreeBytes(a.Local.Directory)
	report := &observation.NodeReport{MapVersion: a.Cache.Map().Version, FreeBytes: freeBytes, CoreCount: admission.CountCores()}
	report.ProcessID = a.Local.ProcessID
	report.SupportedFormat = topology.NewestFormat
	report.RouteEpochs = engine.FindRouteEpochs()
	report.RouteEpochs.Raise(topology.MetadataShard, a.Recovery.ReservedEpoch())
	if describe := a.describeStorage.Load(); describe != nil {
		report.StorageReport = (*describe)()
	}
	if getSkew := a.getClockSkew.Load(); getSkew != nil {
		report.ClockSkewSeconds = int64((*getSkew)() / time.Second)
	}
	report.IsStale = a.Cache.CheckStale() != nil
	report.StaleNodes = a.Cache.ListStaleNodes()
	describeDisk(report, engine.DiskStatus(), err, a.Cache.IsSaveStalled())
	for _, status := range engine.Status() {
		report.Replicas = append(report.Replicas, observation.NewReplicaReport(status))
		report.LoggedShardCount = max(report.LoggedShardCount, status.Store.ShardCount)
		if status.Shard == topology.MetadataShard && status.IsLeader {
			a.reportDirectory(report, status.Term)
			a.reportRetention(report)
			a.controllers.FillReport(report)
		}
	}
	return report, nil
}

// fullDiskBytes is the free space below which a disk counts as full before any write has failed.
const fullDiskBytes = 1 << 20

// describeDisk sets DiskFailure and MergeFailure. freeBytesErr is the error of measuring FreeBytes.
func describeDisk(r *observation.NodeReport, status replica.DiskStatus, freeBytesErr error, isSaveStalled bool) {
	switch {
	case status.WriteFailure != nil:
		r.DiskFailure = status.WriteFailure.Error()
	case freeBytesErr != nil:
		r.DiskFailure = freeBytesErr.Error()
	case isSaveStalled:
		r.DiskFailure = mapsync.ErrSaveStalled.Error()
	case r.FreeBytes < fullDiskBytes && status.IsExhausted: // Otherwise the ballast holds the missing space.
		r.DiskFailure = fmt.Sprintf("%d bytes are free", r.FreeBytes)
	}
	if status.MergeFailure != nil {
		r.MergeFailure = status.MergeFailure.Error()
	}
}
