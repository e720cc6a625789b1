package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
)

// Remote read uses Prometheus's messages and chunk encoder, but not its handler (journal/remote-read.md).
const (
	// maxRemoteReadBytes bounds a request, both compressed and decompressed.
	maxRemoteReadBytes = 1 << 20
	// decodedRequestFactor estimates the heap use of a decoded request, per byte.
	decodedRequestFactor = 4
	maxRemoteQueries     = 1000
	maxRemoteMatchers    = 5000
	// maxRemoteMilliseconds lies beyond all timestamps. Clients send the ends of int64 for "unbounded".
	maxRemoteMilliseconds = 1 << 50
)

var matchTypes = map[prompb.LabelMatcher_Type]labels.MatchType{
	prompb.LabelMatcher_EQ: labels.MatchEqual, prompb.LabelMatcher_NEQ: labels.MatchNotEqual,
	prompb.LabelMatcher_RE: labels.MatchRegexp, prompb.LabelMatcher_NRE: labels.MatchNotRegexp,
}

// RemoteRead is a valid request of Prometheus's remote read protocol.
type RemoteRead struct {
	// IsChunked selects the response type STREAMED_XOR_CHUNKS, in place of SAMPLES.
	IsChunked       bool
	queries         []remoteQuery
	frameLimitBytes int64
}

type remoteQuery struct {
	matchers []*labels.Matcher
	windows  aggregate.Windows
}

// DecodeRemoteRead parses the body of a request, and charges its memory to ticket.
func DecodeRemoteRead(body io.Reader, ticket *query.Ticket) (*RemoteRead, error) {
	message, err := decompressRemoteRead(body)
	if err != nil {
		return nil, fmt.Errorf("%w: the body is not a snappy block of at most %d bytes: %w", query.ErrInvalid, maxRemoteReadBytes, err)
	}
	if err := ticket.ChargeBuffers(len(message) * decodedRequestFactor); err != nil {
		return nil, err
	}
	var request prompb.ReadRequest
	if err := request.Unmarshal(message); err != nil {
		return nil, fmt.Errorf("%w: the body is not a prometheus.ReadRequest: %w", query.ErrInvalid, err)
	}
	if len(request.Queries) > maxRemoteQueries {
		return nil, fmt.Errorf("%w: the request has %d queries, more than the limit of %d", query.ErrInvalid, len(request.Queries), maxRemoteQueries)
	}
	if err := chargeMatchers(request.Queries, ticket); err != nil {
		return nil, err
	}
	read := &RemoteRead{queries: make([]remoteQuery, len(request.Queries)), frameLimitBytes: maxFrameBytes}
	for index, encoded := range request.Queries {
		if read.queries[index], err = convertRemoteQuery(encoded); err != nil {
			return nil, fmt.Errorf("%w: query %d: %w", query.ErrInvalid, index, err)
		}
	}
	for _, accepted := range request.AcceptedResponseTypes { // In the order of preference.
		read.IsChunked = accepted == prompb.ReadRequest_STREAMED_XOR_CHUNKS
		if read.IsChunked || accepted == prompb.ReadRequest_SAMPLES {
			return read, nil
		}
	}
	if len(request.AcceptedResponseTypes) > 0 {
		return nil, fmt.Errorf("%w: accepted_response_types has neither SAMPLES nor STREAMED_XOR_CHUNKS", query.ErrInvalid)
	}
	return read, nil
}

func decompressRemoteRead(body io.Reader) ([]byte, error) {
	compressed, err := io.ReadAll(io.LimitReader(body, maxRemoteReadBytes+1))
	if err != nil {
		return nil, err
	}
	sizeBytes, err := snappy.DecodedLen(compressed)
	if err != nil {
		return nil, err
	}
	if sizeBytes = max(sizeBytes, len(compressed)); sizeBytes > maxRemoteReadBytes {
		return nil, fmt.Errorf("it has at least %d bytes", sizeBytes)
	}
	return snappy.Decode(nil, compressed)
}

// chargeMatchers must precede the compilation of the regular expressions of queries.
func chargeMatchers(queries []*prompb.Query, ticket *query.Ticket) error {
	var patterns query.RegexpMeter
	matcherCount := 0
	for _, encoded := range queries {
		matcherCount += len(encoded.Matchers)
		for _, matcher := range encoded.Matchers {
			if matcher.Type != prompb.LabelMatcher_RE && matcher.Type != prompb.LabelMatcher_NRE {
				continue
			}
			if err := patterns.AddMatcher(matcher.Value); err != nil {
				return err
			}
		}
	}
	if matcherCount > maxRemoteMatchers {
		return fmt.Errorf("%w: the request has %d matchers, more than the limit of %d", query.ErrInvalid, matcherCount, maxRemoteMatchers)
	}
	return ticket.ChargeBuffers(patterns.MemoryBytes())
}

func convertRemoteQuery(encoded *prompb.Query) (converted remoteQuery, err error) {
	if len(encoded.Matchers) == 0 {
		return converted, errors.New("matchers is empty, expected at least one")
	}
	for _, matcher := range encoded.Matchers {
		matchType, isKnown := matchTypes[matcher.Type]
		if !isKnown {
			return converted, fmt.Errorf("the matcher of the label %.100q has the unknown type %d", matcher.Name, matcher.Type)
		}
		compiled, err := labels.NewMatcher(matchType, matcher.Name, matcher.Value)
		if err != nil {
			return converted, fmt.Errorf("the matcher of the label %.100q: %.300s", matcher.Name, err.Error())
		}
		converted.matchers = append(converted.matchers, compiled)
	}
	start := max(-maxRemoteMilliseconds, min(encoded.StartTimestampMs, maxRemoteMilliseconds))
	end := max(-maxRemoteMilliseconds, min(encoded.EndTimestampMs, maxRemoteMilliseconds))
	converted.windows = selectMilliseconds(start, end)
	return converted, nil
}

// A responseEncoder builds one type of response. It sends nothing before writeResponse, so a failed read has an error status.
type responseEncoder interface {
	beginSeries(metric labels.Labels) error
	// appendPoints takes ascending points of the current series.
	appendPoints(points []promql.FPoint) error
	finishSeries() error
	finishQuery() error
	writeResponse(ctx context.Context, sink format.Sink) error
}

// Execute writes the response to sink. Of options, it uses Consistency, Timeout and MaxSeries.
func (r *RemoteRead) Execute(ctx context.Context, service *query.Service, ticket *query.Ticket, options query.Request, sink format.Sink) error {
	timeout := cmp.Or(options.Timeout, query.DefaultTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%w: it ran longer than timeout = %v", query.ErrTimeout, timeout))
	defer cancel()
	memory := service.NewReservation()
	defer memory.Release()
	var encoder responseEncoder = &sampleEncoder{service: service, memory: memory}
	if r.IsChunked {
		chunks := &chunkEncoder{memory: memory, frameLimitBytes: r.frameLimitBytes}
		defer chunks.file.Close()
		encoder = chunks
	}
	for _, selected := range r.queries {
		request := options
		request.Selectors = [][]*labels.Matcher{selected.matchers}
		var err error
		if request.Range, err = selected.windows.ComputeRange(); err != nil {
			return err
		}
		if err := ticket.AdmitRange(ctx, request); err != nil {
			return err
		}
		converter := pointConverter{encoder: encoder}
		if err := service.ReadingsInWindow(ctx, request, selected.windows, converter.addReadings); err != nil {
			return err
		}
		if err := converter.finishSeries(); err != nil {
			return err
		}
		if err := encoder.finishQuery(); err != nil {
			return err
		}
	}
	return encoder.writeResponse(ctx, sink)
}

// pointConverter passes the samples that PromQL sees to an encoder.
type pointConverter struct {
	encoder responseEncoder
	ordinal int
	points  []promql.FPoint // Between calls, the last point, which a later reading in its millisecond would replace.
	floats  []float64
}

func (c *pointConverter) addReadings(series *query.Series, timestamps []int64, values *codec.Column) error {
	if series.Ordinal != c.ordinal {
		if err := c.finishSeries(); err != nil {
			return err
		}
		c.ordinal = series.Ordinal
		if err := c.encoder.beginSeries(series.Labels()); err != nil {
			return err
		}
	}
	c.floats = values.AppendFloats(c.floats[:0])
	c.points = appendPoints(c.points, timestamps, true, values.Kinds, c.floats)
	last := len(c.points) - 1
	err := c.encoder.appendPoints(c.points[:last])
	c.points = append(c.points[:0], c.points[last])
	return err
}

func (c *pointConverter) finishSeries() error {
	if len(c.points) == 0 {
		return nil
	}
	if err := c.encoder.appendPoints(c.points); err != nil {
		return err
	}
	c.points = c.points[:0]
	return c.encoder.finishSeries()
}
