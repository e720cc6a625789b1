package catalog

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// Resolver finds the series that match any of its selectors in a catalog that keeps growing.
type Resolver struct {
	Selectors [][]*labels.Matcher
	// Matched holds only defined series.
	Matched series.Set

	hasRun bool
	tested series.Set
}

// Update extends Matched by all matching series of c. After the first call, it tests only the sources that changed.
func (r *Resolver) Update(ctx context.Context, c *Catalog) error {
	return r.UpdateWithBudget(ctx, c, func(int) error { return nil })
}

// UpdateWithBudget is Update with the charge of SelectWithBudget. It does not modify a copy of r.
func (r *Resolver) UpdateWithBudget(ctx context.Context, c *Catalog, charge func(testCount int) error) error {
	var tested series.Set
	var changedSlots []uint32
	for slot, source := range c.listVisibleSources() {
		fieldCount := c.listFields(uint32(slot)).countIndexes()
		if fieldCount == 0 {
			continue
		}
		lastField := row.FieldIndex(fieldCount - 1)
		tested = append(tested, series.Range{First: series.MakeID(source, 0), Last: series.MakeID(source, lastField)})
		if r.hasRun && !r.tested.Contains(source, lastField) {
			changedSlots = append(changedSlots, uint32(slot))
		}
	}
	for _, matchers := range r.Selectors {
		var matched series.Set
		collect := func(selection Selection) bool {
			matched = matched.AddFields(selection.Source, selection.Fields)
			return ctx.Err() == nil
		}
		if !r.hasRun {
			if err := c.SelectWithBudget([][]*labels.Matcher{matchers}, charge, collect); err != nil {
				return err
			}
		} else if len(changedSlots) > 0 {
			c.newFilter(matchers, nil).visitSlots(changedSlots, collect)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		r.Matched = r.Matched.Union(matched)
	}
	r.hasRun = true
	r.tested = tested
	return nil
}

// VisitSet visits the defined series of set that are not dropped, like Select.
func (c *Catalog) VisitSet(set series.Set, visit func(Selection) bool) {
	sources := c.listVisibleSources()
	var fields []row.FieldIndex
	slot := 0
	for index, ids := range set {
		skippedCount, _ := slices.BinarySearch(sources[slot:], ids.First.Source())
		for slot += skippedCount; slot < len(sources) && sources[slot] <= ids.Last.Source(); slot++ {
			source := sources[slot]
			if list := c.listFields(uint32(slot)); len(list.gaps) == 0 {
				fields = set[index:].AppendFields(fields[:0], source, len(list.nameIDs))
			} else {
				fields = slices.DeleteFunc(append(fields[:0], list.listIndexes()...), func(field row.FieldIndex) bool { return !set.Contains(source, field) })
			}
			if live := c.removeDropped(&fields, source, fields); len(live) > 0 && !visit(Selection{source, live}) {
				return
			}
		}
	}
}

// WidenToSources returns the series of set, with the range of a whole source wherever no field of it is missing.
// The result is smaller, but also has the fields that those sources define later.
func (c *Catalog) WidenToSources(set series.Set) (widened series.Set) {
	var buffer []row.FieldIndex
	c.VisitSet(set, func(selection Selection) bool {
		all := c.ListStoredFields(selection.Source)
		if len(selection.Fields) == len(c.removeDropped(&buffer, selection.Source, all)) {
			widened = widened.Add(series.MakeSourceRange(selection.Source))
		} else {
			widened = widened.AddFields(selection.Source, selection.Fields)
		}
		return true
	})
	return widened
}

// removeDropped returns those of a source's fields that are not dropped. If it must, it stores them in *buffer,
// which may be the memory of fields.
func (c *Catalog) removeDropped(buffer *[]row.FieldIndex, source row.SourceID, fields []row.FieldIndex) []row.FieldIndex {
	if c.dropped.FindCoverage(source) == series.NoField {
		return fields
	}
	*buffer = slices.DeleteFunc(append((*buffer)[:0], fields...), func(field row.FieldIndex) bool {
		return c.dropped.Contains(source, field)
	})
	return *buffer
}
