package exec

import (
	"cmp"
	"context"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// Costs are in units of about one reading. They decide only how often a worker reads the clock.
const (
	seriesCost       = 64
	latestSeriesCost = 16
	clockCheckCost   = 4096
)

// A worker that reads a long range waits for its memory.
const (
	maxWorkerWait      = 2 * time.Second
	workerPollInterval = 5 * time.Millisecond
)

// worker is one goroutine of an execution. It processes one shard at a time.
type worker struct {
	*execution
	ctx     context.Context
	pacer   resources.Pacer
	cost    int
	buffers resources.BufferCharge
	// hasEstimate means that buffers holds the result of reserveBuffers, not a measurement.
	hasEstimate bool
	encoder     pages.Encoder
	latest      latestOutput
	output      pages.SeriesLock

	task      *shardTask
	snapshot  *store.Snapshot
	catalog   *catalog.Catalog
	reader    *store.Reader
	source    row.SourceID
	sourceKey []byte

	aggregator *aggregator
	changes    *changeSender
	sentTexts  map[string]struct{}
}

func newWorker(ctx context.Context, owner *execution) *worker {
	w := &worker{execution: owner, ctx: ctx, pacer: resources.Pacer{Account: owner.account}, output: pages.SeriesLock{Semaphore: owner.outputSemaphore}}
	w.encoder.Emit = w.emitPage
	w.encoder.IsPacked, w.encoder.EditsNames = owner.plan.PacksPages, !owner.plan.NeedsWholeNames
	w.buffers.Account = owner.account
	if owner.plan.Evaluation != nil {
		w.aggregator = newAggregator(w)
	}
	if owner.plan.Operation == plan.OperationChanges {
		w.changes = &changeSender{worker: w}
	}
	return w
}

// run processes shards until none is left.
func (w *worker) run() (err error) {
	defer w.close(&err)
	w.encoder.Page = pages.AcquireBuffer()
	defer func() { pages.ReleaseBuffer(w.encoder.Page) }()
	w.openLatestOutput()
	defer w.latest.close()
	if w.changes != nil {
		w.changes.output.Page = pages.AcquireBuffer()
		defer func() { pages.ReleaseBuffer(w.changes.output.Page) }()
	}
	if err = w.pacer.Resume(w.ctx); err != nil {
		return err
	}
	for task := w.takeTask(); task != nil; task = w.takeTask() {
		if err = w.processShard(task); err != nil {
			return plan.ReportDamagedShard(task.shard, err)
		}
		if err = w.finishShard(task); err != nil {
			return err
		}
	}
	if w.aggregator != nil {
		if err = w.aggregator.flushGroups(); err != nil {
			return err
		}
	}
	if w.changes != nil {
		return w.changes.flushPage()
	}
	return w.encoder.EmitPage(false)
}

// finishShard ends the result of task, and releases it.
func (w *worker) finishShard(task *shardTask) (err error) {
	if w.latest.limitBytes > 0 {
		return w.emitBatch(task)
	}
	if w.latest.sink != nil {
		w.latest.limitBytes = batchStepBytes
	}
	if w.hasEstimate {
		err = w.measureBuffers()
	}
	if err == nil && w.marksParts {
		err = w.emitPartEnd()
	}
	w.releaseTask(task)
	w.snapshot = nil
	return err
}

// close must be deferred. It stops the other workers before it unlocks the output of a failed series.
func (w *worker) close(err *error) {
	if recovered := recover(); recovered != nil {
		*err = plan.ReportPanic(recovered)
	}
	if *err != nil {
		w.cancel(*err)
	}
	w.pacer.Pause()
	w.output.Unlock()
	w.buffers.Release()
	if w.aggregator != nil {
		w.aggregator.releaseMemory()
	}
}

func (w *worker) emitPage(page []byte, unfinished bool) error {
	return w.writeOutput(unfinished, func() error { return w.writePage(page, unfinished) })
}

// emitPartEnd sends the last page of the current shard, and marks its part as complete.
func (w *worker) emitPartEnd() error {
	page := w.encoder.TakePage(false)
	return w.writeOutput(false, func() error {
		if len(page) > 0 {
			if err := w.writePage(page, false); err != nil {
				return err
			}
		}
		w.markedTask = nil
		return w.sink.MarkPart([]topology.ShardID{w.task.shard}, true)
	})
}

// writePage requires w.output.
func (w *worker) writePage(page []byte, unfinished bool) error {
	if w.marksParts && w.markedTask != w.task {
		w.markedTask = w.task
		if err := w.sink.MarkPart([]topology.ShardID{w.task.shard}, false); err != nil {
			return err
		}
	}
	return w.sink.WritePage(page, unfinished)
}

// writeOutput runs write, which may block, outside the worker's slice and with w.output. It keeps that lock if unfinished.
func (w *worker) writeOutput(unfinished bool, write func() error) error {
	w.pacer.Pause()
	if w.snapshot != nil {
		w.startPinWatch()
	}
	if err := w.measureBuffers(); err != nil {
		return err
	}
	w.startHelpersIfDue()
	if err := w.output.Lock(w.ctx); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if !unfinished {
		w.output.Unlock()
	}
	return w.pacer.Resume(w.ctx)
}

// waitForObject waits outside the worker's slice. Other workers take the query's next shards meanwhile.
func (w *worker) waitForObject(wait func()) error {
	w.pacer.Pause()
	w.startPinWatch()
	w.startHelpers(w.ctx, w.buffers.SizeBytes)
	wait()
	return w.pacer.Resume(w.ctx)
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
	if w.pacer.Slot.Elapsed() < admission.SliceDuration {
		return nil
	}
	w.pacer.Pause()
	if err := w.measureBuffers(); err != nil {
		return err
	}
	w.startHelpersIfDue()
	return w.pacer.Resume(w.ctx)
}

// startHelpersIfDue runs between two slices.
func (w *worker) startHelpersIfDue() {
	threshold := parallelThreshold
	if w.plan.Operation == plan.OperationLatest {
		threshold = latestParallelThreshold
	}
	if w.snapshot != nil && w.account.ServiceTime() >= threshold {
		w.startPinWatch()
		w.startHelpers(w.ctx, w.buffers.SizeBytes)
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
	if w.snapshot.HasStubs() {
		w.reader.SetObjectAccess(store.ObjectAccess{Context: w.ctx, Block: w.waitForObject})
	}
	if err := w.checkWholeRange(); err != nil {
		return err
	}
	if w.changes != nil {
		return w.changes.sendChanges(task)
	}
	if w.plan.Operation >= plan.OperationLabelNames && !w.plan.Aggregation.IsAnalysis() {
		return w.listLabels()
	}
	if w.aggregator != nil {
		w.aggregator.evaluator.SetShard(w.snapshot, w.reader)
		if hasCacheableGroups(w.plan) {
			return w.aggregator.aggregateThroughCache(task)
		}
	}
	if w.plan.Aggregation.IsAnalysis() {
		return w.analyzeShard(task)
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
		if w.plan.Operation == plan.OperationLatest && index%latest.PrefetchedSources == 0 {
			w.reader.PrefetchLatest(task.selections[index:])
		}
		err = w.processSource(task.selections[index])
	}
	return err
}

func (w *worker) processSource(selection catalog.Selection) (err error) {
	w.beginSource(selection.Source)
	if w.plan.RefusesExpiredReadings() {
		if err = aggregate.CheckReadingsRetained(w.snapshot.FindFloors(selection), w.plan.Range); err != nil || w.plan.ChecksRetention {
			return cmp.Or(err, w.charge(seriesCost))
		}
	}
	switch w.plan.Operation {
	case plan.OperationReadings:
		if err = w.checkConditionFields(selection); err == nil {
			err = w.copyReadings(selection)
		}
	case plan.OperationLatest:
		err = w.copyLatest(selection)
	case plan.OperationSeries:
		err = w.listSeries(selection)
	case plan.OperationGaps:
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
	if w.plan.Operation == plan.OperationLatest {
		return w.charge(seriesCost + latestSeriesCost*len(selection.Fields))
	}
	return w.charge(seriesCost * len(selection.Fields))
}

func (w *worker) beginSource(source row.SourceID) {
	w.source = source
	w.sourceKey = w.catalog.SourceKey(source)
	w.encoder.SetSource(w.sourceKey)
}

// finishSource ends a series that spans pages, since other workers wait for that.
func (w *worker) finishSource() error {
	if !w.encoder.HasUnfinishedSeries {
		return nil
	}
	return w.encoder.EmitPage(false)
}

func (w *worker) selectField(field row.FieldIndex) {
	w.encoder.SetSeries(w.catalog.FieldName(w.source, field))
}

// reserveBuffers charges what recent workers needed for a long range, before this one allocates it.
func (w *worker) reserveBuffers() error {
	if !w.plan.HasLongRange() || w.plan.Operation == plan.OperationLatest || w.plan.Operation >= plan.OperationSeries {
		return nil
	}
	w.hasEstimate = true
	deadline := time.Now().Add(maxWorkerWait)
	for {
		err := w.buffers.Resize(int(w.executor.budget.LongWorkerBytes.Load()))
		if err == nil || w.ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		w.buffers.Release()
		time.Sleep(workerPollInterval)
	}
}

// measureBuffers charges the worker's current buffers. Those for the latest values of small sources are negligible.
func (w *worker) measureBuffers() error {
	if w.snapshot == nil || w.reader == nil || w.plan.Operation == plan.OperationLatest && w.latest.rowBytes <= maxUnchargedRowBytes {
		return nil
	}
	sizeBytes := w.reader.EstimateBytes() + w.latest.rowBytes // The row may be a cache entry that has been evicted.
	if w.aggregator != nil {
		sizeBytes += resources.AggregatorBytes
	}
	if w.hasEstimate {
		w.hasEstimate = false
		average := &w.executor.budget.LongWorkerBytes
		average.Store((3*average.Load() + int64(sizeBytes)) / 4) // A lost update is harmless.
	}
	w.buffers.IsRunning = true
	return w.buffers.Resize(sizeBytes)
}
