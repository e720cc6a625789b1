package node

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"
)

func TestLimitAboveTheMachineIsRefused(t *testing.T) {
	_, err := ConfigureMemory(1 << 55)
	if err == nil || !strings.Contains(err.Error(), "--memory-limit is 32 PiB, expected at most") {
		t.Errorf("error = %v, expected one that names the flag and the machine's memory", err)
	}
}

// The test runs in a process of its own, because it changes the runtime's limit.
func TestLiveHeapAboveTheLimitLeavesHeadroomUntilItIsFreed(t *testing.T) {
	const childVariable = "SENSORLOG_TEST_MEMORY_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GOMEMLIMIT=", "GOGC=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	if _, err := ConfigureMemory(MinMemoryLimit); err != nil {
		t.Fatal(err)
	}
	waitForLimit := func(description string, isExpected func(limitBytes int64) bool) {
		for deadline := time.Now().Add(time.Minute); !isExpected(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the runtime's limit is %d, expected %s", debug.SetMemoryLimit(-1), description)
			}
		}
	}
	configuredBytes := debug.SetMemoryLimit(-1)
	live := make([]byte, MinMemoryLimit)
	waitForLimit("room above the live heap", func(limitBytes int64) bool { return limitBytes > MinMemoryLimit+minHeadroomBytes })
	runtime.KeepAlive(live)
	waitForLimit("the configured one again", func(limitBytes int64) bool { return limitBytes == configuredBytes })
}
