package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func registerWriteRoutes(routes *routeTable, writer *ingest.Writer) {
	for _, path := range []string{"/write", "/api/v2/write", influx3WritePath} {
		routes.add("POST "+path, roleWrite, newWriteHandler(writer.WriteLines))
	}
	routes.add("POST /api/v1/write", roleWrite, newRemoteWriteHandler(writer))
	routes.add("POST "+binarywrite.Path, roleWrite, newBinaryHandler(writer.WriteBinary))
	routes.add("POST "+binarywrite.RoutesPath, roleWrite, newBinaryHandler(writer.ResolveRoutes))
	routes.add("GET "+binarywrite.Path, roleRead|roleWrite, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, http.StatusOK, writer.Cluster())
	})
	routes.add("GET /api/v1/rejected_lines", roleRead, func(response http.ResponseWriter, request *http.Request) {
		writeJSON(response, http.StatusOK, map[string]any{"rejected_lines": writer.RecentRejections(scope.FromContext(request.Context()))})
	})
	registerInfluxRoutes(routes)
}

// writePrecisions holds the values of the precision parameter in InfluxDB 1, 2 and 3.
var writePrecisions = map[string]time.Duration{
	"": time.Nanosecond, "n": time.Nanosecond, "ns": time.Nanosecond, "nanosecond": time.Nanosecond,
	"u": time.Microsecond, "µ": time.Microsecond, "us": time.Microsecond, "microsecond": time.Microsecond,
	"ms": time.Millisecond, "millisecond": time.Millisecond,
	"s": time.Second, "second": time.Second,
	"m": time.Minute, "h": time.Hour,
	"auto": ingest.AutoPrecision,
}

// writeParameters are the query parameters that all write endpoints share.
type writeParameters struct {
	path, query         string
	bucket              string
	precision           time.Duration
	refusesPartialWrite bool
}

// writeParser parses the requests of one route. Writers repeat their query string, so it keeps the last one's parameters.
type writeParser struct {
	last atomic.Pointer[writeParameters]
}

func (p *writeParser) parseParameters(target *url.URL) (*writeParameters, error) {
	last := p.last.Load()
	if last != nil && last.query == target.RawQuery && last.path == target.Path {
		return last, nil
	}
	parameters, err := url.ParseQuery(target.RawQuery)
	if err != nil {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: fmt.Sprintf("the query string is invalid: %v", err)}
	}
	precisionName := parameters.Get("precision")
	if precisionName == "" && target.Path == influx3WritePath {
		precisionName = "auto"
	}
	precision, known := writePrecisions[precisionName]
	if !known {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: fmt.Sprintf("precision is %.32q, expected ns, us, ms, s, m, h or auto", precisionName)}
	}
	acceptsPartialWrite, err := strconv.ParseBool(cmp.Or(parameters.Get("accept_partial"), "true"))
	if err != nil {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: fmt.Sprintf("accept_partial is %.32q, expected true or false", parameters.Get("accept_partial"))}
	}
	bucket, database := parameters.Get("bucket"), parameters.Get("db")
	if bucket != "" && database != "" && row.NormalizeBucket(bucket) != row.NormalizeBucket(database) {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: fmt.Sprintf("bucket is %.64q and db is %.64q, expected one of them", bucket, database)}
	}
	parsed := &writeParameters{
		path: target.Path, query: target.RawQuery, precision: precision, refusesPartialWrite: !acceptsPartialWrite,
		bucket: row.FormatBucket(cmp.Or(bucket, database), parameters.Get("rp")),
	}
	p.last.Store(parsed)
	return parsed, nil
}

const unframedBodyMessage = "the request has neither a Content-Length nor chunked encoding, so its body cannot be read; send one of them"

// mayHaveUnframedBody reports whether a body may follow a header that declares none. Such a body can arrive at any time after
// the header, so only the header can exclude it: curl omits Content-Length for an empty POST, and sends a Content-Type with any data.
func mayHaveUnframedBody(request *http.Request) bool {
	return request.ContentLength == 0 && request.ProtoMajor == 1 && request.Header["Content-Length"] == nil &&
		(request.Header["Content-Type"] != nil || !strings.HasPrefix(request.UserAgent(), "curl/"))
}

func (p *writeParser) parseRequest(request *http.Request) (*ingest.Request, error) {
	if mayHaveUnframedBody(request) {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: unframedBodyMessage}
	}
	parameters, err := p.parseParameters(request.URL)
	if err != nil {
		return nil, err
	}
	batchIDs := request.Header["Idempotency-Key"]
	if len(batchIDs) > 1 || (len(batchIDs) == 1 && batchIDs[0] == "") {
		return nil, &ingest.Error{Class: ingest.Invalid, Message: fmt.Sprintf("expected one Idempotency-Key of 1 to %d bytes", ingest.MaxBatchIDBytes)}
	}
	return &ingest.Request{
		Body:          request.Body,
		ContentLength: request.ContentLength,
		Encoding:      strings.ToLower(request.Header.Get("Content-Encoding")),
		Bucket:        parameters.bucket,
		Precision:     parameters.precision,
		BatchID:       cmp.Or(batchIDs...),
		Client:        request.RemoteAddr,
		AccessDelay:   getAccessDelay(request),
		Scope:         scope.FromContext(request.Context()),

		IsAbandoned:         func() bool { return http1.IsClientDisconnected(request.Context()) },
		RefusesPartialWrite: parameters.refusesPartialWrite,
		OmitsForeignLines:   isTelegraf(request) || strings.HasPrefix(request.UserAgent(), "Prometheus/"),
		DiscardsLargeBatch:  isTelegraf(request),
	}, nil
}

func newWriteHandler(write func(*ingest.Request) error) http.HandlerFunc {
	var parser writeParser
	return func(response http.ResponseWriter, request *http.Request) {
		parsed, err := parser.parseRequest(request)
		if err == nil {
			err = write(parsed)
		}
		if err != nil {
			sendWriteError(response, request, err)
			return
		}
		response.WriteHeader(http.StatusNoContent)
	}
}

func newRemoteWriteHandler(writer *ingest.Writer) http.HandlerFunc {
	write := newWriteHandler(func(request *ingest.Request) error {
		request.Encoding = cmp.Or(request.Encoding, "snappy")
		return writer.WriteRemote(request)
	})
	return func(response http.ResponseWriter, request *http.Request) {
		// The specification makes a request without a Content-Type version 1.0.
		_, parameters, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		if message := parameters["proto"]; message != "" && message != "prometheus.WriteRequest" {
			sendWriteError(response, request, &ingest.Error{
				Class:   ingest.Unsupported,
				Message: fmt.Sprintf("the protobuf message is %.64q, expected prometheus.WriteRequest (remote write 1.0)", message),
			})
			return
		}
		write(response, request)
	}
}

func newBinaryHandler(answer func(*ingest.Request) ([]byte, error)) http.HandlerFunc {
	var parser writeParser
	return func(response http.ResponseWriter, request *http.Request) {
		parsed, err := parser.parseRequest(request)
		var results []byte
		if err == nil {
			parsed.IsFromEarlierSpool = request.Header.Get(binarywrite.EarlierSpoolHeader) == "true"
			parsed.AcceptsAddedShards = request.Header.Get(binarywrite.AddedShardsHeader) == "true"
			results, err = answer(parsed)
		}
		if err != nil {
			sendWriteError(response, request, err)
			return
		}
		response.Header().Set("Content-Type", binarywrite.ContentType)
		_, _ = response.Write(results) // An error means that the client has disconnected.
	}
}

// writeFailures maps each ingest.ErrorClass to a status and an InfluxDB 2 error code.
var writeFailures = [...]struct {
	status int
	code   string
}{
	ingest.Invalid:      {http.StatusBadRequest, "invalid"},
	ingest.TooLarge:     {http.StatusRequestEntityTooLarge, "request too large"},
	ingest.Unsupported:  {http.StatusUnsupportedMediaType, "unsupported media type"},
	ingest.Conflict:     {http.StatusUnprocessableEntity, "unprocessable entity"},
	ingest.OtherCluster: {http.StatusPreconditionFailed, "conflict"},
	ingest.Forbidden:    {http.StatusForbidden, "forbidden"},
	ingest.Rejected:     {http.StatusServiceUnavailable, "unavailable"},
	ingest.Unknown:      {http.StatusServiceUnavailable, "unavailable"},
}

// writeErrorBody has the error fields of InfluxDB 1 and 3 (error) and 2 (code, message).
type writeErrorBody struct {
	Error        string               `json:"error"`
	Code         string               `json:"code"`
	Message      string               `json:"message"`
	Outcome      string               `json:"outcome,omitempty"`
	InvalidLines []ingest.InvalidLine `json:"invalid_lines,omitempty"`
	Data         any                  `json:"data,omitempty"` // The invalid lines in the form of InfluxDB 3.
}

// discardBufferBytes makes a refusal take a few system calls; io.Discard alone reads 8 KiB at a time.
const discardBufferBytes = 64 << 10

var discardBuffers = sync.Pool{New: func() any { return new([discardBufferBytes]byte) }}

// discardBody precedes an error response. Closing the connection on unread data
// would reset it, and the client would not see the status.
func discardBody(request *http.Request) {
	buffer := discardBuffers.Get().(*[discardBufferBytes]byte)
	_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(request.Body, 2*ingest.MaxBodyBytes), buffer[:])
	discardBuffers.Put(buffer)
}

func sendWriteError(response http.ResponseWriter, request *http.Request, err error) {
	discardBody(request)
	if sendBodyRefusal(response, request) {
		return
	}
	failure, ok := errors.AsType[*ingest.Error](err)
	if !ok {
		failure = &ingest.Error{Class: ingest.Unknown, Message: err.Error()}
	}
	mapping := writeFailures[failure.Class]
	if failure.Class == ingest.Forbidden && needsTextRefusal(request) {
		http.Error(response, failure.Message, mapping.status)
		return
	}
	body := writeErrorBody{Error: failure.Message, Code: mapping.code, Message: failure.Message, InvalidLines: failure.Lines}
	if mapping.status == http.StatusServiceUnavailable {
		body.Outcome = failure.Class.String()
	}
	if failure.Class == ingest.Invalid && len(failure.Lines) > 0 && request.URL.Path == influx3WritePath {
		body.Error, body.Data = describeInflux3Lines(failure)
	}
	writeJSON(response, mapping.status, body)
}
