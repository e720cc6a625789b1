package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The file diskAgeFileName has a disk ID and its tiering.Node.DiskSeconds. Release 0.6.0 does not write it.
const (
	diskAgeFileName = "disk-age"
	diskAgeFormat   = "%d %d\n"
)

// loadDiskSeconds returns tiering.Node.DiskSeconds, or math.MaxInt64 if that is unknown. stored is the cluster map of the previous start.
// It must precede the first change of the witness, and of the node's host in that map.
func loadDiskSeconds(config Config, stored *clustermap.Map, id topology.NodeID) int64 {
	path := filepath.Join(config.DataDirectory, diskAgeFileName)
	diskID := engine.IdentifyDisk(identifyMachine(config.Host), filepath.Join(config.DataDirectory, replicaDirectoryName))
	var recordedID uint64
	var seconds int64
	record, readErr := os.ReadFile(path)
	if _, err := fmt.Sscanf(string(record), diskAgeFormat, &recordedID, &seconds); err == nil && recordedID == diskID {
		return seconds
	}
	seconds = time.Now().Unix() + 1
	// A snapshot of a volume inherits the creation times, so they count only on the machine where the node has run.
	if errors.Is(readErr, fs.ErrNotExist) && hasRunOnThisMachine(config, stored, id) {
		seconds = min(seconds, findLastCopySeconds(config.DataDirectory))
	}
	if vfs.WriteFileAtomically(vfs.OS, path, fmt.Appendf(nil, diskAgeFormat, diskID, seconds)) != nil { // A node with a full disk must start too.
		return math.MaxInt64
	}
	return seconds
}

// hasRunOnThisMachine reports whether the node has run under its present --host since the machine's boot.
func hasRunOnThisMachine(config Config, stored *clustermap.Map, id topology.NodeID) bool {
	if previous := stored.Node(id); previous == nil || previous.Host != config.Host {
		return false
	}
	witness, err := openWitness(config.WitnessDirectory, stored.ClusterID, id)
	if err != nil {
		return false
	}
	defer witness.Close()
	_, _, isStored := witness.Load()
	return isStored
}

// findLastCopySeconds returns a time after which no file was copied into dataDirectory, or math.MaxInt64 without creation times.
// A copy that preserves modification times leaves files that were modified before their creation. Any other replaces the lock file in each pass.
// dataDirectory itself may be a mount point that is older than its contents.
func findLastCopySeconds(dataDirectory string) (seconds int64) {
	lockPath, replicaPath := filepath.Join(dataDirectory, lockFileName), filepath.Join(dataDirectory, replicaDirectoryName)+"/" // It may be a symbolic link.
	visit := func(path string, _ fs.DirEntry, err error) error {
		var status unix.Statx_t
		if err = errors.Join(err, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_MTIME, &status)); err != nil {
			return err
		}
		if status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec <= 0 {
			return errors.ErrUnsupported
		}
		if time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)).Before(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))) {
			seconds = max(seconds, status.Btime.Sec+1)
		} else if path == lockPath || path == replicaPath {
			seconds = max(seconds, status.Btime.Sec)
		}
		return nil
	}
	if visit(lockPath, nil, nil) != nil || filepath.WalkDir(replicaPath, visit) != nil {
		return math.MaxInt64
	}
	return seconds
}
