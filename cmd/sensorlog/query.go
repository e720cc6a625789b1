package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/query/format"
)

type queryCommand struct {
	Latest    latestCommand    `cmd:"" default:"withargs" help:"Show the latest reading of each series (the default)."`
	Readings  readingsCommand  `cmd:"" help:"Show every reading in a range."`
	Aggregate aggregateCommand `cmd:"" help:"Show statistics by time bucket."`
	Gaps      gapsCommand      `cmd:"" help:"Show the intervals without readings."`
}

// queryFlags are the flags of every kind of query.
type queryFlags struct {
	clientFlags
	Selectors   []string `arg:"" name:"selector" sep:"none" help:"Series selectors, such as 'power{turbine=\"t00412\"}'."`
	Start       string   `help:"Start of the range: RFC 3339, Unix seconds, or now-1h."`
	End         string   `help:"End of the range, exclusive."`
	Consistency string   `enum:"leader,follower" default:"leader" help:"leader is linearizable; follower may be stale."`
	Format      string   `enum:"table,json,csv,line,parquet" default:"table" help:"One of ${enum}."`
	TimeZone    string   `help:"IANA time zone of a table's times and of calendar steps (default: UTC)."`
	Timeout     string   `help:"Time limit (default: 5m)."`
	MaxSeries   string   `help:"Limit on the matching series (default: 5000000)."`
}

type latestCommand struct {
	queryFlags
	SilentFor string `help:"Show only the series without a reading for this long, such as 15m."`
}

func (c *latestCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "latest", url.Values{"silent_for": {c.SilentFor}})
}

type readingsCommand struct{ queryFlags }

func (c *readingsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "readings", url.Values{})
}

type gapsCommand struct {
	queryFlags
	MaxGap string `required:"" help:"Longest interval between readings that is not a gap."`
}

func (c *gapsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "gaps", url.Values{"max_gap": {c.MaxGap}})
}

type aggregateCommand struct {
	queryFlags
	Step          string  `help:"Bucket length: a duration such as 10m, or day, week, month or year. Default: one bucket."`
	Offset        string  `help:"Shift of the buckets from the Unix epoch."`
	Functions     string  `default:"count,mean,min,max" help:"Any of count, sum, min, max, mean, stddev, first, last, circular_mean, time_weighted_mean, integral, coverage."`
	GroupBy       *string `help:"Labels to combine series by, comma-separated. '' combines all."`
	MaxGap        string  `help:"Longest time that one reading covers in the time-weighted functions."`
	Interpolation string  `enum:"previous,linear" default:"previous" help:"Value between two readings: one of ${enum}."`
	IntegralUnit  string  `default:"1h" help:"Time unit of integral; 1h turns kW into kWh."`
}

func (c *aggregateCommand) Run(ctx context.Context) error {
	form := url.Values{
		"step": {c.Step}, "offset": {c.Offset}, "functions": {c.Functions},
		"max_gap": {c.MaxGap}, "interpolation": {c.Interpolation}, "integral_unit": {c.IntegralUnit},
	}
	if c.TimeZone != "" && !c.usesZoneForDisplayOnly() {
		form.Set("time_zone", c.TimeZone) // The server refuses it unless the step is a calendar unit.
	}
	if c.GroupBy != nil {
		form.Set("group_by", *c.GroupBy)
	}
	return c.runQuery(ctx, "aggregate", form)
}

// usesZoneForDisplayOnly reports whether a table shows the times of buckets that are the same in the zone as in UTC.
func (c *aggregateCommand) usesZoneForDisplayOnly() bool {
	if c.Format != "table" || c.Step == "" {
		return c.Format == "table"
	}
	step, stepErr := model.ParseDuration(c.Step)
	location, zoneErr := time.LoadLocation(c.TimeZone)
	if stepErr != nil || zoneErr != nil || step == 0 {
		return false
	}
	_, offsetSeconds := time.Now().In(location).Zone()
	return time.Hour%time.Duration(step) == 0 && time.Duration(offsetSeconds)*time.Second%time.Duration(step) == 0
}

func (f *queryFlags) runQuery(ctx context.Context, endpoint string, form url.Values) error {
	location, err := time.LoadLocation(f.TimeZone)
	if err != nil {
		return fmt.Errorf("--time-zone: %w", err)
	}
	if f.TimeZone != "" && f.Format != "table" && !form.Has("time_zone") {
		return fmt.Errorf("--time-zone does not apply to --format %s, which has Unix timestamps", f.Format)
	}
	form["match[]"] = f.Selectors
	for name, value := range map[string]string{
		"start": f.Start, "end": f.End, "consistency": f.Consistency, "format": f.Format, "timeout": f.Timeout, "max_series": f.MaxSeries,
	} {
		form.Set(name, value)
	}
	if f.Format == "table" {
		form.Set("format", "csv")
	}
	body, err := f.sendRequest(ctx, http.MethodPost, "/api/v1/"+endpoint, form, 0)
	if err != nil {
		return err
	}
	defer body.Close()
	if f.Format != "table" {
		if _, err = io.Copy(os.Stdout, body); err != nil {
			return fmt.Errorf("the result is incomplete: %w", err)
		}
		return nil
	}
	output := bufio.NewWriter(os.Stdout)
	rowCount, err := format.RenderTable(output, body, location)
	if err == nil && rowCount == 0 {
		fmt.Fprintln(os.Stderr, "No rows.")
	}
	return errors.Join(err, output.Flush())
}
