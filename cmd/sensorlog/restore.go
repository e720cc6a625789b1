package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/node"
)

type restoreCommand struct {
	backupSelectionFlags
	serverCommand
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
	return c.serverCommand.Run(ctx)
}
