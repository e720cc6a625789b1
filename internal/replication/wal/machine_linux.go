package wal

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func readBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }

// CheckWitnessDirectory refuses a directory that is not in memory. A volume can be rolled back together with the data.
func CheckWitnessDirectory(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if kind := uint32(status.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not on tmpfs or ramfs, so a rollback of its volume would hide lost writes; use a directory in memory, such as /dev/shm", directory)
	}
	return nil
}

// uptimeClock includes the time for which the machine was suspended.
const uptimeClock = unix.CLOCK_BOOTTIME
