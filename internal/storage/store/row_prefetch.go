package store

import (
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const prefetchedRowBytes = 256

// prefetchRows takes the first rows of a list, whose links are loaded.
func (v *memtableView) prefetchRows(entries []columnar.Entry) {
	const limit = 256
	entries = entries[:min(len(entries), limit)]
	if len(entries) < 2 {
		return
	}
	for _, entry := range entries {
		prefetch.Bytes(unsafe.Pointer(v.table.commands.at(v.table.links.at(entry.Number).command)), 1)
	}
	for _, entry := range entries {
		prefetch.Slice(v.locateRow(v.table.links.at(entry.Number), prefetchedRowBytes))
	}
}

// locateRow returns up to sizeBytes from the start of a row, without reading it.
func (v *memtableView) locateRow(link *rowLink, sizeBytes int) []byte {
	rest := (*v.table.commands.at(link.command))[link.offset:]
	return rest[:min(len(rest), sizeBytes)]
}
