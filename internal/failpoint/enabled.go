//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
)

var (
	selectedName, countText, _ = strings.Cut(os.Getenv("SENSORLOG_FAILPOINT"), ":")
	reachedCount               atomic.Int64
)

// Reach marks a step at which a test may kill the process.
func Reach(name string) {
	if name != selectedName {
		return
	}
	count, _ := strconv.ParseInt(countText, 10, 64) // Without a count, the first time.
	if reachedCount.Add(1) >= count {
		fmt.Fprintln(os.Stderr, "failpoint reached:", name)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}
