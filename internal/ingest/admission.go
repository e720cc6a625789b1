package ingest

import (
	"context"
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
	// minQueueTime is how long a request may wait in a queue even after a slow upload.
	minQueueTime = 250 * time.Millisecond
)

// flowControl connects writes to the node's admission queue and memory budget. The queue's
// gates close while too many bytes wait for their commit. journal/overload.md has the measurements.
type flowControl struct {
	engine Engine
	// loadStalls is the engine's, if it is a stallReporter.
	loadStalls func() replica.Stalls
	queue      *admission.Queue
	memory     *memory.Budget
	// limitBytes is that of memory.Writes. Backfill and requests that wait for a shard share half of it.
	limitBytes       int64
	lowPriorityBytes atomic.Int64
	writeWindow      *writeWindow
	shards           []shardLoad // By shard ID.
	failedShardCount atomic.Int64
	meanBodyBytes    atomic.Int64 // A moving average.
	// backfillWriteCount is the number of backfill requests in the engine.
	backfillWriteCount atomic.Int64
}

// stallReporter is an Engine that knows which shards answer no write, as engine.Engine does.
type stallReporter interface{ LoadStalls() replica.Stalls }

func newFlowControl(config Config) *flowControl {
	f := &flowControl{
		engine: config.Engine, queue: config.Queue, memory: config.Memory, limitBytes: config.Memory.LimitBytes(memory.Writes),
		writeWindow: newWriteWindow(config.Queue.CoreCount()), shards: make([]shardLoad, config.ShardCount),
	}
	f.loadStalls = func() replica.Stalls { return replica.Stalls{} }
	if reporter, isReporter := config.Engine.(stallReporter); isReporter {
		f.loadStalls = reporter.LoadStalls
	}
	for index := range f.shards {
		f.shards[index].firstWaiter = make(chan struct{}, 1)
	}
	f.queue.SetGate(admission.LiveWrite, f.hasRoomForLiveWrite)
	f.queue.SetGate(admission.Backfill, f.hasRoomForBackfill)
	return f
}

// hasRoomForLiveWrite counts each shard only up to its share of the write window, so that a few slow shards cannot fill it.
// Stalled shards, however many, have a write window of their own: see hasRoomInShard.
func (f *flowControl) hasRoomForLiveWrite() bool {
	stalls := f.loadStalls()
	pendingBytes := f.engine.PendingWriteBytes() - stalls.PendingBytes
	windowBytes := f.writeWindow.sizeBytes.Load()
	shareBytes := f.computeShardShare()
	for index := 0; pendingBytes >= windowBytes && index < len(f.shards); index++ {
		if !stalls.Includes(topology.ShardID(index)) {
			pendingBytes -= max(0, f.shards[index].pendingBytes.Load()-shareBytes)
		}
	}
	return pendingBytes < windowBytes
}

// hasRoomForBackfill lets one backfill request at a time proceed in any case, so that live writes cannot starve it.
func (f *flowControl) hasRoomForBackfill() bool {
	return f.backfillWriteCount.Load() == 0 || f.engine.PendingWriteBytes()-f.loadStalls().PendingBytes < f.writeWindow.backfillBytes.Load()
}

func rejectRequest(cause error) *Error {
	return newError(Rejected, "%v; nothing was stored, send the batch again", cause)
}

// findQueueDeadline returns when the request stops waiting in a queue that it enters at now.
func (r *reservation) findQueueDeadline(now time.Time) time.Time {
	remaining := r.deadline.Sub(now)
	return now.Add(max(remaining-minCommitTime, min(minQueueTime, remaining/2)))
}

// acquireSlot waits until the request may compute.
func (r *reservation) acquireSlot() error {
	priority := admission.LiveWrite
	if r.isBackfill {
		priority = admission.Backfill
	}
	if err := r.flow.queue.Acquire(context.Background(), &r.slot, &r.account, priority, r.findQueueDeadline(time.Now())); err != nil {
		return rejectRequest(err)
	}
	return nil
}

// yieldSlot lets waiting requests compute, so that a large request does not delay small ones.
func (r *reservation) yieldSlot() error {
	runqueue.ShareIfDelayed()
	r.slot.Release()
	return r.acquireSlot()
}

// setBackfill classifies a request that is being parsed. It refuses backfill that is being shed.
func (r *reservation) setBackfill(isBackfill bool) error {
	if isBackfill && !r.isBackfill {
		if err := r.flow.queue.Admit(admission.Backfill); err != nil {
			return rejectRequest(err)
		}
	}
	r.isBackfill = isBackfill
	err := r.setLowPriority(isBackfill)
	if err != nil {
		r.flow.queue.StartShedding(admission.Backfill)
	}
	return err
}

// admitParts releases the request's slot, and waits until parts may be submitted. After a success the caller calls endSubmission.
func (r *requestState) admitParts() error {
	r.slot.Release()
	if err := r.setBackfill(r.hasOnlyOldReadings()); err != nil {
		return err
	}
	if err := r.waitForShards(); err != nil {
		return err
	}
	if r.isBackfill {
		if err := r.acquireSlot(); err != nil {
			return err
		}
		defer r.slot.Release()
	}
	hasFailedShard := r.chargeShards()
	// A request for a failed shard may wait until its deadline, and must not hold the turn of all backfill.
	r.holdsBackfillTurn = r.isBackfill && !hasFailedShard
	if r.holdsBackfillTurn {
		r.flow.backfillWriteCount.Add(1)
	}
	return nil
}

func (r *requestState) endSubmission() {
	r.hasFinishedInTime = time.Now().Before(r.deadline)
	if r.holdsBackfillTurn {
		r.flow.backfillWriteCount.Add(-1)
	}
	r.releaseShards()
}
