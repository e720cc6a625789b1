// Command sensorlog runs and operates a replicated time-series store.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

// commandLine lists the subcommands. Each has a method Run(context.Context) error.
type commandLine struct {
	Server       serverCommand       `cmd:"" help:"Run one node."`
	Dev          devCommand          `cmd:"" help:"Run a local cluster, one process per node, with optional generated load."`
	Status       statusCommand       `cmd:"" help:"Show the nodes, the shards, and the remedy for each problem."`
	Node         nodeCommand         `cmd:"" help:"List, drain, remove and recover nodes."`
	Token        tokenCommand        `cmd:"" help:"Create, list, rotate and revoke access tokens."`
	Certificates certificatesCommand `cmd:"" help:"Create the TLS certificates of a cluster's nodes."`
	Verify       verifyCommand       `cmd:"" help:"Compare the data of each shard's replicas at one log index."`
	Directory    directoryCommand    `cmd:"" help:"Show or rebuild the directory that assigns turbines to shards."`
	Shard        shardCommand        `cmd:"" help:"Add shards to a running cluster."`
	Tiering      tieringCommand      `cmd:"" help:"Show or set the object store that takes old segments."`
	Retention    retentionCommand    `cmd:"" help:"Show or change how long readings and rollups are kept."`
	Delete       deleteCommand       `cmd:"" help:"Delete readings by selector and time range, after a preview."`
	EndSeries    endSeriesCommand    `cmd:"" help:"End series whose tags have changed, so that their last values do not count beside their successors."`
	Backup       backupCommand       `cmd:"" help:"Copy a running cluster's data to a directory, incrementally."`
	Restore      restoreCommand      `cmd:"" help:"Run one node of a new cluster that starts with a backup's data. It takes the flags of server."`
	Generate     generateCommand     `cmd:"" help:"Print or send the telemetry of a synthetic fleet."`
	Bench        benchCommand        `cmd:"" help:"Measure a server under a synthetic fleet's load, and check the stored data."`
	Query        queryCommand        `cmd:"" help:"Read latest values, readings, aggregates or gaps."`
	Changes      changesCommand      `cmd:"" help:"Print the readings and deletions that follow a cursor, late ones included."`
	List         listCommand         `cmd:"" help:"List sensors, turbines, labels, or the values of a label."`
	Import       importCommand       `cmd:"" help:"Load CSV, line protocol or Parquet files."`
	Export       exportCommand       `cmd:"" help:"Write readings or aggregates to a CSV, line protocol or Parquet file."`
	Completion   completionCommand   `cmd:"" help:"Print the script that sets up completion in a shell."`

	Version kong.VersionFlag `env:"-" help:"Print the version."`
}

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	URL    []string `default:"http://127.0.0.1:8086" help:"Node URLs, comma-separated."`
	Token  string   `help:"Access token. Prefer the variable, which the process list does not show."`
	CAFile string   `name:"ca-file" type:"existingfile" help:"PEM file of the certificate authorities to trust (default: the system's)."`
	TLSDir string   `name:"tls-dir" type:"existingdir" placeholder:"DIR" help:"A node's certificate directory. Replaces --ca-file, and an admin token."`

	// onUnresponsive, unless nil, receives each URL at which a request has timed out or was canceled.
	onUnresponsive func(baseURL string)
}

func newParser(options ...kong.Option) *kong.Kong {
	return kong.Must(&commandLine{}, append(options,
		kong.Name("sensorlog"),
		kong.Description("A replicated time-series store. Try it with: sensorlog dev --turbines 100"),
		kong.DefaultEnvars("SENSORLOG"),
		kong.Vars{"version": formatVersion()},
		kong.HelpOptions{Compact: true, NoExpandSubcommands: true},
	)...)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := newParser(kong.BindTo(ctx, (*context.Context)(nil)))
	kongplete.Complete(parser) // It exits if a shell asked for completions.
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(parsed.Run())
}
