package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/tiering"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

type restoreCommand struct {
	backupSelectionFlags
	serverCommand
	Tiering           string `group:"Tiering" placeholder:"URL" help:"Turn tiering on with this s3://BUCKET/PREFIX or file:///PATH, and copy the backup's tiered segments there instead of to the nodes' disks."`
	TieringEncryption string `group:"Tiering" placeholder:"METHOD" help:"Server-side encryption of those objects: AES256 or aws:kms (default: the bucket's)."`
	TieringKMSKeyID   string `name:"tiering-kms-key-id" group:"Tiering" placeholder:"ID" help:"Key for --tiering-encryption aws:kms (default: the account's)."`
}

func (c *restoreCommand) parseTiering() (settings tiering.Settings, err error) {
	encryption := objectstore.Encryption{Method: c.TieringEncryption, KMSKeyID: c.TieringKMSKeyID}
	if c.Tiering == "" && encryption == (objectstore.Encryption{}) {
		return settings, nil
	}
	location, err := objectstore.ParseLocation(c.Tiering, encryption)
	if err != nil {
		return settings, fmt.Errorf("--tiering: %w", err)
	}
	return tiering.Settings{URL: location, After: tiering.DefaultAfter, Grace: tiering.DefaultGrace, Encryption: encryption}, nil
}

func (c *restoreCommand) Run(ctx context.Context) error {
	c.Backup = cmp.Or(c.Backup, node.ReadRestoredName(c.DataDir)) // A restart must not select a newer backup.
	isRestored := c.Backup != "" && node.IsRestoredFrom(c.DataDir, c.Backup)
	if isRestored && node.ReadRestoredLocation(c.DataDir) == c.formatLocation() { // The backup may be gone by now.
		return c.serverCommand.Run(ctx)
	}
	directory, manifest, err := c.readManifest(ctx)
	if err != nil && isRestored {
		return fmt.Errorf("data directory %s was restored from backup %s: %w; start the node with sensorlog server, or restore into an empty data directory", c.DataDir, c.Backup, err)
	}
	if err != nil {
		return err
	}
	if !slices.Contains([]int{0, len(manifest.Shards) - manifest.AddedShardCount, len(manifest.Shards)}, c.Shards) || c.ShardKey != "" && c.ShardKey != manifest.ShardKey {
		return fmt.Errorf("backup %s has %d shards and shard key %q, which a restore cannot change; omit --shards and --shard-key",
			manifest.Name, len(manifest.Shards), manifest.ShardKey)
	}
	c.Shards = len(manifest.Shards)
	c.ShardKey = manifest.ShardKey
	if c.LocalityKey != nil && *c.LocalityKey != manifest.LocalityKey {
		return fmt.Errorf("backup %s has locality key %q, which a restore cannot change; omit --locality-key", manifest.Name, manifest.LocalityKey)
	}
	c.LocalityKey = &manifest.LocalityKey
	c.restore = &node.Restore{Directory: directory, Manifest: manifest, Location: c.formatLocation()}
	if c.restore.Tiering, err = c.parseTiering(); err != nil {
		return err
	}
	return c.serverCommand.Run(ctx)
}
