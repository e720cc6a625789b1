package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/store"
)

func TestClockJumpOfASingleNodePausesRetention(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed, clockChange time.Duration
		isRestarted          bool
		offsetDays           int
	}{
		"a day passes":                    {day, day, false, -9},
		"a jump past midnight":            {time.Minute, 13 * time.Hour, false, -10},
		"a jump of days":                  {time.Minute, 5 * day, false, -10},
		"a restart after a night":         {0, day, true, -9},
		"a jump of days across a restart": {0, 3 * day, true, -10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 1)
				c.setPeriod(t, 10)
				time.Sleep(test.elapsed)
				c.clocks[0] = noon.Add(test.clockChange)
				if test.isRestarted {
					c.service = NewService(c.service.config)
				}
				isPaused := test.offsetDays == -10
				if err := c.requireFloor(t, test.offsetDays); (err != nil) != isPaused {
					t.Fatalf("error %v, expected a pause: %t", err, isPaused)
				}
				c.setPeriod(t, 10) // The operator confirms the clock.
				time.Sleep(day)
				c.clocks[0] = c.clocks[0].Add(day)
				if err := c.requireFloor(t, int(c.clocks[0].Sub(noon.Truncate(day))/day)-10); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestLeaderWithOutdatedMapKeepsNewerDirections(t *testing.T) {
	c := newTestCluster(t, 3)
	declare := func(selector string) store.Directions {
		directions, err := store.NewDirections([]string{selector})
		if err == nil {
			_, err = c.service.Update(t.Context(), Change{Directions: &directions}, true)
		}
		if err != nil {
			t.Fatal(err)
		}
		return directions
	}
	declare("earlier")
	outdated := c.service.current.Load()
	expected := declare("later")
	c.service.current.Store(outdated)
	err := c.service.logFloors(t.Context())
	snapshot := c.shard.Snapshot()
	defer snapshot.Release()
	if err != nil || snapshot.Directions() != expected {
		t.Fatalf("the shard has the directions %s with error %v, expected %s", snapshot.Directions(), err, expected)
	}
}
