// Package query answers reads from any node of a cluster.
//
// The node that receives a query coordinates it: it sends one request to each
// node that holds a needed shard. Those nodes filter and aggregate their
// shards and stream the result back. A method that returns nil has visited the
// complete answer; after an error the caller must discard what it received.
// Series arrive in no particular order, except groups, which are sorted.
package query

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const cachePartitionCount = 16

// Engine is the part of engine.Engine that queries use.
type Engine interface {
	Read(ctx context.Context, shards []topology.ShardID, linearizable bool) []replica.ReadResult
	ReadWithPeers(ctx context.Context, shards []topology.ShardID) []replica.ReadResult
	FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID
}

// Transport is the part of transport.Transport that queries use.
type Transport interface {
	HandleExchange(path string, handler transport.ExchangeHandler)
	Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Router    Router
	Node      topology.NodeID
	Engine    Engine
	Transport Transport
	// Placement returns the nodes that hold a replica of shard.
	Placement func(shard topology.ShardID) []topology.NodeID
	// IsMoveTarget reports whether a move in progress adds this node to shard. It may be nil.
	IsMoveTarget func(shard topology.ShardID) bool
	Queue        *admission.Queue
	// Memory is the node's budget. One query may use half of the class memory.Queries.
	Memory     *memory.Budget
	Registerer prometheus.Registerer // May be nil.
}

// Service runs queries. It is safe for concurrent use.
type Service struct {
	config             Config
	retryTimeout       time.Duration
	maxHeldBytes       int
	memory             memoryBudget
	pinned             pinnedMemtables
	results            *resultCache
	health             healthTable
	isSearchingLeaders atomic.Bool // searchLeaders is running.
	streamedPartCount  atomic.Int64
	sharedAnswers      sharingTable[bool]
	sharedFrames       sharingTable[byte]
	metrics            struct {
		durations     *prometheus.HistogramVec
		failures      *prometheus.CounterVec
		refusals      prometheus.Counter // One of failures.
		retries       prometheus.Counter
		sharedAnswers prometheus.Counter
	}
}

// NewService returns a Service, and registers it with config.Transport for the requests of other nodes.
func NewService(config Config) *Service {
	s := &Service{config: config, retryTimeout: defaultRetryTimeout, memory: memoryBudget{node: config.Memory, limitBytes: config.Memory.LimitBytes(memory.Queries)}}
	s.maxHeldBytes = defaultMaxHeldBytes
	s.memory.longWorkerBytes.Store(initialLongWorkerBytes)
	config.Queue.SetGate(admission.LongQuery, s.memory.hasSpareMemory)
	s.results = cache.New[resultKey, *shardResult](config.Memory, cachePartitionCount)
	factory := promauto.With(config.Registerer)
	s.metrics.durations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sensorlog_query_duration_seconds", Help: "Duration of the queries that this node coordinated.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"operation"})
	s.metrics.failures = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sensorlog_query_failures_total", Help: "Queries that this node coordinated and that failed.",
	}, []string{"reason"})
	s.metrics.refusals = s.metrics.failures.WithLabelValues(failureReasons[ErrOverloaded])
	s.metrics.retries = factory.NewCounter(prometheus.CounterOpts{
		Name: "sensorlog_query_retries_total", Help: "Repeated requests for shards that did not answer.",
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "sensorlog_query_streamed_parts_total", Help: "Results of shards that were too large to hold back until their end.",
	}, func() float64 { return float64(s.streamedPartCount.Load()) })
	s.metrics.sharedAnswers = factory.NewCounter(prometheus.CounterOpts{
		Name: "sensorlog_query_shared_answers_total", Help: "Queries of clients and nodes that were answered by one execution with equal ones.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sensorlog_query_running", Help: "Queries that this node coordinates or executes."},
		func() float64 { return float64(s.memory.queryCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sensorlog_query_memory_bytes", Help: "Memory of buffers, groups, label sets and the flushed memtables that queries still read."},
		func() float64 { return float64(config.Memory.UsedBytes(memory.Queries)) })
	config.Transport.HandleExchange(peerPath, s.newPeerHandler(peerPath, s.executeShards))
	config.Transport.HandleExchange(relayPath, s.newPeerHandler(relayPath, s.relayBranch))
	return s
}

// Readings visits every reading in the range.
func (s *Service) Readings(ctx context.Context, request Request, visit ReadingsVisitor) error {
	return s.run(ctx, &plan{Request: request, operation: operationReadings}, &pageDecoder{visitReadings: visit}, nil)
}

// Latest visits the last reading in the range of each series.
func (s *Service) Latest(ctx context.Context, request Request, visit LatestVisitor) error {
	return s.Silent(ctx, request, math.MaxInt64, visit)
}

// Silent is like Latest, but omits the series whose last reading in the range is after the timestamp since.
// It adds the series that a wrong clock or retention hides from Latest; see listSilentSeries.
func (s *Service) Silent(ctx context.Context, request Request, since int64, visit LatestVisitor) error {
	return s.run(ctx, &plan{Request: request, operation: operationLatest, latestBefore: since}, &pageDecoder{visitLatest: visit}, nil)
}

// Gaps visits the intervals longer than maxGap between neighboring readings, or
// between a reading and an edge of the range, which must be bounded. Each
// timestamp is the start of a gap, and each value is its end as an integer.
func (s *Service) Gaps(ctx context.Context, request Request, maxGap time.Duration, visit ReadingsVisitor) error {
	return s.run(ctx, &plan{Request: request, operation: operationGaps, minGap: maxGap}, &pageDecoder{visitReadings: visit}, nil)
}

// Aggregate visits the buckets that hold a numeric reading or, for the time-weighted functions, covered time.
func (s *Service) Aggregate(ctx context.Context, request Request, aggregation aggregate.Aggregation, visit BucketsVisitor) error {
	p := &plan{Request: request, operation: operationAggregate, aggregation: aggregation}
	if aggregation.Grouping == nil {
		return s.run(ctx, p, &pageDecoder{visitBuckets: visit}, nil)
	}
	return s.runGrouped(ctx, p, visit)
}

// errCancelingGroup reports that the results of a PromQL group's series cancel.
var errCancelingGroup = errors.New("the series of a group cancel")

// runGrouped merges the partial groups of all nodes, and then visits them.
func (s *Service) runGrouped(ctx context.Context, p *plan, visit BucketsVisitor) error {
	startTime := time.Now()
	if err := s.mergeGroups(ctx, *p, false, visit); !errors.Is(err, errCancelingGroup) {
		return err
	}
	timeout := cmp.Or(p.Timeout, DefaultTimeout)
	ctx, cancel := context.WithDeadlineCause(ctx, startTime.Add(timeout), newTimeoutError(timeout))
	defer cancel()
	return s.mergeGroups(ctx, *p, true, visit)
}

// mergeGroups visits nothing before every node has answered. Prometheus adds the series of a group in one compensated sum, and
// its conformance tests require that. So a PromQL group that cancels returns errCancelingGroup, unless isBySeries has the
// nodes send each series.
func (s *Service) mergeGroups(ctx context.Context, p plan, isBySeries bool, visit BucketsVisitor) error {
	groups := groupTable{memory: reservation{budget: &s.memory}}
	defer groups.memory.release()
	grouping := p.aggregation.Grouping
	if isBySeries {
		p.aggregation.Grouping = &aggregate.Grouping{Without: true} // Only groups have a bucket for each window, so each series becomes one.
		p.avoidsRelays = true
	}
	merge := func(series *Series, buckets []aggregate.Bucket) error {
		key, name := series.Key, series.Name
		if isBySeries {
			key, name = grouping.FindGroup(key, name)
		}
		return groups.add(key, name, buckets, p.evaluation.Statistics())
	}
	return s.run(ctx, &p, &pageDecoder{visitBuckets: merge}, func(c *coordinator) error {
		merged := groups.table.TakeGroups()
		if !isBySeries && p.operation == operationWindows && p.aggregation.HasSum() && slices.ContainsFunc(merged, (*aggregate.Group).HasCancellation) {
			return errCancelingGroup
		}
		return visitGroups(merged, func(series *Series, buckets []aggregate.Bucket) error {
			return c.pacer.runPaced(c.ctx, func() error { return visit(series, buckets) })
		})
	})
}

// Series visits the series that have a reading in the range. Request.MaxSeries does not apply.
func (s *Service) Series(ctx context.Context, request Request, visit func(*Series) error) error {
	return s.run(ctx, &plan{Request: request, operation: operationSeries}, &pageDecoder{visitSeries: visit}, nil)
}

// LabelNames returns the sorted label names of the matching series, or of all
// series if there is no selector. Only Request.FiltersLabels makes the range count.
func (s *Service) LabelNames(ctx context.Context, request Request) ([]string, error) {
	return s.collectTexts(ctx, &plan{Request: request, operation: operationLabelNames})
}

// LabelValues is like LabelNames, for the values of one label.
func (s *Service) LabelValues(ctx context.Context, request Request, name string) ([]string, error) {
	return s.collectTexts(ctx, &plan{Request: request, operation: operationLabelValues, labelName: name})
}

func (s *Service) collectTexts(ctx context.Context, p *plan) ([]string, error) {
	const entryBytes = 64
	texts := map[string]struct{}{}
	reserved := reservation{budget: &s.memory}
	defer reserved.release()
	addText := func(text []byte) error {
		if _, isKnown := texts[string(text)]; isKnown {
			return nil
		}
		texts[string(text)] = struct{}{}
		return reserved.grow(len(text) + entryBytes)
	}
	if err := s.run(ctx, p, &pageDecoder{visitText: addText}, nil); err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(texts)), nil
}

var failureReasons = map[error]string{
	ErrInvalid: "invalid", ErrLimit: "limit", ErrOverloaded: "overloaded", ErrUnavailable: "unavailable", ErrTimeout: "timeout",
}

func (s *Service) run(ctx context.Context, p *plan, decoder *pageDecoder, finish func(*coordinator) error) (err error) {
	start := time.Now()
	decoder.decoderBuffers = decoderBuffersPool.Get().(*decoderBuffers)
	defer decoderBuffersPool.Put(decoder.decoderBuffers)
	s.memory.queryCount.Add(1)
	defer s.memory.queryCount.Add(-1)
	err = p.prepare()
	if err == nil {
		err = s.visitShards(ctx, p, decoder, finish)
	}
	s.metrics.durations.WithLabelValues(operationNames[p.operation]).Observe(time.Since(start).Seconds())
	if err != nil {
		for kind, reason := range failureReasons {
			if errors.Is(err, kind) {
				s.metrics.failures.WithLabelValues(reason).Inc()
			}
		}
	}
	return err
}
