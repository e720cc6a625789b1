package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	binaryVariable          = "SENSORLOG_TEST_BINARY"
	failpointBinaryVariable = "SENSORLOG_TEST_FAILPOINT_BINARY"
)

var (
	buildReleaseBinary   = sync.OnceValues(func() (string, error) { return buildBinary("") })
	buildFailpointBinary = sync.OnceValues(func() (string, error) { return buildBinary("failpoints") })
)

// Binary returns the path of the sensorlog executable, which is built once per
// test process. SENSORLOG_TEST_BINARY names an executable to use instead.
func Binary(t testing.TB) string {
	t.Helper()
	return resolveBinary(t, binaryVariable, buildReleaseBinary)
}

// FailpointBinary is Binary with the build tag "failpoints".
// SENSORLOG_TEST_FAILPOINT_BINARY names an executable to use instead.
func FailpointBinary(t testing.TB) string {
	t.Helper()
	return resolveBinary(t, failpointBinaryVariable, buildFailpointBinary)
}

// ExportBinaries builds both executables and sets their variables, so that child processes do not build them again.
func ExportBinaries() error {
	for variable, build := range map[string]func() (string, error){binaryVariable: buildReleaseBinary, failpointBinaryVariable: buildFailpointBinary} {
		if os.Getenv(variable) != "" {
			continue
		}
		path, err := build()
		if err == nil {
			err = os.Setenv(variable, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func resolveBinary(t testing.TB, variable string, build func() (string, error)) string {
	t.Helper()
	if path := os.Getenv(variable); path != "" {
		return path
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// buildBinary builds into the module's bin directory, where the go command
// skips the link step if the executable is current.
func buildBinary(tag string) (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	// The test cache records the directories that a test reads. Without this
	// walk, a change to the server would not invalidate a cached result.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	outputDirectory := filepath.Join(root, "bin", "test", tag)
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	// Test packages run in parallel and share outputDirectory.
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	path := filepath.Join(outputDirectory, "sensorlog")
	command := exec.Command("go", "build", "-tags", tag, "-o", path, "./cmd/sensorlog")
	command.Dir = root
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build -tags %q: %w\n%s", tag, err, output)
	}
	return path, nil
}
