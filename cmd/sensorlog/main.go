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
}

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	URL   []string `default:"http://127.0.0.1:8086" help:"Node URLs, comma-separated."`
	Token string   `help:"Access token."`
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
