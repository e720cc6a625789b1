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
	// maxFrameBytes leaves room for labels below the 50 MB that clients accept. Prometheus's client takes each frame
	// for a series of its own, so a series is split as late as possible.
	maxFrameBytes = 48_000_000
	// pieceBytes is the unit of writes to the temporary file and to the client.
	pieceBytes = 512 << 10
	// frameBytes is the heap use of a frame without its labels, with the spare capacity of their list.
	frameBytes = 128
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// chunkEncoder builds frames of ChunkedReadResponse. The protocol requires series in the order of their labels, and the
// shards send them in another. So their messages go to a temporary file, and only the list of frames is sorted in memory.
type chunkEncoder struct {
	memory          *query.Reservation
	frameLimitBytes int64

	chunk            *chunkenc.XORChunk
	appender         chunkenc.Appender // Nil unless chunk has samples.
	minTime, maxTime int64

	// The messages are the content of file, followed by tail.
	file         spool.File
	tail         []byte
	chargedBytes int // For tail, and the two buffers of writeResponse.

	frames     []frame
	queryStart int // The index of the current query's first frame.
	queryIndex int64
}

// frame locates one ChunkedSeries among the messages.
type frame struct {
	metric                 labels.Labels
	queryIndex, start, end int64
}

func (e *chunkEncoder) countBytes() int64 { return e.file.SizeBytes() + int64(len(e.tail)) }

func (e *chunkEncoder) beginSeries(metric labels.Labels) error {
	e.frames = append(e.frames, frame{metric: metric, queryIndex: e.queryIndex, start: e.countBytes()})
	if err := e.memory.Grow(frameBytes + int(metric.ByteSize())); err != nil {
		return err
	}
	return e.extendFrame(&prompb.ChunkedSeries{Labels: prompb.FromLabels(metric, nil)})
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

func (e *chunkEncoder) finishChunk() error {
	if current := e.frames[len(e.frames)-1]; current.end-current.start >= e.frameLimitBytes {
		if err := e.beginSeries(current.metric); err != nil {
			return err
		}
	}
	e.appender = nil
	chunk := prompb.Chunk{MinTimeMs: e.minTime, MaxTimeMs: e.maxTime, Type: prompb.Chunk_XOR, Data: e.chunk.Bytes()}
	return e.extendFrame(&prompb.ChunkedSeries{Chunks: []prompb.Chunk{chunk}})
}

func (e *chunkEncoder) extendFrame(part *prompb.ChunkedSeries) (err error) {
	if e.tail, err = appendMessage(e.tail, part); err != nil {
		return err
	}
	e.frames[len(e.frames)-1].end = e.countBytes()
	growthBytes := 3*cap(e.tail) - e.chargedBytes
	e.chargedBytes += growthBytes
	if err := e.memory.Grow(growthBytes); err != nil || len(e.tail) < pieceBytes {
		return err
	}
	if err := e.file.Append(e.tail, spool.MaxTotalBytes); errors.Is(err, spool.ErrLimit) {
		return fmt.Errorf("%w: while sorting the response, %w; use a shorter range or fewer series", query.ErrLimit, err)
	} else if err != nil {
		return fmt.Errorf("sorting the response in a temporary file: %w", err)
	}
	e.tail = e.tail[:0]
	return nil
}

func (e *chunkEncoder) finishSeries() error {
	if e.appender == nil {
		return nil
	}
	return e.finishChunk()
}

func (e *chunkEncoder) finishQuery() error {
	slices.SortFunc(e.frames[e.queryStart:], func(a, b frame) int {
		return cmp.Or(labels.Compare(a.metric, b.metric), cmp.Compare(a.start, b.start))
	})
	e.queryStart = len(e.frames)
	e.queryIndex++
	return nil
}

// writeResponse sends each frame as the length of a ChunkedReadResponse, its checksum, and the message.
func (e *chunkEncoder) writeResponse(ctx context.Context, sink format.Sink) error {
	var piece []byte
	send := func(data []byte) error {
		if piece = append(piece, data...); len(piece) < pieceBytes {
			return nil
		}
		err := cmp.Or(context.Cause(ctx), sink(piece, false))
		piece = piece[:0]
		return err
	}
	buffer := make([]byte, min(pieceBytes/8, e.file.SizeBytes()))
	for _, current := range e.frames {
		prefix, err := appendMessage(nil, &prompb.ChunkedReadResponse{QueryIndex: current.queryIndex})
		if err != nil {
			return err
		}
		prefix = appendItemHeader(prefix, int(current.end-current.start))
		checksum := crc32.Checksum(prefix, castagnoliTable)
		if err := e.readFrame(current, buffer, func(data []byte) error {
			checksum = crc32.Update(checksum, castagnoliTable, data)
			return nil
		}); err != nil {
			return err
		}
		piece = binary.AppendUvarint(piece, uint64(len(prefix))+uint64(current.end-current.start))
		piece = append(binary.BigEndian.AppendUint32(piece, checksum), prefix...)
		if err := e.readFrame(current, buffer, send); err != nil {
			return err
		}
	}
	return sink(piece, true)
}

// readFrame visits the message of current in consecutive parts.
func (e *chunkEncoder) readFrame(current frame, buffer []byte, visit func([]byte) error) error {
	offset, fileBytes := current.start, e.file.SizeBytes()
	for end := min(current.end, fileBytes); offset < end; {
		part := buffer[:min(int64(len(buffer)), end-offset)]
		if _, err := e.file.NewReader().ReadAt(part, offset); err != nil {
			return fmt.Errorf("reading the response from a temporary file: %w", err)
		}
		if err := visit(part); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	if offset == current.end {
		return nil
	}
	return visit(e.tail[offset-fileBytes : current.end-fileBytes])
}
