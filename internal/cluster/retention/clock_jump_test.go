package retention

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// advanceTime lets the machine run with a correct clock.
func (c *testCluster) advanceTime(elapsed time.Duration) {
	c.uptime += elapsed
	c.clocks[0] = c.clocks[0].Add(elapsed)
}

func (c *testCluster) restartProcess() { c.service = NewService(c.service.config) }

// rebootMachine keeps the uptime running, as the restart of a container does.
func (c *testCluster) rebootMachine() {
	c.bootID += "x"
	c.restartProcess()
}

func TestClockJumpOfASingleNodePausesRetention(t *testing.T) {
	keepRunning := func(*testCluster) {}
	removeReading := func(c *testCluster) {
		_ = c.service.config.FS.Remove(c.service.config.ClockPath)
		c.restartProcess()
	}
	for name, test := range map[string]struct {
		elapsed, clockChange time.Duration
		restart              func(*testCluster)
		offsetDays           int
	}{
		"a day passes":                             {day, day, keepRunning, -9},
		"a jump past midnight":                     {time.Minute, 13 * time.Hour, keepRunning, -10},
		"a jump of days":                           {time.Minute, 5 * day, keepRunning, -10},
		"a restart after a night":                  {day, day, (*testCluster).restartProcess, -9},
		"a jump of a day across a restart":         {0, day, (*testCluster).restartProcess, -10},
		"a jump of days across a restart":          {0, 3 * day, (*testCluster).restartProcess, -10},
		"a jump of a day across a reboot":          {2 * day, day, (*testCluster).rebootMachine, -10},
		"a jump of a day without a stored reading": {0, day, removeReading, -10},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.setPeriod(t, 10)
			c.uptime += test.elapsed
			c.clocks[0] = noon.Add(test.clockChange)
			test.restart(c)
			isPaused := test.offsetDays == -10
			if err := c.requireFloor(t, test.offsetDays); (err != nil) != isPaused {
				t.Fatalf("error %v, expected a pause: %t", err, isPaused)
			}
			c.update(t, Change{}, true) // The operator confirms the clock.
			c.advanceTime(day)
			if err := c.requireFloor(t, int(c.clocks[0].Sub(noon.Truncate(day))/day)-10); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestSingleNodeExpiresByRunningTimeAfterReboots(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeriod(t, 10)
	c.clocks[0] = noon.Add(100 * day)
	for hours := 12; hours < 100; hours += 5 {
		c.rebootMachine()
		if err := c.requireFloor(t, hours/24-10); err == nil || c.service.Describe(t.Context()).Warning == "" {
			t.Fatalf("error %v at hour %d, expected a warning", err, hours)
		}
		c.advanceTime(5 * time.Hour)
		_ = c.requireFloor(t, (hours+5)/24-10) // The warning is the same.
	}
}

func TestShortRebootNeedsNoConfirmation(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeriod(t, 10)
	c.advanceTime(12*time.Hour - time.Minute)
	err := c.requireFloor(t, -10)
	c.advanceTime(10 * time.Minute)
	c.rebootMachine()
	if err := errors.Join(err, c.requireFloor(t, -9)); err != nil {
		t.Fatal(err)
	}
}

func TestSingleNodeExpiresOnAFullDisk(t *testing.T) {
	c := newTestCluster(t, 1)
	c.service.config.FS.(*memfs.FS).SetCapacity(1)
	c.setPeriod(t, 10)
	c.advanceTime(day)
	if err := c.requireFloor(t, -9); err != nil {
		t.Fatal(err)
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

func TestConfirmedChangeDoesNotConfirmTheClockOfASingleNode(t *testing.T) {
	for name, change := range map[string]Change{"a period": {Readings: new(Period(10 * day))}, "a selector": {Keep: &[]string{"alarm"}}} {
		c := newTestCluster(t, 1)
		c.setPeriod(t, 10)
		c.clocks[0] = noon.Add(400 * day)
		if status := c.update(t, change, true); !status.Applied || status.Warning == "" {
			t.Errorf("%s: the status is %+v, expected an applied change with a warning", name, status)
		}
		_ = c.requireFloor(t, -10)
	}
}
