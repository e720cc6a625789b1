package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"

	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/tools/bench"
	"github.com/juniper-grid/sensorlog/internal/tools/localcluster"
)

// maxListedNodeCount is the number of nodes that dev prints and asks for the status.
const maxListedNodeCount = 9

type devCommand struct {
	Nodes    int    `default:"3" help:"Number of node processes."`
	Turbines int    `help:"Send the generated readings of this many turbines."`
	Profile  string `default:"fleet" enum:"tidy,fleet,narrow,reconnect,vibration,history" help:"Generated workload: ${enum}."`
	Tiering  bool   `help:"Move segments to the directory objects under --data-dir, with --after 0s."`

	Zones       int      `default:"1" help:"Spread the nodes over this many zones."`
	DataDir     string   `type:"path" placeholder:"DIR" help:"Keep data and logs here (default: a temporary directory, deleted on exit)."`
	WitnessDir  string   `default:"/dev/shm" type:"path" help:"Directory on tmpfs for the nodes' witnesses."`
	Address     string   `default:"127.0.0.1" help:"Loopback address to listen on."`
	HTTPPort    int      `default:"8086" help:"HTTP port of the first node; the others follow."`
	PeerPort    int      `default:"7086" help:"Peer port of the first node; the others follow."`
	Shards      int      `help:"Number of shards (default: 120)."`
	MemoryLimit byteSize `placeholder:"SIZE" help:"Memory limit of each node (default: an equal share of the machine, at most 4GiB)."`
	ServerFlags []string `arg:"" optional:"" help:"Further flags for every node, after --."`
}

func (c *devCommand) Run(ctx context.Context) error {
	if c.Nodes < 1 || c.Zones < 1 || c.Turbines < 0 {
		return fmt.Errorf("--nodes is %d, --zones %d and --turbines %d, expected at least 1, 1 and 0", c.Nodes, c.Zones, c.Turbines)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if c.MemoryLimit == 0 {
		machineLimit, err := node.FindDefaultMemoryLimit()
		if err != nil {
			return err
		}
		c.MemoryLimit = byteSize(min(node.MaxDefaultBudgetBytes, max(node.MinMemoryLimit, machineLimit/int64(c.Nodes+1))))
	}
	if c.DataDir == "" {
		c.DataDir, err = os.MkdirTemp("", "sensorlog-dev-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(c.DataDir) }()
	} else if err := os.MkdirAll(c.DataDir, 0o755); err != nil {
		return err
	}
	witnessDirectory, err := os.MkdirTemp(c.WitnessDir, "sensorlog-dev-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(witnessDirectory) }()
	startTime := time.Now()
	cluster, err := localcluster.Start(localcluster.Config{
		Executable: executable, NodeCount: c.Nodes, ZoneCount: c.Zones, Host: c.Address, FirstHTTPPort: c.HTTPPort, FirstPeerPort: c.PeerPort,
		DataDirectory: c.DataDir, WitnessDirectory: witnessDirectory,
		ServerArguments: append([]string{"--shards", fmt.Sprint(c.Shards), "--memory-limit", fmt.Sprint(c.MemoryLimit)}, c.ServerFlags...),
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := c.supervise(ctx, cluster, startTime); ctx.Err() == nil {
		return err
	}
	fmt.Println("\nStopping the nodes.")
	return nil
}

// supervise waits until the cluster is ready, and then runs the load and prints the status until ctx ends.
func (c *devCommand) supervise(ctx context.Context, cluster *localcluster.Cluster, startTime time.Time) error {
	var urls []string
	for index, process := range cluster.Processes {
		urls = append(urls, process.URL)
		if index < maxListedNodeCount || index == c.Nodes-1 {
			fmt.Printf("%-5s %s  pid %d\n", process.Name, process.URL, process.Command.Process.Pid)
		}
	}
	fmt.Printf("Data and logs are in %s\n", c.DataDir)
	client := clientFlags{URL: urls[:min(len(urls), maxListedNodeCount)]}
	for _, url := range client.URL {
		for (clientFlags{URL: []string{url}}).callAdmin(ctx, http.MethodGet, "/ready", statusTimeout, new(any)) != nil {
			if err := errors.Join(sleep(ctx, 100*time.Millisecond), cluster.CheckRunning()); err != nil {
				return err
			}
		}
	}
	// Another cluster on the same ports would have answered while these nodes failed.
	if err := errors.Join(sleep(ctx, 200*time.Millisecond), cluster.CheckRunning()); err != nil {
		return err
	}
	if c.Tiering {
		if err := (&tieringSetCommand{clientFlags: client, Location: "file://" + filepath.Join(c.DataDir, "objects"), After: "0s"}).Run(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("Ready after %.1f s. Press Ctrl-C to stop.\n", time.Since(startTime).Seconds())

	ctx, cancel := context.WithCancelCause(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel(nil)
	var loadSummary atomic.Value
	loadSummary.Store("")
	if c.Turbines > 0 {
		load.Go(func() {
			if err := c.runLoad(ctx, urls, &loadSummary); err != nil {
				cancel(err)
			}
		})
	}
	lineFormat := "%s%s\n"
	if term.IsTerminal(int(os.Stdout.Fd())) {
		lineFormat = "\r%s%s\x1b[K"
	}
	// Each status request reaches every node.
	interval := max(time.Second, 50*time.Millisecond*time.Duration(c.Nodes))
	for lastLine := ""; sleep(ctx, interval) == nil; {
		var summary string
		if status, err := client.fetchStatus(ctx); err == nil {
			summary = status.Summarize()
		} else {
			summary, _, _ = strings.Cut("no status: "+err.Error(), "\n")
		}
		if line := fmt.Sprintf(lineFormat, summary, loadSummary.Load()); line != lastLine && ctx.Err() == nil {
			fmt.Print(line)
			lastLine = line
		}
	}
	return context.Cause(ctx)
}

func (c *devCommand) runLoad(ctx context.Context, urls []string, summary *atomic.Value) error {
	fleet, err := workloadFlags{Profile: c.Profile, Seed: 1, Turbines: c.Turbines}.buildFleet()
	if err != nil {
		return err
	}
	_, err = bench.Run(ctx, bench.Config{Fleet: fleet, Target: bench.Target{URLs: urls}, OnInterval: func(interval bench.Interval) {
		summary.Store(fmt.Sprintf(", %d readings/s, p99 %.1f ms", interval.LiveReadings+interval.BackfillReadings, interval.LiveLatency.P99))
	}})
	if err != nil && ctx.Err() == nil { // The nodes keep their data, as when the first token makes them refuse the generator.
		fmt.Printf("\nThe generator has stopped, and the cluster keeps running: %v\n", err)
		summary.Store("")
	}
	return nil
}
