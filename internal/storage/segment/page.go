package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A file is a sequence of pages, each its payload followed by a checksum. The last page may be short.
const (
	pageBytes        = 2048
	checksumBytes    = 4
	pagePayloadBytes = pageBytes - checksumBytes

	writeBufferBytes = 128 * pageBytes
	// syncIntervalBytes limits unsynced data, because one large sync delays the write-ahead log's syncs.
	syncIntervalBytes = 8 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeSalt derives the checksum seed of a segment, so that a page of another segment fails verification.
func computeSalt(first, last topology.LogIndex) uint32 {
	return uint32((first*0x9e3779b97f4a7c15 + last) * 0xc2b2ae3d27d4eb4f >> 32)
}

func computeChecksum(payload []byte, salt uint32, page int64) uint32 {
	return crc32.Update(salt+uint32(page), castagnoliTable, payload)
}

func computePayloadSize(fileBytes int64) int64 {
	return fileBytes/pageBytes*pagePayloadBytes + max(0, fileBytes%pageBytes-checksumBytes)
}

// verifyPages checks the consecutive pages in data, of which the first has the number firstPage.
func verifyPages(data []byte, salt uint32, firstPage int64) error {
	for page := firstPage; len(data) > 0; page++ {
		size := min(len(data), pageBytes) - checksumBytes
		if size <= 0 {
			return fmt.Errorf("%w: page %d has only %d bytes", ErrCorruption, page, len(data))
		}
		expected := binary.LittleEndian.Uint32(data[size:])
		actual := computeChecksum(data[:size], salt, page)
		if actual != expected {
			return fmt.Errorf("%w: page %d has checksum %08x, expected %08x", ErrCorruption, page, actual, expected)
		}
		data = data[size+checksumBytes:]
	}
	return nil
}

// stripChecksums moves the payloads of the verified pages in data to its start, and returns them.
func stripChecksums(data []byte) []byte {
	length := min(len(data), pageBytes) - checksumBytes
	for start := pageBytes; start < len(data); start += pageBytes {
		length += copy(data[length:], data[start:min(start+pageBytes, len(data))-checksumBytes])
	}
	return data[:length]
}

// pageWriter writes a payload as pages. It retains the first error.
type pageWriter struct {
	file        vfs.File
	salt        uint32
	buffer      []byte // Whole pages, then the payload of an incomplete one.
	offset      int64  // The payload size so far.
	fileBytes   int64
	syncedBytes int64
	hasher      xxh3.Hasher
	err         error
}

func (w *pageWriter) reset(file vfs.File, salt uint32) {
	if w.buffer == nil {
		w.buffer = make([]byte, 0, writeBufferBytes)
	}
	*w = pageWriter{file: file, salt: salt, buffer: w.buffer[:0]}
	w.hasher.Reset()
}

func (w *pageWriter) write(data []byte) Extent {
	extent := Extent{Offset: w.offset, Length: int64(len(data))}
	w.offset += extent.Length
	for len(data) > 0 {
		space := pagePayloadBytes - len(w.buffer)%pageBytes
		size := min(space, len(data))
		w.buffer = append(w.buffer, data[:size]...)
		data = data[size:]
		if size == space {
			w.endPage()
			if len(w.buffer) == writeBufferBytes {
				w.flush()
			}
		}
	}
	return extent
}

func (w *pageWriter) endPage() {
	start := len(w.buffer) / pageBytes * pageBytes
	checksum := computeChecksum(w.buffer[start:], w.salt, (w.fileBytes+int64(start))/pageBytes)
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer, checksum)
}

func (w *pageWriter) flush() {
	if w.err == nil && w.fileBytes-w.syncedBytes >= syncIntervalBytes {
		w.err = w.file.Sync()
		w.syncedBytes = w.fileBytes
	}
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.WriteAt(w.buffer, w.fileBytes)
	}
	_, _ = w.hasher.Write(w.buffer) // A hasher never fails.
	w.fileBytes += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
}

// finish writes the last page and syncs the file.
func (w *pageWriter) finish() error {
	if len(w.buffer)%pageBytes != 0 {
		w.endPage()
	}
	w.flush()
	if w.err != nil {
		return w.err
	}
	return w.file.Sync()
}
