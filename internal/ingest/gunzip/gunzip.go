// Package gunzip decompresses a gzip body that is whole in memory, at least twice as fast as
// a streaming decoder (journal/line-parser.md). It only reports success or failure: the
// caller passes any other input to a library, which handles rare forms and names errors.
package gunzip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"
)

// PaddingBytes is the spare capacity that Decompress needs after its input and its output.
const PaddingBytes = 64

// The member format of RFC 1952.
const (
	headerBytes, trailerBytes = 10, 8
	magic                     = "\x1f\x8b\x08"
	flagText, flagName        = 1, 8
	maxNameBytes              = 255
)

// ReadStatedSize returns the decompressed size according to the trailer, which is arbitrary in a damaged input.
func ReadStatedSize(compressed []byte) int64 {
	if len(compressed) < headerBytes+trailerBytes {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(compressed[len(compressed)-4:]))
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decompress fills dst, and reports whether compressed is exactly one intact gzip member of that size.
// It overwrites up to PaddingBytes after dst.
func Decompress(dst, compressed []byte) bool {
	if len(compressed) < headerBytes+trailerBytes || string(compressed[:3]) != magic || compressed[3]&^(flagText|flagName) != 0 {
		return false
	}
	start := headerBytes
	end := len(compressed) - trailerBytes
	if compressed[3]&flagName != 0 {
		nameBytes := bytes.IndexByte(compressed[start:min(end, start+maxNameBytes)], 0)
		if nameBytes < 0 {
			return false
		}
		start += nameBytes + 1
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	return ReadStatedSize(compressed) == int64(len(dst)) && d.inflate(dst, compressed[start:end]) &&
		crc32.ChecksumIEEE(dst) == binary.LittleEndian.Uint32(compressed[end:])
}
