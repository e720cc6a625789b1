package gunzip

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fastgzip "github.com/klauspost/compress/gzip"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// compressInPieces flushes after each piece, which adds empty stored blocks.
func compressInPieces(t testing.TB, plain []byte, level, pieceBytes int) []byte {
	var output bytes.Buffer
	writer, err := gzip.NewWriterLevel(&output, level)
	if err != nil {
		t.Fatal(err)
	}
	writer.Name = [...]string{"", "name.lp"}[len(plain)%2]
	for piece := range slices.Chunk(plain, pieceBytes) {
		_, _ = writer.Write(piece)
		if len(piece) == pieceBytes { // A bytes.Buffer never fails.
			_ = writer.Flush()
		}
	}
	writer.Close()
	return slices.Grow(output.Bytes(), PaddingBytes)
}

// drawPlain mixes literals with copies. The skewed distributions give codes of up to 15 bits.
func drawPlain(random *rand.Rand, size int) (plain []byte) {
	copyShare := random.Float64()
	spread := 1 + random.Float64()*40
	for len(plain) < size {
		if len(plain) == 0 || random.Float64() > copyShare*copyShare {
			plain = append(plain, byte(random.ExpFloat64()*spread))
			continue
		}
		distance := 1 + random.IntN(min(len(plain), 1<<min(int(random.ExpFloat64()*3), 15)))
		if random.IntN(4) > 0 && spread > 10 {
			distance = 1 + random.IntN(min(len(plain), 1<<15))
		}
		for range 3 + random.IntN(1<<random.IntN(10)) {
			plain = append(plain, plain[len(plain)-distance])
		}
	}
	return plain
}

// decompressGuarded fails the test if Decompress writes beyond its padding.
func decompressGuarded(t *testing.T, size int, decompress func(dst []byte) bool) (plain []byte, ok bool) {
	buffer := bytes.Repeat([]byte{0xa5}, size+PaddingBytes+512)
	ok = decompress(buffer[: size : size+PaddingBytes])
	if bytes.Count(buffer[size+PaddingBytes:], []byte{0xa5}) != 512 {
		t.Fatal("bytes beyond the padding were overwritten")
	}
	return buffer[:size], ok
}

func TestRoundTripAndDamage(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := drawPlain(random, random.IntN(1<<random.IntN(19)))
		compressed := compressInPieces(t, expected, random.IntN(12)-2, 64<<random.IntN(15))
		decompress := func(dst []byte) bool { return Decompress(dst, compressed) }
		if actual, ok := decompressGuarded(t, len(expected), decompress); !ok || !bytes.Equal(actual, expected) {
			t.Fatalf("seed %d: success = %t for %d bytes", seed, ok, len(expected))
		}
		for range 10 {
			index := random.IntN(len(compressed))
			change := byte(1) << random.IntN(8)
			compressed[index] ^= change
			if actual, ok := decompressGuarded(t, len(expected), decompress); ok && !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d: damage at byte %d gave other content", seed, index)
			}
			compressed[index] ^= change
		}
		compressed = slices.Grow(append(compressed, compressed...), PaddingBytes)
		if _, ok := decompressGuarded(t, len(expected), decompress); ok {
			t.Fatalf("seed %d: two members were taken for one", seed)
		}
	}
}

// FuzzInflate works below the checksum, which would hide nearly every wrong result.
func FuzzInflate(f *testing.F) {
	for level := range 12 {
		compressed := compressInPieces(f, drawPlain(rand.New(rand.NewPCG(uint64(level), 0)), 40*level), level-2, 300)
		start := headerBytes + int(compressed[3]) // flagName equals the size of the name.
		f.Add(compressed[start:len(compressed)-trailerBytes], uint16(0))
	}
	f.Fuzz(func(t *testing.T, stream []byte, sizeError uint16) {
		input := bytes.NewReader(stream)
		expected, err := io.ReadAll(flate.NewReader(input))
		isValid := err == nil && input.Len() == 0 && sizeError == 0
		actual, ok := decompressGuarded(t, len(expected)^int(sizeError), func(dst []byte) bool {
			return new(decoder).inflate(dst, slices.Grow(slices.Clip(stream), PaddingBytes))
		})
		if ok != isValid || ok && !bytes.Equal(actual, expected) {
			t.Fatalf("success = %t, expected %t (%v)", ok, isValid, err)
		}
	})
}

func BenchmarkDecompress(b *testing.B) {
	for _, profile := range []string{"tidy", "fleet", "narrow"} {
		fleet, err := generator.New(generator.Config{Profile: profile, Seed: 1, Start: time.Now()})
		if err != nil {
			b.Fatal(err)
		}
		var bodies [200][]byte
		var batch generator.Batch
		schedule := generator.NewSchedule(fleet.Gateways)
		plainBytes := 0
		for index := range bodies {
			slot, _ := schedule.Next()
			slot.Gateway.Fill(&batch, slot.Tick)
			plain := batch.AppendLineProtocol(nil)
			bodies[index] = compressInPieces(b, plain, gzip.DefaultCompression, 1<<30)
			plainBytes += len(plain)
		}
		var library fastgzip.Reader
		for name, decompress := range map[string]func(dst, compressed []byte) bool{
			"own": Decompress,
			"library": func(dst, compressed []byte) bool {
				_ = library.Reset(bytes.NewReader(compressed)) // ReadFull repeats its error.
				_, err := io.ReadFull(&library, dst)
				return err == nil
			},
		} {
			b.Run(profile+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(plainBytes))
				for dst := make([]byte, plainBytes); b.Loop(); {
					for _, body := range bodies {
						if !decompress(dst[:ReadStatedSize(body)], body) {
							b.Fatal("decompression failed")
						}
					}
				}
			})
		}
	}
}
