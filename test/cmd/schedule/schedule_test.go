package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// newTestQueues returns a function that opens one queue as a further process would.
func newTestQueues(t *testing.T, cores ...int) func() *queue {
	path := filepath.Join(t.TempDir(), "queue")
	return func() *queue {
		opened, err := newQueue(path, cores)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(opened.leave)
		return opened
	}
}

// startReservation returns a channel that receives the reservation once it is granted.
func startReservation(t *testing.T, q *queue, requested demand) <-chan *reservation {
	granted := make(chan *reservation, 1)
	go func() {
		reserved, err := q.reserveCores(requested)
		if err != nil {
			t.Error(err)
		}
		q.leave()
		granted <- reserved
	}()
	return granted
}

func requireCores(t *testing.T, granted <-chan *reservation, expected ...int) *reservation {
	t.Helper()
	select {
	case reserved := <-granted:
		t.Cleanup(reserved.release)
		if !slices.Equal(reserved.cores, expected) {
			t.Fatalf("cores = %v, expected %v", reserved.cores, expected)
		}
		return reserved
	case <-time.After(time.Minute):
		t.Fatalf("no reservation within a minute, expected cores %v", expected)
		return nil
	}
}

func requireWaiting(t *testing.T, granted <-chan *reservation) {
	t.Helper()
	select {
	case reserved := <-granted:
		t.Fatalf("got cores %v, expected a wait", reserved.cores)
	case <-time.After(10 * pollInterval):
	}
}

func TestOnlySmallJobsShareCores(t *testing.T) {
	open := newTestQueues(t, 2, 3, 4, 5, 8, 9)
	large := requireCores(t, startReservation(t, open(), demand{slotCount: 8}), 2, 3, 4, 5)
	for _, slotCount := range []int{1, 2, 1} {
		requireCores(t, startReservation(t, open(), demand{slotCount: slotCount}), 8, 9)
	}
	waiting := startReservation(t, open(), demand{slotCount: 1})
	requireWaiting(t, waiting)
	large.release()
	requireCores(t, waiting, 2, 3)
}

func TestLargeJobCombinesSeparateGroups(t *testing.T) {
	open := newTestQueues(t, 0, 1, 2, 3, 4, 5)
	first := requireCores(t, startReservation(t, open(), demand{slotCount: 4}), 0, 1)
	requireCores(t, startReservation(t, open(), demand{slotCount: 1}), 2, 3)
	waiting := startReservation(t, open(), demand{slotCount: 8})
	requireWaiting(t, waiting)
	first.release()
	requireCores(t, waiting, 0, 1, 4, 5)
}

func TestJobLargerThanTheMachineGetsAllCores(t *testing.T) {
	for _, cores := range [][]int{{7}, {0, 1}, {0, 1, 2}} {
		requireCores(t, startReservation(t, newTestQueues(t, cores...)(), demand{slotCount: 16}), cores...)
	}
}

func TestJobWaitsForOneOfHigherPriority(t *testing.T) {
	open := newTestQueues(t, 0, 1, 2, 3)
	running := requireCores(t, startReservation(t, open(), demand{slotCount: 4}), 0, 1)
	higherQueue := open()
	first, err := higherQueue.reserveCores(demand{slotCount: 1, priority: 9})
	if err != nil {
		t.Fatal(err)
	}
	defer first.release()
	// Two slots are free, but the other process has kept its position.
	lower := startReservation(t, open(), demand{slotCount: 2, priority: 5})
	requireWaiting(t, lower)
	higher := startReservation(t, higherQueue, demand{slotCount: 4, priority: 6})
	requireWaiting(t, lower)
	running.release()
	requireCores(t, higher, 0, 1)
	requireCores(t, lower, 2, 3)
}

func TestDemandFollowsTheRecordedCost(t *testing.T) {
	costs, err := parseCosts("idle 20 2\nlight 20 9 12:00:00 2\nload 100 90\nheavy 100 280\nunbounded 10 320\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]demand{
		"idle": {1, 20}, "light": {2, 40}, "load": {8, 800}, "heavy": {12, 1200}, "unbounded": {16, 160}, "new": {8, 240},
	} {
		if actual := estimateDemand(costs, job{name: name, maxCoreCount: 8}); actual != expected {
			t.Errorf("demand of %s = %+v, expected %+v", name, actual, expected)
		}
	}
	if actual, expected := estimateDemand(costs, job{name: "idle", coreCount: 6}), (demand{12, 240}); actual != expected {
		t.Errorf("demand with a fixed core count = %+v, expected %+v", actual, expected)
	}
}

func TestFailureOfOneJobFailsTheRun(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()) // This test may itself hold all slots of the default queue.
	t.Setenv("SENSORLOG_TEST_COSTS", "")
	for _, commands := range [][]string{{"true", "true"}, {"false", "true"}, {"true", "false"}, {"false"}} {
		var jobs []job
		for _, command := range commands {
			jobs = append(jobs, job{name: command, command: []string{command}})
		}
		isPassed, err := runJobs(jobs)
		if expected := !slices.Contains(commands, "false"); err != nil || isPassed != expected {
			t.Errorf("runJobs of %v = %v, %v, expected %v", commands, isPassed, err, expected)
		}
	}
}

func TestOnlyThePackageResultIsRemoved(t *testing.T) {
	for output, expected := range map[string]string{
		"PASS\n":                               "",
		"\x16--- FAIL: T (0s)\n\x16FAIL\n":     "\x16--- FAIL: T (0s)\n",
		"PASS\npanic: a message with a FAIL\n": "PASS\npanic: a message with a FAIL\n",
	} {
		if actual := removePackageResult(output); actual != expected {
			t.Errorf("removePackageResult(%q) = %q, expected %q", output, actual, expected)
		}
	}
}
