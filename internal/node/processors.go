package node

import (
	"os"
	"runtime"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// minProcessors keeps frames moving on a one-core machine. With a single processor, the
// runtime polls the network only every 10 ms during a flush or a sync, and
// each blocking system call holds a processor for about as long: journal/scale.md.
const minProcessors = 4

// ConfigureProcessors raises the runtime's processor count to minProcessors, unless GOMAXPROCS sets it.
// From then on only admission.CountCores tells the number of cores.
// It also shortens the threads' time slices.
func ConfigureProcessors() {
	shortenTimeSlices()
	if admission.CountCores() < minProcessors && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(minProcessors)
	}
}
