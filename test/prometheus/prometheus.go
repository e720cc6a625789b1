//go:build linux

// Package prometheus runs a Prometheus server as a client of the cluster under test.
package prometheus

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// Start runs the prometheus command with configuration, in YAML, until the test ends.
func Start(t *testing.T, configuration string) {
	t.Helper()
	StartAt(t, "127.0.0.1:0", t.TempDir(), configuration)
}

// StartAt is like Start, with a listen address, a directory for its files, and further flags. kill ends the process at once.
func StartAt(t *testing.T, address, directory, configuration string, flags ...string) (kill func()) {
	t.Helper()
	path := filepath.Join(directory, "prometheus.yml")
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file", path, "--log.level", "warn",
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address)
	command.Args = append(command.Args, flags...)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	kill = sync.OnceFunc(func() {
		_ = command.Process.Kill() // It fails only if the process has ended.
		_ = command.Wait()
	})
	t.Cleanup(kill)
	return kill
}
