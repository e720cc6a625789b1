package retention

import (
	"fmt"
	"sync/atomic"
	"time"
)

// clockWatch compares the only clock of a cluster with the time that has elapsed in this process. It is safe for concurrent use.
type clockWatch struct{ trusted atomic.Pointer[clockReading] }

// clockReading pairs a wall clock time with the monotonic clock.
type clockReading struct{ wall, monotonic time.Time }

// trust takes wall as right.
func (w *clockWatch) trust(wall time.Time) { w.trusted.Store(&clockReading{wall, time.Now()}) }

// checkJump refuses a wall clock time that has gained more than maxClockSkew. The first one is trusted.
func (w *clockWatch) checkJump(wall time.Time) error {
	w.trusted.CompareAndSwap(nil, &clockReading{wall, time.Now()})
	trusted := w.trusted.Load()
	if jump := wall.Sub(trusted.wall) - time.Since(trusted.monotonic); jump > maxClockSkew {
		return fmt.Errorf("retention is suspended: the clock has jumped ahead by %v; %s", jump.Round(time.Minute), resumeAdvice)
	}
	return nil
}
