package replica

import (
	"iter"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// denseShardCount bounds the memory that a shard number in a peer's frame can claim.
const denseShardCount = 1 << 14

// shardTable maps shards to values. Every part of a write looks its shard up several times, which is too often for a map.
type shardTable[T any] struct {
	dense  []*T
	sparse map[topology.ShardID]*T
}

// find returns nil if the shard has no value.
func (t *shardTable[T]) find(shard topology.ShardID) *T {
	if uint64(shard) < uint64(len(t.dense)) {
		return t.dense[shard]
	}
	return t.sparse[shard]
}

func (t *shardTable[T]) set(shard topology.ShardID, value *T) {
	if shard >= denseShardCount {
		if t.sparse == nil {
			t.sparse = map[topology.ShardID]*T{}
		}
		t.sparse[shard] = value
		return
	}
	if missing := int(shard) + 1 - len(t.dense); missing > 0 {
		t.dense = append(t.dense, make([]*T, missing)...)
	}
	t.dense[shard] = value
}

func (t *shardTable[T]) listValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, value := range t.dense {
			if value != nil && !yield(value) {
				return
			}
		}
		for _, value := range t.sparse {
			if value != nil && !yield(value) {
				return
			}
		}
	}
}

// attemptTable assigns request IDs, and finds unfinished attempts by them. The low bits of an ID are its index in slots.
type attemptTable struct {
	slots []*attempt // The length is a power of two, and at least twice count.
	count int
	// lastID starts at a random value, so IDs of different processes do not meet.
	lastID uint64
}

func (t *attemptTable) locateSlot(requestID uint64) **attempt {
	return &t.slots[requestID&uint64(len(t.slots)-1)]
}

func (t *attemptTable) add(a *attempt) {
	if t.count++; 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]*attempt, max(2*len(previous), 2))
		for _, other := range previous {
			if other != nil {
				*t.locateSlot(other.requestID) = other
			}
		}
	}
	for t.lastID++; *t.locateSlot(t.lastID) != nil; {
		t.lastID++
	}
	a.requestID, *t.locateSlot(t.lastID) = t.lastID, a
}

// find returns nil unless the attempt is unfinished.
func (t *attemptTable) find(requestID uint64) *attempt {
	if t.count > 0 {
		if a := *t.locateSlot(requestID); a != nil && a.requestID == requestID {
			return a
		}
	}
	return nil
}

func (t *attemptTable) remove(a *attempt) {
	*t.locateSlot(a.requestID) = nil
	t.count--
}
