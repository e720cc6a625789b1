package tiering

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

const (
	uploadReadBytes = 1 << 20
	// clockSkewMargin is how far a block may reach into the future without being kept in the stub.
	clockSkewMargin = time.Hour
)

// upload is a leader's job that stores one object.
type upload struct {
	*Worker
	current  *manifest.Version
	request  Request
	settings Settings
}

// checkMarker precedes each write to location, and the merge that would be wasted while the object store is down.
func (w *Worker) checkMarker(ctx context.Context, location string) error {
	url := LocateMarker(location, w.Node.ClusterID)
	if err := w.Node.Store.ReadAt(ctx, url, make([]byte, 1), 0); err != nil {
		return fmt.Errorf("read %s: %w", url, err)
	}
	return nil
}

// uploadSegments stores the net effect of local neighbors, or of as many leading ones as the disk has room to merge.
func (u *upload) uploadSegments(ctx context.Context, inputs []*manifest.Segment) (*segment.Listing, error) {
	if err := u.checkMarker(ctx, u.settings.Location); err != nil {
		return nil, err
	}
	u.reservedIndex.Store(uint64(inputs[len(inputs)-1].Last.Index))
	for ; len(inputs) > 1 || inputs[0].IsFast; inputs = inputs[:len(inputs)/2] {
		merged, err := u.Runner.Write(ctx, u.current, inputs, diskspace.Backlog)
		switch {
		case merged != nil:
			return u.storeAndRelease(ctx, merged)
		case err != nil && !errors.Is(err, syscall.ENOSPC):
			return nil, fmt.Errorf("merge log range [%d, %d] for its upload: %w", inputs[0].First, inputs[len(inputs)-1].Last.Index, err)
		case len(inputs) == 1:
			return u.storeObject(ctx, inputs[0])
		}
	}
	return u.storeObject(ctx, inputs[0])
}

// exchangeObjects stores the net effect of neighboring stubs' objects, without deleted and expired data.
func (u *upload) exchangeObjects(ctx context.Context, inputs []*manifest.Segment) (*segment.Listing, error) {
	if err := u.checkMarker(ctx, u.settings.Location); err != nil {
		return nil, err
	}
	merged, err := u.Runner.Write(ctx, u.current, inputs, diskspace.Optional)
	if err != nil {
		return nil, fmt.Errorf("rewrite the objects of log range [%d, %d]: %w", inputs[0].First, inputs[len(inputs)-1].Last.Index, err)
	}
	if merged == nil {
		return nil, nil
	}
	return u.storeAndRelease(ctx, merged)
}

// storeAndRelease stores a segment that no version has, and deletes its file.
func (u *upload) storeAndRelease(ctx context.Context, merged *manifest.Segment) (*segment.Listing, error) {
	defer func() { _ = u.Versions.RemoveObsolete() }() // Merge reports a failure.
	defer u.Versions.UnpinFile(&merged.StoredFile)
	return u.storeObject(ctx, merged)
}

// storeObject uploads a local segment and its stub's body under a new name, and reads both back.
func (u *upload) storeObject(ctx context.Context, stored *manifest.Segment) (*segment.Listing, error) {
	listing := &segment.Listing{
		First: stored.First, Last: stored.Last.Index, CleanedIndex: stored.CleanedIndex.Load(), FlushSeconds: stored.FlushSeconds,
		URL:    locateShard(u.settings.Location, u.Node.ClusterID, u.request.Shard) + "/" + u.newObjectName(u.request, u.settings).String(),
		Object: segment.Content{Size: stored.Size, Hash: stored.Hash},
	}
	if u.allowsFormat7() {
		listing.Times = new(segment.Union(stored.Times, stored.ArchiveTimes))
	}
	body, err := segment.PlanStubBody(ctx, stored.File, u.Now().Add(clockSkewMargin).UnixNano())
	if err == nil {
		err = u.Node.Store.Put(ctx, listing.ObjectURL(), stored.Size, func(dst io.Writer) error { return copySegment(dst, stored.File) })
	}
	if err == nil {
		err = u.Node.Store.Put(ctx, listing.StubBodyURL(), body.SizeBytes(), func(dst io.Writer) error { return body.Write(dst, listing) })
	}
	if err == nil { // The mount may have disappeared since the first check. If it has returned, the objects are not found below.
		err = u.checkMarker(ctx, u.settings.Location)
	}
	if err == nil {
		err = u.verifyObjects(ctx, listing)
	}
	if err != nil {
		return nil, fmt.Errorf("upload log range [%d, %d]: %w", listing.First, listing.Last, err)
	}
	listing.UploadSeconds = u.readLatestTime().Unix()
	return listing, nil
}

func (u *upload) verifyObjects(ctx context.Context, listing *segment.Listing) error {
	if err := u.Versions.Cache.ReadObject(ctx, listing.ObjectURL(), listing.Object, func([]byte) {}); err != nil {
		return err
	}
	return u.Versions.Cache.ReadObject(ctx, listing.StubBodyURL(), listing.StubBody, func([]byte) {})
}

func copySegment(dst io.Writer, file *segment.File) error {
	buffer := make([]byte, min(uploadReadBytes, file.Size))
	for offset := int64(0); offset < file.Size; offset += uploadReadBytes {
		count, err := file.ReadVerified(buffer, offset)
		if err == nil {
			_, err = dst.Write(buffer[:count])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
