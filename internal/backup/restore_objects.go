package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

// objectRetryTimeout is how long a restore repeats a request to the object store, as one of a backup's bucket is repeated.
const objectRetryTimeout = 10 * time.Minute

const (
	// ownerTimeout is how long a founder waits for the founder that is to store an object, before it stores that itself.
	ownerTimeout      = 20 * time.Second
	ownerPollInterval = 250 * time.Millisecond
)

// ObjectStore is the restored cluster's; see objectstore.Client.
type ObjectStore interface {
	objectstore.Store
	Copy(ctx context.Context, url, sourceURL string) error
}

// Tiering locates the restored cluster's own copies of a backup's tiered segments. Its leaders list them once they run.
type Tiering struct {
	Objects             ObjectStore
	Location, ClusterID string
	Node                topology.NodeID // The restoring one.
	RetryDelay          time.Duration

	// passesThroughNode is set once the server has refused a copy.
	passesThroughNode atomic.Bool
	// lateOwners has a key for each founder that has exceeded ownerTimeout.
	lateOwners sync.Map
}

func (t *Tiering) locateObject(shard topology.ShardID, hash Hash) string {
	return tiering.LocateRestored(t.Location, t.ClusterID, shard, restoredTerm, hash)
}

// isFinal reports whether the repetition of a request would fail in the same way.
func isFinal(err error) bool {
	return s3.IsRefusal(err) || slices.ContainsFunc([]error{
		fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.EROFS, syscall.ENOSPC, errors.ErrUnsupported, store.ErrCorruption, s3.ErrArchived,
	}, func(final error) bool { return errors.Is(err, final) })
}

// Retry repeats a request to the object store while that throttles, fails or stalls.
func (t *Tiering) Retry(ctx context.Context, request func() error) error {
	for deadline := time.Now().Add(objectRetryTimeout); ; {
		err := request()
		if err == nil || isFinal(err) || time.Now().After(deadline) {
			return err
		}
		slog.Warn("a request of the restore to the object store is repeated", "error", err)
		select {
		case <-time.After(t.RetryDelay):
		case <-ctx.Done():
			return err
		}
	}
}

func (t *Tiering) probeObject(ctx context.Context, url string, sizeBytes int64) error {
	return t.Objects.ReadAt(ctx, url, make([]byte, 1), sizeBytes-1)
}

// putObject probes its upload, because a gateway may answer that with status 200 and a page of its own.
func (t *Tiering) putObject(ctx context.Context, url string, sizeBytes int64, write func(io.Writer) error) error {
	if err := t.Objects.Put(ctx, url, sizeBytes, write); err != nil {
		return err
	}
	err := t.Retry(ctx, func() error { return t.probeObject(ctx, url, sizeBytes) })
	if errors.Is(err, fs.ErrNotExist) { // Unlike a missing file of the backup, that is not final.
		return errors.New("the object is missing after an upload that the server has confirmed")
	}
	return err
}

// objectReader repeats each request, so that a failure does not restart the verification of a large object.
type objectReader struct {
	ctx    context.Context
	target *Tiering
	url    string
}

func (r objectReader) ReadAt(dst []byte, offset int64) (int, error) {
	err := r.target.Retry(r.ctx, func() error {
		err := r.target.Objects.ReadAt(r.ctx, r.url, dst, offset)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the file has less than %d bytes", store.ErrCorruption, offset+int64(len(dst)))
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(dst), nil
}

// waitForOwner returns true once the object at url exists, and false if the caller is to store it.
// Only the first wait for a stopped owner takes ownerTimeout.
func (t *Tiering) waitForOwner(ctx context.Context, owner topology.NodeID, url string, sizeBytes int64) bool {
	for deadline := time.Now().Add(ownerTimeout); time.Now().Before(deadline); {
		if _, isLate := t.lateOwners.Load(owner); isLate || owner == t.Node {
			return false
		}
		if t.probeObject(ctx, url, sizeBytes) == nil {
			return true
		}
		select {
		case <-time.After(ownerPollInterval):
		case <-ctx.Done():
			return false
		}
	}
	t.lateOwners.Store(owner, nil)
	return false
}

// storeObjects stores the objects of the installed stubs. Each has one founder as its owner, because a verification downloads it.
// A founder stores its own before it waits for the others'.
func (r shardRestore) storeObjects(ctx context.Context) error {
	target := r.Target.Tiering
	if target == nil {
		return nil
	}
	snapshot := r.store.Snapshot()
	stubs := snapshot.PinStubs()
	snapshot.Release()
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxCopyCount)
	for _, isOwn := range []bool{true, false} {
		for index, stub := range stubs {
			owner := r.Target.Founders[(int(r.shard)+index)%len(r.Target.Founders)]
			if (owner == target.Node) != isOwn {
				continue
			}
			copies.Go(func() error {
				defer stub.Release()
				listing := stub.Listing()
				if target.waitForOwner(ctx, owner, listing.StubBodyURL(), listing.StubBody.Size) {
					return nil
				}
				if err := target.Retry(ctx, func() error { return r.storeObject(ctx, stub) }); err != nil {
					return fmt.Errorf("storing %s: %w", listing.ObjectURL(), err)
				}
				return nil
			})
		}
	}
	return copies.Wait()
}

// storeObject stores the stub's body last, so that its presence shows that the segment is stored and verified.
func (r shardRestore) storeObject(ctx context.Context, stub *store.PinnedSegment) error {
	listing := stub.Listing()
	if err := r.Target.Tiering.probeObject(ctx, listing.StubBodyURL(), listing.StubBody.Size); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listed, err := r.listing.findFile(listing.Object.Hash)
	if err == nil {
		err = r.copyObject(ctx, listing, listed)
	}
	if err != nil {
		return err
	}
	return r.Target.Tiering.putObject(ctx, listing.StubBodyURL(), listing.StubBody.Size, stub.CopyStubBody)
}

// copyObject lets the server copy the backup's file if it can, and otherwise passes that through this node. It verifies the hash
// in both cases, because the object becomes the only copy once the backup is removed.
func (r shardRestore) copyObject(ctx context.Context, listing *segment.Listing, listed Segment) error {
	target := r.Target.Tiering
	if bucket, isBucket := r.FS.(*s3.FS); isBucket && !target.passesThroughNode.Load() {
		err := target.Objects.Copy(ctx, listing.ObjectURL(), bucket.FormatURL(r.locateSegment(r.shard, listed)))
		if err == nil {
			object := objectReader{ctx, target, listing.ObjectURL()}
			if err := copyVerified(ctx, io.Discard, io.NewSectionReader(object, 0, listed.SizeBytes), listed); err != nil {
				return fmt.Errorf("verifying the copy of %s: %w", r.locateSegment(r.shard, listed), err)
			}
			return nil
		}
		if !isFinal(err) {
			return err
		}
		if !target.passesThroughNode.Swap(true) {
			slog.Info("the restore passes tiered objects through this node, because the server does not copy them", "error", err)
		}
	}
	return target.putObject(ctx, listing.ObjectURL(), listed.SizeBytes, func(dst io.Writer) error { return r.readSegment(ctx, r.shard, listed, dst) })
}
