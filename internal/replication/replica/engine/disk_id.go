package engine

import (
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// IdentifyDisk returns tiering.Node.DiskID for the data directory that contains replicaDirectory. It must depend on nothing that a copy
// inherits: a copy of the files has another inode, and a snapshot of the volume runs on another machine or under another path.
func IdentifyDisk(machine uint64, replicaDirectory string) uint64 {
	path, _ := filepath.Abs(filepath.Dir(replicaDirectory)) // It fails only without a working directory, and the start then fails too.
	var status unix.Stat_t
	_ = unix.Stat(path, &status) // A file system in memory has no inode.
	return xxh3.HashString(fmt.Sprint(machine, status.Ino, path))
}
