package store

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
	"github.com/juniper-grid/sensorlog/internal/sys/publish"
)

// The memory that a memtable spends per element, besides the commands' bytes.
const (
	commandOverheadBytes = 24
	rowOverheadBytes     = 24
	sourceOverheadBytes  = 40
	batchOverheadBytes   = 64
)

// memtable indexes the rows of applied commands, which stay where they are. Each source has a chain of its
// rows, newest first. Rows are numbered from 1 in log order, and a reader ignores those after its view.
type memtable struct {
	// The fields that every Apply touches come first, so that they fill few cache lines.
	commands chunkedList[[]byte]
	links    chunkedList[rowLink] // By row number.
	chains   chunkedList[chain]   // By source ID.

	// Store.mutex guards these fields until the seal.
	commandCount, rowCount uint32
	sourceLimit            uint32 // The IDs below it are defined.
	sizeBytes              int64
	times                  row.TimeRange
	batches                dedup.Records
	tombstones             []memtableTombstone
	sources                []row.SourceID // Those with rows, in the order of their first rows.
	// definedFields lists the series that the commands defined, in order. Only the writer uses it until the seal.
	definedFields []series.Range

	first     topology.LogIndex
	startMark catalog.Mark

	// The seal sets these fields.
	last       Position
	endMark    catalog.Mark
	floors     segment.Floors
	directions Directions
}

type rowLink struct {
	command, offset uint32
	previous        uint32 // The number of the source's previous row, or 0.
	// A reader sets ordered once it has seen that the row's fields ascend. Later searches stop at their field.
	ordered      atomic.Bool
	maxTimestamp int64 // Of this row and all previous ones, so that a search can stop early.
}

type chain struct {
	newest atomic.Uint32
	// Only the writer uses these fields until the seal.
	rowCount     uint32
	maxTimestamp int64
}

// memtableTombstone hides the rows numbered up to rowCount, besides older layers.
type memtableTombstone struct {
	*segment.Tombstone
	rowCount uint32
	// previousCatalog is the catalog at the preceding log index, with the series that the tombstone drops.
	previousCatalog *catalog.Catalog
}

func newMemtable(first topology.LogIndex, startMark catalog.Mark) *memtable {
	return &memtable{
		first: first, startMark: startMark, times: segment.NoTime, last: Position{Index: activeLast},
		batches: dedup.NewRecords(),
	}
}

// addRows indexes numbered rows. It skips those below floor, and skips and counts those without a defined source.
// A leader appends neither; see CheckIDs and FindExpiredRows.
func (m *memtable) addRows(rows []byte, names *catalog.Catalog, floor int64) (undefinedCount int) {
	*m.commands.extend(m.commandCount) = rows
	rowCount := m.rowCount
	times := m.times
	for rest := rows; len(rest) > 0; {
		offset := len(rows) - len(rest)
		var encoded row.Row
		encoded, rest = row.NextRow(rest)
		source := encoded.Source()
		timestamp := encoded.Timestamp()
		if uint32(source) >= m.sourceLimit {
			m.sourceLimit = names.Mark().Sources
		}
		if encoded.Named() || uint32(source) >= m.sourceLimit {
			undefinedCount++
			continue
		}
		if timestamp < floor {
			continue
		}
		rowCount++
		head := m.chains.findRecent(uint32(source))
		link := m.links.findRecent(rowCount)
		if head == nil || link == nil {
			head, link = m.chains.extend(uint32(source)), m.links.extend(rowCount)
		}
		previous := head.newest.Load()
		maxTimestamp := max(head.maxTimestamp, timestamp)
		if previous == 0 {
			maxTimestamp = timestamp
			m.sources = append(m.sources, source)
			m.sizeBytes += sourceOverheadBytes
		}
		link.command = m.commandCount
		link.offset = uint32(offset)
		link.previous = previous
		link.maxTimestamp = maxTimestamp
		head.rowCount++
		head.maxTimestamp = maxTimestamp
		publish.Uint32(&head.newest, rowCount)
		times = row.TimeRange{Min: min(times.Min, timestamp), Max: max(times.Max, timestamp)}
	}
	m.sizeBytes += int64(len(rows)) + commandOverheadBytes + int64(rowCount-m.rowCount)*rowOverheadBytes
	m.commandCount, m.rowCount, m.times = m.commandCount+1, rowCount, times
	return undefinedCount
}

// prefetchSlots starts to load what addRows touches for rows, which are not checked yet.
func (m *memtable) prefetchSlots(rows []byte) {
	const maxRowCount = 64
	if command := m.commands.findRecent(m.commandCount); command != nil {
		prefetch.Bytes(unsafe.Pointer(command), 1)
	}
	if len(rows) < row.HeaderBytes {
		return
	}
	// This guesses that all rows are as long as the first, and that their sources are consecutive, as a device's are.
	rowCount := min(len(rows)/max(int(binary.LittleEndian.Uint32(rows)), row.HeaderBytes), maxRowCount)
	if link := m.links.findRecent(m.rowCount + 1); link != nil {
		prefetch.Bytes(unsafe.Pointer(link), rowCount*int(unsafe.Sizeof(*link)))
	}
	if source := row.Row(rows).Source(); uint32(source) < m.sourceLimit {
		prefetch.Bytes(unsafe.Pointer(m.chains.extend(uint32(source))), rowCount*int(unsafe.Sizeof(chain{})))
	}
}

// memtableView is a memtable as of one moment. It needs no lock.
type memtableView struct {
	table      *memtable
	lastIndex  topology.LogIndex
	rowCount   uint32
	times      row.TimeRange
	tombstones []memtableTombstone
}

// view requires Store.mutex unless the memtable is sealed.
func (m *memtable) view() memtableView {
	return memtableView{table: m, lastIndex: m.last.Index, rowCount: m.rowCount, times: m.times, tombstones: m.tombstones}
}

// findNewestRow returns the number of the source's newest row in the view, or 0.
func (v *memtableView) findNewestRow(source row.SourceID) uint32 {
	head := v.table.chains.find(uint32(source))
	if head == nil {
		return 0
	}
	number := head.newest.Load()
	for number > v.rowCount {
		number = v.table.links.at(number).previous
	}
	return number
}

func (v *memtableView) readRow(link *rowLink) row.Row {
	encoded, _ := row.NextRow((*v.table.commands.at(link.command))[link.offset:])
	return encoded
}

// isDeleted reports whether one of a memtable's tombstones hides a value of the row with the given number.
func isDeleted(tombstones []memtableTombstone, number uint32, source row.SourceID, field row.FieldIndex, timestamp int64) bool {
	for _, tombstone := range tombstones {
		if number <= tombstone.rowCount && tombstone.Times.Contains(timestamp) && tombstone.HasSeries(source, field) {
			return true
		}
	}
	return false
}
