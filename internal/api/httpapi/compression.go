package httpapi

import (
	"bytes"
	"cmp"
	"mime"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/klauspost/compress/gzip"
)

const (
	// minCompressedBytes is the least answer that is compressed. A shorter one fits in a connection's first round trip.
	minCompressedBytes = 12 << 10
	// compressorBytes estimates the memory of an answerCompressor.
	compressorBytes = 1 << 20
)

// answerCompressor turns the pieces of one answer into those of a gzip stream.
type answerCompressor struct {
	writer *gzip.Writer
	output bytes.Buffer
	memory *query.Reservation
}

var compressorPool = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return &answerCompressor{writer: writer}
}}

// acceptsGzip reports whether Accept-Encoding names gzip with a weight above zero.
func acceptsGzip(header http.Header) bool {
	for _, list := range header["Accept-Encoding"] {
		for item := range strings.SplitSeq(list, ",") {
			coding, parameters, err := mime.ParseMediaType(item)
			if err == nil && coding == "gzip" {
				weight, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64) // An invalid weight counts as zero.
				return weight > 0
			}
		}
	}
	return false
}

// startCompression returns nil unless compression pays. It makes a panel about 15 times smaller, for three times the
// CPU time of sending it (journal/panel-cost.md). So it needs a network to relieve, and spare cores and memory.
func startCompression(request *http.Request, service *query.Service) *answerCompressor {
	if !acceptsGzip(request.Header) {
		return nil
	}
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil || client.Addr().IsLoopback() || service.HasWaitingWork() {
		return nil
	}
	reserved := service.NewReservation()
	if err := reserved.Grow(compressorBytes); err != nil {
		reserved.Release()
		return nil
	}
	compressor := compressorPool.Get().(*answerCompressor)
	compressor.memory = reserved
	compressor.writer.Reset(&compressor.output)
	return compressor
}

// compressPiece returns what data adds to the stream, which may be nothing yet. The result is valid until the next call.
func (c *answerCompressor) compressPiece(data []byte, isLast bool) ([]byte, error) {
	c.output.Reset()
	_, err := c.writer.Write(data)
	if err == nil && isLast {
		err = c.writer.Close()
	}
	return c.output.Bytes(), err
}

func (c *answerCompressor) release() {
	c.memory.Release()
	compressorPool.Put(c)
}
