package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// restoredTerm is the term of every restored entry, so the new cluster starts in epoch 0.
const restoredTerm = 1

// GetRestoredTerm returns the term of the entries that Restore installs.
func GetRestoredTerm() topology.Term { return restoredTerm }

// Target is the store of a founding replica that has never run.
type Target struct {
	FS        vfs.FS
	Directory string
	Founders  []topology.NodeID
	Disk      *diskspace.Allocator // See store.SharedOptions.
}

// Restore fills the store of each target. Every founder gets the same files: the backup's segments with the
// new cluster's membership. After an error or a crash, another call continues at the first missing segment.
func (d Directory) Restore(ctx context.Context, manifest *Manifest, targets map[topology.ShardID]Target) error {
	return d.forEachShard(ctx, len(manifest.Shards), func(ctx context.Context, shard topology.ShardID) error {
		target, found := targets[shard]
		if !found {
			return nil
		}
		var membership consensus.Membership
		for _, node := range target.Founders {
			membership.Voters = append(membership.Voters, topology.NewReplicaID(node, 0))
		}
		restored, _, err := store.Open(target.FS, target.Directory, store.NewShared(store.SharedOptions{CacheBytes: chunkBytes, Disk: target.Disk}))
		if err != nil {
			return err
		}
		defer restored.Close()
		for _, listed := range manifest.Shards[shard].Segments {
			if listed.First == 0 {
				if err := d.installRollups(ctx, restored, shard, listed); err != nil {
					return err
				}
				continue
			}
			if listed.Last <= restored.Durable().Index {
				continue
			}
			last := store.Position{Index: listed.Last, Term: restoredTerm, Membership: membership.Append(nil)}
			if err := d.installSegment(ctx, restored, shard, listed, last); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadDirections returns the declaration of directions in a backup. Each shard has it in its last segment.
// They differ only if it changed during the backup, and then the shard that flushed last decides.
func (d Directory) ReadDirections(manifest *Manifest) (store.Directions, error) {
	var newest Segment
	var newestShard topology.ShardID
	for shard, listing := range manifest.Shards {
		var last Segment
		for _, listed := range listing.Segments {
			if listed.First != 0 && listed.Last > last.Last {
				last = listed
			}
		}
		if last.First != 0 && last.FlushSeconds >= newest.FlushSeconds {
			newest = last
			newestShard = topology.ShardID(shard)
		}
	}
	if newest.First == 0 {
		return "", nil
	}
	file := d.openSegment(newestShard, newest)
	defer file.Close()
	info, err := file.ReadInfo()
	return store.ParseStoredDirections(info.Directions), err
}

func (d Directory) openSegment(shard topology.ShardID, listed Segment) *segment.File {
	info := segment.Info{Header: segment.Header{First: listed.First, Last: store.Position{Index: listed.Last}}}
	return segment.NewFile(segment.NewCache(memory.NewBudget(chunkBytes), 1), d.FS, d.locateSegment(shard, listed), listed.SizeBytes, info)
}

// installRollups installs a file of final rollups, unless an earlier attempt has reached the segments.
func (d Directory) installRollups(ctx context.Context, restored *store.Store, shard topology.ShardID, listed Segment) error {
	if restored.Durable().Index > 0 {
		return nil
	}
	descriptor := store.Descriptor{
		Last: store.Position{Index: listed.Last}, Days: listed.Days, Files: []store.FileInfo{{Size: listed.SizeBytes}},
	}
	if err := installFile(restored, descriptor, func(dst io.Writer) error { return d.readSegment(ctx, shard, listed, dst) }); err != nil {
		return fmt.Errorf("installing the rollups %v: %w", listed.Hash, err)
	}
	return nil
}

// installFile installs the file whose contents write produces. write must verify them, since descriptor needs no hash.
func installFile(restored *store.Store, descriptor store.Descriptor, write func(io.Writer) error) error {
	download, err := restored.BeginDownload(descriptor)
	if err != nil {
		return err
	}
	defer download.Close()
	if err := write(writerFunc(download.Write)); err != nil {
		return err
	}
	download.AdoptReceivedHash()
	if err := download.Finish(); err != nil {
		return err
	}
	return restored.Install(download, restored.Durable())
}

// installSegment installs a segment with the position last in its footer. It reads only the last pages of the file twice.
func (d Directory) installSegment(ctx context.Context, restored *store.Store, shard topology.ShardID, listed Segment, last store.Position) error {
	original := d.openSegment(shard, listed)
	keptBytes, tail, err := original.ReplacePosition(last)
	original.Close()
	if err != nil {
		return err
	}
	writeChanged := func(dst io.Writer) error {
		remainingBytes := keptBytes
		err := d.readSegment(ctx, shard, listed, writerFunc(func(data []byte) error {
			count, err := dst.Write(data[:min(int64(len(data)), remainingBytes)])
			remainingBytes -= int64(count)
			return err
		}))
		if err == nil {
			_, err = dst.Write(tail)
		}
		return err
	}
	descriptor := store.Descriptor{
		First: listed.First, Last: last, FlushSeconds: listed.FlushSeconds, Files: []store.FileInfo{{Size: keptBytes + int64(len(tail))}},
	}
	if err := installFile(restored, descriptor, writeChanged); err != nil {
		return fmt.Errorf("installing segment [%d, %d]: %w", listed.First, listed.Last, err)
	}
	return nil
}
