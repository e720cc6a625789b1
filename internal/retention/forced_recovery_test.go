package retention

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/store"
)

// The survivor of the metadata group may have missed a longer period.
func TestForcedRecoveryPausesRetentionUntilThePeriodIsConfirmed(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setPeriod(t, 30)
	for epoch := 1; epoch <= 2; epoch++ {
		c.clusterMap.Version = uint64(epoch) << 32
		for index := range c.clocks {
			c.clocks[index] = c.clocks[index].Add(day)
		}
		if _, err := c.service.Update(t.Context(), Change{Directions: new(store.Directions)}, false); err != nil {
			t.Fatal(err)
		}
		if err := c.requireFloor(t, epoch-31); err == nil || !strings.Contains(c.service.Describe(t.Context()).Warning, "forced recovery") {
			t.Fatalf("the advance in epoch %d returned %v, expected a warning about the forced recovery", epoch, err)
		}
		if _, err := c.service.Update(t.Context(), Change{}, true); err != nil {
			t.Fatal(err)
		}
		if err := c.requireFloor(t, epoch-30); err != nil {
			t.Fatal(err)
		}
	}
}
