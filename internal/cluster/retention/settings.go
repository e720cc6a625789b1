// Package retention removes data through the shards' logs: by age, and by selector and time range.
// docs/retention.md describes both.
package retention

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

const (
	// RecordKey names the cluster map's record that holds the settings.
	RecordKey     = "retention"
	recordVersion = 1

	day       = 24 * time.Hour
	minPeriod = Period(day)
	maxPeriod = Period(200 * 365 * day)
	// maxAutomaticAdvance is the furthest that a floor moves at once without an operator's confirmation.
	maxAutomaticAdvance = 7 * day
	// maxSingleClockAdvance replaces it on a single node.
	maxSingleClockAdvance = day
	resumeAdvice          = "check the nodes' clocks, then run sensorlog retention set --confirm"
)

// Period is how long data is kept. Its text is "forever" or a Prometheus duration such as 90d.
type Period time.Duration

// Forever keeps everything.
const Forever Period = 0

func (p Period) String() string {
	if p == Forever {
		return "forever"
	}
	return model.Duration(p).String()
}

// MarshalText implements encoding.TextMarshaler.
func (p Period) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Period) UnmarshalText(text []byte) error {
	if string(text) == Forever.String() {
		*p = Forever
		return nil
	}
	duration, err := model.ParseDuration(string(text))
	if err != nil || Period(duration) < minPeriod || Period(duration) > maxPeriod {
		return fmt.Errorf("retention period is %.50q, expected forever or %v to %v in days, weeks or years, such as 90d; m means minutes",
			text, minPeriod, maxPeriod)
	}
	*p = Period(duration)
	return nil
}

// CheckWholeDays refuses a period such as 1y6m, which means a year and six minutes. A stored record may still have one.
func (p Period) CheckWholeDays() error {
	if time.Duration(p)%day != 0 {
		return fmt.Errorf("retention period is %v, expected whole days, weeks or years, such as 548d; m means minutes", p)
	}
	return nil
}

// computeFloor returns the start of the oldest UTC day that the period keeps at now.
func (p Period) computeFloor(now time.Time) int64 {
	if p == Forever {
		return math.MinInt64
	}
	return rollup.BucketStart(now.Add(-time.Duration(p)).UnixNano(), segment.Day)
}

// settings is the replicated record.
// Invariant: Floors never decrease, and no shard logs a floor before it is committed here.
type settings struct {
	Version  int          `json:"version"`
	Readings Period       `json:"readings"`
	Rollups  Period       `json:"rollups"`
	Floors   store.Floors `json:"floors"`
	// ShardFloors is zero, or the greatest floors of shards that have passed Floors, before a forced recovery or in a restored backup.
	// It is never logged, because the other shards may have acknowledged readings below it.
	ShardFloors store.Floors `json:"shard_floors,omitzero"`
	// Directions applies only if HasDirections is set. Otherwise the shards keep theirs.
	Directions    store.Directions `json:"directions,omitempty"`
	HasDirections bool             `json:"has_directions,omitempty"`
	// Keep selects the kept series. KeepVersion is 0 until it is first set, and then the shards keep theirs.
	Keep        selectorList `json:"keep,omitempty"`
	KeepVersion uint64       `json:"keep_version,omitempty"`
	// KeepEpochOffset is the epoch in the restored backup's KeepVersion. The epochs of a restored cluster start at 0 again.
	KeepEpochOffset uint64 `json:"keep_epoch_offset,omitempty"`
	// Epoch is the metadata group's epoch in which the periods were last set or confirmed. A later one may have lost a change of them.
	Epoch uint32 `json:"epoch,omitempty"`
}

var defaultSettings = settings{Version: recordVersion, Floors: store.Floors(segment.NoFloors)}

// EncodeRestoredSettings returns the record of a restored cluster whose shards have floors from least to greatest. It expires nothing.
func EncodeRestoredSettings(least, greatest store.Floors, directions store.Directions, kept keep.Declaration) string {
	return settings{
		Version: recordVersion, Floors: least, Directions: directions, HasDirections: directions != "",
		Keep: newSelectorList(kept.Selectors), KeepVersion: kept.Version, KeepEpochOffset: kept.Version >> keepEpochShift,
	}.addShardFloors(greatest).encode()
}

// findGreatestFloors returns the floors from which on every shard has its data.
func (s settings) findGreatestFloors() store.Floors {
	if s.ShardFloors == (store.Floors{}) {
		return s.Floors
	}
	return store.Floors(segment.Floors(s.Floors).Raise(segment.Floors(s.ShardFloors)))
}

// findWidestFloors returns the floors between which some shard may have only rollups: the least of rollups, and the greatest of readings.
func (s settings) findWidestFloors() store.Floors {
	return store.Floors{Readings: s.findGreatestFloors().Readings, Rollups: s.Floors.Rollups}
}

// addShardFloors returns settings whose greatest floors are at least logged.
func (s settings) addShardFloors(logged store.Floors) settings {
	previous := s.findGreatestFloors()
	if raised := store.Floors(segment.Floors(previous).Raise(segment.Floors(logged))); raised != previous {
		s.ShardFloors = raised
	}
	return s
}

func (s settings) encode() string {
	encoded, _ := json.Marshal(s) // No field can fail to encode.
	return string(encoded)
}

func decodeSettings(record string) (settings, error) {
	decoded := defaultSettings
	if record == "" {
		return decoded, nil
	}
	if err := json.Unmarshal([]byte(record), &decoded); err != nil {
		return defaultSettings, fmt.Errorf("parsing the retention record: %w", err)
	}
	if decoded.Version != recordVersion {
		return defaultSettings, fmt.Errorf("the retention record has version %d, expected %d", decoded.Version, recordVersion)
	}
	return decoded, nil
}

// raiseFloors returns the settings with the floors that are due at now.
func (s settings) raiseFloors(now time.Time) settings {
	s.Floors.Readings = max(s.Floors.Readings, s.Readings.computeFloor(now))
	s.Floors.Rollups = max(s.Floors.Rollups, s.Rollups.computeFloor(now))
	return s
}

// findLastAdvanceTime returns the earliest time at which a floor is due, or now if that is earlier. It is zero without a period.
func (s settings) findLastAdvanceTime(now time.Time) time.Time {
	if s.Readings == Forever {
		return time.Time{}
	}
	times := []time.Time{now, time.Unix(0, s.Floors.Readings).UTC().Add(time.Duration(s.Readings))}
	if s.Rollups != Forever {
		times = append(times, time.Unix(0, s.Floors.Rollups).UTC().Add(time.Duration(s.Rollups)))
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// checkAutomaticAdvance refuses an advance that only a wrong clock or a long outage explains.
func (s settings) checkAutomaticAdvance(next settings, maxAdvance time.Duration) error {
	limit := int64(maxAdvance)
	if next.Floors.Readings > s.Floors.Readings+limit || next.Floors.Rollups > s.Floors.Rollups+limit {
		return fmt.Errorf("retention is suspended: a floor would move by more than %v at once; %s", model.Duration(maxAdvance), resumeAdvice)
	}
	return nil
}

// checkEpoch refuses periods that nobody has confirmed in the metadata group's epoch.
func (s settings) checkEpoch(epoch uint32) error {
	if s.Readings != Forever && s.Epoch < epoch {
		return errors.New("retention is suspended: a forced recovery of the metadata group may have restored earlier periods; " +
			"check them, then run sensorlog retention set --confirm")
	}
	return nil
}

// Policy is the retention of one kind of data.
type Policy struct {
	Period Period `json:"period"`
	// Floor is the oldest time that is kept, or zero if nothing has expired.
	Floor time.Time `json:"floor,omitzero"`
}

// Status is the body of the replies of /api/v1/retention.
type Status struct {
	Readings Policy `json:"readings"`
	Rollups  Policy `json:"rollups"`
	// Directions selects the series whose circular means outlast their readings.
	Directions []string `json:"directions"`
	// DirectionNames is the first element of Directions, for the console.
	DirectionNames store.NameRule `json:"direction_names"`
	// Keep selects the series whose readings follow the rollups floor.
	Keep []string `json:"keep,omitempty"`
	// RemovedKeep lists the selectors that an unconfirmed change removes. WithoutRollups has a selector for each kind
	// of series of which it leaves nothing below the readings floor.
	RemovedKeep    []string `json:"removed_keep,omitempty"`
	WithoutRollups []string `json:"without_rollups,omitempty"`
	// Applied is false for a change that removes data and was not confirmed.
	Applied bool   `json:"applied"`
	Warning string `json:"warning,omitempty"`
}

func (s *Status) addWarning(warning string) {
	if s.Warning != "" {
		warning += ". Also, " + s.Warning
	}
	s.Warning = warning
}

func (s settings) describe() Status {
	status := Status{
		Readings: describePolicy(s.Readings, s.Floors.Readings), Rollups: describePolicy(s.Rollups, s.Floors.Rollups),
		Directions: append([]string{store.DefaultDirections}, s.Directions.ListSelectors()...), DirectionNames: store.DirectionNames, Applied: true,
		Keep: s.Keep.listSelectors(),
	}
	addShardWarning := func(kind string, floor, greatest int64) {
		if greatest > floor {
			status.addWarning(fmt.Sprintf("some shards have expired their %s before %s, under a floor that a forced recovery or a restore has not given to the others",
				kind, time.Unix(0, greatest).UTC().Format(time.DateOnly)))
		}
	}
	addShardWarning("rollups", s.Floors.Rollups, s.findGreatestFloors().Rollups)
	addShardWarning("readings", s.Floors.Readings, s.findGreatestFloors().Readings)
	return status
}

func describePolicy(period Period, floor int64) Policy {
	if floor == math.MinInt64 {
		return Policy{Period: period}
	}
	return Policy{Period: period, Floor: time.Unix(0, floor).UTC()}
}
