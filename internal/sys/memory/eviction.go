package memory

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// An eviction frees 1/evictionDivisor of the caches' limit beyond the excess, so that few insertions need one.
	evictionDivisor = 256
	// victimsPerEviction is the number of random choices of a cache among which an eviction is divided.
	victimsPerEviction = 8
	// An entry counts as in use until 1/sparedDivisor of the caches' limit has been evicted since its last read.
	sparedDivisor = 4
	// sparingRoundCount is the number of evictions that spare the entries in use, before one takes any.
	sparingRoundCount = 8
)

// Evictor is a cache. It reports each change of its size with AddCacheBytes.
type Evictor interface {
	SizeBytes() int64
	// Evict frees up to about sizeBytes, and returns what it has freed. It spares the entries that were read at an EvictionClock
	// of sparedSince or later. Any goroutine that charges the budget may call it, with any lock held.
	Evict(sizeBytes, sparedSince int64) (freedBytes int64)
}

type evictorSet struct {
	mutex        sync.Mutex // Also held during an eviction.
	members      []Evictor
	evictedBytes atomic.Int64
}

// EvictionClock returns a positive number that grows with the bytes that have been evicted.
func (b *Budget) EvictionClock() int64 {
	if b == nil {
		return 1
	}
	return 1 + b.evictors.evictedBytes.Load()
}

// AddEvictor registers a cache until RemoveEvictor.
func (b *Budget) AddEvictor(evictor Evictor) {
	if b != nil {
		b.evictors.mutex.Lock()
		defer b.evictors.mutex.Unlock()
		b.evictors.members = append(b.evictors.members, evictor)
	}
}

// RemoveEvictor undoes AddEvictor.
func (b *Budget) RemoveEvictor(evictor Evictor) {
	if b != nil {
		b.evictors.mutex.Lock()
		defer b.evictors.mutex.Unlock()
		b.evictors.members = slices.DeleteFunc(b.evictors.members, func(member Evictor) bool { return member == evictor })
	}
}

// AddCacheBytes records that a cache has grown or shrunk. After growth the caller must hold no lock that Evict takes.
func (b *Budget) AddCacheBytes(growthBytes int64) {
	if b == nil || growthBytes == 0 {
		return
	}
	b.usedBytes[Caches].Add(growthBytes)
	if growthBytes > 0 && b.computeExcessCacheBytes() > 0 {
		b.evictors.mutex.Lock()
		defer b.evictors.mutex.Unlock()
		b.evictExcess()
	}
}

// CacheCapacityBytes returns what all caches together may hold now.
func (b *Budget) CacheCapacityBytes() int64 {
	capacityBytes := b.LimitBytes(Caches)
	if b == nil {
		return capacityBytes
	}
	// With no cache at all, each read of a segment would fetch and verify its index pages again.
	return min(capacityBytes, max(b.computeFreeBytes(), capacityBytes/16))
}

func (b *Budget) computeExcessCacheBytes() int64 {
	return b.usedBytes[Caches].Load() - b.CacheCapacityBytes()
}

// evictUnlessBusy never waits for another goroutine's eviction, which continues until there is no excess.
func (b *Budget) evictUnlessBusy() {
	if b.computeExcessCacheBytes() > 0 && b.evictors.mutex.TryLock() {
		defer b.evictors.mutex.Unlock()
		b.evictExcess()
	}
}

// evictExcess chooses each victim with a probability proportional to its size, so all caches act as one.
func (b *Budget) evictExcess() {
	for round := 0; b.computeExcessCacheBytes() > 0; round++ {
		sparedSince := max(1, b.EvictionClock()-b.limitBytes[Caches]/sparedDivisor)
		if round >= sparingRoundCount {
			sparedSince = math.MaxInt64
		}
		shareBytes := (b.computeExcessCacheBytes()+b.limitBytes[Caches]/evictionDivisor)/victimsPerEviction + 1
		for range victimsPerEviction {
			victim := b.evictors.chooseVictim()
			if victim == nil {
				return
			}
			b.evictors.evictedBytes.Add(victim.Evict(shareBytes, sparedSince))
		}
	}
}

// chooseVictim returns nil if all caches are empty.
func (s *evictorSet) chooseVictim() (victim Evictor) {
	var totalBytes int64
	for _, member := range s.members {
		sizeBytes := member.SizeBytes()
		if sizeBytes <= 0 {
			continue
		}
		totalBytes += sizeBytes
		if rand.Int64N(totalBytes) < sizeBytes {
			victim = member
		}
	}
	return victim
}
