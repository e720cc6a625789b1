package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice replaces the kernel's default of up to 3 ms. On a busy core a thread that wakes waits for that long behind
// each thread that computes, and a write needs about ten wake-ups (journal/queueing-delay.md). It changes no thread's share.
const timeSlice = 300 * time.Microsecond

// shortenTimeSlices sets timeSlice on all threads, which pass it on to those that they start. Linux before 6.12 ignores it.
func shortenTimeSlices() {
	for range 2 { // The second pass finds the threads that started during the first.
		threads, _ := os.ReadDir("/proc/self/task") // After any failure, threads keep the default.
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			attributes, err := unix.SchedGetAttr(threadID, 0)
			if err == nil && attributes.Policy == unix.SCHED_NORMAL {
				attributes.Runtime = uint64(timeSlice)
				_ = unix.SchedSetAttr(threadID, attributes, 0)
			}
		}
	}
}
