// Package query answers reads from any node of a cluster.
//
// The node that receives a query coordinates it: it sends one request to each
// node that holds a needed shard. Those nodes filter and aggregate their
// shards and stream the result back. A method that returns nil has visited the
// complete answer; after an error the caller must discard what it received.
// Series arrive in no particular order, except groups, which are sorted.
//
// This package admits queries, and shares executions among equal ones. A query then passes through these:
//
//   - plan: the request, its selectors, and its encoding between nodes.
//   - fanout: the choice of replicas, relays, retries and cursors.
//   - exec: the work on one node's shards, with one file per operation, and the result cache.
//   - aggregate: buckets, groups and windows. A new aggregate function goes there.
//   - pages: the encoding of results between exec and fanout.
//   - format: JSON, CSV, line protocol, Parquet and Arrow for the client.
//   - gzipstream: their compression.
//
// Package resources accounts for the time and the memory that they use.
package query

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/query/shardwatch"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Service runs queries. It is safe for concurrent use.
type Service struct {
	config        Config
	budget        *resources.Budget
	dispatcher    *fanout.Dispatcher
	watcher       *shardwatch.Watcher // Nil without AttachWatcher.
	sharedAnswers sharingTable[PieceFlags]
	sharedFrames  sharingTable[byte]
	// suspendedCount is the number of tickets between Suspend and its resume.
	suspendedCount atomic.Int32
	metrics        struct {
		durations     *prometheus.HistogramVec
		failures      *prometheus.CounterVec
		refusals      prometheus.Counter // One of failures.
		sharedAnswers prometheus.Counter
		subscribers   prometheus.Gauge
	}
}

// NewService returns a Service, and registers it with config.Transport for the requests of other nodes.
func NewService(config Config) *Service {
	if config.Now == nil {
		config.Now = time.Now
	}
	budget := resources.NewBudget(config.Queue, config.Memory)
	s := &Service{config: config, budget: budget, dispatcher: fanout.NewDispatcher(config, budget)}
	factory := promauto.With(config.Registerer)
	s.metrics.durations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sensorlog_query_duration_seconds", Help: "Duration of the queries that this node coordinated.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"operation"})
	s.metrics.failures = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sensorlog_query_failures_total", Help: "Queries that this node coordinated and that failed.",
	}, []string{"reason"})
	s.metrics.refusals = s.metrics.failures.WithLabelValues(failureReasons[ErrOverloaded])
	s.metrics.sharedAnswers = factory.NewCounter(prometheus.CounterOpts{
		Name: "sensorlog_query_shared_answers_total", Help: "Queries of clients and nodes that were answered by one execution with equal ones.",
	})
	s.metrics.subscribers = factory.NewGauge(prometheus.GaugeOpts{Name: "sensorlog_query_subscribers", Help: "Answers of the change feed that this node sends."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sensorlog_query_running", Help: "Queries that this node coordinates or executes."},
		func() float64 { return float64(s.budget.QueryCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sensorlog_query_memory_bytes", Help: "Memory of buffers, groups, label sets and the flushed memtables that queries still read."},
		func() float64 { return float64(config.Memory.UsedBytes(memory.Queries)) })
	config.Transport.HandleExchange(fanout.PeerPath, s.newPeerHandler(fanout.PeerPath, s.executeShards))
	config.Transport.HandleExchange(fanout.RelayPath, s.newPeerHandler(fanout.RelayPath, s.dispatcher.RelayBranch))
	config.Transport.HandleExchange(fanout.SessionPath, s.dispatcher.ServeSessionLease)
	return s
}

// Now returns the cluster's time, from which relative times and default ends count.
func (s *Service) Now() time.Time { return s.config.Now() }

// OpenSession returns a context whose reads see one snapshot of each shard. They must not overlap in time. The caller must close the session.
func (s *Service) OpenSession(ctx context.Context) (context.Context, *Session) {
	return s.dispatcher.OpenSession(ctx)
}

// DeclareExtent states that the session of ctx reads only series that match selectors, of which an empty list means all.
// With the returned context, its reads ignore the shards that those series gain after the first read. The first declaration stays.
func DeclareExtent(ctx context.Context, selectors [][]*labels.Matcher) (context.Context, error) {
	request, err := RestrictRequest(ctx, Request{Selectors: selectors})
	return fanout.DeclareExtent(ctx, request.Selectors), err
}

// Readings visits every reading in the range.
func (s *Service) Readings(ctx context.Context, request Request, visit ReadingsVisitor) error {
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationReadings}, &pages.Decoder{VisitReadings: visit}, nil)
}

// Latest visits the last reading in the range of each series.
func (s *Service) Latest(ctx context.Context, request Request, visit LatestVisitor) error {
	return s.Silent(ctx, request, math.MaxInt64, visit)
}

// Silent is like Latest, but omits the series whose last reading in the range is after the timestamp since.
// It adds the series that a wrong clock or retention hides from Latest; see listSilentSeries.
func (s *Service) Silent(ctx context.Context, request Request, since int64, visit LatestVisitor) error {
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationLatest, LatestBefore: since}, &pages.Decoder{VisitLatest: visit}, nil)
}

// Gaps visits the intervals longer than maxGap between neighboring readings, or
// between a reading and an edge of the range, which must be bounded. Each
// timestamp is the start of a gap, and each value is its end as an integer.
func (s *Service) Gaps(ctx context.Context, request Request, maxGap time.Duration, visit ReadingsVisitor) error {
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationGaps, MinGap: maxGap}, &pages.Decoder{VisitReadings: visit}, nil)
}

// Aggregate visits the buckets that hold a numeric reading or, for the time-weighted functions, covered time.
func (s *Service) Aggregate(ctx context.Context, request Request, aggregation aggregate.Aggregation, visit BucketsVisitor) error {
	p := &plan.Plan{Request: request, Operation: plan.OperationAggregate, Aggregation: aggregation}
	run := func(visit BucketsVisitor) error {
		if aggregation.Grouping == nil {
			return s.run(ctx, p, &pages.Decoder{VisitBuckets: visit}, nil)
		}
		return s.runGrouped(ctx, p, visit)
	}
	if !aggregation.IsAnalysis() {
		return run(visit)
	}
	return s.runWithSensors(ctx, request, aggregation.Analysis, func(hasResult *bool) error {
		return run(func(series *Series, buckets []aggregate.Bucket) error {
			*hasResult = true
			return visit(series, buckets)
		})
	})
}

// Series visits the series that have a reading in the range. Request.MaxSeries does not apply.
func (s *Service) Series(ctx context.Context, request Request, visit func(*Series) error) error {
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationSeries}, &pages.Decoder{VisitSeries: visit}, nil)
}

// LabelNames returns the sorted label names of the matching series, or of all
// series if there is no selector. Only Request.FiltersLabels makes the range count.
func (s *Service) LabelNames(ctx context.Context, request Request) ([]string, error) {
	return s.collectTexts(ctx, &plan.Plan{Request: request, Operation: plan.OperationLabelNames})
}

// LabelValues is like LabelNames, for the values of one label.
func (s *Service) LabelValues(ctx context.Context, request Request, name string) ([]string, error) {
	return s.collectTexts(ctx, &plan.Plan{Request: request, Operation: plan.OperationLabelValues, LabelName: name})
}

func (s *Service) collectTexts(ctx context.Context, p *plan.Plan) ([]string, error) {
	const entryBytes = 64
	texts := map[string]struct{}{}
	reserved := resources.Reservation{Budget: s.budget}
	defer reserved.Release()
	addText := func(text []byte) error {
		if _, isKnown := texts[string(text)]; isKnown {
			return nil
		}
		texts[string(text)] = struct{}{}
		return reserved.Grow(len(text) + entryBytes)
	}
	if err := s.run(ctx, p, &pages.Decoder{VisitText: addText}, nil); err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(texts)), nil
}

var failureReasons = map[error]string{
	ErrInvalid: "invalid", ErrLimit: "limit", ErrOverloaded: "overloaded", ErrUnavailable: "unavailable", ErrTimeout: "timeout",
}

func (s *Service) run(ctx context.Context, p *plan.Plan, decoder *pages.Decoder, finish fanout.Finisher) (err error) {
	start := time.Now()
	decoder.DecoderBuffers = pages.DecoderBuffersPool.Get().(*pages.DecoderBuffers)
	defer pages.DecoderBuffersPool.Put(decoder.DecoderBuffers)
	s.budget.QueryCount.Add(1)
	defer s.budget.QueryCount.Add(-1)
	if p.Aggregation.IsAnalysis() {
		layout := s.config.Router.Layout()
		p.Aggregation.ShardKey, p.Aggregation.FarmKey, err = layout.ShardKey, scope.FindFarmKey(layout), s.checkAnalysisFormat()
	}
	if err == nil {
		err = restrictPlan(ctx, p)
	}
	if err == nil {
		p.SetDefaultNow(s.config.Now)
		err = p.Prepare()
	}
	if err == nil {
		err = s.dispatcher.VisitShards(ctx, p, decoder, finish)
	}
	s.metrics.durations.WithLabelValues(plan.OperationNames[p.Operation]).Observe(time.Since(start).Seconds())
	if err != nil {
		for kind, reason := range failureReasons {
			if errors.Is(err, kind) {
				s.metrics.failures.WithLabelValues(reason).Inc()
			}
		}
		err = restrictError(ctx, err)
	}
	return err
}

// ListCurrentShards returns shards that hold every acknowledged reading that request matches.
func (s *Service) ListCurrentShards(request Request) []topology.ShardID {
	return s.config.Router.ListCurrentShards(request.Selectors)
}

// Windows visits the result of windows.Function for each series. Timestamps are
// in milliseconds, so those of WindowReadings may repeat. request.Range is ignored.
func (s *Service) Windows(ctx context.Context, request Request, windows aggregate.Windows, visit ReadingsVisitor) error {
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationWindows, Windows: windows}, &pages.Decoder{VisitReadings: visit}, nil)
}

// LatestInWindow is Latest for the time that windows span. Its timestamps are in nanoseconds.
func (s *Service) LatestInWindow(ctx context.Context, request Request, windows aggregate.Windows, visit LatestVisitor) error {
	p := &plan.Plan{Request: request, Operation: plan.OperationLatest, LatestBefore: math.MaxInt64, Windows: windows}
	return s.run(ctx, p, &pages.Decoder{VisitLatest: visit}, nil)
}

// ReadingsInWindow is Readings for the time that windows span. Its timestamps are in nanoseconds.
func (s *Service) ReadingsInWindow(ctx context.Context, request Request, windows aggregate.Windows, visit ReadingsVisitor) error {
	p := &plan.Plan{Request: request, Operation: plan.OperationReadings, Windows: windows}
	return s.run(ctx, p, &pages.Decoder{VisitReadings: visit}, nil)
}

// AggregateWindows is like Windows, but combines the numeric results of the series in each group.
// A bucket holds one result per series, and its Start is the end of the window in milliseconds.
func (s *Service) AggregateWindows(ctx context.Context, request Request, windows aggregate.Windows, functions []aggregate.Function, grouping aggregate.Grouping,
	visit BucketsVisitor,
) error {
	aggregation := aggregate.Aggregation{Functions: functions, Grouping: &grouping}
	return s.runGrouped(ctx, &plan.Plan{Request: request, Operation: plan.OperationWindows, Windows: windows, Aggregation: aggregation}, visit)
}
