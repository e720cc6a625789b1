package reader

import (
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var errUnclearSequence = errors.New("the local time occurs twice, and the rows of its source do not ascend with one step back in that hour; " +
	"import them with --ambiguous-time earlier or later")

// hourKey identifies the rows of one series in one hour that occurs twice.
type hourKey struct {
	series     string
	transition int64 // When clocks went back, in Unix seconds.
}

// repeatedHour describes those rows in the order of the file.
type repeatedHour struct {
	rowCount, descentCount int
	first, last            instant
	descentLine, lastLine  int64
	isUnordered            bool // A row outside the hour is on the wrong side.
}

// findSwitchLine returns the first line of the second occurrence, if the rows allow only one.
func (h *repeatedHour) findSwitchLine(transition int64) (line int64, ok bool) {
	switch {
	case h.isUnordered:
		return 0, false
	case h.descentCount == 1:
		return h.descentLine, true
	}
	// Hourly rows repeat the full hour without a step back.
	return h.lastLine, h.rowCount == 2 && h.first == h.last && h.last.later == transition*int64(time.Second)
}

func (t *table) identifyHour(series string, candidates instant) hourKey {
	start, _ := time.Unix(0, candidates.later).In(t.times.zone).ZoneBounds()
	return hourKey{series, start.Unix()}
}

// planSequence reads the whole file to find where each series enters the second occurrence of an hour.
func (p *planner) planSequence() error {
	if p.times.ambiguity != "sequence" || p.times.zone == nil {
		return nil
	}
	p.repeatedHours = map[hourKey]*repeatedHour{}
	type progress struct {
		previous instant
		hour     *repeatedHour // Of the previous row, or nil.
	}
	progressBySeries := map[string]progress{}
	parser := p.newConverter(nil)
	return p.sample.visitRecords(func(line int64, cells []row.Value, _ []int) bool {
		candidates, fieldName, err := parser.parseIdentity(cells)
		if err != nil {
			return true
		}
		series := parser.formatSeries(fieldName)
		before, hasPrevious := progressBySeries[series]
		var hour *repeatedHour
		if candidates.earlier != candidates.later {
			key := p.identifyHour(series, candidates)
			if p.repeatedHours[key] == nil {
				p.repeatedHours[key] = &repeatedHour{first: candidates, last: candidates}
			}
			hour = p.repeatedHours[key]
			hour.addRow(line, candidates)
			if before.hour != hour && (hour.rowCount > 1 || hasPrevious && before.previous.earlier > candidates.earlier) {
				hour.isUnordered = true
			}
		}
		if before.hour != nil && before.hour != hour && candidates.earlier < before.previous.earlier {
			before.hour.isUnordered = true
		}
		progressBySeries[series] = progress{candidates, hour}
		return true
	})
}

func (h *repeatedHour) addRow(line int64, candidates instant) {
	if candidates.earlier < h.last.earlier {
		h.descentCount++
		h.descentLine = line
	}
	h.rowCount++
	h.last = candidates
	h.lastLine = line
}

// selectTimestamp applies Options.AmbiguousTime to a local time that occurs twice.
func (c *converter) selectTimestamp(line int64, candidates instant, fieldName []byte) (int64, error) {
	switch c.times.ambiguity {
	case "earlier":
		return candidates.earlier, nil
	case "later":
		return candidates.later, nil
	case "sequence":
		key := c.identifyHour(c.formatSeries(fieldName), candidates)
		hour := c.repeatedHours[key]
		if hour == nil {
			return 0, errUnclearSequence
		}
		switchLine, ok := hour.findSwitchLine(key.transition)
		if !ok {
			return 0, errUnclearSequence
		}
		if line < switchLine {
			return candidates.earlier, nil
		}
		return candidates.later, nil
	}
	return 0, errRepeatedTime
}
