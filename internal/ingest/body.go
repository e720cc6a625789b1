package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest/gunzip"
)

// yieldBytes is the amount of input that a request decompresses or parses before it yields.
const yieldBytes = 256 << 10

// classificationBytes is the amount of input after which a request gets its priority, during an overload.
const classificationBytes = 4 << 10

// A stalled upload must not hold memory for bytes that it only declared. So its buffer starts at
// firstUploadBytes, and grows by at most uploadGrowthFactor once it is full. While three quarters
// of the memory stay free, a declared size of up to maxTrustedBytes is allocated at once, which saves copies.
const (
	firstUploadBytes   = 16<<10 - paddingBytes - 1
	uploadGrowthFactor = 4
	maxTrustedBytes    = 16 << 20
)

var errBodySize = newError(TooLarge, "the request body exceeds the limit of %d bytes, before or after decompression", MaxBodyBytes)

// A client that has stopped waiting sends its batch again, so work on this attempt would only be repeated.
var errAbandoned = newError(Rejected, "the client closed its connection while the request queued; nothing was stored, send the batch again")

// checkClient returns errAbandoned if the request has queued, and its client has disconnected.
func (r *reservation) checkClient() error {
	if r.hasQueued && r.isAbandoned != nil && r.isAbandoned() {
		return errAbandoned
	}
	return nil
}

// receiveBody returns the decompressed body, with paddingBytes of spare capacity.
// It sets the deadline, and on success the request holds a slot.
func (r *requestState) receiveBody(protocol Protocol, request *Request) ([]byte, error) {
	start := time.Now()
	decompress, supported := decompressors[request.Encoding]
	if !supported {
		return nil, newError(Unsupported, "Content-Encoding is %.32q, expected gzip, zstd, snappy or none", request.Encoding)
	}
	if request.ContentLength > MaxBodyBytes {
		return nil, errBodySize
	}
	if r.flow.refusesWrite(request.ContentLength) {
		return nil, ErrQueueFull
	}
	reader, waited, err := r.waitBeforeUpload(protocol, request)
	if err != nil {
		return nil, err
	}
	expectedBytes := int(max(request.ContentLength, 0))
	initialBytes := min(expectedBytes, firstUploadBytes)
	if expectedBytes <= maxTrustedBytes && r.hasSpareMemory(2*expectedBytes) {
		initialBytes = expectedBytes
	}
	body, err := r.readAll(reader, initialBytes, expectedBytes)
	if err != nil {
		return nil, classifyUploadError(err)
	}
	r.flow.recordBody(len(body))
	r.receiveTime = time.Now()
	elapsed := request.AccessDelay + r.receiveTime.Sub(start)
	r.deadline = r.receiveTime.Add(requestTimeout - min(elapsed, max(request.AccessDelay, maxUploadDeduction)))
	if r.flow.loadStalls().IsIsolated {
		r.deadline = r.receiveTime.Add(min(r.deadline.Sub(r.receiveTime), isolatedTimeout))
	}
	r.receiveTime = r.receiveTime.Add(-waited)
	if !r.windowSlot.IsHeld() || !r.windowSlot.Confirm() {
		if err := r.enterWindow(len(body)); err != nil {
			return nil, err
		}
	}
	r.ticket.Priority = admission.LiveWrite
	r.hasQueued = time.Since(r.receiveTime) >= longQueueDelay
	r.isAbandoned = request.IsAbandoned
	if err := r.checkClient(); err != nil {
		return nil, err
	}
	r.flow.recordStartedWrite()
	if err := r.acquireSlot(); err != nil {
		return nil, err
	}
	if decompress == nil || len(body) == 0 {
		return body, nil
	}
	if r.mayNeedPieces(protocol, request, body) {
		r.compressedBody = body
	} else {
		defer r.freeBuffer(body)
	}
	plain, err := decompress(&r.reservation, body)
	if err != nil {
		return nil, classifyError(err, Invalid, "the request body is not valid "+request.Encoding)
	}
	return plain, nil
}

// classifyUploadError tells the client of a connection that failed or timed out to send the batch again.
func classifyUploadError(err error) *Error {
	return classifyError(err, Rejected, "the request body is incomplete")
}

// classifyError gives err a class, unless it has one.
func classifyError(err error, class ErrorClass, context string) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return newError(class, "%s: %v", context, err)
}

// readAll reads up to MaxBodyBytes into a buffer that first holds initialBytes, and grows fastest up to expectedBytes.
func (r *reservation) readAll(reader io.Reader, initialBytes, expectedBytes int) ([]byte, error) {
	buffer, err := r.allocateBuffer(min(initialBytes, MaxBodyBytes) + paddingBytes + 1)
	for nextYield := yieldBytes; err == nil; {
		var count int
		count, err = reader.Read(buffer[len(buffer) : cap(buffer)-paddingBytes])
		buffer = buffer[:len(buffer)+count]
		switch {
		case len(buffer) > MaxBodyBytes:
			return nil, errBodySize
		case errors.Is(err, io.EOF):
			return buffer, nil
		case err != nil:
		case len(buffer) == cap(buffer)-paddingBytes:
			size := 2 * cap(buffer)
			if len(buffer) <= expectedBytes {
				size = min(expectedBytes+paddingBytes+1, uploadGrowthFactor*cap(buffer))
			}
			buffer, err = r.growBuffer(buffer, size)
		case r.slot.IsHeld() && len(buffer) >= nextYield:
			nextYield = len(buffer) + yieldBytes
			err = r.yieldSlot()
		}
	}
	return nil, err
}

var decompressors = map[string]func(*reservation, []byte) ([]byte, error){
	"": nil, "identity": nil, "gzip": decompressGzip, "x-gzip": decompressGzip, "zstd": decompressZstd, "snappy": decompressSnappy,
}

type gzipReader struct {
	input  bytes.Reader
	output gzip.Reader
}

var gzipReaders = sync.Pool{New: func() any { return new(gzipReader) }}

// maxGzipRatio is the most that DEFLATE can compress.
const maxGzipRatio = 1032

func decompressGzip(r *reservation, compressed []byte) ([]byte, error) {
	// The trailer states the size, but is arbitrary in a truncated stream.
	statedBytes := gunzip.ReadStatedSize(compressed)
	if statedBytes <= min(maxTrustedBytes, maxGzipRatio*int64(len(compressed)), r.flow.limitBytes/4) {
		plain, err := r.allocateBuffer(int(statedBytes) + paddingBytes)
		if err != nil {
			return nil, err
		}
		plain = plain[:statedBytes]
		isIntact := gunzip.Decompress(plain, compressed)
		if isIntact {
			return plain, nil
		}
		r.freeBuffer(plain)
	}
	reader := gzipReaders.Get().(*gzipReader)
	defer gzipReaders.Put(reader)
	defer reader.input.Reset(nil)
	reader.input.Reset(compressed)
	if err := reader.output.Reset(&reader.input); err != nil {
		return nil, err
	}
	return r.readAll(&reader.output, int(min(statedBytes, 32*int64(len(compressed)))), 0)
}

// maxZstdWindowBytes bounds the memory of a decoder. Levels up to 19 use 8 MiB at most.
const maxZstdWindowBytes = 32 << 20

var zstdReaders = sync.Pool{New: func() any {
	// With a concurrency of 1 the decoder starts no goroutine, so it needs no Close.
	reader, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
	if err != nil {
		panic(fmt.Sprintf("invalid zstd options: %v", err))
	}
	return reader
}}

func decompressZstd(r *reservation, compressed []byte) ([]byte, error) {
	reader := zstdReaders.Get().(*zstd.Decoder)
	defer zstdReaders.Put(reader)
	if err := reader.Reset(bytes.NewReader(compressed)); err != nil {
		return nil, err
	}
	expectedBytes := 4 * len(compressed)
	var header zstd.Header
	if header.Decode(compressed) == nil && header.HasFCS {
		expectedBytes = int(min(header.FrameContentSize, MaxBodyBytes))
	}
	return r.readAll(reader, expectedBytes, 0)
}

func decompressSnappy(r *reservation, compressed []byte) ([]byte, error) {
	size, err := snappy.DecodedLen(compressed)
	if err != nil {
		return nil, err
	}
	if size > MaxBodyBytes {
		return nil, errBodySize
	}
	buffer, err := r.allocateBuffer(size + paddingBytes)
	if err != nil {
		return nil, err
	}
	return snappy.Decode(buffer[:size], compressed)
}
