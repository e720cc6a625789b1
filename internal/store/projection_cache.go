package store

import (
	"slices"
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

// projectionCache holds the recently queried series of a memtable, each in contiguous memory. A source's rows are
// scattered over all commands, so reading them takes three cache misses per row. With the cache, a repeated
// query reads only the rows that are new.
type projectionCache struct {
	mutex     sync.Mutex
	series    map[segment.SeriesID]*projection
	sizeBytes int
}

type projection struct {
	mutex     sync.Mutex
	newestRow uint32 // The source's newest row that was searched.
	oversized bool
	// rows are projected to the one field, in log order. In place of the source, each has its row number.
	rows []byte
}

func (c *projectionCache) findProjection(series segment.SeriesID) *projection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.series == nil || c.sizeBytes > maxProjectionCacheBytes {
		c.series, c.sizeBytes = map[segment.SeriesID]*projection{}, 0
	}
	found := c.series[series]
	if found == nil {
		found = new(projection)
		c.series[series], c.sizeBytes = found, c.sizeBytes+projectionOverheadBytes
	}
	return found
}

func (c *projectionCache) addBytes(count int) {
	if count != 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.sizeBytes += count
	}
}

// extend adds the source's rows through newestRow. It uses the memory of scratch.
func (p *projection) extend(view *memtableView, newestRow uint32, fields []row.FieldIndex, scratch *sourceRows) {
	added := scratch.entries[:0]
	for number := newestRow; number > p.newestRow && len(added) <= maxProjectionRows; number = view.table.links.at(number).previous {
		added = append(added, rowEntry{number: number})
	}
	view.loadTimestamps(added)
	rows, previousCapacity := p.rows, cap(p.rows)
	for _, entry := range slices.Backward(added) {
		link, start := view.table.links.at(entry.number), len(rows)
		if rows = appendProjection(rows, link, view.readRow(link), fields); len(rows) > start {
			row.PutHeader(rows[start:], row.SourceID(entry.number), entry.timestamp)
		}
	}
	if p.oversized = len(added) > maxProjectionRows || len(rows) > maxProjectionBytes; p.oversized {
		rows = nil
	}
	p.rows, p.newestRow, scratch.entries = rows, newestRow, added
	view.table.projections.addBytes(cap(rows) - previousCapacity)
}

// collectCached is collect for one field. It reports false if the series is too long for the cache.
func (s *sourceRows) collectCached(view *memtableView, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) bool {
	cached := view.table.projections.findProjection(segment.MakeSeriesID(source, fields[0]))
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
