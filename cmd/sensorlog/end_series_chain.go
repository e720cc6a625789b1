package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// tagChain finds where a series ended before its tag returned. After the values a, b, c, a, the commands name only
// the changes from b to c and from c to a, so both a and b get a marker where c begins. Those two markers show that a precedes b.
type tagChain struct {
	cluster *client.Client
	plan    *markerPlan
	// siblingSets go from narrow to wide. The siblings at a change are the first set of which a series ends at that time.
	siblingSets []siblingSet
	limit       time.Time // Later readings are ignored.
}

// siblingSet holds the series that have commonLabels, and no other label for which isVariable is false.
type siblingSet struct {
	commonLabels client.Labels
	isVariable   func(name string) bool
}

func newSiblingSet(series client.Labels, isVariable func(name string) bool) siblingSet {
	commonLabels := maps.Clone(series)
	maps.DeleteFunc(commonLabels, func(name, _ string) bool { return isVariable(name) })
	return siblingSet{commonLabels: commonLabels, isVariable: isVariable}
}

// tagChange is the state of the siblings at the time at which one of them begins.
type tagChange struct {
	time     time.Time
	siblings siblingSet
	ended    []client.Labels
	// reportingCount is the number of siblings with a value of that time. Above 1, the ended ones may have different successors.
	reportingCount int
}

// newTagChain looks among the series that differ from series only in the changed tags. Other changes of the chain may be of other tags,
// so it then looks among all series of that sensor with the same value of the shard key, unless that tag changes.
func (c *endSeriesCommand) newTagChain(cluster *client.Client, plan *markerPlan, series client.Labels, limit time.Time) *tagChain {
	isChanged := func(name string) bool {
		_, isFound := c.Successor[name]
		return isFound
	}
	chain := &tagChain{cluster: cluster, plan: plan, siblingSets: []siblingSet{newSiblingSet(series, isChanged)}, limit: limit}
	if series[c.shardKey] != "" && !isChanged(c.shardKey) {
		sensorLabels := []string{row.FieldLabel, row.MeasurementLabel, row.BucketLabel, c.shardKey, c.localityKey}
		chain.siblingSets = append(chain.siblingSets, newSiblingSet(series, func(name string) bool { return isChanged(name) || !slices.Contains(sensorLabels, name) }))
	}
	return chain
}

// listLastReadings returns the last reading from start to end of each sibling that has one.
func (c *tagChain) listLastReadings(ctx context.Context, siblings siblingSet, start, end time.Time) (readings []client.Reading, err error) {
	if len(siblings.commonLabels) == 0 || !start.Before(end) {
		return nil, nil
	}
	for last, err := range c.cluster.Latest(ctx, client.Query{Selectors: []string{labels.FromMap(siblings.commonLabels).String()}, Start: start, End: end}) {
		if err != nil {
			return nil, err
		}
		if maps.Equal(newSiblingSet(last.Labels, siblings.isVariable).commonLabels, siblings.commonLabels) {
			readings = append(readings, last)
		}
	}
	return readings, nil
}

// markerSpan covers the markers of one change. That of a series with a reading at the time of the change is 1 ns later.
const markerSpan = 2 * time.Nanosecond

func (c *tagChain) readChange(ctx context.Context, changeTime time.Time) (change tagChange, err error) {
	for _, siblings := range c.siblingSets {
		change = tagChange{time: changeTime, siblings: siblings}
		readings, err := c.listLastReadings(ctx, siblings, changeTime, changeTime.Add(markerSpan))
		for _, reading := range readings {
			if isStalenessMarker(reading) {
				change.ended = append(change.ended, reading.Labels)
			} else {
				change.reportingCount++
			}
		}
		if err != nil || len(change.ended) > 0 {
			return change, err
		}
	}
	return change, nil
}

// endEarlierValue plans the marker of returning at end, or earlier if siblings lie between its last value and end.
func (c *tagChain) endEarlierValue(ctx context.Context, returning client.Labels, end time.Time) error {
	change, err := c.readChange(ctx, end)
	if err != nil {
		return err
	}
	isPlanned, err := c.endBeforeSiblings(ctx, returning, change.ended, change)
	if !isPlanned && err == nil {
		c.plan.successorMarkers = append(c.plan.successorMarkers, client.Reading{Labels: returning, Time: end})
	}
	return err
}

// endValuesBefore corrects the markers that earlier commands have written at end, where old ends too, for tags that returned.
func (c *tagChain) endValuesBefore(ctx context.Context, old client.Labels, end time.Time) error {
	change, err := c.readChange(ctx, end)
	if err != nil || len(change.ended) == 0 {
		return err
	}
	laterReadings, err := c.listLastReadings(ctx, change.siblings, end.Add(markerSpan), c.limit)
	for _, later := range laterReadings {
		if err == nil && slices.ContainsFunc(change.ended, func(series client.Labels) bool { return maps.Equal(series, later.Labels) }) {
			_, err = c.endBeforeSiblings(ctx, later.Labels, []client.Labels{old}, change)
		}
	}
	return err
}

// endBeforeSiblings ends returning where the first of siblings begins, if one does between its last value and change. All of them end at change.
func (c *tagChain) endBeforeSiblings(ctx context.Context, returning client.Labels, siblings []client.Labels, change tagChange) (isPlanned bool, err error) {
	if len(siblings) == 0 {
		return false, nil
	}
	earlier, isFound, err := findValueBefore(ctx, c.cluster, returning, change.time)
	if !isFound {
		return false, err
	}
	end, start := change.time, earlier.Add(time.Nanosecond)
	for _, sibling := range siblings {
		first, isFound, err := findFirstReading(ctx, c.cluster, sibling, start)
		if err != nil {
			return false, err
		}
		if !isFound || !first.Before(change.time) {
			continue
		}
		_, isOverlapping, err := findValueBefore(ctx, c.cluster, sibling, start)
		switch {
		case err != nil:
			return false, err
		case isOverlapping || change.reportingCount > 1:
			c.plan.unresolved = append(c.plan.unresolved,
				fmt.Sprintf("%s at %s beside %s", labels.FromMap(returning), earlier.UTC().Format(time.RFC3339Nano), labels.FromMap(sibling)))
		case first.Before(end):
			end = first
		}
	}
	if end.Equal(change.time) {
		return false, nil
	}
	return true, c.endEarlierValue(ctx, returning, end)
}
