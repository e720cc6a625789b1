package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

const (
	// maxUploadCount bounds the shards that one node uploads at once. Each takes uploadBytes, and together at most half of memory.Maintenance.
	maxUploadCount    = 4
	uploadBytes       = s3.UploadBytes + 2*chunkBytes
	heartbeatInterval = 5 * time.Second
	// maxCopyCount bounds the objects of one shard that a server copies at once.
	maxCopyCount = 8
)

// Upload asks a shard's leader to copy the shard to a bucket itself.
type Upload struct {
	Bucket s3.Config `json:"bucket"`
	// TrustsPresentFiles only probes the copies that the server makes of tiered objects. A leader of 0.6.0 then trusts every present file.
	TrustsPresentFiles bool `json:"trusts_present_files"`
}

// uploadResult ends the answer to an Upload. Newlines precede it while the upload runs.
type uploadResult struct {
	Listing     Shard  `json:"listing"`
	CopiedBytes int64  `json:"copied_bytes"`
	Error       string `json:"error,omitempty"`
}

// serveUpload runs on the leader. It only probes the files in trusted.
func (s *Source) serveUpload(ctx context.Context, dst io.Writer, shard topology.ShardID, trusted []Hash, upload Upload) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan uploadResult, 1)
	go func() {
		receiver := &shardReceiver{shard: shard, trusted: map[Hash]bool{}}
		for _, hash := range trusted {
			receiver.trusted[hash] = true
		}
		listing, err := s.uploadLocalShard(ctx, receiver, upload)
		result := uploadResult{Listing: listing, CopiedBytes: receiver.copiedBytes}
		if err != nil {
			result.Error = err.Error()
		}
		results <- result
	}()
	for {
		select {
		case result := <-results:
			return json.NewEncoder(dst).Encode(result)
		case <-time.After(heartbeatInterval):
			if _, err := dst.Write([]byte{'\n'}); err != nil {
				return err
			}
		}
	}
}

// uploadLocalShard feeds the shard's stream to receiver, as the command does for a local directory.
func (s *Source) uploadLocalShard(ctx context.Context, receiver *shardReceiver, upload Upload) (Shard, error) {
	if err := s.uploadSlots.Acquire(ctx, 1); err != nil {
		return Shard{}, err
	}
	defer s.uploadSlots.Release(1)
	s.memory.ForceCharge(memory.Maintenance, uploadBytes)
	defer s.memory.Release(memory.Maintenance, uploadBytes)
	bucket, err := s3.New(ctx, upload.Bucket)
	if err != nil {
		return Shard{}, err
	}
	receiver.Directory = Directory{FS: bucket, Path: bucket.Root}
	receiver.options.TrustsPresentFiles = upload.TrustsPresentFiles
	receiver.options.OpenStream = func(ctx context.Context, shard topology.ShardID, present []Hash, _ int) (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		go func() {
			writer.CloseWithError(writeLocalShard(ctx, writer, s.engine, peerRequest{Shard: shard, Present: present}))
		}()
		return reader, nil
	}
	if err := receiver.copyObjects(ctx, s.engine, bucket); err != nil {
		slog.Info("the backup passes tiered objects through this node, because its server does not copy them", "shard", receiver.shard, "error", err)
	}
	return receiver.receiveShard(ctx)
}

// copyObjects makes the bucket's server copy the shard's tiered objects that the backup lacks. They then count as present files.
// It copies no object that is known to be damaged, and does not trust an earlier copy of one.
func (r *shardReceiver) copyObjects(ctx context.Context, engine Engine, bucket *s3.FS) error {
	result := engine.Read(ctx, []topology.ShardID{r.shard}, false)[0]
	if result.Err != nil {
		return nil // The stream reports it.
	}
	isDamaged := map[Hash]bool{}
	for _, pinned := range result.Snapshot.PinSegments(ctx) {
		if hash := pinned.Descriptor().Files[0].Hash; pinned.CheckDamage() != nil {
			isDamaged[hash] = true
			delete(r.trusted, hash)
		}
		pinned.Release()
	}
	var listings []*segment.Listing
	for _, stub := range result.Snapshot.PinStubs() {
		if !isDamaged[stub.Listing().Object.Hash] {
			listings = append(listings, stub.Listing())
		}
		stub.Release()
	}
	result.Snapshot.Release()
	if len(listings) == 0 {
		return nil
	}
	announced, err := r.readAnnouncedFiles()
	if err != nil {
		return err
	}
	present, err := r.listSegments(r.shard, announced)
	if err != nil {
		return err
	}
	var copiedBytes atomic.Int64
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxCopyCount)
	for _, listing := range slices.DeleteFunc(listings, func(listing *segment.Listing) bool { return present[listing.Object.Hash] }) {
		file := segmentFile{Shard: r.shard, Hash: listing.Object.Hash}
		file.Copy = announced.findCopy(file)
		r.trusted[file.Hash] = r.options.TrustsPresentFiles
		copies.Go(func() error {
			err := bucket.WithContext(ctx).Copy(r.locateFile(file), listing.ObjectURL())
			if err == nil {
				copiedBytes.Add(listing.Object.Size)
			}
			return err
		})
	}
	err = copies.Wait()
	r.copiedBytes += copiedBytes.Load()
	return err
}

// readUploadResult returns the listing of a shard whose files its leader has put in the bucket.
func (r *shardReceiver) readUploadResult(stream io.Reader) (Shard, error) {
	var result uploadResult
	if err := json.NewDecoder(io.LimitReader(stream, maxListingBytes)).Decode(&result); err != nil {
		return Shard{}, fmt.Errorf("reading the result of the upload: %w", err)
	}
	r.copiedBytes += result.CopiedBytes
	if result.Error != "" {
		return Shard{}, errors.New(result.Error)
	}
	return result.Listing, result.Listing.validate()
}
