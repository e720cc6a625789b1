package runqueue

import (
	"sync"
	"testing"
	"time"
)

// waitForGroup fails the test if a goroutine or a timer of group was never run.
func waitForGroup(t *testing.T, group *sync.WaitGroup) {
	finished := make(chan struct{})
	go func() {
		group.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Fatal("some goroutines have not finished after a minute")
	}
}

// Each KeepLocal also hides the wake-ups that other threads request meanwhile.
func TestConcurrentLocalGoroutinesAndTimersAllRun(t *testing.T) {
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			done := make(chan struct{}, 1)
			report := func() { KeepLocal(func() { done <- struct{}{} }) }
			for round := range 300 {
				BeginBatch()
				KeepLocal(func() { go report() })
				<-done
				timer := AfterFunc(time.Hour, report)
				ResetTimer(timer, time.Duration((worker+round)%3)*50*time.Microsecond)
				<-done
				ShareIfDelayed()
				time.Sleep(time.Duration(round%2) * time.Microsecond)
			}
		})
	}
	waitForGroup(t, &workers)
}
