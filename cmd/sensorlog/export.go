package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/term"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
)

// maxExportRepetitions bounds how often an export to a file starts again after its answer was interrupted.
const maxExportRepetitions = 3

type exportCommand struct {
	readFlags
	aggregateFlags
	filterFlags
	Output string `short:"o" default:"-" placeholder:"FILE" help:"Output file (default: standard output). .gz and .zst compress it."`
	Force  bool   `env:"-" help:"Replace an existing output file."`
	Format string `enum:"auto,csv,line,parquet,arrow" default:"auto" help:"One of ${enum}. auto follows the extension (.parquet, .arrows, .lp), and otherwise is csv."`

	checkRange func() error // Nil unless readings are exported from --start on.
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
		format = cmp.Or(map[string]string{".parquet": "parquet", ".arrows": "arrow", ".arrow": "arrow", ".lp": "line", ".line": "line"}[filepath.Ext(name)], "csv")
	}
	c.Timeout = cmp.Or(c.Timeout, "24h")
	c.MaxSeries = cmp.Or(c.MaxSeries, strconv.Itoa(math.MaxInt32))
	if c.aggregateFlags == (aggregateFlags{}) {
		return c.openReadings(ctx, format)
	}
	return c.openResult(ctx, "aggregate", c.addTo(c.buildForm()), format)
}

// openReadings returns a result that fails, before or after its rows, if retention has removed a part of an explicit range.
func (c *exportCommand) openReadings(ctx context.Context, format string) (*readResult, error) {
	form := c.addTo(url.Values{})
	result, err := c.openResult(ctx, "readings", form, format)
	if err != nil {
		return nil, err
	}
	if start, hasStart := httpapi.ParseTime(form.Get("start"), time.Now()); hasStart {
		c.checkRange = func() error { return c.checkReadingsFloor(ctx, start, form) }
		if err := c.checkRange(); err != nil {
			return nil, errors.Join(err, result.Close())
		}
	}
	return result, nil
}

func isExpiryRefusal(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "only rollups") || strings.Contains(err.Error(), "retention has removed"))
}

func (c *exportCommand) checkReadingsFloor(ctx context.Context, start time.Time, form url.Values) error {
	var status retention.Status
	err := c.callAdmin(ctx, http.MethodGet, "/api/v1/retention", statusTimeout, &status)
	floor := status.Readings.Floor
	checkPath := "/api/v1/retention?" + url.Values{"match[]": form["match[]"], "start": form["start"], "end": form["end"]}.Encode()
	switch {
	case err != nil:
	case start.Before(floor) && len(status.Keep) > 0: // Only the shards know the floors of kept series.
		floor, err = time.Time{}, c.callAdmin(ctx, http.MethodGet, checkPath, statusTimeout, &status)
	case !start.Before(floor):
		if c.Consistency == "follower" {
			checkPath += "&consistency=follower"
		}
		// The node may have missed a rise of the floor, which the shards then report. An election must not fail a complete export.
		if refusal := c.callAdmin(ctx, http.MethodGet, checkPath, statusTimeout, &status); isExpiryRefusal(refusal) {
			err = refusal
		}
	}
	if err != nil {
		return fmt.Errorf("checking --start against the retention: %w", err)
	}
	if !floor.IsZero() && start.Before(floor) {
		return fmt.Errorf("retention has removed the readings before %s, and --start is earlier; start there, omit --start, or export aggregates with --step", floor.Format(time.RFC3339))
	}
	return nil
}

func (c *exportCommand) Run(ctx context.Context) error {
	if info, err := os.Lstat(c.Output); c.Output != "-" && err == nil && (!c.Force || !info.Mode().IsRegular()) {
		return fmt.Errorf("%s exists; --force replaces a regular file", c.Output)
	}
	err := c.exportOnce(ctx)
	for count := 0; count < maxExportRepetitions && c.Output != "-" && ctx.Err() == nil; count++ {
		if interruption, isInterrupted := errors.AsType[*interruptedAnswerError](err); isInterrupted {
			next := slices.Index(c.URL, interruption.baseURL) + 1
			c.URL = slices.Concat(c.URL[next:], c.URL[:next]) // The failed node comes last.
		} else if !errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
		fmt.Fprintf(os.Stderr, "Starting again: %v\n", err)
		err = c.exportOnce(ctx)
	}
	return err
}

func (c *exportCommand) exportOnce(ctx context.Context) error {
	body, err := c.startExport(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	if c.Output == "-" {
		return errors.Join(c.copyResult(os.Stdout, body), syncContent(os.Stdout))
	}
	file, err := createOutputFile(c.Output)
	if err != nil {
		return err
	}
	copyErr := c.copyResult(file.File, body)
	sizeBytes, err := file.Seek(0, io.SeekCurrent)
	if err = errors.Join(copyErr, err); err != nil {
		return errors.Join(err, file.discard())
	}
	if err := file.commit(c.Force); err != nil {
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
	if err == nil && c.checkRange != nil { // The floor may have risen meanwhile.
		err = c.checkRange()
	}
	return err
}
