package catalog

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// Dropped returns the IDs that no longer name a series. The result must not be modified.
func (c *Catalog) Dropped() series.Set { return c.dropped }

// Drop returns the catalog without the given series, and leaves the readers of c undisturbed. IDs that are not
// defined yet are skipped when LoadDefinitions reaches them. Only a Compaction frees memory.
func (c *Catalog) Drop(dropped series.Set) *Catalog {
	c.finalSources.Store(new(c.listSourceIDs()))
	return newCatalog(c.index, c.dropped.Union(dropped))
}

func newCatalog(definitions *index, dropped series.Set) *Catalog {
	var hiddenCount int
	sources := definitions.listSourceIDs()
	for _, ids := range dropped {
		slot, _ := definitions.findSlot(ids.First.Source())
		for ; int(slot) < len(sources) && sources[slot] <= ids.Last.Source(); slot++ {
			first := series.MakeID(sources[slot], 0)
			list := definitions.listFields(slot)
			end := first + series.ID(list.countIndexes())
			startPosition, _ := list.findPosition(int(min(max(first, ids.First), end) - first))
			endPosition, _ := list.findPosition(int(min(ids.Last+1, end) - first))
			hiddenCount += endPosition - startPosition
		}
	}
	created := &Catalog{index: definitions, dropped: dropped}
	created.hiddenSeriesCount.Store(int64(hiddenCount))
	return created
}

// IsMostlyDropped reports whether a Compaction would remove more fields than it copies fields and sources.
func (c *Catalog) IsMostlyDropped() bool {
	return int(c.hiddenSeriesCount.Load()) > c.SeriesCount()+c.SourceCount()
}

// Compaction copies the definitions of a catalog that are not dropped.
type Compaction struct {
	original *Catalog
	copied   *index
	// slotCount is the number of the original's slots that have been visited.
	slotCount int
}

// BeginCompaction does the bulk of the copying. It may run concurrently with the writer.
func (c *Catalog) BeginCompaction() *Compaction {
	compaction := &Compaction{original: c, copied: new(index)}
	compaction.copyDefinitions()
	compaction.copyDefinitions() // Leaves to Finish only what was defined during this short pass.
	return compaction
}

// Finish returns the equivalent of newest, which is the original catalog or derives from it by Drop.
func (c *Compaction) Finish(newest *Catalog) *Catalog {
	if newest.index != c.original.index {
		panic("two compactions of one catalog overlap")
	}
	c.copyDefinitions()
	c.copied.setMark(newest.Mark())
	return newCatalog(c.copied, newest.dropped)
}

// copyDefinitions copies the sources and fields that earlier calls have not.
func (c *Compaction) copyDefinitions() {
	original := c.original
	copied := c.copied
	sources := original.listSourceIDs()
	for slot := c.slotCount; slot < len(sources); slot++ {
		if original.dropped.FindCoverage(sources[slot]) != series.AllFields {
			copied.addSource(sources[slot], original.sourceKeys.bytesOf(uint32(slot)))
		}
	}
	c.slotCount = len(sources)
	originalSlot := uint32(0)
	for slot, source := range copied.listSourceIDs() {
		if sources[originalSlot] != source {
			originalSlot, _ = original.findSlot(source)
		}
		list := original.listFields(originalSlot)
		position, _ := list.findPosition(copied.listFields(uint32(slot)).countIndexes())
		for ; position < len(list.nameIDs); position++ {
			nameID, field := list.nameIDs[position], list.getField(position)
			if nameID != droppedName && !original.dropped.Contains(source, field) {
				copied.skipFields(uint32(slot), field)
				copied.pendingNames = append(copied.pendingNames, copied.defineName(original.fieldNames.bytesOf(nameID)))
			}
		}
		copied.skipFields(uint32(slot), row.FieldIndex(list.countIndexes()))
		copied.addPendingFields(uint32(slot))
		originalSlot++
	}
}
