package mapsync

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// removedFileName marks the data directory of a node that has learned of its removal.
const removedFileName = "removed"

// ErrRemoved reports that the node is no longer a member of its cluster.
var ErrRemoved = errors.New("this node was removed from the cluster; start it on an empty data directory to join again")

// abandonedFileName marks the data directory of a node whose admission a forced recovery has lost.
const abandonedFileName = "given-up"

// ErrAbandoned replaces ErrRemoved for such a node. Its replicas were not moved, so its disk may hold the only copy of a write.
var ErrAbandoned = errors.New("a forced recovery has continued from a cluster map that precedes this node's admission, so its data directory may hold " +
	"acknowledged writes that the cluster lacks; move that directory away and keep it, and start the node on an empty one to join again")

// checkMembership returns nil if m lists self. A map that has never assigned self's ID, or has assigned it to another node, has not removed self.
func checkMembership(m *clustermap.Map, self *clustermap.Node) (markerFileName string, err error) {
	switch listed := m.Node(self.ID); {
	case listed != nil && listed.Name == self.Name:
		return "", nil
	case listed != nil || self.ID >= m.NextNodeID:
		return abandonedFileName, ErrAbandoned
	}
	return removedFileName, ErrRemoved
}

// Removed returns a channel that is closed once CheckRemoved returns an error.
func (c *Cache) Removed() <-chan struct{} { return c.removed }

// CheckRemoved returns ErrRemoved or ErrAbandoned once the node has seen a map that lacks it.
func (c *Cache) CheckRemoved() error {
	select {
	case <-c.removed:
		return c.removalReason
	default:
		return nil
	}
}

// checkMarkerFile returns refusal if directory has the named file.
func checkMarkerFile(fileSystem vfs.FS, directory, name string, refusal error) error {
	content, err := vfs.ReadFile(fileSystem, filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = refusal
	}
	if bytes.HasPrefix(content, []byte(tieMarker)) {
		err = ErrTied
	}
	return fmt.Errorf("data directory %s: %w", directory, err)
}
