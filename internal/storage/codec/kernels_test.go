package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// runWithPortableKernels calls run with the portable kernels selected.
func runWithPortableKernels(run func()) {
	selected := kernels
	defer func() { kernels = selected }()
	kernels = portableKernels
	run()
}

// On a processor without vector kernels this is a second round-trip test.
func TestKernelSetsProduceIdenticalBlocks(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for seed := range uint64(6000) {
		column := generateIrregularColumn(rand.New(rand.NewPCG(seed, 8)))
		encoder.Effort = Effort(seed % 2)
		actual, _ := requireRoundTrip(t, &encoder, &decoder, column)
		runWithPortableKernels(func() {
			if expected, _ := requireRoundTrip(t, &encoder, &decoder, column); !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d: block = %x, expected the portable kernels' %x", seed, actual, expected)
			}
		})
	}
}

func TestKernelSetsProduceIdenticalSums(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 9))
		column := generateIrregularColumn(random)
		start := random.IntN(column.Len())
		formatSums := func() string {
			text := fmt.Sprint(column.SumIntegers(start, column.Len()))
			if _, maxKind := column.FindKindRange(start, column.Len()); maxKind.Type() == row.TypeFloat {
				text += fmt.Sprint(column.SumFloats(start, column.Len(), 0.1))
			}
			return text
		}
		actual := formatSums()
		runWithPortableKernels(func() {
			if expected := formatSums(); actual != expected {
				t.Fatalf("seed %d: sums = %s, expected the portable kernels' %s", seed, actual, expected)
			}
		})
	}
}

// The mapping is part of the format, so a block must decode alike on every processor.
func TestKernelSetsMapPrintedFloatsAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 10))
	var mantissas []uint64
	for _, power := range integerPowersOfTen {
		for offset := range uint64(40) {
			mantissas = append(mantissas, power+offset-20, -power+offset-20, power-offset*power/1e8)
		}
	}
	for range 5000 {
		mantissas = append(mantissas, uint64(int64(random.Uint64())>>random.IntN(64)))
	}
	for _, form := range []floatForm{formPrinted8, formPrinted9} {
		for scale := range row.MaxScale + 1 {
			model := floatModel{form: form, scale: scale}
			actual := Column{Kinds: make([]row.Kind, len(mantissas)), Bits: slices.Clone(mantissas)}
			model.expandMantissas(&actual)
			floats := append(actual.AppendFloats(nil), math.NaN(), math.Inf(-1), 5e-324, 1e300)
			corrections := make([]uint64, len(floats))
			model.splitFloats(make([]uint64, len(floats)), corrections, floats)
			for index, mantissa := range mantissas {
				if kind, bits := model.expandPrinted(mantissa); actual.Kinds[index] != kind || actual.Bits[index] != bits {
					t.Fatalf("%+v maps %d to %v, expected %d at scale %d", model, int64(mantissa), actual.Value(index), int64(bits), kind)
				}
			}
			for index, value := range floats {
				if expected := model.computeCorrection(value); corrections[index] != expected {
					t.Fatalf("%+v corrects %v by %d, expected %d", model, value, corrections[index], expected)
				}
			}
		}
	}
}

func TestKernelSetsPackRemaindersAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 11))
	for shift := uint64(1); shift <= maxRiceShift; shift++ {
		for count := 1; count < 40; count++ {
			codes := make([]uint64, count)
			for index := range codes {
				codes[index] = random.Uint64()
			}
			actual := appendRemainders(nil, codes, shift)
			runWithPortableKernels(func() {
				if expected := appendRemainders(nil, codes, shift); !bytes.Equal(actual, expected) {
					t.Fatalf("%d remainders of %d bits = %x, expected %x", count, shift, actual, expected)
				}
			})
			residuals := make([]uint64, count)
			kernels.joinResiduals(residuals, make([]byte, count, count+symbolPadding), actual, shift)
			for index, code := range codes {
				if expected := code & (1<<shift - 1); encodeZigzag(residuals[index]) != expected {
					t.Fatalf("remainder %d of %d bits = %x, expected %x", index, shift, encodeZigzag(residuals[index]), expected)
				}
			}
		}
	}
}

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 12))
	var decoder Decoder
	for width := range 65 {
		for _, value := range []uint64{1<<width - 1, 1 << width, random.Uint64() >> width} {
			expected := binary.AppendUvarint(nil, value)
			if actual := appendUnsigned(make([]byte, 0, 16), value); !bytes.Equal(actual, expected) {
				t.Fatalf("varint of %d = %x, expected %x", value, actual, expected)
			}
			decoder.loadInput(expected)
			if actual := decoder.readUnsigned(); actual != value || decoder.finishBlock() != nil {
				t.Fatalf("%x decodes to %d with error %v, expected %d", expected, actual, decoder.err, value)
			}
			decoder.loadInput(expected[:len(expected)-1])
			if decoder.readUnsigned(); decoder.err == nil {
				t.Fatalf("the truncated varint of %d decodes without an error", value)
			}
		}
	}
}

func TestKernelSetsConvertAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 13))
	for kind := range row.KindString {
		for count := range 40 {
			var column Column
			for range count {
				column.Append(generateExtremeValue(random, kind))
				column.Append(row.Value{Kind: kind, Bits: uint64(int64(random.Uint64()) >> random.IntN(64))})
			}
			for index, actual := range column.AppendFloats(nil) {
				if expected := column.Value(index).Float64(); math.Float64bits(actual) != math.Float64bits(expected) {
					t.Fatalf("%v converts to %v, expected %v", column.Value(index), actual, expected)
				}
			}
		}
	}
}
