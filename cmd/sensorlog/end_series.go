package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxListedSeries bounds the examples of each list that end-series prints.
const maxListedSeries = 10

// endSeriesCommand states that one series continues another, which the readings alone cannot show (journal/changing-tags.md).
type endSeriesCommand struct {
	clientFlags
	Selectors []string          `arg:"" name:"selector" sep:"none" help:"Selectors of the series with the old tags, such as '{farm=\"f003\",owner=\"juniper\"}'."`
	Successor map[string]string `required:"" placeholder:"TAG=VALUE" help:"A tag in which the new series differ. An empty value means that they lack it. Repeatable."`
	Confirm   bool              `env:"-" help:"Write. Without it, the command only shows where each series would end."`
}

func (c *endSeriesCommand) Run(ctx context.Context) error {
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return err
	}
	cluster, err := client.New(client.Config{URLs: c.URL, Token: c.Token, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer cluster.Close()
	markers, unmatched, err := c.planMarkers(ctx, cluster)
	if err == nil && c.Confirm {
		err = writeMarkers(ctx, cluster, markers)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s %d series.\n", map[bool]string{true: "Ended", false: "This would end"}[c.Confirm], len(markers))
	for _, marker := range markers[:min(len(markers), maxListedSeries)] {
		fmt.Printf("  %s at %s\n", labels.FromMap(marker.Labels), marker.Time.UTC().Format(time.RFC3339Nano))
	}
	if len(unmatched) > 0 {
		err = fmt.Errorf("%d series stay open, because no successor has a reading since their last: %s", len(unmatched), formatList(unmatched))
	}
	if !c.Confirm {
		err = errors.Join(err, errNotConfirmed)
	}
	return err
}

// planMarkers returns the end of each selected series that holds a value, and the names of those without a successor.
func (c *endSeriesCommand) planMarkers(ctx context.Context, cluster *client.Client) (markers []client.Reading, unmatched []string, err error) {
	openSeries, err := c.listOpenSeries(ctx, cluster)
	if err != nil {
		return nil, nil, err
	}
	for _, last := range openSeries {
		successor := maps.Clone(last.Labels)
		maps.Copy(successor, c.Successor)
		maps.DeleteFunc(successor, func(_, value string) bool { return value == "" })
		if maps.Equal(successor, last.Labels) { // The selectors also match the new series.
			continue
		}
		end, isFound, err := findFirstReading(ctx, cluster, successor, last.Time)
		switch {
		case err != nil:
			return nil, nil, err
		case !isFound:
			unmatched = append(unmatched, labels.FromMap(last.Labels).String())
		case end.Equal(last.Time): // A marker at that time would overwrite the last reading.
			markers = append(markers, client.Reading{Labels: last.Labels, Time: end.Add(time.Nanosecond)})
		default:
			markers = append(markers, client.Reading{Labels: last.Labels, Time: end})
		}
	}
	return markers, unmatched, nil
}

// listOpenSeries returns the last reading of each selected series that holds a number.
func (c *endSeriesCommand) listOpenSeries(ctx context.Context, cluster *client.Client) (openSeries []client.Reading, err error) {
	query := client.Query{Selectors: c.Selectors}
	seriesCount, lastStrings := 0, map[string]client.Reading{}
	for last, err := range cluster.Latest(ctx, query) {
		if err != nil {
			return nil, err
		}
		seriesCount++
		if _, isString := last.Value.(string); isString {
			lastStrings[labels.FromMap(last.Labels).String()] = last
		} else if number, _ := last.Value.(float64); !value.IsStaleNaN(number) {
			openSeries = append(openSeries, last)
		}
	}
	if seriesCount == 0 {
		return nil, errors.New("no series with a retained reading matches the selectors")
	}
	if len(lastStrings) == 0 {
		return openSeries, nil
	}
	// A string such as "n/a" does not end the number before it. Only a series with numbers has a bucket.
	for bucket, err := range cluster.Aggregate(ctx, query, client.Aggregation{Functions: []string{"count"}}) {
		if err != nil {
			return nil, err
		}
		if last, isFound := lastStrings[labels.FromMap(bucket.Labels).String()]; isFound {
			openSeries = append(openSeries, last)
		}
	}
	return openSeries, nil
}

// findFirstReading returns the time of the first reading from start on of the series with exactly those labels.
func findFirstReading(ctx context.Context, cluster *client.Client, series client.Labels, start time.Time) (first time.Time, isFound bool, err error) {
	query := client.Query{Selectors: []string{labels.FromMap(series).String()}, Start: start}
	// A node reads a whole range before it sends the first reading, so the ranges start short. The last is unbounded.
	for _, end := range []time.Time{start.Add(time.Minute), start.Add(time.Hour), start.AddDate(0, 0, 1), start.AddDate(0, 1, 0), {}} {
		query.End = end
		for reading, err := range cluster.Readings(ctx, query) {
			if err != nil || maps.Equal(reading.Labels, series) {
				return reading.Time, err == nil, err
			}
		}
		query.Start = end
	}
	return first, false, nil
}

func writeMarkers(ctx context.Context, cluster *client.Client, markers []client.Reading) error {
	var batch client.Batch
	for index, marker := range markers {
		source, err := client.NewSourceOfSeries(marker.Labels)
		if bucket := marker.Labels[row.BucketLabel]; bucket != row.NormalizeBucket(bucket) {
			err = errors.New("its bucket has a name of release 0.5.0; merge the buckets first")
		}
		if err == nil {
			err = batch.Add(source, marker.Time, client.Float(marker.Labels[row.FieldLabel], math.Float64frombits(value.StaleNaN)))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", labels.FromMap(marker.Labels), err)
		}
		if index == len(markers)-1 || batch.SizeBytes() > client.MaxBatchBytes/16 {
			if err := cluster.Write(ctx, &batch); err != nil {
				return fmt.Errorf("%w; the same command ends the remaining series", err)
			}
			batch.Reset()
		}
	}
	return nil
}
