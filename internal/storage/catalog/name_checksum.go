package catalog

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func (x *index) hashSource(slot uint32) row.SourceHash {
	return row.HashSource(*x.sourceIDs.at(int(slot)), row.HashName(x.sourceKeys.bytesOf(slot)))
}

// ChecksumRow returns the checksum of the names behind the IDs of a numbered row.
// It reports false if an ID is not defined, or if a Compaction has removed its name.
func (c *Catalog) ChecksumRow(numbered row.Row) (checksum row.NameChecksum, isDefined bool) {
	slot, found := c.findSlot(numbered.Source())
	if !found {
		return 0, false
	}
	sourceHash := c.hashSource(slot)
	list := c.listFields(slot)
	nameHashes := c.nameHashes.slice(0, c.nameHashes.len())
	for field := range numbered.Fields() {
		nameID := uint32(droppedName)
		if len(list.gaps) > 0 {
			nameID = list.getNameID(field)
		} else if int(field) < len(list.nameIDs) { // The same without a call.
			nameID = list.nameIDs[field]
		}
		if nameID == droppedName {
			return 0, false
		}
		checksum += sourceHash.ChecksumField(field, nameHashes[nameID])
	}
	return checksum, true
}

// ChecksumSchemas returns the checksum of the stored fields of the sources of the numbered ones among rows.
// It returns zero if one of those sources has no stored field.
func (c *Catalog) ChecksumSchemas(rows []byte) (checksum row.SchemaChecksum) {
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Named() {
			continue
		}
		slot, found := c.findSlot(current.Source())
		if !found {
			return 0
		}
		schema := atomic.LoadUint64(c.schemas.at(int(slot)))
		if schema == 0 {
			return 0
		}
		checksum += row.SchemaChecksum(schema)
	}
	return checksum
}
