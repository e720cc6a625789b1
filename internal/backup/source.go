package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	peerPath        = "/backup/v1/shard"
	listingName     = "shard-v1.json"
	maxListingBytes = 64 << 20
	leaderTimeout   = 5 * time.Second
	flushTimeout    = time.Minute
	// writeTimeout ends a stream whose receiver accepts no data, and so unpins its segments.
	writeTimeout = time.Minute
)

// Engine runs the node's replicas; see engine.Engine.
type Engine interface {
	FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID
	Read(ctx context.Context, shards []topology.ShardID, isLinearizable bool) []replica.ReadResult
	Flush(ctx context.Context, shard topology.ShardID) error
}

// Source is the server side of a backup. It keeps no state between requests.
type Source struct {
	engine      Engine
	peers       *transport.Transport
	memory      *memory.Budget
	uploadSlots *semaphore.Weighted
}

type peerRequest struct {
	Shard   topology.ShardID `json:"shard"`
	Present []Hash           `json:"present"`
	Upload  *Upload          `json:"upload,omitempty"`
}

// NewSource returns a Source, and registers it with peers for the requests of other nodes.
func NewSource(engine Engine, peers *transport.Transport, budget *memory.Budget) *Source {
	uploadCount := min(max(budget.LimitBytes(memory.Maintenance)/2/uploadBytes, 1), maxUploadCount)
	source := &Source{engine: engine, peers: peers, memory: budget, uploadSlots: semaphore.NewWeighted(uploadCount)}
	peers.Handle(peerPath, http.HandlerFunc(func(response http.ResponseWriter, httpRequest *http.Request) {
		var request peerRequest
		err := json.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			err = StreamResponse(response, func(dst io.Writer) error {
				if request.Upload != nil {
					return source.serveUpload(httpRequest.Context(), dst, request.Shard, request.Present, *request.Upload)
				}
				return writeLocalShard(httpRequest.Context(), dst, engine, request)
			})
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	return source
}

// StreamResponse returns the error of write if nothing was sent yet, and otherwise aborts the response.
func StreamResponse(response http.ResponseWriter, write func(io.Writer) error) error {
	controller := http.NewResponseController(response)
	hasStarted := false
	err := write(writerFunc(func(data []byte) error {
		hasStarted = true
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // Without support, the end of the request still stops it.
		_, err := response.Write(data)
		_ = controller.Flush() // Heartbeats must not wait in a buffer. The next write reports a failure.
		return err
	}))
	if err != nil && hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

// WriteShard writes a tar stream from the shard's leader: its listing, and the segments that are not present.
// They hold every write that was acknowledged before the call. With upload, the leader sends those to a bucket, and dst gets an uploadResult.
func (s *Source) WriteShard(ctx context.Context, dst io.Writer, shard topology.ShardID, present []Hash, upload *Upload) error {
	leaderCtx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	leader := s.engine.FindLeaders(leaderCtx, []topology.ShardID{shard}, true)[0]
	if leader == 0 {
		return fmt.Errorf("shard %d has no reachable leader", shard)
	}
	body, err := json.Marshal(peerRequest{shard, present, upload})
	if err != nil {
		return err
	}
	reply, err := s.peers.Call(ctx, leader, peerPath, body)
	if err != nil {
		return err
	}
	defer reply.Close()
	_, err = io.Copy(dst, reply)
	return err
}

// takeDurableSnapshot returns a snapshot whose segments are a prefix of the log with every acknowledged write,
// and the listing of that prefix, without its files. On a full disk, the prefix ends with unflushed, which the caller releases too.
func takeDurableSnapshot(ctx context.Context, engine Engine, shard topology.ShardID) (_ *store.Snapshot, unflushed []*store.PinnedSegment, _ Shard, _ error) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for {
		// The read proves that this replica has applied every acknowledged write.
		confirmed := engine.Read(ctx, []topology.ShardID{shard}, true)[0]
		if confirmed.Err != nil {
			return nil, nil, Shard{}, confirmed.Err
		}
		directoryEpoch := confirmed.Snapshot.FindDirectoryEpoch(0)
		lacksRebuild := directoryEpoch > 0 && directory.FindRebuiltEpoch(confirmed.Snapshot) < directoryEpoch
		var keptShardEpoch *uint32
		if shardEpoch := consensus.EpochOf(confirmed.Term); !directory.MayHaveLostRebuild(confirmed.Snapshot, shardEpoch) {
			keptShardEpoch = &shardEpoch
		}
		confirmed.Snapshot.Release()
		err := engine.Flush(ctx, shard)
		isDiskFull := errors.Is(err, syscall.ENOSPC)
		if err != nil && !isDiskFull {
			return nil, nil, Shard{}, err
		}
		flushed := engine.Read(ctx, []topology.ShardID{shard}, false)[0]
		if flushed.Err != nil {
			return nil, nil, Shard{}, flushed.Err
		}
		lastIndex, floors := flushed.Snapshot.DurableIndex(), flushed.Snapshot.DurableFloors()
		if isDiskFull {
			lastIndex = flushed.Snapshot.SealedIndex()
		}
		// A segment from a peer may reflect a deletion that the flush did not reach.
		if lastIndex >= max(confirmed.Index, flushed.Snapshot.MinReadableIndex()) && flushed.Snapshot.FindDirectoryEpoch(0) == directoryEpoch {
			if isDiskFull {
				if unflushed, floors, err = flushed.Snapshot.EncodeFrozen(); err != nil {
					flushed.Snapshot.Release()
					return nil, nil, Shard{}, err
				}
			}
			return flushed.Snapshot, unflushed, Shard{
				Floors: floors, DirectoryEpoch: directoryEpoch, LacksRebuild: lacksRebuild, KeptShardEpoch: keptShardEpoch,
				ShardCount: flushed.Snapshot.FindShardCount(),
			}, nil
		}
		flushed.Snapshot.Release()
	}
}

func writeLocalShard(ctx context.Context, dst io.Writer, engine Engine, request peerRequest) error {
	snapshot, unflushed, listing, err := takeDurableSnapshot(ctx, engine, request.Shard)
	if err != nil {
		return err
	}
	for _, pin := range unflushed {
		defer pin.Release()
	}
	pinned, err := snapshot.PinRollups()
	if err != nil {
		snapshot.Release()
		return err
	}
	// With stubs and derived rollups, a restore reads no object. Without the latter, it computes them again.
	stubs := snapshot.PinStubs()
	if len(stubs) > 0 && len(unflushed) == 0 { // The copy describes the state of the segments on disk.
		if described, derived, err := snapshot.PinRollupCopy(); err == nil {
			listing.DerivedRollups, pinned = described.Encode(nil), append(pinned, derived...)
		}
	}
	pinned = slices.Concat(pinned, snapshot.PinSegments(ctx), unflushed, stubs)
	snapshot.Release()
	isPresent := map[Hash]bool{}
	for _, hash := range request.Present {
		isPresent[hash] = true
	}
	for _, pin := range pinned {
		defer pin.Release()
		descriptor := pin.Descriptor()
		listed := Segment{
			First: descriptor.First, Last: descriptor.Last.Index, SizeBytes: descriptor.Bytes(),
			Hash: descriptor.Files[0].Hash, FlushSeconds: descriptor.FlushSeconds, Days: descriptor.Days, IsDerived: descriptor.IsDerived,
		}
		if pin.Listing() != nil {
			listed.Object = pin.Listing().Object.Hash
		}
		listing.Segments = append(listing.Segments, listed)
	}
	for index, listed := range listing.Segments { // After the first byte, an error can only abort the stream.
		if err := pinned[index].CheckDamage(); err != nil && !isPresent[listed.Hash] {
			return err
		}
	}
	encoded, err := json.Marshal(listing)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(dst)
	if err := archive.WriteHeader(&tar.Header{Name: listingName, Size: int64(len(encoded)), Mode: 0o600}); err != nil {
		return err
	}
	if _, err := archive.Write(encoded); err != nil {
		return err
	}
	for index, listed := range listing.Segments {
		if !isPresent[listed.Hash] {
			if err := writeSegmentEntry(archive, pinned[index], listed); err != nil {
				return err
			}
		}
		isPresent[listed.Hash] = true
		pinned[index].Release()
	}
	return archive.Close()
}

func writeSegmentEntry(archive *tar.Writer, pinned *store.PinnedSegment, listed Segment) error {
	err := archive.WriteHeader(&tar.Header{Name: listed.Hash.String() + segmentSuffix, Size: listed.SizeBytes, Mode: 0o600})
	buffer := make([]byte, min(chunkBytes, listed.SizeBytes))
	for offset := int64(0); offset < listed.SizeBytes && err == nil; offset += chunkBytes {
		count, readErr := pinned.ReadFile(0, offset, buffer)
		_, err = archive.Write(buffer[:count])
		err = errors.Join(readErr, err)
	}
	return err
}
