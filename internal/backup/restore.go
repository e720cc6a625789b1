package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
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
	// Tiering is nil if the store gets tiered segments whole.
	Tiering *Tiering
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
		restore := shardRestore{Directory: d, Target: target, shard: shard, listing: manifest.Shards[shard], store: restored}
		if err := restore.installFiles(ctx, membership); err != nil {
			return err
		}
		if err := restore.installDerivedRollups(ctx); err != nil {
			return fmt.Errorf("installing the derived rollups: %w", err)
		}
		return restore.storeObjects(ctx)
	})
}

// shardRestore fills the store of one Target.
type shardRestore struct {
	Directory
	Target  Target
	shard   topology.ShardID
	listing Shard
	store   *store.Store
}

// installFiles installs the final rollups and the segments, or with tiering their stubs.
func (r shardRestore) installFiles(ctx context.Context, membership consensus.Membership) error {
	stubs := map[Hash]Segment{}
	for _, listed := range r.listing.Segments {
		if listed.Object != (Hash{}) && r.Target.Tiering != nil {
			stubs[listed.Object] = listed
		}
	}
	for _, listed := range r.listing.Segments {
		var err error
		switch stub, hasStub := stubs[listed.Hash]; {
		case listed.IsDerived:
		case listed.First == 0:
			err = r.installRollups(ctx, listed)
		case listed.Last <= r.store.Durable().Index:
		case hasStub:
			err = r.installSegment(ctx, stub, membership, r.Target.Tiering.locateObject(r.shard, listed.Hash))
		default:
			err = r.installSegment(ctx, listed, membership, "")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r shardRestore) installDerivedRollups(ctx context.Context) error {
	if len(r.listing.DerivedRollups) == 0 {
		return nil
	}
	copied, err := store.DecodeRollupCopy(r.listing.DerivedRollups)
	if err != nil {
		return err
	}
	var downloads []*store.Download
	for _, descriptor := range copied.Files {
		listed, err := r.listing.findFile(descriptor.Files[0].Hash)
		if err != nil {
			return err
		}
		download, err := downloadFile(r.store, descriptor, func(dst io.Writer) error { return r.readSegment(ctx, r.shard, listed, dst) })
		if err != nil {
			return err
		}
		defer download.Close()
		downloads = append(downloads, download)
	}
	return r.store.InstallRollupCopy(copied, downloads)
}

// ReadDirections returns the declaration of directions in a backup. Each shard has it in its last segment.
// They differ only if it changed during the backup, and then the shard that flushed last decides.
func (d Directory) ReadDirections(manifest *Manifest) (store.Directions, error) {
	var newest Segment
	var newestShard topology.ShardID
	for shard, listing := range manifest.Shards {
		if last := findLastSegment(listing.Segments); last.First != 0 && last.FlushSeconds >= newest.FlushSeconds {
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

// ReadKeep returns the newest declaration of kept series that a shard of a backup has.
func (d Directory) ReadKeep(manifest *Manifest) (newest keep.Declaration, err error) {
	for shard, listing := range manifest.Shards {
		declared, err := d.readShardKeep(topology.ShardID(shard), listing)
		if err != nil {
			return newest, err
		}
		if declared.Version > newest.Version {
			newest = declared
		}
	}
	return newest, nil
}

// readKeepVersions returns the version of each shard's declaration of kept series.
func (d Directory) readKeepVersions(ctx context.Context, shards []Shard) ([]uint64, error) {
	versions := make([]uint64, len(shards))
	return versions, d.forEachShard(ctx, len(shards), func(_ context.Context, shard topology.ShardID) error {
		declared, err := d.readShardKeep(shard, shards[shard])
		versions[shard] = declared.Version
		return err
	})
}

func (d Directory) readShardKeep(shard topology.ShardID, listing Shard) (keep.Declaration, error) {
	last := findLastSegment(listing.Segments)
	if last.First == 0 {
		return keep.Declaration{}, nil
	}
	file := d.openSegment(shard, last)
	defer file.Close()
	info, err := file.ReadInfo()
	if err != nil {
		return keep.Declaration{}, err
	}
	rules, err := keep.Decode(info.Keep)
	return rules.Declaration(), err
}

// findLastSegment returns the zero Segment if files has only rollups.
func findLastSegment(files []Segment) (last Segment) {
	for _, listed := range files {
		if listed.First != 0 && listed.Last > last.Last {
			last = listed
		}
	}
	return last
}

func (d Directory) openSegment(shard topology.ShardID, listed Segment) *segment.File {
	info := segment.Info{Header: segment.Header{First: listed.First, Last: store.Position{Index: listed.Last}}}
	return segment.NewFile(segment.NewCache(memory.NewBudget(chunkBytes), 1), d.FS, d.locateSegment(shard, listed), listed.SizeBytes, info)
}

// installRollups installs a file of final rollups, unless an earlier attempt has reached the segments.
func (r shardRestore) installRollups(ctx context.Context, listed Segment) error {
	if r.store.Durable().Index > 0 {
		return nil
	}
	descriptor := store.Descriptor{
		Last: store.Position{Index: listed.Last}, Days: listed.Days, Files: []store.FileInfo{{Size: listed.SizeBytes}},
	}
	if err := installFile(r.store, descriptor, func(dst io.Writer) error { return r.readSegment(ctx, r.shard, listed, dst) }); err != nil {
		return fmt.Errorf("installing the rollups %v: %w", listed.Hash, err)
	}
	return nil
}

// installFile installs the file whose contents write produces. write must verify them, since descriptor needs no hash.
func installFile(restored *store.Store, descriptor store.Descriptor, write func(io.Writer) error) error {
	download, err := downloadFile(restored, descriptor, write)
	if err != nil {
		return err
	}
	defer download.Close()
	return restored.Install(download, restored.Durable())
}

// downloadFile is installFile without the install. The caller closes the result.
func downloadFile(restored *store.Store, descriptor store.Descriptor, write func(io.Writer) error) (*store.Download, error) {
	download, err := restored.BeginDownload(descriptor)
	if err != nil {
		return nil, err
	}
	if err = write(writerFunc(download.Write)); err == nil {
		download.AdoptReceivedHash()
		err = download.Finish()
	}
	if err != nil {
		download.Close()
		return nil, err
	}
	return download, nil
}

// installSegment installs a segment with the new cluster's position in its footer, or a stub that names objectURL. It reads only the last pages of the file twice.
func (r shardRestore) installSegment(ctx context.Context, listed Segment, membership consensus.Membership, objectURL string) error {
	last := store.Position{Index: listed.Last, Term: restoredTerm, Membership: membership.Append(nil)}
	original := r.openSegment(r.shard, listed)
	keptBytes, tail, err := original.ReplacePosition(last, objectURL)
	original.Close()
	if err != nil {
		return err
	}
	writeChanged := func(dst io.Writer) error {
		remainingBytes := keptBytes
		err := r.readSegment(ctx, r.shard, listed, writerFunc(func(data []byte) error {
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
	if err := installFile(r.store, descriptor, writeChanged); err != nil {
		return fmt.Errorf("installing segment [%d, %d]: %w", listed.First, listed.Last, err)
	}
	return nil
}
