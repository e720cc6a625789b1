package store

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// recentPeriod is the least time for which the reuse of a batch ID with other content is detected, memory permitting.
	recentPeriod = 10 * time.Minute
	// recentBatchBytes is the most memory of one ID: its slot in a map that has just grown, and its element of loaded.
	recentBatchBytes = 48
	// maxGenerationSize limits the time that a start takes to refill the table, whatever the memory limit.
	maxGenerationSize = 2 << 20
	// chargeStepCount is the number of IDs that are charged at a time.
	chargeStepCount = 1024
)

// recentBatches holds the IDs that any shard of the node applied in the current and the previous generation.
// A generation lasts recentPeriod or longer, unless it fills up. The table also proves that a young segment lacks
// an ID; without that proof a lookup reads the segment, so the table's size never affects at-most-once.
type recentBatches struct {
	mutex             sync.Mutex
	now               func() time.Time
	generation        uint64 // Starts at 1.
	generationStart   time.Time
	generationSize    int
	reservation       memory.Reservation
	current, previous map[uint64]recentBatch
	// loaded holds, by tick, the sorted content hashes that load has put into current. Most shards have the
	// same batches, and walking these lists is much faster than probing current for each.
	loaded map[int64][]uint64
}

type recentBatch struct {
	content uint32 // The low bits, which suffice to notice reuse.
	// ordinal is the order of the ID in its generation, from 1, or 0 if an earlier generation has it too.
	ordinal uint32
}

// computeSequence orders the first appearances of IDs on this node. It is too small for an ID with the ordinal 0,
// which only weakens a proof.
func computeSequence(generation uint64, ordinal uint32) uint64 {
	if ordinal == 0 {
		return 0
	}
	return generation<<32 | uint64(ordinal)
}

// recentSpan relates a set of batches to recentBatches. The zero value proves nothing.
type recentSpan struct {
	firstGeneration uint64 // Each batch of the set was added in this generation or later.
	lastSequence    uint64 // No batch of the set has a greater sequence.
}

func (s recentSpan) join(other recentSpan) recentSpan {
	return recentSpan{min(s.firstGeneration, other.firstGeneration), max(s.lastSequence, other.lastSequence)}
}

// emptySpan is the identity of join.
var emptySpan = recentSpan{firstGeneration: ^uint64(0) - 1}

func (r *recentBatches) initialize(now func() time.Time, budget *memory.Budget) {
	r.now, r.generation, r.generationStart, r.current = now, 1, now(), map[uint64]recentBatch{}
	limitBytes := budget.LimitBytes(memory.Series) / recentBatchesDivisor
	r.generationSize = int(max(1, min(limitBytes/(2*recentBatchBytes), maxGenerationSize)))
	r.reservation = budget.NewReservation(memory.Series)
}

func (r *recentBatches) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.current) >= r.generationSize
}

// expire begins a generation if the current one has ended.
func (r *recentBatches) expire() {
	now := r.now()
	switch age := now.Sub(r.generationStart); {
	case age >= 2*recentPeriod:
		r.generation += 2
		r.previous = nil
	case age >= recentPeriod || len(r.current) >= r.generationSize:
		r.generation++
		r.previous = r.current
	default:
		return
	}
	r.generationStart, r.current, r.loaded = now, map[uint64]recentBatch{}, nil
	r.chargeMemory()
}

func (r *recentBatches) chargeMemory() {
	r.reservation.Resize(recentBatchBytes * int64(len(r.current)+len(r.previous)))
}

// add records an applied batch, and returns the span of the set that holds only it.
func (r *recentBatches) add(id, content uint64) recentSpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch, found := r.current[id]
	if !found || batch.content != uint32(content) {
		r.expire()
		batch = r.insert(id, content)
	}
	return recentSpan{firstGeneration: r.generation, lastSequence: computeSequence(r.generation, batch.ordinal)}
}

func (r *recentBatches) insert(id, content uint64) recentBatch {
	batch, found := r.current[id]
	if _, isOld := r.previous[id]; !found && !isOld {
		batch.ordinal = uint32(len(r.current) + 1)
	}
	batch.content = uint32(content)
	r.current[id] = batch
	if len(r.current)%chargeStepCount == 0 {
		r.chargeMemory()
	}
	return batch
}

// load records ascending batch records of a segment, and returns their span.
func (r *recentBatches) load(batches []segment.Batch) recentSpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expire()
	if r.loaded == nil {
		r.loaded = map[int64][]uint64{}
	}
	firstGeneration := r.generation
	for len(batches) > 0 {
		tick := batches[0].Tick()
		contents := r.loaded[tick]
		knownCount := len(contents)
		index, _ := slices.BinarySearch(contents, batches[0].Content)
		for ; len(batches) > 0 && batches[0].Tick() == tick; batches = batches[1:] {
			batch := &batches[0]
			for index < knownCount && contents[index] < batch.Content {
				index++
			}
			if !batch.HasID {
				firstGeneration = 0
			} else if index == knownCount || contents[index] != batch.Content {
				r.insert(batch.ID, batch.Content)
				contents = append(contents, batch.Content)
			}
		}
		if len(contents) > knownCount {
			slices.Sort(contents)
			r.loaded[tick] = contents
		}
	}
	return recentSpan{firstGeneration: firstGeneration, lastSequence: computeSequence(r.generation, uint32(len(r.current)))}
}

func (r *recentBatches) find(key row.BatchKey) recentLookup {
	generation := r.generation
	batch, found := r.current[key.ID]
	if !found {
		generation--
		batch, found = r.previous[key.ID]
	}
	if !found {
		return recentLookup{generation: r.generation, sequence: ^uint64(0)}
	}
	return recentLookup{
		generation: r.generation, sequence: computeSequence(generation, batch.ordinal), conflict: batch.content != uint32(key.Content),
	}
}

// recentLookup is what recentBatches knows about one key.
type recentLookup struct {
	generation uint64
	sequence   uint64 // The greatest value if the ID is absent.
	conflict   bool
}

func (r *recentBatches) lookup(key row.BatchKey) recentLookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.find(key)
	if result.conflict {
		r.expire()
		result = r.find(key)
	}
	return result
}

// excludes reports whether the key is certainly not in the set with the given span.
func (l recentLookup) excludes(span recentSpan) bool {
	return span.firstGeneration != 0 && span.firstGeneration+1 >= l.generation && l.sequence > span.lastSequence
}
