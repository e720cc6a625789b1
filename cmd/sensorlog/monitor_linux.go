package main

import (
	"os"
	"strings"
	"syscall"
)

// slowMonitorSetting makes the Go runtime's monitor thread run every 10 ms. By default it sleeps while the
// process is idle, and polls every 20 µs after each system call that ends that sleep, which takes over a tenth of
// a node's CPU time (journal/wake-ups.md). With scheduler tracing it never enters that sleep. The side effect
// is one SCHED line on standard error every 24 days.
const slowMonitorSetting = "schedtrace=2147483647"

// init restarts a server in the same process with slowMonitorSetting, which the runtime reads only from
// the environment at its start. Unlike main, init runs on the first thread, whose parent-death signal must survive.
func init() {
	settings := os.Getenv("GODEBUG")
	if len(os.Args) < 2 || os.Args[1] != "server" && os.Args[1] != "restore" || strings.Contains(settings, "schedtrace=") {
		return
	}
	executable, err := os.Executable()
	if err == nil && os.Setenv("GODEBUG", strings.TrimPrefix(settings+","+slowMonitorSetting, ",")) == nil {
		_ = syscall.Exec(executable, os.Args, os.Environ()) // After a failure the server runs with the default.
	}
}
