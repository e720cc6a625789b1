package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
)

// directoryTimeout exceeds the time that a node waits for a rebuild.
const directoryTimeout = 3 * time.Minute

type directoryCommand struct {
	Show    directoryShowCommand    `cmd:"" default:"withargs" help:"Show the number of assigned turbines and farms (the default)."`
	Rebuild directoryRebuildCommand `cmd:"" help:"Rebuild the directory from the shards, which frees the entries of deleted turbines. No reading moves."`
}

func (*directoryCommand) Help() string {
	return formatExamples("sensorlog directory", "sensorlog directory rebuild")
}

type directoryShowCommand struct{ clientFlags }

func (c *directoryShowCommand) Run(ctx context.Context) error {
	return c.printDirectory(ctx, http.MethodGet, "/api/v1/directory")
}

type directoryRebuildCommand struct{ clientFlags }

func (c *directoryRebuildCommand) Run(ctx context.Context) error {
	return c.printDirectory(ctx, http.MethodPost, "/api/v1/directory/rebuild")
}

func (f clientFlags) printDirectory(ctx context.Context, method, path string) error {
	var summary directory.Summary
	if err := f.callAdmin(ctx, method, path, directoryTimeout, &summary); err != nil {
		return err
	}
	fmt.Printf("%d turbines in %d farms use %d of %d entries (--directory-limit); epoch %d\n",
		summary.TurbineCount, summary.FarmCount, summary.EntryCount, summary.EntryLimit, summary.Epoch)
	return nil
}
