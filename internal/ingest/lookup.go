package ingest

import "unsafe"

const (
	// lookaheadLines is the most lines, or remote write series, in one round of lookups.
	lookaheadLines = 64
	// maxSerialLookups is the mispredictions in a round above which the next round prefetches all its entries.
	maxSerialLookups = 6
)

// sourceLookup finds the sources of a round of lines. The caller sets hashes, and findSources sets sources.
type sourceLookup struct {
	hashes  [lookaheadLines]sourceHash
	sources [lookaheadLines]cachedSource
	// previous is the entry of the last line. mispredictionCount is of the last round, which may be another request's.
	previous           entryNumber
	mispredictionCount int
}

// findSources looks up the first count hashes. A source without a layout is not cached, or not valid in this batch.
func (b *batch) findSources(count int) {
	l, cache := &b.lookup, b.cache
	if l.mispredictionCount > maxSerialLookups {
		cache.prefetchEntries(l.hashes[:count])
	}
	l.mispredictionCount = 0
	lastNumber := entryNumber(cache.lastNumber.Load())
	for index, hash := range l.hashes[:count] {
		if index > 0 && hash == l.hashes[index-1] {
			l.sources[index] = l.sources[index-1]
			continue
		}
		if l.previous < lastNumber && cache.locateEntry(l.previous+1).hash == hash {
			l.previous++
		} else {
			l.previous = cache.findNumber(hash)
			l.mispredictionCount++
		}
		source := cache.readSource(l.previous)
		if source.layout != nil {
			source.destinationIndex = b.useDestination(source.destination)
			if b.destinations[source.destinationIndex].epoch != source.epoch {
				source.layout = nil
			}
		}
		l.sources[index] = source
	}
}

// prefetchEntries does each step of a lookup for all hashes at a time, so that their cache misses and page walks overlap.
func (c *sourceCache) prefetchEntries(hashes []sourceHash) {
	for _, hash := range hashes {
		table := c.selectTable(hash)
		prefetchLines(unsafe.Pointer(&table[table.findFirstIndex(hash.computeTag())]))
	}
	for _, hash := range hashes {
		table, tag := c.selectTable(hash), hash.computeTag()
		_, number := table.findTag(tag, table.findFirstIndex(tag))
		prefetchLines(unsafe.Pointer(c.locateEntry(number)))
	}
}
