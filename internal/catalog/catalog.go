// Package catalog holds one shard's sources, fields and label index.
//
// One goroutine at a time calls DefineSource, DefineField, DefineFields and LoadDefinitions.
// All other methods are lock-free and may run concurrently with it. Definitions
// are never removed, and returned keys and names stay valid and immutable.
package catalog

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// scannedFieldCount is the number of leading fields of a source that are found
// by a linear scan. Later fields are found through Catalog.wideFields.
const scannedFieldCount = 128

// Catalog maps source keys to source IDs and field names to field indexes.
type Catalog struct {
	sourceKeys dictionary
	// fieldRuns holds, per source, offset<<32 | length of its name IDs in runNames.
	fieldRuns     vector[uint64]
	runCapacities []uint32 // Per source; used by the writer only.
	runNames      vector[uint32]

	fieldNames dictionary
	// sourcesByName has one link per series, in order of definition, and
	// seriesNames has the name ID of each of those links.
	sourcesByName postings
	seriesNames   vector[uint32]

	wideFields       dictionary // Source ID and name ID.
	wideFieldIndexes vector[row.FieldIndex]

	labelNames         dictionary
	labelPairs         dictionary // Label name ID and value.
	pairsByLabel       postings
	sourcesByPair      postings
	indexedSourceCount atomic.Uint32
	// previousLabels is indexed by the ordinal of a label in a key, because consecutive sources share most labels.
	previousLabels []cachedLabel // Used by the writer only.
}

// cachedLabel is a label in the encoding of a source key, and its ID in Catalog.labelPairs.
type cachedLabel struct {
	encoded []byte
	pair    uint32
}

// New returns an empty catalog.
func New() *Catalog { return &Catalog{} }

// SourceCount returns the number of sources. Source IDs are below it.
func (c *Catalog) SourceCount() int { return c.sourceKeys.len() }

// SeriesCount returns the number of fields of all sources.
func (c *Catalog) SeriesCount() int { return c.seriesNames.len() }

// SourceKey returns the key of a defined source.
func (c *Catalog) SourceKey(source row.SourceID) []byte {
	return c.sourceKeys.bytesOf(uint32(source))
}

// FieldCount returns the number of fields of a defined source.
func (c *Catalog) FieldCount(source row.SourceID) int {
	return int(uint32(atomic.LoadUint64(c.fieldRuns.at(int(source)))))
}

// FieldName returns the name of a defined field. It does not allocate.
func (c *Catalog) FieldName(source row.SourceID, field row.FieldIndex) string {
	return c.fieldNames.stringOf(c.nameIDsOf(source)[field])
}

// NameList is a sequence of field names, each after its length as a varint.
type NameList string

// ListNames returns the names of defined fields of a source.
func (c *Catalog) ListNames(source row.SourceID, fields []row.FieldIndex) NameList {
	nameIDs, list := c.nameIDsOf(source), make([]byte, 0, 2048)
	for _, field := range fields {
		name := c.fieldNames.stringOf(nameIDs[field])
		list = append(binary.AppendUvarint(list, uint64(len(name))), name...)
	}
	return NameList(list)
}

// SkipName returns the list without its first name.
func (l NameList) SkipName() NameList {
	length, size := binary.Uvarint(viewBytes(string(l)))
	return l[size+int(length):]
}

// LookupSource returns the ID of the source with the given key.
func (c *Catalog) LookupSource(key []byte) (row.SourceID, bool) {
	id, ok := c.sourceKeys.lookup(key)
	return row.SourceID(id), ok
}

// LookupField returns the index of the named field of a defined source.
func (c *Catalog) LookupField(source row.SourceID, name []byte) (row.FieldIndex, bool) {
	nameID, ok := c.fieldNames.lookup(name)
	if !ok {
		return 0, false
	}
	return c.findField(source, nameID)
}

// DefineSource returns the ID of key, and assigns the next ID if key is new. It copies key.
func (c *Catalog) DefineSource(key []byte) row.SourceID {
	if source, ok := c.LookupSource(key); ok {
		return source
	}
	c.fieldRuns.append(0)
	c.runCapacities = append(c.runCapacities, 0)
	id := c.sourceKeys.insert(key)
	c.indexLabels(id)
	c.indexedSourceCount.Store(id + 1)
	return row.SourceID(id)
}

// indexLabels adds the newest source to the postings of its labels. A malformed key is
// indexed by its readable labels. It still consumes an ID on every replica.
func (c *Catalog) indexLabels(id uint32) {
	key := c.sourceKeys.bytesOf(id)
	for ordinal := 0; ; ordinal++ {
		name, value, rest, ok := row.CutLabel(key)
		if !ok {
			return
		}
		if ordinal == len(c.previousLabels) {
			c.previousLabels = append(c.previousLabels, cachedLabel{})
		}
		label, encoded := &c.previousLabels[ordinal], key[:len(key)-len(rest)]
		if string(label.encoded) != string(encoded) {
			label.encoded, label.pair = append(label.encoded[:0], encoded...), c.defineLabelPair(name, value)
		}
		c.sourcesByPair.add(label.pair, id)
		key = rest
	}
}

// DefineField returns the index of the named field of a defined source, and
// assigns the source's next index if the name is new. It copies name.
func (c *Catalog) DefineField(source row.SourceID, name []byte) row.FieldIndex {
	nameID, ok := c.fieldNames.lookup(name)
	if !ok {
		c.sourcesByName.addList()
		nameID = c.fieldNames.insert(name)
	} else if field, found := c.findField(source, nameID); found {
		return field
	}
	field := c.appendToRun(source, nameID)
	if field >= scannedFieldCount {
		key := encodeWideFieldKey(source, nameID)
		c.wideFieldIndexes.append(field)
		c.wideFields.insert(key[:])
	}
	c.sourcesByName.add(nameID, uint32(source))
	c.seriesNames.append(nameID)
	return field
}

// maxSkippedFields is about where a hash lookup becomes cheaper than comparing names in turn.
const maxSkippedFields = 4

// DefineFields calls DefineField for the names of a named row, and appends their indexes to dst.
// Rows mostly repeat the order of definition, so it first compares each name with the next few fields.
func (c *Catalog) DefineFields(dst []row.FieldIndex, source row.SourceID, names []byte) []row.FieldIndex {
	nameIDs := c.nameIDsOf(source)
	for field := row.FieldIndex(0); len(names) > 0; field++ {
		var name []byte
		name, names = row.NextName(names)
		limit := min(field+maxSkippedFields, row.FieldIndex(len(nameIDs)))
		for field < limit && c.fieldNames.stringOf(nameIDs[field]) != string(name) {
			field++
		}
		if field >= limit {
			field = c.DefineField(source, name)
		}
		dst = append(dst, field)
	}
	return dst
}

// appendToRun extends the source's run of name IDs. The last run of runNames
// grows in place; any other run that is full moves to the end with twice the room.
func (c *Catalog) appendToRun(source row.SourceID, nameID uint32) row.FieldIndex {
	run := c.fieldRuns.at(int(source))
	current := atomic.LoadUint64(run)
	offset, length := int(current>>32), int(uint32(current))
	switch {
	case length < int(c.runCapacities[source]):
		*c.runNames.at(offset + length) = nameID
	case length == 0 || offset+length == c.runNames.len():
		offset = c.runNames.len() - length
		c.runNames.append(nameID)
		c.runCapacities[source]++
	default:
		previous := c.runNames.slice(offset, offset+length)
		offset = c.runNames.len()
		c.runNames.append(previous...)
		c.runNames.append(nameID)
		c.runNames.append(previous[1:]...) // The spare capacity; no reader sees its content.
		c.runCapacities[source] = uint32(2 * length)
	}
	atomic.StoreUint64(run, uint64(offset)<<32|uint64(length+1))
	return row.FieldIndex(length)
}

// nameIDsOf returns the name IDs of the source's fields, by field index.
func (c *Catalog) nameIDsOf(source row.SourceID) []uint32 {
	run := atomic.LoadUint64(c.fieldRuns.at(int(source)))
	return c.runNames.slice(int(run>>32), int(run>>32)+int(uint32(run)))
}

func (c *Catalog) findField(source row.SourceID, nameID uint32) (row.FieldIndex, bool) {
	nameIDs := c.nameIDsOf(source)
	if index := slices.Index(nameIDs[:min(len(nameIDs), scannedFieldCount)], nameID); index >= 0 {
		return row.FieldIndex(index), true
	}
	if len(nameIDs) > scannedFieldCount {
		key := encodeWideFieldKey(source, nameID)
		if id, ok := c.wideFields.lookup(key[:]); ok {
			return *c.wideFieldIndexes.at(int(id)), true
		}
	}
	return 0, false
}

func encodeWideFieldKey(source row.SourceID, nameID uint32) (key [8]byte) {
	binary.LittleEndian.PutUint64(key[:], uint64(source)<<32|uint64(nameID))
	return key
}

func (c *Catalog) defineLabelPair(name, value []byte) uint32 {
	label, ok := c.labelNames.lookup(name)
	if !ok {
		c.pairsByLabel.addList()
		label = c.labelNames.insert(name)
	}
	if pair, found := c.lookupLabelPair(label, value); found {
		return pair
	}
	c.sourcesByPair.addList()
	var buffer [128]byte
	pair := c.labelPairs.insert(appendPairKey(buffer[:0], label, value))
	c.pairsByLabel.add(label, pair)
	return pair
}

func (c *Catalog) lookupLabelPair(label uint32, value []byte) (uint32, bool) {
	var buffer [128]byte
	return c.labelPairs.lookup(appendPairKey(buffer[:0], label, value))
}

func appendPairKey(dst []byte, label uint32, value []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, label), value...)
}

func (c *Catalog) pairValue(pair uint32) string { return c.labelPairs.stringOf(pair)[4:] }
