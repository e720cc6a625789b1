package placement

import (
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// loadTimeConstant is the time constant of the moving average of a shard's write rate.
	loadTimeConstant = 10 * time.Minute
	// weightInterval is the time between changes of the weights, and from a controller's start to the first.
	weightInterval = 2 * time.Minute
	// weightTolerance is the factor by which a measured weight must differ from the map's to replace it.
	weightTolerance = 1.25
	// Sizes and rates far below these floors do not affect a shard's weight.
	weightFloorBytes          = 1 << 30
	weightFloorBytesPerSecond = 16 << 10
)

// WeightTracker measures the shards' loads. The planner uses only the weights in the map, so
// neither fluctuations within weightTolerance nor a change of controller move a replica.
type WeightTracker struct {
	loads      map[topology.ShardID]shardLoad
	nextChange time.Time
}

// shardLoad tracks a shard's size and write rate across observations.
type shardLoad struct {
	leader                  topology.ReplicaID
	time                    time.Time
	appliedBytes, diskBytes int64
	// The write rate is the quotient of two sums that decay with loadTimeConstant.
	writtenBytes, observedSeconds float64
}

func (l *shardLoad) observe(leader *observation.ReplicaReport, now time.Time) {
	if leader.ID == l.leader && leader.AppliedBytes >= l.appliedBytes {
		elapsed := now.Sub(l.time).Seconds()
		decay := math.Exp(-elapsed / loadTimeConstant.Seconds())
		l.writtenBytes = l.writtenBytes*decay + float64(leader.AppliedBytes-l.appliedBytes)
		l.observedSeconds = l.observedSeconds*decay + elapsed
	}
	l.leader = leader.ID
	l.time = now
	l.appliedBytes = leader.AppliedBytes
	l.diskBytes = leader.DiskBytes
}

func (l *shardLoad) computeRate() float64 { return l.writtenBytes / max(l.observedSeconds, 1) }

// ComputeChanges records an observation and returns the weights that the map should replace. Weights
// have a mean of 1: a quarter is fixed, a quarter follows the shard's size, and half its write rate.
func (t *WeightTracker) ComputeChanges(observed *observation.Snapshot, now time.Time) map[topology.ShardID]float64 {
	if t.loads == nil {
		t.loads = map[topology.ShardID]shardLoad{}
		t.nextChange = now.Add(weightInterval)
	}
	for shard := range topology.ShardID(observed.Map.ShardCount) {
		if leader := observed.FindLeader(shard); leader != nil {
			load := t.loads[shard]
			load.observe(leader, now)
			t.loads[shard] = load
		}
	}
	if now.Before(t.nextChange) {
		return nil
	}
	t.nextChange = now.Add(weightInterval)
	var meanBytes, meanRate float64
	for _, load := range t.loads {
		meanBytes += float64(load.diskBytes) / float64(len(t.loads))
		meanRate += load.computeRate() / float64(len(t.loads))
	}
	changes := map[topology.ShardID]float64{}
	for shard, load := range t.loads {
		weight := 0.25 + 0.25*(float64(load.diskBytes)+weightFloorBytes)/(meanBytes+weightFloorBytes) +
			0.5*(load.computeRate()+weightFloorBytesPerSecond)/(meanRate+weightFloorBytesPerSecond)
		ratio := weight / observed.Map.Group(shard).ComputeWeight()
		if load.observedSeconds >= weightInterval.Seconds()/2 && max(ratio, 1/ratio) > weightTolerance {
			changes[shard] = math.Round(weight*100) / 100
		}
	}
	return changes
}
