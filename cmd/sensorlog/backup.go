package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

type backupCommand struct {
	Create backupCreateCommand `cmd:"" default:"withargs" help:"Add a backup to a directory or a bucket (the default)."`
	List   backupListCommand   `cmd:"" help:"List the backups in a directory."`
	Verify backupVerifyCommand `cmd:"" help:"Check every file of a backup against its checksum."`
}

// backupSelectionFlags name one backup.
type backupSelectionFlags struct {
	backupDirectoryFlags
	Backup string `placeholder:"NAME" help:"Name of the backup, as shown by sensorlog backup list (default: the newest)."`
}

func (f backupSelectionFlags) readManifest(ctx context.Context) (directory backup.Directory, manifest *backup.Manifest, err error) {
	directory, err = f.openDirectory(ctx)
	if err == nil {
		manifest, err = directory.ReadManifest(f.Backup)
	}
	return directory, manifest, err
}

type backupCreateCommand struct {
	backupDirectoryFlags
	clientFlags
	Keep    *int `placeholder:"COUNT" help:"After a successful backup, remove all but this many of the same cluster (default: keep all)."`
	Recheck bool `default:"true" negatable:"" help:"Verify the contents of the files that earlier backups copied, and replace damaged ones."`

	stalledURLs sync.Map
}

func (c *backupCreateCommand) Run(ctx context.Context) error {
	directory, err := c.openDirectory(ctx)
	if err != nil {
		return err
	}
	if c.Keep != nil && *c.Keep < 1 {
		return fmt.Errorf("--keep is %d, expected at least 1", *c.Keep)
	}
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	// Such a cluster's release cannot restore this manifest version, and its status may not show that tokens are required.
	if status.FormatVersion < topology.MinimumFormat {
		return fmt.Errorf("no backup was added: the cluster's format version is below %d, so use the sensorlog command of the cluster's release",
			topology.MinimumFormat)
	}
	if slices.ContainsFunc(status.Nodes, func(node clusterstatus.NodeStatus) bool { return node.HasLostObjects }) {
		c.Recheck = true // The node that has found the damage may not be the shard's leader.
	}
	var result backup.Result
	return runLocked(directory, func(directory backup.Directory) error {
		if result.Manifest == nil { // Otherwise only the pruning is repeated.
			if result, err = c.createBackup(ctx, directory, status); err != nil {
				return fmt.Errorf("no backup was added; the next attempt reuses the copied files: %w", err)
			}
			fmt.Printf("%s; copied %s to %s\n", describeBackup(result.Manifest), humanize.IBytes(uint64(result.CopiedBytes)), directory)
		}
		if c.Keep == nil {
			return nil
		}
		removedNames, err := directory.Prune(result.Manifest, *c.Keep)
		if len(removedNames) > 0 {
			fmt.Println("Removed", formatList(removedNames))
		}
		return err
	})
}

// encodeUpload returns the parameter with which a node uploads a shard. Each call has the present credentials of bucket.
func (c *backupCreateCommand) encodeUpload(bucket *s3.FS) (string, error) {
	config, err := bucket.ExportConfig()
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(backup.Upload{Bucket: config, TrustsPresentFiles: !c.Recheck && c.Keep == nil})
	return string(encoded), err
}

func (c *backupCreateCommand) createBackup(ctx context.Context, directory backup.Directory, status clusterstatus.Status) (backup.Result, error) {
	progress := progressbar.NewOptions(len(status.Shards), progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription("shards"),
		progressbar.OptionShowCount(), progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	return directory.Create(ctx, backup.Options{
		ClusterID: status.ClusterID, ShardCount: len(status.ListActiveShards()), ShardKey: status.ShardKey, LocalityKey: status.LocalityKey,
		RequiresTokens: status.RequiresTokens, Format: status.FormatVersion, PrecedesPrune: c.Keep != nil,
		IsUploadedByNodes: c.isBucket(), TrustsPresentFiles: !c.Recheck, RetryDelay: time.Second, OnShardDone: func() { _ = progress.Add(1) },
		HasCompleteOmissions: status.HasCompleteOmissions, AddedShardCount: status.AddedShardCount - status.PendingShardCount,
		RebuildDirectory: func(ctx context.Context) error {
			return c.callAdmin(ctx, http.MethodPost, "/api/v1/directory/rebuild", directoryTimeout, new(json.RawMessage))
		},
		FetchShardEpochs: func(ctx context.Context) ([]uint32, error) {
			current, err := c.fetchNextStatus(ctx)
			if err != nil {
				return nil, err
			}
			return listShardEpochs(current, status.ClusterID)
		},
		FetchClusterState: func(ctx context.Context) (topology.FormatVersion, bool, error) {
			current, err := c.fetchNextStatus(ctx)
			return current.FormatVersion, current.RequiresTokens, err
		},
		OpenStream: func(ctx context.Context, shard topology.ShardID, present []backup.Hash, attempt int) (io.ReadCloser, error) {
			form := url.Values{"cluster_id": {status.ClusterID}, "present": {strings.Trim(fmt.Sprint(present), "[]")}}
			if status.LocalityKey != "" {
				form.Set("locality_key", status.LocalityKey)
			}
			form.Set("format_version", fmt.Sprint(int(topology.NewestFormat)))
			if bucket, isBucket := directory.FS.(*s3.FS); isBucket {
				upload, err := c.encodeUpload(bucket)
				if err != nil {
					return nil, err
				}
				form.Set("upload", upload)
			}
			return c.requestShard(ctx, shard, attempt, form)
		},
	})
}

// fetchNextStatus starts at another URL in each call, so that a retry passes over a node that is cut off.
func (c *backupCreateCommand) fetchNextStatus(ctx context.Context) (clusterstatus.Status, error) {
	c.URL = slices.Concat(c.URL[1:], c.URL[:1])
	return c.fetchStatus(ctx)
}

// requestShard rotates the URLs, which spreads the load, and passes over a node that has stalled.
func (c *backupCreateCommand) requestShard(ctx context.Context, shard topology.ShardID, attempt int, form url.Values) (io.ReadCloser, error) {
	flags := c.clientFlags
	first := (int(shard) + attempt) % len(c.URL)
	for range c.URL {
		if _, hasStalled := c.stalledURLs.Load(c.URL[first]); !hasStalled || attempt > 0 { // Retries reach every URL.
			break
		}
		first = (first + 1) % len(c.URL)
	}
	flags.onUnresponsive = func(baseURL string) { c.stalledURLs.Store(baseURL, true) }
	flags.URL = slices.Concat(c.URL[first:], c.URL[:first])
	return flags.sendRequest(ctx, http.MethodPost, fmt.Sprintf("/api/v1/shards/%d/backup", shard), form, 0)
}

// listShardEpochs fails unless status is that of clusterID, and every shard has a leader.
func listShardEpochs(status clusterstatus.Status, clusterID string) (epochs []uint32, err error) {
	if status.ClusterID != clusterID {
		return nil, fmt.Errorf("the status is that of cluster %q, expected %s", status.ClusterID, clusterID)
	}
	for _, shard := range status.ListActiveShards() {
		if shard.Leader == "" {
			return nil, fmt.Errorf("shard %d has no reachable leader", shard.ID)
		}
		epochs = append(epochs, consensus.EpochOf(shard.Term))
	}
	return epochs, nil
}

func describeBackup(manifest *backup.Manifest) string {
	return fmt.Sprintf("%s: %s in %d shards of cluster %s",
		manifest.Name, humanize.IBytes(uint64(manifest.SizeBytes())), len(manifest.Shards), manifest.ClusterID)
}

type backupListCommand struct{ backupDirectoryFlags }

func (c *backupListCommand) Run(ctx context.Context) error {
	directory, err := c.openDirectory(ctx)
	if err != nil {
		return err
	}
	names, err := directory.ListNames()
	for _, name := range names {
		manifest, readErr := directory.ReadManifest(name)
		if err = errors.Join(err, readErr); readErr == nil {
			fmt.Println(describeBackup(manifest))
		}
	}
	return err
}

type backupVerifyCommand struct{ backupSelectionFlags }

func (c *backupVerifyCommand) Run(ctx context.Context) error {
	directory, manifest, err := c.readManifest(ctx)
	if err != nil {
		return err
	}
	if err := directory.Verify(ctx, manifest); err != nil {
		return fmt.Errorf("backup %s cannot be restored: %w", manifest.Name, err)
	}
	fmt.Printf("%s; every file is intact in %s\n", describeBackup(manifest), directory)
	return nil
}
