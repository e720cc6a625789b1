// Package apiclient calls the public HTTP API for tests. It shares no code with
// the server, and never retries, so each call is exactly one request.
package apiclient

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/klauspost/compress/snappy"
)

// Client is safe for concurrent use.
type Client struct {
	httpClient *http.Client
	token      string
}

// Credentials are what a cluster with TLS and tokens requires. The zero value suits one without.
type Credentials struct {
	TLS   *tls.Config
	Token string
}

// New returns a client whose requests end after timeout.
func New(timeout time.Duration) *Client { return Credentials{}.NewClient(timeout) }

// NewClient is New with these credentials.
func (c Credentials) NewClient(timeout time.Duration) *Client {
	transport := &http.Transport{TLSClientConfig: c.TLS.Clone(), MaxIdleConnsPerHost: 64, IdleConnTimeout: 10 * time.Second}
	return &Client{&http.Client{Timeout: timeout, Transport: transport}, c.Token}
}

// WriteRequest is one line protocol request with nanosecond timestamps.
type WriteRequest struct {
	Body    []byte
	BatchID string // The Idempotency-Key header, if not empty.
	UseGzip bool
	// RefusesPartialWrite sets accept_partial=false.
	RefusesPartialWrite bool

	isCompressed bool
}

// CompressBody applies UseGzip, once. A caller that times Write calls it first, because the
// compressor allocates about 1 MB, which can take seconds in a process with a large heap.
func (write *WriteRequest) CompressBody() {
	if !write.UseGzip || write.isCompressed {
		return
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(write.Body) // A bytes.Buffer returns no error.
	_ = writer.Close()
	write.Body, write.isCompressed = compressed.Bytes(), true
}

// WriteResult is everything that a client learns from a write.
type WriteResult struct {
	Status       int    // Zero without a response.
	IsUnsent     bool   // No connection was established.
	Outcome      string // The "outcome" field of the response.
	InvalidLines []int
	Message      string // The response body, or the transport error.
}

// Write sends one write request to the node at baseURL.
func (c *Client) Write(baseURL string, write WriteRequest) WriteResult {
	write.CompressBody()
	request, err := http.NewRequest(http.MethodPost, baseURL+"/api/v2/write?bucket=default&precision=ns", bytes.NewReader(write.Body))
	if err != nil {
		return WriteResult{IsUnsent: true, Message: err.Error()}
	}
	if write.RefusesPartialWrite {
		request.URL.RawQuery += "&accept_partial=false"
	}
	request.GetBody = nil // Otherwise net/http silently replays a request with an Idempotency-Key.
	if write.BatchID != "" {
		request.Header.Set("Idempotency-Key", write.BatchID)
	}
	if write.UseGzip {
		request.Header.Set("Content-Encoding", "gzip")
	}
	return c.sendWrite(request)
}

// WriteRemote sends one Prometheus remote write request, given as an uncompressed protocol buffer.
func (c *Client) WriteRemote(baseURL string, message []byte) WriteResult {
	request, err := http.NewRequest(http.MethodPost, baseURL+"/api/v1/write", bytes.NewReader(snappy.Encode(nil, message)))
	if err != nil {
		return WriteResult{IsUnsent: true, Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	return c.sendWrite(request)
}

// Delete sends one confirmed deletion of the readings that query selects. Its success is status 200.
func (c *Client) Delete(baseURL string, query Query) WriteResult {
	form := query.encode()
	form.Set("confirm", "true")
	return c.PostForm(baseURL+"/api/v1/delete", form)
}

// PostForm sends one request that changes the cluster.
func (c *Client) PostForm(requestURL string, form url.Values) WriteResult {
	request, err := http.NewRequest(http.MethodPost, requestURL, strings.NewReader(form.Encode()))
	if err != nil {
		return WriteResult{IsUnsent: true, Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return c.sendWrite(request)
}

func (c *Client) sendWrite(request *http.Request) WriteResult {
	status, responseBody, err := c.send(request)
	if err != nil {
		operationError, ok := errors.AsType[*net.OpError](err)
		return WriteResult{IsUnsent: ok && operationError.Op == "dial", Message: err.Error()}
	}
	var fields struct {
		Outcome      string `json:"outcome"`
		InvalidLines []struct {
			Line int `json:"line"`
		} `json:"invalid_lines"`
	}
	_ = json.Unmarshal(responseBody, &fields) // Callers treat the missing fields as a violation.
	result := WriteResult{Status: status, Outcome: fields.Outcome, Message: string(responseBody)}
	for _, invalid := range fields.InvalidLines {
		result.InvalidLines = append(result.InvalidLines, invalid.Line)
	}
	return result
}

func (c *Client) send(request *http.Request) (int, []byte, error) {
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// ErrUnavailable marks the read failures that the API permits: status 503, no
// response, or an aborted response.
var ErrUnavailable = errors.New("unavailable")

// ErrInvalid marks a read that got status 400.
var ErrInvalid = errors.New("status 400")

// Query holds the parameters of a read.
type Query struct {
	Selector   string
	Start, End time.Time // A zero time is omitted.
	IsFollower bool
	Parameters url.Values // Further parameters, such as step.
}

func (query Query) encode() url.Values {
	values := url.Values{"match[]": {query.Selector}}
	for name, bound := range map[string]time.Time{"start": query.Start, "end": query.End} {
		if !bound.IsZero() {
			values.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	if query.IsFollower {
		values.Set("consistency", "follower")
	}
	for name, value := range query.Parameters {
		values[name] = value
	}
	return values
}

func (c *Client) read(endpoint, format string, query Query) ([]byte, error) {
	values := query.encode()
	values.Set("format", format)
	return c.Get(endpoint + "?" + values.Encode())
}

// Get returns the body of a response with status 200.
func (c *Client) Get(requestURL string) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, requestURL, nil)
	if err != nil {
		return nil, err
	}
	return c.sendRead(request)
}

// ReadRemote sends one Prometheus remote read request, given as an uncompressed protocol buffer.
func (c *Client) ReadRemote(requestURL string, message []byte) ([]byte, error) {
	request, err := http.NewRequest(http.MethodPost, requestURL, bytes.NewReader(snappy.Encode(nil, message)))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	return c.sendRead(request)
}

func (c *Client) sendRead(request *http.Request) ([]byte, error) {
	status, body, err := c.send(request)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case status == http.StatusServiceUnavailable:
		return nil, fmt.Errorf("%w: %s: %s", ErrUnavailable, request.URL.Host+request.URL.Path, body)
	case status == http.StatusBadRequest:
		return nil, fmt.Errorf("%s: %w: %s", request.URL, ErrInvalid, body)
	case status != http.StatusOK:
		return nil, fmt.Errorf("%s: status %d: %s", request.URL, status, body)
	}
	return body, nil
}

// Reading is one value of a response.
type Reading struct {
	Tags      map[string]string // Shared with other readings.
	Field     string
	Timestamp int64
	Value     any // A float64, int64, uint64, bool or string.
}

// FormatValue returns text that is equal for two values exactly if their types and bits are.
func FormatValue(value any) string {
	if float, ok := value.(float64); ok {
		return fmt.Sprintf("float64 %v (%#x)", float, math.Float64bits(float))
	}
	return fmt.Sprintf("%T %#v", value, value)
}

// ReadReadings calls /api/v1/readings.
func (c *Client) ReadReadings(baseURL string, query Query) ([]Reading, error) {
	return c.readLines(baseURL+"/api/v1/readings", query)
}

// ReadLatest calls /api/v1/latest.
func (c *Client) ReadLatest(baseURL string, query Query) ([]Reading, error) {
	return c.readLines(baseURL+"/api/v1/latest", query)
}

func (c *Client) readLines(endpoint string, query Query) ([]Reading, error) {
	body, err := c.read(endpoint, "line", query)
	if err != nil {
		return nil, err
	}
	readings, err := DecodeLines(body)
	if err != nil {
		return nil, fmt.Errorf("%s for %s: %w", endpoint, query.Selector, err)
	}
	return readings, nil
}

// DecodeLines returns the readings of an answer with format=line.
func DecodeLines(body []byte) (readings []Reading, err error) {
	readings = make([]Reading, 0, bytes.Count(body, []byte{'\n'}))
	tagSets := map[string]map[string]string{}
	for decoder := lineprotocol.NewDecoderWithBytes(body); err == nil && decoder.Next(); {
		readings, err = appendLine(readings, decoder, tagSets)
	}
	return readings, err
}

// decodeTags returns one map for all lines with the same tags, and keeps it in tagSets.
func decodeTags(decoder *lineprotocol.Decoder, tagSets map[string]map[string]string) (map[string]string, error) {
	const separator = "\xff" // Never part of UTF-8.
	joined := make([]byte, 0, 256)
	for {
		key, value, err := decoder.NextTag()
		if err != nil {
			return nil, err
		}
		if key == nil {
			break
		}
		joined = append(append(append(append(joined, key...), separator...), value...), separator...)
	}
	tags, exists := tagSets[string(joined)]
	if !exists {
		tags = map[string]string{}
		for parts := strings.Split(string(joined), separator); len(parts) > 1; parts = parts[2:] {
			tags[parts[0]] = parts[1]
		}
		tagSets[string(joined)] = tags
	}
	return tags, nil
}

func appendLine(readings []Reading, decoder *lineprotocol.Decoder, tagSets map[string]map[string]string) ([]Reading, error) {
	tags, err := decodeTags(decoder, tagSets)
	if err != nil {
		return nil, err
	}
	first := len(readings)
	for {
		key, value, err := decoder.NextField()
		if err != nil {
			return nil, err
		}
		if key == nil {
			break
		}
		readings = append(readings, Reading{Tags: tags, Field: string(key), Value: value.Interface()})
	}
	timestamp, err := decoder.Time(lineprotocol.Nanosecond, time.Time{})
	for i := first; i < len(readings); i++ {
		readings[i].Timestamp = timestamp.UnixNano()
	}
	return readings, err
}

// AggregateSeries is one series of an /api/v1/aggregate response. Its slices are parallel.
type AggregateSeries struct {
	Labels                                          map[string]string
	Timestamps                                      []int64
	Count, Sum, Min, Max, Mean, Stddev, First, Last []float64
}

// ReadAggregate calls /api/v1/aggregate.
func (c *Client) ReadAggregate(baseURL string, query Query) ([]AggregateSeries, error) {
	body, err := c.read(baseURL+"/api/v1/aggregate", "json", query)
	if err != nil {
		return nil, err
	}
	var response struct{ Series []AggregateSeries }
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, fmt.Errorf("aggregate for %s: %w", query.Selector, err)
	}
	return response.Series, nil
}

// PromQLSeries is one series of the result of a PromQL query.
type PromQLSeries struct {
	Labels map[string]string
	Values []float64
}

// EvaluatePromQL calls the endpoint "query" or "query_range", and may change parameters.
func (c *Client) EvaluatePromQL(baseURL, endpoint string, isFollower bool, parameters url.Values) ([]PromQLSeries, error) {
	if isFollower {
		parameters.Set("consistency", "follower")
	}
	body, err := c.Get(baseURL + "/api/v1/" + endpoint + "?" + parameters.Encode())
	if err != nil {
		return nil, err
	}
	var response struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]json.Number
				Values [][2]json.Number
			}
		}
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, fmt.Errorf("result of %v: %w", parameters, err)
	}
	var result []PromQLSeries
	for _, element := range response.Data.Result {
		if element.Values == nil {
			element.Values = append(element.Values, element.Value)
		}
		series := PromQLSeries{Labels: element.Metric}
		for _, point := range element.Values {
			value, err := point[1].Float64()
			if err != nil {
				return nil, fmt.Errorf("result of %v: %w", parameters, err)
			}
			series.Values = append(series.Values, value)
		}
		result = append(result, series)
	}
	return result, nil
}
