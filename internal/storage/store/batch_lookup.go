package store

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// BatchState is dedup.State.
type BatchState = dedup.State

// The values of BatchState that a leader acts on.
const (
	BatchApplied   = dedup.Applied
	BatchConflict  = dedup.Conflict
	BatchNeedsDisk = dedup.NeedsDisk
	BatchPartial   = dedup.Partial
)

// FindBatch is dedup.Index.Find.
func (s *Store) FindBatch(key row.BatchKey, checkedThrough topology.LogIndex) BatchState {
	return s.batches.Find(key, checkedThrough)
}

// FindBatchOnDisk is dedup.Index.FindOnDisk.
func (s *Store) FindBatchOnDisk(key row.BatchKey) (BatchState, topology.LogIndex, error) {
	return s.batches.FindOnDisk(key)
}

// FindOmittedRows is dedup.Index.FindOmittedRows.
func (s *Store) FindOmittedRows(key row.BatchKey, rows []byte, names *catalog.Catalog) ([]int, error) {
	return s.batches.FindOmittedRows(key, rows, names)
}

// FindOmissions is dedup.Index.FindOmissions.
func (s *Store) FindOmissions(key row.BatchKey, fingerprints row.Fingerprints) ([]int, error) {
	return s.batches.FindOmissions(key, fingerprints)
}

// IsBatchCanceled is dedup.Index.IsCanceled.
func (s *Store) IsBatchCanceled(key row.BatchKey) (bool, error) { return s.batches.IsCanceled(key) }

// HasCompleteOmissions is dedup.Index.HasCompleteOmissions.
func (s *Store) HasCompleteOmissions(key row.BatchKey) (bool, error) {
	return s.batches.HasCompleteOmissions(key)
}
