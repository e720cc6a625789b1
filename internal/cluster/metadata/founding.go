package metadata

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// diskIDFileName holds the data directory's value of Node.FounderDiskID.
	diskIDFileName = "disk-id"
	diskIDLength   = 10
)

// loadDiskID sets config.Self.FounderDiskID. A directory without an identity gets a durable ID before it answers a formation poll.
func (a *Agent) loadDiskID() error {
	path := filepath.Join(a.config.Directory, diskIDFileName)
	id, err := vfs.ReadFile(a.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) && a.Map() == nil {
		id = []byte(rand.Text()[:diskIDLength])
		err = vfs.WriteFileAtomically(a.config.FS, path, id)
	}
	if err != nil && a.Map() == nil { // A member without the ID only cannot found a group.
		return fmt.Errorf("data directory %s: %w", a.config.Directory, err)
	}
	a.config.Self.FounderDiskID = string(id)
	return nil
}

// IsFoundingDisk reports whether the data directory is the one with which this node created the cluster, and its groups
// may still await their first election. On any other directory, an absent replica is a lost one.
func (a *Agent) IsFoundingDisk() bool {
	expected := a.Map().Node(a.NodeID()).FounderDiskID
	return expected != "" && expected == a.config.Self.FounderDiskID
}

// clearFounderDiskIDs removes the ID of each node whose founding groups all have a leader, and reports whether it changed next.
func clearFounderDiskIDs(next *Map, observed *observation) (isChanged bool) {
	if !slices.ContainsFunc(next.Nodes, func(node Node) bool { return node.FounderDiskID != "" }) {
		return false
	}
	isFounding := map[topology.NodeID]bool{}
	for _, group := range next.Groups {
		if observed.findLeader(group.Shard) == nil {
			for _, id := range group.Founders {
				isFounding[id] = true
			}
		}
	}
	for index := range next.Nodes {
		if node := &next.Nodes[index]; node.FounderDiskID != "" && !isFounding[node.ID] {
			node.FounderDiskID = ""
			isChanged = true
		}
	}
	return isChanged
}
