package backup

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// maxAttemptCount bounds a shard's consecutive attempts that add no file.
	maxAttemptCount = 5
	// maxRoundCount bounds the copies of all shards in one backup.
	maxRoundCount = 7
	// stallTimeout ends an attempt that receives nothing, as from a paused node.
	stallTimeout = 90 * time.Second
)

// Options describe the cluster that Create copies.
type Options struct {
	ClusterID      string
	ShardCount     int
	ShardKey       string
	LocalityKey    string
	RequiresTokens bool
	Format         topology.FormatVersion
	// HasCompleteOmissions and AddedShardCount are those of Manifest.
	HasCompleteOmissions bool
	AddedShardCount      int
	// OpenStream returns the output of Source.WriteShard. attempt counts the shard's earlier calls.
	// With IsUploadedByNodes, present has only the files that need no verification.
	OpenStream func(ctx context.Context, shard topology.ShardID, present []Hash, attempt int) (io.ReadCloser, error)
	// IsUploadedByNodes says that OpenStream passes an Upload, so the files do not pass through this process.
	IsUploadedByNodes bool
	// TrustsPresentFiles only probes the files of listTrustedFiles, instead of verifying their hashes.
	TrustsPresentFiles bool
	// PrecedesPrune says that Prune may remove the cluster's earlier backups in favor of this one.
	PrecedesPrune bool
	RetryDelay    time.Duration
	// FetchClusterState, unless nil, returns the present values of Format and RequiresTokens.
	FetchClusterState func(ctx context.Context) (format topology.FormatVersion, requiresTokens bool, err error)
	// RebuildDirectory returns once a rebuild of the cluster's directory has ended.
	RebuildDirectory func(ctx context.Context) error
	// FetchShardEpochs returns the present count of forced recoveries of each shard, as its leader's term states it.
	FetchShardEpochs func(ctx context.Context) ([]uint32, error)
	// OnShardDone is called concurrently, once per shard, and again if shards are added during the backup.
	OnShardDone func()
}

// Result describes a complete backup.
type Result struct {
	Manifest    *Manifest
	CopiedBytes int64
}

// Create adds a backup. After an error or a crash there is no new backup or a complete one, and the next call reuses the copied files.
// It includes the shards beyond options.ShardCount if a shard has logged a greater count.
func (d Directory) Create(ctx context.Context, options Options) (Result, error) {
	if bucket, isBucket := d.FS.(*s3.FS); isBucket {
		var cancel context.CancelFunc
		ctx, cancel = bucket.BindContext(ctx)
		defer cancel()
	}
	if err := d.FS.MkdirAll(d.Path); err != nil {
		return Result{}, err
	}
	sequence, err := d.findNextSequence()
	if err != nil {
		return Result{}, err
	}
	manifest := &Manifest{
		Version: selectVersion(options.Format), ClusterID: options.ClusterID, StartTime: time.Now().UTC().Truncate(time.Second),
		ShardKey: options.ShardKey, LocalityKey: options.LocalityKey, RequiresTokens: options.RequiresTokens, Shards: make([]Shard, options.ShardCount),
		HasCompleteOmissions: options.HasCompleteOmissions, AddedShardCount: options.AddedShardCount,
	}
	manifest.Name = fmt.Sprintf("%06d-%s", sequence, manifest.StartTime.Format("20060102T150405Z"))
	copiedBytes, err := d.copyAllShards(ctx, options, manifest)
	if err == nil {
		err = d.syncEachShard(ctx, len(manifest.Shards), d.FS.SyncDirectory)
	}
	if err == nil && options.IsUploadedByNodes { // The leader of an earlier release does not probe its files.
		err = d.probeSegments(ctx, manifest)
	}
	if err == nil {
		err = options.recordClusterState(ctx, manifest)
	}
	if err != nil {
		return Result{}, cmp.Or(context.Cause(ctx), err)
	}
	for index := range manifest.Shards {
		manifest.Shards[index].LacksRebuild, manifest.Shards[index].KeptShardEpoch = false, nil
	}
	if err := d.publishManifest(ctx, manifest); err != nil {
		return Result{}, err
	}
	return Result{manifest, copiedBytes}, nil
}

// recordClusterState updates manifest after the last copy, whose files may be in a format that the cluster did not have at the start.
func (o Options) recordClusterState(ctx context.Context, manifest *Manifest) error {
	if o.FetchClusterState == nil {
		return nil
	}
	return o.retryRequest(ctx, func() error {
		format, requiresTokens, err := o.FetchClusterState(ctx)
		if err == nil {
			manifest.Version, manifest.RequiresTokens = max(manifest.Version, selectVersion(format)), manifest.RequiresTokens || requiresTokens
		}
		return err
	})
}

// retryRequest calls request until it succeeds, at most maxAttemptCount times.
func (o Options) retryRequest(ctx context.Context, request func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := request(); err == nil || attemptCount == maxAttemptCount {
			return err
		}
		select {
		case <-time.After(o.RetryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d Directory) publishManifest(ctx context.Context, manifest *Manifest) error {
	encoded, err := manifest.encode()
	if err != nil {
		return err
	}
	release, err := d.addPendingManifest(ctx, manifest.Name, encoded)
	if err != nil {
		return err
	}
	defer release()
	if err := d.confirmUnusedName(manifest.Name); err != nil {
		return err
	}
	if err := d.confirmFiles(manifest); err != nil {
		return err
	}
	if err := d.writeManifest(ctx, d.locateManifest(manifest.Name), encoded); err != nil {
		return err
	}
	if err := d.confirmFiles(manifest); err != nil { // The Prune of an earlier release ignores pending copies.
		return errors.Join(err, d.FS.Remove(d.locateManifest(manifest.Name)))
	}
	return nil
}

// copyAllShards fills manifest.Shards, and extends it until it has every shard that any of them has logged.
func (d Directory) copyAllShards(ctx context.Context, options Options, manifest *Manifest) (totalBytes int64, err error) {
	trusted := d.listTrustedFiles(options)
	for {
		if err := d.syncEachShard(ctx, len(manifest.Shards), d.prepareDirectory); err != nil {
			return 0, err
		}
		copiedBytes, err := d.copyShards(ctx, options, manifest.Shards, trusted)
		totalBytes += copiedBytes
		loggedCount := slices.MaxFunc(manifest.Shards, func(first, second Shard) int { return first.ShardCount - second.ShardCount }).ShardCount
		if err != nil || loggedCount <= len(manifest.Shards) {
			return totalBytes, err
		}
		manifest.Version = selectVersion(max(options.Format, topology.Format6))
		manifest.AddedShardCount += loggedCount - len(manifest.Shards)
		manifest.Shards = make([]Shard, loggedCount)
	}
}

// copyShards fills shards with copies that agree on the last rebuild of the directory, unless areDestinationsKept. A rebuild between
// two shards' copies may have moved a turbine, which both would then hold. A further round copies only the files that are new,
// and verifies none again.
//
// The copies also agree on the kept series, unless a further round shows that the shards themselves differ. A restore applies
// only the newest selectors and floors, so an earlier copy would miss what the changes in between have expired.
func (d Directory) copyShards(ctx context.Context, options Options, shards []Shard, trusted trustedFiles) (int64, error) {
	var copiedBytes atomic.Int64
	var rebuildErr, disagreement error
	var previousKeepVersions []uint64
	for round := range maxRoundCount {
		syncs, roundCtx := newSyncGroup(ctx)
		err := d.forEachShard(roundCtx, len(shards), func(ctx context.Context, shard topology.ShardID) (err error) {
			receiver := &shardReceiver{Directory: d, options: options, shard: shard, syncs: syncs, trusted: trusted[shard]}
			shards[shard], err = receiver.receiveShard(ctx)
			copiedBytes.Add(receiver.copiedBytes)
			if err == nil && round == 0 {
				options.OnShardDone()
			}
			return err
		})
		err = cmp.Or(syncs.Wait(), err) // A failed sync cancels the copies.
		var keepVersions []uint64
		if err == nil && len(shards) > 1 {
			keepVersions, err = d.readKeepVersions(ctx, shards)
		}
		if err != nil {
			return copiedBytes.Load(), err
		}
		hasEqualEpochs := !slices.ContainsFunc(shards, func(shard Shard) bool { return shard.LacksRebuild || shard.DirectoryEpoch != shards[0].DirectoryEpoch })
		needsRebuild := !hasEqualEpochs && !options.areDestinationsKept(ctx, shards)
		switch {
		case needsRebuild:
			disagreement = errors.New("the shards are in different directory epochs; repeat the backup once sensorlog directory rebuild has finished")
		case slices.Equal(keepVersions, previousKeepVersions) || slices.Min(keepVersions) == slices.Max(keepVersions):
			return copiedBytes.Load(), nil
		default:
			disagreement = errors.New("the kept series have changed during each copy of the shards; repeat the backup")
		}
		previousKeepVersions = keepVersions
		trusted.addShards(shards)
		if needsRebuild && round%2 == 1 { // A running rebuild has had its time. Only a new one repairs a shard that has lost the last.
			rebuildErr = options.RebuildDirectory(ctx)
			continue
		}
		select {
		case <-time.After(options.RetryDelay):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return 0, errors.Join(disagreement, rebuildErr)
}

// areDestinationsKept reports whether every rebuild so far has kept the shard and the generation of each turbine that shards hold.
// A shard records even its deleted turbines, and only a forced recovery loses that record or a rebuild's.
func (o Options) areDestinationsKept(ctx context.Context, shards []Shard) bool {
	if slices.ContainsFunc(shards, func(shard Shard) bool { return shard.KeptShardEpoch == nil }) {
		return false
	}
	var epochs []uint32
	err := o.retryRequest(ctx, func() (err error) {
		epochs, err = o.FetchShardEpochs(ctx)
		return err
	})
	return err == nil && slices.EqualFunc(shards, epochs[:min(len(epochs), len(shards))], func(shard Shard, epoch uint32) bool { return *shard.KeptShardEpoch == epoch })
}

// writeManifest stores any small file. It probes an upload, because a gateway may answer that with status 200 and a page of its own.
func (d Directory) writeManifest(ctx context.Context, path string, encoded []byte) (err error) {
	bucket, isBucket := d.FS.(*s3.FS)
	if !isBucket {
		return vfs.WriteFileAtomically(d.FS, path, encoded)
	}
	for range maxAttemptCount {
		err = bucket.Upload(ctx, path, int64(len(encoded)), func(dst io.Writer) error {
			_, err := dst.Write(encoded)
			return err
		})
		if err != nil {
			return err
		}
		if err = d.probeFile(path, int64(len(encoded))); err == nil {
			return nil
		}
	}
	return fmt.Errorf("reading back an upload that the server has confirmed: %w", err)
}

// shardReceiver copies one shard.
type shardReceiver struct {
	Directory
	options Options
	shard   topology.ShardID
	syncs   syncGroup // Unused for a bucket.
	// present holds the files on disk that are not known to be damaged; intact those whose hash was checked.
	present, intact map[Hash]bool
	// trusted holds the present files that are only probed.
	trusted     map[Hash]bool
	announced   announcedFiles
	copiedBytes int64
}

func (r *shardReceiver) receiveShard(ctx context.Context) (_ Shard, err error) {
	if r.options.IsUploadedByNodes {
		r.present = r.trusted
	} else {
		r.announced, err = r.readAnnouncedFiles()
		if err == nil {
			r.present, err = r.listSegments(r.shard, r.announced)
		}
		if err != nil {
			return Shard{}, err
		}
	}
	r.intact = map[Hash]bool{}
	for attempt, failureCount := 0, 0; ; attempt++ {
		previousBytes := r.copiedBytes
		listing, err := r.receiveStream(ctx, attempt)
		if err == nil && !r.options.IsUploadedByNodes {
			err = r.checkPresentFiles(ctx, listing)
		}
		if err == nil {
			return listing, nil
		}
		if r.copiedBytes > previousBytes {
			failureCount = 0
		}
		failureCount++
		if failureCount == maxAttemptCount {
			return Shard{}, err
		}
		select {
		case <-ctx.Done():
			return Shard{}, ctx.Err()
		case <-time.After(r.options.RetryDelay):
		}
	}
}

// receiveStream returns the shard's listing once all of its files are present.
func (r *shardReceiver) receiveStream(ctx context.Context, attempt int) (listing Shard, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("received nothing for %v", stallTimeout)) })
	defer watchdog.Stop()
	stream, err := r.options.OpenStream(ctx, r.shard, slices.Collect(maps.Keys(r.present)), attempt)
	if err != nil {
		return Shard{}, err
	}
	defer stream.Close()
	watched := io.TeeReader(stream, writerFunc(func([]byte) error {
		watchdog.Reset(stallTimeout)
		return nil
	}))
	if r.options.IsUploadedByNodes {
		return r.readUploadResult(watched)
	}
	archive := tar.NewReader(watched)
	if err := advanceToEntry(archive, listingName); err != nil {
		return Shard{}, err
	}
	if err := errors.Join(json.NewDecoder(io.LimitReader(archive, maxListingBytes)).Decode(&listing), listing.validate()); err != nil {
		return Shard{}, fmt.Errorf("reading the list of segments: %w", err)
	}
	for index, listed := range listing.Segments {
		listed.Copy = r.announced.findCopy(segmentFile{Shard: r.shard, Hash: listed.Hash})
		listing.Segments[index] = listed
		if r.present[listed.Hash] {
			continue
		}
		if err := advanceToEntry(archive, listed.Hash.String()+segmentSuffix); err != nil {
			return Shard{}, err
		}
		if err := r.writeSegment(ctx, archive, listed); err != nil {
			return Shard{}, fmt.Errorf("copying segment [%d, %d]: %w", listed.First, listed.Last, err)
		}
		r.present[listed.Hash], r.intact[listed.Hash] = true, true
		r.copiedBytes += listed.SizeBytes
	}
	return listing, nil
}

func advanceToEntry(archive *tar.Reader, expectedName string) error {
	header, err := archive.Next()
	if err != nil {
		return fmt.Errorf("reading %s from the stream: %w", expectedName, err)
	}
	if header.Name != expectedName {
		return fmt.Errorf("the stream has entry %.80q, expected %s", header.Name, expectedName)
	}
	return nil
}

// writeSegment gives a file its name only once it is verified and synced. In a directory, that may happen after the return.
func (r *shardReceiver) writeSegment(ctx context.Context, src io.Reader, listed Segment) error {
	path := r.locateSegment(r.shard, listed)
	write := func(dst io.Writer) error { return copyVerified(ctx, dst, src, listed) }
	bucket, isBucket := r.FS.(*s3.FS)
	if !isBucket {
		return r.syncs.writeFile(r.FS, path, write)
	}
	if err := bucket.Upload(ctx, path, listed.SizeBytes, write); err != nil {
		return err
	}
	return r.probeSegment(r.shard, listed) // A bucket may archive new objects at once.
}

// checkPresentFiles checks the files that earlier backups copied. The next attempt replaces those that fail.
func (r *shardReceiver) checkPresentFiles(ctx context.Context, listing Shard) (damage error) {
	for _, listed := range listing.Segments {
		if r.intact[listed.Hash] {
			continue
		}
		err := r.probeSegment(r.shard, listed)
		if err == nil && !r.trusted[listed.Hash] {
			err = r.readSegment(ctx, r.shard, listed, io.Discard)
		}
		if err == nil {
			r.intact[listed.Hash] = true
			continue
		}
		damage = errors.Join(damage, err)
		delete(r.present, listed.Hash)
		// Any other error of a bucket, such as expired credentials, would repeat for every file, after the client's retries.
		if r.isRemote() && !errors.Is(err, store.ErrCorruption) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, s3.ErrArchived) {
			break
		}
	}
	return damage
}
