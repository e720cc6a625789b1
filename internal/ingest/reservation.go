package ingest

import (
	"math/bits"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// reservation is one request's share of the node's cores and memory.
type reservation struct {
	flow   *flowControl
	ticket admission.Ticket
	// The request's slots of a core, of the write window and of shardLoad.turn.
	slot, windowSlot, shardSlot admission.Slot
	// receiveTime is when the body had arrived, less its wait in waitBeforeUpload.
	receiveTime, deadline time.Time
	buffers               [][]byte
	usedBytes             int64
	// minLimitBytes raises the limit on usedBytes, up to all write memory.
	minLimitBytes int64
	// lowPriorityBytes is the part of usedBytes that counts against the low-priority share.
	lowPriorityBytes int64
	// isDeferred means that it has waited for the write window behind cached requests.
	isDeferred bool
	// hasQueued means that it has waited for longQueueDelay before it was parsed.
	hasQueued   bool
	isAbandoned func() bool // Request.IsAbandoned.
	// hasFinishedInTime means that its parts were submitted, and had their outcomes before the deadline.
	hasFinishedInTime bool
}

// computeRequestLimit returns the most memory of one request. One that needs nearly all would be refused forever under live traffic.
func (r *reservation) computeRequestLimit() int64 {
	return max(r.flow.limitBytes/4*3, min(r.flow.limitBytes, r.minLimitBytes))
}

// chargeBytes accounts for size more bytes, until releaseAll.
func (r *reservation) chargeBytes(size int64) error {
	if requestLimit := r.computeRequestLimit(); r.usedBytes+size > requestLimit {
		return newError(TooLarge, "the request needs more than %d bytes of memory, the limit for one request on this node; send smaller batches", requestLimit)
	}
	if err := r.flow.memory.Charge(memory.Writes, size); err != nil {
		r.flow.window.StartShedding(admission.LiveWrite)
		return rejectRequest(err)
	}
	r.usedBytes += size
	return nil
}

// hasSpareMemory reports whether three quarters of the write memory would stay free after size more bytes.
func (r *reservation) hasSpareMemory(size int) bool {
	return r.flow.memory.UsedBytes(memory.Writes)+int64(size) < r.flow.limitBytes/4
}

// setLowPriority moves the request's memory into or out of the half that backfill and requests for full shards share.
func (r *reservation) setLowPriority(isLowPriority bool) error {
	var size int64
	if isLowPriority {
		size = r.usedBytes
	}
	growth := size - r.lowPriorityBytes
	if growth == 0 {
		return nil
	}
	r.lowPriorityBytes = size
	total := r.flow.lowPriorityBytes.Add(growth)
	limit := r.flow.limitBytes / 2
	if growth < 0 || total == size || total <= limit { // One request at a time is never refused here.
		return nil
	}
	return newError(Rejected, "overloaded: writes of readings older than %v and writes to overloaded or unavailable shards have reached their memory limit of %d bytes", backfillAge, limit)
}

// bufferPools holds idle buffers by the binary logarithm of their capacity.
var bufferPools [32]sync.Pool

const (
	minBufferClass = 12
	// A buffer above maxPooledBufferBytes is rounded up to a multiple of largeBufferStepBytes, not to a power of two, and is not reused.
	maxPooledBufferBytes = 8 << 20
	largeBufferStepBytes = 256 << 10
	// maxBinaryRequestBytes is the memory of the Go client's largest batch: its body and its commands.
	// The size of its requests depends on the IDs that it has cached, so none may be too large.
	maxBinaryRequestBytes = 2 * (binarywrite.MaxBatchBytes + 4*largeBufferStepBytes)
)

// allocateBuffer returns an empty buffer with a capacity of at least size, and charges for it.
func (r *reservation) allocateBuffer(size int) ([]byte, error) {
	class := max(bits.Len(uint(max(size, 1)-1)), minBufferClass)
	capacity := 1 << class
	if size > maxPooledBufferBytes {
		capacity = (size + largeBufferStepBytes - 1) / largeBufferStepBytes * largeBufferStepBytes
	}
	if err := r.chargeBytes(int64(capacity)); err != nil {
		return nil, err
	}
	var buffer []byte
	if first, ok := bufferPools[class].Get().(*byte); ok {
		buffer = unsafe.Slice(first, capacity)[:0] // Pooling a pointer does not allocate; a slice would.
	} else {
		buffer = make([]byte, 0, capacity)
	}
	r.buffers = append(r.buffers, buffer)
	return buffer, nil
}

// freeBuffer recycles a result of allocateBuffer. It ignores any other slice.
func (r *reservation) freeBuffer(buffer []byte) {
	for index, owned := range r.buffers {
		if unsafe.SliceData(owned) == unsafe.SliceData(buffer) {
			r.buffers = slices.Delete(r.buffers, index, index+1)
			if cap(owned) <= maxPooledBufferBytes {
				bufferPools[bits.Len(uint(cap(owned)))-1].Put(unsafe.SliceData(owned))
			}
			r.usedBytes -= int64(cap(owned))
			r.flow.memory.Release(memory.Writes, int64(cap(owned)))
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

// releaseAll returns every slot, buffer and byte.
func (r *reservation) releaseAll() {
	r.releaseSlots()
	if r.hasFinishedInTime && !r.isBackfill() { // Writes to a shard without a majority say nothing about the load.
		r.flow.queue.RecordLiveWrite(time.Since(r.receiveTime), r.flow.batchDelay)
	}
	r.hasFinishedInTime = false
	r.ticket = admission.Ticket{}
	r.isAbandoned = nil
	r.isDeferred = false
	for len(r.buffers) > 0 {
		r.freeBuffer(r.buffers[0])
	}
	r.flow.memory.Release(memory.Writes, r.usedBytes)
	if r.lowPriorityBytes != 0 {
		r.flow.lowPriorityBytes.Add(-r.lowPriorityBytes)
	}
	r.usedBytes = 0
	r.lowPriorityBytes = 0
}
