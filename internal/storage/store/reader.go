package store

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Reader reads a snapshot on one goroutine. The arguments of a visitor are valid only during the call, and
// a visitor must not use the same reader. An error from a visitor ends the read and is returned.
type Reader struct {
	snapshot *Snapshot
	layers   layers.Reader
	rollups  rollups.Reader // It reads through layers.

	summarizer summarizer
	latest     latestSearch
	latestRow  latest.Row

	prefixSummarizer summarizer
	windowRows       []newWindowRow
	windowResult     WindowResult
}

func (r *Reader) attach(s *Snapshot) {
	r.snapshot = s
	r.layers.Attach(layers.State{Version: s.version, Catalog: s.catalog, Memtables: s.memtables, Tombstones: s.tombstones})
	r.rollups.Attach(&r.layers, s.floors, s.store.versions)
}

// Read visits the selection's readings within times, field by field, in ascending chunks.
func (r *Reader) Read(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	times.Min = max(times.Min, r.snapshot.floors.Readings)
	return r.layers.Read(selection, times, 0, visit)
}

// idleReaderDivisor is the ratio of the memory for queries to the largest reader that is reused. An idle one is not charged.
const idleReaderDivisor = 32

// recycleReader drops the references that would keep a released snapshot's memory alive, and keeps the reader for reuse.
func (s *Shared) recycleReader(reader *Reader) {
	hasReadLayers := reader.layers.HasReadLayers()
	reader.snapshot = nil
	reader.summarizer.visit = nil
	reader.latest.dropRows()
	reader.rollups.Detach()
	reader.layers.Detach()
	if !hasReadLayers || int64(reader.EstimateBytes()) <= s.Memory().LimitBytes(memory.Queries)/idleReaderDivisor {
		readers.Put(reader)
	}
}

// EstimateBytes returns the memory of the reader's buffers. They grow with the rows of the sources that it has read.
func (r *Reader) EstimateBytes() int { return r.layers.EstimateBytes() }

// Scan passes the selection's data within times to scanner. Where only rollups are retained, the edges of times
// must be multiples of 10 minutes and scanner must accept records of that width, or the error is an ErrSplitsRollup.
func (r *Reader) Scan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	return r.rollups.Scan(selection, times, scanner)
}
