package ingest

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// shardShareDivisor is the number of slow shards that it takes to fill the write window.
const shardShareDivisor = 8

// shardLoad limits what this node has in flight to one shard, so that an overloaded or failed shard holds up only its own requests.
type shardLoad struct {
	pendingBytes atomic.Int64
	// turn is held by a request that has waited for the shard, until pendingBytes includes it.
	turn *admission.Resource
}

// shardCharge is one request's part of shardLoad.pendingBytes.
type shardCharge struct {
	shard     topology.ShardID
	sizeBytes int64
}

// findShardLoad also accepts a shard that was added after the start of the node.
func (f *flowControl) findShardLoad(shard topology.ShardID) *shardLoad {
	if int(shard) >= len(*f.shards.Load()) {
		f.addShardLoads(int(shard) + 1)
	}
	return (*f.shards.Load())[shard]
}

// addShardLoads extends flowControl.shards to at least shardCount elements.
func (f *flowControl) addShardLoads(shardCount int) {
	f.shardsMutex.Lock()
	defer f.shardsMutex.Unlock()
	loads := *f.shards.Load()
	for len(loads) < shardCount {
		shard := topology.ShardID(len(loads))
		loads = append(loads, &shardLoad{turn: f.queue.NewResource(admission.Options{
			HasRoom: func(admission.Priority) bool { return f.hasRoomInShard(shard) },
			Limit:   1, MaxDelay: maxQueueDelay, OverloadDelay: overloadQueueDelay,
		})})
	}
	f.shards.Store(&loads)
}

func (f *flowControl) computeShardShare() int64 {
	return f.writeWindow.sizeBytes.Load() / shardShareDivisor
}

// hasRoomInShard lets one request at a time try a stalled shard in any case, so that its recovery is noticed.
func (f *flowControl) hasRoomInShard(shard topology.ShardID) bool {
	pendingBytes := f.findShardLoad(shard).pendingBytes.Load()
	if pendingBytes == 0 {
		return true
	}
	stalls := f.loadStalls()
	return pendingBytes < f.writeWindow.shardBytes.Load() && (stalls.PendingBytes < f.writeWindow.sizeBytes.Load() || !stalls.Includes(shard))
}

// waitForShards returns once every shard of the request has had room.
func (r *requestState) waitForShards() error {
	deadline := r.findStepDeadline()
	for index := range r.parts {
		shard, priority := r.parts[index].Shard, r.ticket.Priority
		load := r.flow.findShardLoad(shard)
		if _, waiterCount := load.turn.CountSlots(priority); waiterCount == 0 && r.flow.hasRoomInShard(shard) {
			continue
		}
		r.windowSlot.Release()
		r.shardSlot.Release()
		if err := r.setLowPriority(true); err != nil {
			return err
		}
		if load.turn.Refuses(priority) || r.acquire(load.turn, &r.shardSlot, deadline) != nil {
			return newError(Rejected, "shard %d is overloaded or has no majority: %d bytes of earlier writes are in flight; nothing was stored, send the batch again",
				shard, load.pendingBytes.Load())
		}
	}
	return r.setLowPriority(r.isBackfill())
}

// chargeShards adds the request to the load of its shards, until releaseShards.
func (r *requestState) chargeShards() (hasStalledShard bool) {
	shareBytes, stalls := r.flow.computeShardShare(), r.flow.loadStalls()
	r.hasBusyShard = false
	for index := range r.parts {
		charge := shardCharge{r.parts[index].Shard, int64(len(r.parts[index].Command))}
		load := r.flow.findShardLoad(charge.shard)
		if stalls.Includes(charge.shard) { // Each retry of the batch repeats its other parts too, so it counts whole.
			charge.sizeBytes = sumCommandBytes(r.parts)
			hasStalledShard = true
		}
		pendingBytes := load.pendingBytes.Add(charge.sizeBytes)
		if pendingBytes > shareBytes {
			r.hasBusyShard = true
		}
		r.shardCharges = append(r.shardCharges, charge)
	}
	return hasStalledShard
}

func (r *requestState) releaseShards() {
	for _, charge := range r.shardCharges {
		r.flow.findShardLoad(charge.shard).pendingBytes.Add(-charge.sizeBytes)
	}
	r.shardCharges = r.shardCharges[:0]
}
