package codec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/row"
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
