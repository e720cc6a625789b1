package aggregate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// The events of a log overlap, and a tag such as their code spreads them over several sources. So a shard's
// intervals are collected, and those of one turbine, group and state are united before they count.

// intervalBytes estimates the memory of a collected interval, with the slack of its slice.
const intervalBytes = 32

// eventKey identifies the intervals that are united. owner is the turbine, or else the key of the source.
type eventKey struct{ owner, farm, field, groupKey, groupName string }

// checkEventsRetained refuses the query if an expired event of selection could last into the plan's range. An expired string
// leaves no trace, so that holds for a range at any distance from the floor, unless MaxGap bounds the duration of expired events.
func (c *stateCounter) checkEventsRetained(selection catalog.Selection) error {
	starts := row.TimeRange{Min: row.AllTime.Min, Max: c.plan.Range.Max}
	if c.plan.aggregation.MaxGap > 0 {
		starts = c.joiner.AddLookback(c.plan.Range)
	}
	if CheckReadingsRetained(c.floors, starts) == nil {
		return nil
	}
	return fmt.Errorf("%w: an earlier event of %s could last into the range, but only rollups are retained before %s; "+
		"give max_gap, the longest duration of an expired or open event, and a start at least that much later; "+
		"retention set --keep lifts this only for series that are created after it, so with its writers stopped, also export, delete and import an existing log",
		ErrInvalid, formatSeries(c.catalog, selection), segment.FormatTimestamp(c.floors.Readings))
}

// collectEvents records the intervals of the current series that reach the plan's range.
func (c *stateCounter) collectEvents(series catalog.Selection, times row.TimeRange) error {
	aggregation := &c.plan.aggregation
	c.series = series
	times.Max = min(times.Max, c.plan.now)
	ends, err := c.joiner.findOwnField(series.Source, Sensor{Name: aggregation.EndField})
	if err = cmp.Or(err, c.joiner.checkRetained(ends, times, 0)); err != nil {
		return err
	}
	cursor := c.joiner.openCursor(0, c.parseEnds, func(reader *store.Reader, visit ChunkVisitor) error { return readChunks(reader, ends, times, visit) })
	defer c.joiner.closeCursor(cursor)
	key := eventKey{owner: string(c.catalog.SourceKey(series.Source)), field: c.catalog.FieldName(series.Source, c.field), groupName: string(c.groupName)}
	if turbine := row.FindLabel(c.catalog.SourceKey(series.Source), aggregation.ShardKey); len(turbine) > 0 {
		key.owner = string(row.AppendLabel(nil, []byte(aggregation.ShardKey), turbine))
		key.farm = string(row.FindLabel(c.catalog.SourceKey(series.Source), aggregation.FarmKey))
	}
	return c.joiner.ReadSeries(c.reader, series, times, false, func(timestamps []int64, values *codec.Column) error {
		endTimes, err := cursor.alignResults(timestamps)
		for index := 0; index < len(endTimes) && err == nil; index++ {
			err = c.addEvent(key, interval{timestamps[index], endTimes[index]}, values.Value(index))
		}
		return cmp.Or(err, c.output.ChargeWork(BucketCost*len(timestamps)))
	})
}

// addEvent takes an event whose end may be noResult. Such an event is still open, for MaxGap if there is one.
func (c *stateCounter) addEvent(key eventKey, times interval, state row.Value) error {
	if maxGap := int64(c.plan.aggregation.MaxGap); times.end == noResult {
		times.end = math.MaxInt64
		if maxGap > 0 {
			times.end = AddClamped(times.start, maxGap)
		}
	}
	if times.end < c.plan.Range.Min {
		return nil
	}
	if isState, err := c.formatState(state); !isState {
		return err
	}
	if err := c.buildKey(c.text); err != nil {
		return err
	}
	key.groupKey = string(c.key)
	collected, isKnown := c.events[key]
	if !isKnown {
		c.eventBytes += GroupBytes + len(key.owner) + len(key.groupKey)
	}
	if last := len(collected) - 1; isKnown && times.start >= collected[last].start && times.start <= collected[last].end {
		collected[last].end = max(collected[last].end, times.end)
		return nil
	}
	c.events[key] = append(collected, times)
	c.eventBytes += intervalBytes
	return c.eventMemory.raiseTo(c.eventBytes, c.output)
}

// parseEnds is a chunkConverter that gives the timestamp in each reading of Analysis.EndField.
func (c *stateCounter) parseEnds(results, timestamps []int64, values *codec.Column) error {
	for index, start := range timestamps {
		value := values.Value(index)
		end, isValid := int64(value.Bits), value.Kind == row.KindInt
		if value.Kind == row.KindString && len(value.Text) > 0 {
			end, isValid = parseEndTime(string(value.Text), start, c.plan.endLocation)
		} else if value.Kind == row.KindString || rollup.IsStalenessMarker(value.Kind, value.Bits) {
			results[index] = noResult
			continue
		}
		if !isValid || end < start {
			return fmt.Errorf("%w: the event of %s at %s ends at %.60s, expected a time from its start on: Unix nanoseconds as an integer, RFC 3339, or 2024-04-01 06:00:00 with end_time_zone (--end-time-zone)",
				ErrInvalid, formatSeries(c.catalog, c.series), time.Unix(0, start).UTC().Format(time.RFC3339Nano), value.String())
		}
		results[index] = end
	}
	return nil
}

// parseEndTime needs a location for a text without an offset. Of the two instants in a repeated hour, it takes the first from start on.
func parseEndTime(text string, start int64, location *time.Location) (end int64, ok bool) {
	text = strings.Replace(strings.TrimSpace(text), " ", "T", 1)
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return ClampTime(instant), true
	}
	wallClock, err := time.Parse("2006-01-02T15:04:05", text)
	if err != nil {
		wallClock, err = time.Parse("2006-01-02T15:04", text)
	}
	if err != nil || location == nil {
		return 0, false
	}
	for _, shift := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} { // The offsets before and after a change of the clock.
		_, offsetSeconds := wallClock.Add(shift).In(location).Zone()
		instant := wallClock.Add(-time.Duration(offsetSeconds) * time.Second)
		if _, actualSeconds := instant.In(location).Zone(); actualSeconds == offsetSeconds && ClampTime(instant) >= start {
			return ClampTime(instant), true
		}
	}
	return 0, false
}

// assignFarms gives the events without a farm to the farm of their turbine, if its other events name only one.
func (c *stateCounter) assignFarms() {
	farms := map[eventKey][]string{}
	for key := range c.events {
		farm := key.farm
		if key.farm = ""; farm != "" && c.events[key] != nil {
			farms[key] = append(farms[key], farm)
		}
	}
	for key, names := range farms {
		if assigned := key; len(names) == 1 {
			assigned.farm = names[0]
			c.events[assigned] = append(c.events[assigned], c.events[key]...)
			delete(c.events, key)
		}
	}
}

// writeEvents outputs the unions of the collected intervals.
func (c *stateCounter) writeEvents() error {
	c.assignFarms()
	for key, intervals := range c.events {
		slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
		groupKey, groupName := []byte(key.groupKey), []byte(key.groupName)
		for len(intervals) > 0 {
			union := intervals[0]
			for ; len(intervals) > 0 && intervals[0].start <= union.end; intervals = intervals[1:] {
				union.end = max(union.end, intervals[0].end)
			}
			if err := c.writeInterval(groupKey, groupName, union); err != nil {
				return err
			}
		}
	}
	clear(c.events)
	c.eventBytes = 0
	return nil
}
