package ingest

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A deletion can drop a series whose IDs are cached, and a shard can lose it. Its leader then refuses the part, whose text is gone by then.
// So the cache and the request's lookups keep enough to turn numbered rows back into named ones, and the client notices nothing.

const keyChunkBytes = 32 << 10

// appendKey records the source key of the next entry. The caller holds mutex.
func (c *sourceCache) appendKey(key []byte) {
	const maxLengthBytes = 4
	last := len(c.keys) - 1
	if last < 0 || cap(c.keys[last])-len(c.keys[last]) < maxLengthBytes+len(key) {
		c.keys = append(c.keys, make([]byte, 0, max(keyChunkBytes, maxLengthBytes+len(key))))
		last++
		c.usedBytes.Add(int64(cap(c.keys[last])))
	}
	c.keys[last] = wire.AppendBytes(c.keys[last], key)
}

// sourceNames are the known field names of one source ID, by source key.
// An ID has several keys if its shard has lost entries and then assigned it again.
type sourceNames map[string]map[row.FieldIndex]string

// addKey returns the field names of key, to which the caller adds.
func (s sourceNames) addKey(key []byte) map[row.FieldIndex]string {
	if s[string(key)] == nil {
		s[string(key)] = map[row.FieldIndex]string{}
	}
	return s[string(key)]
}

// appendNamedRow appends the named form of a numbered row, and reports whether s has the names with the expected checksum.
func (s sourceNames) appendNamedRow(dst []byte, numbered row.Row, expected row.NameChecksum) (extended []byte, isFound bool) {
	var fields []row.NamedField
	for key, names := range s {
		sourceHash := row.HashSource(numbered.Source(), row.HashName([]byte(key)))
		var actual row.NameChecksum
		fields = fields[:0]
		for cursor := numbered.Values(); cursor.Next(); {
			name := names[cursor.Field]
			actual += sourceHash.ChecksumField(cursor.Field, row.HashName([]byte(name)))
			fields = append(fields, row.NamedField{Name: name, Value: cursor.Value})
		}
		if actual == expected {
			return row.AppendNamedRow(dst, []byte(key), numbered.Timestamp(), fields...), true
		}
	}
	return dst, false
}

// findNames fills in the sources of a destination from all their spellings. It scans the whole cache.
func (c *sourceCache) findNames(state *destinationState, sources map[row.SourceID]sourceNames) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var number entryNumber
	for _, chunk := range c.keys {
		for decoder := wire.NewDecoder(chunk); decoder.Len() > 0; {
			number++
			key := decoder.Bytes()
			cached := c.readSource(number)
			if cached.destination != state.Destination || cached.epoch != state.epoch || sources[cached.id] == nil {
				continue
			}
			names := sources[cached.id].addKey(key)
			for slot, field := range cached.layout.indexes {
				names[field] = unescapeName(cached.layout.dictionary.name(slot))
			}
		}
	}
}

// findNames fills in the sources that l has described. The cache may lack them, because it is full or has an outdated ID.
func (l *partLookup) findNames(sources map[row.SourceID]sourceNames) {
	keys := slices.Collect(store.ListLookupKeys(l.request))
	for ordinal, described := range l.descriptions.Sources {
		if len(described.Fields) == 0 || sources[described.ID] == nil { // An unknown source has the ID 0.
			continue
		}
		names := sources[described.ID].addKey(keys[ordinal])
		for _, field := range described.Fields {
			names[field.Index] = l.descriptions.Names[field.NameOrdinal]
		}
	}
}

// unescapeName reverses appendEscapedName.
func unescapeName(escaped []byte) string {
	escaped = escaped[:len(escaped)-1]
	name := make([]byte, 0, len(escaped))
	for _, character := range escaped {
		if character == ',' || character == '=' || character == ' ' || character == '"' && len(name) > 0 && name[len(name)-1] == '\\' {
			name = name[:len(name)-1]
		}
		name = append(name, character)
	}
	return string(name)
}

// nameRows replaces the numbered rows of part with named ones, and reports whether the cache, the memory and the limit on an entry allow that.
// Otherwise the client sends the request again, and it is then parsed without the cache.
func (r *requestState) nameRows(part *replica.Part, state *destinationState) bool {
	sources := map[row.SourceID]sourceNames{}
	for rows := part.Command[row.BatchHeaderBytes:]; len(rows) > 0; {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() && sources[current.Source()] == nil {
			sources[current.Source()] = sourceNames{}
		}
	}
	r.cache.findNames(state, sources)
	if state.lookup != nil {
		state.lookup.findNames(sources)
	}

	command := append([]byte(nil), part.Command[:row.BatchHeaderBytes]...)
	for rows, next := part.Command[row.BatchHeaderBytes:], state.firstRecord; len(rows) > 0; next = r.records[next].next {
		var current row.Row
		current, rows = row.NextRow(rows)
		chargedBytes := cap(command)
		if current.Named() {
			command = append(command, current...)
		} else {
			var isFound bool
			command, isFound = sources[current.Source()].appendNamedRow(command, current, r.records[next].nameChecksum)
			if !isFound {
				return false
			}
		}
		err := r.chargeBytes(int64(cap(command) - chargedBytes))
		if err != nil || len(command) > row.BatchHeaderBytes+MaxAtomicBytes {
			return false
		}
	}
	part.Command = command
	state.namedRowCount = state.rowCount
	r.namedHashes = r.namedHashes[:0] // The new rows have no spelling to learn, and r.cache is being replaced.
	r.numberedRowCount = 0
	return true
}

// replaceCache gives the writer an empty cache, unless it has already replaced that of r.
func (r *requestState) replaceCache() {
	if r.writer.cache.Load() == r.cache {
		r.writer.cache.CompareAndSwap(r.cache, newSourceCache(r.cache.limitBytes))
		r.writer.chargeSourceCache()
	}
}
