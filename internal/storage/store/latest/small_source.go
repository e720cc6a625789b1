package latest

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	if known.attachCount != r.attachCount || known.nameIDs != nameIDs {
		*known = smallOrder{r.attachCount, nameIDs, r.findNameOrder(selection)}
	}
	return &known.order
}

// copyNewestRow fills the empty r.result, and reports true, if the newest row of the active memtable has exactly the
// fields of selection, and no earlier row or layer can have a later reading. selection has fewer than MinCachedFields fields.
func (r *Reader) copyNewestRow(selection catalog.Selection, times row.TimeRange) bool {
	view := r.state.ActiveView()
	number := view.FindNewestRow(selection.Source)
	if number == 0 || len(view.Tombstones) > 0 { // Those of older layers hide nothing in this one.
		return false
	}
	link := view.Link(number)
	encoded := view.ReadRow(link)
	timestamp := encoded.Timestamp()
	if timestamp != link.MaxTimestamp || timestamp < times.Min || timestamp >= times.Max {
		return false
	}
	var values [MinCachedFields - 1]row.Value
	count := 0
	for cursor := encoded.Values(); cursor.Next(); count++ {
		if count == len(selection.Fields) || cursor.Field != selection.Fields[count] {
			return false
		}
		values[count] = cursor.Value
	}
	if count < len(selection.Fields) || r.mayHaveOlderLayer(selection.Source, row.TimeRange{Min: timestamp + 1, Max: times.Max}) {
		return false
	}
	order := r.findSmallNameOrder(selection)
	for _, index := range order.indexes {
		r.result.AddReading(selection.Fields[index], timestamp, values[index])
	}
	r.result.Names = order.names
	return true
}

// smallOrderCount exceeds the sensors of most turbines.
const smallOrderCount = 128
