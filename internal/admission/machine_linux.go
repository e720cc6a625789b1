package admission

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readMachineTimes returns the totals of the cores that the process may run on, or zeros.
func readMachineTimes() (times machineTimes) {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return times
	}
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			times.busySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			times.kernelSeconds += core.System + core.IRQ + core.SoftIRQ + core.Steal
			times.idleSeconds += core.Idle + core.Iowait
		}
	}
	return times
}
