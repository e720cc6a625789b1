//go:build !failpoints

// Package failpoint lets crash tests kill the process at a named step. A binary
// built with the failpoints tag sends itself SIGKILL when it reaches the step in
// SENSORLOG_FAILPOINT=name[:count] for the count-th time. Other builds contain no checks.
package failpoint

// Reach marks a step at which a test may kill the process.
func Reach(string) {}
