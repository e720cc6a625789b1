// Package fataltest checks that a panic ends the process.
package fataltest

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const childVariable = "SENSORLOG_TEST_PANIC_CHILD"

// RequireExit repeats the test in a child process, and requires that the panic of run ends it, although a caller recovers panics.
func RequireExit(t *testing.T, run func()) {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		defer func() { _ = recover() }() // As an HTTP server does.
		run()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 2 || !strings.HasPrefix(string(output), "panic: ") {
		t.Fatalf("the child process ended with error %v, expected status 2 after a panic:\n%s", err, output)
	}
}
