package gzipstream

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

// appendRandomText appends numbers, arbitrary bytes and repetitions, and gives encoder right, partly right and invalid hints.
func appendRandomText(text []byte, encoder *Encoder, random *rand.Rand) []byte {
	for range random.IntN(300) {
		start := len(text)
		switch choice := random.IntN(20); {
		case choice < 8:
			text = fmt.Appendf(text, "%v,", random.NormFloat64())[:start+1+random.IntN(14)]
		case choice < 10:
			text = append(text, byte(random.Uint32()))
		case choice == 10:
			encoder.AddHint(int(random.Uint32()>>random.IntN(32)), int(random.Uint32()>>random.IntN(32)), int(random.Uint32()>>random.IntN(32)))
		case start > 0:
			distance := []int{1 + random.IntN(start), 1 + random.IntN(min(start, 40)), min(start, MaxDistance+random.IntN(3)-1)}[random.IntN(3)]
			for range random.IntN(1 << random.IntN(12)) {
				text = append(text, text[len(text)-distance])
			}
			encoder.AddHint(start, len(text)+random.IntN(3), distance)
		}
	}
	return text
}

func TestStreamIsRightWhateverTheHints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fixedCount := 0
	for iteration := range 300 {
		encoder := AcquireEncoder()
		var expected, stream []byte
		for remaining := random.IntN(4); remaining >= 0; remaining-- {
			text := appendRandomText(nil, encoder, random)
			if random.IntN(4) > 0 {
				encoder.MarkStructured()
			}
			encoder.CompressPiece(slices.Clip(text), remaining == 0)
			output := encoder.TakeOutput()
			if bytes.Contains(output, tables.header.bytes) {
				fixedCount++
			}
			expected, stream = append(expected, text...), append(stream, output...)
		}
		encoder.Release()
		reader, err := gzip.NewReader(bytes.NewReader(stream))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("stream %d gives %d bytes and the error %v, expected its %d bytes", iteration, len(actual), err, len(expected))
		}
	}
	if fixedCount < 200 {
		t.Errorf("%d pieces have the fixed code, expected at least 200", fixedCount)
	}
}

func TestKernelEqualsPortableCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := 0; hasKernel && iteration < 500; iteration++ {
		var encoder Encoder
		text := appendRandomText(nil, &encoder, random)
		encoder.AddHint(len(text), len(text), 0)
		var expected bitWriter
		expected.writeText(text, encoder.hints)
		actual := bitWriter{bytes: guardtest.Allocate[byte](t, 0, 2*len(text)+paddingBytes)}
		encodeText(&actual, &tables, guardtest.Clone(t, text, paddingBytes), guardtest.Clone(t, encoder.hints, 0))
		if !bytes.Equal(actual.bytes, expected.bytes) || actual.pending != expected.pending || actual.pendingCount != expected.pendingCount {
			t.Fatalf("text %d gives %d bytes, expected the %d bytes of the portable code", iteration, len(actual.bytes), len(expected.bytes))
		}
	}
}
