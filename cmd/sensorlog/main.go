// Command sensorlog runs and operates a replicated time-series store.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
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
	Retention    retentionCommand    `cmd:"" help:"Show or change how long readings and rollups are kept."`
	Delete       deleteCommand       `cmd:"" help:"Delete readings by selector and time range, after a preview."`
	Backup       backupCommand       `cmd:"" help:"Copy a running cluster's data to a directory, incrementally."`
	Restore      restoreCommand      `cmd:"" help:"Run one node of a new cluster that starts with a backup's data. It takes the flags of server."`
	Generate     generateCommand     `cmd:"" help:"Print or send the telemetry of a synthetic fleet."`
	Bench        benchCommand        `cmd:"" help:"Measure a server under a synthetic fleet's load, and check the stored data."`
	Query        queryCommand        `cmd:"" help:"Read latest values, readings, aggregates or gaps."`
	Import       importCommand       `cmd:"" help:"Load CSV, line protocol or Parquet files."`
	Export       exportCommand       `cmd:"" help:"Write readings or aggregates to a CSV, line protocol or Parquet file."`
}

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	URL    []string `default:"http://127.0.0.1:8086" help:"Node URLs, comma-separated."`
	Token  string   `help:"Access token."`
	CAFile string   `name:"ca-file" type:"existingfile" help:"PEM file of the certificate authorities to trust (default: the system's)."`
	TLSDir string   `name:"tls-dir" type:"existingdir" placeholder:"DIR" help:"A node's certificate directory. Replaces --ca-file, and an admin token."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commandLine{},
		kong.Name("sensorlog"),
		kong.Description("A replicated time-series store."),
		kong.DefaultEnvars("SENSORLOG"),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	parsed.FatalIfErrorf(parsed.Run())
}
