// Package fatal ends the process after a defect that may have damaged its state.
package fatal

import (
	"fmt"
	"os"
	"runtime/debug"
)

// ExitOnPanic must be deferred directly. It reports a panic as the runtime does, and exits with status 2. No other deferred call
// can then block the exit, and no HTTP server can recover the panic and go on with half-updated state.
func ExitOnPanic() {
	if cause := recover(); cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2)
	}
}

// CheckBound exits like ExitOnPanic if the assembly kernel with the given name accesses more elements than its array's capacity.
// A caller that recovered would go on with a damaged heap.
func CheckBound(kernel string, count, capacity int) {
	if count > capacity {
		exitAfterOverrun(kernel, count, capacity)
	}
}

func exitAfterOverrun(kernel string, count, capacity int) {
	defer ExitOnPanic()
	panic(fmt.Sprintf("%s accesses %d elements of an array with the capacity %d", kernel, count, capacity))
}
