package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	lockFileName = "lock"
	// replicaDirectoryName holds the write-ahead log and the shards.
	replicaDirectoryName = "replicas"
)

// LockDirectory creates directory and locks it until the returned file is closed. Errors call it description.
func LockDirectory(directory, description string) (*os.File, error) {
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("creating %s %s: %w", description, directory, err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		defer file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			owner, _ := os.ReadFile(file.Name())
			return nil, fmt.Errorf("%s %s is in use by process %s", description, directory, strings.TrimSpace(string(owner)))
		}
		return nil, fmt.Errorf("locking %s %s: %w", description, directory, err)
	}
	// The process ID only improves the message above, so a full disk does not matter.
	_ = file.Truncate(0)
	_, _ = file.WriteString(strconv.Itoa(os.Getpid()) + "\n")
	return file, nil
}

// checkNoReplicaData refuses replica data that has no identity, since it may be another cluster's.
func checkNoReplicaData(directory string) error {
	if entries, _ := os.ReadDir(filepath.Join(directory, replicaDirectoryName)); len(entries) > 0 {
		return fmt.Errorf("data directory %s holds replica data but no identity; empty it to rebuild the node from its peers", directory)
	}
	return nil
}

// checkWitnessDirectory refuses a witness that would be copied or rolled back with the data.
func checkWitnessDirectory(witnessDirectory, dataDirectory string) error {
	witnessPath, witnessErr := filepath.Abs(witnessDirectory)
	dataPath, dataErr := filepath.Abs(dataDirectory)
	if err := errors.Join(witnessErr, dataErr); err != nil {
		return err
	}
	if relative, err := filepath.Rel(dataPath, witnessPath); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("--witness-dir %s is inside data directory %s", witnessDirectory, dataDirectory)
	}
	if err := os.MkdirAll(witnessDirectory, 0o700); err != nil {
		return err
	}
	if err := wal.CheckWitnessDirectory(witnessDirectory); err != nil {
		return fmt.Errorf("--witness-dir: %w", err)
	}
	return nil
}

// identifyMachine hashes --host and the machine ID. A container may have none of the latter.
func identifyMachine(host string) uint64 {
	machineID, _ := os.ReadFile("/etc/machine-id")
	return xxh3.HashString(host + "\x00" + strings.TrimSpace(string(machineID)))
}

func openWitness(directory, clusterID string, node topology.NodeID) (*wal.FileWitness, error) {
	return wal.OpenWitness(filepath.Join(directory, fmt.Sprintf("sensorlog-%s-%d.witness", clusterID, node)))
}
