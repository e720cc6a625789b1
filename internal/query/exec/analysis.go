package exec

import (
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
)

// analyzeShard is processSources for a plan whose aggregation IsAnalysis.
func (w *worker) analyzeShard(task *shardTask) error {
	if w.aggregator != nil {
		if err := w.processSources(task); err != nil {
			return err
		}
		return w.aggregator.evaluator.FinishShard()
	}
	filter := &readingFilter{worker: w, memory: resources.Reservation{Budget: w.executor.budget}, spareMemory: resources.SpareCharge{Budget: w.executor.budget}}
	defer filter.memory.Release()
	defer filter.spareMemory.Release()
	filter.joiner = aggregate.NewJoiner(&w.plan.Aggregation, filter)
	filter.joiner.SetShard(w.snapshot, w.reader)
	if w.plan.Operation == plan.OperationLabelValues {
		return w.listSensors(filter.joiner)
	}
	return w.selectSources(w.catalog, filter.copySource)
}

// readingFilter sends the readings of one shard that satisfy the plan's conditions. It implements aggregate.Meter.
type readingFilter struct {
	*worker
	joiner      *aggregate.Joiner
	memory      resources.Reservation
	spareMemory resources.SpareCharge
}

func (f *readingFilter) ChargeWork(cost int) error { return f.charge(cost) }

func (f *readingFilter) ReserveMemory(sizeBytes int) error { return f.memory.Grow(sizeBytes) }

func (f *readingFilter) SpareMemory() aggregate.SpareMemory { return &f.spareMemory }

func (f *readingFilter) copySource(selection catalog.Selection) error {
	f.beginSource(selection.Source)
	err := f.joiner.SetSource(selection, f.plan.Range)
	f.reader.AnnounceFields(selection)
	for index := 0; index < len(selection.Fields) && err == nil; index++ {
		f.selectField(selection.Fields[index])
		series := catalog.Selection{Source: selection.Source, Fields: selection.Fields[index : index+1]}
		err = f.joiner.ReadSeries(f.reader, series, f.plan.Range, false, func(timestamps []int64, values *codec.Column) error {
			if err := f.encoder.AppendReadings(timestamps, values); err != nil {
				return err
			}
			return f.charge(len(timestamps))
		})
	}
	if err == nil {
		err = f.finishSource()
	}
	if err != nil {
		return err
	}
	return f.charge(seriesCost * len(selection.Fields))
}
