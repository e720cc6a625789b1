package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/metadata"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/retention"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

// restoreMarkerName exists from before a restored node has an identity until its replicas are complete.
const restoreMarkerName = "restore-incomplete"

// restoredFromRecordKey names the record of the cluster map that holds the ID of the backed-up cluster.
const restoredFromRecordKey = "restored_from"

// Restore names the backup from which a cluster is created.
type Restore struct {
	Directory  backup.Directory
	Manifest   *backup.Manifest
	Directions store.Directions // The result of Directory.ReadDirections.
}

// describeOrigin accepts a nil receiver. The retention periods are not restored,
// because they would remove an old backup's data as soon as the cluster runs.
func (r *Restore) describeOrigin() metadata.Origin {
	if r == nil {
		return metadata.Origin{}
	}
	return metadata.Origin{
		Backup: fmt.Sprintf("%s/%v", r.Manifest.Name, r.Manifest.Checksum),
		Records: map[string]string{
			retention.RecordKey:   retention.EncodeRestoredSettings(r.Manifest.Floors(), r.Directions),
			restoredFromRecordKey: r.Manifest.ClusterID,
		},
	}
}

func (n *Node) locateRestoreMarker() string {
	return filepath.Join(n.config.DataDirectory, restoreMarkerName)
}

func (n *Node) isRestoreIncomplete() (bool, error) {
	_, err := os.Stat(n.locateRestoreMarker())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// prepareRestore marks an empty data directory that is to be restored, and refuses to serve a marked one.
func (n *Node) prepareRestore() error {
	if n.config.Restore != nil && n.Agent.Map() == nil {
		return vfs.WriteFileAtomically(vfs.OS, n.locateRestoreMarker(), nil)
	}
	isIncomplete, err := n.isRestoreIncomplete()
	if isIncomplete && n.config.Restore == nil {
		return fmt.Errorf("data directory %s holds an incomplete restore; repeat sensorlog restore, or empty the directory", n.config.DataDirectory)
	}
	return err
}

// completeRestore fills the node's founding replicas before they first run. They
// have no write-ahead log, so they start as recovering, like those of an old disk.
func (n *Node) completeRestore(ctx context.Context) error {
	if isIncomplete, err := n.isRestoreIncomplete(); !isIncomplete {
		return err
	}
	restore := n.config.Restore
	targets := map[topology.ShardID]backup.Target{}
	for shard, founders := range n.Agent.Map().FoundingReplicas(n.Agent.NodeID()) {
		directory := replica.LocateDirectory(filepath.Join(n.config.DataDirectory, replicaDirectoryName), shard, topology.NewReplicaID(n.Agent.NodeID(), 0))
		targets[shard] = backup.Target{FS: vfs.OS, Directory: directory, Founders: founders}
	}
	reason := "restoring backup " + restore.Manifest.Name
	n.Agent.SetWaitReason(reason)
	n.config.Logger.Info(reason)
	if err := restore.Directory.Restore(ctx, restore.Manifest, targets); err != nil {
		return fmt.Errorf("%s: %w", reason, err)
	}
	if err := vfs.OS.Remove(n.locateRestoreMarker()); err != nil {
		return err
	}
	n.config.Logger.Info("this node's replicas are restored; retention periods and tokens are not part of a backup")
	return vfs.OS.SyncDirectory(n.config.DataDirectory)
}
