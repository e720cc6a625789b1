package querytest

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// CountDiskReads returns the number of file reads that work causes.
func (c *Cluster) CountDiskReads(work func()) int64 {
	var readCount atomic.Int64
	c.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			readCount.Add(1)
		}
		return nil
	})
	defer c.fileSystem.SetHook(nil)
	work()
	return readCount.Load()
}
