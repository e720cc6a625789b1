package engine

import (
	"sync"
	"testing"
	"time"
)

// On Linux the alarm relies on the runtime to report each expiry of a descriptor that is never read.
func TestAlarmFiresAfterEverySetting(t *testing.T) {
	a, err := newAlarm()
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer a.close()
	const expiryCount = 200
	finished := make(chan struct{})
	callCount := 0
	running.Go(func() {
		a.run(func() {
			callCount++
			if callCount == expiryCount {
				close(finished)
			}
			// A setting that is replaced, and ones that expire before and after this call returns.
			a.set(time.Hour)
			a.set(time.Duration(callCount%3-1) * 200 * time.Microsecond)
		})
	})
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Fatalf("the alarm stopped before its expiry number %d", expiryCount)
	}
}
