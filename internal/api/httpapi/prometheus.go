package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"mime"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/api/influxapi"
	"github.com/juniper-grid/sensorlog/internal/api/promapi"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// prometheusVersion is the release whose engine is embedded. Clients choose features by it.
	prometheusVersion = "3.16.0"
	// maxPrometheusSeconds bounds times and durations, so that they fit in milliseconds. Clients send such times for "unbounded".
	maxPrometheusSeconds = 1e13
	truncationWarning    = "results truncated due to limit"
	// maxMultipartBytes holds the longest expression. No part of such a form goes to a temporary file.
	maxMultipartBytes = 2 << 20
)

var errLimitReached = errors.New("limit reached")

// unboundedInstants holds Prometheus's least and greatest time, whose years RFC 3339 cannot express, in Unix seconds.
var unboundedInstants = map[string]int64{
	"-292273086-05-16T16:47:06Z": -maxPrometheusSeconds, "292277025-08-18T07:12:54.999999999Z": maxPrometheusSeconds,
}

// unsupportedQueryParameters count the samples that Prometheus's engine reads. Here the shards reduce most of them first.
var unsupportedQueryParameters = []string{"stats", "cost", "max_samples_read"}

func registerPrometheusRoutes(routes *routeTable, service *query.Service, retention influxapi.Retention) {
	api := prometheusAPI{service: service, engine: promapi.NewEngine(service), retention: retention}
	for path, serve := range map[string]func(*http.Request, *prometheusParameters, *prometheusWriter) error{
		"query": api.serveInstantQuery, "query_range": api.serveRangeQuery,
		"series": api.serveSeries, "labels": api.serveLabelNames, "label/{name}/values": api.serveLabelValues,
		"status/buildinfo": serveConstant(map[string]any{"version": prometheusVersion, "goVersion": runtime.Version(), "features": struct{}{}}),
		"metadata":         serveConstant(struct{}{}),
		"rules":            serveConstant(map[string][]string{"groups": {}}),
		"alerts":           serveConstant(map[string][]string{"alerts": {}}),
		"query_exemplars":  serveConstant([]string{}),
	} {
		handler := admitQuery(service, func(response http.ResponseWriter, request *http.Request, ticket *query.Ticket) {
			if err := parseMultipartBody(response, request); err != nil {
				writeQueryError(response, fmt.Errorf("%w: %w", query.ErrInvalid, err))
				return
			}
			serveAnswer(response, request, service, "application/json", func(sink format.Sink, compressor *gzipstream.Encoder) error {
				parameters := &prometheusParameters{newQueryParameters(request, service)}
				if err := parameters.preparePatterns(ticket); err != nil {
					return err
				}
				writer := newPrometheusWriter(sink)
				writer.compressor = compressor
				defer writer.release()
				return serve(request, parameters, writer)
			})
		})
		routes.add("GET /api/v1/"+path, roleRead, handler)
		routes.add("POST /api/v1/"+path, roleRead, handler)
	}
	routes.add("POST /api/v1/read", roleRead, admitQuery(service, api.serveRemoteRead))
}

// parseMultipartBody adds the fields of a multipart form to those of request, as Prometheus does.
func parseMultipartBody(response http.ResponseWriter, request *http.Request) error {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "multipart/form-data" {
		return nil
	}
	request.Body = http.MaxBytesReader(response, request.Body, maxMultipartBytes)
	return request.ParseMultipartForm(maxMultipartBytes)
}

func serveConstant(data any) func(*http.Request, *prometheusParameters, *prometheusWriter) error {
	return func(_ *http.Request, _ *prometheusParameters, writer *prometheusWriter) error {
		writer.WriteVal(data)
		return writer.finish(nil, nil)
	}
}

type prometheusAPI struct {
	service   *query.Service
	engine    *promapi.Engine
	retention influxapi.Retention
}

func (a prometheusAPI) serveInstantQuery(request *http.Request, parameters *prometheusParameters, writer *prometheusWriter) error {
	instant, ok := parameters.parseInstant("time")
	if !ok {
		instant = parameters.now
	}
	return a.evaluateQuery(request.Context(), parameters, promapi.Request{Start: instant}, writer)
}

func (a prometheusAPI) serveRangeQuery(request *http.Request, parameters *prometheusParameters, writer *prometheusWriter) error {
	start, hasStart := parameters.parseInstant("start")
	end, hasEnd := parameters.parseInstant("end")
	step := parameters.parseInterval("step")
	if !hasStart || !hasEnd || step == 0 {
		parameters.fail("a range query needs start, end and step")
	}
	return a.evaluateQuery(request.Context(), parameters, promapi.Request{Start: start, End: end, Step: step}, writer)
}

func (a prometheusAPI) evaluateQuery(ctx context.Context, parameters *prometheusParameters, request promapi.Request, writer *prometheusWriter) error {
	options := parameters.parseOptions()
	limit := parameters.parseCount("limit")
	for _, name := range unsupportedQueryParameters {
		if text := parameters.get(name); text != "" && text != "false" && text != "0" {
			parameters.fail("the parameter %s is not supported; omit it", name)
		}
	}
	request.Expression, request.Lookback = parameters.get("query"), parameters.parseOptionalInterval("lookback_delta")
	request.Timeout = options.Timeout
	if maxDuration := parameters.parseOptionalInterval("max_query_duration"); maxDuration > 0 {
		request.Timeout = min(maxDuration, cmp.Or(options.Timeout, query.MaxTimeout))
	}
	request.Consistency = options.Consistency
	request.MaxSeries = options.MaxSeries
	request.AcceptsSourceVector = limit == 0
	request.Floors, request.Directions = a.retention.LoadSettings()
	if parameters.err != nil {
		return parameters.err
	}
	prepared, err := a.engine.Prepare(ctx, request)
	if err != nil {
		return fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	defer prepared.Close()
	result := prepared.Exec(ctx)
	if result.Err != nil {
		return &evaluationError{result.Err}
	}
	warnings, infos := promapi.FormatAnnotations(result.Warnings, request.Expression)
	switch value := result.Value.(type) {
	case promql.Vector:
		result.Value, warnings = truncateResult(value, limit, warnings)
	case promql.Matrix:
		result.Value, warnings = truncateResult(value, limit, warnings)
	}
	if _, isLive := result.Value.(promapi.SourceVector); !isLive {
		writer.pacer = a.service.NewOutputPacer()
		writer.ctx = ctx
		defer writer.pacer.Pause()
	}
	writer.writeValue(result.Value)
	return writer.finish(warnings, infos)
}

func truncateResult[List ~[]Item, Item any](items List, limit int, warnings []string) (List, []string) {
	if limit == 0 || len(items) <= limit {
		return items, warnings
	}
	return items[:limit], append(warnings, truncationWarning)
}

// serveSeries streams its answer, in no particular order, and stops the shards at the limit.
func (a prometheusAPI) serveSeries(request *http.Request, parameters *prometheusParameters, writer *prometheusWriter) error {
	selection := parameters.parseSelection()
	limit := parameters.parseCount("limit")
	if parameters.err != nil {
		return parameters.err
	}
	writer.WriteArrayStart()
	var warnings []string
	err := a.service.Series(request.Context(), selection, func(series *query.Series) error {
		if limit > 0 && series.Ordinal > limit {
			return errLimitReached
		}
		writer.beginItem(series.Ordinal - 1)
		writer.writeLabels(series.Labels())
		return writer.Error
	})
	if errors.Is(err, errLimitReached) {
		warnings = []string{truncationWarning}
	} else if err != nil {
		return err
	}
	writer.WriteArrayEnd()
	return writer.finish(warnings, nil)
}

func (a prometheusAPI) serveLabelNames(request *http.Request, parameters *prometheusParameters, writer *prometheusWriter) error {
	return serveTexts(parameters, writer, func(selection query.Request) ([]string, error) {
		return a.service.LabelNames(request.Context(), selection)
	})
}

func (a prometheusAPI) serveLabelValues(request *http.Request, parameters *prometheusParameters, writer *prometheusWriter) error {
	name := request.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	return serveTexts(parameters, writer, func(selection query.Request) ([]string, error) {
		return a.service.LabelValues(request.Context(), selection, name)
	})
}

func serveTexts(parameters *prometheusParameters, writer *prometheusWriter, listTexts func(query.Request) ([]string, error)) error {
	selection := parameters.parseSelection()
	limit := parameters.parseCount("limit")
	if parameters.err != nil {
		return parameters.err
	}
	if slices.ContainsFunc(selection.Selectors, matchesAllSeries) {
		selection.Selectors = nil // Without a range, the index answers this without visiting the series.
	}
	selection.FiltersLabels = true
	texts, err := listTexts(selection)
	if err != nil {
		return err
	}
	texts, warnings := truncateResult(texts, limit, nil)
	writer.WriteArrayStart()
	for index, text := range texts {
		writer.beginItem(index)
		writer.WriteString(text)
	}
	writer.WriteArrayEnd()
	return writer.finish(warnings, nil)
}

// matchesAllSeries recognizes the selector that Grafana sends in place of an empty one.
func matchesAllSeries(matchers []*labels.Matcher) bool {
	return len(matchers) == 1 && matchers[0].Name == row.FieldLabel && matchers[0].Type == labels.MatchNotEqual && matchers[0].Value == ""
}

// prometheusParameters parses what differs from the native API: any float is a time or a duration, and ranges are closed.
type prometheusParameters struct{ *readParameters }

func (p *prometheusParameters) parseInstant(name string) (time.Time, bool) {
	text := p.get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		return time.UnixMilli(int64(math.Round(1000 * max(-maxPrometheusSeconds, min(seconds, maxPrometheusSeconds))))), true
	}
	if seconds, isUnbounded := unboundedInstants[text]; isUnbounded {
		return time.Unix(seconds, 0), true
	}
	return p.parseTime(name)
}

// parseOptionalInterval is parseInterval for a parameter whose value 0 selects the default.
func (p *prometheusParameters) parseOptionalInterval(name string) time.Duration {
	if seconds, err := strconv.ParseFloat(p.get(name), 64); err == nil && seconds == 0 {
		return 0
	}
	if duration, err := model.ParseDuration(p.get(name)); err == nil {
		return time.Duration(duration)
	}
	return p.parseInterval(name)
}

// parseInterval returns a positive duration, or 0 if the parameter is missing.
func (p *prometheusParameters) parseInterval(name string) time.Duration {
	seconds, err := strconv.ParseFloat(p.get(name), 64)
	if err != nil {
		return p.parseDuration(name)
	}
	if !(seconds >= 1e-3 && seconds < math.MaxInt64/1e9) {
		p.fail("%s is %.50q, expected between a millisecond and 292 years", name, p.get(name))
		return 0
	}
	return time.Duration(math.Round(seconds * 1e9))
}

// parseCount returns a non-negative integer, or 0 if the parameter is missing.
func (p *prometheusParameters) parseCount(name string) int {
	text := p.get(name)
	count, err := strconv.Atoi(text)
	if text != "" && (err != nil || count < 0) {
		p.fail("%s is %.50q, expected a non-negative integer", name, text)
	}
	return count
}

func (p *prometheusParameters) parseOptions() query.Request {
	return query.Request{
		Range: row.AllTime, Timeout: min(p.parseInterval("timeout"), query.MaxTimeout), MaxSeries: p.parseCount("max_series"),
		Consistency: parseChoice(p.readParameters, "consistency", readConsistencies, "leader or follower"),
	}
}

func (p *prometheusParameters) parseSelection() query.Request {
	request := p.parseOptions()
	var err error
	request.Selectors, err = query.ParseSelectors(p.form["match[]"])
	if p.err == nil {
		p.err = err
	}
	if start, ok := p.parseInstant("start"); ok {
		request.Range.Min = aggregate.ClampTime(start)
	}
	if end, ok := p.parseInstant("end"); ok {
		request.Range.Max = aggregate.ClampTime(end.Truncate(time.Millisecond).Add(time.Millisecond - 1))
	}
	return request
}
