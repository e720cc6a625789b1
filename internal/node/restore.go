package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/membership"
	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/cluster/tiering"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// restoreMarkerName exists from before a restored node has an identity until its replicas are complete.
const restoreMarkerName = "restore-incomplete"

// restoredLocationName holds the last Restore.Location at which the node has found its cluster's backup.
const restoredLocationName = "restored-location"

// adminTokenName holds the secret of a restored cluster's first token, on the node that has created the cluster.
const adminTokenName = "admin-token"

// Restore names the backup from which a cluster is created.
type Restore struct {
	Directory backup.Directory
	Manifest  *backup.Manifest
	// Location identifies Directory.
	Location string
	// Tiering has an empty URL unless the tiered segments stay in an object store.
	Tiering tiering.Settings

	releasePin func() error
}

// IsRestoredFrom reports whether dataDirectory has completed its restore of the backup with the given name.
func IsRestoredFrom(dataDirectory, backupName string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, restoreMarkerName))
	return errors.Is(err, fs.ErrNotExist) && ReadRestoredName(dataDirectory) == backupName
}

// ReadRestoredName returns the name of the backup from which the cluster of dataDirectory was created, or "".
func ReadRestoredName(dataDirectory string) string {
	name, _, _ := strings.Cut(mapsync.ReadRestoredBackup(vfs.OS, dataDirectory), "/")
	return name
}

// ReadRestoredLocation returns the last Restore.Location that had the backup of dataDirectory's cluster, or "".
func ReadRestoredLocation(dataDirectory string) string {
	location, _ := os.ReadFile(filepath.Join(dataDirectory, restoredLocationName)) // Without it, the backup is read again.
	return string(location)
}

// saveRestoredLocation requires that Bootstrap has compared the backup with the cluster's. A full disk must not prevent a start.
func (n *Node) saveRestoredLocation() {
	if n.config.Restore == nil {
		return
	}
	if err := vfs.WriteFileAtomically(vfs.OS, filepath.Join(n.config.DataDirectory, restoredLocationName), []byte(n.config.Restore.Location)); err != nil {
		n.config.Logger.Warn("the next sensorlog restore on this data directory needs the backup; sensorlog server does not", "error", err)
	}
}

// describeOrigin accepts a nil receiver. completeOrigin adds the other records.
func (r *Restore) describeOrigin() membership.Origin {
	if r == nil {
		return membership.Origin{}
	}
	return membership.Origin{
		Backup:  fmt.Sprintf("%s/%v", r.Manifest.Name, r.Manifest.Checksum),
		Records: map[string]string{clustermap.RestoredFromRecordKey: r.Manifest.ClusterID},
		Term:    backup.GetRestoredTerm(),

		HasCompleteOmissions: r.Manifest.HasCompleteOmissions,
		AddedShardCount:      r.Manifest.AddedShardCount,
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
// It completes origin, which the Agent uses only from Bootstrap on.
func (n *Node) prepareRestore(origin membership.Origin) error {
	restore := n.config.Restore
	if restore != nil && n.Agent.Map() == nil {
		if err := vfs.WriteFileAtomically(vfs.OS, n.locateRestoreMarker(), nil); err != nil {
			return err
		}
	}
	isIncomplete, err := n.isRestoreIncomplete()
	if !isIncomplete {
		return err
	}
	if restore == nil {
		return fmt.Errorf("data directory %s holds an incomplete restore; repeat sensorlog restore, or empty the directory", n.config.DataDirectory)
	}
	// Another cluster that restores the same backup may have the same node names.
	location := fmt.Sprint(n.config.Host, " ", n.config.DataDirectory, " ", n.config.Seeds)
	restore.releasePin, err = restore.Directory.Pin(restore.Manifest.Name, fmt.Sprintf("%s-%016x", n.config.Name, xxh3.HashString(location)))
	if errors.Is(err, backup.ErrBackupRemoved) {
		return err
	}
	if err != nil { // Keys that may only read must suffice for a restore.
		n.config.Logger.Warn("the backup is not protected from backup --keep during this restore", "error", err)
	}
	if n.Agent.Map() != nil {
		return nil
	}
	return n.completeOrigin(origin)
}

// completeOrigin reads a segment, so it follows the pin. The retention periods are not restored,
// because they would remove an old backup's data as soon as the cluster runs.
func (n *Node) completeOrigin(origin membership.Origin) error {
	restore := n.config.Restore
	directions, err := restore.Directory.ReadDirections(restore.Manifest)
	if err != nil {
		return fmt.Errorf("backup %s: %w", restore.Manifest.Name, err)
	}
	kept, err := restore.Directory.ReadKeep(restore.Manifest)
	if err != nil {
		return fmt.Errorf("backup %s: %w", restore.Manifest.Name, err)
	}
	origin.Records[retention.RecordKey] = retention.EncodeRestoredSettings(restore.Manifest.FindLeastFloors(), restore.Manifest.Floors(), directions, kept)
	if restore.Tiering.URL != "" {
		if err := tiering.AddSettings(origin.Records, restore.Tiering); err != nil {
			return err
		}
	}
	return n.offerAdminToken(origin)
}

// describeTiering returns nil unless the restore uses an object store. Before the node has a cluster, the result names none.
func (n *Node) describeTiering() *backup.Tiering {
	if n.config.Restore == nil || n.config.Restore.Tiering.URL == "" {
		return nil
	}
	settings := n.config.Restore.Tiering
	return &backup.Tiering{Objects: n.objects.WithEncryption(settings.Encryption), Location: settings.URL, RetryDelay: time.Second}
}

// probeRestoreTiering keeps a location that this node cannot use out of a new cluster's settings.
func (n *Node) probeRestoreTiering(ctx context.Context) error {
	target := n.describeTiering()
	if target == nil || n.Agent.Map() != nil {
		return nil
	}
	if err := target.Retry(ctx, func() error { return tiering.ProbeLocation(ctx, target.Objects, target.Location) }); err != nil {
		return fmt.Errorf("--tiering %s: %w", target.Location, err)
	}
	return nil
}

// prepareRestoreTiering returns backup.Target.Tiering, which all founders of a shard must agree on.
func (n *Node) prepareRestoreTiering(ctx context.Context) (*backup.Tiering, error) {
	clusterMap, own := n.Agent.Map(), n.config.Restore.Tiering
	settings, err := tiering.ReadSettings(clusterMap.Records)
	if err != nil {
		return nil, err
	}
	if settings.URL != own.URL || settings.Encryption != own.Encryption {
		return nil, fmt.Errorf("--tiering is %q with the encryption %v, and the cluster has %q with %v; give every node the same flags",
			own.URL, own.Encryption, settings.URL, settings.Encryption)
	}
	target := n.describeTiering()
	if target == nil {
		return nil, nil
	}
	target.ClusterID, target.Node = clusterMap.ClusterID, n.Agent.NodeID()
	return target, n.waitForSharedLocation(ctx, target)
}

// waitForSharedLocation returns once the cluster's marker is at target.Location, which a missing mount prevents.
func (n *Node) waitForSharedLocation(ctx context.Context, target *backup.Tiering) error {
	const pollInterval, warningAttempt = 250 * time.Millisecond, 20
	clusterMap := n.Agent.Map()
	var founders []topology.NodeID
	for _, node := range clusterMap.Nodes {
		if clusterMap.IsFounder(node.ID) {
			founders = append(founders, node.ID)
		}
	}
	reason := fmt.Sprintf("waiting for most founding nodes to write to %s; every node must have the same storage there, so check the mounts", target.Location)
	n.Agent.Member.SetWaitReason(reason)
	for attempt := 0; ; attempt++ {
		isShared := false
		err := target.Retry(ctx, func() (err error) {
			isShared, err = tiering.ConfirmSharedLocation(ctx, target.Objects, target.Location, target.ClusterID, target.Node, founders)
			return err
		})
		if err != nil || isShared {
			return err
		}
		if attempt == warningAttempt {
			n.config.Logger.Warn(reason)
		}
		if rpc.Sleep(ctx, pollInterval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// offerAdminToken keeps a cluster without TLS from being open if the backed-up one was not. Restoring the old
// tokens instead would revive those that were revoked after the backup. The secret is durable before any map has it.
func (n *Node) offerAdminToken(origin membership.Origin) error {
	if !n.config.Restore.Manifest.RequiresTokens || n.config.PeerTLS != nil {
		return nil
	}
	secret := security.GenerateSecret()
	if err := vfs.WriteFileAtomically(vfs.OS, filepath.Join(n.config.DataDirectory, adminTokenName), []byte(secret+"\n")); err != nil {
		return err
	}
	return security.AddFirstToken(origin.Records, secret, "created by restore")
}

// reportAdminToken logs where the secret is, or removes it if the cluster has another node's.
func (n *Node) reportAdminToken() error {
	path := filepath.Join(n.config.DataDirectory, adminTokenName)
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isValid, recordErr := security.HasToken(n.Agent.Map().Records, strings.TrimSpace(string(secret)))
	if err := errors.Join(err, recordErr); err != nil {
		return err
	}
	if isValid {
		n.config.Logger.Warn("the backed-up cluster required tokens; this file has the restored cluster's only token, so move it to a safe place", "path", path)
		return nil
	}
	n.config.Logger.Info("the backed-up cluster required tokens; the data directory that created this cluster has an admin token; if that is lost, restart the nodes with --tls-dir", "file", adminTokenName)
	return vfs.OS.Remove(path)
}

// computeDiskDemand returns the demand of a node that has restored targets, so that it can still start and delete.
func (r *Restore) computeDiskDemand(targets map[topology.ShardID]backup.Target) diskspace.Demand {
	var storedBytes, largestBytes int64
	for shard, listing := range r.Manifest.Shards {
		if _, isTarget := targets[topology.ShardID(shard)]; isTarget {
			for _, listed := range listing.Segments {
				storedBytes, largestBytes = storedBytes+listed.SizeBytes, max(largestBytes, listed.SizeBytes)
			}
		}
	}
	return replica.ComputeIdleDiskDemand(0, len(targets), storedBytes, largestBytes)
}

// completeRestore fills the node's founding replicas before they first run. They
// have no write-ahead log, so they start as recovering, like those of an old disk.
func (n *Node) completeRestore(ctx context.Context) error {
	n.saveRestoredLocation()
	if isIncomplete, err := n.isRestoreIncomplete(); !isIncomplete {
		return err
	}
	restore := n.config.Restore
	targets := map[topology.ShardID]backup.Target{}
	for shard, founders := range n.Agent.Map().FoundingReplicas(n.Agent.NodeID()) {
		directory := replica.LocateDirectory(filepath.Join(n.config.DataDirectory, replicaDirectoryName), shard, topology.NewReplicaID(n.Agent.NodeID(), 0))
		targets[shard] = backup.Target{FS: vfs.OS, Directory: directory, Founders: founders, Disk: n.disk}
	}
	n.disk.SetDemand(restore.computeDiskDemand(targets))
	if !n.Agent.Member.IsFoundingDisk() && checkNoReplicaData(n.config.DataDirectory) == nil {
		// The cluster may have run since. With the backup's old state, an empty disk would pass for a current one.
		clear(targets)
		n.config.Logger.Warn("this is not the data directory with which the cluster was created, so it gets its replicas from its peers, not from the backup; " +
			"if the restore never finished and shards stay unavailable, empty the data directories of all nodes and restore again")
	}
	if len(targets) > 0 {
		objects, err := n.prepareRestoreTiering(ctx)
		if err != nil {
			return err
		}
		for shard, target := range targets {
			target.Tiering = objects
			targets[shard] = target
		}
	}
	if err := n.reportAdminToken(); err != nil {
		return err
	}
	reason := "restoring backup " + restore.Manifest.Name
	n.Agent.Member.SetWaitReason(reason)
	n.config.Logger.Info(reason)
	if err := restore.Directory.Restore(ctx, restore.Manifest, targets); err != nil {
		return fmt.Errorf("%s: %w", reason, err)
	}
	if err := vfs.OS.Remove(n.locateRestoreMarker()); err != nil {
		return err
	}
	if len(targets) > 0 {
		n.config.Logger.Info("this node's replicas are restored; retention periods and tokens are not part of a backup")
	}
	if err := vfs.OS.SyncDirectory(n.config.DataDirectory); err != nil {
		return err
	}
	if err := restore.releasePin(); err != nil {
		n.config.Logger.Warn("backup --keep keeps the restored backup until its pin expires", "error", err)
	}
	return nil
}
