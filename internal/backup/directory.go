package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/s3"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

const (
	manifestSuffix    = ".backup"
	segmentSuffix     = ".segment"
	segmentsDirectory = "segments"
	// chunkBytes is a whole number of segment pages.
	chunkBytes = 1 << 20
)

// Directory holds backups, which share their segment files. Create and Prune need exclusive access.
type Directory struct {
	FS   vfs.FS // Possibly an *s3.FS.
	Path string
	// Concurrency is the number of shards that are processed at once; at least 1.
	Concurrency int
}

// String returns the path, or the URL of a bucket.
func (d Directory) String() string {
	if bucket, isBucket := d.FS.(*s3.FS); isBucket {
		return bucket.FormatURL(d.Path)
	}
	return d.Path
}

func (d Directory) locateShard(shard topology.ShardID) string {
	return filepath.Join(d.Path, segmentsDirectory, strconv.Itoa(int(shard)))
}

func (d Directory) locateSegment(shard topology.ShardID, hash Hash) string {
	return filepath.Join(d.locateShard(shard), hash.String()+segmentSuffix)
}

// forEachShard calls visit concurrently, and stops at the first error.
func (d Directory) forEachShard(ctx context.Context, shardCount int, visit func(context.Context, topology.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(d.Concurrency)
	for shard := range topology.ShardID(shardCount) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(ctx, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ListNames returns the names of the complete backups, oldest first.
func (d Directory) ListNames() ([]string, error) {
	fileNames, err := d.FS.List(d.Path)
	var names []string
	for _, fileName := range fileNames {
		if name, found := strings.CutSuffix(fileName, manifestSuffix); found && parseSequence(name) > 0 {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(left, right string) int { return parseSequence(left) - parseSequence(right) })
	return names, err
}

// parseSequence returns the number that starts a backup's name, or 0. Unlike a clock, it never moves backward.
func parseSequence(name string) int {
	digits, _, _ := strings.Cut(name, "-")
	sequence, _ := strconv.Atoi(digits)
	return sequence
}

// ReadManifest returns the backup with the given name, or the newest for an empty name.
func (d Directory) ReadManifest(name string) (*Manifest, error) {
	names, err := d.ListNames()
	switch {
	case err != nil:
		return nil, err
	case len(names) == 0:
		return nil, fmt.Errorf("%s holds no complete backup", d)
	case name == "":
		name = names[len(names)-1]
	case !slices.Contains(names, name):
		return nil, fmt.Errorf("%s has no backup %q; its newest is %s", d, name, names[len(names)-1])
	}
	encoded, err := vfs.ReadFile(d.FS, filepath.Join(d.Path, name+manifestSuffix))
	if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("backup %s in %s: %w", name, d, err)
	}
	manifest.Name = name
	return manifest, nil
}

// Verify reads every segment of manifest, and returns an error that names each damaged or missing one.
func (d Directory) Verify(ctx context.Context, manifest *Manifest) error {
	failures := make([]error, len(manifest.Shards))
	err := d.forEachShard(ctx, len(manifest.Shards), func(ctx context.Context, shard topology.ShardID) error {
		for _, listed := range manifest.Shards[shard].Segments {
			failures[shard] = errors.Join(failures[shard], d.readSegment(ctx, shard, listed, io.Discard))
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return errors.Join(failures...)
}

// readSegment copies a segment's file to dst, and then returns an error unless it is intact.
func (d Directory) readSegment(ctx context.Context, shard topology.ShardID, listed Segment, dst io.Writer) error {
	path := d.locateSegment(shard, listed.Hash)
	file, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := copyVerified(ctx, dst, io.NewSectionReader(file, 0, listed.SizeBytes+1), listed); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// copyVerified copies src to dst, and then returns an error unless src had the expected size and hash.
func copyVerified(ctx context.Context, dst io.Writer, src io.Reader, expected Segment) error {
	hasher := xxh3.New()
	checkContext := writerFunc(func([]byte) error { return ctx.Err() })
	size, err := io.CopyBuffer(io.MultiWriter(checkContext, hasher, dst), src, make([]byte, min(chunkBytes, expected.SizeBytes)))
	if actual := Hash(hasher.Sum128().Bytes()); err == nil && (size != expected.SizeBytes || actual != expected.Hash) {
		return fmt.Errorf("%w: read %d bytes with hash %v, expected %d bytes with hash %v",
			store.ErrCorruption, size, actual, expected.SizeBytes, expected.Hash)
	}
	return err
}

// writerFunc is an io.Writer that consumes all bytes or fails.
type writerFunc func([]byte) error

func (write writerFunc) Write(data []byte) (int, error) {
	if err := write(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// listSegments returns the hashes of a shard's complete files.
func (d Directory) listSegments(shard topology.ShardID) (map[Hash]bool, error) {
	fileNames, err := d.FS.List(d.locateShard(shard))
	hashes := map[Hash]bool{}
	for _, fileName := range fileNames {
		var hash Hash
		if digits, found := strings.CutSuffix(fileName, segmentSuffix); found && hash.UnmarshalText([]byte(digits)) == nil {
			hashes[hash] = true
		}
	}
	return hashes, err
}

// Prune removes all but the newest keepCount backups, and then the segments that no backup lists.
// It removes nothing unless it can read every manifest that it keeps.
func (d Directory) Prune(keepCount int) (removedNames []string, err error) {
	names, err := d.ListNames()
	if err != nil {
		return nil, err
	}
	removedNames = names[:max(0, len(names)-keepCount)]
	usedPaths := map[string]bool{}
	for _, name := range names[len(removedNames):] {
		manifest, err := d.ReadManifest(name)
		if err != nil {
			return nil, err
		}
		for id, shard := range manifest.Shards {
			for _, listed := range shard.Segments {
				usedPaths[d.locateSegment(topology.ShardID(id), listed.Hash)] = true
			}
		}
	}
	for _, name := range removedNames {
		if err := d.FS.Remove(filepath.Join(d.Path, name+manifestSuffix)); err != nil {
			return nil, err
		}
	}
	// No crash may bring back a manifest whose segments are gone.
	if err := d.FS.SyncDirectory(d.Path); err != nil {
		return nil, err
	}
	shardNames, err := d.FS.List(filepath.Join(d.Path, segmentsDirectory))
	if err != nil {
		return nil, err
	}
	for _, shardName := range shardNames {
		id, err := strconv.Atoi(shardName)
		if err != nil {
			continue
		}
		shard := topology.ShardID(id)
		hashes, err := d.listSegments(shard)
		for hash := range hashes {
			if path := d.locateSegment(shard, hash); !usedPaths[path] {
				err = errors.Join(err, d.FS.Remove(path))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return removedNames, nil
}
