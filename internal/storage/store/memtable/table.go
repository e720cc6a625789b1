// Package memtable indexes the rows of the log entries that a store has applied and not yet flushed, and writes them as a segment.
//
// One goroutine writes a Table, under a mutex of its owner. A View that was taken under that mutex reads without any lock.
package memtable

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// The memory that a memtable spends per element, besides the commands' bytes.
const (
	CommandOverheadBytes = 24
	RowOverheadBytes     = 24
	sourceOverheadBytes  = 40
	batchOverheadBytes   = 64
)

// Table indexes the rows of applied commands, which stay where they are. Each source has a chain of its
// rows, newest first. Rows are numbered from 1 in log order, and a reader ignores those after its view.
type Table struct {
	// The fields that every Apply touches come first, so that they fill few cache lines.
	commands chunkedList[[]byte]
	links    chunkedList[Link]  // By row number.
	chains   chunkedList[chain] // By source ID.

	// The owner's mutex guards these fields until the seal.
	commandCount, RowCount uint32
	sourceLimit            uint32            // The IDs below it are defined.
	nextIndex              topology.LogIndex // The log index that continues the last of indexRuns.
	SizeBytes              int64
	Times                  row.TimeRange
	Batches                dedup.Records
	Tombstones             []Tombstone
	Listings               []*segment.Listing
	sources                []row.SourceID // Those with rows, in the order of their first rows.
	indexRuns              []indexRun
	// DefinedFields lists the series that the commands defined, in order. Only the writer uses it until the seal.
	DefinedFields []series.Range

	First     topology.LogIndex
	startMark catalog.Mark

	// Seal sets these fields.
	Last       segment.Position
	EndMark    catalog.Mark
	floors     segment.Floors
	keep       string
	directions string
}

// Link locates a row in its command, and is an element of its source's chain.
type Link struct {
	command, offset uint32
	Previous        uint32 // The number of the source's previous row, or 0.
	// A reader sets ordered once it has seen that the row's fields ascend. Later searches stop at their field.
	ordered      atomic.Bool
	MaxTimestamp int64 // Of this row and all previous ones, so that a search can stop early.
}

type chain struct {
	newest atomic.Uint32
	// Only the writer uses these fields until the seal.
	rowCount     uint32
	maxTimestamp int64
}

// Tombstone hides the rows numbered up to rowCount, besides older layers.
type Tombstone struct {
	*segment.Tombstone
	rowCount uint32
	// PreviousCatalog is the catalog at the preceding log index, with the series that the tombstone drops.
	PreviousCatalog *catalog.Catalog
}

// activeLast stands for the last index of the active memtable, which no tombstone outside it follows.
const activeLast = math.MaxUint64

// New returns an empty table for the log from index first on. startMark is the end of the catalog before that index.
func New(first topology.LogIndex, startMark catalog.Mark) *Table {
	return &Table{
		First: first, startMark: startMark, Times: segment.NoTime, Last: segment.Position{Index: activeLast},
		Batches: dedup.NewRecords(),
	}
}

// AddRows indexes numbered rows. It skips those below floor unless a non-nil isKept accepts them, and skips and counts those without a defined source.
// A leader appends neither; see Store.CheckIDs and Store.FindExpiredRows.
func (t *Table) AddRows(rows []byte, names *catalog.Catalog, floor int64, isKept func(row.Row) bool) (undefinedCount int) {
	*t.commands.extend(t.commandCount) = rows
	rowCount := t.RowCount
	times := t.Times
	for rest := rows; len(rest) > 0; {
		offset := len(rows) - len(rest)
		var encoded row.Row
		encoded, rest = row.NextRow(rest)
		source := encoded.Source()
		timestamp := encoded.Timestamp()
		if uint32(source) >= t.sourceLimit {
			t.sourceLimit = names.Mark().Sources
		}
		if encoded.Named() || uint32(source) >= t.sourceLimit {
			undefinedCount++
			continue
		}
		if timestamp < floor && (isKept == nil || !isKept(encoded)) {
			continue
		}
		rowCount++
		head := t.chains.findRecent(uint32(source))
		link := t.links.findRecent(rowCount)
		if head == nil || link == nil {
			head, link = t.chains.extend(uint32(source)), t.links.extend(rowCount)
		}
		previous := head.newest.Load()
		maxTimestamp := max(head.maxTimestamp, timestamp)
		if previous == 0 {
			maxTimestamp = timestamp
			t.sources = append(t.sources, source)
			t.SizeBytes += sourceOverheadBytes
		}
		link.command = t.commandCount
		link.offset = uint32(offset)
		link.Previous = previous
		link.MaxTimestamp = maxTimestamp
		head.rowCount++
		head.maxTimestamp = maxTimestamp
		head.newest.Store(rowCount)
		times = row.TimeRange{Min: min(times.Min, timestamp), Max: max(times.Max, timestamp)}
	}
	t.SizeBytes += int64(len(rows)) + CommandOverheadBytes + int64(rowCount-t.RowCount)*RowOverheadBytes
	t.commandCount, t.RowCount, t.Times = t.commandCount+1, rowCount, times
	return undefinedCount
}

// PrefetchSlots starts to load what AddRows touches for rows, which are not checked yet.
func (t *Table) PrefetchSlots(rows []byte) {
	const maxRowCount = 4 * chunkLength
	if command := t.commands.findRecent(t.commandCount); command != nil {
		prefetch.Bytes(unsafe.Pointer(command), 1)
	}
	if len(rows) < row.HeaderBytes {
		return
	}
	// This guesses that all rows are as long as the first, and that their sources are consecutive, as a device's are.
	rowCount := min(len(rows)/max(int(binary.LittleEndian.Uint32(rows)), row.HeaderBytes), maxRowCount)
	t.links.prefetchRange(t.RowCount+1, rowCount)
	t.chains.prefetchRange(uint32(row.Row(rows).Source()), rowCount)
}

// AddBatch records an applied batch that has an ID; see dedup.Records.Add.
func (t *Table) AddBatch(recent *dedup.RecentTable, key, sharedKey row.BatchKey, answer dedup.Answer) {
	t.SizeBytes += batchOverheadBytes * int64(t.Batches.Add(recent, key, sharedKey, answer))
}

// ChargeCommand accounts for a command that adds no rows, and of which the store retains retainedBytes.
func (t *Table) ChargeCommand(retainedBytes int) {
	t.SizeBytes += CommandOverheadBytes + int64(retainedBytes)
}

// AddTombstone hides the rows so far. previous is the catalog at the preceding log index.
func (t *Table) AddTombstone(tombstone *segment.Tombstone, previous *catalog.Catalog) {
	t.Tombstones = append(slices.Clip(t.Tombstones), Tombstone{tombstone, t.RowCount, previous})
	t.SizeBytes += tombstone.SizeBytes()
}

// Seal ends the table at last, with the state that is in force there. The table does not change afterward.
func (t *Table) Seal(last segment.Position, endMark catalog.Mark, floors segment.Floors, directions, keep string) {
	last.Membership = slices.Clone(last.Membership)
	t.Last, t.EndMark, t.floors, t.directions, t.keep = last, endMark, floors, directions, keep
}
