package metadata

import (
	"context"
	"testing"
	"time"
)

func TestSingleNodeConfirmsNoMapBeforeItsDiskIsTrusted(t *testing.T) {
	machines := newTestMachines(t, 1)
	startAll(machines)
	requireOneCluster(t, machines)
	machines[0].open() // Its replicas, which tell an old disk from a current one, are not open.
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := machines[0].agent.CompareMaps(ctx); err == nil {
		t.Fatal("CompareMaps returned nil, expected an error: the cluster may have grown since this map")
	}
}
