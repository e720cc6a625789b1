package catalog

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Mark is a position in a catalog's history: the number of sources and series defined so far, dropped ones
// included. Replicas have equal marks at equal log indexes. The zero Mark is the empty catalog.
type Mark struct{ Sources, Series uint32 }

// Covers reports whether every definition before other is also before m.
func (m Mark) Covers(other Mark) bool { return m.Sources >= other.Sources && m.Series >= other.Series }

// Mark returns the current position. Source IDs are below its Sources.
func (c *Catalog) Mark() Mark {
	mark := c.mark.Load()
	return Mark{Sources: uint32(mark >> 32), Series: uint32(mark)}
}

func (x *index) setMark(mark Mark) {
	x.mark.Store(uint64(mark.Sources)<<32 | uint64(mark.Series))
}

// PrefetchSources loads the table slots of the next named rows, and returns the rows after those.
func (c *Catalog) PrefetchSources(rows []byte) (rest []byte) {
	var hashes [32]uint64
	count := 0
	for count < len(hashes) && len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Named() {
			key, _ := current.Names()
			hashes[count] = hashKey(key)
			count++
		}
	}
	c.sourceKeys.loadSlots(hashes[:count])
	return rows
}

// DefineSource returns the ID of key, and assigns the next ID if key is new. It copies key.
func (c *Catalog) DefineSource(key []byte) row.SourceID {
	if source, found := c.LookupSource(key); found {
		return source
	}
	mark := c.Mark()
	c.addSource(row.SourceID(mark.Sources), key)
	c.setMark(Mark{mark.Sources + 1, mark.Series})
	return row.SourceID(mark.Sources)
}

// addSource stores a source without fields, whose ID exceeds all others.
func (x *index) addSource(source row.SourceID, key []byte) {
	x.fields.addSlot()
	x.schemas.appendItem(0)
	x.indexLabels(x.sourceKeys.insert(key))
	x.sourceIDs.appendItem(source)
}

// indexLabels adds the newest source to the postings of its labels. A malformed key is
// indexed by its readable labels. It still consumes an ID on every replica.
func (x *index) indexLabels(slot uint32) {
	key := x.sourceKeys.bytesOf(slot)
	for ordinal := 0; ; ordinal++ {
		name, value, rest, ok := row.CutLabel(key)
		if !ok {
			return
		}
		if ordinal == len(x.previousLabels) {
			x.previousLabels = append(x.previousLabels, cachedLabel{})
		}
		label := &x.previousLabels[ordinal]
		encoded := key[:len(key)-len(rest)]
		if string(label.encoded) != string(encoded) {
			*label = cachedLabel{encoded: encoded, pair: x.defineLabelPair(name, value)}
		}
		x.sourcesByPair.add(label.pair, slot)
		key = rest
	}
}

func (x *index) defineLabelPair(name, value []byte) uint32 {
	label, found := x.labelNames.lookup(name)
	if !found {
		x.pairsByLabel.addList()
		label = x.labelNames.insert(name)
	}
	if pair, found := x.lookupLabelPair(label, value); found {
		return pair
	}
	x.sourcesByPair.addList()
	var buffer [128]byte
	pair := x.labelPairs.insert(appendPairKey(buffer[:0], label, value))
	x.pairsByLabel.add(label, pair)
	if x.pairsByLabel.count(label) > x.pairsByLabel.count(x.widestLabel.Load()) {
		x.widestLabel.Store(label)
	}
	return pair
}

// maxSkippedFields is about where a hash lookup becomes cheaper than comparing names in turn.
const maxSkippedFields = 4

// DefineFields appends the indexes of a named row's fields to dst, and assigns the source's next index to each
// new name. Rows mostly repeat the order of definition, so it first compares each name with the next few fields.
func (c *Catalog) DefineFields(dst []row.FieldIndex, source row.SourceID, names []byte) []row.FieldIndex {
	slot, _ := c.findSlot(source)
	list := c.listFields(slot)
	for position := 0; len(names) > 0; position++ {
		var name []byte
		name, names = row.NextName(names)
		limit := min(position+maxSkippedFields, len(list.nameIDs))
		for position < limit && c.lookupName(list.nameIDs[position]) != string(name) {
			position++
		}
		field := list.getField(position)
		if position >= limit || c.isFieldDropped(slot, field) {
			field, _ = c.stageField(slot, c.defineName(name))
			position, _ = list.findPosition(int(field))
		}
		dst = append(dst, field)
	}
	if addedCount := len(c.pendingNames); addedCount > 0 {
		c.addPendingFields(slot)
		mark := c.Mark()
		c.setMark(Mark{mark.Sources, mark.Series + uint32(addedCount)})
	}
	return dst
}

func (x *index) defineName(name []byte) uint32 {
	nameID, found := x.fieldNames.lookup(name)
	if !found {
		x.sourcesByName.addList()
		x.pendingIndexes = append(x.pendingIndexes, 0)
		x.nameHashes.appendItem(row.HashName(name))
		nameID = x.fieldNames.insert(name)
	}
	return nameID
}

// stageField returns the index of a field of the source in slot. A new one awaits addPendingFields.
func (c *Catalog) stageField(slot, nameID uint32) (field row.FieldIndex, isNew bool) {
	list := c.listFields(slot)
	storedCount := len(list.nameIDs)
	if storedCount > 0 {
		if field, found := c.findField(slot, nameID); found {
			return field, false
		}
	}
	index := int(c.pendingIndexes[nameID])
	if index < len(c.pendingNames) && c.pendingNames[index] == nameID {
		return list.getField(storedCount + index), false
	}
	c.pendingIndexes[nameID] = uint32(len(c.pendingNames))
	c.pendingNames = append(c.pendingNames, nameID)
	return list.getField(storedCount + len(c.pendingNames) - 1), true
}

// addPendingFields appends pendingNames to the fields of the source in slot. They are indexed before they count.
func (x *index) addPendingFields(slot uint32) {
	if len(x.pendingNames) == 0 {
		return
	}
	list := x.listFields(slot)
	firstPosition := len(list.nameIDs)
	var added row.FieldSetHash
	for offset, nameID := range x.pendingNames {
		if nameID == droppedName {
			continue
		}
		field := list.getField(firstPosition + offset)
		added += row.HashField(field, *x.nameHashes.at(int(nameID)))
		x.sourcesByName.add(nameID, slot)
		if firstPosition+offset >= scannedFieldCount {
			key := encodeWideFieldKey(slot, nameID)
			x.wideFieldIndexes.append(field)
			x.wideFields.insert(key[:])
		}
	}
	x.raiseMaxFieldCount(int(list.getField(firstPosition + len(x.pendingNames))))
	x.fields.extend(slot, x.pendingNames)
	schema := x.schemas.at(int(slot))
	publishCell(schema, *schema+uint64(x.hashSource(slot).ChecksumSchema(added)))
	x.storedSeriesCount.Store(x.storedSeriesCount.Load() + uint64(len(x.pendingNames)))
	x.pendingNames = x.pendingNames[:0]
}
