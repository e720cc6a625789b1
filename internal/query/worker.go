package query

import (
	"cmp"
	"context"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// Costs are in units of about one reading. They decide only how often a worker reads the clock.
const (
	seriesCost     = 64
	clockCheckCost = 4096
)

// maxRememberedTexts bounds the set with which a worker avoids sending a label name or value twice.
const maxRememberedTexts = 1 << 16

// worker is one goroutine of an execution. It processes one shard at a time.
type worker struct {
	*execution
	ctx     context.Context
	pacer   pacer
	cost    int
	buffers bufferCharge
	// hasEstimate means that buffers holds the result of reserveBuffers, not a measurement.
	hasEstimate bool
	encoder     pageEncoder
	output      seriesLock

	task     *shardTask
	snapshot *store.Snapshot
	catalog  *catalog.Catalog
	reader   *store.Reader
	source   row.SourceID

	aggregator *aggregator
	sentTexts  map[string]struct{}
}

func newWorker(ctx context.Context, owner *execution) *worker {
	w := &worker{execution: owner, ctx: ctx, pacer: pacer{account: owner.account}, output: seriesLock{semaphore: owner.outputSemaphore}}
	w.encoder.emit = w.emitPage
	w.encoder.isPacked = owner.plan.packsPages
	w.buffers.account = owner.account
	if owner.plan.evaluation != nil {
		w.aggregator = newAggregator(w)
	}
	return w
}

// run processes shards until none is left.
func (w *worker) run() (err error) {
	defer w.close(&err)
	w.encoder.page = acquireBuffer()
	defer func() { releaseBuffer(w.encoder.page) }()
	if err = w.pacer.resume(w.ctx); err != nil {
		return err
	}
	for task := w.takeTask(); task != nil; task = w.takeTask() {
		if err = w.processShard(task); err != nil {
			return reportDamagedShard(task.shard, err)
		}
		if w.hasEstimate {
			err = w.measureBuffers()
		}
		if err == nil && w.marksParts {
			err = w.emitPartEnd()
		}
		w.releaseTask(task)
		w.snapshot = nil
		if err != nil {
			return err
		}
	}
	if w.aggregator != nil {
		if err = w.aggregator.flushGroups(); err != nil {
			return err
		}
	}
	return w.encoder.emitPage(false)
}

// close must be deferred. It stops the other workers before it unlocks the output of a failed series.
func (w *worker) close(err *error) {
	if recovered := recover(); recovered != nil {
		*err = reportPanic(recovered)
	}
	if *err != nil {
		w.cancel(*err)
	}
	w.pacer.pause()
	w.output.unlock()
	w.buffers.release()
	if w.aggregator != nil {
		w.aggregator.releaseMemory()
	}
}

func (w *worker) emitPage(page []byte, unfinished bool) error {
	return w.writeOutput(unfinished, func() error { return w.writePage(page, unfinished) })
}

// emitPartEnd sends the last page of the current shard, and marks its part as complete.
func (w *worker) emitPartEnd() error {
	page := w.encoder.takePage(false)
	return w.writeOutput(false, func() error {
		if len(page) > 0 {
			if err := w.writePage(page, false); err != nil {
				return err
			}
		}
		w.markedTask = nil
		return w.sink.markPart([]topology.ShardID{w.task.shard}, true)
	})
}

// writePage requires w.output.
func (w *worker) writePage(page []byte, unfinished bool) error {
	if w.marksParts && w.markedTask != w.task {
		w.markedTask = w.task
		if err := w.sink.markPart([]topology.ShardID{w.task.shard}, false); err != nil {
			return err
		}
	}
	return w.sink.writePage(page, unfinished)
}

// writeOutput runs write, which may block, outside the worker's slice and with w.output. It keeps that lock if unfinished.
func (w *worker) writeOutput(unfinished bool, write func() error) error {
	w.pacer.pause()
	if w.snapshot != nil {
		w.startPinWatch()
	}
	if err := w.measureBuffers(); err != nil {
		return err
	}
	w.startHelpersIfDue()
	if err := w.output.lock(w.ctx); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if !unfinished {
		w.output.unlock()
	}
	return w.pacer.resume(w.ctx)
}

// charge accounts for work that was done. It is where a query is canceled, paced and parallelized.
func (w *worker) charge(cost int) error {
	w.cost += cost
	if w.cost < clockCheckCost {
		return nil
	}
	return w.endSliceIfDue()
}

func (w *worker) endSliceIfDue() error {
	w.cost = 0
	runqueue.ShareIfDelayed()
	if w.pacer.slot.Elapsed() < admission.SliceDuration {
		return nil
	}
	w.pacer.pause()
	if err := w.measureBuffers(); err != nil {
		return err
	}
	w.startHelpersIfDue()
	return w.pacer.resume(w.ctx)
}

// startHelpersIfDue runs between two slices.
func (w *worker) startHelpersIfDue() {
	threshold := parallelThreshold
	if w.plan.operation == operationLatest {
		threshold = latestParallelThreshold
	}
	if w.snapshot != nil && w.account.ServiceTime() >= threshold {
		w.startPinWatch()
		w.startHelpers(w.ctx, w.buffers.sizeBytes)
	}
}

// selectSources passes the query's series in one catalog to visit, source by source.
func (w *worker) selectSources(index *catalog.Catalog, visit func(catalog.Selection) error) (err error) {
	searchErr := index.SelectWithBudget(w.plan.Selectors, w.charge, func(selection catalog.Selection) bool {
		err = visit(selection)
		return err == nil
	})
	if err = cmp.Or(err, searchErr); err != nil {
		return err
	}
	return w.charge(seriesCost + index.SourceCount()/8)
}

func (w *worker) processShard(task *shardTask) error {
	w.task = task
	w.snapshot = task.snapshot
	w.catalog = task.snapshot.Catalog()
	w.reader = w.snapshot.NewReader()
	if w.plan.operation >= operationLabelNames {
		return w.listLabels()
	}
	if w.aggregator != nil {
		w.aggregator.evaluator.SetShard(w.snapshot, w.reader)
		if w.plan.hasCacheableGroups() {
			return w.aggregator.aggregateThroughCache(task)
		}
	}
	return w.processSources(task)
}

func (w *worker) processSources(task *shardTask) (err error) {
	if w.aggregator != nil {
		isServed, err := w.aggregator.aggregateRecent(task)
		if isServed || err != nil {
			return err
		}
	}
	if task.selections == nil {
		return w.selectSources(w.catalog, w.processSource)
	}
	for index := 0; index < len(task.selections) && err == nil; index++ {
		if w.plan.operation == operationLatest && index+1 < len(task.selections) {
			w.reader.PrefetchLatest(task.selections[index+1].Source)
		}
		err = w.processSource(task.selections[index])
	}
	return err
}

func (w *worker) processSource(selection catalog.Selection) (err error) {
	w.beginSource(selection.Source)
	// A PromQL expression would take expired readings for missing ones.
	if w.plan.operation <= operationLatest && w.plan.isPromQL() {
		if err = aggregate.CheckReadingsRetained(w.snapshot.Floors(), w.plan.Range); err != nil {
			return err
		}
	}
	switch w.plan.operation {
	case operationReadings:
		err = w.copyReadings(selection)
	case operationLatest:
		err = w.copyLatest(selection)
	case operationSeries:
		err = w.listSeries(selection)
	case operationGaps:
		err = w.listGaps(selection)
	default:
		err = w.aggregator.aggregateSource(selection)
	}
	if err == nil {
		err = w.finishSource()
	}
	if err != nil {
		return err
	}
	return w.charge(seriesCost * len(selection.Fields))
}

func (w *worker) beginSource(source row.SourceID) {
	w.source = source
	w.encoder.setSource(w.catalog.SourceKey(source))
}

// finishSource ends a series that spans pages, since other workers wait for that.
func (w *worker) finishSource() error {
	if !w.encoder.hasUnfinishedSeries {
		return nil
	}
	return w.encoder.emitPage(false)
}

func (w *worker) selectField(field row.FieldIndex) {
	w.encoder.setSeries(w.catalog.FieldName(w.source, field))
}

func (w *worker) copyReadings(selection catalog.Selection) error {
	current := -1
	return w.reader.Read(selection, w.plan.Range, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		if int(field) != current {
			current = int(field)
			w.selectField(field)
		}
		if err := w.encoder.appendReadings(timestamps, values); err != nil {
			return err
		}
		return w.charge(len(timestamps))
	})
}

// listGaps sends each gap as a reading whose timestamp is its start and whose value is its end.
func (w *worker) listGaps(selection catalog.Selection) error {
	if err := aggregate.CheckReadingsRetained(w.snapshot.Floors(), w.plan.Range); err != nil {
		return err
	}
	// A series whose readings are all deleted has no gaps, but one whose readings have expired does.
	var fields []row.FieldIndex
	var err error
	if w.snapshot.Floors().Readings != row.AllTime.Min {
		fields, err = w.selectExistingFields(selection)
	} else {
		err = w.reader.Latest(selection, row.AllTime, func(field row.FieldIndex, _ int64, _ row.Value) error {
			fields = append(fields, field)
			return nil
		})
	}
	for index := 0; index < len(fields) && err == nil; index++ {
		w.selectField(fields[index])
		err = w.listGapsOfSeries(catalog.Selection{Source: selection.Source, Fields: fields[index : index+1]})
	}
	return err
}

func (w *worker) listGapsOfSeries(selection catalog.Selection) error {
	previous := w.plan.Range.Min
	advance := func(timestamp int64) (err error) {
		if uint64(timestamp-previous) > uint64(w.plan.minGap) {
			err = w.encoder.appendReading(previous, row.IntValue(timestamp))
		}
		previous = timestamp
		return err
	}
	err := w.reader.Read(selection, w.plan.Range, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
		for _, timestamp := range timestamps {
			if err := advance(timestamp); err != nil {
				return err
			}
		}
		return w.charge(len(timestamps))
	})
	if err != nil {
		return err
	}
	return advance(w.plan.Range.Max + 1)
}

// listLabels sends label names or values from the catalog alone.
func (w *worker) listLabels() (err error) {
	send := func(text string) {
		if _, isSent := w.sentTexts[text]; !isSent && text != "" && err == nil {
			if w.sentTexts == nil || len(w.sentTexts) == maxRememberedTexts {
				w.sentTexts = map[string]struct{}{}
			}
			w.sentTexts[text] = struct{}{}
			err = w.encoder.appendText(text)
		}
	}
	listsNames := w.plan.operation == operationLabelNames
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
		selectors = allSeries
	}
	return w.selectExistingSources(selectors, func(selection catalog.Selection) error {
		cost := seriesCost + len(selection.Fields)
		if w.plan.filtersLabels() {
			selection.Fields, err = w.selectFieldsInRange(selection)
			if err != nil {
				return err
			} else if len(selection.Fields) == 0 {
				return w.charge(cost)
			}
		}
		if listsNames {
			send(row.FieldLabel)
		} else if w.plan.labelName == row.FieldLabel {
			for _, field := range selection.Fields {
				send(w.catalog.FieldName(selection.Source, field))
			}
		}
		for name, value, rest, ok := row.CutLabel(w.catalog.SourceKey(selection.Source)); ok; name, value, rest, ok = row.CutLabel(rest) {
			if listsNames {
				send(string(name))
			} else if string(name) == w.plan.labelName {
				send(string(value))
			}
		}
		if err != nil {
			return err
		}
		return w.charge(cost)
	})
}
