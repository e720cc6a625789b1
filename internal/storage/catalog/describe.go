package catalog

import (
	"iter"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// maxDescribedBytes bounds an encoded result of DescribeSources, and so the time that it takes.
	maxDescribedBytes = 1 << 20
	// A source with more than maxDescribedFields is described as unknown. Its description would cost more than the names in a request.
	maxDescribedFields = 4096
)

// DescribeSources returns the IDs of the sources with the given keys, without dropped series.
// It stops before the first source whose fields and names would exceed maxDescribedBytes.
func (c *Catalog) DescribeSources(keys iter.Seq[[]byte]) *row.Descriptions {
	const sourceBytes, fieldBytes = 4, 4
	described := &row.Descriptions{}
	ordinalByNameID := map[uint32]uint32{}
	// recentNames saves most lookups in ordinalByNameID. An ordinal is stored plus 1, so the zero value matches no name.
	var recentNames [512]struct{ nameID, ordinal uint32 }
	sizeBytes := 0
	for key := range keys {
		var source row.DescribedSource
		var list fieldList
		var slot uint32
		if id, isDefined := c.LookupSource(key); isDefined {
			source.ID = id
			slot, _ = c.findSlot(id)
			list = c.listFields(slot)
		}
		if len(list.nameIDs) > maxDescribedFields {
			list = fieldList{}
		}
		sizeBytes += sourceBytes + fieldBytes*len(list.nameIDs)
		if sizeBytes > maxDescribedBytes {
			break
		}
		source.Fields = make([]row.DescribedField, 0, len(list.nameIDs))
		nameCount := len(described.Names)
		for position, nameID := range list.nameIDs {
			field := list.getField(position)
			if nameID == droppedName || c.isFieldDropped(slot, field) {
				continue
			}
			recent := &recentNames[nameID%uint32(len(recentNames))]
			ordinal, isListed := recent.ordinal-1, recent.nameID == nameID && recent.ordinal > 0
			if !isListed {
				ordinal, isListed = ordinalByNameID[nameID]
			}
			if !isListed {
				ordinal = uint32(len(described.Names))
				ordinalByNameID[nameID] = ordinal
				described.Names = append(described.Names, c.lookupName(nameID))
				sizeBytes += len(described.Names[ordinal])
				if sizeBytes > maxDescribedBytes {
					described.Names = described.Names[:nameCount]
					return described
				}
			}
			recent.nameID, recent.ordinal = nameID, ordinal+1
			source.Fields = append(source.Fields, row.DescribedField{Index: field, NameOrdinal: ordinal})
		}
		described.Sources = append(described.Sources, source)
	}
	return described
}
