package httpapi

import (
	"cmp"
	"mime"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
)

const (
	// minCompressedBytes is the least answer that is compressed. A shorter one fits in a connection's first round trip.
	minCompressedBytes = 12 << 10
	// The output of pieces of at least minCollectedPieceBytes is collected up to sentBytes, because each send wakes the client.
	minCollectedPieceBytes = 256 << 10
	sentBytes              = 128 << 10
)

// findWeight returns the weight that Accept-Encoding gives to coding by name.
func findWeight(header http.Header, coding string) (weight float64, isListed bool) {
	for _, list := range header["Accept-Encoding"] {
		for item := range strings.SplitSeq(list, ",") {
			name, parameters, err := mime.ParseMediaType(item)
			if err == nil && name == coding {
				weight, _ = strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64) // An invalid weight counts as zero.
				return weight, true
			}
		}
	}
	return 0, false
}

// shouldCompress reports whether the client accepts gzip, and gains from it. On loopback there is no network to relieve, and
// decompression would take the same machine's cores, so a client there must also refuse the plain text.
func shouldCompress(request *http.Request) bool {
	if weight, _ := findWeight(request.Header, "gzip"); !(weight > 0) {
		return false
	}
	if weight, isListed := findWeight(request.Header, "identity"); isListed && weight == 0 {
		return true
	}
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	return err == nil && !client.Addr().IsLoopback()
}

// produceCompressed passes to sink the gzip stream of what produce writes, or that itself if its first piece is short.
func produceCompressed(sink query.AnswerSink, produce answerProducer) error {
	compressor := gzipstream.AcquireEncoder()
	defer compressor.Release()
	var hasPiece, isCompressed bool
	return produce(func(data []byte, isLast bool) error {
		if !hasPiece {
			hasPiece, isCompressed = true, len(data) >= minCompressedBytes
		}
		if !isCompressed {
			compressor.SkipPiece(data)
			return sink(data, query.PieceFlags{IsLast: isLast})
		}
		compressor.CompressPiece(data, isLast)
		if !isLast && len(data) >= minCollectedPieceBytes && compressor.CountOutputBytes() < sentBytes {
			return nil
		}
		return sink(compressor.TakeOutput(), query.PieceFlags{IsLast: isLast, IsCompressed: true})
	}, compressor)
}
