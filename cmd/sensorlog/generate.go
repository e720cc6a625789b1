package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/juniper-grid/sensorlog/internal/tools/bench"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// workloadFlags select the synthetic fleet of generate and bench.
type workloadFlags struct {
	Profile          string        `default:"fleet" enum:"tidy,fleet,narrow,reconnect,vibration,history,shard" help:"Workload: ${enum}."`
	Seed             uint64        `default:"1" help:"Seed of the fleet's layout and values."`
	Turbines         int           `help:"Number of turbines (default: 30000; 40 for vibration, 250 for shard)."`
	GatewayTurbines  int           `help:"Split each live gateway into gateways of at most this many turbines, for smaller requests."`
	Start            time.Time     `help:"RFC 3339 time at which live data begins, and backlog and history end (default: now)."`
	Partitions       int           `default:"1" help:"Number of processes that share the fleet. Give all of them the same --start."`
	Partition        int           `help:"This process's share of the farms, from 0."`
	Backlog          time.Duration `default:"4h" help:"reconnect: length of the outage."`
	BacklogFarms     int           `default:"4" help:"reconnect: farms that upload a backlog."`
	HistoryDays      int           `default:"365" help:"history, shard: length in days."`
	FullRateTurbines int           `default:"2" help:"history: turbines with sensors at 2 Hz."`
	FullRateSensors  int           `default:"2" help:"history: sensors at 2 Hz on each of those, up to 67."`
	RateDivisor      int           `default:"1200" help:"shard: factor on every sample period; 1 gives the real rates."`
}

// Validate refuses a zero on the command line, which the generator would replace with its default.
func (f workloadFlags) Validate() error {
	for name, value := range map[string]int{
		"partitions": f.Partitions, "backlog": int(f.Backlog), "backlog-farms": f.BacklogFarms,
		"history-days": f.HistoryDays, "full-rate-turbines": f.FullRateTurbines, "full-rate-sensors": f.FullRateSensors,
		"rate-divisor": f.RateDivisor,
	} {
		if value == 0 {
			return fmt.Errorf("--%s is 0, expected a positive value", name)
		}
	}
	return nil
}

func (f workloadFlags) buildFleet() (*generator.Fleet, error) {
	if f.Start.IsZero() {
		f.Start = time.Now().Truncate(time.Millisecond)
	}
	return generator.New(generator.Config{
		Profile: f.Profile, Seed: f.Seed, Turbines: f.Turbines, GatewayTurbines: f.GatewayTurbines, Start: f.Start,
		Partition: f.Partition, PartitionCount: f.Partitions, Backlog: f.Backlog, BacklogFarms: f.BacklogFarms,
		HistoryDays: f.HistoryDays, FullRateTurbines: f.FullRateTurbines, FullRateSensors: f.FullRateSensors, RateDivisor: f.RateDivisor,
	})
}

// targetFlags name the server that receives the load.
type targetFlags struct {
	clientFlags
	Bucket string `help:"Bucket (database) to write to."`
}

func (f targetFlags) buildTarget() (bench.Target, error) {
	tlsConfig, err := f.loadTLSConfig()
	return bench.Target{URLs: f.URL, Token: f.Token, Bucket: f.Bucket, TLS: tlsConfig}, err
}

type generateCommand struct {
	workloadFlags
	targetFlags
	Duration time.Duration `default:"10s" help:"Length of the live data. Backlog and history are always complete on standard output."`
	Send     bool          `help:"Send the data to --url in real time instead of printing it. With --duration 0, until interrupted."`
}

func (c *generateCommand) Run(ctx context.Context) error {
	fleet, err := c.buildFleet()
	if err != nil {
		return err
	}
	if !c.Send {
		return printFleet(ctx, os.Stdout, fleet, c.Duration)
	}
	config := bench.Config{Fleet: fleet}
	if fleet.TotalRate > 0 {
		config.Duration = c.Duration
	}
	config.Target, err = c.buildTarget()
	if err != nil {
		return err
	}
	report, err := bench.Run(ctx, config)
	if err != nil {
		return err
	}
	fmt.Printf("%d readings acknowledged\n", report.Totals.AcknowledgedReadings)
	return report.Err()
}

// printFleet writes all backfill batches and the live batches that are due within duration, as line protocol.
func printFleet(ctx context.Context, output io.Writer, fleet *generator.Fleet, duration time.Duration) error {
	if duration < 0 {
		return fmt.Errorf("duration is %v, expected 0 or more", duration)
	}
	end := fleet.Config.Start.Add(duration).UnixNano()
	schedule := generator.NewSchedule(fleet.Gateways)
	var batch generator.Batch
	var text []byte
	for slot, ok := schedule.Next(); ok && slot.DueTime() <= end && ctx.Err() == nil; slot, ok = schedule.Next() {
		slot.Gateway.Fill(&batch, slot.Tick)
		text = batch.AppendLineProtocol(text[:0])
		if _, err := output.Write(text); err != nil {
			return err
		}
	}
	return ctx.Err()
}
