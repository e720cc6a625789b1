package simulation

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed to simulate")
	seedCount   = flag.Uint64("seeds", 600, "number of seeds to simulate")
	maxFailures = flag.Uint64("max-failures", 20, "stop after this many failed seeds")
	traceSeed   = flag.Uint64("trace-seed", 0, "simulate only this seed, and print its events")
)

// rarePaths must each occur in the default set of seeds.
var rarePaths = []string{
	"install", "merge", "repair", "rollup file written", "final rollups received", "duplicate recognized", "batch ID disk lookup", "proposal resent", "replica moved",
	"WAL append failed", "tick on an exhausted disk", "crash inside a disk operation", "old disk", "empty disk", "power loss of all nodes",
	"write rejected", "write outcome unknown", "read refused while recovering", "read refused for corruption",
	"deletion applied", "dropped series refused", "retention applied", "leader read", "follower read", "peer read on a leader", "peer read on a follower", "peer read through frames",
	"stale witness", "witness lost without power loss", "vouch", "vouch refused", "shutdown with a dead peer", "forced recovery", "write exposed to a forced recovery",
	"replica added", "move canceled", "commit majority failed", "stale epoch refused", "reused batch ID refused", "series over the limit refused", "write to several shards",
	"joint membership", "joint membership reverted", "joint membership made plain", "joint membership split",
	"readings query", "latest query", "aggregate query", "read of an old snapshot", "job suspended", "job overlapped a merge",
	"leadership transfer", "graceful stop", "seal outside the log", "commit by a bare majority", "placement read", "former voters restored", "write held for its batch", "write held for the whole batch delay",
}

func TestPromisesHoldUnderFaults(t *testing.T) { runSeeds(t, Run, *seedCount, rarePaths) }

// runSeeds requires count seeds to pass, and to reach each of expectedPaths.
func runSeeds(t *testing.T, run func(uint64, io.Writer) (Counts, error), count uint64, expectedPaths []string) {
	t.Helper()
	if *traceSeed != 0 {
		_, err := run(*traceSeed, os.Stdout)
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The live heap is a few megabytes.
	var nextSeed, failureCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	total := Counts{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := nextSeed.Add(1) - 1; i < count && failureCount.Load() < *maxFailures; i = nextSeed.Add(1) - 1 {
				counts, err := run(*firstSeed+i, nil)
				if err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
				mutex.Lock()
				total.Add(counts)
				total["seeds"]++
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	if t.Failed() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[name], name)
	}
	for _, name := range expectedPaths {
		if total[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(10) {
		var first, second bytes.Buffer
		_, _ = Run(seed, &first)
		_, _ = Run(seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d: two runs gave different traces, of %d and %d bytes", seed, first.Len(), second.Len())
		}
	}
}
