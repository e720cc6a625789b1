package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Each read of the replay fails in turn.
func TestUnreadableFileIsDamageOnlyInAReplicatedLog(t *testing.T) {
	const frameCount = 6
	options := Options{FileBytes: 512, BlockBytes: 64, Incarnation: 1}
	disk := memfs.New()
	log, _, err := Open(disk, "/wal", options, nil)
	for index := 0; index < frameCount && err == nil; index++ {
		_, err = log.Append(make([]byte, 100))
	}
	if err = errors.Join(err, log.Close()); err != nil {
		t.Fatal(err)
	}
	for failingRead, hasFailed := 1, true; hasFailed; failingRead++ {
		for _, options.IsReplicated = range []bool{false, true} {
			copied := disk.Clone()
			readCount := 0
			copied.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationRead && strings.HasSuffix(path, logSuffix) {
					if readCount++; readCount == failingRead {
						return syscall.EIO
					}
				}
				return nil
			})
			_, recovery, err := Open(copied, "/wal", options, func(uint64, []byte) error { return nil })
			hasFailed = readCount >= failingRead
			if (err != nil) != (hasFailed && !options.IsReplicated) || recovery.Damaged != (hasFailed && options.IsReplicated) {
				t.Fatalf("read %d of %d failed, with IsReplicated %t: recovery %+v, error %v", failingRead, readCount, options.IsReplicated, recovery, err)
			}
		}
	}
}
