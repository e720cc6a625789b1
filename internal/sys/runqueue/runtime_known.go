//go:build go1.26 && !go1.27 && (amd64 || arm64) && !purego && !goexperiment.staticlockranking

package runqueue

import (
	"math"
	"runtime/debug"
	"sync/atomic"
	_ "unsafe" // For go:linkname.
)

// schedulerPrefix has the layout of the start of runtime.schedt in Go 1.26.
type schedulerPrefix struct {
	_                   [80]byte
	maxThreadCount      int32 // maxmcount
	_                   [32]byte
	spinningThreadCount atomic.Int32 // nmspinning
}

// locateScheduler returns the address of runtime.sched.
func locateScheduler() *schedulerPrefix

// wakeThread starts an idle thread. Starting a goroutine would too, but the thread that found it would wake a third.
//
//go:linkname wakeThread runtime.wakep
func wakeThread()

// spinningThreadCount is nil if the runtime's layout is not the expected one.
var spinningThreadCount = findSpinningThreadCount()

func findSpinningThreadCount() *atomic.Int32 {
	const marker = math.MaxInt32 - 12345
	previous := debug.SetMaxThreads(marker)
	defer debug.SetMaxThreads(previous)
	scheduler := locateScheduler()
	if scheduler.maxThreadCount != marker {
		return nil
	}
	return &scheduler.spinningThreadCount
}
