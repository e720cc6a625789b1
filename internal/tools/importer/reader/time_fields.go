package reader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// planTimeFields finds the fields whose times need the file's zone or date order, which a query would not know:
// the end of an event as text, and each Parquet timestamp that is not adjusted to UTC.
func (p *planner) planTimeFields() error {
	for _, index := range p.listColumns(roleTyped, roleString) {
		current := &p.columns[index]
		times := timeFormat{zone: p.times.zone, layout: p.times.layout, ambiguity: p.times.ambiguity}
		tokens, _ := cutZoneTokens(current.header)
		isLocalTimestamp := p.isTyped && p.sample.types[index].isLocal
		if times.zone == nil && p.options.TimeZone != "" {
			times.zone, _ = loadZone(p.options.TimeZone) // planZone has checked it.
		}
		if len(tokens) == 1 && tokens[0].zone != nil && (hasZoneBracket(current.header) || tokens[0].name == "UTC") && !p.options.overridesStatedZone {
			times.zone = tokens[0].zone
		} else if times.zone != nil && !p.options.overridesStatedZone &&
			slices.ContainsFunc(tokens, func(token zoneToken) bool { return !token.mayMean(times.zone, p.estimateFirstTime()) }) {
			times.zone = nil
		}
		switch {
		case isLocalTimestamp && times.zone == nil:
			return fmt.Errorf("column %q has timestamps without a zone; give a --time-zone that fits its name, or skip it with --ignore", current.header)
		case isLocalTimestamp:
			times.unit, times.isLocal = time.Nanosecond, true
		case p.isGuarded, current.isDeclaredString, !hasWord(current.header, endWords), !current.dates.hasClocks && times.layout == "", !current.isMostly(current.dateCount):
			continue
		default:
			ownOrder, _ := current.dates.selectOrder("") // Without an order, the cells stay as they are.
			times.order = cmp.Or(p.times.order, ownOrder)
		}
		if p.zoneName == "" && p.options.TimeZone != "" && (isLocalTimestamp || current.dates.localExample != "") {
			p.zoneName, p.acceptsZoneFlag = p.options.TimeZone, true
		}
		current.times, current.plainName = &times, nil
	}
	return nil
}

// convertTimeField gives a value of a column with times its zone. Text becomes RFC 3339, and stays as it is unless it is a valid time.
// start is the timestamp of the row.
func (c *column) convertTimeField(value row.Value, start int64) (row.Value, error) {
	if value.Kind == row.KindInt && c.times.isLocal {
		candidates, err := c.times.convertNanoseconds(int64(value.Bits))
		return row.IntValue(c.times.selectFieldTime(candidates, start)), err
	}
	if value.Kind != row.KindString || c.times.isLocal {
		return value, nil
	}
	if _, err := time.Parse(time.RFC3339, string(value.Text)); err == nil {
		return value, nil
	}
	if candidates, err := c.times.parseText(value.Text); err == nil {
		moment := time.Unix(0, c.times.selectFieldTime(candidates, start)).In(cmp.Or(c.times.zone, time.UTC))
		return row.StringValue(moment.AppendFormat(nil, time.RFC3339Nano)), nil
	}
	return value, nil
}

// selectFieldTime takes the first instant of a repeated hour from start on, unless the flag asks for the later one.
func (f *timeFormat) selectFieldTime(candidates instant, start int64) int64 {
	if f.ambiguity == "later" || candidates.earlier < start && candidates.later >= start {
		return candidates.later
	}
	return candidates.earlier
}
