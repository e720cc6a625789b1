package latest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// nameOrder is the order of a selection's fields by name. It is immutable.
type nameOrder struct {
	key     string           // The names in the order of the fields, encoded like a catalog.NameList.
	indexes []row.FieldIndex // Into Selection.Fields.
	names   catalog.NameList // In the order of indexes.
}

// NameOrderCache holds the orders of a whole node. Its keys are the names themselves, so no change of a catalog outdates it.
// Sources with few fields have no entry in a Cache, so every query needs their order. It is safe for concurrent use.
type NameOrderCache struct {
	orders *cache.Cache[string, nameOrder]
}

// NewNameOrderCache returns an empty cache within budget.
func NewNameOrderCache(budget *memory.Budget) NameOrderCache {
	return NameOrderCache{cache.New[string, nameOrder](budget, 16)}
}

// listNames returns the key of the selection's nameOrder. It is valid until the next call.
func (r *Reader) listNames(selection catalog.Selection) []byte {
	r.nameBuffer = r.state.Catalog.AppendNames(r.nameBuffer[:0], selection.Source, selection.Fields)
	return r.nameBuffer
}

// findNameOrder returns the order of selection through the node's cache.
func (r *Reader) findNameOrder(selection catalog.Selection) nameOrder {
	key := r.listNames(selection)
	if string(key) == r.lastOrder.key { // The workers of a query of one model would contend for one lock.
		return r.lastOrder
	}
	order, isFound := r.nameOrders.orders.Get(unsafe.String(unsafe.SliceData(key), len(key)))
	if !isFound {
		order = computeNameOrder(key, len(selection.Fields))
		r.nameOrders.orders.Put(order.key, order, int64(2*len(key)+4*cap(order.indexes)))
	}
	r.lastOrder = order
	return order
}

// computeNameOrder sorts the count names in key.
func computeNameOrder(key []byte, count int) nameOrder {
	names := make([][]byte, count)
	rest := key
	for index := range names {
		names[index], rest = row.NextName(rest)
	}
	indexes := slices.Clone(catalog.ListFields(count))
	slices.SortFunc(indexes, func(left, right row.FieldIndex) int { return bytes.Compare(names[left], names[right]) })
	sorted := make([]byte, 0, len(key))
	for _, index := range indexes {
		sorted = append(binary.AppendUvarint(sorted, uint64(len(names[index]))), names[index]...)
	}
	return nameOrder{string(key), indexes, catalog.NameList(sorted)}
}
