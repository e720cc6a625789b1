package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/term"
)

type exportCommand struct {
	readFlags
	aggregateFlags
	Output string `short:"o" default:"-" placeholder:"FILE" help:"Output file (default: standard output). .gz and .zst compress it."`
	Force  bool   `help:"Replace an existing output file."`
	Format string `enum:"auto,csv,line,parquet" default:"auto" help:"One of ${enum}. auto follows the extension (.parquet, .lp), and otherwise is csv."`
}

func (*exportCommand) Help() string {
	return `Examples:

  sensorlog export '{farm="f003"}' --start 2024-01-01T00:00:00Z -o f003.parquet
  sensorlog export 'power{farm="f003"}' --step 10m --functions mean,max -o power.csv.gz
  sensorlog export '{turbine="t00412"}' --start 2024-04-01 --time-zone Europe/Paris --timestamps rfc3339 --wide -o t00412.csv`
}

func (c *exportCommand) startExport(ctx context.Context) (*readResult, error) {
	format := c.Format
	if format == "auto" {
		name := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(c.Output), ".gz"), ".zst")
		format = cmp.Or(map[string]string{".parquet": "parquet", ".lp": "line", ".line": "line"}[filepath.Ext(name)], "csv")
	}
	c.Timeout = cmp.Or(c.Timeout, "24h")
	c.MaxSeries = cmp.Or(c.MaxSeries, strconv.Itoa(math.MaxInt32))
	if c.aggregateFlags == (aggregateFlags{}) {
		return c.openResult(ctx, "readings", url.Values{}, format)
	}
	return c.openResult(ctx, "aggregate", c.buildForm(), format)
}

func (c *exportCommand) Run(ctx context.Context) error {
	if info, err := os.Lstat(c.Output); c.Output != "-" && err == nil && (!c.Force || !info.Mode().IsRegular()) {
		return fmt.Errorf("%s exists; --force replaces a regular file", c.Output)
	}
	body, err := c.startExport(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	if c.Output == "-" {
		return c.copyResult(os.Stdout, body)
	}
	// The output appears only once it is complete.
	file, err := os.OpenFile(fmt.Sprintf("%s.%d.partial", c.Output, os.Getpid()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	copyErr := c.copyResult(file, body)
	sizeBytes, err := file.Seek(0, io.SeekCurrent)
	if err = errors.Join(copyErr, err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), c.Output); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Exported %s to %s.\n", humanize.Bytes(uint64(sizeBytes)), c.Output)
	return nil
}

// copyResult compresses as the output's extension says.
func (c *exportCommand) copyResult(destination *os.File, body *readResult) (err error) {
	var compressor io.WriteCloser
	output := bufio.NewWriterSize(destination, 1<<20)
	switch strings.ToLower(filepath.Ext(c.Output)) {
	case ".gz":
		compressor = gzip.NewWriter(destination)
	case ".zst":
		compressor, err = zstd.NewWriter(destination)
		if err != nil {
			return err
		}
	}
	if compressor != nil {
		output.Reset(compressor)
	}
	progress := io.Discard
	if !term.IsTerminal(int(destination.Fd())) {
		bar := newProgressBar("exporting", -1)
		defer bar.Close()
		progress = bar
	}
	if err = body.copyTo(io.MultiWriter(output, progress)); err != nil {
		return err
	}
	if err = output.Flush(); err == nil && compressor != nil {
		err = compressor.Close()
	}
	return err
}
