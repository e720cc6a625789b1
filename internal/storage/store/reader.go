package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/storage/store/window"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Reader reads a snapshot on one goroutine. The arguments of a visitor are valid only during the call, and
// a visitor must not use the same reader. An error from a visitor ends the read and is returned.
type Reader struct {
	snapshot *Snapshot
	layers   layers.Reader
	// These read through layers.
	rollups rollups.Reader
	latest  latest.Reader
	windows window.Reader

	siblings []*Reader // The results of NewSibling.

	summarizer       summarizer
	prefixSummarizer summarizer
	// Scratch memory for kept series.
	storedTimes    segment.TimeSet
	retainedLatest latest.Row
}

func (r *Reader) attach(s *Snapshot) {
	r.snapshot = s
	r.layers.Attach(s.state)
	r.rollups.Attach(&r.layers, s.floors, s.store.versions)
	var latestCache *latest.Cache
	var windowCache *window.Cache
	if s.cache != nil {
		latestCache, windowCache = &s.cache.latest, &s.cache.windows
	}
	r.latest.Attach(&r.layers, latestCache, s.store.shared.nameOrders, s.FindLeastReadingsFloor())
	r.windows.Attach(windowSource{r}, r.layers.State(), windowCache, s.floors.Readings)
}

// Read visits the selection's readings within times, field by field, in ascending chunks.
func (r *Reader) Read(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	return r.snapshot.visitRetained(selection, times, func(part catalog.Selection, retained row.TimeRange) error {
		return r.layers.Read(part, retained, 0, visit)
	})
}

// idleReaderDivisor is the ratio of the memory for queries to the largest reader that is reused. An idle one is not charged.
const idleReaderDivisor = 32

// recycleReader drops the references that would keep a released snapshot's memory alive, and keeps the reader for reuse.
func (s *Shared) recycleReader(reader *Reader) {
	hasReadLayers := reader.layers.HasReadLayers()
	reader.snapshot, reader.siblings = nil, nil
	reader.summarizer.visit = nil
	reader.latest.Detach()
	reader.windows.Detach()
	reader.rollups.Detach()
	reader.layers.Detach()
	if !hasReadLayers || int64(reader.EstimateBytes()) <= s.Memory().LimitBytes(memory.Queries)/idleReaderDivisor {
		readers.Put(reader)
	}
}

// EstimateBytes returns the memory of the buffers of the reader and of its siblings. They grow with the rows of the sources that those have read.
func (r *Reader) EstimateBytes() int {
	totalBytes := r.layers.EstimateBytes() + r.latest.SumCapacity()
	for _, sibling := range r.siblings {
		totalBytes += sibling.EstimateBytes()
	}
	return totalBytes
}

// Scan passes the selection's data within times to scanner. Where only rollups are retained, the edges of times
// must be multiples of 10 minutes and scanner must accept records of that width, or the error is an ErrSplitsRollup.
func (r *Reader) Scan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	if times.Min < r.snapshot.floors.Readings && r.snapshot.mayKeep(selection.Source) {
		return r.scanKept(selection, times, scanner)
	}
	return r.rollups.Scan(selection, times, scanner)
}

// Latest visits, for each field of the selection that has one, the reading with the greatest timestamp within times.
// The fields ascend by name. In that order the sources of one model share their names, whichever field arrived first.
func (r *Reader) Latest(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamp int64, value row.Value) error,
) error {
	visitRetained := func(field row.FieldIndex, timestamp int64, value row.Value) error {
		if !r.snapshot.isRetained(selection.Source, field, timestamp) {
			return nil
		}
		return visit(field, timestamp, value)
	}
	access := r.suspendObjectAccess()
	err := r.latest.Visit(selection, times, visitRetained)
	if r.resumeObjectAccess(access, err) {
		err = r.newUncachedLatest().Visit(selection, times, visitRetained)
	}
	if err != nil && errors.Is(err, latest.ErrLargeRow) {
		return r.VisitHalves(selection, func(half catalog.Selection) error { return r.Latest(half, times, visit) })
	}
	return err
}

// VisitHalves divides a selection of at least two fields. The names of the first half precede those of the second.
func (r *Reader) VisitHalves(selection catalog.Selection, visit func(catalog.Selection) error) error {
	names, fields := r.snapshot.Catalog(), slices.Clone(selection.Fields)
	slices.SortFunc(fields, func(left, right row.FieldIndex) int {
		return strings.Compare(names.FieldName(selection.Source, left), names.FieldName(selection.Source, right))
	})
	for half := range slices.Chunk(fields, (len(fields)+1)/2) {
		slices.Sort(half)
		selection.Fields = half
		if err := visit(selection); err != nil {
			return err
		}
	}
	return nil
}

// FindLatestRow returns what Latest visits, or latest.ErrLargeRow. The result is valid until the reader's next call, and must not be modified.
func (r *Reader) FindLatestRow(selection catalog.Selection, times row.TimeRange) (*latest.Row, error) {
	access := r.suspendObjectAccess()
	result, err := r.latest.FindRow(selection, times)
	if r.resumeObjectAccess(access, err) {
		result, err = r.newUncachedLatest().FindRow(selection, times)
	}
	if err != nil {
		return nil, err
	}
	return r.removeExpiredLatest(selection.Source, result), nil
}

// PrefetchLatest announces the next calls of FindLatestRow, up to latest.PrefetchedSources. selections must not be empty.
func (r *Reader) PrefetchLatest(selections []catalog.Selection) { r.latest.Prefetch(selections) }
