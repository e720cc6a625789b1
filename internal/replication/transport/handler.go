package transport

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
)

const (
	replyStream = 1
	// Small writes are gathered into frames of replyBufferBytes, and large ones
	// are split into frames of maxReplyFrameBytes.
	replyBufferBytes   = 32 << 10
	maxReplyFrameBytes = 256 << 10
)

var replyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, replyBufferBytes) }}

// Handle registers handler for calls to path from nodes of this cluster. The
// request body is verified before handler runs. To fail before the first Write,
// handler sets a status other than 200; afterwards, it panics with
// http.ErrAbortHandler. Its http.ResponseWriter is an http.Flusher.
func (transport *Transport) Handle(path string, handler http.Handler) {
	transport.registerHandler(path, handler, func(request *http.Request) error {
		return transport.checkRequest(*transport.identity.Load(), request)
	})
}

// HandleOpen is Handle for callers of any cluster or none, which forming and
// joining a cluster need. TLS and the format version are still checked.
func (transport *Transport) HandleOpen(path string, handler http.Handler) {
	transport.registerHandler(path, handler, transport.checkProtocol)
}

func (transport *Transport) registerHandler(path string, handler http.Handler, checkRequest func(*http.Request) error) {
	transport.routes.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
		if transport.findExpiry(request.TLS).hasPassed() {
			panic(http.ErrAbortHandler) // The caller's next handshake names the certificate.
		}
		if err := checkRequest(request); err != nil {
			http.Error(writer, err.Error(), http.StatusMisdirectedRequest)
			return
		}
		if err := verifyBody(writer, request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		reply := &replyWriter{ResponseWriter: writer, buffer: replyBuffers.Get().(*bufio.Writer)}
		reply.buffer.Reset(replyFramer{writer})
		handler.ServeHTTP(reply, request)
		if request.Context().Err() != nil { // The handler may have stopped early.
			panic(http.ErrAbortHandler)
		}
		reply.finishReply()
	})
}

// verifyBody reads the request body, checks it and puts it back.
func verifyBody(writer http.ResponseWriter, request *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, MaxFrameBytes))
	if err != nil {
		return fmt.Errorf("read request body: %w", err)
	}
	if actual, expected := formatChecksum(body), request.Header.Get(checksumHeader); actual != expected {
		return fmt.Errorf("%w: request body has checksum %q, expected %q", ErrCorruption, actual, expected)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

// replyWriter frames the body of a 200 reply, and passes any other through.
type replyWriter struct {
	http.ResponseWriter
	buffer     *bufio.Writer
	statusCode int // 0 until the header is written.
}

func (reply *replyWriter) WriteHeader(statusCode int) {
	switch {
	case reply.statusCode == 0:
		reply.statusCode = statusCode
		reply.Header().Del("Content-Length") // Framing changes it.
		reply.Header().Set("Content-Type", "application/octet-stream")
		reply.ResponseWriter.WriteHeader(statusCode)
	case reply.statusCode == http.StatusOK && statusCode != http.StatusOK:
		// An error after the first Write must not read as a complete reply.
		panic(http.ErrAbortHandler)
	}
}

func (reply *replyWriter) Write(data []byte) (int, error) {
	reply.WriteHeader(http.StatusOK)
	if reply.statusCode != http.StatusOK {
		return reply.ResponseWriter.Write(data)
	}
	return reply.buffer.Write(data)
}

// Flush sends what was written so far. The next Write reports an error.
func (reply *replyWriter) Flush() {
	reply.WriteHeader(http.StatusOK)
	if reply.buffer.Flush() == nil {
		_ = http.NewResponseController(reply.ResponseWriter).Flush()
	}
}

// Unwrap lets an http.ResponseController set deadlines.
func (reply *replyWriter) Unwrap() http.ResponseWriter { return reply.ResponseWriter }

func (reply *replyWriter) finishReply() {
	reply.WriteHeader(http.StatusOK)
	if reply.statusCode == http.StatusOK && reply.buffer.Flush() == nil {
		// If this write fails, the caller sees a truncated reply.
		_, _ = reply.ResponseWriter.Write(appendFrameHeader(nil, controlStream, nil))
	}
	reply.buffer.Reset(nil)
	replyBuffers.Put(reply.buffer)
	reply.buffer = nil
}

// replyFramer writes its input as data frames.
type replyFramer struct{ writer io.Writer }

func (framer replyFramer) Write(data []byte) (int, error) {
	header := make([]byte, 0, frameHeaderBytes)
	for written := 0; written < len(data); written += maxReplyFrameBytes {
		payload := data[written:min(len(data), written+maxReplyFrameBytes)]
		if _, err := framer.writer.Write(appendFrameHeader(header, replyStream, payload)); err != nil {
			return written, err
		}
		if _, err := framer.writer.Write(payload); err != nil {
			return written, err
		}
	}
	return len(data), nil
}
