package node

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNewThreadsHaveShortTimeSlices(t *testing.T) {
	if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Runtime == 0 || attributes.Policy != unix.SCHED_NORMAL {
		t.Skipf("the kernel reports no time slice: %+v, %v", attributes, err)
	}
	shortenTimeSlices()
	const threadCount = 100
	var locked, finished sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Runtime != uint64(timeSlice) {
				t.Errorf("a thread has the attributes %+v with the error %v, expected a slice of %v", attributes, err, timeSlice)
			}
		})
	}
	finished.Wait()
}
