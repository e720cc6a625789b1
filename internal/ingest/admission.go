package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

const (
	// backfillAge is the age of its newest reading from which a request is backfill.
	backfillAge = 5 * time.Minute
	// minCommitTime is the part of a request's timeout that it does not spend in a queue. It suffices for an election.
	minCommitTime = 2 * time.Second
	// minQueueTime is how long a request may wait for the write window even after a slow upload.
	minQueueTime = 250 * time.Millisecond
	// maxQueueDelay and overloadQueueDelay are the MaxDelay and the OverloadDelay of the write window and of each shard.
	maxQueueDelay      = requestTimeout - minCommitTime
	overloadQueueDelay = 30 * time.Millisecond
	// Until its rows are submitted, a request counts in the write window with half of its body, up to one of preparedShareDivisor
	// parts of the window and for preparedLease at most. So a few large requests do not keep out the others.
	preparedShareDivisor = 4
	preparedLease        = 500 * time.Millisecond
	// longQueueDelay is a wait for the write window that shows a stall or an overload.
	longQueueDelay = 100 * time.Millisecond
)

// flowControl connects writes to the node's admission queue and memory budget. A request waits once, for the write window,
// before any work on its body. From then on it goes ahead of new ones. journal/one-queue.md has the measurements.
type flowControl struct {
	engine Engine
	// loadStalls is the engine's, if it is a stallReporter.
	loadStalls func() replica.Stalls
	queue      *admission.Queue
	// window has a slot for each live write until its submission, and for each backfill request during its submission.
	window *admission.Resource
	memory *memory.Budget
	// limitBytes is that of memory.Writes. Backfill and requests that wait for a shard share half of it.
	limitBytes       int64
	lowPriorityBytes atomic.Int64
	batchDelay       time.Duration
	writeWindow      *writeWindow
	shards           atomic.Pointer[[]*shardLoad] // By shard ID. findShardLoad extends it.
	shardsMutex      sync.Mutex                   // Serializes the changes of shards.
	meanBodyBytes    atomic.Int64                 // A moving average.
	refusals         *refusalPolicy
	// refusalRelease is unbuffered, and ends a held refusal.
	refusalRelease      chan struct{}
	waitingRefusalCount atomic.Int64
}

// stallReporter is an Engine that knows which shards answer no write, as engine.Engine does.
type stallReporter interface{ LoadStalls() replica.Stalls }

func newFlowControl(config Config) *flowControl {
	f := &flowControl{
		engine: config.Engine, queue: config.Queue, memory: config.Memory, limitBytes: config.Memory.LimitBytes(memory.Writes),
		writeWindow: newWriteWindow(config.Queue.CoreCount()),
		batchDelay:  config.BatchDelay, refusals: newRefusalPolicy(config.Queue.CoreCount()), refusalRelease: make(chan struct{}),
	}
	f.loadStalls = func() replica.Stalls { return replica.Stalls{} }
	if reporter, isReporter := config.Engine.(stallReporter); isReporter {
		f.loadStalls = reporter.LoadStalls
	}
	f.window = f.queue.NewResource(admission.Options{HasRoom: f.hasRoomInWindow, Lease: preparedLease, MaxDelay: maxQueueDelay, OverloadDelay: overloadQueueDelay})
	f.shards.Store(new([]*shardLoad))
	f.addShardLoads(config.ShardCount)
	return f
}

// hasRoomInWindow counts each shard only up to its share of the write window, so that a few slow shards cannot fill it.
// Stalled shards, however many, have a write window of their own: see hasRoomInShard.
func (f *flowControl) hasRoomInWindow(priority admission.Priority) bool {
	stalls := f.loadStalls()
	pendingBytes := f.engine.PendingWriteBytes() - stalls.PendingBytes
	heldBytes := f.window.LoadHeldBytes(priority)
	if priority == admission.Backfill { // One request at a time proceeds in any case, so that live writes cannot starve backfill.
		return heldBytes == 0 || max(pendingBytes, heldBytes) < f.writeWindow.backfillBytes.Load()
	}
	windowBytes := f.writeWindow.sizeBytes.Load() - heldBytes
	if pendingBytes < windowBytes {
		return true
	}
	// A request is charged to its shards before the engine counts it. Subtracting such a charge from the
	// engine's count would make room for the next request, and so admit the whole queue.
	shareBytes := f.computeShardShare()
	var chargedBytes, excessBytes int64
	for index, load := range *f.shards.Load() {
		if !stalls.Includes(topology.ShardID(index)) {
			shardBytes := load.pendingBytes.Load()
			chargedBytes += shardBytes
			excessBytes += max(0, shardBytes-shareBytes)
		}
	}
	return max(pendingBytes, chargedBytes)-excessBytes < windowBytes
}

func rejectRequest(cause error) *Error {
	return newError(Rejected, "%v; nothing was stored, send the batch again", cause)
}

// estimateWindowBytes returns the size of a request in the write window until it is submitted.
func (f *flowControl) estimateWindowBytes(bodyBytes int64) int64 {
	return min(bodyBytes/2, f.writeWindow.sizeBytes.Load()/preparedShareDivisor)
}

// enterWindow waits until the write window has room for a request whose body has bodyBytes.
func (r *reservation) enterWindow(bodyBytes int) error {
	now := time.Now()
	remaining := r.deadline.Sub(now)
	r.windowSlot.SizeBytes = r.flow.estimateWindowBytes(int64(bodyBytes))
	r.windowSlot.IsProvisional = false
	return r.acquire(r.flow.window, &r.windowSlot, now.Add(max(remaining-minCommitTime, min(minQueueTime, remaining/2))))
}

// findStepDeadline returns when a request on which work has begun stops waiting for anything but its commit.
// It waits for longer than a new one, because a refusal would waste that work.
func (r *reservation) findStepDeadline() time.Time {
	return r.deadline.Add(-min(minCommitTime, time.Until(r.deadline)/2))
}

func (r *reservation) acquire(resource *admission.Resource, slot *admission.Slot, deadline time.Time) error {
	if err := resource.Acquire(context.Background(), &r.ticket, slot, deadline); err != nil {
		return rejectRequest(err)
	}
	return nil
}

// acquireSlot waits until the request may compute.
func (r *reservation) acquireSlot() error {
	return r.acquire(r.flow.queue.Cores, &r.slot, r.findStepDeadline())
}

// releaseSlots precedes a wait for the directory, which may be down while other writes succeed.
func (r *reservation) releaseSlots() {
	r.slot.Release()
	r.windowSlot.Release()
}

// yieldSlot lets waiting requests compute, so that a large request does not delay small ones.
func (r *reservation) yieldSlot() error {
	runqueue.ShareIfDelayed()
	r.slot.Release()
	return r.acquireSlot()
}

func (r *reservation) isBackfill() bool { return r.ticket.Priority == admission.Backfill }

// setBackfill classifies a request that is being parsed. It refuses backfill that is being shed.
func (r *reservation) setBackfill(isBackfill bool) error {
	if !isBackfill {
		r.ticket.Priority = admission.LiveWrite
		return r.setLowPriority(false)
	}
	r.windowSlot.Release()
	if !r.isBackfill() && (r.flow.window.Refuses(admission.Backfill) || r.flow.queue.Cores.Refuses(admission.Backfill)) {
		return rejectRequest(admission.DescribeRefusal(admission.Backfill.String(), maxQueueDelay))
	}
	r.ticket.Priority = admission.Backfill
	err := r.setLowPriority(true)
	if err != nil {
		r.flow.window.StartShedding(admission.Backfill)
	}
	return err
}

// admitParts releases the request's core, and waits until parts may be submitted. After a success the caller calls endSubmission.
func (r *requestState) admitParts() error {
	r.slot.Release()
	if err := r.setBackfill(r.hasOnlyOldReadings()); err != nil {
		return err
	}
	defer r.shardSlot.Release()
	if err := r.waitForShards(); err != nil {
		return err
	}
	if err := r.checkClient(); err != nil {
		return err
	}
	if r.isBackfill() {
		r.shardSlot.Release()
		// A request of less than one slice was parsed before its priority was known, so it waits for the pace of backfill here.
		if err := r.acquireSlot(); err != nil {
			return err
		}
		r.slot.Release()
		r.windowSlot.SizeBytes = sumCommandBytes(r.parts)
		if err := r.acquire(r.flow.window, &r.windowSlot, r.findStepDeadline()); err != nil {
			return err
		}
	}
	// A request for a stalled shard may wait until its deadline, and must not hold the turn of all backfill.
	if hasStalledShard := r.chargeShards(); hasStalledShard || !r.isBackfill() {
		r.windowSlot.Release()
	}
	return nil
}

func (r *requestState) endSubmission() {
	r.hasFinishedInTime = len(r.parts) > 0 && time.Now().Before(r.deadline)
	r.releaseShards()
	r.windowSlot.Release()
	r.flow.queue.Wake()
}
