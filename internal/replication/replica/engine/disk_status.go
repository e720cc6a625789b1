package engine

import (
	"cmp"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// maxFillBytesPerSecond is the assumed limit of the rate at which a volume's free space shrinks.
const maxFillBytesPerSecond = 1 << 30

// DiskStatus returns the present failures of the node's disk.
func (e *Engine) DiskStatus() (status replica.DiskStatus) {
	e.update(func() { status = e.host.DiskStatus() })
	status.MergeFailure = cmp.Or(e.disk.CheckInodes(), status.MergeFailure)
	return status
}

// pollFreeSpace measures the node's volume until Stop: once per second, and up to once per tick near the reserve.
func (e *Engine) pollFreeSpace() {
	disk := e.disk
	var ballastTime time.Time
	for {
		var demand diskspace.Demand
		if isRunning := e.update(func() { demand = e.host.ComputeDiskDemand() }); !isRunning {
			return
		}
		disk.SetDemand(demand)
		if time.Since(ballastTime) >= time.Second {
			ballastTime = time.Now()
			if err := disk.ResizeBallast(); err != nil {
				e.logger.Debug("cannot allocate the disk reserve, so another program can take it", "error", err)
			}
		}
		spare := disk.Measure()
		e.update(func() { e.host.RecordSpareBytes(spare) })
		spareBytes := spare[diskspace.Batch]
		interval := time.Second * time.Duration(min(max(spareBytes, 0), maxFillBytesPerSecond)) / maxFillBytesPerSecond
		time.Sleep(replica.TickInterval)
		select {
		case <-time.After(interval - replica.TickInterval):
		case <-disk.WatchShortages(): // Another program has filled the volume, and further batches would use up the ballast.
		case <-e.stopped:
			return
		}
	}
}
