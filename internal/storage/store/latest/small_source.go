package latest

import (
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// Telegraf's OPC UA input makes a source of each sensor, with a value and its quality. A farm panel then
// reads thousands of sources, so the fixed cost of each outweighs that of its readings (journal/small-blocks.md).

// smallNameIDs identifies the names of fewer than MinCachedFields fields within one catalog. Each element is a name ID plus 1, or 0.
type smallNameIDs [MinCachedFields - 1]uint64

// smallOrder is an element of Reader.smallOrders.
type smallOrder struct {
	attachCount uint64 // That of the Reader when it was stored.
	nameIDs     smallNameIDs
	order       nameOrder
}

// findSmallNameOrder is findNameOrder for fewer than MinCachedFields fields. It reads no name that it has seen since Attach.
func (r *Reader) findSmallNameOrder(selection catalog.Selection) *nameOrder {
	var nameIDs smallNameIDs
	r.state.Catalog.CopyNameIDs(nameIDs[:], selection.Source, selection.Fields)
	if r.smallOrders == nil {
		r.smallOrders = new([smallOrderCount]smallOrder)
	}
	known := &r.smallOrders[(nameIDs[0]+nameIDs[1]+nameIDs[2])%smallOrderCount]
	// A comparison of the arrays would wait for the stores of their elements.
	if known.attachCount != r.attachCount || known.nameIDs[0] != nameIDs[0] || known.nameIDs[1] != nameIDs[1] || known.nameIDs[2] != nameIDs[2] {
		known.attachCount, known.nameIDs = r.attachCount, nameIDs
		if string(r.listNames(selection)) != known.order.key { // Most catalogs of a fleet number their names alike.
			known.order = r.findNameOrder(selection)
		}
	}
	return &known.order
}

// copyNewestRow fills the empty r.result, and reports true, if one row of fewer than MinCachedFields values
// has the latest reading of each field of selection. selection has fewer than MinCachedFields fields.
func (r *Reader) copyNewestRow(selection catalog.Selection, times row.TimeRange) bool {
	encoded := r.findNewestRow(selection.Source, times)
	if encoded == nil {
		return false
	}
	var kinds [MinCachedFields - 1]row.Kind
	var bits [MinCachedFields - 1]uint64
	result := &r.result
	count, valueCount := 0, 0
	cursor := encoded.Values()
	for ; cursor.Next(); valueCount++ {
		if valueCount == len(kinds) || count > 0 && cursor.Field <= selection.Fields[count-1] { // The value may replace an earlier one.
			count = 0
			break
		}
		if count < len(selection.Fields) && cursor.Field == selection.Fields[count] {
			kinds[count], bits[count] = cursor.Value.Kind, cursor.Value.Bits
			if cursor.Value.Kind == row.KindString {
				bits[count] = result.Values.AppendText(cursor.Value.Text)
			}
			count++
		}
	}
	if count < len(selection.Fields) {
		result.Values.Reset()
		return false
	}
	order, timestamp := r.findSmallNameOrder(selection), encoded.Timestamp()
	for _, index := range order.indexes {
		result.Fields = append(result.Fields, selection.Fields[index])
		result.Timestamps = append(result.Timestamps, timestamp)
		result.Values.Kinds = append(result.Values.Kinds, kinds[index])
		result.Values.Bits = append(result.Values.Bits, bits[index])
	}
	result.Names = order.names
	return true
}

// findNewestRow returns an undeleted row of source within times, such that no other row within times supersedes
// any of its values. It returns nil unless a memtable or the flushedRows have one at hand.
func (r *Reader) findNewestRow(source row.SourceID, times row.TimeRange) row.Row {
	var encoded row.Row
	rank := len(r.state.Memtables) - 1
	for ; rank >= 0; rank-- {
		view := &r.state.Memtables[rank]
		if len(view.Tombstones) > 0 { // Those of older layers hide nothing in this one.
			return nil
		}
		if number := view.FindNewestRow(source); number != 0 {
			encoded = findLatestRow(view, number)
			break
		}
	}
	if rank < 0 {
		encoded = r.loadFlushedRows().findRow(source)
	}
	if encoded == nil {
		return nil
	}
	timestamp := encoded.Timestamp()
	if timestamp < times.Min || timestamp >= times.Max ||
		rank >= 0 && r.mayHaveOlderLayer(rank, source, row.TimeRange{Min: timestamp + 1, Max: times.Max}) {
		return nil
	}
	return encoded
}

// findLatestRow returns the last row with the greatest timestamp in the chain from number back. It returns nil
// if that is not among the first maxQuickRows, or if no timestamp follows its own.
func findLatestRow(view *memtable.View, number uint32) row.Row {
	for range maxQuickRows {
		link := view.Link(number)
		if link.MaxTimestamp == row.AllTime.Max {
			break
		}
		if encoded := view.ReadRow(link); encoded.Timestamp() == link.MaxTimestamp {
			return encoded
		}
		number = link.Previous
	}
	return nil
}

// prefetchNewestRows is Prefetch for sources that have no entry.
func (r *Reader) prefetchNewestRows(selections []catalog.Selection) {
	view := r.state.ActiveView()
	var links [PrefetchedSources]*memtable.Link
	for index := range selections {
		if number := view.FindNewestRow(selections[index].Source); number != 0 {
			links[index] = view.Link(number)
			prefetch.Bytes(unsafe.Pointer(links[index]), 1)
		}
	}
	for _, link := range links[:len(selections)] {
		if link != nil {
			prefetch.Slice(view.LocateRow(link, 2*row.HeaderBytes))
		}
	}
}

// smallOrderCount exceeds the sensors of most turbines.
const smallOrderCount = 128
