package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
)

type queryCommand struct {
	Latest    latestCommand    `cmd:"" default:"withargs" help:"Show the latest reading of each series (the default)."`
	Readings  readingsCommand  `cmd:"" help:"Show every reading in a range."`
	Aggregate aggregateCommand `cmd:"" help:"Show statistics by time bucket."`
	States    statesCommand    `cmd:"" help:"Show the time in each state."`
	Gaps      gapsCommand      `cmd:"" help:"Show the intervals without readings."`
}

// readFlags are the flags of export and of every kind of query.
type readFlags struct {
	clientFlags
	Selectors   []string `arg:"" name:"selector" sep:"none" help:"Series selectors, such as 'power{turbine=\"t00412\"}'. '{__name__!=\"\"}' selects everything."`
	Start       string   `help:"Start of the range: 2014-04-01, '2014-04-01 06:00', RFC 3339, Unix seconds, or now-1h."`
	End         string   `help:"End of the range, exclusive."`
	TimeZone    string   `help:"IANA time zone of dates in --start and --end, of readable timestamps and of calendar steps (default: UTC)."`
	Consistency string   `enum:"leader,follower" default:"leader" help:"leader is linearizable; follower may be stale."`
	Timeout     string   `help:"Time limit (default: 5m; for export 24h)."`
	MaxSeries   string   `help:"Limit on the matching series (default: 5000000; for export none)."`
	Timestamps  string   `group:"CSV" enum:"unix,rfc3339" default:"unix" help:"Unix nanoseconds, or readable times in --time-zone: one of ${enum}."`
	Wide        bool     `help:"One row per source and time, and one column per sensor. For csv, parquet and arrow."`
}

type queryFlags struct {
	readFlags
	Format string `enum:"table,json,csv,line,parquet,arrow" default:"table" help:"One of ${enum}."`
}

type latestCommand struct {
	queryFlags
	SilentFor string `help:"Show only the series without a reading for this long, such as 15m."`
}

func (c *latestCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "latest", url.Values{"silent_for": {c.SilentFor}})
}

// filterFlags are those of the reads that take conditions.
type filterFlags struct {
	Where  []string `group:"Conditions" sep:"none" help:"Keep a reading if another sensor of its turbine satisfies a comparison, such as 'status == 0'. Repeat it for a conjunction."`
	MaxGap string   `group:"Conditions" help:"Longest time that one reading covers in --where, --bin-by, states and the time-weighted functions."`
}

// addTo omits parameters without a value, which a node of release 0.5.0 may not know.
func (f filterFlags) addTo(form url.Values) url.Values {
	form["where"] = f.Where
	form.Set("max_gap", f.MaxGap)
	maps.DeleteFunc(form, func(name string, values []string) bool {
		return name != "group_by" && slices.Equal(values, []string{""})
	})
	return form
}

type readingsCommand struct {
	queryFlags
	filterFlags
}

func (c *readingsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "readings", c.addTo(url.Values{}))
}

type gapsCommand struct {
	queryFlags
	MaxGap string `required:"" help:"Longest interval between readings that is not a gap."`
}

func (c *gapsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "gaps", url.Values{"max_gap": {c.MaxGap}})
}

// bucketFlags are empty unless given, so the server's defaults apply.
type bucketFlags struct {
	Step    string  `group:"Aggregates" help:"Bucket length: a duration such as 10m, or day, week, month or year. Default: one bucket."`
	Offset  string  `group:"Aggregates" help:"Shift of the buckets from the Unix epoch."`
	GroupBy *string `group:"Aggregates" help:"Labels to combine series by, comma-separated. '' combines all."`
}

func (f bucketFlags) buildForm() url.Values {
	form := url.Values{"step": {f.Step}, "offset": {f.Offset}}
	if f.GroupBy != nil {
		form.Set("group_by", *f.GroupBy)
	}
	return form
}

// aggregateFlags are empty unless given, too.
type aggregateFlags struct {
	bucketFlags
	Functions     string `group:"Aggregates" help:"Any of count, sum, min, max, mean, stddev, first, last, circular_mean, time_weighted_mean, integral, coverage, and percentiles such as p99.9 (default: count,mean,min,max)."`
	Interpolation string `group:"Aggregates" help:"Value between two readings: previous (the default) or linear."`
	IntegralUnit  string `group:"Aggregates" help:"Time unit of integral. The default, 1h, turns kW into kWh."`
	BinBy         string `group:"Aggregates" help:"One row per bin of this sensor, in place of time buckets. With --step, the means of each step are binned."`
	BinWidth      string `group:"Aggregates" help:"Width of the bins of --bin-by, such as 0.5."`
	OrderBy       string `group:"Aggregates" help:"Function to sort the series by: mean ascends, and --order-by=-mean descends."`
	Limit         string `group:"Aggregates" help:"Number of series that --order-by keeps."`
}

func (f aggregateFlags) buildForm() url.Values {
	form := f.bucketFlags.buildForm()
	maps.Copy(form, url.Values{
		"functions": {f.Functions}, "interpolation": {f.Interpolation}, "integral_unit": {f.IntegralUnit},
		"bin_by": {f.BinBy}, "bin_width": {f.BinWidth}, "order_by": {f.OrderBy}, "limit": {f.Limit},
	})
	return form
}

type aggregateCommand struct {
	queryFlags
	aggregateFlags
	filterFlags
}

func (c *aggregateCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "aggregate", c.addTo(c.buildForm()))
}

type statesCommand struct {
	queryFlags
	bucketFlags
	filterFlags
	EndField    string `help:"For an event log, the field with the end of each event."`
	EndTimeZone string `help:"IANA time zone of the ends that have no offset: that of the imported file. --time-zone is the zone of the report."`
}

func (c *statesCommand) Run(ctx context.Context) error {
	form := c.buildForm()
	form.Set("end_field", c.EndField)
	form.Set("end_time_zone", c.EndTimeZone)
	return c.runQuery(ctx, "states", c.addTo(form))
}

// dependsOnZone reports whether buckets of step may start at other times in location than in UTC.
func dependsOnZone(step string, location *time.Location) bool {
	duration, err := model.ParseDuration(step)
	if err != nil || duration == 0 {
		return step != ""
	}
	_, offsetSeconds := time.Now().In(location).Zone()
	return time.Hour%time.Duration(duration) != 0 || time.Duration(offsetSeconds)*time.Second%time.Duration(duration) != 0
}

// completeForm adds the flags to form. It refuses those that would have no effect.
func (f *readFlags) completeForm(form url.Values, outputFormat string, location *time.Location) error {
	switch {
	case f.Timestamps != "unix" && outputFormat != "csv":
		return fmt.Errorf("--timestamps applies to --format csv, not to %s", outputFormat)
	case f.Timestamps != "unix" && form.Has("bin_by"):
		return errors.New("--timestamps does not apply to --bin-by")
	case !f.Wide:
	case !slices.Contains([]string{"csv", "parquet", "arrow"}, outputFormat):
		return fmt.Errorf("--wide applies to --format csv, parquet and arrow, not to %s", outputFormat)
	case form.Has("order_by"):
		return errors.New("--wide does not keep the order of --order-by")
	default:
		form.Set("layout", "wide")
	}
	form["match[]"] = f.Selectors
	for name, value := range map[string]string{
		"start": f.Start, "end": f.End, "consistency": f.Consistency, "format": outputFormat, "timeout": f.Timeout, "max_series": f.MaxSeries,
	} {
		form.Set(name, value)
	}
	if outputFormat == "table" {
		form.Set("format", "csv")
	}
	hasLocalBounds, err := resolveLocalBounds(form, location)
	isZoneApplied := hasLocalBounds || outputFormat == "table" || f.Timestamps != "unix"
	switch step := form.Get("step"); {
	case err != nil || f.TimeZone == "":
		return err
	case form.Has("end_field") && dependsOnZone(step, location) && f.TimeZone != "UTC" && aggregate.CalendarUnits[step] == aggregate.CalendarNone:
		return fmt.Errorf("--time-zone does not move the buckets of --step %s; use day, week, month or year, and --end-time-zone for the ends of events", step)
	// The zone of a report says nothing about the ends of its events, so --time-zone applies to those only if it has no other effect.
	case form.Has("end_field") && !form.Has("end_time_zone") && (!isZoneApplied || f.TimeZone == "UTC"), dependsOnZone(step, location), step != "" && !isZoneApplied:
		form.Set("time_zone", f.TimeZone) // The server refuses it unless the step is a calendar unit.
	case !isZoneApplied:
		return fmt.Errorf("--time-zone does not apply to --format %s, which has Unix timestamps; see --timestamps", outputFormat)
	}
	return nil
}

// openResult starts a read. The caller closes the result.
func (f *readFlags) openResult(ctx context.Context, endpoint string, form url.Values, outputFormat string) (*readResult, error) {
	location, err := loadTimeZone(f.TimeZone)
	if err != nil {
		return nil, err
	}
	if err := f.completeForm(form, outputFormat, location); err != nil {
		return nil, err
	}
	result := &readResult{location: location, convertsTimes: f.Timestamps != "unix", hasEnds: endpoint == "gaps"}
	timeout, err := model.ParseDuration(cmp.Or(f.Timeout, "5m"))
	if err != nil { // The server accepts further spellings, up to this limit.
		timeout = model.Duration(24 * time.Hour)
	}
	result.ReadCloser, err = f.sendWatchedRequest(ctx, http.MethodPost, "/api/v1/"+endpoint, form, 0, newRequestWatch(time.Duration(timeout)))
	return result, err
}

// readResult is the body of an answer, and how to present it.
type readResult struct {
	io.ReadCloser
	location               *time.Location
	convertsTimes, hasEnds bool // See format.ConvertCSVTimes.
}

func (r *readResult) copyTo(destination io.Writer) (err error) {
	if r.convertsTimes {
		err = format.ConvertCSVTimes(destination, r, r.location, r.hasEnds)
	} else {
		_, err = io.Copy(destination, r.ReadCloser)
	}
	if err != nil {
		return fmt.Errorf("the result is incomplete: %w", err)
	}
	return nil
}

func (f *queryFlags) runQuery(ctx context.Context, endpoint string, form url.Values) error {
	result, err := f.openResult(ctx, endpoint, form, f.Format)
	if err != nil {
		return err
	}
	defer result.Close()
	if f.Format != "table" {
		return result.copyTo(os.Stdout)
	}
	output := bufio.NewWriter(os.Stdout)
	rowCount, err := format.RenderTable(output, result, result.location, form.Has("order_by"))
	if err == nil && rowCount == 0 {
		fmt.Fprintln(os.Stderr, "No rows.")
	}
	return errors.Join(err, output.Flush())
}
