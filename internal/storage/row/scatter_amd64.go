//go:build !purego

package row

import "golang.org/x/sys/cpu"

var hasScatterKernel = cpu.X86.HasBMI2

// scatterNumbers is Row.ScatterNumbers for count + 1 slots. A jump writes to the last, and so needs no branch.
//
//go:noescape
func scatterNumbers(encoded Row, slots *uint32, timestamps *int64, kinds *Kind, bits *uint64, count int) (isFinished, isDense bool)
