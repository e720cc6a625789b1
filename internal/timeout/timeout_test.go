package timeout

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestOnlyArmedTimersFire(t *testing.T) {
	const count, delay = 30, 10 * Resolution
	fired, start := make(chan int, count), time.Now()
	var created []*Timer
	for index := range count {
		created = append(created, AfterFunc(time.Hour, func() { fired <- index }))
	}
	for index, timer := range created {
		if timer.Stop(); index%3 == 0 {
			timer.Reset(delay)
		} else if index%3 == 1 {
			timer.Reset(time.Hour)
			defer timer.Stop()
		}
	}
	for range count / 3 {
		if index := <-fired; index%3 != 0 || time.Since(start) < delay {
			t.Fatalf("timer %d fired after %v, expected only multiples of 3 after %v", index, time.Since(start), delay)
		}
	}
}

func TestTimeoutFiresAfterSweepsHaveStopped(t *testing.T) {
	for isSweeping := true; isSweeping; time.Sleep(Resolution) {
		timers.mutex.Lock()
		isSweeping = timers.remainingSweeps > 0
		timers.mutex.Unlock()
	}
	ctx, cancel := WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if <-ctx.Done(); !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		t.Fatalf("cause = %v, expected %v", context.Cause(ctx), context.DeadlineExceeded)
	}
}
