package http1

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

// bufferBytes is the size up to which writes are collected. A larger one is sent without a copy.
const bufferBytes = 16 << 10

// responseBuffers holds the body bytes that are not yet sent, and the header and chunk size that precede them.
type responseBuffers struct{ prefix, body bytes.Buffer }

var bufferPool = sync.Pool{New: func() any { return new(responseBuffers) }}

var (
	chunkEnd  = []byte("\r\n")
	lastChunk = []byte("0\r\n\r\n")
)

// response is the http.ResponseWriter of one request. It sends no trailers and no 1xx responses.
type response struct {
	connection *connection
	body       *requestBody
	buffers    *responseBuffers // Nil until status is set.
	status     int
	// declaredBytes is the Content-Length, or -1.
	declaredBytes, writtenBytes      int64
	hasStarted, isChunked, isClosing bool
	isLastWrite, hasEnded            bool
	err                              error
}

func (r *response) Header() http.Header { return r.connection.header }

func (r *response) WriteHeader(status int) {
	if r.status != 0 || status < http.StatusOK {
		return
	}
	r.status = status
	r.buffers = bufferPool.Get().(*responseBuffers)
	if values := r.Header()["Content-Length"]; len(values) > 0 {
		if size, err := strconv.ParseUint(values[0], 10, 63); err == nil {
			r.declaredBytes = int64(size)
		}
		delete(r.Header(), "Content-Length")
	}
}

func (r *response) allowsBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.err != nil:
		return 0, r.err
	case !r.allowsBody():
		return 0, http.ErrBodyNotAllowed
	case r.hasEnded || r.declaredBytes >= 0 && r.writtenBytes+int64(len(data)) > r.declaredBytes:
		return 0, http.ErrContentLength
	}
	r.writtenBytes += int64(len(data))
	if r.buffers.body.Len()+len(data) <= bufferBytes {
		return r.buffers.body.Write(data)
	}
	r.send(data, r.isLastWrite)
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// MarkLastWrite announces that the next Write completes the body, which saves a system call and a packet for the
// end of a chunked one. It does nothing unless writer is, or wraps, a response of this package.
func MarkLastWrite(writer http.ResponseWriter) {
	if found := findResponse(writer); found != nil {
		found.isLastWrite = true
	}
}

// SupportsZeroCopy reports whether writer sends a zerocopy.Buffer without a copy. TLS and net/http do not.
func SupportsZeroCopy(writer http.ResponseWriter) (isPlain bool) {
	if found := findResponse(writer); found != nil {
		_, isPlain = found.connection.socket.(*poller.Socket)
	}
	return isPlain
}

// findResponse returns nil unless writer is, or wraps, a response of this package.
func findResponse(writer http.ResponseWriter) *response {
	for {
		switch current := writer.(type) {
		case *response:
			return current
		case interface{ Unwrap() http.ResponseWriter }:
			writer = current.Unwrap()
		default:
			return nil
		}
	}
}

// Flush implements http.Flusher.
func (r *response) Flush() {
	r.WriteHeader(http.StatusOK)
	r.send(nil, false)
}

// SetReadDeadline and SetWriteDeadline serve http.ResponseController, with the resolution sweepInterval.
func (r *response) SetReadDeadline(due time.Time) error {
	return r.setDeadline(&r.connection.readDeadline, due)
}

func (r *response) SetWriteDeadline(due time.Time) error {
	return r.setDeadline(&r.connection.writeDeadline, due)
}

func (r *response) setDeadline(target *deadline, due time.Time) error {
	r.connection.mutex.Lock()
	defer r.connection.mutex.Unlock()
	target.set(due)
	return nil
}

// finish completes the response, and reports whether another can follow it.
func (r *response) finish() (isReusable bool) {
	r.WriteHeader(http.StatusOK)
	if !r.hasStarted && r.declaredBytes < 0 {
		r.declaredBytes = r.writtenBytes
	}
	r.send(nil, true)
	isReusable = r.err == nil && !r.isClosing && (r.isChunked || !r.allowsBody() || r.writtenBytes == r.declaredBytes)
	bufferPool.Put(r.buffers)
	r.buffers = nil
	r.err = net.ErrClosed
	return isReusable
}

// send writes all that is buffered and then data, with one system call on plain TCP.
func (r *response) send(data []byte, isLast bool) {
	if r.err != nil || r.hasEnded {
		return
	}
	r.hasEnded = isLast
	prefix := &r.buffers.prefix
	buffered := &r.buffers.body
	defer prefix.Reset()
	defer buffered.Reset()
	if !r.hasStarted {
		r.encodeHeader(data)
	}
	size := buffered.Len() + len(data)
	if r.isChunked && size > 0 {
		prefix.Write(append(strconv.AppendInt(prefix.AvailableBuffer(), int64(size), 16), chunkEnd...))
	}
	prefix.Write(buffered.Bytes()) // Over TLS, each element of vectors is a record and a system call.
	vectors := append(make([][]byte, 0, 4), prefix.Bytes(), data)
	if r.isChunked && size > 0 {
		vectors = append(vectors, chunkEnd)
	}
	if r.isChunked && isLast {
		vectors = append(vectors, lastChunk)
	}
	if plain, isPlain := r.connection.socket.(*poller.Socket); isPlain {
		_, r.err = plain.WriteVectors(vectors...)
		return
	}
	for _, vector := range vectors {
		if len(vector) > 0 && r.err == nil {
			r.err = transport.WriteCoalesced(r.connection.socket, vector)
		}
	}
}

// encodeHeader writes the header to prefix. The body starts with the buffered bytes, or else with data.
func (r *response) encodeHeader(data []byte) {
	header := r.Header()
	prefix := &r.buffers.prefix
	r.hasStarted = true
	r.isChunked = r.allowsBody() && r.declaredBytes < 0
	// A client may not read before it has sent everything.
	r.isClosing = !r.body.drain() || r.connection.server.isClosing.Load() || header.Get("Connection") == "close"
	if r.isClosing {
		header.Set("Connection", "close")
	}
	if r.buffers.body.Len() > 0 {
		data = r.buffers.body.Bytes()
	}
	if _, hasType := header["Content-Type"]; !hasType && len(data) > 0 && header["Content-Encoding"] == nil {
		header.Set("Content-Type", http.DetectContentType(data))
	}
	text := strconv.AppendInt(append(prefix.AvailableBuffer(), "HTTP/1.1 "...), int64(r.status), 10)
	text = append(append(append(text, ' '), http.StatusText(r.status)...), "\r\nDate: "...)
	text = append(text, formatDate(time.Now())...)
	if r.isChunked {
		text = append(text, "\r\nTransfer-Encoding: chunked"...)
	} else if r.allowsBody() {
		text = strconv.AppendInt(append(text, "\r\nContent-Length: "...), r.declaredBytes, 10)
	}
	prefix.Write(append(text, "\r\n"...))
	_ = header.Write(prefix) // A bytes.Buffer never fails.
	prefix.WriteString("\r\n")
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

// formatDate returns the value of the Date header. It formats each second once.
func formatDate(now time.Time) string {
	date := lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}
