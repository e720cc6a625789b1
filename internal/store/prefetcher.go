package store

import (
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/catalog"
)

// PrefetchSources is the number of sources that a Prefetcher takes at a time.
const PrefetchSources = 32

const (
	prefetchedRowBytes = 256
	// maxPrefetchedRows bounds the new rows of one source, and maxPrefetchedArrayBytes each array of an entry.
	maxPrefetchedRows       = 8
	maxPrefetchedArrayBytes = 1024
)

// Prefetcher loads the cached state and the new rows of some sources into the processor's cache. Reading one source
// is a chain of about ten dependent cache misses. Taking each step for many sources at once overlaps them.
// It affects speed only. The snapshots must not be released between AddSource and the next prefetch.
type Prefetcher struct {
	items [PrefetchSources]prefetchItem
	count int
}

type prefetchItem struct {
	snapshot  *Snapshot
	view      *memtableView
	selection catalog.Selection
	entry     *latestEntry
	// The rows after last, through number, are still to be loaded.
	number, last uint32
	link         *rowLink
}

// AddSource requires IsFull to be false.
func (p *Prefetcher) AddSource(snapshot *Snapshot, selection catalog.Selection) {
	p.items[p.count] = prefetchItem{snapshot: snapshot, view: snapshot.findActiveView(), selection: selection}
	p.count++
}

// IsFull reports whether PrefetchSources sources were added since the last prefetch.
func (p *Prefetcher) IsFull() bool { return p.count == len(p.items) }

func prefetchSlice[Element any](elements []Element) {
	var zero Element
	prefetch(unsafe.Pointer(unsafe.SliceData(elements)), min(len(elements)*int(unsafe.Sizeof(zero)), maxPrefetchedArrayBytes))
}

func prefetchValue[Value any](value *Value) {
	prefetch(unsafe.Pointer(value), int(unsafe.Sizeof(*value)))
}

// PrefetchLatest prepares Reader.Latest for the added sources.
func (p *Prefetcher) PrefetchLatest() {
	items := p.findNewestRows()
	for i := range items {
		item := &items[i]
		prefetchSlice(item.snapshot.Catalog().SourceKey(item.selection.Source))
	}
	for i := range items {
		item := &items[i]
		item.entry, _ = item.snapshot.cache.latest.Get(item.selection.Source)
		if item.entry != nil {
			prefetchValue(item.entry)
		}
	}
	for i := range items {
		item := &items[i]
		if entry := item.entry; entry != nil && entry.mutex.TryLock() {
			prefetchSlice(entry.timestamps)
			prefetchSlice(entry.values.Kinds)
			prefetchSlice(entry.values.Bits)
			prefetchSlice(entry.sortedFields)
			if !entry.wasDense || entry.position.rowCount == item.number {
				item.startAfter(entry.position)
			}
			entry.mutex.Unlock()
		}
	}
	p.prefetchRows()
}

// findNewestRows selects the newest row of each source.
func (p *Prefetcher) findNewestRows() []prefetchItem {
	items := p.items[:p.count]
	for i := range items {
		item := &items[i]
		if item.number = item.view.findNewestRow(item.selection.Source); item.number > 0 {
			item.last = item.number - 1
		}
	}
	return items
}

func (item *prefetchItem) startAfter(position searchPosition) {
	if item.last = 0; position.first == item.view.table.first {
		item.last = position.rowCount
	}
}

// prefetchRows follows all chains in step, and empties the prefetcher.
func (p *Prefetcher) prefetchRows() {
	items := p.items[:p.count]
	for range maxPrefetchedRows {
		remaining := items[:0]
		for i := range items {
			if item := &items[i]; item.number > item.last {
				item.link = item.view.table.links.at(item.number)
				prefetchValue(item.link)
				remaining = append(remaining, *item)
			}
		}
		items = remaining
		for i := range items {
			prefetchValue(items[i].view.table.commands.at(items[i].link.command))
		}
		for i := range items {
			item := &items[i]
			prefetchSlice(item.view.locateRow(item.link, prefetchedRowBytes))
			item.number = item.link.previous
		}
	}
	clear(p.items[:p.count])
	p.count = 0
}

// prefetchRows takes the first rows of a list, whose links are loaded.
func (v *memtableView) prefetchRows(entries []rowEntry) {
	const limit = 256
	if entries = entries[:min(len(entries), limit)]; len(entries) < 2 {
		return
	}
	for _, entry := range entries {
		prefetchValue(v.table.commands.at(v.table.links.at(entry.number).command))
	}
	for _, entry := range entries {
		prefetchSlice(v.locateRow(v.table.links.at(entry.number), prefetchedRowBytes))
	}
}

// locateRow returns up to sizeBytes from the start of a row, without reading it.
func (v *memtableView) locateRow(link *rowLink, sizeBytes int) []byte {
	rest := (*v.table.commands.at(link.command))[link.offset:]
	return rest[:min(len(rest), sizeBytes)]
}
