package wal

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// Frame header, little-endian; docs/formats/wal.md is the specification.
//
//	| magic u32 | version u16 | padding_bytes u16 | file u64 | previous_file u64 | incarnation u64 |
//	| sequence u64 | payload_bytes u64 | payload_hash u64 | header_hash u64 |
const (
	headerBytes   = 64
	frameMagic    = 0x4c574c53 // "SLWL"
	formatVersion = 1

	logSuffix = ".wal"
	// An empty marker file is named after the first file number that replay
	// needs. Advancing it is a rename, which also works on a full disk.
	markerSuffix = ".first"
)

type frameHeader struct {
	version      uint16
	paddingBytes uint16
	file         uint64
	previousFile uint64 // Holds the frame before this file's first; 0 if none.
	incarnation  uint64
	sequence     uint64
	payloadBytes uint64
	payloadHash  uint64
}

func (header frameHeader) encode(dst []byte) {
	binary.LittleEndian.PutUint32(dst, frameMagic)
	binary.LittleEndian.PutUint16(dst[4:], header.version)
	binary.LittleEndian.PutUint16(dst[6:], header.paddingBytes)
	binary.LittleEndian.PutUint64(dst[8:], header.file)
	binary.LittleEndian.PutUint64(dst[16:], header.previousFile)
	binary.LittleEndian.PutUint64(dst[24:], header.incarnation)
	binary.LittleEndian.PutUint64(dst[32:], header.sequence)
	binary.LittleEndian.PutUint64(dst[40:], header.payloadBytes)
	binary.LittleEndian.PutUint64(dst[48:], header.payloadHash)
	storeHeaderHash(dst)
}

func storeHeaderHash(header []byte) {
	binary.LittleEndian.PutUint64(header[56:], xxh3.Hash(header[:56]))
}

// decodeHeader reports whether src starts with an intact header that was written
// to the given file number, and not to an earlier use of a recycled file.
func decodeHeader(src []byte, file uint64) (frameHeader, bool) {
	if len(src) < headerBytes || binary.LittleEndian.Uint32(src) != frameMagic ||
		binary.LittleEndian.Uint64(src[56:]) != xxh3.Hash(src[:56]) {
		return frameHeader{}, false
	}
	header := frameHeader{
		version:      binary.LittleEndian.Uint16(src[4:]),
		paddingBytes: binary.LittleEndian.Uint16(src[6:]),
		file:         binary.LittleEndian.Uint64(src[8:]),
		previousFile: binary.LittleEndian.Uint64(src[16:]),
		incarnation:  binary.LittleEndian.Uint64(src[24:]),
		sequence:     binary.LittleEndian.Uint64(src[32:]),
		payloadBytes: binary.LittleEndian.Uint64(src[40:]),
		payloadHash:  binary.LittleEndian.Uint64(src[48:]),
	}
	return header, header.file == file && header.previousFile < file
}

func formatName(number uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", number, suffix)
}

func parseName(name, suffix string) (uint64, bool) {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	if !hasSuffix {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 16, 63)
	return number, err == nil && name == formatName(number, suffix)
}
