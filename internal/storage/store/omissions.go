package store

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// A batch that was applied without some of its rows has further batch records under the same tick: one for each
// omitted row, and one with partialFingerprint. They are flushed, merged, transferred and expired with the batch's own.

// partialFingerprint derives the record which says that a batch has omitted rows.
const partialFingerprint = 0

// completeFingerprint derives the record of row.BatchHeader.HasCompleteOmissions.
const completeFingerprint = 2

// RecordsOmissionsInEveryRelease reports whether every release that can have applied a batch with header has recorded its refused rows.
// A cluster with a directory never ran 0.2.0, and 0.3.0 records them except for the Go client.
func (s *Shared) RecordsOmissionsInEveryRelease(header row.BatchHeader) bool {
	return header.HasID && !header.Untrusted && s.options.Layout.HasDirectory()
}

// NeedsCompletenessRecord reports whether only Store.HasCompleteOmissions tells a batch with header from one that an earlier
// release has trimmed without a record. The result is the same on every node, and never changes.
func (s *Shared) NeedsCompletenessRecord(header row.BatchHeader) bool {
	return !s.options.HasCompleteOmissions && !s.RecordsOmissionsInEveryRelease(header)
}

func deriveOmissionKey(key row.BatchKey, fingerprint uint64) row.BatchKey {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], fingerprint)
	key.Content = xxh3.HashSeed(encoded[:], key.Content)
	return key
}

// addOmissions follows add of the same key, and returns the number of records that it has added.
func (b *batchSet) addOmissions(key row.BatchKey, fingerprints row.Fingerprints, recordsCompleteness bool) (recordCount int) {
	addRecord := func(fingerprint uint64) {
		record := segment.NewBatch(deriveOmissionKey(key, fingerprint))
		// With the ID, a start would load the record as a use of that ID with other content.
		record.ID = 0
		record.HasID = false
		b.records = append(b.records, record)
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

// FindOmittedRows returns the ordinals of the rows that the applied batch with key has omitted.
// The rows have passed CheckIDs with names as the store's catalog. It may read segments.
func (s *Store) FindOmittedRows(key row.BatchKey, rows []byte, names *catalog.Catalog) (ordinals []int, err error) {
	var fingerprints row.Fingerprints
	for len(rows) > 0 {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		fingerprints = binary.LittleEndian.AppendUint64(fingerprints, fingerprintRow(encoded, names))
	}
	return s.FindOmissions(key, fingerprints)
}

// FindOmissions returns the ordinals of the fingerprints that the applied batch with key has omitted. It may read segments.
func (s *Store) FindOmissions(key row.BatchKey, fingerprints row.Fingerprints) (ordinals []int, err error) {
	var contents []uint64
	isOmitted := map[uint64]bool{}
	for index := range fingerprints.Len() {
		content := deriveOmissionKey(key, fingerprints.At(index)).Content
		contents = append(contents, content)
		isOmitted[content] = false
	}
	err = s.visitRecordsNear(deriveOmissionKey(key, partialFingerprint), func(record segment.Batch) {
		if _, isCandidate := isOmitted[record.Content]; isCandidate {
			isOmitted[record.Content] = true
		}
	})
	for ordinal, content := range contents {
		if isOmitted[content] {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals, err
}

// IsBatchCanceled reports whether the applied batch with key has row.CancellationFingerprint. It may read segments.
func (s *Store) IsBatchCanceled(key row.BatchKey) (isCanceled bool, err error) {
	content := deriveOmissionKey(key, row.CancellationFingerprint).Content
	err = s.visitRecordsNear(deriveOmissionKey(key, partialFingerprint), func(record segment.Batch) {
		isCanceled = isCanceled || record.Content == content
	})
	return isCanceled, err
}

// HasCompleteOmissions reports whether the applied batch with key has the record of completeFingerprint. It may read segments.
func (s *Store) HasCompleteOmissions(key row.BatchKey) (isComplete bool, err error) {
	err = s.visitRecordsNear(deriveOmissionKey(key, completeFingerprint), func(segment.Batch) { isComplete = true })
	return isComplete, err
}

func fingerprintRow(encoded row.Row, names *catalog.Catalog) uint64 {
	if encoded.Named() {
		return row.FingerprintNamedRow(encoded)
	}
	fingerprint := row.NewFingerprint(names.SourceKey(encoded.Source()), encoded.Timestamp())
	for cursor := encoded.Values(); cursor.Next(); {
		fingerprint.AddField([]byte(names.FieldName(encoded.Source(), cursor.Field)))
	}
	return fingerprint.Sum
}

// visitRecordsNear visits at least the batch records that share a tick and a memtable or segment with that of key.
// It visits none if key has no record.
func (s *Store) visitRecordsNear(key row.BatchKey, visit func(segment.Batch)) error {
	// Memtables come first, because a flush moves records from them to the segments.
	if records := s.findMemtableRecords(key); records != nil {
		for _, record := range records {
			visit(record)
		}
		return nil
	}
	snapshot := s.pinDurable()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	for rank := range snapshot.version.batchTimes.findRanks(key.MaxTimestamp, 0) {
		isFound, err := reader.openSegment(rank).HasBatch(key)
		if err != nil {
			return err
		}
		if isFound {
			return reader.openSegment(rank).VisitBatches(segment.NewBatch(key).Tick(), visit)
		}
	}
	return nil
}

// findMemtableRecords returns the records of the memtable that has key, or nil. Records are only ever appended.
func (s *Store) findMemtableRecords(key row.BatchKey) []segment.Batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recent := s.shared.recent.lookup(key)
	for _, table := range append(slices.Clip(s.frozen), s.active) {
		if table.batches.contains(key, recent) {
			return table.batches.records
		}
	}
	return nil
}

// findState returns BatchApplied or BatchPartial for a key that the set contains.
func (b *batchSet) findState(key row.BatchKey, recent recentLookup) BatchState {
	if b.contains(deriveOmissionKey(key, partialFingerprint), recent) {
		return BatchPartial
	}
	return BatchApplied
}

// findSegmentBatch returns BatchAbsent, BatchApplied or BatchPartial.
func findSegmentBatch(reader *segment.Reader, key row.BatchKey) (BatchState, error) {
	isFound, err := reader.HasBatch(key)
	if !isFound {
		return BatchAbsent, err
	}
	isPartial, err := reader.HasBatch(deriveOmissionKey(key, partialFingerprint))
	if isPartial {
		return BatchPartial, err
	}
	return BatchApplied, err
}
