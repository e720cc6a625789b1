package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// Protocol is a way to write batches. It must be safe for concurrent use.
type Protocol interface {
	NewRequest() Request
}

// Request is one encoded batch. After a first attempt that succeeded, it is
// reused for another batch of the same gateway.
type Request interface {
	// Encode copies batch, which is invalid afterwards, and returns the encoded size in bytes.
	// batchID is empty if the workload has no batch IDs. It runs before the due time.
	Encode(batch *generator.Batch, batchID string) int

	// Send makes one attempt, starting at Target.URLs[urlIndex]. It returns nil for an
	// acknowledgment. The outcome of an error is unknown unless it wraps ErrRejected.
	Send(ctx context.Context, urlIndex int) error
}

// ErrRejected marks a write attempt of which no part will ever take effect.
var ErrRejected = errors.New("rejected")

// lineProtocol writes to the InfluxDB 1.x endpoint /write.
type lineProtocol struct {
	client *httpClient
	gzip   bool
}

type lineRequest struct {
	lineProtocol
	encodedBatch
}

type compressor struct {
	text   []byte
	writer *gzip.Writer
}

var compressorPool = sync.Pool{New: func() any { return &compressor{writer: gzip.NewWriter(nil)} }}

func (p lineProtocol) NewRequest() Request { return &lineRequest{lineProtocol: p} }

func (r *lineRequest) Encode(batch *generator.Batch, batchID string) int {
	r.batchID = batchID
	if !r.gzip {
		// One generous allocation touches less memory than growth in steps.
		if estimate := 28*batch.ReadingCount + 80*len(batch.Rows); cap(r.body) < estimate {
			r.body = make([]byte, 0, estimate+estimate/8)
		}
		r.body = batch.AppendLineProtocol(r.body[:0])
		return len(r.body)
	}
	c := compressorPool.Get().(*compressor)
	defer compressorPool.Put(c)
	c.text = batch.AppendLineProtocol(c.text[:0])
	output := bytes.NewBuffer(r.body[:0])
	c.writer.Reset(output)
	_, _ = c.writer.Write(c.text) // Writes to a bytes.Buffer do not fail.
	_ = c.writer.Close()
	r.body = output.Bytes()
	return len(r.body)
}

func (r *lineRequest) Send(ctx context.Context, urlIndex int) error {
	encoding := ""
	if r.gzip {
		encoding = "gzip"
	}
	return r.client.postBatch(ctx, urlIndex, "/write", "text/plain; charset=utf-8", encoding, &r.encodedBatch)
}

// encodedBatch is the content of a write request.
type encodedBatch struct {
	body    []byte
	batchID string
}

// postBatch makes one attempt, as Request.Send does. encoding may be empty.
func (c *httpClient) postBatch(ctx context.Context, urlIndex int, path, contentType, encoding string, batch *encodedBatch) error {
	address := strings.TrimRight(c.URLs[urlIndex], "/") + path
	if c.Bucket != "" {
		address += "?db=" + url.QueryEscape(c.Bucket)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(batch.body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", contentType)
	if encoding != "" {
		request.Header.Set("Content-Encoding", encoding)
	}
	if batch.batchID != "" {
		request.Header.Set("Idempotency-Key", batch.batchID)
		request.GetBody = nil // Otherwise net/http resends by itself and hides an attempt's unknown outcome.
	}
	err = c.do(request, discardBody)
	if isCertainlyRejected(err) {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return err
}

func isCertainlyRejected(err error) bool {
	var response *statusError
	if errors.As(err, &response) {
		var body struct{ Outcome string }
		return json.Unmarshal([]byte(response.body), &body) == nil && body.Outcome == "rejected"
	}
	var operation *net.OpError
	return errors.As(err, &operation) && operation.Op == "dial"
}
