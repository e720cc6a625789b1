package memtable

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Flusher writes sealed tables as segments, and keeps its buffers between them. Its zero value is ready for use.
type Flusher struct {
	writer     segment.Writer
	partitions rowPartitions
	transposer columnar.Transposer
	batches    []segment.Batch
}

// WriteSegment writes a sealed table to file. names has at least the table's series. The cluster can read format.
func (f *Flusher) WriteSegment(file vfs.File, table *Table, names *catalog.Catalog, blockRows int, format *topology.ClusterFormat,
) (segment.Result, error) {
	writer, transposer, view := &f.writer, &f.transposer, table.View()
	header := segment.Header{First: table.First, Last: table.Last, Floors: table.floors, PurgedFloors: segment.NoFloors, Directions: table.directions}
	header.Listings, header.Keep = table.Listings, table.keep
	writer.SharesTimestamps, writer.GroupsFields = true, format.Allows(topology.Format6)
	writer.Reset(file, header, codec.Fast)

	var tombstones []*segment.Tombstone
	var dropped series.Set
	for _, tombstone := range table.Tombstones {
		tombstones = append(tombstones, tombstone.Tombstone)
		dropped = dropped.Union(tombstone.Dropped)
	}
	sources := table.sortSources()
	if len(tombstones) == 0 {
		f.partitions.build(&view, sources)
		defer f.partitions.release()
	}
	for ordinal, source := range sources {
		if dropped.FindCoverage(source) == series.AllFields {
			continue
		}
		writer.BeginSource(source)
		fieldCount := names.FieldCount(source)
		if len(tombstones) > 0 {
			view.collectRows(&transposer.Rows, source, nil, row.AllTime)
		} else if transposer.WriteDenseRows(writer, f.partitions.listRows(ordinal), fieldCount, blockRows) {
			writer.EndSource()
			continue
		} else {
			f.partitions.copyRows(&transposer.Rows, ordinal)
		}
		transposer.Begin(fieldCount, nil, view.FindDeletions(source))
		transposer.WriteBlocks(writer, blockRows)
		writer.EndSource()
	}

	f.batches = table.Batches.Write(writer, f.batches)

	var definitions []byte
	if table.startMark != table.EndMark {
		definitions = names.AppendDefinitions(nil, table.startMark, table.EndMark, table.DefinedFields)
	}
	failpoint.Reach(failpoint.SegmentWritten)
	return writer.Finish(definitions, tombstones)
}

// sortSources returns the ascending sources of a sealed table.
func (t *Table) sortSources() []row.SourceID {
	const maxIDsPerSource = 8 // With more, a sort is faster than a scan of the chains.
	if int(t.sourceLimit) > maxIDsPerSource*len(t.sources) {
		return slices.Sorted(slices.Values(t.sources))
	}
	sources := make([]row.SourceID, 0, len(t.sources))
	for source := range t.sourceLimit {
		if head := t.chains.find(source); head != nil && head.rowCount > 0 {
			sources = append(sources, row.SourceID(source))
		}
	}
	return sources
}

// SumCapacity returns the memory of the buffers that grow with irregular data.
func (f *Flusher) SumCapacity() int {
	return f.transposer.SumCapacity() + 12*cap(f.partitions.rows)
}

// rowPartitions lists the rows of a sealed memtable by source. Following a chain would wait for one miss of
// the processor's cache after the other, whereas those of a list overlap.
type rowPartitions struct {
	rows    []*byte  // Each source's in log order.
	ends    []uint32 // By ordinal of the source: the index after its rows.
	indexes []uint32 // By row number: its index in rows.
	// prefetchedCount is the length of the prefix of rows that has been requested from memory.
	prefetchedCount int
}

// build lists the rows of sources, which are all that have any.
func (p *rowPartitions) build(view *View, sources []row.SourceID) {
	table := view.Table
	ends := slices.Grow(p.ends[:0], len(sources))[:len(sources)]
	rows := slices.Grow(p.rows[:0], int(view.RowCount))[:view.RowCount]
	indexes := slices.Grow(p.indexes[:0], int(view.RowCount)+1)[:view.RowCount+1]
	var total uint32
	for ordinal, source := range sources {
		head := table.chains.at(uint32(source))
		total += head.rowCount
		ends[ordinal], indexes[head.newest.Load()] = total, total-1
	}
	// Going backward, each row tells the previous one of its source its index.
	var command []byte
	commandNumber := uint32(math.MaxUint32)
	for end := view.RowCount + 1; end > 1; {
		start := max(1, (end-1)/chunkLength*chunkLength)
		links := table.links.sliceChunk(start, end)
		if start > chunkLength {
			table.links.prefetchRange(start-chunkLength, chunkLength)
		}
		for i := len(links) - 1; i >= 0; i-- {
			link := &links[i]
			index := indexes[start+uint32(i)]
			if link.command != commandNumber {
				command, commandNumber = *table.commands.at(link.command), link.command
			}
			rows[index], indexes[link.Previous] = &command[link.offset], index-1
		}
		end = start
	}
	p.rows = rows
	p.ends = ends
	p.indexes = indexes
	p.prefetchedCount = 0
}

// release drops the references to the memtable's commands.
func (p *rowPartitions) release() { clear(p.rows) }

// listRows returns the rows of the source with the given ordinal, and starts to load the first of them and of the next sources.
func (p *rowPartitions) listRows(ordinal int) []*byte {
	start := 0
	if ordinal > 0 {
		start = int(p.ends[ordinal-1])
	}
	p.prefetchThrough(start + 2*prefetchStepRows)
	return p.rows[start:p.ends[ordinal]]
}

// CopyRows stores all rows of the source with the given ordinal in dst.
func (p *rowPartitions) copyRows(dst *columnar.Rows, ordinal int) {
	rows, end := p.listRows(ordinal), int(p.ends[ordinal])
	entries := slices.Grow(dst.Entries[:0], len(rows))[:len(rows)]
	total := 0
	data := dst.Data[:cap(dst.Data)]
	for i, first := range rows {
		if i%prefetchStepRows == 0 {
			p.prefetchThrough(end - len(rows) + i + 2*prefetchStepRows)
		}
		encoded := columnar.ViewRow(first)
		if required := total + len(encoded) + columnar.PaddingBytes; required > len(data) {
			data = slices.Grow(data[:total], required-total)
			data = data[:cap(data)]
		}
		entries[i] = columnar.Entry{Timestamp: encoded.Timestamp(), Offset: uint32(total)}
		total += copy(data[total:], encoded)
	}
	dst.Data = data[:total+columnar.PaddingBytes]
	dst.Entries = dst.Sort(entries)
}

func (p *rowPartitions) prefetchThrough(end int) {
	end = min(end, len(p.rows))
	if end > p.prefetchedCount {
		prefetchRows(p.rows[p.prefetchedCount:], end-p.prefetchedCount)
		p.prefetchedCount = end
	}
}

// prefetchStepRows is the least number of rows by which loading from memory runs ahead of the copy.
const prefetchStepRows = 32
