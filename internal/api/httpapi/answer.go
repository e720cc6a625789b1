package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

const (
	// clientStallTimeout ends a response whose client accepts no data.
	clientStallTimeout = time.Minute
	spoolCopyBytes     = 256 << 10
)

// answerStream sends the body of a successful read in pieces, such that no client can take a part for the whole.
//
// From HTTP/1.1 on, a body has an end marker. In HTTP/1.0, which nginx speaks to its upstream by default, the
// end of a body without a Content-Length looks like the death of the node. So there it is spooled to a file first.
type answerStream struct {
	response    http.ResponseWriter
	request     *http.Request
	contentType string
	hasStarted  bool // The status has been sent.

	isCompressed    bool
	contentEncoding string // Set if the producer's protocol compresses the body by itself.

	spool spool.File
}

// answerProducer writes an answer to sink. compressor is nil unless sink passes the pieces to it.
type answerProducer = func(sink format.Sink, compressor *gzipstream.Encoder) error

// serveAnswer sends what produce writes, an error status, or, once bytes have been sent, an aborted response.
// Requests with equal paths and parameters that arrive together share one call of produce.
func serveAnswer(response http.ResponseWriter, request *http.Request, service *query.Service, contentType string, produce answerProducer) {
	answer := &answerStream{response: response, request: request, contentType: contentType}
	defer answer.spool.Close()
	if err := request.ParseForm(); err != nil {
		writeQueryError(response, fmt.Errorf("%w: %w", query.ErrInvalid, err))
		return
	}
	key := contentType + " " + request.URL.EscapedPath() + "?" + request.URL.RawQuery
	if len(request.PostForm) > 0 {
		key += " " + request.PostForm.Encode()
	}
	write := func(sink query.AnswerSink) error {
		return produce(func(data []byte, isLast bool) error { return sink(data, query.PieceFlags{IsLast: isLast}) }, nil)
	}
	if contentType != format.ParquetContentType && shouldCompress(request) {
		key = "gzip " + key
		write = func(sink query.AnswerSink) error { return produceCompressed(sink, produce) }
	}
	if err := service.ShareAnswer(request.Context(), key, answer.writePiece, write); err != nil {
		answer.fail(err)
	}
}

// fail sends an error status or, once bytes have been sent, aborts the response.
func (a *answerStream) fail(cause error) {
	a.abortIfStarted(cause)
	setWriteTimeout(a.response, clientStallTimeout) // The query may have been interrupted.
	writeQueryError(a.response, cause)
}

// writePiece is a query.AnswerSink.
func (a *answerStream) writePiece(data []byte, flags query.PieceFlags) (err error) {
	isLast := flags.IsLast
	a.isCompressed = flags.IsCompressed
	if isLast && !a.hasStarted && a.spool.SizeBytes() == 0 {
		a.response.Header()["Content-Length"] = []string{strconv.Itoa(len(data))}
	} else if !a.request.ProtoAtLeast(1, 1) {
		return a.spoolPiece(data, isLast)
	}
	if isLast {
		http1.MarkLastWrite(a.response)
	}
	_, err = a.Write(data)
	return err
}

// Write sends data to the client.
func (a *answerStream) Write(data []byte) (int, error) {
	if !a.hasStarted {
		a.hasStarted = true
		header := a.response.Header()
		header["Content-Type"] = []string{a.contentType}
		header["X-Content-Type-Options"] = []string{"nosniff"}
		if a.isCompressed {
			a.response.Header().Set("Content-Encoding", "gzip")
			a.response.Header().Set("Vary", "Accept-Encoding")
		} else if a.contentEncoding != "" {
			header.Set("Content-Encoding", a.contentEncoding)
		}
	}
	setWriteTimeout(a.response, clientStallTimeout)
	return a.response.Write(data)
}

func setWriteTimeout(response http.ResponseWriter, timeout time.Duration) {
	// Without deadline support, only the query's timeout applies. net/http clears the deadline after the response.
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(timeout))
}

func (a *answerStream) spoolPiece(data []byte, isLast bool) error {
	const remedy = "use HTTP/1.1, in nginx with proxy_http_version 1.1"
	if err := a.spool.Append(data, spool.MaxTotalBytes); errors.Is(err, spool.ErrLimit) {
		return fmt.Errorf("%w: over HTTP/1.0, %w; %s", query.ErrLimit, err, remedy)
	} else if err != nil {
		return fmt.Errorf("buffering an answer over HTTP/1.0: %w; %s", err, remedy)
	}
	if !isLast {
		return nil
	}
	a.response.Header().Set("Content-Length", strconv.FormatInt(a.spool.SizeBytes(), 10))
	_, err := io.CopyBuffer(a, a.spool.NewReader(), make([]byte, spoolCopyBytes))
	return err
}

// abortIfStarted does not return once the status has been sent. The client sees only a closed
// connection, so the log is the only record of the cause.
func (a *answerStream) abortIfStarted(cause error) {
	if !a.hasStarted {
		return
	}
	ctx := a.request.Context()
	server, ok := ctx.Value(http.ServerContextKey).(*http.Server)
	if ok && server.ErrorLog != nil && ctx.Err() == nil {
		server.ErrorLog.Printf("query aborted after its response had started: %v", cause)
	}
	panic(http.ErrAbortHandler)
}
