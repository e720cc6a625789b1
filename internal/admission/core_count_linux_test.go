package admission

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

const childVariable = "SENSORLOG_TEST_PRINT_CORES"

// The child process sees invented cgroup files, in a mount namespace of its own.
func TestCoreCountFollowsTheCgroupQuota(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		fmt.Printf("cores=%d\n", CountCores())
		return
	}
	const script = `mount --bind "$1/cgroup" /proc/$$/cgroup && mount --bind "$1/mountinfo" /proc/$$/mountinfo &&
		mount --bind "$1" /sys/fs/cgroup && echo mounted && unset GOMAXPROCS && shift && exec "$@"`
	for quota, expected := range map[string]int{"50000": 1, "100000": 1, "150000": 2, "300000": 3, "max": runtime.NumCPU()} {
		directory := t.TempDir()
		for name, content := range map[string]string{
			"cgroup": "0::/\n", "mountinfo": "1 1 0:1 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n", "cpu.max": quota + " 100000\n",
		} {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		command := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", directory, os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), "mounted\n") {
			t.Skipf("no private mount namespace: %v: %s", err, output)
		}
		expected = min(expected, runtime.NumCPU())
		if !strings.Contains(string(output), fmt.Sprintf("cores=%d\n", expected)) {
			t.Errorf("with a quota of %s µs per 100 ms the output is %q, expected %d cores", quota, output, expected)
		}
	}
}
