package admission

import (
	"time"

	"github.com/prometheus/procfs"
)

// CPUTimes holds sums over the threads of the process. Both fall when a thread exits.
type CPUTimes struct {
	// Waiting is the time for which they were runnable without a processor.
	Running, Waiting time.Duration
}

// ReadCPUTimes is a function for Queue.ReadCPUTimes. It returns zeros on a system without /proc/PID/task/TID/schedstat.
func ReadCPUTimes() (times CPUTimes) {
	process, err := procfs.Self()
	if err != nil {
		return times
	}
	threads, _ := procfs.AllThreads(process.PID) // After an error there are none.
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.Running += time.Duration(statistics.RunningNanoseconds)
			times.Waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return times
}
