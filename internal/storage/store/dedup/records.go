package dedup

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Records holds the batch keys of a memtable.
type Records struct {
	records      []segment.Batch
	maxTimestamp int64
	span         Span
	// contents indexes records[:indexedCount]. Lookups extend it, so followers never pay for it.
	contents     map[uint64]struct{}
	indexedCount int
	// generations ascend, and have one element for each generation of RecentTable in which records were added.
	generations []generationEnd
	// ids indexes records[:indexedIDCount], whose IDs the node's table has dropped.
	ids            map[uint64]struct{}
	indexedIDCount int
}

// generationEnd describes the records that were added in or before a generation.
type generationEnd struct {
	generation   uint64
	recordCount  int
	maxTimestamp int64
}

// NewRecords returns an empty set.
func NewRecords() Records { return Records{maxTimestamp: math.MinInt64, span: EmptySpan} }

// Answer is what the records of a batch tell its retries.
type Answer struct {
	Omitted row.Fingerprints
	// IsComplete and ListsExpiredRows each add a record, for Index.HasCompleteOmissions and Index.ListsExpiredRows.
	IsComplete, ListsExpiredRows bool
}

// Add records an applied batch here and in the node's table. sharedKey is that of row.ParseSharedKey.
// It returns the number of records that it has added.
func (r *Records) Add(recent *RecentTable, key, sharedKey row.BatchKey, answer Answer) (recordCount int) {
	previousCount := len(r.records)
	added := recent.add(key.ID, key.Content)
	r.span = r.span.Join(added)
	r.records = append(r.records, segment.NewBatch(key))
	r.maxTimestamp = max(r.maxTimestamp, key.MaxTimestamp)
	r.addAnswer(key, answer)
	if sharedKey != key {
		r.span = r.span.Join(recent.addShared(sharedKey.ID))
		r.addWithoutID(sharedKey)
		r.addAnswer(sharedKey, answer)
	}
	if last := len(r.generations) - 1; last >= 0 && r.generations[last].generation == added.firstGeneration {
		r.generations = r.generations[:last]
	}
	r.generations = append(r.generations, generationEnd{added.firstGeneration, len(r.records), r.maxTimestamp})
	return len(r.records) - previousCount
}

// Span returns the span of the records, which the segment that holds them inherits.
func (r *Records) Span() Span { return r.span }

// Write adds the records to a segment. It sorts them in buffer, which it returns for reuse.
func (r *Records) Write(writer *segment.Writer, buffer []segment.Batch) []segment.Batch {
	buffer = segment.SortBatches(buffer, r.records)
	for _, batch := range slices.Compact(buffer) {
		writer.AddBatch(batch)
	}
	return buffer
}

func (r *Records) contains(key row.BatchKey, recent recentLookup) bool {
	if len(r.records) == 0 || key.MaxTimestamp > r.maxTimestamp || recent.excludes(r.span) {
		return false
	}
	if r.contents == nil {
		r.contents = make(map[uint64]struct{}, len(r.records))
	}
	for ; r.indexedCount < len(r.records); r.indexedCount++ {
		r.contents[r.records[r.indexedCount].Content] = struct{}{}
	}
	_, found := r.contents[key.Content]
	return found
}

// containsDroppedID reports whether a batch that the node's table no longer lists has the ID of key. It misses none with the timestamp of key.
func (r *Records) containsDroppedID(key row.BatchKey, recent recentLookup) bool {
	dropped := generationEnd{maxTimestamp: math.MinInt64}
	for index := 0; index < len(r.generations) && r.generations[index].generation+1 < recent.generation; index++ {
		dropped = r.generations[index]
	}
	if dropped.recordCount == 0 || key.MaxTimestamp > dropped.maxTimestamp { // So live batches build no index.
		return false
	}
	if r.ids == nil {
		r.ids = make(map[uint64]struct{}, dropped.recordCount)
	}
	for ; r.indexedIDCount < dropped.recordCount; r.indexedIDCount++ {
		if record := &r.records[r.indexedIDCount]; record.HasID {
			r.ids[record.ID] = struct{}{}
		}
	}
	_, isFound := r.ids[key.ID]
	return isFound
}

// addAnswer adds the further records of the batch with key.
func (r *Records) addAnswer(key row.BatchKey, answer Answer) {
	if answer.IsComplete {
		r.addWithoutID(deriveOmissionKey(key, completeFingerprint))
	}
	if answer.ListsExpiredRows {
		r.addWithoutID(deriveOmissionKey(key, expiryFingerprint))
	}
	if answer.Omitted.Len() > 0 {
		r.addWithoutID(deriveOmissionKey(key, partialFingerprint))
	}
	for index := range answer.Omitted.Len() {
		r.addWithoutID(deriveOmissionKey(key, answer.Omitted.At(index)))
	}
}

// addWithoutID adds a record that causes no Conflict. With the ID, a start would load it as a use of that ID with other content.
func (r *Records) addWithoutID(key row.BatchKey) {
	record := segment.NewBatch(key)
	record.ID = 0
	record.HasID = false
	r.records = append(r.records, record)
}

// findState returns Applied or Partial for a key that the set contains.
func (r *Records) findState(key row.BatchKey, recent recentLookup) State {
	if r.contains(deriveOmissionKey(key, partialFingerprint), recent) {
		return Partial
	}
	return Applied
}
