package aggregate

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// SummarizeRecent reads all selections of the shard at once through the store's window cache, or returns nil if that
// does not suit them. It requires Plan.SuitsWindowCache. key identifies the selectors. Pass the result to WriteRecentGroups
// if it has GroupNames, and otherwise to WriteRecentSource.
func (e *Evaluator) SummarizeRecent(key []byte, selections []catalog.Selection, acceptsLaterState bool) (*store.WindowResult, error) {
	query := store.WindowQuery{Selections: selections, Times: e.plan.Range, LocateBucket: e.locator.locate, AcceptsLaterState: acceptsLaterState}
	if grouping := e.plan.aggregation.Grouping; grouping != nil && e.windower == nil {
		key = wire.AppendBool(key, grouping.Without)
		for _, label := range grouping.Labels {
			key = wire.AppendBytes(key, []byte(label))
		}
		query.AppendGroup = func(dst []byte, source row.SourceID, field row.FieldIndex) []byte {
			e.beginSource(source)
			dst = wire.AppendBytes(dst, e.groupKey)
			if grouping.keepsLabel(row.FieldLabel) {
				dst = append(dst, e.catalog.FieldName(source, field)...)
			}
			return dst
		}
	}
	query.Key = string(key)
	result, err := e.reader.SummarizeWindow(&query)
	if result != nil && e.plan.needsSum() {
		for index := range result.Summaries {
			if HasCancellation(&result.Summaries[index]) { // Its correction needs single series, and the state of the snapshot.
				return nil, err
			}
		}
	}
	return result, err
}

// WriteRecentGroups outputs all groups of result.
func (e *Evaluator) WriteRecentGroups(result *store.WindowResult) error {
	for group, name := range result.GroupNames {
		decoder := wire.NewDecoder([]byte(name))
		e.groupKey = append(e.groupKey[:0], decoder.Bytes()...)
		e.groupName = append(e.groupName[:0], decoder.FixedBytes(decoder.Len())...)
		e.hasField = true // With an unchanged field, addSummary keeps the group's name.
		if err := e.addRecentBuckets(result, group, e.field); err != nil {
			return err
		}
		if err := e.finishSource(); err != nil {
			return err
		}
	}
	return nil
}

// WriteRecentSource outputs the series of selection. firstSeries is the number of series in the selections before it.
func (e *Evaluator) WriteRecentSource(result *store.WindowResult, selection catalog.Selection, firstSeries int) error {
	e.beginSource(selection.Source)
	for index, field := range selection.Fields {
		if err := e.addRecentBuckets(result, firstSeries+index, field); err != nil {
			return err
		}
	}
	return e.finishSource()
}

// addRecentBuckets adds the non-empty buckets of one group of result.
func (e *Evaluator) addRecentBuckets(result *store.WindowResult, group int, field row.FieldIndex) (err error) {
	for index := group; index < len(result.Summaries) && err == nil; index += result.GroupCount {
		switch summary := &result.Summaries[index]; {
		case summary.Count == 0:
		case e.windower != nil:
			err = e.windower.addWindow(field, 0, summary)
		default:
			err = e.addSummary(field, 0, summary)
		}
	}
	return err
}
