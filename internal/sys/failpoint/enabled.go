//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	selectedName, countText, _ = strings.Cut(os.Getenv("SENSORLOG_FAILPOINT"), ":")
	reachedCount               atomic.Int64
	armFile                    = os.Getenv("SENSORLOG_FAILPOINT_ARM_FILE")
	stallFile                  = os.Getenv("SENSORLOG_FAILPOINT_STALL_FILE")
)

// Reach marks a step at which a test may kill the process.
func Reach(name string) {
	if name != selectedName || armFile != "" && !fileExists(armFile) {
		return
	}
	count, _ := strconv.ParseInt(countText, 10, 64) // Without a count, the first time.
	if reachedCount.Add(1) >= count {
		fmt.Fprintln(os.Stderr, "failpoint reached:", name)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}

// Stall marks a disk operation that a test may block.
func Stall() { waitWhileExists(stallFile) }

// StallFlush marks a flush, which a test may block separately.
func StallFlush() { waitWhileExists(stallFile + ".flush") }

func waitWhileExists(path string) {
	for stallFile != "" && fileExists(path) {
		time.Sleep(10 * time.Millisecond)
	}
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
