package store

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// recentPeriod is the least time for which the reuse of a batch ID with other content is detected.
const recentPeriod = 10 * time.Minute

// recentBatches holds the IDs that any shard of the node applied in the current and the previous generation.
// A generation lasts recentPeriod or longer. The table also proves that a young segment lacks an ID.
type recentBatches struct {
	mutex             sync.Mutex
	now               func() time.Time
	generation        uint64 // Starts at 1.
	generationStart   time.Time
	lastSequence      uint64
	current, previous map[uint64]recentBatch
	// loaded holds, by tick, the sorted content hashes that load has put into current. Most shards have the
	// same batches, and walking these lists is much faster than probing current for each.
	loaded map[int64][]uint64
}

type recentBatch struct {
	content  uint64
	sequence uint64 // Orders the first appearances of IDs on this node.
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

func (r *recentBatches) initialize(now func() time.Time) {
	r.now, r.generation, r.generationStart, r.current = now, 1, now(), map[uint64]recentBatch{}
}

func (r *recentBatches) expire() {
	now := r.now()
	switch age := now.Sub(r.generationStart); {
	case age >= 2*recentPeriod:
		r.generation, r.previous = r.generation+2, nil
	case age >= recentPeriod:
		r.generation, r.previous = r.generation+1, r.current
	default:
		return
	}
	r.generationStart, r.current, r.loaded = now, map[uint64]recentBatch{}, nil
}

// add records an applied batch, and returns the span of the set that holds only it.
func (r *recentBatches) add(id, content uint64) recentSpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch, found := r.current[id]
	if !found || batch.content != content {
		r.expire()
		batch = r.insert(id, content)
	}
	return recentSpan{firstGeneration: r.generation, lastSequence: batch.sequence}
}

func (r *recentBatches) insert(id, content uint64) recentBatch {
	batch, found := r.find(id)
	if !found {
		r.lastSequence++
		batch.sequence = r.lastSequence
	}
	batch.content = content
	r.current[id] = batch
	return batch
}

// load records ascending batch records of a segment, and returns their span.
func (r *recentBatches) load(batches []segment.Batch) recentSpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expire(); r.loaded == nil {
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
	return recentSpan{firstGeneration: firstGeneration, lastSequence: r.lastSequence}
}

func (r *recentBatches) find(id uint64) (recentBatch, bool) {
	batch, found := r.current[id]
	if !found {
		batch, found = r.previous[id]
	}
	return batch, found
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
	batch, found := r.find(key.ID)
	if found && batch.content != key.Content {
		r.expire()
		batch, found = r.find(key.ID)
	}
	if !found {
		return recentLookup{generation: r.generation, sequence: ^uint64(0)}
	}
	return recentLookup{generation: r.generation, sequence: batch.sequence, conflict: batch.content != key.Content}
}

// excludes reports whether the key is certainly not in the set with the given span.
func (l recentLookup) excludes(span recentSpan) bool {
	return span.firstGeneration != 0 && span.firstGeneration+1 >= l.generation && l.sequence > span.lastSequence
}
