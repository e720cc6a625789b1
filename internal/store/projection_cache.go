package store

import (
	"sync"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// maxProjectionCacheBytes bounds the cache of one memtable. It is emptied when it is full.
	maxProjectionCacheBytes = 4 << 20
	// A longer series is not cached, because a query of a short range would copy all of it.
	maxProjectionBytes      = 32 << 10
	maxProjectionRows       = maxProjectionBytes / row.HeaderBytes
	projectionOverheadBytes = 96
)

// projection holds a recently queried series of a memtable in contiguous memory. A source's rows are
// scattered over all commands, so reading them takes three cache misses per row. With a projection, a repeated
// query reads only the rows that are new.
type projection struct {
	mutex     sync.Mutex
	newestRow uint32 // The source's newest row that was searched.
	oversized bool
	// rows are projected to the one field, in log order. In place of the source, each has its row number.
	rows []byte
}

// extend adds the source's rows through newestRow. It uses the memory of scratch.
func (p *projection) extend(view *memtableView, newestRow uint32, fields []row.FieldIndex, scratch *sourceRows) {
	added, isListed := view.listNewRows(scratch.entries, newestRow, p.newestRow, maxProjectionRows)
	rows, previousCapacity := p.rows, cap(p.rows)
	for _, entry := range added {
		link, start := view.table.links.at(entry.number), len(rows)
		if rows = appendProjection(rows, link, view.readRow(link), fields); len(rows) > start {
			row.PutHeader(rows[start:], row.SourceID(entry.number), entry.timestamp)
		}
	}
	if p.oversized = !isListed || len(rows) > maxProjectionBytes; p.oversized {
		rows = nil
	}
	p.rows, p.newestRow, scratch.entries = rows, newestRow, added
	view.table.projections.addBytes(cap(rows) - previousCapacity)
}

// collectCached is collect for one field. It reports false if the series is too long for the cache.
func (s *sourceRows) collectCached(view *memtableView, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) bool {
	cached := view.table.projections.findEntry(segment.MakeSeriesID(source, fields[0]), projectionOverheadBytes, maxProjectionCacheBytes)
	cached.mutex.Lock()
	if newestRow := view.findNewestRow(source); newestRow > cached.newestRow && !cached.oversized {
		cached.extend(view, newestRow, fields, s)
	}
	s.buffer = append(s.buffer[:0], cached.rows...)
	oversized := cached.oversized
	cached.mutex.Unlock()

	entries := s.entries[:0]
	for rest := s.buffer; len(rest) > 0; {
		offset := uint32(len(s.buffer) - len(rest))
		var encoded row.Row
		if encoded, rest = row.NextRow(rest); uint32(encoded.Source()) <= view.rowCount && times.Contains(encoded.Timestamp()) {
			entries = append(entries, rowEntry{timestamp: encoded.Timestamp(), offset: offset, number: uint32(encoded.Source())})
		}
	}
	s.buffer = append(s.buffer, make([]byte, rowPaddingBytes)...)
	s.data, s.entries = s.buffer, s.sortRows(entries)
	return !oversized
}
