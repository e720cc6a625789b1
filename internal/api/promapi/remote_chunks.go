package promapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

const (
	chunkSampleCount = 120 // As in Prometheus.
	// maxFrameBytes is below the 50 MB that clients accept. Prometheus's client takes each frame for a series of its own,
	// so a series is split as late as possible.
	maxFrameBytes = 32 << 20
	// pieceBytes is the unit of writes to the temporary file and to the client.
	pieceBytes = 512 << 10
	// extentBytes is the heap use of a seriesExtent without its labels, with the spare capacity of their list.
	extentBytes = 96
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// chunkEncoder builds frames of ChunkedReadResponse. The protocol requires series in the order of their labels, and the
// shards send them in another. So the frames go to a temporary file, and only their extents are sorted in memory.
type chunkEncoder struct {
	memory          *query.Reservation
	frameLimitBytes int
	chargedBytes    int // For message and tail.

	chunk            *chunkenc.XORChunk
	appender         chunkenc.Appender // Nil unless chunk has samples.
	minTime, maxTime int64
	message          []byte // The ChunkedSeries of the current frame.
	labelBytes       int    // The length of the prefix of message that has the labels.

	// The frames are the content of file, followed by tail.
	file spool.File
	tail []byte

	extents    []seriesExtent
	queryStart int // The index of the current query's first extent.
	queryIndex int64
}

// seriesExtent locates the frames of one series.
type seriesExtent struct {
	metric     labels.Labels
	start, end int64
}

func newChunkEncoder(service *query.Service, memory *query.Reservation) *chunkEncoder {
	return &chunkEncoder{memory: memory, frameLimitBytes: int(min(maxFrameBytes, service.QueryMemoryBytes()/4))}
}

func (e *chunkEncoder) countBytes() int64 { return e.file.SizeBytes() + int64(len(e.tail)) }

func (e *chunkEncoder) beginSeries(metric labels.Labels) (err error) {
	e.extents = append(e.extents, seriesExtent{metric: metric, start: e.countBytes()})
	if e.message, err = appendMessage(e.message[:0], &prompb.ChunkedSeries{Labels: prompb.FromLabels(metric, nil)}); err != nil {
		return err
	}
	e.labelBytes = len(e.message)
	return e.memory.Grow(extentBytes + 2*int(metric.ByteSize()))
}

func (e *chunkEncoder) appendPoints(points []promql.FPoint) (err error) {
	for _, point := range points {
		if e.appender == nil {
			e.chunk, e.minTime = chunkenc.NewXORChunk(), point.T
			if e.appender, err = e.chunk.Appender(); err != nil {
				return err
			}
		}
		e.appender.Append(0, point.T, point.F)
		e.maxTime = point.T
		if e.chunk.NumSamples() == chunkSampleCount {
			if err := e.finishChunk(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *chunkEncoder) finishChunk() (err error) {
	if len(e.message)-e.labelBytes >= e.frameLimitBytes {
		if err := e.finishFrame(); err != nil {
			return err
		}
	}
	e.appender = nil
	chunk := prompb.Chunk{MinTimeMs: e.minTime, MaxTimeMs: e.maxTime, Type: prompb.Chunk_XOR, Data: e.chunk.Bytes()}
	if e.message, err = appendMessage(e.message, &prompb.ChunkedSeries{Chunks: []prompb.Chunk{chunk}}); err != nil {
		return err
	}
	return e.chargeBuffers()
}

func (e *chunkEncoder) chargeBuffers() error {
	growthBytes := cap(e.message) + cap(e.tail) - e.chargedBytes
	if growthBytes <= 0 {
		return nil
	}
	e.chargedBytes += growthBytes
	return e.memory.Grow(growthBytes)
}

// finishFrame stores the length of a ChunkedReadResponse, its checksum, and the message.
func (e *chunkEncoder) finishFrame() error {
	prefix, err := appendMessage(nil, &prompb.ChunkedReadResponse{QueryIndex: e.queryIndex})
	if err != nil {
		return err
	}
	prefix = appendItemHeader(prefix, len(e.message))
	e.tail = binary.AppendUvarint(e.tail, uint64(len(prefix)+len(e.message)))
	e.tail = binary.BigEndian.AppendUint32(e.tail, crc32.Update(crc32.Checksum(prefix, castagnoliTable), castagnoliTable, e.message))
	e.tail = append(e.tail, prefix...)
	if len(e.tail)+len(e.message) <= pieceBytes {
		e.tail = append(e.tail, e.message...)
	} else {
		if err := errors.Join(e.appendToFile(e.tail), e.appendToFile(e.message)); err != nil {
			return err
		}
		e.tail = e.tail[:0]
	}
	e.message = e.message[:e.labelBytes]
	return e.chargeBuffers()
}

func (e *chunkEncoder) appendToFile(data []byte) error {
	if err := e.file.Append(data, spool.MaxTotalBytes); errors.Is(err, spool.ErrLimit) {
		return fmt.Errorf("%w: while sorting the response, %w; use a shorter range or fewer series", query.ErrLimit, err)
	} else if err != nil {
		return fmt.Errorf("sorting the response in a temporary file: %w", err)
	}
	return nil
}

func (e *chunkEncoder) finishSeries() error {
	if e.appender != nil {
		if err := e.finishChunk(); err != nil {
			return err
		}
	}
	err := e.finishFrame()
	e.extents[len(e.extents)-1].end = e.countBytes()
	return err
}

func (e *chunkEncoder) finishQuery() error {
	slices.SortFunc(e.extents[e.queryStart:], func(a, b seriesExtent) int { return labels.Compare(a.metric, b.metric) })
	e.queryStart = len(e.extents)
	e.queryIndex++
	return nil
}

func (e *chunkEncoder) writeResponse(ctx context.Context, sink format.Sink) error {
	capacity := int(min(pieceBytes, e.countBytes()))
	if err := e.memory.Grow(capacity); err != nil {
		return err
	}
	piece := make([]byte, 0, capacity)
	for _, extent := range e.extents {
		for offset := extent.start; offset < extent.end; {
			if len(piece) == capacity {
				if err := cmp.Or(context.Cause(ctx), sink(piece, false)); err != nil {
					return err
				}
				piece = piece[:0]
			}
			count, err := e.readFrames(piece[len(piece):min(int64(capacity), int64(len(piece))+extent.end-offset)], offset)
			if err != nil {
				return fmt.Errorf("reading the response from a temporary file: %w", err)
			}
			piece = piece[:len(piece)+count]
			offset += int64(count)
		}
	}
	return sink(piece, true)
}

// readFrames fills a non-empty prefix of dst with the bytes from offset on.
func (e *chunkEncoder) readFrames(dst []byte, offset int64) (count int, err error) {
	fileBytes := e.file.SizeBytes()
	if offset >= fileBytes {
		return copy(dst, e.tail[offset-fileBytes:]), nil
	}
	return e.file.NewReader().ReadAt(dst[:min(int64(len(dst)), fileBytes-offset)], offset)
}
