package retention

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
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
		if err := c.service.adoptLoggedSettings(t.Context()); err != nil {
			t.Fatal(err)
		}
		if removed := update(Change{Keep: &[]string{"alarm"}}, false).RemovedKeep; !slices.Equal(removed, []string{"event"}) {
			t.Errorf("the preview removes %v, expected [event]", removed)
		}
	}
}

// recoverByForce starts the metadata group's next epoch from record.
func (c *testCluster) recoverByForce(record string) {
	c.clusterMap.Version, c.clusterMap.Records[RecordKey] = uint64(c.clusterMap.Epoch()+1)<<32, record
	c.observe(c.Map())
}

// isolateFirstNode leaves it as the only node of the metadata group, and the only one that answers.
func (c *testCluster) isolateFirstNode(clock time.Time) {
	c.recoverByForce(c.clusterMap.Records[RecordKey])
	c.clusterMap.Groups[1].Replicas = c.clusterMap.Groups[1].Replicas[:1]
	c.clocks = []time.Time{clock, {}, {}}
}

func (c *testCluster) requireSelectors(t *testing.T, expected ...string) {
	t.Helper()
	if err := c.service.adoptLoggedSettings(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := c.service.logFloors(t.Context()); err != nil {
		t.Fatal(err)
	}
	snapshot := c.shard.Snapshot()
	defer snapshot.Release()
	if logged, recorded := snapshot.KeepDeclaration().Selectors, c.service.Describe(t.Context()).Keep; !slices.Equal(logged, expected) || !slices.Equal(recorded, expected) {
		t.Fatalf("the shard has the selectors %v and the record %v, expected %v", logged, recorded, expected)
	}
}

func TestWrongClockOfTheOnlyVoterRaisesNoFloor(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setPeriod(t, 30)
	c.isolateFirstNode(noon.Add(400 * day))
	for range 2 {
		if warning := c.update(t, Change{}, true).Warning; !strings.Contains(warning, "second node") {
			t.Errorf("the warning is %q, expected the advice to start a second node", warning)
		}
		_ = c.requireFloor(t, -30)
	}
	if err := c.service.ConfirmClock(t.Context(), c.clocks[0]); err == nil {
		t.Error("the clock was confirmed for a deletion, expected an error")
	}
	c.setPeriod(t, 20) // A shorter period still frees the disk.
	_ = c.requireFloor(t, -20)

	c.clocks[1] = noon
	if _, err := c.service.Update(t.Context(), Change{}, true); err == nil {
		t.Error("two clocks that differ were accepted, expected an error")
	}
	c.clocks[1], c.clocks[2] = noon.Add(3*day), noon.Add(3*day)
	if err := c.requireFloor(t, -17); err != nil {
		t.Fatal(err)
	}
}

func TestFirstPeriodOfTheOnlyVoterNeedsARecordedTime(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		c := newTestCluster(t, 3)
		if isRecorded {
			c.service.recordAgreedTime(t.Context())
		}
		c.isolateFirstNode(noon.Add(400 * day))
		c.restartProcess()
		c.service.recordAgreedTime(t.Context())
		c.uptime += day
		if _, err := c.service.Update(t.Context(), Change{Readings: new(Period(30 * day))}, true); (err == nil) != isRecorded {
			t.Fatalf("error %v, expected a success: %t", err, isRecorded)
		}
		if isRecorded {
			_ = c.requireFloor(t, -29)
		}
	}
}

func TestFirstKeepAfterAForcedRecoveryNeedsConfirmation(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		c := newTestCluster(t, 3)
		c.update(t, Change{Keep: &[]string{"lost"}}, true)
		c.recoverByForce("")
		c.update(t, Change{Readings: new(Forever)}, isConfirmed)
		if c.update(t, Change{Keep: &[]string{"other"}}, false).Applied {
			t.Fatal("the selector was applied, expected a preview")
		}
		c.requireSelectors(t, "lost")
		c.update(t, Change{Keep: &[]string{"lost", "other"}}, true)
		c.update(t, Change{Keep: &[]string{"lost", "other", "third"}}, false)
		c.requireSelectors(t, "lost", "other", "third")
	}
}

func TestSelectorAfterAForcedRecoverySupersedesOneFromAClockThatWasAhead(t *testing.T) {
	for _, restoredVersion := range []uint64{0, 5 << keepEpochShift} {
		c := newTestCluster(t, 3)
		record := EncodeRestoredSettings(defaultSettings.Floors, defaultSettings.Floors, "", keep.Declaration{Version: restoredVersion})
		earlier, err := decodeSettings(record)
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			lost := earlier.replaceKeep([]string{"lost"}, c.clusterMap.Epoch(), time.Now().AddDate(10, 0, 0))
			if err := c.service.writeSettings([]topology.ShardID{0}, lost); err != nil {
				t.Fatal(err)
			}
			c.recoverByForce(record)
			c.update(t, Change{Keep: &[]string{"later"}}, true)
			c.requireSelectors(t, "later")
		}
	}
}

func TestFloorsOfSomeShardsAreReportedAndNotLogged(t *testing.T) {
	recovered := newTestCluster(t, 3)
	recovered.setPeriod(t, 2)
	greatest, _ := recovered.service.LoadSettings()
	recovered.recoverByForce("")
	if err := recovered.service.adoptLoggedSettings(t.Context()); err != nil {
		t.Fatal(err)
	}
	restoredRecord := EncodeRestoredSettings(defaultSettings.Floors, greatest, "", keep.Declaration{})
	for name, record := range map[string]string{"recovered": recovered.clusterMap.Records[RecordKey], "restored": restoredRecord} {
		c := newTestCluster(t, 3) // Its shard has no floor.
		c.clusterMap.Records[RecordKey] = record
		c.observe(c.Map())
		if err := c.service.logFloors(t.Context()); err != nil || c.lastIndex != 0 || c.service.WriteFloor() != defaultSettings.Floors.Readings {
			t.Errorf("%s: %d commands were logged with error %v, and writes have the floor %d; expected none", name, c.lastIndex, err, c.service.WriteFloor())
		}
		if warning := c.service.Describe(t.Context()).Warning; !strings.Contains(warning, "readings before 2030-06-13") || c.service.ReadingsFloor() != greatest.Readings {
			t.Errorf("%s: the warning is %q and reads have the floor %d, expected the floor %d in both", name, warning, c.service.ReadingsFloor(), greatest.Readings)
		}
		c.update(t, Change{Keep: &[]string{"alarm"}}, true)
		if c.update(t, Change{Keep: &[]string{}}, false).Applied {
			t.Errorf("%s: a selector was removed, expected a preview", name)
		}
		if warning := c.setPeriod(t, 2).Warning; warning != "" {
			t.Errorf("%s: the warning is %q after the floors have become equal, expected none", name, warning)
		}
	}
}

func TestRelativeDeletionOfTheOnlyVoterNeedsAPreciseMeasuredTime(t *testing.T) {
	for name, test := range map[string]struct {
		clockError                           time.Duration
		isRebooted, isUnrecorded, isAccepted bool
	}{
		"correct":                    {isAccepted: true},
		"30 days behind":             {clockError: -30 * day},
		"2 minutes behind":           {clockError: -2 * time.Minute},
		"50 minutes ahead":           {clockError: 50 * time.Minute},
		"behind by the downtime":     {clockError: -day, isRebooted: true},
		"behind without stored time": {clockError: -30 * day, isUnrecorded: true},
	} {
		c := newTestCluster(t, 3)
		c.setPeriod(t, 90)
		c.isolateFirstNode(noon.Add(day + test.clockError))
		c.uptime += day
		if test.isRebooted {
			c.bootID = "second"
		}
		if test.isUnrecorded {
			c.service.config.ClockPath = "/absent"
		}
		for range 2 {
			c.restartProcess()
			_ = c.service.advanceFloors(t.Context()) // It stores the measured time.
			if err := c.service.ConfirmClock(t.Context(), c.clocks[0]); (err == nil) != test.isAccepted {
				t.Errorf("%s: error %v, expected a success: %t", name, err, test.isAccepted)
			}
		}
	}
}

func TestEarlierOfTwoClocksDoesNotConfirmItself(t *testing.T) {
	c := newTestCluster(t, 3)
	behind := noon.Add(-50 * time.Minute)
	c.clocks = []time.Time{behind, noon, {}}
	if err := c.service.ConfirmClock(t.Context(), behind); err == nil {
		t.Error("the clock was confirmed beside one that differs, expected an error")
	}
	c.service.recordAgreedTime(t.Context())
	c.isolateFirstNode(behind)
	if err := c.service.ConfirmClock(t.Context(), behind); err == nil {
		t.Error("the clock was confirmed by its own stored time, expected an error")
	}
}

func TestRangeOfRollupsCoversThatOfEveryShard(t *testing.T) {
	computeMidnight := func(offsetDays int) int64 { return noon.Truncate(day).AddDate(0, 0, offsetDays).UnixNano() }
	least, greatest := store.Floors{Readings: computeMidnight(-4), Rollups: computeMidnight(-30)}, store.Floors{Readings: computeMidnight(-2), Rollups: computeMidnight(-3)}
	c := newTestCluster(t, 3)
	c.recoverByForce(EncodeRestoredSettings(least, greatest, "", keep.Declaration{}))
	if actual, _ := c.service.LoadSettings(); actual != (store.Floors{Readings: greatest.Readings, Rollups: least.Rollups}) {
		t.Errorf("queries have the floors %+v, expected the readings floor of %+v and the rollups floor of %+v", actual, greatest, least)
	}
	for offsetDays, isRefused := range map[int]bool{-31: false, -5: true, -3: true, -2: false} {
		start := computeMidnight(offsetDays)
		_, err := c.service.prepareDeletion(Deletion{Selectors: []string{"power"}, Range: row.TimeRange{Min: start, Max: start + int64(time.Hour)}}, nil)
		if (err != nil) != isRefused {
			t.Errorf("the deletion of an hour of day %d has the error %v, expected a refusal: %t", offsetDays, err, isRefused)
		}
	}
}

func TestKeepAfterAForcedRecoveryNeedsNoConfirmationIfNoShardHasALaterOne(t *testing.T) {
	c := newTestCluster(t, 3)
	c.service.config.ReadKeepVersion = func(context.Context) (uint64, error) {
		snapshot := c.shard.Snapshot()
		defer snapshot.Release()
		return snapshot.KeepDeclaration().Version, nil
	}
	change := Change{Keep: &[]string{"alarm"}}
	c.update(t, change, true)
	c.recoverByForce(c.clusterMap.Records[RecordKey])
	if !c.update(t, change, false).Applied {
		t.Error("the unchanged selector got a preview, expected it to be applied")
	}
	record := c.clusterMap.Records[RecordKey]
	c.update(t, Change{Keep: &[]string{"alarm", "lost"}}, true)
	c.recoverByForce(record)
	if c.update(t, change, false).Applied {
		t.Error("the selector was applied over a lost one, expected a preview")
	}
	c.requireSelectors(t, "alarm", "lost")
}

func TestSurvivorOfAYoungClusterCanSetAPeriod(t *testing.T) {
	c := newTestCluster(t, 3)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		c.service.runTimeRecording(ctx)
	})
	c.isolateFirstNode(noon)
	c.setPeriod(t, 30)
	_ = c.requireFloor(t, -30)
}
