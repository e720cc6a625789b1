package exec

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// maxRememberedTexts bounds the set with which a worker avoids sending a label name or value twice.
const maxRememberedTexts = 1 << 16

// listLabels sends label names or values from the catalog alone.
func (w *worker) listLabels() (err error) {
	send := func(text string) {
		if _, isSent := w.sentTexts[text]; !isSent && text != "" && err == nil {
			if w.sentTexts == nil || len(w.sentTexts) == maxRememberedTexts {
				w.sentTexts = map[string]struct{}{}
			}
			w.sentTexts[text] = struct{}{}
			err = w.encoder.AppendText(text)
		}
	}
	listsNames := w.plan.Operation == plan.OperationLabelNames
	selectors := w.plan.Selectors
	if len(selectors) == 0 {
		texts := w.listIndexedLabels()
		later, laterErr := w.snapshot.FindLaterSeries()
		if laterErr != nil {
			return laterErr
		}
		if len(later) == 0 {
			for _, text := range texts {
				send(text)
			}
			return err
		}
		selectors = plan.AllSeries
	}
	return w.selectExistingSources(selectors, func(selection catalog.Selection) error {
		cost := seriesCost + len(selection.Fields)
		if w.plan.FiltersLabelsByRange() {
			selection.Fields, err = w.selectFieldsInRange(selection)
			if err != nil {
				return err
			} else if len(selection.Fields) == 0 {
				return w.charge(cost)
			}
		}
		if listsNames {
			send(row.FieldLabel)
		} else if w.plan.LabelName == row.FieldLabel {
			for _, field := range selection.Fields {
				send(w.catalog.FieldName(selection.Source, field))
			}
		}
		for name, value, rest, ok := row.CutLabel(w.catalog.SourceKey(selection.Source)); ok; name, value, rest, ok = row.CutLabel(rest) {
			if listsNames {
				send(string(name))
			} else if string(name) == w.plan.LabelName {
				send(string(value))
			}
		}
		if err != nil {
			return err
		}
		return w.charge(cost)
	})
}

// listIndexedLabels returns the plan's label names or values from the index, which may have those of series after the snapshot.
func (w *worker) listIndexedLabels() (texts []string) {
	addText := func(text string) { texts = append(texts, text) }
	if w.plan.Operation == plan.OperationLabelNames {
		w.catalog.VisitLabelNames(addText)
	} else {
		w.catalog.VisitLabelValues(w.plan.LabelName, addText)
	}
	return texts
}

// selectExistingSources is selectSources for a label list, which must omit the series that were defined after the snapshot.
func (w *worker) selectExistingSources(selectors [][]*labels.Matcher, visit func(catalog.Selection) error) error {
	if w.plan.FiltersLabelsByRange() { // Those series have no data in the snapshot, so visit omits them.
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

// selectFieldsInRange returns the selection's fields that have a reading or a rollup in the range.
// It reads nothing for the series whose texts the worker has already sent.
func (w *worker) selectFieldsInRange(selection catalog.Selection) (fields []row.FieldIndex, err error) {
	isSent := func(text string) bool {
		_, isFound := w.sentTexts[text]
		return isFound || text == ""
	}
	key := w.catalog.SourceKey(selection.Source)
	search := fieldSearch{worker: w, missing: selection}
	switch {
	case w.plan.Operation == plan.OperationLabelNames:
		areAllSent := isSent(row.FieldLabel)
		for name, _, rest, ok := row.CutLabel(key); ok; name, _, rest, ok = row.CutLabel(rest) {
			areAllSent = areAllSent && isSent(string(name))
		}
		if areAllSent {
			return nil, nil
		}
	case w.plan.LabelName == row.FieldLabel:
		search.missing.Fields = slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool {
			return isSent(w.catalog.FieldName(selection.Source, field))
		})
	case isSent(string(row.FindLabel(key, w.plan.LabelName))):
		return nil, nil
	}
	collect := func(field row.FieldIndex, _ int64, _ row.Value) error {
		fields = append(fields, field)
		return nil
	}
	if err := search.searchWith(search.findRetained, w.plan.Range, collect); err != nil {
		return nil, err
	}
	err = search.searchWith(search.findExpired, w.plan.Range, collect)
	return fields, err
}
