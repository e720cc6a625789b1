package exec

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// aggregator connects a worker's aggregate.Evaluator to its pages, its groups and the result cache. It implements aggregate.Output.
type aggregator struct {
	*worker
	evaluator *aggregate.Evaluator
	// part is the query's aggregate.Plan, or the part of it that the result cache lacks.
	part            *aggregate.Plan
	field           row.FieldIndex // Of the current series.
	evaluatorMemory resources.Reservation
	spareMemory     resources.SpareCharge

	groups      GroupTable
	shardGroups *GroupTable // Those of the current shard, if they are to be cached.
	cacheQuery  string      // See resultKey.

	recorder seriesRecorder
}

func newAggregator(owner *worker) *aggregator {
	empty := resources.Reservation{Budget: owner.executor.budget}
	a := &aggregator{worker: owner, part: owner.plan.Evaluation, evaluatorMemory: empty, groups: GroupTable{Memory: empty}}
	a.recorder = seriesRecorder{cacheableBuckets: countCacheableBuckets(owner.plan), memory: empty}
	a.spareMemory.Budget = owner.executor.budget
	a.evaluator = aggregate.NewEvaluator(a.part, a)
	return a
}

func (a *aggregator) releaseMemory() {
	a.groups.Memory.Release()
	a.evaluatorMemory.Release()
	a.spareMemory.Release()
}

func (a *aggregator) setPart(part *aggregate.Plan) {
	a.part = part
	a.evaluator.SetPlan(part)
}

func (a *aggregator) BeginSeries(field row.FieldIndex) {
	a.field = field
	a.recorder.lastSentTimestamp = math.MinInt64
	a.selectField(field)
}

func (a *aggregator) WriteBuckets(buckets []aggregate.Bucket) error {
	if a.recorder.records != nil {
		return a.recordBuckets(buckets)
	}
	return a.encoder.AppendBuckets(buckets, a.part.Statistics())
}

func (a *aggregator) WritePoints(timestamps []int64, values *codec.Column) error {
	if a.recorder.records != nil {
		return a.recordPoints(timestamps, values)
	}
	return a.encoder.AppendReadings(timestamps, values)
}

// WriteGroup merges buckets into the current shard's groups while those can be cached, and otherwise into the worker's.
func (a *aggregator) WriteGroup(key, name []byte, buckets []aggregate.Bucket) error {
	if len(buckets) == 0 {
		return nil
	}
	maxBytes := a.executor.budget.LimitBytes / workerMemoryDivisor
	if a.shardGroups != nil {
		err := a.shardGroups.Add(key, name, buckets, a.part.Statistics())
		if err != nil || a.shardGroups.Memory.Bytes > min(maxBytes, maxShardResultBytes) {
			_, err = a.releaseShardGroups()
		}
		return err
	}
	err := a.groups.Add(key, name, buckets, a.part.Statistics())
	if err != nil || a.groups.Memory.Bytes > maxBytes {
		return a.flushGroups()
	}
	return nil
}

func (a *aggregator) ChargeWork(cost int) error { return a.charge(cost) }

func (a *aggregator) ReserveMemory(sizeBytes int) error { return a.evaluatorMemory.Grow(sizeBytes) }

func (a *aggregator) SpareMemory() aggregate.SpareMemory { return &a.spareMemory }

// flushGroups sends the partial groups, which the coordinator merges.
func (a *aggregator) flushGroups() error {
	return a.groups.Drain(a.encoder.NewGroupVisitor(a.part.Statistics()))
}

// aggregateRecent processes all of a shard's series at once through the store's window cache, if that suits the plan.
func (a *aggregator) aggregateRecent(task *shardTask) (isServed bool, err error) {
	if !a.part.SuitsWindowCache() {
		return false, nil
	}
	if task.selections == nil { // The execution could not retain those of all shards. They are dropped with the task.
		if _, err := new(selectionList).searchCatalog(a.worker, task, maxRetainedSelections); err != nil {
			return false, err
		}
	}
	if len(task.selections) < 2 {
		return false, nil
	}
	// A part of the plan must agree with the other parts, and with the revision that the result cache records.
	// A held snapshot must agree with the other reads of its session. For any other task, a later state is like a renewed snapshot.
	acceptsLaterState := !hasCacheableGroups(a.plan) && !task.isHeld
	result, err := a.evaluator.SummarizeRecent(plan.AppendSelectors(make([]byte, 0, 128), a.plan.Selectors), task.selections, acceptsLaterState)
	switch {
	case result == nil:
		return false, err
	case result.GroupNames != nil:
		err = a.evaluator.WriteRecentGroups(result)
	default:
		err = a.writeRecentSeries(task.selections, result)
	}
	if err != nil {
		return true, err
	}
	return true, a.endSliceIfDue() // Building a window takes several slices.
}

func (a *aggregator) writeRecentSeries(selections []catalog.Selection, result *store.WindowResult) error {
	seriesCount := 0
	for _, selection := range selections {
		if a.plan.Aggregation.Grouping == nil {
			a.beginSource(selection.Source)
		}
		if err := a.evaluator.WriteRecentSource(result, selection, seriesCount); err != nil {
			return err
		}
		if err := a.finishSource(); err != nil {
			return err
		}
		seriesCount += len(selection.Fields)
	}
	return nil
}
