package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// maxChunkRows bounds the memory of a seriesCursor.
	maxChunkRows = 2048
	// maxSpoolTailBytes is the size up to which a wide table needs no file.
	maxSpoolTailBytes = 512 << 10
	// maxWideSpoolBytes leaves room for the temporary files of other answers.
	maxWideSpoolBytes = spool.MaxTotalBytes / 4 * 3
	chunkPrefixBytes  = 4
)

// chunkSpool holds series as compressed chunks, first in a temporary file and then in tail. Each chunk is
//
//	| size u32 | row_count uvarint | timestamps bytes | values bytes, for each column |
type chunkSpool struct {
	file spool.File
	tail []byte
	// hasMissingCells means that the columns have no strings, and an empty one stands for KindMissing.
	hasMissingCells bool

	encoder codec.Encoder
	decoder codec.Decoder
	block   []byte
	kinds   []row.Kind
}

// spooledSeries locates the consecutive chunks of a series.
type spooledSeries struct {
	field       *wideField
	start, end  int64
	cursorBytes int // The memory of its largest chunk, decoded.
}

// seriesCursor holds the chunk before the offset start. Its window is the rows that are being written.
type seriesCursor struct {
	spooledSeries
	timestamps             []int64
	columns                []codec.Column
	windowStart, windowEnd int
}

func (s *chunkSpool) sizeBytes() int64 { return s.file.SizeBytes() + int64(len(s.tail)) }

func replaceKind(kinds []row.Kind, old, replacement row.Kind) {
	for index, kind := range kinds {
		if kind == old {
			kinds[index] = replacement
		}
	}
}

// appendRows extends series, which must be the last one.
func (s *chunkSpool) appendRows(series *spooledSeries, timestamps []int64, columns []codec.Column) error {
	for start := 0; start < len(timestamps); start += maxChunkRows {
		end, offset := min(len(timestamps), start+maxChunkRows), len(s.tail)
		s.block = s.encoder.AppendTimestamps(s.block[:0], timestamps[start:end])
		s.tail = wire.AppendBytes(wire.AppendUvarints(append(s.tail, make([]byte, chunkPrefixBytes)...), uint64(end-start)), s.block)
		cursorBytes := entryOverheadBytes + 8*(end-start)
		for _, column := range columns {
			column.Kinds, column.Bits = column.Kinds[start:end], column.Bits[start:end]
			if s.hasMissingCells {
				s.kinds = append(s.kinds[:0], column.Kinds...)
				replaceKind(s.kinds, KindMissing, row.KindString)
				column.Kinds, column.Bits = s.kinds, slices.Clone(column.Bits)
				for index, kind := range column.Kinds {
					if kind == row.KindString {
						column.Bits[index] = 0
					}
				}
			}
			s.block = s.encoder.AppendValues(s.block[:0], &column)
			s.tail = wire.AppendBytes(s.tail, s.block)
			cursorBytes += 9*(end-start) + len(column.Text)
		}
		binary.LittleEndian.PutUint32(s.tail[offset:], uint32(len(s.tail)-offset-chunkPrefixBytes))
		series.end, series.cursorBytes = s.sizeBytes(), max(series.cursorBytes, cursorBytes)
	}
	if len(s.tail) < maxSpoolTailBytes {
		return nil
	}
	err := s.file.Append(s.tail, maxWideSpoolBytes)
	if s.tail = s.tail[:0]; errors.Is(err, spool.ErrLimit) {
		return fmt.Errorf("%w: with layout=wide, %w; divide the range or the turbines, or use layout=long", query.ErrLimit, err)
	}
	return err
}

// readBytes returns a part of one chunk. It is valid until the next call.
func (s *chunkSpool) readBytes(offset int64, sizeBytes int) ([]byte, error) {
	if offset >= s.file.SizeBytes() {
		return s.tail[offset-s.file.SizeBytes():][:sizeBytes], nil
	}
	s.block = slices.Grow(s.block[:0], sizeBytes)[:sizeBytes]
	_, err := s.file.NewReader().ReadAt(s.block, offset)
	return s.block, err
}

// advanceCursor gives cursor an empty window after its last one, in the next chunk if necessary.
func (s *chunkSpool) advanceCursor(cursor *seriesCursor) error {
	if cursor.windowStart = cursor.windowEnd; cursor.windowStart < len(cursor.timestamps) || cursor.start == cursor.end {
		return nil
	}
	prefix, err := s.readBytes(cursor.start, chunkPrefixBytes)
	if err != nil {
		return err
	}
	chunk, err := s.readBytes(cursor.start+chunkPrefixBytes, int(binary.LittleEndian.Uint32(prefix)))
	if err != nil {
		return err
	}
	cursor.start, cursor.windowStart, cursor.windowEnd = cursor.start+chunkPrefixBytes+int64(len(chunk)), 0, 0
	decoder := wire.NewDecoder(chunk)
	rowCount := int(decoder.Uvarint())
	cursor.timestamps, err = s.decoder.DecodeTimestamps(cursor.timestamps[:0], decoder.Bytes(), rowCount)
	for index := 0; index < len(cursor.columns) && err == nil; index++ {
		column := &cursor.columns[index]
		column.Reset()
		if err = s.decoder.DecodeValues(column, decoder.Bytes(), rowCount); s.hasMissingCells {
			replaceKind(column.Kinds, row.KindString, KindMissing)
		}
	}
	return err
}
