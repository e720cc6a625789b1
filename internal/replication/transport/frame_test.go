package transport

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func appendFrame(dst []byte, stream uint32, payload []byte) []byte {
	return append(appendFrameHeader(dst, stream, payload), payload...)
}

func TestFrameLayoutIsStable(t *testing.T) {
	const expected = "09000000" + "02000000" + "839206e3" + "4c5ecc1b"
	if actual := hex.EncodeToString(appendFrameHeader(nil, 2, []byte("123456789"))); actual != expected {
		t.Fatalf("header = %s, expected %s", actual, expected)
	}
}

func TestDamagedOrTruncatedReplyIsAnError(t *testing.T) {
	intact := appendFrame(appendFrame(appendFrame(nil, replyStream, []byte("abc")), replyStream, []byte("def")), controlStream, nil)
	decodeReply := func(encoded []byte) (string, error) {
		body := io.NopCloser(iotest.OneByteReader(bytes.NewReader(encoded)))
		data, err := io.ReadAll(&replyReader{frames: frameReader{source: body}})
		if string(data) != "abcdef"[:min(len(data), 6)] {
			t.Fatalf("read %q, expected a prefix of abcdef", data)
		}
		return string(data), err
	}
	if actual, err := decodeReply(intact); actual != "abcdef" || err != nil {
		t.Fatalf("reply = %q, %v, expected abcdef", actual, err)
	}
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeReply(damaged); !errors.Is(err, ErrCorruption) {
			t.Fatalf("bit %d flipped: error = %v, expected ErrCorruption", bit, err)
		}
		if _, err := decodeReply(intact[:bit/8]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("truncated to %d bytes: error = %v, expected ErrUnexpectedEOF", bit/8, err)
		}
	}
}

func TestReadBufferShrinksAfterLargeFrame(t *testing.T) {
	sources := []io.Reader{bytes.NewReader(appendFrame(nil, 1, make([]byte, 1<<20)))}
	for range 10 * shrinkAfterReads {
		sources = append(sources, bytes.NewReader(appendFrame(nil, 1, []byte("small"))))
	}
	reader := frameReader{source: io.MultiReader(sources...)}
	for range sources {
		_, _, err := reader.readFrame()
		requireNoError(t, err)
	}
	if len(reader.buffer) != minReadBufferBytes {
		t.Fatalf("buffer has %d bytes, expected %d", len(reader.buffer), minReadBufferBytes)
	}
}

// FuzzFrameReader checks that accepted frames encode back to the input, and that
// the buffer stays proportional to it. If fixChecksum is set, the first header
// gets a valid checksum, so that its length is interpreted.
func FuzzFrameReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 1, make([]byte, 5000)), controlStream, nil), false)
	f.Add(slices.Concat(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes), make([]byte, 5000)), true)
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderBytes), true)
	f.Fuzz(func(t *testing.T, input []byte, fixChecksum bool) {
		input = slices.Clone(input)
		if fixChecksum && len(input) >= frameHeaderBytes {
			binary.LittleEndian.PutUint32(input[12:], computeChecksum(input[:12]))
		}
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(input))}
		var encoded []byte
		for stream, payload, err := reader.readFrame(); err == nil; stream, payload, err = reader.readFrame() {
			encoded = appendFrame(encoded, stream, payload)
		}
		if !bytes.HasPrefix(input, encoded) || len(reader.buffer) > max(minReadBufferBytes, 4*len(input)) {
			t.Fatalf("%d input bytes gave %d bytes of frames and a buffer of %d", len(input), len(encoded), len(reader.buffer))
		}
	})
}
