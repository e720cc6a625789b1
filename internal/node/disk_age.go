package node

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// hostChangeFileName is an empty file that each start under another --host creates again.
const hostChangeFileName = "host-change"

// loadDiskSeconds returns tiering.Node.DiskSeconds, or math.MaxInt64 if that is unknown. A copy of the files has a later creation time,
// and a snapshot of the volume runs under another --host. The data directory itself may be a mount point that is older than its contents.
func loadDiskSeconds(dataDirectory string, hasHostChanged bool) int64 {
	changePath := filepath.Join(dataDirectory, hostChangeFileName)
	if hasHostChanged && vfs.WriteFileAtomically(vfs.OS, changePath, nil) != nil { // A node with a full disk must start too.
		return math.MaxInt64
	}
	seconds, _ := readCreationSeconds(filepath.Join(dataDirectory, replicaDirectoryName))
	if changeSeconds, err := readCreationSeconds(changePath); !errors.Is(err, fs.ErrNotExist) {
		return max(seconds, changeSeconds)
	}
	return seconds
}

// readCreationSeconds returns math.MaxInt64 with an error, and on a file system that records no creation times.
func readCreationSeconds(path string) (int64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec <= 0 {
		return math.MaxInt64, err
	}
	return status.Btime.Sec, nil
}
