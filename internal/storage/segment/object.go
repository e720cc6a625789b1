package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// ErrObject is wrapped by every failure to read an object. Such an error never wraps ErrCorruption, and marks no file as
// damaged: a peer has no other copy to repair it from.
var ErrObject = errors.New("cannot read tiered data")

// ErrObjectLost is an ErrObject that reports a missing or damaged object, as opposed to an object store that does not answer.
var ErrObjectLost = fmt.Errorf("%w: missing or damaged object", ErrObject)

// ErrNoObjectAccess is the ErrObject of a reader that must not wait for the object store.
var ErrNoObjectAccess = fmt.Errorf("%w: this operation does not wait for the object store", ErrObject)

// ObjectAccess lets the Readers of one goroutine wait for the object store. With the zero value they fail with ErrNoObjectAccess.
type ObjectAccess struct {
	Context context.Context
	// Block, unless nil, calls wait, which blocks. It lets the goroutine give up its core meanwhile. Its error ends the read.
	Block func(wait func()) error
}

func indicatesLoss(err error) bool {
	return errors.Is(err, ErrCorruption) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF)
}

// getCancellationError returns the error of a read whose context has ended. The cause may be the loss of another file, which must
// not count as that of the object.
func getCancellationError(ctx context.Context) error {
	cause := context.Cause(ctx)
	if indicatesLoss(cause) || errors.Is(cause, ErrObjectLost) {
		return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
	}
	return cause
}

func wrapObjectError(url string, cause error) error {
	if indicatesLoss(cause) {
		return fmt.Errorf("%w %s: %s", ErrObjectLost, url, cause.Error())
	}
	return fmt.Errorf("%w from %s: %w", ErrObject, url, cause)
}

// OpenObject returns the segment file in the object of listing. It does no I/O, needs no Close, and its reads end with ctx and bypass
// the cache. Of its Info, only the log range is set.
func (c *Cache) OpenObject(ctx context.Context, listing *Listing) *File {
	url := listing.ObjectURL()
	return &File{
		Info: Info{Header: Header{First: listing.First, Last: Position{Index: listing.Last}}}, Size: listing.Object.Size,
		cache: c, path: url, isObject: true, handle: objectHandle{ctx: ctx, objects: &c.objects, url: url},
	}
}

// objectHandle reads an object. The other methods of its nil vfs.File are never called.
type objectHandle struct {
	vfs.File
	ctx     context.Context
	objects *objectCache
	url     string
}

func (h objectHandle) ReadAt(dst []byte, offset int64) (int, error) {
	if err := h.objects.readAt(h.ctx, h.url, dst, offset); err != nil {
		return 0, err
	}
	return len(dst), nil
}

// objectFault is a read of the pages [firstPage, endPage) that has failed.
type objectFault struct {
	firstPage, endPage int64
	err                error
}

// ObjectFault returns the ErrObjectLost that a read of a stub's object has met, unless ProbeObject has since succeeded.
func (f *File) ObjectFault() error {
	if fault := f.objectFault.Load(); fault != nil {
		return fault.err
	}
	return nil
}

// NeedsObjectProbe reports whether a read of a stub's object has failed for any cause, unless ProbeObject has since succeeded.
func (f *File) NeedsObjectProbe() bool {
	return f.objectFault.Load() != nil || f.failedObjectRead.Load() != nil
}

// readObjectPages returns the verified pages [firstPage, endPage) of a stub's object, with their checksums.
func (f *File) readObjectPages(ctx context.Context, firstPage, endPage int64) ([]byte, error) {
	pages, err := f.cache.OpenObject(ctx, f.Listing).readPages(nil, firstPage, endPage)
	if errors.Is(err, ErrObjectLost) {
		f.objectFault.Store(&objectFault{firstPage, endPage, err})
	} else if err != nil && ctx.Err() == nil {
		f.failedObjectRead.Store(&objectFault{firstPage, endPage, err})
	}
	return pages, err
}

// VerifyObject reads the pages of a stub's object that hold [offset, end), past all caches, and calls onProgress after each request.
func (f *File) VerifyObject(ctx context.Context, offset, end int64, onProgress func()) error {
	const requestPages = maxRequestChunks * chunkPages
	endPage := (min(end, f.Listing.Object.Size) + pageBytes - 1) / pageBytes
	for page := offset / pageBytes; page < endPage; page += requestPages {
		if _, err := f.readObjectPages(ctx, page, min(endPage, page+requestPages)); err != nil {
			return err
		}
		onProgress()
	}
	return nil
}

// ProbeObject reads the pages of a stub's object that have failed, or else its last page.
func (f *File) ProbeObject(ctx context.Context) error {
	lastPage := (f.Listing.Object.Size - 1) / pageBytes
	fault, failedRead := f.objectFault.Load(), f.failedObjectRead.Load()
	probed := objectFault{firstPage: lastPage, endPage: lastPage + 1}
	if failed := cmp.Or(fault, failedRead); failed != nil {
		probed = *failed
	}
	_, err := f.readObjectPages(ctx, probed.firstPage, probed.endPage)
	if err == nil {
		f.objectFault.CompareAndSwap(fault, nil)
		f.failedObjectRead.CompareAndSwap(failedRead, nil)
	}
	return err
}
