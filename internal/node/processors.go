package node

import (
	"os"
	"runtime"
)

// minProcessors keeps frames moving on a one-core machine. With a single processor, the
// runtime polls the network only every 10 ms during a flush or a sync, and
// each blocking system call holds a processor for about as long: journal/scale.md.
const minProcessors = 4

// ConfigureProcessors raises the runtime's processor count to minProcessors, unless GOMAXPROCS sets it.
func ConfigureProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minProcessors {
		runtime.GOMAXPROCS(minProcessors)
	}
}
