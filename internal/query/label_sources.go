package query

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// listIndexedLabels returns the plan's label names or values from the index, which may have those of series after the snapshot.
func (w *worker) listIndexedLabels() (texts []string) {
	addText := func(text string) { texts = append(texts, text) }
	if w.plan.operation == operationLabelNames {
		w.catalog.VisitLabelNames(addText)
	} else {
		w.catalog.VisitLabelValues(w.plan.labelName, addText)
	}
	return texts
}

// selectExistingSources is selectSources for a label list, which must omit the series that were defined after the snapshot.
func (w *worker) selectExistingSources(selectors [][]*labels.Matcher, visit func(catalog.Selection) error) error {
	if w.plan.filtersLabels() { // Those series have no data in the snapshot, so visit omits them.
		return w.selectSources(w.catalog, visit)
	}
	var matched series.Set
	err := w.catalog.SelectWithBudget(selectors, w.charge, func(selection catalog.Selection) bool {
		matched = matched.AddFields(selection.Source, selection.Fields)
		return true
	})
	if err != nil {
		return err
	}
	later, err := w.snapshot.FindLaterSeries() // After the search, so that it covers every definition that the search saw.
	if err != nil {
		return err
	}
	w.catalog.VisitSet(matched.Subtract(later), func(selection catalog.Selection) bool {
		err = visit(selection)
		return err == nil
	})
	if err != nil {
		return err
	}
	return w.charge(seriesCost + w.catalog.SourceCount()/8)
}
