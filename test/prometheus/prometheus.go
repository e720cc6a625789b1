//go:build linux

// Package prometheus runs a Prometheus server as a client of the cluster under test.
package prometheus

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Start runs the prometheus command with configuration, in YAML, until the test ends.
func Start(t *testing.T, configuration string) {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, "prometheus.yml")
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file", path, "--log.level", "warn",
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", "127.0.0.1:0")
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
}
