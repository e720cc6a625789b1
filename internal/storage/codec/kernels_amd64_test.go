//go:build !purego

package codec

import (
	"testing"

	"golang.org/x/sys/cpu"
)

func TestAVX2KernelsProduceIdenticalBlocks(t *testing.T) {
	if !cpu.X86.HasAVX2 {
		t.Skip("the processor lacks AVX2")
	}
	defer func(selected kernelSet) { kernels = selected }(kernels)
	kernels = avx2Kernels
	TestKernelSetsProduceIdenticalBlocks(t)
	TestKernelSetsProduceIdenticalSums(t)
	TestKernelSetsConvertAlike(t)
	TestKernelSetsPackRemaindersAlike(t)
	TestKernelsStayWithinTheirPadding(t)
	checkPresenceRoundTrips(t)
}
