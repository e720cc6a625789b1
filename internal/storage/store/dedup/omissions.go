package dedup

import (
	"cmp"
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

// expiryFingerprint derives the record of row.BatchHeader.ListsExpiredRows.
const expiryFingerprint = 3

func deriveOmissionKey(key row.BatchKey, fingerprint uint64) row.BatchKey {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], fingerprint)
	key.Content = xxh3.HashSeed(encoded[:], key.Content)
	return key
}

// FindOmittedRows returns the ordinals of the rows that the applied batch with key has omitted.
// The rows have passed Store.CheckIDs with names as the store's catalog. It may read segments.
func (x *Index) FindOmittedRows(key row.BatchKey, rows []byte, names *catalog.Catalog) (ordinals []int, err error) {
	var fingerprints row.Fingerprints
	var aliasKey []byte
	for len(rows) > 0 {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		sourceKey := names.FindSourceKey(encoded)
		fingerprints = binary.LittleEndian.AppendUint64(fingerprints, fingerprintRow(encoded, sourceKey, names))
		for _, suffix := range row.BucketAliasSuffixes { // Release 0.5.0 recorded an omission under the bucket name as sent.
			alias := cmp.Or(string(row.FindLabel(sourceKey, row.BucketLabel)), row.DefaultBucket) + suffix
			aliasKey = row.AppendKeyWithBucket(aliasKey[:0], sourceKey, []byte(alias))
			fingerprints = binary.LittleEndian.AppendUint64(fingerprints, fingerprintRow(encoded, aliasKey, names))
		}
	}
	ordinals, err = x.FindOmissions(key, fingerprints)
	for index := range ordinals {
		ordinals[index] /= 1 + len(row.BucketAliasSuffixes)
	}
	return slices.Compact(ordinals), err
}

// FindOmissions returns the ordinals of the fingerprints that the applied batch with key has omitted. It may read segments.
func (x *Index) FindOmissions(key row.BatchKey, fingerprints row.Fingerprints) (ordinals []int, err error) {
	var contents []uint64
	isOmitted := map[uint64]bool{}
	for index := range fingerprints.Len() {
		content := deriveOmissionKey(key, fingerprints.At(index)).Content
		contents = append(contents, content)
		isOmitted[content] = false
	}
	err = x.visitRecordsNear(deriveOmissionKey(key, partialFingerprint), func(record segment.Batch) {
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

// IsCanceled reports whether the applied batch with key has row.CancellationFingerprint. It may read segments.
func (x *Index) IsCanceled(key row.BatchKey) (isCanceled bool, err error) {
	content := deriveOmissionKey(key, row.CancellationFingerprint).Content
	err = x.visitRecordsNear(deriveOmissionKey(key, partialFingerprint), func(record segment.Batch) {
		isCanceled = isCanceled || record.Content == content
	})
	return isCanceled, err
}

// HasCompleteOmissions reports whether the applied batch with key has the record of completeFingerprint. It may read segments.
func (x *Index) HasCompleteOmissions(key row.BatchKey) (isComplete bool, err error) {
	return x.hasRecord(deriveOmissionKey(key, completeFingerprint))
}

// ListsExpiredRows reports whether the applied batch with key has the record of expiryFingerprint. It may read segments.
func (x *Index) ListsExpiredRows(key row.BatchKey) (isListed bool, err error) {
	return x.hasRecord(deriveOmissionKey(key, expiryFingerprint))
}

func (x *Index) hasRecord(key row.BatchKey) (isFound bool, err error) {
	err = x.visitRecordsNear(key, func(segment.Batch) { isFound = true })
	return isFound, err
}

// FingerprintRows returns the fingerprints of the rows with the ascending ordinals. The rows have passed Store.CheckIDs with names.
func FingerprintRows(rows []byte, ordinals []int, names *catalog.Catalog) (fingerprints row.Fingerprints) {
	for ordinal := 0; len(ordinals) > 0; ordinal++ {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); ordinal == ordinals[0] {
			fingerprints = binary.LittleEndian.AppendUint64(fingerprints, FingerprintRow(encoded, names))
			ordinals = ordinals[1:]
		}
	}
	return fingerprints
}

// FingerprintRow returns the fingerprint of encoded, whose IDs are those of names.
func FingerprintRow(encoded row.Row, names *catalog.Catalog) uint64 {
	return fingerprintRow(encoded, names.FindSourceKey(encoded), names)
}

// fingerprintRow returns the fingerprint that encoded would have with sourceKey.
func fingerprintRow(encoded row.Row, sourceKey []byte, names *catalog.Catalog) uint64 {
	if encoded.Named() {
		return row.FingerprintNamedRow(encoded, sourceKey)
	}
	fingerprint := row.NewFingerprint(sourceKey, encoded.Timestamp())
	for cursor := encoded.Values(); cursor.Next(); {
		fingerprint.AddField([]byte(names.FieldName(encoded.Source(), cursor.Field)))
	}
	return fingerprint.Sum
}

// visitRecordsNear visits at least the batch records that share a tick and a memtable or segment with that of key.
// It visits none if key has no record.
func (x *Index) visitRecordsNear(key row.BatchKey, visit func(segment.Batch)) error {
	// Memtables come first, because a flush moves records from them to the segments.
	if records := x.findMemtableRecords(key); records != nil {
		for _, record := range records {
			visit(record)
		}
		return nil
	}
	segments := x.layers.PinSegments()
	defer segments.Release()
	for rank := range segments.Times().findSegments(key.MaxTimestamp, 0) {
		isFound, err := segments.OpenSegment(rank).HasBatch(key)
		if err != nil {
			return err
		}
		if isFound {
			return segments.OpenSegment(rank).VisitBatches(segment.NewBatch(key).Tick(), visit)
		}
	}
	return nil
}

// findMemtableRecords returns the records of the memtable that has key, or nil. Records are only ever appended.
func (x *Index) findMemtableRecords(key row.BatchKey) []segment.Batch {
	memtables, _ := x.layers.LockLayers()
	defer x.layers.UnlockLayers()
	recent := x.recent.lookup(key)
	for _, memtable := range memtables {
		if memtable.contains(key, recent) {
			return memtable.records
		}
	}
	return nil
}
