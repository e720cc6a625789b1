package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// commonReadParameters are those of every native read.
var commonReadParameters = []string{"match[]", "start", "end", "consistency", "format", "layout", "precision", "timeout", "max_series"}

// readCall is a parsed request to one of the read endpoints.
type readCall struct {
	request     query.Request
	table       format.Table
	grouping    *aggregate.Grouping
	addedLabels []string // The labels that the result has beside those of the series.
	isLatest    bool     // Its cost does not depend on its range.
	run         func(context.Context, format.Writer) error
}

// registerReadRoutes takes a function that returns the readings floor of retention. textCache may be nil.
func registerReadRoutes(routes *routeTable, service *query.Service, textCache *format.TextCache, getReadingsFloor func() int64) {
	for _, endpoint := range []struct {
		path           string
		prepare        func(*query.Service, *readParameters, *readCall)
		parameterNames []string
	}{
		{"/api/v1/readings", prepareReadings, []string{"where", "max_gap"}},
		{"/api/v1/latest", prepareLatest, []string{"silent_for"}},
		{"/api/v1/gaps", prepareGaps, []string{"max_gap"}},
		{"/api/v1/aggregate", prepareAggregate, []string{
			"step", "offset", "time_zone", "functions", "group_by", "max_gap", "interpolation", "integral_unit", "where", "bin_by", "bin_width", "order_by", "limit",
		}},
		{"/api/v1/states", prepareStates, []string{"step", "offset", "time_zone", "group_by", "max_gap", "where", "end_field", "end_time_zone"}},
	} {
		handler := admitQuery(service, func(response http.ResponseWriter, request *http.Request, ticket *query.Ticket) {
			outputFormat, err := format.Lookup(cmp.Or(request.FormValue("format"), "json"))
			if err != nil {
				writeQueryError(response, fmt.Errorf("%w: %w", query.ErrInvalid, err))
				return
			}
			serveAnswer(response, request, service, outputFormat.ContentType, func(sink format.Sink, compressor *gzipstream.Encoder) error {
				parameters := newQueryParameters(request, service)
				parameters.readingsFloor = getReadingsFloor()
				if err := parameters.preparePatterns(ticket); err != nil {
					return err
				}
				call := &readCall{request: parameters.parseRequest(), table: format.Table{Precision: parameters.parsePrecision(), Compressor: compressor}}
				if http1.SupportsZeroCopy(response) {
					call.table.TextCache = textCache
				}
				if parameters.get("end") == "" && strings.HasPrefix(parameters.get("start"), "now") {
					call.request.Range.Max = parameters.now.Add(query.ClockSlack).UnixNano() - 1
				}
				endpoint.prepare(service, parameters, call)
				if outputFormat.Name == format.CompactName && !call.isLatest {
					parameters.fail("format=compact applies only to /api/v1/latest; use format=json")
				}
				parameters.parseLayout(call, outputFormat)
				if parameters.err != nil {
					return parameters.err
				}
				if err := call.admit(request.Context(), ticket, outputFormat); err != nil {
					return err
				}
				return call.writeAnswer(request.Context(), service, ticket, outputFormat, sink)
			})
		})
		names := slices.Concat(commonReadParameters, endpoint.parameterNames)
		routes.addNative("GET "+endpoint.path, roleRead, names, handler)
		routes.addNative("POST "+endpoint.path, roleRead, names, handler)
	}
}

// admitQuery runs handler once the node has time for another query.
func admitQuery(service *query.Service, handler func(http.ResponseWriter, *http.Request, *query.Ticket)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		ticket, err := service.Admit(request.Context())
		if err != nil {
			writeQueryError(response, err)
			return
		}
		defer ticket.Release()
		interrupt := func() { setWriteTimeout(response, 0) }
		handler(response, request.WithContext(query.WithInterruption(ticket.Bind(request.Context()), interrupt)), ticket)
	}
}

func (p *readParameters) parseLayout(call *readCall, outputFormat format.Format) {
	layout := cmp.Or(p.get("layout"), "long")
	switch call.table.IsWide = layout == "wide"; {
	case layout == "long":
	case !call.table.IsWide:
		p.fail("layout is %.50q, expected long or wide", layout)
	case !outputFormat.HasWideLayout():
		p.fail("layout=wide applies to format=csv, parquet and arrow, not to %s", outputFormat.Name)
	case p.get("order_by") != "":
		p.fail("layout=wide sorts its rows by their labels, so it does not apply to order_by")
	}
}

func prepareReadings(service *query.Service, parameters *readParameters, call *readCall) {
	conditions, maxGap := parameters.parseConditions(), parameters.parseDuration("max_gap")
	if maxGap != 0 && len(conditions) == 0 {
		parameters.fail("max_gap applies to readings only together with where")
	}
	call.run = func(ctx context.Context, writer format.Writer) error {
		if len(conditions) > 0 {
			return service.FilterReadings(ctx, call.request, conditions, maxGap, format.NewReadingsVisitor(writer))
		}
		return service.Readings(ctx, call.request, format.NewReadingsVisitor(writer))
	}
}

func prepareLatest(service *query.Service, parameters *readParameters, call *readCall) {
	call.isLatest = true
	reference := call.request.Range.Max
	if parameters.get("end") == "" {
		reference, call.request.Range.Max = parameters.now.UnixNano(), parameters.now.Add(query.ClockSlack).UnixNano()-1
	}
	silence := parameters.parseDuration("silent_for")
	call.run = func(ctx context.Context, writer format.Writer) error {
		if silence > 0 {
			return service.Silent(ctx, call.request, aggregate.ClampTime(time.Unix(0, reference).Add(-silence)), format.NewLatestVisitor(writer))
		}
		return service.Latest(ctx, call.request, format.NewLatestVisitor(writer))
	}
}

func prepareGaps(service *query.Service, parameters *readParameters, call *readCall) {
	if parameters.get("end") == "" {
		call.request.Range.Max = parameters.now.UnixNano() - 1
	}
	maxGap := parameters.parseDuration("max_gap")
	call.table.Columns = []format.Column{{Name: "end", Type: format.ColumnTimestamp}}
	call.run = func(ctx context.Context, writer format.Writer) error {
		return service.Gaps(ctx, call.request, maxGap, format.NewReadingsVisitor(writer))
	}
}

func prepareAggregate(service *query.Service, parameters *readParameters, call *readCall) {
	aggregation, names, order := parameters.parseAggregation()
	call.grouping = aggregation.Grouping
	parameters.alignRelativeEdges(&call.request.Range)
	for index, function := range aggregation.Functions {
		column := format.Column{Name: names[index]}
		if function == aggregate.FunctionCount {
			column.Type = format.ColumnInt
		}
		call.table.Columns = append(call.table.Columns, column)
	}
	if aggregation.HasBins() {
		call.table.ComputeBinCenter = aggregation.ComputeBinCenter
		if parameters.get("format") == "line" {
			parameters.fail("format=line needs timestamps, which bin_by replaces; use json, csv, parquet or arrow")
		}
	}
	call.run = func(ctx context.Context, writer format.Writer) error {
		if order != nil {
			return service.AggregateInOrder(ctx, call.request, aggregation, *order, newBucketsVisitor(&aggregation, writer))
		}
		return service.Aggregate(ctx, call.request, aggregation, newBucketsVisitor(&aggregation, writer))
	}
}

// newBucketsVisitor returns a visitor that writes one column for each function of aggregation.
func newBucketsVisitor(aggregation *aggregate.Aggregation, writer format.Writer) query.BucketsVisitor {
	var timestamps []int64
	columns := make([]codec.Column, len(aggregation.Functions))
	return func(series *query.Series, buckets []aggregate.Bucket) error {
		timestamps = timestamps[:0]
		for index := range buckets {
			timestamps = append(timestamps, buckets[index].Start)
		}
		for column, function := range aggregation.Functions {
			columns[column].Reset()
			for index := range buckets {
				value, ok := aggregation.Evaluate(function, &buckets[index])
				if !ok {
					value.Kind = format.KindMissing
				}
				columns[column].Kinds = append(columns[column].Kinds, value.Kind)
				columns[column].Bits = append(columns[column].Bits, value.Bits)
			}
		}
		return writer.WriteRows(series, timestamps, columns)
	}
}

// admit waits until the node has memory for the call.
func (c *readCall) admit(ctx context.Context, ticket *query.Ticket, outputFormat format.Format) error {
	if !c.isLatest {
		if err := ticket.AdmitRange(ctx, c.request); err != nil {
			return err
		}
	}
	if c.table.IsWide {
		return ticket.ChargeBuffers(outputFormat.BufferBytes + format.WideBufferBytes)
	}
	return ticket.ChargeBuffers(outputFormat.BufferBytes)
}

// writeAnswer repeats the query once if a new label appears before its first piece.
func (c *readCall) writeAnswer(ctx context.Context, service *query.Service, ticket *query.Ticket, outputFormat format.Format, sink format.Sink) error {
	hasStarted := false
	err := c.writeResult(ctx, service, ticket, outputFormat, func(data []byte, isLast bool) error {
		hasStarted = true
		return sink(data, isLast)
	})
	if errors.Is(err, format.ErrUnknownLabel) && !hasStarted {
		return c.writeResult(ctx, service, ticket, outputFormat, sink)
	}
	return err
}

func (c *readCall) writeResult(ctx context.Context, service *query.Service, ticket *query.Ticket, outputFormat format.Format, sink format.Sink) (err error) {
	if outputFormat.NeedsLabelNames {
		// These formats may compute outside the calls of their visitor.
		timeout := cmp.Or(c.request.Timeout, query.DefaultTimeout)
		outputCtx, cancel := context.WithTimeoutCause(ctx, timeout, query.NewTimeoutError(timeout))
		defer cancel()
		resources := ticket.OpenOutput(outputCtx)
		defer resources.Release()
		c.table.Resources = resources
		c.table.LabelNames, err = c.listLabelNames(ctx, service)
		if err != nil {
			return err
		}
	}
	writer := outputFormat.NewWriter(sink, c.table)
	defer writer.Close()
	if err = c.run(ctx, writer); err != nil {
		return err
	}
	return writer.Finish()
}

// maxLabelColumns bounds the width of a result that has one column per label.
const maxLabelColumns = 1000

func (c *readCall) listLabelNames(ctx context.Context, service *query.Service) (names []string, err error) {
	if c.grouping != nil {
		names = c.grouping.Labels
	} else if names, err = service.LabelNames(ctx, c.request); err != nil {
		return nil, err
	} else if index := slices.Index(names, row.FieldLabel); index > 0 {
		names = slices.Insert(slices.Delete(names, index, index+1), 0, row.FieldLabel)
	}
	if len(names) > maxLabelColumns {
		return nil, fmt.Errorf("%w: %d labels exceed the limit of %d label columns; use format=json or line", query.ErrLimit, len(names), maxLabelColumns)
	}
	return append(slices.Clip(names), c.addedLabels...), nil
}

// writeQueryError sends an error of a query.Service, with the error types of the Prometheus API.
func writeQueryError(response http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	code := "unavailable"
	switch {
	case errors.Is(err, query.ErrInvalid):
		status = http.StatusBadRequest
		code = "bad_data"
	case errors.Is(err, query.ErrLimit):
		status = http.StatusUnprocessableEntity
		code = "execution"
	case errors.Is(err, query.ErrTimeout):
		code = "timeout"
	case errors.Is(err, query.ErrOverloaded), errors.Is(err, query.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
	case errors.As(err, new(*evaluationError)):
		status = http.StatusUnprocessableEntity
		code = "execution"
	}
	writeError(response, status, code, err.Error())
}
