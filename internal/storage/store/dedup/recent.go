package dedup

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// RecentPeriod is the least time for which the reuse of a batch ID with other content is detected, memory permitting.
	RecentPeriod = 10 * time.Minute
	// recentIDBytes is the most memory of one ID: its slot in a map that has just grown, and its element of loaded.
	recentIDBytes = 48
	// maxGenerationSize limits the time that a start takes to refill the table, whatever the memory limit.
	maxGenerationSize = 2 << 20
	// chargeStepCount is the number of IDs that are charged at a time.
	chargeStepCount = 1024
)

// RecentTable holds the IDs that any shard of the node applied in the current and the previous generation.
// A generation lasts RecentPeriod or longer, unless it fills up. The table also proves that a young segment lacks
// an ID; without that proof a lookup reads the segment, so the table's size never affects at-most-once.
type RecentTable struct {
	mutex           sync.Mutex
	now             func() time.Time
	generation      uint64 // Starts at 1.
	generationStart time.Time
	generationSize  int
	// lossEnd is when the last ID that the table has dropped for lack of room stops being recent.
	lossEnd           time.Time
	reservation       memory.Reservation
	current, previous map[uint64]recentBatch
	// loaded holds, by tick, the sorted content hashes that load has put into current. Most shards have the
	// same batches, and walking these lists is much faster than probing current for each.
	loaded map[int64][]uint64
}

type recentBatch struct {
	content uint32 // The low bits, which suffice to notice reuse, or noContent.
	// ordinal is the order of the ID in its generation, from 1, or 0 if an earlier generation has it too.
	ordinal uint32
}

// noContent marks an ID that only shared keys have had. It conflicts with nothing.
const noContent = 0

// computeSequence orders the first appearances of IDs on this node. It is too small for an ID with the ordinal 0,
// which only weakens a proof.
func computeSequence(generation uint64, ordinal uint32) uint64 {
	if ordinal == 0 {
		return 0
	}
	return generation<<32 | uint64(ordinal)
}

// Span relates a set of batches to RecentTable. The zero value proves nothing.
type Span struct {
	firstGeneration uint64 // Each batch of the set was added in this generation or later.
	lastSequence    uint64 // No batch of the set has a greater sequence.
}

// Join returns the span of the union of two sets.
func (s Span) Join(other Span) Span {
	return Span{min(s.firstGeneration, other.firstGeneration), max(s.lastSequence, other.lastSequence)}
}

// EmptySpan is the span of no batches, and the identity of Join.
var EmptySpan = Span{firstGeneration: ^uint64(0) - 1}

// NewRecentTable returns the table of a node. It charges at most limitBytes to the class memory.Series of budget.
// now measures the generations, and must be monotonic.
func NewRecentTable(now func() time.Time, budget *memory.Budget, limitBytes int64) *RecentTable {
	return &RecentTable{
		now: now, generation: 1, generationStart: now(), current: map[uint64]recentBatch{},
		generationSize: int(max(1, min(limitBytes/(2*recentIDBytes), maxGenerationSize))),
		reservation:    budget.NewReservation(memory.Series),
	}
}

// SizeBytes returns an upper bound on the memory of the IDs.
func (r *RecentTable) SizeBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.computeSizeBytes()
}

func (r *RecentTable) computeSizeBytes() int64 {
	return recentIDBytes * int64(len(r.current)+len(r.previous))
}

// refusesLoad reports whether the table is full, and then records that it lacks recent IDs.
func (r *RecentTable) refusesLoad() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isFull := len(r.current) >= r.generationSize
	if isFull {
		r.lossEnd = r.now().Add(RecentPeriod)
	}
	return isFull
}

// lacksRecentIDs reports whether only the records of a shard can show that an ID is reused.
func (r *RecentTable) lacksRecentIDs() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.now().Before(r.lossEnd)
}

// expire begins a generation if the current one has ended.
func (r *RecentTable) expire() {
	now := r.now()
	switch age := now.Sub(r.generationStart); {
	case age >= 2*RecentPeriod:
		r.generation += 2
		r.previous = nil
	case age >= RecentPeriod || len(r.current) >= r.generationSize:
		if age < RecentPeriod && len(r.previous) > 0 {
			r.lossEnd = r.generationStart.Add(RecentPeriod)
		}
		r.generation++
		r.previous = r.current
	default:
		return
	}
	r.generationStart, r.current, r.loaded = now, map[uint64]recentBatch{}, nil
	r.chargeMemory()
}

func (r *RecentTable) chargeMemory() {
	r.reservation.Resize(r.computeSizeBytes())
}

// add records an applied batch, and returns the span of the set that holds only it.
func (r *RecentTable) add(id, content uint64) Span {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch, found := r.current[id]
	if !found || batch.content != uint32(content) {
		r.expire()
		batch = r.insert(id, content)
	}
	return Span{firstGeneration: r.generation, lastSequence: computeSequence(r.generation, batch.ordinal)}
}

// addShared is add for a shared key, whose ID belongs to another scope, and so stays free for other content.
func (r *RecentTable) addShared(id uint64) Span {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch, found := r.current[id]
	if !found {
		r.expire()
		batch = r.insert(id, noContent)
	}
	return Span{firstGeneration: r.generation, lastSequence: computeSequence(r.generation, batch.ordinal)}
}

func (r *RecentTable) insert(id, content uint64) recentBatch {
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
func (r *RecentTable) load(batches []segment.Batch) Span {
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
	return Span{firstGeneration: firstGeneration, lastSequence: computeSequence(r.generation, uint32(len(r.current)))}
}

func (r *RecentTable) find(key row.BatchKey) recentLookup {
	generation := r.generation
	batch, found := r.current[key.ID]
	if !found {
		generation--
		batch, found = r.previous[key.ID]
	}
	if !found {
		return recentLookup{generation: r.generation, sequence: ^uint64(0)}
	}
	content := batch.content
	if content == noContent {
		content = r.previous[key.ID].content
	}
	return recentLookup{
		generation: r.generation, sequence: computeSequence(generation, batch.ordinal), conflict: content != noContent && content != uint32(key.Content),
	}
}

// recentLookup is what RecentTable knows about one key.
type recentLookup struct {
	generation uint64
	sequence   uint64 // The greatest value if the ID is absent.
	conflict   bool
}

func (r *RecentTable) lookup(key row.BatchKey) recentLookup {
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
func (l recentLookup) excludes(span Span) bool {
	return span.firstGeneration != 0 && span.firstGeneration+1 >= l.generation && l.sequence > span.lastSequence
}

// IsRecent reports whether a segment that was flushed at the Unix time flushSeconds can hold a batch whose ID must still be
// known at now. A merge keeps the ID hashes of such a segment, and a start loads them.
func IsRecent(flushSeconds int64, now time.Time) bool {
	return now.Sub(time.Unix(flushSeconds+1, 0)) < RecentPeriod
}

// LoadSegment adds the IDs of a segment that is recent at now to the table, and returns the segment's span. It evicts no ID to make
// room, and so takes bounded time. If it leaves an ID out, it returns the zero Span.
func (r *RecentTable) LoadSegment(file *segment.File, flushSeconds int64, now time.Time) (Span, error) {
	if !file.HasBatchIDs || !IsRecent(flushSeconds, now) {
		return Span{}, nil
	}
	var reader segment.Reader
	reader.Reset(file, nil, segment.SequentialAccess)
	var batches []segment.Batch
	span := EmptySpan
	for chunk := range file.BatchChunkCount() {
		if r.refusesLoad() {
			return Span{}, nil
		}
		var err error
		batches, err = reader.ReadBatches(batches[:0], chunk)
		if err != nil {
			return Span{}, err
		}
		span = span.Join(r.load(batches))
	}
	return span, nil
}

// GenerationSize returns the number of IDs that fills a generation.
func (r *RecentTable) GenerationSize() int { return r.generationSize }
