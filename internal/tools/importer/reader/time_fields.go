package reader

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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
		hasOwnWording := p.hasOwnWording(current.header)
		if startTokens, _ := p.findZoneTokens(); hasOwnWording && p.times.zone != nil && len(startTokens) > 0 && !p.options.overridesStatedZone {
			times.zone = nil // The file states that zone for the starts only.
		}
		if len(tokens) == 1 && tokens[0].zone != nil && (hasZoneBracket(current.header) || tokens[0].name == "UTC" && (!hasOwnWording || hasEndInUTC(current.header))) && !p.options.overridesStatedZone {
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
			times.order = p.selectFieldOrder(&current.dates)
		}
		if p.zoneName == "" && p.options.TimeZone != "" && (isLocalTimestamp || current.dates.localExample != "") {
			p.zoneName, p.acceptsZoneFlag = p.options.TimeZone, true
		}
		current.times, current.plainName = &times, nil
	}
	return nil
}

// hasEndInUTC reports whether the last words of header are like "end UTC", so that no earlier word can negate that zone. "to UTC" may name an offset.
func hasEndInUTC(header string) bool {
	words := splitWords(header)
	return len(words) >= 2 && words[len(words)-1] == "utc" && slices.Contains(endWords, words[len(words)-2]) && words[len(words)-2] != "to"
}

// hasOwnWording reports whether header has a word that the time column lacks and that may name a zone: "local", or any unknown one.
func (p *planner) hasOwnWording(header string) bool {
	startHeadings := strings.Join(p.listTimeHeadings(), " ")
	return slices.ContainsFunc(splitWords(exactZonePattern.ReplaceAllString(header, " ")), func(word string) bool {
		_, isKnown := cutZoneTokens(word)
		return (!isKnown || word == "local") && !slices.Contains(endWords, word) && !slices.Contains(splitWords(startHeadings), word)
	})
}

// selectFieldOrder returns the order that the dates of a field prove, or else that of the time column if nothing in them contradicts it.
// Otherwise it returns "", and the cells that need an order stay as they are.
func (p *planner) selectFieldOrder(dates *dateEvidence) string {
	if order, _ := dates.selectOrder(""); order != "" {
		return order
	}
	if p.options.DateOrder != "" && !p.options.isDateOrderFromSchema {
		return p.times.order
	}
	starts := &p.columns[p.timeColumn].dates
	separators := starts.provenSeparators + starts.unorderedSeparators
	if separators != "" && strings.Trim(dates.unorderedSeparators, separators) != "" ||
		p.times.order == "dmy" && dates.monthFirst != "" || p.times.order == "mdy" && dates.dayFirst != "" {
		return ""
	}
	return p.times.order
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
	if converted, err := c.times.formatFieldTime(value.Text, start); err == nil {
		return converted, nil
	}
	return value, nil
}

// ListTimeSpellings returns the texts that the file's row at start has for field if its cell denotes the same time as text.
// It returns nil unless field is the end of an event. Earlier releases and --strings store the cell itself.
func (f *File) ListTimeSpellings(field string, text []byte, start int64) (spellings []row.Value) {
	if f.table == nil {
		return nil
	}
	for index := range f.table.columns {
		c := &f.table.columns[index]
		if c.times == nil || c.times.isLocal || field != c.name && (f.table.fieldColumn < 0 || !strings.HasSuffix(field, c.name)) {
			continue
		}
		if spelling, err := c.times.formatFieldTime(text, start); err == nil {
			spellings = append(spellings, spelling)
		}
	}
	return spellings
}

// formatFieldTime converts text to RFC 3339 in the zone of f.
func (f *timeFormat) formatFieldTime(text []byte, start int64) (row.Value, error) {
	candidates, err := f.parseText(text)
	moment := time.Unix(0, f.selectFieldTime(candidates, start)).In(cmp.Or(f.zone, time.UTC))
	return row.StringValue(moment.AppendFormat(nil, time.RFC3339Nano)), err
}

// selectFieldTime takes the first instant of a repeated hour from start on, unless the flag asks for the later one.
func (f *timeFormat) selectFieldTime(candidates instant, start int64) int64 {
	if f.ambiguity == "later" || candidates.earlier < start && candidates.later >= start {
		return candidates.later
	}
	return candidates.earlier
}
