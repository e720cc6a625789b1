package ingest

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	// backfillAge is the age of its newest reading from which a request is backfill.
	backfillAge = 5 * time.Minute
	// maxQueueDelay is the longest that a request waits before its parsing starts.
	maxQueueDelay = 250 * time.Millisecond
)

// admission bounds the memory of requests in flight and the number that parse at
// once. Backfill may use half of each.
type admission struct {
	limitBytes    int64
	usedBytes     atomic.Int64
	backfillBytes atomic.Int64
	commits       *commitLimiter
	parseSlots    chan struct{}
	backfillSlots chan struct{}
}

func newAdmission(limitBytes int64) *admission {
	processorCount := runtime.GOMAXPROCS(0)
	return &admission{
		limitBytes:    limitBytes,
		commits:       newCommitLimiter(processorCount),
		parseSlots:    make(chan struct{}, processorCount),
		backfillSlots: make(chan struct{}, max(1, processorCount/2)),
	}
}

// reservation is one request's share of an admission.
type reservation struct {
	admission *admission
	deadline  time.Time
	buffers   [][]byte
	usedBytes int64
	// backfillBytes is the part of usedBytes that counts against the backfill share.
	backfillBytes                 int64
	hasParseSlot, hasBackfillSlot bool
}

// chargeBytes accounts for size more bytes, until releaseAll.
func (r *reservation) chargeBytes(size int64) error {
	limit := r.admission.limitBytes
	// A request that needs nearly all memory would be refused forever under live traffic.
	if requestLimit := limit / 4 * 3; r.usedBytes+size > requestLimit {
		return newError(TooLarge, "the request needs more than %d bytes of memory, the limit for one request on this node; send smaller batches", requestLimit)
	}
	if r.admission.usedBytes.Add(size) > limit {
		r.admission.usedBytes.Add(-size)
		return newError(Rejected, "overloaded: writes in flight have reached the memory limit of %d bytes", limit)
	}
	r.usedBytes += size
	return nil
}

// setBackfill moves the request's memory into or out of the backfill share.
func (r *reservation) setBackfill(isBackfill bool) error {
	var size int64
	if isBackfill {
		size = r.usedBytes
	}
	growth := size - r.backfillBytes
	if growth == 0 {
		return nil
	}
	r.backfillBytes = size
	total, limit := r.admission.backfillBytes.Add(growth), r.admission.limitBytes/2
	if growth < 0 || total == size { // One backfill request at a time is never refused here.
		return nil
	}
	if total > limit {
		return newError(Rejected, "overloaded: writes of readings older than %v have reached their memory limit of %d bytes", backfillAge, limit)
	}
	return r.admission.commits.admitRequest(true)
}

// bufferPools holds idle buffers by the binary logarithm of their capacity.
var bufferPools [32]sync.Pool

const minBufferClass = 12

// allocateBuffer returns an empty buffer with a capacity of at least size, and charges for it.
func (r *reservation) allocateBuffer(size int) ([]byte, error) {
	class := max(bits.Len(uint(max(size, 1)-1)), minBufferClass)
	if err := r.chargeBytes(1 << class); err != nil {
		return nil, err
	}
	var buffer []byte
	if first, ok := bufferPools[class].Get().(*byte); ok {
		buffer = unsafe.Slice(first, 1<<class)[:0] // Pooling a pointer does not allocate; a slice would.
	} else {
		buffer = make([]byte, 0, 1<<class)
	}
	r.buffers = append(r.buffers, buffer)
	return buffer, nil
}

// freeBuffer recycles a result of allocateBuffer. It ignores any other slice.
func (r *reservation) freeBuffer(buffer []byte) {
	for index, owned := range r.buffers {
		if unsafe.SliceData(owned) == unsafe.SliceData(buffer) {
			r.buffers = slices.Delete(r.buffers, index, index+1)
			bufferPools[bits.Len(uint(cap(owned)))-1].Put(unsafe.SliceData(owned))
			r.usedBytes -= int64(cap(owned))
			r.admission.usedBytes.Add(-int64(cap(owned)))
			return
		}
	}
}

// growBuffer moves the content of buffer to one with a capacity of at least size.
func (r *reservation) growBuffer(buffer []byte, size int) ([]byte, error) {
	grown, err := r.allocateBuffer(size)
	if err != nil {
		return nil, err
	}
	grown = append(grown, buffer...)
	r.freeBuffer(buffer)
	return grown, nil
}

// waitForAdmission acquires the slots of a request whose body arrived at received, if the commit limiter
// admits it. During a transient overload requests wait for that in order of arrival; otherwise they are refused.
func (r *reservation) waitForAdmission(received time.Time) error {
	limiter, now := r.admission.commits, received
	for hasQueued := false; ; now = time.Now() {
		if waitLimit := r.findWaitLimit(now); !hasQueued && waitLimit > 0 {
			if hasQueued = acquireSlot(limiter.admissionQueue, now.Add(waitLimit)); hasQueued {
				defer func() { <-limiter.admissionQueue }()
			}
			now = time.Now()
		}
		if err := r.acquireSlots(now.Add(maxQueueDelay)); err != nil {
			return err
		}
		if err := limiter.admitRequest(false); err == nil || r.findWaitLimit(time.Now()) <= 0 {
			return err
		}
		r.releaseSlots()
		time.Sleep(admissionPollInterval)
	}
}

// findWaitLimit returns how long after now the request may still wait for admission.
func (r *reservation) findWaitLimit(now time.Time) time.Duration {
	return min(r.admission.commits.findTransientRemainder(now), r.deadline.Sub(now)-minCommitTime)
}

// acquireSlots waits until the request may parse, at most until deadline.
func (r *reservation) acquireSlots(deadline time.Time) error {
	if r.backfillBytes > 0 {
		r.hasBackfillSlot = acquireSlot(r.admission.backfillSlots, deadline)
	}
	if r.backfillBytes == 0 || r.hasBackfillSlot {
		r.hasParseSlot = acquireSlot(r.admission.parseSlots, deadline)
	}
	if !r.hasParseSlot {
		return newError(Rejected, "overloaded: all %d parsers are busy", cap(r.admission.parseSlots))
	}
	return nil
}

func acquireSlot(slots chan<- struct{}, deadline time.Time) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case slots <- struct{}{}:
		return true
	case <-timer.C:
		return false
	}
}

// yieldSlots lets waiting requests parse, so that a large request does not delay small ones.
func (r *reservation) yieldSlots() error {
	r.releaseSlots()
	if r.backfillBytes > 0 {
		runtime.Gosched()
	}
	return r.acquireSlots(r.deadline)
}

func (r *reservation) releaseSlots() {
	if r.hasParseSlot {
		<-r.admission.parseSlots
	}
	if r.hasBackfillSlot {
		<-r.admission.backfillSlots
	}
	r.hasParseSlot, r.hasBackfillSlot = false, false
}

// releaseAll returns every slot, buffer and byte.
func (r *reservation) releaseAll() {
	r.releaseSlots()
	for len(r.buffers) > 0 {
		r.freeBuffer(r.buffers[0])
	}
	r.admission.usedBytes.Add(-r.usedBytes)
	if r.backfillBytes != 0 {
		r.admission.backfillBytes.Add(-r.backfillBytes)
	}
	r.usedBytes, r.backfillBytes = 0, 0
}
