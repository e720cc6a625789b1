// Package promapi evaluates PromQL with Prometheus's own engine over a query.Service.
//
// Before the engine runs, each selector is replaced by the least data that
// gives the same answer: the shards compute window functions and aggregations
// over them, and drop readings that no evaluation step sees.
package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	maxExpressionBytes  = 1 << 20
	maxExpressionTokens = 10_000
	maxSteps            = 11_000 // As in Prometheus, and so what Grafana requests at most.

	defaultLookback     = 5 * time.Minute
	defaultSubqueryStep = time.Minute

	// heavySampleCount is the size from which an evaluation waits for a slot.
	heavySampleCount = 100_000
)

var expressionParser = parser.NewParser(parser.Options{
	EnableExperimentalFunctions: true, EnableBinopFillModifiers: true, EnableUnquotedUTF8Names: true,
})

// Engine evaluates PromQL. It is safe for concurrent use.
type Engine struct {
	service             *query.Service
	engine              *promql.Engine
	maxSamples          int
	minRelabeledSamples int
}

// NewEngine returns an Engine that reads from service and shares its memory limit.
func NewEngine(service *query.Service) *Engine {
	maxSamples := int(service.QueryMemoryBytes() / sampleBytes)
	return &Engine{
		service: service, engine: newPrometheusEngine(maxSamples), maxSamples: maxSamples, minRelabeledSamples: defaultMinRelabeledSamples,
	}
}

func newPrometheusEngine(maxSamples int) *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		Parser: expressionParser, MaxSamples: maxSamples, Timeout: query.MaxTimeout, LookbackDelta: defaultLookback,
		NoStepSubqueryIntervalFn: func(int64) int64 { return defaultSubqueryStep.Milliseconds() },
		EnableAtModifier:         true, EnableNegativeOffset: true,
		// The sensors of a turbine differ only in __name__, so label_replace must still see it.
		EnableDelayedNameRemoval: true,
	})
}

// Request is an instant query at Start if Step is zero, and otherwise a range query.
type Request struct {
	Expression  string
	Start, End  time.Time
	Step        time.Duration
	Lookback    time.Duration // Zero means five minutes.
	Timeout     time.Duration // Zero means query.DefaultTimeout.
	Consistency query.Consistency
	MaxSeries   int // For each selector. Zero means query.DefaultMaxSeries.
	// AcceptsSourceVector allows a SourceVector as the result, in place of a promql.Vector.
	AcceptsSourceVector bool
	// Floors and Directions are the cluster's retention settings.
	Floors     store.Floors
	Directions store.Directions
}

// Prepare parses a query. Every error means that the request is invalid.
// The caller must close the query, after its last use of the result.
func (e *Engine) Prepare(ctx context.Context, request Request) (promql.Query, error) {
	if err := request.checkLimits(); err != nil {
		return nil, err
	}
	prepared := &preparedQuery{owner: e, acceptsSourceVector: request.AcceptsSourceVector && request.Step == 0, loader: loader{
		service: e.service, memory: e.service.NewReservation(), floors: request.Floors, directions: request.Directions,
		template: query.Request{Consistency: request.Consistency, MaxSeries: request.MaxSeries, Timeout: cmp.Or(request.Timeout, query.DefaultTimeout)},
	}}
	options := promql.NewPrometheusQueryOpts(false, request.Lookback, nil)
	var err error
	if request.Step == 0 {
		prepared.Query, err = e.engine.NewInstantQuery(ctx, &prepared.loader, options, request.Expression, request.Start)
	} else {
		prepared.Query, err = e.engine.NewRangeQuery(ctx, &prepared.loader, options, request.Expression, request.Start, request.End, request.Step)
	}
	if err != nil {
		return nil, err
	}
	if err := prepared.loader.labelGrowth.inspectExpression(prepared.Statement()); err != nil {
		prepared.Close()
		return nil, err
	}
	statement := prepared.Statement().(*parser.EvalStmt)
	prepared.expansion.inspectNode(statement.Expr, float64(statement.End.UnixMilli()-statement.Start.UnixMilli()), float64(newSchedule(statement).count))
	if err := prepared.expansion.err; err != nil {
		prepared.Close()
		return nil, err
	}
	return prepared, nil
}

func (r *Request) checkLimits() error {
	switch {
	case len(r.Expression) > maxExpressionBytes:
		return fmt.Errorf("query has %d bytes, more than the limit of %d", len(r.Expression), maxExpressionBytes)
	case r.Timeout > query.MaxTimeout:
		return fmt.Errorf("timeout %v is longer than the limit of %v", r.Timeout, query.MaxTimeout)
	case !isRepresentable(r.Start) || r.Step != 0 && !isRepresentable(r.End):
		return errors.New("the evaluation time is outside the limit of the years 1678 to 2261; a number means Unix seconds")
	case r.Step == 0:
	case r.Step < time.Millisecond:
		return fmt.Errorf("step %v is shorter than the limit of 1ms", r.Step)
	case r.End.Before(r.Start):
		return fmt.Errorf("end %v is before start %v", r.End.UTC(), r.Start.UTC())
	case (r.End.UnixMilli()-r.Start.UnixMilli())/r.Step.Milliseconds() > maxSteps:
		return fmt.Errorf("step %v gives more than the limit of %d points per series; use a longer step", r.Step, maxSteps)
	}
	if err := new(query.RegexpMeter).AddExpression(r.Expression); err != nil {
		return err
	}
	if len(r.Expression) <= maxExpressionTokens {
		return nil
	}
	// Parsing takes quadratic time in the depth of an expression, so the tokens are counted first.
	lexer := parser.Lex(r.Expression)
	for range maxExpressionTokens + 1 {
		var item parser.Item
		lexer.NextItem(&item)
		if item.Typ == parser.EOF || item.Typ == parser.ERROR {
			return nil
		}
	}
	return fmt.Errorf("query has more than the limit of %d tokens", maxExpressionTokens)
}

// isRepresentable reports whether instant fits in the Unix nanoseconds that the engine converts it to.
func isRepresentable(instant time.Time) bool { return time.Unix(0, instant.UnixNano()).Equal(instant) }

// preparedQuery rewrites the statement of an engine's query before it executes it.
type preparedQuery struct {
	promql.Query
	owner               *Engine
	loader              loader
	expansion           expansion
	acceptsSourceVector bool
}

// Exec evaluates the query, once. An error wraps one of package query, or else is the engine's own.
func (q *preparedQuery) Exec(ctx context.Context) *promql.Result {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	delay := q.loader.template.Timeout
	expire := func() { cancel(fmt.Errorf("%w: it ran longer than timeout = %v", query.ErrTimeout, delay)) }
	startTime := time.Now()
	defer time.AfterFunc(delay, expire).Stop()
	result := q.evaluate(ctx)
	if result.Err == nil && time.Since(startTime) > delay { // On busy cores, the timer's goroutine may not have run yet.
		expire()
		result = &promql.Result{Err: ctx.Err()}
	}
	if _, isTooLarge := errors.AsType[promql.ErrTooManySamples](result.Err); isTooLarge {
		result.Err = fmt.Errorf("%w: the evaluation needs more than the limit of %d samples in memory; use a longer step or fewer series, or raise --memory-limit",
			query.ErrLimit, q.owner.maxSamples)
	} else if result.Err != nil && ctx.Err() != nil {
		result.Err = context.Cause(ctx)
	}
	return result
}

func (q *preparedQuery) evaluate(ctx context.Context) *promql.Result {
	statement := q.Statement().(*parser.EvalStmt)
	r, times := rewriter{loader: &q.loader, lookback: statement.LookbackDelta}, newSchedule(statement)
	if found, ok := r.matchLeaf(statement.Expr, times); ok && found.windows.Function == aggregate.WindowReadings {
		return q.loader.loadMatrix(ctx, found)
	} else if ok && found.windows.Function == aggregate.WindowLatest && q.acceptsSourceVector {
		return q.loader.loadSourceVector(ctx, found, times.start)
	}
	if err := q.chargeExpansion(); err != nil {
		return &promql.Result{Err: err}
	}
	r.outerCall = findInnermostCall(statement.Expr)
	isHeavy, err := r.rewriteExpression(ctx, statement.Expr, times)
	if err != nil {
		return &promql.Result{Err: err}
	}
	if loaded := r.outerLeaf; loaded.windows.Count > 1 && len(loaded.series)*loaded.windows.Count >= q.owner.minRelabeledSamples && len(loaded.series) < heavySampleCount/10 {
		if result := q.relabelSeries(ctx, statement, loaded); result != nil {
			result.Warnings.Merge(r.annotations)
			return result
		}
	}
	for _, counter := range q.expansion.valueCounters {
		defer counter.attach(&q.loader)()
	}
	defer watchRangeCalls(ctx, statement.Expr)()
	var result *promql.Result
	run := func() { result = q.Query.Exec(ctx) }
	if !isHeavy {
		run()
	} else if err := q.owner.service.RunEvaluation(ctx, run); err != nil {
		return &promql.Result{Err: err}
	}
	result.Warnings.Merge(r.annotations)
	return result
}

// Close releases the query's memory.
func (q *preparedQuery) Close() {
	q.Query.Close()
	q.loader.releaseValues()
	q.loader.memory.Release()
}
