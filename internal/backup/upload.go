package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

const (
	// maxUploadCount bounds the shards that one node uploads at once. Each takes uploadBytes, and together at most half of memory.Maintenance.
	maxUploadCount    = 4
	uploadBytes       = s3.UploadBytes + 2*chunkBytes
	heartbeatInterval = 5 * time.Second
)

// Upload asks a shard's leader to copy the shard to a bucket itself.
type Upload struct {
	Bucket             s3.Config `json:"bucket"`
	TrustsPresentFiles bool      `json:"trusts_present_files"`
}

// uploadResult ends the answer to an Upload. Newlines precede it while the upload runs.
type uploadResult struct {
	Listing     Shard  `json:"listing"`
	CopiedBytes int64  `json:"copied_bytes"`
	Error       string `json:"error,omitempty"`
}

// serveUpload runs on the leader.
func (s *Source) serveUpload(ctx context.Context, dst io.Writer, shard topology.ShardID, upload Upload) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan uploadResult, 1)
	go func() {
		receiver := &shardReceiver{shard: shard}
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
	return receiver.receiveShard(ctx)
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
