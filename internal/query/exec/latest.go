package exec

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

const (
	// A batch gets its first batchStepBytes in any case, and further steps from spare memory.
	batchStepBytes = 128 << 10
	// maxBatchBytes covers a shard's part of a farm's panel.
	maxBatchBytes = 4 << 20
	// A worker's buffers are charged once it has written a row above maxUnchargedRowBytes as pages.
	maxUnchargedRowBytes = 64 << 10
)

// latestOutput collects the latest readings of a shard for a coordinator on the same node. That gets them only once
// the shard has been read to its end, so a failure before then leaves it nothing to take back.
type latestOutput struct {
	sink  pages.BatchSink // Nil if the execution writes only pages.
	batch *pages.LatestBatch
	// limitBytes is the size up to which batch may grow. It is 0 once the current shard has outgrown it, and is written as pages.
	limitBytes int
	memory     resources.SpareCharge
	// rowBytes is the size of the largest row that was not added to batch. The worker holds it while a page waits for the client.
	rowBytes int
}

func (w *worker) openLatestOutput() {
	if sink, isLocal := w.sink.(pages.BatchSink); isLocal && w.plan.Operation == plan.OperationLatest && sink.AcceptsBatches() {
		w.latest = latestOutput{sink: sink, batch: pages.AcquireLatestBatch(), limitBytes: batchStepBytes, memory: resources.SpareCharge{Budget: w.executor.budget}}
	}
}

func (o *latestOutput) close() {
	if o.sink != nil {
		o.batch.Release()
		o.memory.Release()
	}
}

// reserveBytes reports whether the batch has room for growthBytes.
func (o *latestOutput) reserveBytes(growthBytes int) bool {
	for sizeBytes := o.batch.SizeBytes() + growthBytes; o.limitBytes < sizeBytes; o.limitBytes += batchStepBytes {
		if sizeBytes > maxBatchBytes || !o.memory.TryGrow(batchStepBytes) {
			return false
		}
	}
	return true
}

// copyLatest writes the selection as one row, or as several if its strings are large.
func (w *worker) copyLatest(selection catalog.Selection) error {
	err := w.copyLatestRow(selection)
	if err != nil && errors.Is(err, latest.ErrLargeRow) {
		return w.reader.VisitHalves(selection, w.copyLatest)
	}
	return err
}

func (w *worker) copyLatestRow(selection catalog.Selection) error {
	if w.plan.ListsSilentSeries() {
		return w.listSilentSeries(selection)
	}
	readings, err := w.reader.FindLatestRow(selection, w.plan.Range)
	if err != nil {
		return err
	}
	return w.writeLatestRow(readings)
}

// writeLatestRow adds the readings of the current source to the result.
func (w *worker) writeLatestRow(readings *latest.Row) error {
	output := &w.latest
	if output.limitBytes > 0 && output.reserveBytes(pages.MeasureRow(w.sourceKey, readings)) {
		output.batch.AddRow(w.sourceKey, readings)
		return nil
	}
	output.rowBytes = max(output.rowBytes, readings.SumCapacity())
	if output.limitBytes > 0 {
		output.limitBytes = 0
		output.memory.Release()
		if err := w.encoder.MoveBatch(output.batch); err != nil {
			return err
		}
	}
	readings.PrefetchPinned()
	return w.encoder.AppendLatestRow(readings)
}

// emitBatch passes on the result of the shard that has just been read, and releases task before that can block.
func (w *worker) emitBatch(task *shardTask) error {
	w.releaseTask(task)
	w.snapshot = nil
	if w.marksParts {
		w.startPinWatch()
	}
	defer w.latest.batch.Reset()
	return w.writeOutput(false, func() error { return w.latest.sink.WriteBatch(task.shard, w.latest.batch) })
}
