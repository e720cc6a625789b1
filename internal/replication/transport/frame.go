package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// MaxFrameBytes limits a frame and the request body of a call.
const MaxFrameBytes = 256 << 20

// ErrCorruption marks received bytes that fail a checksum or a limit.
var ErrCorruption = errors.New("corrupt data from peer")

// Frame header, little-endian. Stream 0 marks a control frame.
//
//	| payload_bytes u32 | stream u32 | payload_crc32c u32 | header_crc32c u32 |
const (
	frameHeaderBytes = 16
	controlStream    = 0

	minReadBufferBytes = 4 << 10
	// shrinkAfterReads is the number of consecutive reads that must leave three
	// quarters of the read buffer unused before it is halved.
	shrinkAfterReads = 256
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func appendFrameHeader(dst []byte, stream uint32, payload []byte) []byte {
	return appendFlaggedHeader(dst, stream, payload, 0)
}

func appendFlaggedHeader(dst []byte, stream uint32, payload []byte, flags uint32) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(payload))|flags)
	dst = binary.LittleEndian.AppendUint32(dst, stream)
	dst = binary.LittleEndian.AppendUint32(dst, computeChecksum(payload))
	return binary.LittleEndian.AppendUint32(dst, computeChecksum(dst[len(dst)-12:]))
}

// frameReader parses frames in place. Its buffer grows with the bytes received,
// never with the length that a header claims.
type frameReader struct {
	source     io.Reader
	buffer     []byte
	start, end int // The unparsed bytes of buffer.
	smallReads int

	allowsCompression bool
	decompressed      *[]byte // Holds the last payload, or is nil.
}

// readFrame returns the next frame; payload is valid until the next call.
func (reader *frameReader) readFrame() (stream uint32, payload []byte, err error) {
	if reader.decompressed != nil {
		compressionBuffers.Put(reader.decompressed)
		reader.decompressed = nil
	}
	if err := reader.fillBuffer(frameHeaderBytes); err != nil {
		return 0, nil, err
	}
	header := reader.buffer[reader.start:]
	if actual, expected := computeChecksum(header[:12]), binary.LittleEndian.Uint32(header[12:]); actual != expected {
		return 0, nil, fmt.Errorf("%w: frame header has checksum %08x, expected %08x", ErrCorruption, actual, expected)
	}
	payloadBytes := binary.LittleEndian.Uint32(header)
	isCompressed := reader.allowsCompression && payloadBytes&compressedFlag != 0
	if isCompressed {
		payloadBytes &^= compressedFlag
	}
	expected := binary.LittleEndian.Uint32(header[8:])
	stream = binary.LittleEndian.Uint32(header[4:])
	if payloadBytes > MaxFrameBytes {
		return 0, nil, fmt.Errorf("%w: frame of %d bytes exceeds limit %d", ErrCorruption, payloadBytes, MaxFrameBytes)
	}
	frameBytes := frameHeaderBytes + int(payloadBytes)
	if err := reader.fillBuffer(frameBytes); err != nil {
		return 0, nil, err
	}
	frameEnd := reader.start + frameBytes
	payload = reader.buffer[reader.start+frameHeaderBytes : frameEnd : frameEnd]
	reader.start = frameEnd
	if actual := computeChecksum(payload); actual != expected {
		return 0, nil, fmt.Errorf("%w: frame of %d bytes has checksum %08x, expected %08x", ErrCorruption, payloadBytes, actual, expected)
	}
	if !isCompressed {
		return stream, payload, nil
	}
	reader.decompressed, err = decompressFrame(payload)
	if err != nil {
		return 0, nil, err
	}
	return stream, slices.Clip(*reader.decompressed), nil
}

// fillBuffer reads until at least neededBytes are unparsed.
func (reader *frameReader) fillBuffer(neededBytes int) error {
	for reader.end-reader.start < neededBytes {
		reader.prepareBuffer(neededBytes)
		count, err := reader.source.Read(reader.buffer[reader.end:])
		reader.end += count
		reader.smallReads++
		if reader.end > len(reader.buffer)/4 {
			reader.smallReads = 0
		}
		if err != nil && reader.end-reader.start < neededBytes {
			return err
		}
	}
	return nil
}

// prepareBuffer moves the unparsed bytes to the front and resizes the buffer.
func (reader *frameReader) prepareBuffer(neededBytes int) {
	unparsed := reader.buffer[reader.start:reader.end]
	size := len(reader.buffer)
	switch {
	case len(unparsed) == size:
		size = max(minReadBufferBytes, min(4*size, 2*neededBytes, frameHeaderBytes+MaxFrameBytes))
	case reader.smallReads >= shrinkAfterReads:
		size = max(minReadBufferBytes, size/2)
		reader.smallReads = 0
	case reader.start == 0:
		return
	}
	if size != len(reader.buffer) {
		reader.buffer = make([]byte, size)
	}
	reader.start = 0
	reader.end = copy(reader.buffer, unparsed)
}
