package promapi

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// scriptStorage loads a script's samples into a cluster, and also into Prometheus's own storage.
type scriptStorage struct {
	storage.Storage
	cluster *querytest.Cluster
	engine  *Engine
	// unsupported holds the series that have native histograms or start timestamps.
	unsupported map[string]labels.Labels
}

func newScriptStorage(t testing.TB) storage.Storage {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 3})
	return &scriptStorage{promqltest.NewBuiltinTestStorage(t), cluster, NewEngine(cluster.Services[0]), map[string]labels.Labels{}}
}

func (s *scriptStorage) AppenderV2(ctx context.Context) storage.AppenderV2 {
	return scriptAppender{s.Storage.AppenderV2(ctx), s}
}

type scriptAppender struct {
	storage.AppenderV2
	owner *scriptStorage
}

func (a scriptAppender) Append(reference storage.SeriesRef, metric labels.Labels, startTimestamp, millisecond int64, number float64,
	counts *histogram.Histogram, floatCounts *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if counts != nil || floatCounts != nil || startTimestamp != 0 {
		a.owner.unsupported[metric.String()] = metric
	} else {
		writeReading(a.owner.cluster, metric.WithoutEmpty(), millisecond*1e6, row.FloatValue(number))
	}
	return a.AppenderV2.Append(reference, metric, startTimestamp, millisecond, number, counts, floatCounts, options)
}

// readsUnsupportedSeries reports whether a selector of expression matches a series that the cluster cannot hold.
func (s *scriptStorage) readsUnsupportedSeries(expression string) bool {
	parsed, err := expressionParser.ParseExpr(expression)
	if err != nil {
		return false
	}
	for _, matchers := range parser.ExtractSelectors(parsed) {
		for _, metric := range s.unsupported {
			if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(metric.Get(matcher.Name)) }) {
				return true
			}
		}
	}
	return false
}

// scriptEngine runs a script's queries on the cluster. The scripts cannot skip
// a query, so it passes the skipped ones to Prometheus's engine and storage.
type scriptEngine struct {
	reference              *promql.Engine
	runCount, skippedCount int
}

func (e *scriptEngine) NewInstantQuery(ctx context.Context, source storage.Queryable, options promql.QueryOpts, expression string, instant time.Time,
) (promql.Query, error) {
	if source.(*scriptStorage).readsUnsupportedSeries(expression) {
		e.skippedCount++
		return e.reference.NewInstantQuery(ctx, source, options, expression, instant)
	}
	e.runCount++
	return source.(*scriptStorage).engine.Prepare(ctx, Request{Expression: expression, Start: instant})
}

func (e *scriptEngine) NewRangeQuery(ctx context.Context, source storage.Queryable, options promql.QueryOpts, expression string,
	start, end time.Time, step time.Duration,
) (promql.Query, error) {
	if source.(*scriptStorage).readsUnsupportedSeries(expression) {
		e.skippedCount++
		return e.reference.NewRangeQuery(ctx, source, options, expression, start, end, step)
	}
	e.runCount++
	return source.(*scriptStorage).engine.Prepare(ctx, Request{Expression: expression, Start: start, End: end, Step: step})
}

// scriptRunner compares each script's query counts with the table in the documentation.
type scriptRunner struct {
	*testing.T
	engine        *scriptEngine
	documentation string
}

func (r scriptRunner) Run(name string, runScript func(*testing.T)) bool {
	return r.T.Run(name, func(t *testing.T) {
		r.engine.runCount, r.engine.skippedCount = 0, 0
		runScript(t)
		expected := fmt.Sprintf("| `%s` | %d | %d |", strings.TrimSuffix(path.Base(name), ".test"), r.engine.runCount, r.engine.skippedCount)
		if !strings.Contains(r.documentation, expected) {
			t.Errorf("docs/promql.md lacks the row %s", expected)
		}
	})
}

func TestUpstreamScripts(t *testing.T) {
	documentation, err := os.ReadFile("../../../docs/promql.md")
	if err != nil {
		t.Fatal(err)
	}
	engine := &scriptEngine{reference: promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)}
	promqltest.RunBuiltinTestsWithStorage(scriptRunner{t, engine, string(documentation)}, engine, newScriptStorage)
}
