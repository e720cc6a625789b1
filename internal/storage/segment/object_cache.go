package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

// Objects are fetched and cached in aligned chunks. One request fetches consecutive chunks.
const (
	chunkPages        = 16
	chunkPayloadBytes = chunkPages * pagePayloadBytes
	maxRequestChunks  = 64
	// maxPrefetchBytes bounds a node's background requests: 1 GiB/s at a latency of 60 ms.
	maxPrefetchBytes = 64 << 20
	// prefetchDivisor is the ratio of the memory for caches to those requests, so that their results are not evicted before their use.
	prefetchDivisor = 4
	// scanPrefetchBytes is how far ahead of a sequential reader an object is fetched.
	scanPrefetchBytes = 8 << 20
	// maxHeldBytes bounds the requests of one goroutine whose results it keeps.
	maxHeldBytes = 24 << 20
)

var errNoObjectStore = errors.New("this process has no object store")

type chunkKey struct {
	fileID uint64
	chunk  int64
}

// objectCache fetches the verified payload of objects. Concurrent readers of a chunk share one request.
type objectCache struct {
	store              objectstore.Store
	budget             *memory.Budget
	chunks             *cache.Cache[chunkKey, []byte]
	prefetchLimitBytes int64

	mutex         sync.Mutex // Never held during a request.
	requests      map[chunkKey]*chunkRequest
	prefetchBytes int64
}

// chunkRequest fetches the chunks [first, end) of a stub's object.
type chunkRequest struct {
	file       *File
	first, end int64
	done       chan struct{} // Closed once the other fields are set.

	payloads   [][]byte
	err        error
	isCanceled bool // The context of the reader that made the request has ended.
}

func (r *chunkRequest) hasSucceeded() bool {
	select {
	case <-r.done:
		return r.err == nil
	default:
		return false
	}
}

func (r *chunkRequest) sizeBytes() int64 { return (r.end - r.first) * chunkPayloadBytes }

// heldRequests are the latest requests of one goroutine. Their chunks stay usable however soon the cache evicts them.
type heldRequests struct {
	byChunk   map[chunkKey]*chunkRequest
	oldest    []*chunkRequest // Oldest first.
	sizeBytes int64
}

func (h *heldRequests) add(request *chunkRequest, limitBytes int64) {
	for ; len(h.oldest) > 0 && h.sizeBytes+request.sizeBytes() > limitBytes; h.oldest = slices.Delete(h.oldest, 0, 1) {
		h.forget(h.oldest[0])
		h.sizeBytes -= h.oldest[0].sizeBytes()
	}
	if h.byChunk == nil {
		h.byChunk = map[chunkKey]*chunkRequest{}
	}
	for chunk := request.first; chunk < request.end; chunk++ {
		h.byChunk[chunkKey{request.file.id, chunk}] = request
	}
	h.oldest, h.sizeBytes = append(h.oldest, request), h.sizeBytes+request.sizeBytes()
}

func (h *heldRequests) forget(request *chunkRequest) {
	for chunk := request.first; chunk < request.end; chunk++ {
		if key := (chunkKey{request.file.id, chunk}); h.byChunk[key] == request {
			delete(h.byChunk, key)
		}
	}
}

// HeldBytes returns the memory of the chunks of objects that the Decoder keeps.
func (d *Decoder) HeldBytes() int { return int(d.held.sizeBytes) }

// ReleaseObjects drops those chunks, and the ObjectAccess.
func (d *Decoder) ReleaseObjects() { d.Objects, d.held = ObjectAccess{}, heldRequests{} }

// computeHeldBytes returns the limit of heldRequests, which exceeds what one goroutine prefetches.
func (o *objectCache) computeHeldBytes() int64 { return min(maxHeldBytes, o.prefetchLimitBytes*3/4) }

// UseObjectStore must precede the first read of an object. With prefetches, readers start requests on goroutines of their own.
func (c *Cache) UseObjectStore(store objectstore.Store, prefetches bool) {
	c.objects.store = store
	if prefetches {
		c.objects.prefetchLimitBytes = min(maxPrefetchBytes, c.objects.budget.LimitBytes(memory.Caches)/prefetchDivisor)
	}
}

func (o *objectCache) readAt(ctx context.Context, url string, dst []byte, offset int64) error {
	if o.store == nil {
		return errNoObjectStore
	}
	err := o.store.ReadAt(ctx, url, dst, offset)
	if err != nil && ctx.Err() != nil {
		return getCancellationError(ctx)
	}
	return err
}

// isPresent reports whether a chunk is held, requested or cached. It requires mutex.
func (o *objectCache) isPresent(decoder *Decoder, key chunkKey) bool {
	if decoder.held.byChunk[key] != nil || o.requests[key] != nil {
		return true
	}
	_, isCached := o.chunks.Get(key)
	return isCached
}

// addRequest registers a request for the chunk first, and for those before end that follow it without being present. It requires mutex.
func (o *objectCache) addRequest(decoder *Decoder, file *File, first, end int64) *chunkRequest {
	request := &chunkRequest{file: file, first: first, end: first, done: make(chan struct{})}
	for request.end == first || request.end < min(end, first+maxRequestChunks) && !o.isPresent(decoder, chunkKey{file.id, request.end}) {
		o.requests[chunkKey{file.id, request.end}] = request
		request.end++
	}
	decoder.held.add(request, o.computeHeldBytes())
	return request
}

func (o *objectCache) runRequest(ctx context.Context, request *chunkRequest) {
	buffers := o.budget.NewReservation(memory.Maintenance)
	buffers.Resize(request.sizeBytes())
	defer buffers.Release()
	pages, err := request.file.readObjectPages(ctx, request.first*chunkPages, request.end*chunkPages)
	request.err, request.isCanceled = err, ctx.Err() != nil
	for chunk := range slices.Chunk(pages, chunkPages*pageBytes) {
		payload := slices.Clone(stripChecksums(chunk))
		o.chunks.Put(chunkKey{request.file.id, request.first + int64(len(request.payloads))}, payload, int64(cap(payload)))
		request.payloads = append(request.payloads, payload)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for chunk := request.first; chunk < request.end; chunk++ {
		delete(o.requests, chunkKey{request.file.id, chunk})
	}
	close(request.done)
}

// fetchChunks returns the payloads of the chunk first, and perhaps of some that follow it. A new request stops before end.
func (o *objectCache) fetchChunks(decoder *Decoder, file *File, first, end int64) ([][]byte, error) {
	for ctx := decoder.Objects.Context; ; {
		o.mutex.Lock()
		payload, isCached := o.chunks.Get(chunkKey{file.id, first})
		request := cmp.Or(decoder.held.byChunk[chunkKey{file.id, first}], o.requests[chunkKey{file.id, first}])
		isOwner := !isCached && request == nil && ctx != nil
		if isOwner {
			request = o.addRequest(decoder, file, first, end)
		}
		o.mutex.Unlock()
		switch {
		case isCached:
			return [][]byte{payload}, nil
		case request != nil && request.hasSucceeded():
			return request.payloads[first-request.first:], nil
		case ctx == nil:
			return nil, ErrNoObjectAccess
		}
		err := decoder.Objects.block(func() {
			if isOwner {
				o.runRequest(ctx, request)
			}
			select {
			case <-request.done:
			case <-ctx.Done():
			}
		})
		switch {
		case err != nil:
			return nil, err
		case ctx.Err() != nil:
			return nil, wrapObjectError(file.Listing.ObjectURL(), getCancellationError(ctx))
		case request.err == nil:
			return request.payloads[first-request.first:], nil
		}
		decoder.held.forget(request)
		if !request.isCanceled {
			return nil, request.err
		}
	}
}

func (a *ObjectAccess) block(wait func()) error {
	if a.Block == nil {
		wait()
		return nil
	}
	return a.Block(wait)
}

// startRequests starts the requests for the missing chunks of extent. It reports false once the node's limit is reached.
func (o *objectCache) startRequests(decoder *Decoder, file *File, extent Extent) bool {
	ctx := decoder.Objects.Context
	o.mutex.Lock()
	defer o.mutex.Unlock()
	end := (extent.end() + chunkPayloadBytes - 1) / chunkPayloadBytes
	for chunk := extent.Offset / chunkPayloadBytes; chunk < end; chunk++ {
		spareChunkCount := (o.prefetchLimitBytes - o.prefetchBytes) / chunkPayloadBytes
		if spareChunkCount <= 0 {
			return false
		}
		if o.isPresent(decoder, chunkKey{file.id, chunk}) {
			continue
		}
		request := o.addRequest(decoder, file, chunk, min(end, chunk+spareChunkCount))
		o.prefetchBytes, chunk = o.prefetchBytes+request.sizeBytes(), request.end-1
		go func() {
			o.runRequest(ctx, request)
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.prefetchBytes -= request.sizeBytes()
		}()
	}
	return true
}

// loadFromObject loads an extent of the payload of a stub's object.
func (b *readBuffer) loadFromObject(file *File, extent Extent) error {
	if b.decoder == nil {
		return ErrNoObjectAccess
	}
	objects := &file.cache.objects
	if b.readaheadBytes > 0 && b.decoder.Objects.Context != nil {
		// The end advances by whole requests.
		const stepBytes = maxRequestChunks * chunkPayloadBytes
		end := min((extent.end()+min(scanPrefetchBytes, objects.prefetchLimitBytes/2))/stepBytes*stepBytes, file.Listing.tailOffset)
		objects.startRequests(b.decoder, file, Extent{Offset: extent.Offset, Length: end - extent.Offset})
	}
	b.offset, b.payload = extent.Offset, b.payload[:0]
	for offset := extent.Offset; offset < extent.end(); {
		payloads, err := objects.fetchChunks(b.decoder, file, offset/chunkPayloadBytes, (extent.end()+chunkPayloadBytes-1)/chunkPayloadBytes)
		if err != nil {
			return err
		}
		for i := 0; i < len(payloads) && offset < extent.end(); i++ {
			rest := payloads[i][offset%chunkPayloadBytes:]
			b.payload = append(b.payload, rest[:min(int64(len(rest)), extent.end()+b.readaheadBytes-offset)]...)
			offset = b.offset + int64(len(b.payload))
		}
	}
	return nil
}

// PrefetchBlocks starts to fetch consecutive blocks of a stub's object, as far as budgetBytes allows, and returns the rest of the budget.
func (r *Reader) PrefetchBlocks(blocks []BlockEntry, budgetBytes int64) (remainingBytes int64) {
	if len(blocks) == 0 || !r.file.IsStub() {
		return budgetBytes
	}
	ctx, objects := r.decoder.Objects.Context, &r.file.cache.objects
	budgetBytes = min(budgetBytes, objects.prefetchLimitBytes/2)
	extent := Extent{Offset: blocks[0].Offset, Length: min(blocks[len(blocks)-1].end()-blocks[0].Offset, budgetBytes)}
	if ctx == nil || budgetBytes <= 0 {
		return 0
	}
	if _, isCopied, err := r.file.findStubCopy(extent); isCopied || err != nil { // The read itself reports the error.
		return budgetBytes
	}
	if !objects.startRequests(r.decoder, r.file, extent) {
		return 0
	}
	return budgetBytes - max(extent.Length, chunkPayloadBytes)
}
