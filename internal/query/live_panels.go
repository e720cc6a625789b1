package query

import (
	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// aggregateLiveWindow processes all of a shard's series at once through the store's window cache, if that suits the plan.
func (w *worker) aggregateLiveWindow(task *shardTask) (isServed bool, err error) {
	a := w.aggregator
	p := w.plan
	switch {
	case a == nil || p.statistics&(statisticDirection|statisticIntegral) != 0:
		return false, nil
	case p.operation == operationWindows && (p.windows.Count > 1 || p.windows.Function < WindowCount || p.windows.Function > WindowLast):
		return false, nil
	}
	if task.selections == nil { // The execution could not retain those of all shards. They are dropped with the task.
		if _, err := new(selectionList).searchCatalog(w, task, maxRetainedSelections); err != nil {
			return false, err
		}
	}
	if len(task.selections) < 2 {
		return false, nil
	}
	// A part of the plan must agree with the other parts, and with the revision that the result cache records.
	query := store.WindowQuery{Selections: task.selections, Times: p.Range, LocateBucket: a.locator.locate, AcceptsLaterState: !a.isCacheable()}
	key := appendSelectors(make([]byte, 0, 128), p.Selectors)
	grouping := p.aggregation.Grouping
	isGrouped := p.operation == operationAggregate && grouping != nil
	if isGrouped {
		key = appendStrings(wire.AppendBool(key, grouping.Without), grouping.Labels...)
		query.AppendGroup = func(dst []byte, source row.SourceID, field row.FieldIndex) []byte {
			a.groupKey = appendGroupKey(a.groupKey[:0], w.catalog.SourceKey(source), grouping)
			dst = wire.AppendBytes(dst, a.groupKey)
			if grouping.keepsLabel(row.FieldLabel) {
				dst = append(dst, w.catalog.FieldName(source, field)...)
			}
			return dst
		}
	}
	query.Key = string(key)
	result, err := w.reader.SummarizeWindow(&query)
	switch {
	case result == nil:
		return false, err
	case isGrouped:
		err = w.sendWindowGroups(result)
	default:
		err = w.sendWindowSeries(task.selections, result)
	}
	if err != nil {
		return true, err
	}
	return true, w.endSliceIfDue() // Building a window takes several slices.
}

// visitWindowBuckets visits the non-empty buckets of one group.
func visitWindowBuckets(result *store.WindowResult, group int, field row.FieldIndex, visit func(row.FieldIndex, int64, *rollup.Summary) error) (err error) {
	for index := group; index < len(result.Summaries) && err == nil; index += result.GroupCount {
		if summary := &result.Summaries[index]; summary.Count > 0 {
			err = visit(field, 0, summary)
		}
	}
	return err
}

func (w *worker) sendWindowGroups(result *store.WindowResult) error {
	a := w.aggregator
	for group, name := range result.GroupNames {
		decoder := wire.NewDecoder([]byte(name))
		a.groupKey = append(a.groupKey[:0], decoder.Bytes()...)
		a.groupName = append(a.groupName[:0], decoder.FixedBytes(decoder.Len())...)
		a.hasField = true // With an unchanged field, addSummary keeps the group's name.
		err := visitWindowBuckets(result, group, a.field, a.addSummary)
		a.hasField = false
		if err != nil {
			return err
		}
		if err := a.flushBuckets(); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) sendWindowSeries(selections []catalog.Selection, result *store.WindowResult) error {
	a := w.aggregator
	visit := a.addSummary
	finish := a.finishBuckets
	if w.windower != nil {
		visit = w.windower.addWindow
		finish = w.windower.finishSeries
	}
	series := 0
	for _, selection := range selections {
		w.source = selection.Source
		if w.plan.aggregation.Grouping == nil {
			w.encoder.setSource(w.catalog.SourceKey(w.source))
		}
		a.selectGroup(w.source)
		for _, field := range selection.Fields {
			if err := visitWindowBuckets(result, series, field, visit); err != nil {
				return err
			}
			series++
		}
		err := finish()
		a.hasField = false
		if err == nil && w.encoder.hasUnfinishedSeries { // Other workers wait for the end of the series.
			err = w.encoder.emitPage(false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
