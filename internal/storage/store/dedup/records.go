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
}

// NewRecords returns an empty set.
func NewRecords() Records { return Records{maxTimestamp: math.MinInt64, span: EmptySpan} }

// Add records an applied batch here and in the node's table, with the fingerprints of its omitted rows. If recordsCompleteness
// is set, Index.HasCompleteOmissions reports the batch. It returns the number of records that it has added.
func (r *Records) Add(recent *RecentTable, key row.BatchKey, omitted row.Fingerprints, recordsCompleteness bool) (recordCount int) {
	r.span = r.span.Join(recent.add(key.ID, key.Content))
	r.records = append(r.records, segment.NewBatch(key))
	r.maxTimestamp = max(r.maxTimestamp, key.MaxTimestamp)
	return 1 + r.addOmissions(key, omitted, recordsCompleteness)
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

// addOmissions adds the further records of a batch with omitted rows, and returns their number.
func (r *Records) addOmissions(key row.BatchKey, fingerprints row.Fingerprints, recordsCompleteness bool) (recordCount int) {
	addRecord := func(fingerprint uint64) {
		record := segment.NewBatch(deriveOmissionKey(key, fingerprint))
		// With the ID, a start would load the record as a use of that ID with other content.
		record.ID = 0
		record.HasID = false
		r.records = append(r.records, record)
		recordCount++
	}
	if recordsCompleteness {
		addRecord(completeFingerprint)
	}
	if fingerprints.Len() > 0 {
		addRecord(partialFingerprint)
	}
	for index := range fingerprints.Len() {
		addRecord(fingerprints.At(index))
	}
	return recordCount
}

// findState returns Applied or Partial for a key that the set contains.
func (r *Records) findState(key row.BatchKey, recent recentLookup) State {
	if r.contains(deriveOmissionKey(key, partialFingerprint), recent) {
		return Partial
	}
	return Applied
}
