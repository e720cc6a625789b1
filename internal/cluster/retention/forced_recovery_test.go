package retention

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/store"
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

func TestUnconfirmedReadingsPeriodDoesNotConfirmTheRollupsPeriod(t *testing.T) {
	c := newTestCluster(t, 3)
	if _, err := c.service.Update(t.Context(), Change{Readings: new(Period(30 * day)), Rollups: new(Period(365 * day))}, true); err != nil {
		t.Fatal(err)
	}
	c.clusterMap.Version = 1 << 32
	status, err := c.service.Update(t.Context(), Change{Readings: new(Period(90 * day))}, false)
	if warning := c.service.Describe(t.Context()).Warning; err != nil || !status.Applied || status.Warning != warning || !strings.Contains(warning, "forced recovery") {
		t.Errorf("actual %+v, %v, and then the warning %q; expected an applied change and the warning in both", status, err, warning)
	}
}

// The forced recovery continues from a record that lacks the last selector, or has never had one.
func TestForcedRecoveryDropsNoSelectorOfTheShards(t *testing.T) {
	for _, earlier := range []*[]string{nil, {"alarm"}} {
		c := newTestCluster(t, 3)
		update := func(change Change, isConfirmed bool) Status {
			t.Helper()
			status, err := c.service.Update(t.Context(), change, isConfirmed)
			if err != nil {
				t.Fatal(err)
			}
			return status
		}
		expected := []string{"alarm", "event"}
		requireSelectors := func(step string) {
			t.Helper()
			snapshot := c.shard.Snapshot()
			defer snapshot.Release()
			if actual := snapshot.KeepDeclaration().Selectors; !slices.Equal(actual, expected) {
				t.Fatalf("after %s the shard has the selectors %v, expected %v", step, actual, expected)
			}
		}
		update(Change{Readings: new(Period(30 * day)), Keep: earlier}, true)
		record := c.clusterMap.Records[RecordKey]
		update(Change{Readings: new(Period(30 * day)), Keep: &expected}, true)
		c.clusterMap.Version, c.clusterMap.Records[RecordKey] = 1<<32, record
		c.observe(c.Map())

		update(Change{Keep: &[]string{"alarm", "other"}}, false)
		requireSelectors("an unconfirmed change")
		update(Change{}, true)
		requireSelectors("the confirmation of the periods")
		if err := c.service.adoptLoggedKeep(t.Context()); err != nil {
			t.Fatal(err)
		}
		if removed := update(Change{Keep: &[]string{"alarm"}}, false).RemovedKeep; !slices.Equal(removed, []string{"event"}) {
			t.Errorf("the preview removes %v, expected [event]", removed)
		}
	}
}
