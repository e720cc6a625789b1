package backup

import (
	"context"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// delayedObjects has each object of creationTimes from that time on.
type delayedObjects struct {
	ObjectStore
	creationTimes map[string]time.Time
}

func (o delayedObjects) ReadAt(_ context.Context, url string, _ []byte, _ int64) error {
	if creationTime, isFound := o.creationTimes[url]; !isFound || time.Now().Before(creationTime) {
		return fs.ErrNotExist
	}
	return nil
}

func TestRestoreWaitsForTheOwnerOfAnObjectUntilItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := &Tiering{Node: 1, Objects: delayedObjects{creationTimes: map[string]time.Time{"stored": time.Now().Add(5 * time.Second)}}}
		for _, step := range []struct {
			owner            topology.NodeID
			url              string
			isStored         bool
			expectedDuration time.Duration
		}{
			{1, "missing", false, 0},
			{2, "stored", true, 5 * time.Second},
			{2, "missing", false, ownerTimeout},
			{2, "missing", false, 0},
			{3, "stored", true, 0},
		} {
			start := time.Now()
			if isStored := target.waitForOwner(t.Context(), step.owner, step.url, 1); isStored != step.isStored || time.Since(start) != step.expectedDuration {
				t.Errorf("%+v: the wait returned %t after %v", step, isStored, time.Since(start))
			}
		}
	})
}
