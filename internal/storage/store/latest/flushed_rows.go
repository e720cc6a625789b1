package latest

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// maxFlushedRowBytes is the size of the longest row that flushedRows copies.
	maxFlushedRowBytes = 128
	// maxFlushedBytes keeps the offsets of flushedRows within 32 bits.
	maxFlushedBytes = 1 << 30
	// flushedEntryDivisor is the ratio of the largest cache entry to flushedRows, which each flush of each shard allocates anew.
	flushedEntryDivisor = 4
	// maxIDsPerSource is the ratio of assigned source IDs to stored sources above which an array by ID is too sparse.
	maxIDsPerSource = 4
)

// flushedRows holds copies of the newest short rows in a shard's segments. Until its next row arrives, a small source would
// otherwise need a block of a segment, and an entry of ten times the row's size. It is immutable, and has no pointer per source.
type flushedRows struct {
	// nextIndex follows the last flushed log index. Before it, a source has no later reading than those of its row.
	nextIndex topology.LogIndex
	ends      []uint32 // By source ID: the offset in data after its row, which may be empty.
	data      []byte
}

// findRow returns nil if f is nil or has no row of source.
func (f *flushedRows) findRow(source row.SourceID) row.Row {
	if f == nil || int(source) >= len(f.ends) {
		return nil
	}
	var start uint32
	if source > 0 {
		start = f.ends[source-1]
	}
	if start == f.ends[source] {
		return nil
	}
	return f.data[start:f.ends[source]]
}

// loadFlushedRows returns the flushedRows that directly precede the reader's memtables, or nil.
func (r *Reader) loadFlushedRows() *flushedRows {
	if !r.hasLoadedFlushedRows {
		r.hasLoadedFlushedRows = true
		if found, _ := r.cache.flushed.Get(struct{}{}); found != nil && found.nextIndex == r.state.Memtables[0].Table.First {
			r.flushed = found
		}
	}
	return r.flushed
}

// advanceFlushedRows adds the memtable that starts at log index first to the cache's flushedRows.
func (r *Reader) advanceFlushedRows(first topology.LogIndex) {
	state := r.state
	sourceLimit := int(state.Catalog.Mark().Sources)
	isIntact := state.Version.CanWriteRollups() // Otherwise a repair may still add later readings to the segments.
	// Further sources get no copy. The remaining quarter is for the spare capacity of data.
	dataLimitBytes := int(min(r.cache.flushed.AffordableEntryBytes()/flushedEntryDivisor-int64(indexBytes*sourceLimit), maxFlushedBytes)) / 4 * 3
	if dataLimitBytes <= 0 || state.Memtables[0].Table.First != first || len(state.Memtables) < 2 || r.hasMemtableTombstones() ||
		!isIntact || sourceLimit > maxIDsPerSource*state.Catalog.SourceCount() {
		r.cache.flushed.Delete(struct{}{})
		return
	}
	view, previous := &state.Memtables[0], r.loadFlushedRows()
	next := &flushedRows{nextIndex: state.Memtables[1].Table.First, ends: make([]uint32, sourceLimit)}
	if previous != nil {
		next.data = make([]byte, 0, min(len(previous.data)+len(previous.data)/32, dataLimitBytes))
	}
	for index := range next.ends {
		source := row.SourceID(index)
		encoded := previous.findRow(source)
		if number := view.FindNewestRow(source); number != 0 {
			encoded = findLatestRow(view, number)
			if encoded != nil && r.mayHaveOlderLayer(0, source, row.TimeRange{Min: encoded.Timestamp() + 1, Max: row.AllTime.Max}) {
				encoded = nil
			}
		}
		if len(encoded) <= maxFlushedRowBytes && len(next.data)+len(encoded) <= dataLimitBytes {
			next.data = append(next.data, encoded...)
		}
		next.ends[index] = uint32(len(next.data))
	}
	r.cache.flushed.Put(struct{}{}, next, int64(cap(next.data)+indexBytes*len(next.ends)))
}

func (r *Reader) hasMemtableTombstones() bool {
	for index := range r.state.Memtables {
		if len(r.state.Memtables[index].Tombstones) > 0 {
			return true
		}
	}
	return false
}
