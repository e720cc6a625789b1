package backup

import (
	"cmp"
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

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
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

// segmentFile identifies one file under segmentsDirectory.
type segmentFile struct {
	Shard topology.ShardID `json:"shard"`
	Hash  Hash             `json:"hash"`
	Copy  int              `json:"copy,omitempty"`
}

func (d Directory) locateFile(file segmentFile) string {
	name := file.Hash.String()
	if file.Copy > 0 {
		name += "." + strconv.Itoa(file.Copy)
	}
	return filepath.Join(d.locateShard(file.Shard), name+segmentSuffix)
}

func (d Directory) locateSegment(shard topology.ShardID, listed Segment) string {
	return d.locateFile(segmentFile{shard, listed.Hash, listed.Copy})
}

func (d Directory) locateManifest(name string) string {
	return filepath.Join(d.Path, name+manifestSuffix)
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

// listManifestNames is ListNames in any order, and with the manifests that an operator has renamed to lack a sequence number.
func (d Directory) listManifestNames() (names []string, err error) {
	fileNames, err := d.FS.List(d.Path)
	for _, fileName := range fileNames {
		if name, found := strings.CutSuffix(fileName, manifestSuffix); found {
			names = append(names, name)
		}
	}
	return names, err
}

// ListNames returns the names of the complete backups, oldest first.
func (d Directory) ListNames() ([]string, error) {
	names, err := d.listManifestNames()
	names = slices.DeleteFunc(names, func(name string) bool { return parseSequence(name) <= 0 })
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
	return d.readNamedManifest(name)
}

func (d Directory) readNamedManifest(name string) (*Manifest, error) {
	encoded, err := vfs.ReadFile(d.FS, d.locateManifest(name))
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
	path := d.locateSegment(shard, listed)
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

// probeSegments returns the first error of probeSegment for the files of manifest.
func (d Directory) probeSegments(ctx context.Context, manifest *Manifest) error {
	return d.forEachShard(ctx, len(manifest.Shards), func(_ context.Context, shard topology.ShardID) error {
		for _, listed := range manifest.Shards[shard].Segments {
			if err := d.probeSegment(shard, listed); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d Directory) probeSegment(shard topology.ShardID, listed Segment) error {
	return d.probeFile(d.locateSegment(shard, listed), listed.SizeBytes)
}

// probeFile returns an error unless the file at path has expectedBytes, and can be read now and later. It reads the last byte,
// because a listing does not show every archive tier, nor a missing permission or encryption key.
func (d Directory) probeFile(path string, expectedBytes int64) error {
	file, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err == nil && sizeBytes != expectedBytes {
		err = fmt.Errorf("%w: the file has %d bytes, expected %d", store.ErrCorruption, sizeBytes, expectedBytes)
	}
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, sizeBytes-1, 1), make([]byte, 1))
	}
	if err = cmp.Or(err, s3.CheckNotArchived(file)); err != nil {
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

// listFiles returns the complete files of a shard.
func (d Directory) listFiles(shard topology.ShardID) (files []segmentFile, err error) {
	fileNames, err := d.FS.List(d.locateShard(shard))
	for _, fileName := range fileNames {
		file := segmentFile{Shard: shard}
		digits, copyDigits, _ := strings.Cut(strings.TrimSuffix(fileName, segmentSuffix), ".")
		file.Copy, _ = strconv.Atoi(copyDigits) // The comparison below rejects any other text.
		if file.Hash.UnmarshalText([]byte(digits)) == nil && filepath.Base(d.locateFile(file)) == fileName {
			files = append(files, file)
		}
	}
	return files, err
}

// listSegments returns the hashes of a shard's complete files that a new backup may use.
func (d Directory) listSegments(shard topology.ShardID, announced announcedFiles) (map[Hash]bool, error) {
	files, err := d.listFiles(shard)
	hashes := map[Hash]bool{}
	for _, file := range files {
		if file.Copy == announced.findCopy(file) {
			hashes[file.Hash] = true
		}
	}
	return hashes, err
}
