//go:build !failpoints

package failpoint

// Reach marks a step at which a test may kill the process.
func Reach(string) {}

// Stall marks a disk operation that a test may block.
func Stall() {}

// StallFlush marks a flush, which a test may block separately.
func StallFlush() {}
