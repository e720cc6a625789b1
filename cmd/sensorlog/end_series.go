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

// maxClockSkew is how far ahead of now a reading still counts, as for the latest readings. A later one comes from a wrong clock.
const maxClockSkew = 10 * time.Minute

// markerPlan holds the end of each selected series, and the names of those that a marker cannot correct.
type markerPlan struct {
	markers []client.Reading
	// successorMarkers end the values that series which report again later still held when the tag changed.
	successorMarkers       []client.Reading
	unmatched, overlapping []string
	// unresolved describes the earlier values that may count beside another series, and have no certain end.
	unresolved []string
}

// endSeriesCommand states that one series continues another, which the readings alone cannot show (journal/changing-tags.md).
type endSeriesCommand struct {
	clientFlags
	Selectors []string          `arg:"" name:"selector" sep:"none" help:"Selectors of the series with the old tags, such as '{farm=\"f003\",owner=\"juniper\"}'."`
	Successor map[string]string `required:"" placeholder:"TAG=VALUE" help:"A tag in which the new series differ. An empty value means that they lack it. Repeatable."`
	Confirm   bool              `env:"-" help:"Write. Without it, the command only shows where each series would end."`

	shardKey, localityKey string
}

func (c *endSeriesCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	c.shardKey, c.localityKey = status.ShardKey, status.LocalityKey
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return err
	}
	cluster, err := client.New(client.Config{URLs: c.URL, Token: c.Token, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer cluster.Close()
	plan, err := c.planMarkers(ctx, cluster)
	markers := plan.markers
	if err == nil && c.Confirm {
		if err = writeMarkers(ctx, cluster, plan.successorMarkers); err == nil { // A repetition skips the series that have ended.
			err = writeMarkers(ctx, cluster, markers)
		}
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s %d series.\n", map[bool]string{true: "Ended", false: "This would end"}[c.Confirm], len(markers))
	printMarkers(markers)
	if len(plan.successorMarkers) > 0 {
		fmt.Printf("%d series that report again have earlier readings too. Their last earlier value ends where the next series begins:\n", len(plan.successorMarkers))
		printMarkers(plan.successorMarkers)
	}
	if len(plan.unmatched) > 0 {
		err = fmt.Errorf("%d series stay open, because no successor has a reading since their last: %s", len(plan.unmatched), formatList(plan.unmatched))
	}
	if len(plan.overlapping) > 0 {
		err = errors.Join(err, fmt.Errorf("%d series overlap their successors, and end at their own last reading. The time in which both "+
			"have readings counts twice, unless you delete that time from the old series and run this command again: %s", len(plan.overlapping), formatList(plan.overlapping)))
	}
	if len(plan.unresolved) > 0 {
		err = errors.Join(err, fmt.Errorf("%d earlier values may count twice, because the readings do not show where they end. "+
			"Import a staleness marker at the time at which the tag changed: %s", len(plan.unresolved), formatList(plan.unresolved)))
	}
	if !c.Confirm {
		err = errors.Join(err, errNotConfirmed)
	}
	return err
}

func printMarkers(markers []client.Reading) {
	for _, marker := range markers[:min(len(markers), maxListedSeries)] {
		fmt.Printf("  %s at %s\n", labels.FromMap(marker.Labels), marker.Time.UTC().Format(time.RFC3339Nano))
	}
}

func (c *endSeriesCommand) planMarkers(ctx context.Context, cluster *client.Client) (plan markerPlan, err error) {
	limit := time.Now().Add(maxClockSkew)
	openSeries, err := c.listOpenSeries(ctx, cluster, limit)
	if err != nil {
		return plan, err
	}
	for _, last := range openSeries {
		successor := maps.Clone(last.Labels)
		maps.Copy(successor, c.Successor)
		maps.DeleteFunc(successor, func(_, value string) bool { return value == "" })
		if maps.Equal(successor, last.Labels) { // The selectors also match the new series.
			continue
		}
		isOverlapping, handover, err := detectOverlap(ctx, cluster, last, successor)
		end, isFound := last.Time, true
		if isOverlapping {
			plan.overlapping = append(plan.overlapping, labels.FromMap(last.Labels).String())
		} else if err == nil {
			end, isFound, err = findFirstReading(ctx, cluster, successor, last.Time)
		}
		isMatched := isFound && end.Before(limit)
		chain := c.newTagChain(cluster, &plan, last.Labels, limit)
		if isMatched && !handover.IsZero() && handover.Before(end) { // At end, the successor has a reading.
			err = chain.endEarlierValue(ctx, successor, handover)
		}
		if isMatched && !isOverlapping && err == nil {
			err = chain.endValuesBefore(ctx, last.Labels, end)
		}
		switch {
		case err != nil:
			return plan, err
		case !isMatched:
			plan.unmatched = append(plan.unmatched, labels.FromMap(last.Labels).String())
		case end.Equal(last.Time): // A marker at that time would overwrite the last reading.
			plan.markers = append(plan.markers, client.Reading{Labels: last.Labels, Time: end.Add(time.Nanosecond)})
		default:
			plan.markers = append(plan.markers, client.Reading{Labels: last.Labels, Time: end})
		}
	}
	return plan, nil
}

func isStalenessMarker(reading client.Reading) bool {
	number, _ := reading.Value.(float64)
	return value.IsStaleNaN(number)
}

// listOpenSeries returns the last reading before limit of each selected series, unless that is a staleness marker.
func (c *endSeriesCommand) listOpenSeries(ctx context.Context, cluster *client.Client, limit time.Time) (openSeries []client.Reading, err error) {
	seriesCount := 0
	for last, err := range cluster.Latest(ctx, client.Query{Selectors: c.Selectors, End: limit}) {
		if err != nil {
			return nil, err
		}
		seriesCount++
		if !isStalenessMarker(last) {
			openSeries = append(openSeries, last)
		}
	}
	if seriesCount == 0 {
		return nil, errors.New("no series with a retained reading matches the selectors")
	}
	return openSeries, nil
}

// detectOverlap reports whether successor has a value from between two readings of the series of last. A tag may return to an
// earlier value, so readings from before that series began are no overlap. If the last of those is no staleness marker, its value
// would count beside that series, and handover is the time of that series' next reading. Otherwise handover is zero.
func detectOverlap(ctx context.Context, cluster *client.Client, last client.Reading, successor client.Labels) (isOverlapping bool, handover time.Time, err error) {
	earlier, isFound, err := findValueBefore(ctx, cluster, successor, last.Time)
	if isFound {
		_, isOverlapping, err = findValueBefore(ctx, cluster, last.Labels, earlier.Add(time.Nanosecond))
	}
	if isFound && !isOverlapping && err == nil {
		handover, _, err = findFirstReading(ctx, cluster, last.Labels, earlier.Add(time.Nanosecond))
	}
	return isOverlapping, handover, err
}

// findValueBefore returns the time of the last reading before end of the series with exactly those labels, unless that is a staleness marker.
func findValueBefore(ctx context.Context, cluster *client.Client, series client.Labels, end time.Time) (last time.Time, isFound bool, err error) {
	for reading, err := range cluster.Latest(ctx, client.Query{Selectors: []string{labels.FromMap(series).String()}, End: end}) {
		if err != nil || maps.Equal(reading.Labels, series) {
			return reading.Time, err == nil && !isStalenessMarker(reading), err
		}
	}
	return last, false, nil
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
