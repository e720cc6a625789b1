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
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/term"
)

type exportCommand struct {
	clientFlags
	Selectors   []string `arg:"" name:"selector" sep:"none" help:"Series selectors. '{__name__!=\"\"}' selects everything."`
	Output      string   `short:"o" default:"-" placeholder:"FILE" help:"Output file (default: standard output). .gz and .zst compress it."`
	Force       bool     `help:"Replace an existing output file."`
	Format      string   `enum:"auto,csv,line,parquet" default:"auto" help:"One of ${enum}. auto follows the extension (.parquet, .lp), and otherwise is csv."`
	Start       string   `help:"Start of the range: RFC 3339, Unix seconds, or now-1h."`
	End         string   `help:"End of the range, exclusive."`
	Consistency string   `enum:"leader,follower" default:"leader" help:"leader is linearizable; follower may be stale."`

	Step      string  `group:"Aggregates" help:"Bucket length: a duration such as 10m, or day, week, month or year."`
	Functions string  `group:"Aggregates" help:"Functions, as in 'query aggregate' (default: count,mean,min,max)."`
	GroupBy   *string `group:"Aggregates" help:"Labels to combine series by, comma-separated. '' combines all."`
	TimeZone  string  `group:"Aggregates" help:"IANA time zone of calendar steps (default: UTC)."`
}

func (*exportCommand) Help() string {
	return `Examples:

  sensorlog export '{farm="f003"}' --start 2024-01-01T00:00:00Z -o f003.parquet
  sensorlog export 'power{farm="f003"}' --step 10m --functions mean,max -o power.csv.gz`
}

func (c *exportCommand) buildQuery() (path string, form url.Values) {
	format := c.Format
	if format == "auto" {
		name := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(c.Output), ".gz"), ".zst")
		format = cmp.Or(map[string]string{".parquet": "parquet", ".lp": "line", ".line": "line"}[filepath.Ext(name)], "csv")
	}
	form = url.Values{
		"match[]": c.Selectors, "start": {c.Start}, "end": {c.End}, "consistency": {c.Consistency}, "format": {format},
		"timeout": {"24h"}, "max_series": {strconv.Itoa(math.MaxInt32)},
	}
	if c.Step+c.Functions+c.TimeZone == "" && c.GroupBy == nil {
		return "/api/v1/readings", form
	}
	form.Set("step", c.Step)
	form.Set("functions", cmp.Or(c.Functions, "count,mean,min,max"))
	form.Set("time_zone", c.TimeZone)
	if c.GroupBy != nil {
		form.Set("group_by", *c.GroupBy)
	}
	return "/api/v1/aggregate", form
}

func (c *exportCommand) Run(ctx context.Context) error {
	if info, err := os.Lstat(c.Output); c.Output != "-" && err == nil && (!c.Force || !info.Mode().IsRegular()) {
		return fmt.Errorf("%s exists; --force replaces a regular file", c.Output)
	}
	path, form := c.buildQuery()
	body, err := c.sendRequest(ctx, http.MethodPost, path, form, 0)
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
func (c *exportCommand) copyResult(destination *os.File, body io.Reader) (err error) {
	var compressor io.WriteCloser
	output := bufio.NewWriterSize(destination, 1<<20)
	switch strings.ToLower(filepath.Ext(c.Output)) {
	case ".gz":
		compressor = gzip.NewWriter(destination)
	case ".zst":
		if compressor, err = zstd.NewWriter(destination); err != nil {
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
	if _, err = io.Copy(io.MultiWriter(output, progress), body); err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	if err = output.Flush(); err == nil && compressor != nil {
		err = compressor.Close()
	}
	return err
}
