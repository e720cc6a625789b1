package engine

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// maxFillBytesPerSecond is the assumed limit of the rate at which a volume's free space shrinks.
const maxFillBytesPerSecond = 1 << 30

// DiskStatus returns the present failures of the node's disk.
func (e *Engine) DiskStatus() (status replica.DiskStatus) {
	e.update(func() { status = e.host.DiskStatus() })
	return status
}

// pollFreeSpace measures the volume of directory until Stop: once per second, and up to once per tick near the reserve.
func (e *Engine) pollFreeSpace(fileSystem vfs.FS, directory string) {
	for {
		freeBytes, _ := fileSystem.FreeBytes(directory) // An unreadable volume has no free space.
		var spareBytes int64
		e.update(func() { spareBytes = e.host.RecordFreeBytes(freeBytes) })
		interval := time.Second * time.Duration(min(max(spareBytes, 0), maxFillBytesPerSecond)) / maxFillBytesPerSecond
		select {
		case <-time.After(max(interval, replica.TickInterval)):
		case <-e.stopped:
			return
		}
	}
}
