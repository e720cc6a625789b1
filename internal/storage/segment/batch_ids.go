package segment

import "github.com/juniper-grid/sensorlog/internal/storage/row"

// maxIDSearchChunks bounds a search by ID. Only a stuck clock files more batches under one tick.
const maxIDSearchChunks = 32

// HasBatchID reports whether a record under the tick of key has its ID. It reports false if that tick has more than maxIDSearchChunks.
func (r *Reader) HasBatchID(key row.BatchKey) (isFound bool, err error) {
	if !r.file.HasBatchIDs {
		return false, nil
	}
	tick := toTick(key.MaxTimestamp)
	firstChunk, err := r.tables.searchTable(r.file, r.file.batchTable, Batch{tick: tick}.key())
	if err != nil {
		return false, err
	}
	lastChunk, err := r.tables.searchTable(r.file, r.file.batchTable, Batch{tick: tick + 1}.key())
	if err != nil || lastChunk-firstChunk > maxIDSearchChunks {
		return false, err
	}
	err = r.VisitBatches(tick, func(batch Batch) { isFound = isFound || batch.HasID && batch.ID == key.ID })
	return isFound, err
}
