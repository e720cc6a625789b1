package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// allSeries replaces an empty list of selectors where the index alone cannot answer.
var allSeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, row.FieldLabel, "")}}

func (p *plan) filtersLabels() bool { return p.FiltersLabels && p.Range != row.AllTime }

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
	case w.plan.operation == operationLabelNames:
		areAllSent := isSent(row.FieldLabel)
		for name, _, rest, ok := row.CutLabel(key); ok; name, _, rest, ok = row.CutLabel(rest) {
			areAllSent = areAllSent && isSent(string(name))
		}
		if areAllSent {
			return nil, nil
		}
	case w.plan.labelName == row.FieldLabel:
		search.missing.Fields = slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool {
			return isSent(w.catalog.FieldName(selection.Source, field))
		})
	case isSent(string(row.FindLabel(key, w.plan.labelName))):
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
