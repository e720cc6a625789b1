// Command historycheck runs the recording workload, the dashboards, irregular lines and a background load
// against a running cluster, and checks every answer. It injects no faults: inject them
// from outside, and end them before the last round does.
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/history"
	"github.com/juniper-grid/sensorlog/test/irregular"
	"github.com/juniper-grid/sensorlog/test/load"
)

type command struct {
	URL                 []string      `required:"" help:"Base URLs of the nodes, comma-separated. The run leaves its test data in their cluster."`
	Duration            time.Duration `default:"1m" help:"Length of the workload in each round."`
	Rounds              int           `default:"1" help:"Number of rounds, each with a new seed and its own check."`
	Seed                uint64        `help:"Seed of the first round, never used on this cluster before. Default: random."`
	Groups              int           `default:"16" help:"Number of shard key values that the recorded workload uses."`
	OperationsPerSecond int           `default:"300" help:"Rate of the recorded workload."`
	ReadingsPerSecond   int           `default:"300000" help:"Rate of the background load."`
	QueriesPerSecond    int           `default:"100" help:"Rate of the dashboard queries."`
	RecoveryTimeout     time.Duration `default:"3m" help:"Time after each round in which all nodes must return and agree."`
	Churn               bool          `help:"Let the dashboards add and delete turbines, rebuild the directory, and raise the cluster's readings floor from 1920 on. Use it in one process at a time."`
	CheckLatency        bool          `help:"Require an answer to each write within 5 s. Omit if faults pause nodes or cut off this client."`
}

func main() {
	var arguments command
	context := kong.Parse(&arguments, kong.Description("Check a sensorlog cluster's promises while faults are injected from outside."))
	context.FatalIfErrorf(arguments.runRounds())
}

func (c *command) runRounds() error {
	if c.Groups < 1 || c.OperationsPerSecond < 1 || c.ReadingsPerSecond < 1 || c.QueriesPerSecond < 1 {
		return errors.New("--groups, --operations-per-second, --readings-per-second and --queries-per-second must be positive")
	}
	if c.Seed == 0 {
		c.Seed = uint64(rand.Uint32())
	}
	for round := range c.Rounds {
		seed := c.Seed + uint64(round)
		fmt.Printf("%s seed %d: started\n", time.Now().Format(time.RFC3339), seed)
		if err := c.runRound(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
		fmt.Printf("%s seed %d: no violation\n", time.Now().Format(time.RFC3339), seed)
	}
	return nil
}

func (c *command) runRound(seed uint64) error {
	spoolDirectory, err := os.MkdirTemp("", "sensorlog-spool-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(spoolDirectory) }()
	dashboards := dashboard.Start(dashboard.Options{URLs: c.URL, Seed: seed, SpoolDirectory: spoolDirectory, QueriesPerSecond: c.QueriesPerSecond, Churn: c.Churn})
	defer dashboards.Abort()
	background := load.Start(load.Options{URLs: c.URL, Seed: seed, Farms: (c.Groups + 3) / 4, ReadingsPerSecond: c.ReadingsPerSecond})
	defer background.Abort()
	gateways := irregular.Start(irregular.Options{URLs: c.URL, Seed: seed})
	defer gateways.Abort()
	recorder, err := history.Start(history.Options{
		URLs: c.URL, Seed: seed, GroupCount: c.Groups, OperationsPerSecond: c.OperationsPerSecond, ChecksLatency: c.CheckLatency,
	})
	if err != nil {
		return err
	}
	time.Sleep(c.Duration)
	recorder.Stop()
	loadErr := background.Finish(c.RecoveryTimeout)
	dashboardErr := dashboards.Finish(c.RecoveryTimeout)
	gatewayErr := gateways.Finish(c.RecoveryTimeout)
	record := recorder.Finish(c.RecoveryTimeout)
	if loadErr == nil {
		loadErr = background.VerifyAllNodes(c.URL, c.RecoveryTimeout)
	}
	if dashboardErr == nil {
		dashboardErr = dashboards.VerifyAllNodes(c.URL, c.RecoveryTimeout)
	}
	if gatewayErr == nil {
		gatewayErr = gateways.VerifyAllNodes(c.URL, c.RecoveryTimeout)
	}
	fmt.Printf("operations: %v; background readings: %d\n", record.CountOperations(), background.ReadingCount())
	fmt.Printf("dashboard operations: %v\n", dashboards.CountOperations())
	fmt.Printf("irregular operations: %v\n", gateways.CountOperations())
	return errors.Join(loadErr, dashboardErr, gatewayErr, record.Verify())
}
