// Package generator produces the synthetic telemetry of a wind turbine fleet.
//
// The workload is a pure function of its Config. Each Gateway sends one Batch
// per tick, and any batch can be computed at any time, from any goroutine.
// A checker therefore recomputes the expected data and stores none of it.
//
//	fleet, err := generator.New(generator.Config{Profile: "tidy", Seed: 1, Start: start})
//	schedule := generator.NewSchedule(fleet.Gateways)
//	var batch generator.Batch
//	for slot, ok := schedule.Next(); ok; slot, ok = schedule.Next() {
//		slot.Gateway.Fill(&batch, slot.Tick)
//		body = batch.AppendLineProtocol(body[:0])
//	}
package generator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Profiles lists the values of Config.Profile.
var Profiles = []string{"tidy", "fleet", "narrow", "reconnect", "vibration", "history", "shard"}

// Config selects a workload. A zero field selects its default.
type Config struct {
	Profile  string // Default: "fleet".
	Seed     uint64
	Turbines int       // Default: 30,000; 40 for the vibration profile, and 250 for the shard profile.
	Start    time.Time // When live data begins, and backlog and history end. Default: 2026-01-01 UTC.

	// GatewayTurbines, unless zero, splits each live gateway into gateways of at most this many turbines.
	GatewayTurbines int

	// Partition, from 0 to PartitionCount-1, selects a share of the farms.
	// Processes that differ only in Partition together produce the whole fleet.
	Partition, PartitionCount int

	Backlog      time.Duration // Reconnect profile: length of the outage. Default: 4 hours.
	BacklogFarms int           // Reconnect profile: farms that upload a backlog. Default: 4.

	HistoryDays      int // History and shard profiles. Default: 365.
	FullRateTurbines int // History profile: turbines that have 2 Hz sensors. Default: 2.
	FullRateSensors  int // History profile: 2 Hz sensors on each of those. Default: 2.
	RateDivisor      int // Shard profile: the factor on every sample period. Default: 1,200.
}

// Fleet is the immutable description of one partition of a workload.
type Fleet struct {
	Config   Config // With the defaults filled in.
	Farms    []*Farm
	Gateways []*Gateway // Of all Farms.

	// BatchIDs and Gzip say how the profile's gateways send their requests.
	BatchIDs, Gzip bool

	// TotalRate is the live readings per second of data time of all partitions,
	// retransmissions included.
	TotalRate float64
}

// Farm is a group of turbines and the gateways that report them.
type Farm struct {
	Name     string
	Turbines []*Turbine
	Gateways []*Gateway
}

// Turbine is one machine.
type Turbine struct {
	Name, Farm string

	model        *model
	key, farmKey uint64
	linePrefix   string // The measurement and tags; in the narrow profile, those before "id".
}

// Sensors returns the turbine's sensors. The caller must not modify them.
func (t *Turbine) Sensors() []Sensor { return t.model.sensors }

// New builds the fleet that config describes.
func New(config Config) (*Fleet, error) {
	config = applyDefaults(config)
	if err := validateConfig(config); err != nil {
		return nil, err
	}
	builder := fleetBuilder{config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	builder.buildProfile()
	fleet := &Fleet{Config: config, BatchIDs: config.Profile != "tidy" && config.Profile != "narrow", Gzip: config.Profile == "narrow"}
	// Each farm goes to the partition with the fewest turbines so far.
	turbineCounts := make([]int, config.PartitionCount)
	for _, farm := range builder.farms {
		for _, gateway := range farm.Gateways {
			if !gateway.IsBackfill() {
				fleet.TotalRate += gateway.ComputeRate()
			}
		}
		partition := slices.Index(turbineCounts, slices.Min(turbineCounts))
		turbineCounts[partition] += len(farm.Turbines)
		if partition == config.Partition {
			fleet.Farms = append(fleet.Farms, farm)
			fleet.Gateways = append(fleet.Gateways, farm.Gateways...)
		}
	}
	if len(fleet.Farms) == 0 {
		return nil, fmt.Errorf("partition %d is empty: the fleet has only %d farms", config.Partition, len(builder.farms))
	}
	for index, gateway := range fleet.Gateways {
		gateway.Index = index
	}
	return fleet, nil
}

func applyDefaults(config Config) Config {
	config.Profile = cmp.Or(config.Profile, "fleet")
	if config.Profile == "vibration" {
		config.Turbines = cmp.Or(config.Turbines, 40)
	}
	if config.Profile == "shard" {
		config.Turbines = cmp.Or(config.Turbines, 250)
	}
	config.Turbines = cmp.Or(config.Turbines, 30000)
	config.RateDivisor = cmp.Or(config.RateDivisor, 1200)
	if config.Start.IsZero() {
		config.Start = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	config.PartitionCount = cmp.Or(config.PartitionCount, 1)
	config.Backlog = cmp.Or(config.Backlog, 4*time.Hour)
	config.BacklogFarms = cmp.Or(config.BacklogFarms, 4)
	config.HistoryDays = cmp.Or(config.HistoryDays, 365)
	config.FullRateTurbines = cmp.Or(config.FullRateTurbines, 2)
	config.FullRateSensors = cmp.Or(config.FullRateSensors, 2)
	return config
}

func validateConfig(config Config) error {
	if !slices.Contains(Profiles, config.Profile) {
		return fmt.Errorf("profile is %q, expected one of %v", config.Profile, Profiles)
	}
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"turbine count", config.Turbines, 1, 10_000_000},
		{"turbine count of a gateway", config.GatewayTurbines, 0, 10_000_000},
		{"start year", config.Start.Year(), 2000, 2200},
		{"partition count", config.PartitionCount, 1, 10_000},
		{"partition", config.Partition, 0, config.PartitionCount - 1},
		{"backlog in seconds", int(config.Backlog / time.Second), 1, 366 * 86400},
		{"backlog farm count", config.BacklogFarms, 1, 10_000},
		{"history length in days", config.HistoryDays, 1, 3660},
		{"rate divisor", config.RateDivisor, 1, 100_000},
		{"full-rate turbine count", config.FullRateTurbines, 1, standardFarmSize},
		{"full-rate sensor count", config.FullRateSensors, 1, len(standardSensors)},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

// CountSeries returns the number of series of the partition, without the narrow profile's Quality series.
func (f *Fleet) CountSeries() int {
	count := 0
	for _, farm := range f.Farms {
		for _, turbine := range farm.Turbines {
			count += len(turbine.model.sensors)
		}
	}
	return count
}

// ComputeRate returns the turbine's readings per second, without retransmissions.
func (t *Turbine) ComputeRate() float64 { return t.model.computeRate() }

// UsePrometheusTypes limits the readings to what remote write can express: float values, and timestamps in whole milliseconds.
// It must precede the first batch.
func (f *Fleet) UsePrometheusTypes() error {
	for _, farm := range f.Farms {
		for _, turbine := range farm.Turbines {
			if turbine.model.quality != nil {
				return fmt.Errorf("the profile %s has strings, which remote write cannot express", f.Config.Profile)
			}
			turbine.model.hasPrometheusTypes = true
		}
	}
	return nil
}
