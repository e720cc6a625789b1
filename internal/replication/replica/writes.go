package replica

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/batching"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/routing"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// AddWrite holds write until EmitOutputs releases it with its batch. batching.Scheduler defines now.
func (h *Host) AddWrite(write *Write, now time.Duration) {
	if len(write.Parts) > 0 && write.Parts[0].SkipsBatchDelay && h.scheduler.HoldsNewWrites(now) {
		h.router.Send(write)
		return
	}
	h.router.Hold(write)
	if len(write.Parts) > 0 {
		h.recordLoad(write.Parts[0].Command)
	}
	h.scheduler.AddWrite(now, write.SizeBytes(), h.router.WriteCount())
}

// recordLoad passes the identity of a batch command's request to the scheduler.
func (h *Host) recordLoad(command []byte) {
	if !row.IsBatch(command) {
		return
	}
	if header, _, err := row.ParseBatch(command); err == nil {
		h.scheduler.RecordLoad(header.Key.ID)
	}
}

// StartWrite sends write at once, and with it any that are held.
func (h *Host) StartWrite(write *Write) {
	h.router.Hold(write)
	h.router.Release()
}

// CancelWrite gives each waiting part the outcome Rejected or Unknown.
func (h *Host) CancelWrite(write *Write) { h.router.Cancel(write) }

// EmitOutputs follows Advance. It releases held writes, sends frames and starts a sync, as far as batching allows,
// and cancels the writes whose deadline has passed. It returns when it must be called again, or zero.
func (h *Host) EmitOutputs(now time.Duration) (due time.Duration) {
	h.router.ExpireWrites(now)
	isReleaseDue, isBatched := h.scheduler.TakeRelease(now)
	if isReleaseDue {
		h.router.Release()
		h.Advance()
	}
	plan := h.scheduler.PlanOutputs(now, batching.Backlog{
		CanSync: h.CanSync(), WriteCount: h.router.WriteCount(), UnsentBytes: h.unsentBytes, UnsyncedBytes: h.unsyncedBytes,
	})
	if plan.SendAppends {
		h.collectMessages()
	}
	switch {
	case isBatched && h.scheduler.IsAligned():
		h.outbox.Flush(frame.Aligned)
	case isBatched || plan.IsBatched:
		h.outbox.Flush(frame.Batched)
	default:
		h.outbox.Flush(frame.Unbatched)
	}
	if plan.StartSync {
		h.StartSync()
	}
	if deadline := h.router.NextDeadline(); plan.Due == 0 || deadline != 0 && deadline < plan.Due {
		return deadline
	}
	return plan.Due
}

// Scheduler returns the batching state, which the caller may only inspect.
func (h *Host) Scheduler() *batching.Scheduler { return &h.scheduler }

// FinishedWriteBytes returns the total size of the commands that have got an outcome.
func (h *Host) FinishedWriteBytes() int64 { return h.router.FinishedBytes() }

// Stalls describes the shards that answer no write of this node.
type Stalls = routing.Stalls

// LoadStalls returns them as of the last tick. It may be called concurrently with the other methods.
func (h *Host) LoadStalls() Stalls { return h.router.LoadStalls() }

// ConfirmationCount returns a value for FindLeader that every later answer of a leader exceeds.
func (h *Host) ConfirmationCount() uint64 { return h.router.ConfirmationCount() }

// FindLeader returns the shard's leader if it has answered since the given
// ConfirmationCount. Otherwise it asks the shard's replicas and returns zero.
func (h *Host) FindLeader(shard topology.ShardID, since uint64) topology.NodeID {
	return h.router.FindLeader(shard, since)
}

// CanSync reports whether StartSync has anything to write.
func (h *Host) CanSync() bool { return h.persistence.canSync() }

// StartSync writes the changes of all replicas as one frame, unless a frame is in flight.
func (h *Host) StartSync() { h.persistence.startSync() }

// AwaitSync returns a Condition that holds once the changes made so far are durable.
func (h *Host) AwaitSync() Condition { return h.persistence.awaitSync() }
