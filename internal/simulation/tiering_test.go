package simulation

import (
	"bytes"
	"flag"
	"testing"
)

var tieringSeedCount = flag.Uint64("tiering-seeds", 200, "number of seeds to simulate with tiering")

func TestTieringUnderFaults(t *testing.T) {
	runSeeds(t, RunWithTiering, *tieringSeedCount, []string{
		"listing applied", "object removed", "object exchanged", "overlapping objects", "object read", "read refused for an object", "derived rollups copied",
		"object request failed: put", "object request failed: put reply", "object bytes changed: put", "object bytes changed: read",
		"empty disk", "forced recovery", "replica moved", "final rollups received", "repair",
	})
}

func TestSeedDeterminesRunWithTiering(t *testing.T) {
	for seed := range uint64(5) {
		var first, second bytes.Buffer
		_, _ = RunWithTiering(seed, &first)
		_, _ = RunWithTiering(seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d: two runs gave different traces, of %d and %d bytes", seed, first.Len(), second.Len())
		}
	}
}
