package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/juniper-grid/sensorlog/internal/tools/bench"
)

type benchCommand struct {
	workloadFlags `group:"Workload"`
	targetFlags   `group:"Server"`

	MetricsURL []string `group:"Server" help:"One URL per server process, whose /metrics gives CPU, memory and disk bytes (default: --url)."`
	ServerPIDs []int    `group:"Server" name:"server-pids" help:"Read CPU, memory and disk bytes of these local processes from /proc instead."`
	ReplicaLag bool     `group:"Server" default:"true" negatable:"" help:"Poll /api/v1/cluster each second."`

	Preload             time.Duration `group:"Load" help:"Start the data this long ago, and send it as fast as allowed up to the present before the warm-up."`
	WarmUp              time.Duration `group:"Load" default:"10s" help:"Load before the measurement, in whole seconds."`
	Duration            time.Duration `group:"Load" help:"Length of the measurement (default: 1m; history: until it is loaded)."`
	Rate                float64       `group:"Load" xor:"loop" help:"Open loop: readings per second of all partitions, such as 4e6 (default: real time)."`
	Speedup             int           `group:"Load" default:"1" help:"Send a representative 1/N of the farms N times as fast, so that a short run covers hours of each shard's life."`
	Concurrency         int           `group:"Load" xor:"loop,burst" help:"Closed loop with this many live batches in flight."`
	BurstRate           float64       `group:"Load" xor:"burst" help:"Open loop: readings per second during bursts."`
	BurstPeriod         time.Duration `group:"Load" default:"1m" help:"Each period ends with a burst."`
	BurstLength         time.Duration `group:"Load" default:"10s" help:"Length of a burst."`
	BackfillConcurrency int           `group:"Load" default:"8" help:"Backlog and history batches in flight."`
	Protocol            string        `group:"Load" default:"line" enum:"line,binary,remote" help:"Write line protocol, the Go client's binary protocol, or Prometheus remote write: ${enum}."`
	BatchIDs            *bool         `group:"Load" name:"batch-ids" negatable:"" help:"Send batch IDs (default: by profile)."`
	Gzip                *bool         `group:"Load" negatable:"" help:"Compress requests (default: by profile)."`
	Timeout             time.Duration `group:"Load" default:"5s" help:"Timeout of one write attempt."`
	MaxAttempts         int           `group:"Load" help:"Abandon a batch after this many attempts (default: no limit). 1 keeps the offered rate constant in an overload."`
	RetryTimeout        time.Duration `group:"Load" default:"2m" help:"Abandon a batch this long after its due time."`
	LaunchTime          time.Time     `group:"Load" help:"RFC 3339 time at which the load begins, to synchronize partitions (default: now)."`
	Write               bool          `group:"Load" default:"true" negatable:"" help:"Write; without it only the dashboards run."`

	Dashboards     int                `group:"Dashboards" help:"Number of dashboards, each with one query per second."`
	QueryAPI       string             `group:"Dashboards" default:"native" enum:"native,promql" help:"API of the queries: ${enum}."`
	Compact        bool               `group:"Dashboards" help:"Ask for latest values in the compact format."`
	GzipDashboards bool               `group:"Dashboards" help:"Ask for compressed answers, also on loopback."`
	QueryMix       map[string]float64 `group:"Dashboards" mapsep:"," placeholder:"KIND=WEIGHT,..." help:"Kinds: turbine-latest, farm-latest, sensor-hour, fleet-mean, sensor-year, turbine-year, fleet-year."`

	Check         bool `group:"Check" default:"true" negatable:"" help:"Compare the stored data with the acknowledged batches. Needs sensorlog's read API."`
	ExactTurbines int  `group:"Check" default:"30" help:"Turbines whose readings are compared one by one."`
	CheckReplicas bool `group:"Check" help:"Also check follower reads of each --metrics-url."`

	JSON       string `group:"Output" type:"path" placeholder:"FILE" help:"Write the summary as JSON."`
	TimeSeries string `group:"Output" type:"path" placeholder:"FILE" help:"Write one CSV row per second."`
	Quiet      bool   `group:"Output" help:"Print no progress on standard error."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	config.UsesRemoteWrite = c.Protocol == "remote"
	if c.Protocol == "binary" {
		protocol, err := bench.NewBinaryProtocol(config.Target)
		if err != nil {
			return err
		}
		defer protocol.Close()
		config.Protocol = protocol
	}
	// Both files are created first, so that a bad path does not waste a run.
	summaryFile, err := createOutput(c.JSON)
	if err != nil {
		return err
	}
	defer summaryFile.Close()
	seriesFile, err := createOutput(c.TimeSeries)
	if err != nil {
		return err
	}
	defer seriesFile.Close()
	series := csv.NewWriter(seriesFile)
	intervalCount := 0
	config.OnInterval = func(interval bench.Interval) {
		names, values := interval.ListColumns()
		intervalCount++
		if intervalCount == 1 {
			_ = series.Write(names) // series.Error reports failures.
		}
		_ = series.Write(values)
		series.Flush()
		if !c.Quiet {
			fmt.Fprintln(os.Stderr, interval)
		}
	}
	if !c.Quiet {
		config.OnPreload = func(remaining time.Duration) {
			fmt.Fprintf(os.Stderr, "preload: %v behind the present\n", remaining.Round(time.Second))
		}
	}
	report, err := bench.Run(ctx, config)
	if report == nil {
		return err
	}
	report.WriteText(os.Stdout)
	encoder := json.NewEncoder(summaryFile)
	encoder.SetIndent("", "  ")
	return errors.Join(err, report.Err(), encoder.Encode(report), series.Error(), syncOutput(summaryFile), syncOutput(seriesFile))
}

// createOutput creates the file path, or opens the null device if path is empty.
func createOutput(path string) (*os.File, error) {
	if path == "" {
		path = os.DevNull
	}
	return os.Create(path)
}

func (c *benchCommand) buildConfig() (bench.Config, error) {
	if c.Speedup < 1 || c.Speedup > 1 && c.Partitions > 1 {
		return bench.Config{}, fmt.Errorf("--speedup is %d with %d partitions, expected 1, or more with a single partition", c.Speedup, c.Partitions)
	}
	if c.Start.IsZero() {
		// Timestamps that run ahead of the wall clock would count as those of a wrong clock.
		lead := time.Duration(c.Speedup-1) * (c.WarmUp + cmp.Or(c.Duration, time.Minute))
		c.Start = cmp.Or(c.LaunchTime, time.Now().Truncate(time.Millisecond)).Add(-c.Preload - lead)
	}
	fleet, err := c.buildFleet()
	if err != nil {
		return bench.Config{}, err
	}
	if c.Speedup > 1 {
		c.Rate = cmp.Or(c.Rate, fleet.TotalRate)
		fleet = fleet.SelectSubset(c.Speedup)
	}
	if c.BatchIDs != nil {
		fleet.BatchIDs = *c.BatchIDs
	}
	if c.Gzip != nil {
		fleet.Gzip = *c.Gzip
	}
	if c.Duration == 0 && (fleet.TotalRate > 0 || !c.Write) {
		c.Duration = time.Minute
	}
	if len(c.MetricsURL) == 0 {
		c.MetricsURL = c.URL
	}
	var followerURLs []string
	if c.CheckReplicas {
		followerURLs = c.MetricsURL
	}
	target, err := c.buildTarget()
	return bench.Config{
		Fleet: fleet, Target: target, DisableWrites: !c.Write, Preload: c.Preload, Launch: c.LaunchTime, WarmUp: c.WarmUp, Duration: c.Duration,
		Pace:        bench.Pace{Rate: c.Rate, BurstRate: c.BurstRate, BurstPeriod: c.BurstPeriod, BurstLength: c.BurstLength},
		Concurrency: c.Concurrency, BackfillConcurrency: c.BackfillConcurrency, RequestTimeout: c.Timeout, RetryTimeout: c.RetryTimeout,
		MaxAttempts: c.MaxAttempts,
		Dashboards:  bench.DashboardConfig{Count: c.Dashboards, PromQL: c.QueryAPI == "promql", Mix: c.QueryMix, Compact: c.Compact, Gzip: c.GzipDashboards},
		Monitor:     bench.MonitorConfig{URLs: c.MetricsURL, ProcessIDs: c.ServerPIDs, ReplicaLag: c.ReplicaLag},
		Check:       bench.CheckConfig{Enabled: c.Check, ExactTurbines: c.ExactTurbines, FollowerURLs: followerURLs},
	}, err
}
