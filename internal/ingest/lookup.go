package ingest

import (
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// lookaheadLines is the most lines, or remote write series, in one round of lookups.
	lookaheadLines = 64
	// maxSerialLookups is the mispredictions in a round above which the next round prefetches all its entries.
	maxSerialLookups = 6
)

// foundSource is what a line needs to become a numbered row.
type foundSource struct {
	layout           *layout // Nil if the source is not cached, or not valid in this request.
	id               row.SourceID
	destinationIndex destinationIndex
	hash             row.SourceHash
}

// sourceLookup finds the sources of a round of lines. The caller sets hashes, and findSources sets sources.
type sourceLookup struct {
	hashes  [lookaheadLines]sourceHash
	sources [lookaheadLines]foundSource
	// previous is the entry of the last line. mispredictionCount is of the last round, which may be another request's.
	previous           entryNumber
	mispredictionCount int
	// hasMiss means that some source of the last round is not cached.
	hasMiss bool
}

// findSources looks up the first count hashes.
func (r *requestState) findSources(count int) {
	l := &r.lookup
	cache := r.cache
	if l.mispredictionCount > maxSerialLookups {
		cache.prefetchEntries(l.hashes[:count])
	}
	l.mispredictionCount = 0
	l.hasMiss = false
	lastNumber := entryNumber(cache.lastNumber.Load())
	// Both are loaded after lastNumber, so they have its entry. A layout that is newer is a miss.
	chunks := *cache.chunks.Load()
	layouts := *cache.layouts.Load()
	var previousLocation uint64
	destination := noDestination
	for index, hash := range l.hashes[:count] {
		if index > 0 && hash == l.hashes[index-1] {
			l.sources[index] = l.sources[index-1]
			continue
		}
		var entry *cacheEntry
		if l.previous < lastNumber {
			l.previous++
			entry = &chunks[l.previous/chunkEntries][l.previous%chunkEntries]
		}
		if entry == nil || entry.hash != hash {
			l.previous = cache.findNumber(hash)
			l.mispredictionCount++
			entry = cache.locateEntry(l.previous)
		}
		location := entry.location.Load()
		target := entry.target.Load()
		source := &l.sources[index]
		source.layout = nil
		if l.previous == 0 || int(uint32(target)) >= len(layouts) {
			l.hasMiss = true
			continue
		}
		if location != previousLocation || destination == noDestination {
			previousLocation = location
			destination = r.useLocation(location)
		}
		if destination != noDestination {
			id := row.SourceID(target >> 32)
			*source = foundSource{layout: layouts[uint32(target)].Load(), id: id, destinationIndex: destination, hash: row.HashSource(id, entry.keyHash)}
		}
	}
}

// useLocation returns the destination of a cacheEntry.location, or noDestination if the request has another epoch for it.
func (r *requestState) useLocation(location uint64) destinationIndex {
	destination, epoch := decodeLocation(location)
	index := r.useDestination(destination)
	if r.destinations[index].epoch != epoch {
		return noDestination
	}
	return index
}

// prefetchEntries does each step of a lookup for all hashes at a time, so that their cache misses and page walks overlap.
func (c *sourceCache) prefetchEntries(hashes []sourceHash) {
	for _, hash := range hashes {
		c.prefetchSlot(hash)
	}
	for _, hash := range hashes {
		table := c.selectTable(hash)
		tag := hash.computeTag()
		_, number := table.findTag(tag, table.findFirstIndex(tag))
		prefetchLines(unsafe.Pointer(c.locateEntry(number)))
	}
}

func (c *sourceCache) prefetchSlot(hash sourceHash) {
	table := c.selectTable(hash)
	prefetchLines(unsafe.Pointer(&table[table.findFirstIndex(hash.computeTag())]))
}
