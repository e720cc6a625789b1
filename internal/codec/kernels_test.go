package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"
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
