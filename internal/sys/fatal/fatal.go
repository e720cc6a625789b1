// Package fatal ends the process after a panic in code that changes replicated state.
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
