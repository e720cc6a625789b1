package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/tools/importer"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

type importCommand struct {
	clientFlags
	Files          []string      `arg:"" name:"file" help:"CSV, line protocol or Parquet files, plain or compressed; - is standard input."`
	DryRun         bool          `help:"Show the layout and the summary, and write nothing."`
	PrintSchema    bool          `env:"-" xor:"result" help:"Print the layout of one file as JSON, and write nothing."`
	SchemaFile     string        `name:"schema" type:"path" placeholder:"FILE" help:"Use the layout that --print-schema has printed instead of detecting it. Other flags override it."`
	Rejected       string        `xor:"result" type:"path" placeholder:"FILE" help:"New file that lists every rejected row; the summary shows the first 20."`
	OnConflict     string        `env:"-" enum:"stop,keep,overwrite" default:"stop" help:"If the cluster has another value for a reading: stop before the first write, keep the stored value, or overwrite it."`
	Restart        bool          `env:"-" help:"Start anew instead of resuming an interrupted import."`
	StateDirectory string        `type:"path" placeholder:"DIR" help:"Directory for the state of imports (default: in the user's cache directory)."`
	Timeout        time.Duration `default:"5m" help:"Time to retry one batch or read before giving up."`
	reader.Options
}

func (*importCommand) Help() string {
	return `Examples:

  sensorlog import --dry-run scada.csv
  sensorlog import --time-zone Europe/Paris --rename Wind_turbine_name=turbine scada.csv.gz
  sensorlog import --measurement scada --on-conflict overwrite corrected.csv
  sensorlog import --tags Code --add-tag turbine=k1 events.csv`
}

// newProgressBar returns a bar of bytes on stderr, which is hidden unless that is a terminal.
func newProgressBar(description string, totalBytes int64) *progressbar.ProgressBar {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return progressbar.DefaultBytesSilent(totalBytes)
	}
	return progressbar.DefaultBytes(totalBytes, description)
}

func (c *importCommand) Run(ctx context.Context, parsed *kong.Context) (err error) {
	c.OmitsMeasurement = c.Measurement == "" && slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag != nil && element.Flag.Name == "measurement" })
	if err := c.loadSchema(); err != nil {
		return fmt.Errorf("--schema: %w", err)
	}
	if c.PrintSchema {
		return c.printSchema(ctx)
	}
	config := importer.Config{Paths: c.Files, Options: c.Options, OnConflict: importer.ConflictPolicy(c.OnConflict), Restart: c.Restart, Timeout: c.Timeout, Log: os.Stderr}
	if !c.DryRun {
		if err := c.connectCluster(ctx, &config); err != nil {
			return err
		}
		defer config.Client.Close()
	}
	var summary *importer.Summary
	if c.Rejected != "" {
		if _, err := os.Lstat(c.Rejected); err == nil {
			return fmt.Errorf("--rejected: %s exists", c.Rejected)
		}
		file, createErr := createOutputFile(c.Rejected)
		if createErr != nil {
			return fmt.Errorf("--rejected: %w", createErr)
		}
		output := bufio.NewWriter(file)
		defer func() {
			// An unfinished import leaves no file, because the command that resumes it lists all rows again.
			if flushErr := output.Flush(); flushErr != nil || summary == nil {
				err = errors.Join(err, flushErr, file.discard())
			} else {
				err = errors.Join(err, file.commit(false))
			}
		}()
		config.OnRejected = func(finding reader.Finding) { fmt.Fprintln(output, finding) }
	}
	var bar *progressbar.ProgressBar
	config.OnProgress = func(doneBytes, totalBytes int64) {
		if bar == nil {
			bar = newProgressBar("importing", totalBytes)
		}
		_ = bar.Set64(min(doneBytes, totalBytes-1)) // Progress is optional.
	}
	// After one signal the import waits for its pending batches. A second one ends the process.
	defer context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt, syscall.SIGTERM) })()
	summary, err = importer.Run(ctx, config)
	if err != nil {
		return err
	}
	if bar != nil {
		_ = bar.Finish()
	}
	summary.Print(os.Stdout)
	if summary.Rejected.Count > 0 {
		return fmt.Errorf("%d rows were rejected; the first is %s", summary.Rejected.Count, summary.Rejected.Examples[0])
	}
	return nil
}

func (c *importCommand) loadSchema() error {
	if c.SchemaFile == "" {
		return nil
	}
	file, err := os.Open(c.SchemaFile)
	if err != nil {
		return err
	}
	defer file.Close()
	c.Schema, err = reader.ReadSchema(file)
	return err
}

func (c *importCommand) printSchema(ctx context.Context) error {
	if len(c.Files) != 1 {
		return fmt.Errorf("--print-schema has %d files, expected 1", len(c.Files))
	}
	schema, err := reader.DetectSchema(ctx, c.Files[0], c.Options)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(schema)
}

func (c *importCommand) connectCluster(ctx context.Context, config *importer.Config) error {
	body, err := c.sendRequest(ctx, http.MethodGet, binarywrite.Path, nil, 10*time.Second)
	if err != nil {
		return err
	}
	defer body.Close()
	var cluster binarywrite.Cluster
	if err := json.NewDecoder(body).Decode(&cluster); err != nil {
		return fmt.Errorf("--url is not a sensorlog node: %w", err)
	}
	config.ClusterID = fmt.Sprint(cluster.Hash())
	config.StateDirectory = c.StateDirectory
	if c.StateDirectory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("%w; give --state-directory", err)
		}
		config.StateDirectory = filepath.Join(cacheDirectory, "sensorlog", "imports")
	}
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return err
	}
	// StopOnFailure would abandon the later batches in flight, whose outcome would then be unknown. No reading occurs in two of them.
	config.Client, err = client.New(client.Config{URLs: c.URL, Token: c.Token, TLS: tlsConfig, SplitLargeBatches: true, RequiredClusterID: cluster.ID})
	return err
}
