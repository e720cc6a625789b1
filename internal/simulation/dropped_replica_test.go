package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// The WAL still holds the records of a replica whose directory was deleted, and the disk has no room to create that again.
func TestFullDiskOpensAfterAReplicaWasDropped(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setIsolated(s.c, true)
		before := s.c.copyDisk(nil)
		id := s.findStatus(s.c).ID
		s.c.withProcess(func(host *replica.Host) { _ = host.DropReplica(0, id) })
		s.runFor(time.Second)
		directory := replica.LocateDirectory("/data", 0, id)
		// Without the drop record, the same error must still prevent the start.
		for _, disk := range []*memfs.FS{s.c.disk.Clone(), before.disk.Clone()} {
			_, listErr := disk.List(directory)
			isDropped := listErr != nil
			if err := disk.RemoveAll(directory); err != nil {
				t.Fatal(err)
			}
			disk.SetHook(func(_ memfs.Operation, path string) error {
				if strings.HasPrefix(path, directory) {
					return syscall.ENOSPC
				}
				return nil
			})
			p := newProcess(s.c)
			options := s.c.drawOptions(p)
			options.FS = disk
			if _, err := replica.OpenHost(options, p); (err == nil) != isDropped {
				s.fail("with the replica dropped: %t, the start gave error %v", isDropped, err)
			}
		}
		s.c.restoreDisk(before, false)
	})
}
