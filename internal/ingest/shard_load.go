package ingest

import (
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	// shardShareDivisor is the number of slow shards that it takes to fill the write window.
	shardShareDivisor = 8
	// shardPollInterval is the time between two checks by the first request that waits for a shard.
	shardPollInterval = time.Millisecond
	// maxShedWaiters is the number of requests that wait for a shard that has just refused one.
	maxShedWaiters = 4
)

// shardLoad limits what this node has in flight to one shard, so that an overloaded or failed shard holds up only its own requests.
type shardLoad struct {
	pendingBytes atomic.Int64
	waiterCount  atomic.Int64
	// firstWaiter is locked by the request that polls. Blocked senders of a channel are served in order.
	firstWaiter chan struct{}
	refusalTime atomic.Pointer[time.Time]
	// isFailed means that the last write timed out. Each retry of a batch repeats its other parts too, so it then counts whole.
	isFailed atomic.Bool
}

// shardCharge is one request's part of shardLoad.pendingBytes.
type shardCharge struct {
	shard     topology.ShardID
	sizeBytes int64
}

func (f *flowControl) computeShardShare() int64 {
	return f.writeWindow.sizeBytes.Load() / shardShareDivisor
}

// hasRoomInShard lets one request at a time try a stalled shard in any case, so that its recovery is noticed.
func (f *flowControl) hasRoomInShard(shard topology.ShardID) bool {
	pendingBytes := f.shards[shard].pendingBytes.Load()
	if pendingBytes == 0 {
		return true
	}
	stalls := f.loadStalls()
	return pendingBytes < f.writeWindow.shardBytes.Load() && (stalls.PendingBytes < f.writeWindow.sizeBytes.Load() || !stalls.Includes(shard))
}

// waitForShards returns once every shard of the request has had room.
func (r *requestState) waitForShards() error {
	var deadline time.Time
	for index := range r.parts {
		shard := r.parts[index].Shard
		load := &r.flow.shards[shard]
		if r.flow.hasRoomInShard(shard) && load.waiterCount.Load() == 0 {
			continue
		}
		if deadline.IsZero() {
			deadline = r.findQueueDeadline(time.Now())
		}
		if err := r.setLowPriority(true); err != nil {
			return err
		}
		hasRoom := load.waitForRoom(func() bool { return r.flow.hasRoomInShard(shard) }, deadline)
		if !hasRoom {
			load.refusalTime.Store(new(time.Now()))
			return newError(Rejected, "shard %d is overloaded or has no majority: %d bytes of earlier writes are in flight; nothing was stored, send the batch again",
				shard, load.pendingBytes.Load())
		}
	}
	return r.setLowPriority(r.isBackfill)
}

// waitForRoom admits requests in order of arrival. Their number is unlimited until one
// reaches its deadline, so a stall or a burst causes no refusal. Then the excess is refused at once.
func (l *shardLoad) waitForRoom(hasRoom func() bool, deadline time.Time) bool {
	waiterCount := l.waiterCount.Add(1)
	defer l.waiterCount.Add(-1)
	refusalTime := l.refusalTime.Load()
	if waiterCount > maxShedWaiters && refusalTime != nil && time.Since(*refusalTime) < admission.SheddingDuration {
		return false
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case l.firstWaiter <- struct{}{}:
		defer func() { <-l.firstWaiter }()
	case <-timer.C:
		return false
	}
	for !hasRoom() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(shardPollInterval)
	}
	return true
}

// chargeShards adds the request to the load of its shards, until releaseShards.
func (r *requestState) chargeShards() (hasFailedShard bool) {
	shareBytes := r.flow.computeShardShare()
	r.hasBusyShard = false
	for index := range r.parts {
		charge := shardCharge{r.parts[index].Shard, int64(len(r.parts[index].Command))}
		load := &r.flow.shards[charge.shard]
		if load.isFailed.Load() {
			charge.sizeBytes = sumCommandBytes(r.parts)
			hasFailedShard = true
		}
		pendingBytes := load.pendingBytes.Add(charge.sizeBytes)
		if pendingBytes > shareBytes {
			r.hasBusyShard = true
		}
		r.shardCharges = append(r.shardCharges, charge)
	}
	return hasFailedShard
}

func (r *requestState) releaseShards() {
	for _, charge := range r.shardCharges {
		r.flow.shards[charge.shard].pendingBytes.Add(-charge.sizeBytes)
	}
	r.shardCharges = r.shardCharges[:0]
}

// recordOutcomes updates shardLoad.isFailed.
func (f *flowControl) recordOutcomes(parts []replica.Part, hasTimedOut bool) {
	if !hasTimedOut && f.failedShardCount.Load() == 0 {
		return
	}
	for index := range parts {
		isFailed := &f.shards[parts[index].Shard].isFailed
		outcome := parts[index].Outcome
		isAnswered := outcome != replica.Unknown && outcome != replica.Rejected
		if !isAnswered && !hasTimedOut {
			continue
		}
		wasFailed := isFailed.Swap(!isAnswered)
		if wasFailed && isAnswered {
			f.failedShardCount.Add(-1)
		} else if !wasFailed && !isAnswered {
			f.failedShardCount.Add(1)
		}
	}
}
