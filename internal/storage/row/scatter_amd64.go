//go:build !purego

package row

import "golang.org/x/sys/cpu"

var hasScatterKernel = cpu.X86.HasBMI2

// scatterNumbers is Row.ScatterNumbers on arrays of count + 1 elements. A jump writes to the last, and so needs no branch.
//
//go:noescape
func scatterNumbers(encoded Row, timestamps *int64, kinds *Kind, bits *uint64, count int) (isFinished, isDense bool)
