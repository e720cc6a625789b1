package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const monitorChildVariable = "SENSORLOG_TEST_MONITOR_CHILD"

// init follows that of monitor_linux.go, which has restarted the child by now.
func init() {
	if os.Getenv(monitorChildVariable) == "" {
		return
	}
	if err := reportMonitorWakeUps(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	os.Exit(0)
}

// reportMonitorWakeUps prints how often the runtime's monitor thread wakes while the process is idle for a second.
func reportMonitorWakeUps() error {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return err
	}
	// The runtime starts the monitor first. Thread IDs may wrap around.
	slices.SortFunc(threads, func(a, b procfs.Proc) int {
		return cmp.Compare(uint32(a.PID-os.Getpid()), uint32(b.PID-os.Getpid()))
	})
	time.Sleep(100 * time.Millisecond)
	before, firstErr := threads[1].NewStatus()
	time.Sleep(time.Second)
	after, secondErr := threads[1].NewStatus()
	fmt.Print(after.VoluntaryCtxtSwitches - before.VoluntaryCtxtSwitches)
	return errors.Join(firstErr, secondErr)
}

// The setting depends on the runtime's implementation, which a new version of Go may change.
func TestServerKeepsTheMonitorThreadOutOfItsIdleSleep(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0], "server")
	child.Env = append(os.Environ(), monitorChildVariable+"=1", "GODEBUG=")
	output, err := child.Output()
	if wakeUpCount, _ := strconv.Atoi(string(output)); err != nil || wakeUpCount < 10 {
		t.Fatalf("the child printed %q with error %v, expected about 100 wake-ups", output, err)
	}
}
