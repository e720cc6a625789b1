package backup

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// maxSyncCount bounds the concurrent syncs, each of which holds a thread and a file descriptor.
const maxSyncCount = 256

// syncGroup runs syncs concurrently with each other and with the copies, so that their latencies do not add up.
type syncGroup struct{ *errgroup.Group }

// newSyncGroup also returns a context that the first failed sync cancels.
func newSyncGroup(ctx context.Context) (syncGroup, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSyncCount)
	return syncGroup{group}, ctx
}

// writeFile calls write for a temporary file, which the group then syncs and renames to path.
// The name is durable after Wait and a sync of its directory.
func (g syncGroup) writeFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	temporaryPath := path + vfs.TemporarySuffix
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err := write(io.NewOffsetWriter(file, 0)); err != nil {
		return errors.Join(err, file.Close(), fileSystem.Remove(temporaryPath))
	}
	g.Go(func() error {
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return errors.Join(err, fileSystem.Remove(temporaryPath))
		}
		return fileSystem.Rename(temporaryPath, path)
	})
	return nil
}

// syncEachShard calls syncDirectory concurrently for the directory of each shard.
func (d Directory) syncEachShard(ctx context.Context, shardCount int, syncDirectory func(path string) error) error {
	d.Concurrency = maxSyncCount
	return d.forEachShard(ctx, shardCount, func(_ context.Context, shard topology.ShardID) error { return syncDirectory(d.locateShard(shard)) })
}

// prepareDirectory creates path durably, and removes the temporary files of an interrupted backup.
func (d Directory) prepareDirectory(path string) error {
	if err := d.FS.MkdirAll(path); err != nil || d.isRemote() {
		return err
	}
	names, err := d.FS.List(path)
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TemporarySuffix) {
			err = errors.Join(err, d.FS.Remove(filepath.Join(path, name)))
		}
	}
	return err
}
