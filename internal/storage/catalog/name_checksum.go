package catalog

import "github.com/juniper-grid/sensorlog/internal/storage/row"

// ChecksumRow returns the checksum of the names behind the IDs of a numbered row.
// It reports false if an ID is not defined, or if a Compaction has removed its name.
func (c *Catalog) ChecksumRow(numbered row.Row) (checksum row.NameChecksum, isDefined bool) {
	slot, found := c.findSlot(numbered.Source())
	if !found {
		return 0, false
	}
	sourceHash := row.HashSource(numbered.Source(), row.HashName(c.sourceKeys.bytesOf(slot)))
	list := c.listFields(slot)
	nameHashes := c.nameHashes.slice(0, c.nameHashes.len())
	for field := range numbered.Fields() {
		nameID := list.getNameID(field)
		if nameID == droppedName {
			return 0, false
		}
		checksum += sourceHash.ChecksumField(field, nameHashes[nameID])
	}
	return checksum, true
}
