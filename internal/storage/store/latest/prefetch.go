package latest

import (
	"math"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	// PrefetchedSources is the number of sources that one call of Reader.Prefetch covers.
	PrefetchedSources = 16
	maxPrefetchedRows = 16 // Of each source.
)

// Prefetch announces the next calls of FindRow. It loads the entries of up to PrefetchedSources sources, and the rows that
// those lack, into the processor's cache. Each row of a source names the previous one, so only the misses of different sources can overlap.
func (r *Reader) Prefetch(selections []catalog.Selection) {
	if r.cache == nil {
		return
	}
	selections = selections[:min(len(selections), PrefetchedSources)]
	if len(selections[0].Fields) < MinCachedFields {
		r.prefetchNewestRows(selections)
		return
	}
	view := r.state.ActiveView()
	var entries [PrefetchedSources]*entry
	var owner *block
	for index := range selections {
		source := selections[index].Source
		if index == 0 || source/blockSources != selections[index-1].Source/blockSources {
			owner, _ = r.cache.blocks.Get(source / blockSources)
		}
		if owner != nil {
			entries[index] = &owner.entries[source%blockSources]
			prefetch.Bytes(unsafe.Pointer(entries[index]), int(unsafe.Sizeof(entry{})))
		}
	}
	var chains [PrefetchedSources]struct{ next, last uint32 }
	for index := range selections {
		chains[index].next = view.FindNewestRow(selections[index].Source)
	}
	for index, current := range entries[:len(selections)] {
		chains[index].last = math.MaxUint32
		if current == nil || !current.mutex.TryLock() {
			continue
		}
		if current.position.First == view.Table.First {
			chains[index].last = current.position.RowCount
		} else {
			chains[index].last = 0
		}
		if current.wasDense { // The newest row supersedes the others.
			chains[index].last = max(chains[index].last+1, chains[index].next) - 1
		}
		if chains[index].next > chains[index].last {
			prefetch.Bytes(unsafe.Pointer(view.Link(chains[index].next)), 1)
		}
		isUnchanged := current.position == memtable.Position{First: view.Table.First, RowCount: chains[index].next}
		if isUnchanged && len(selections[index].Fields) == len(current.sortedFields) { // The text of its readings may be cached.
			prefetch.Bytes(unsafe.Pointer(current.pinCount), 1)
		} else {
			current.prefetchArrays()
		}
		current.mutex.Unlock()
	}
	for round, hasRows := 0, true; hasRows && round < maxPrefetchedRows; round++ {
		hasRows = false
		for index := range selections {
			if chain := &chains[index]; chain.next > chain.last {
				link := view.Link(chain.next)
				prefetch.Slice(view.LocateRow(link, memtable.PrefetchedRowBytes))
				chain.next, hasRows = link.Previous, true
				if chain.next > chain.last {
					prefetch.Bytes(unsafe.Pointer(view.Link(chain.next)), 1)
				}
			}
		}
	}
}
