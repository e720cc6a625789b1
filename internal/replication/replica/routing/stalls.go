package routing

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// stallTicks is how long a write waits, without any answer of its shard, until that shard counts as stalled. It exceeds an election.
const stallTicks = 40

// Stalls describes the shards that answer no write. It is immutable.
type Stalls struct {
	Shards []topology.ShardID // Ascending. A shard stays until it answers again.
	// PendingBytes is the size of the commands that wait for them.
	PendingBytes int64
	// IsIsolated means that the node has reached no shard for longer than a request's timeout.
	IsIsolated bool
}

// Includes reports whether shard is stalled.
func (s Stalls) Includes(shard topology.ShardID) bool {
	_, isFound := slices.BinarySearch(s.Shards, shard)
	return isFound
}

// LoadStalls returns the state at the last tick. Unlike the other methods, it may be called at any time.
func (r *Router) LoadStalls() Stalls {
	if stalls := r.stalls.Load(); stalls != nil {
		return *stalls
	}
	return Stalls{}
}

func (r *Router) updateStalls() {
	previous := r.LoadStalls()
	current := Stalls{IsIsolated: r.isIsolated()}
	for _, shard := range previous.Shards {
		if r.routes[shard].isStalled {
			current.Shards = append(current.Shards, shard)
		}
	}
	for _, write := range r.writes {
		isOld := !write.isHeld && r.now >= write.startTick+stallTicks
		for i := 0; i < len(write.proposals) && (isOld || len(current.Shards) > 0); i++ {
			p := &write.proposals[i]
			if p.isDone {
				continue
			}
			if isOld && !p.route.isStalled && r.now >= p.route.answerTick+stallTicks {
				p.route.isStalled = true
				current.Shards = append(current.Shards, p.part.Shard)
			}
			if p.route.isStalled {
				current.PendingBytes += int64(len(p.part.Command))
			}
		}
	}
	if len(previous.Shards)+len(current.Shards) > 0 || current.IsIsolated != previous.IsIsolated {
		slices.Sort(current.Shards)
		r.stalls.Store(new(current))
	}
}
