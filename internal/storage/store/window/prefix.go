package window

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxPrefixes bounds the starts, such as today's and this month's, for which a table keeps a prefixSummary.
const maxPrefixes = 3

// prefixSummary summarizes each series from a fixed timestamp until the table's Start. It lets a table
// with the last few minutes answer a long bucket that is still growing.
type prefixSummary struct {
	start     int64
	summaries []rollup.Summary
	// isValid is cleared by a reading that may overwrite another.
	isValid []bool
}

func (t *Table) addToPrefixes(series int, timestamp int64, value row.Value, mayOverwrite bool) {
	for _, prefix := range t.prefixes {
		switch {
		case timestamp < prefix.start:
		case mayOverwrite:
			prefix.isValid[series] = false
		default:
			prefix.summaries[series].Add(timestamp, value)
			t.newest[series] = max(t.newest[series], timestamp)
		}
	}
}

// SummarizePrefix adds the readings from start until Start to the summary of each group in dst.
// load returns the summary of one series within times, which the table lacks.
func (t *Table) SummarizePrefix(dst []rollup.Summary, start int64, load func(series int, times row.TimeRange) (rollup.Summary, error)) error {
	index := slices.IndexFunc(t.prefixes, func(prefix *prefixSummary) bool { return prefix.start == start })
	if index < 0 {
		if len(t.prefixes) == maxPrefixes {
			t.prefixes = slices.Delete(t.prefixes, 0, 1)
		} else {
			t.sizeBytes += len(t.groups) * (summaryBytes + 1)
		}
		index = len(t.prefixes)
		t.prefixes = append(t.prefixes, &prefixSummary{start: start, summaries: make([]rollup.Summary, len(t.groups)), isValid: make([]bool, len(t.groups))})
	}
	prefix := t.prefixes[index]
	t.prefixes = append(slices.Delete(t.prefixes, index, index+1), prefix) // The least recently used one is first.
	for series, group := range t.groups {
		if !prefix.isValid[series] {
			summary, err := load(series, row.TimeRange{Min: start, Max: t.start - 1})
			if err != nil {
				return err
			}
			prefix.summaries[series] = summary
			prefix.isValid[series] = true
			if summary.Count > 0 {
				t.newest[series] = max(t.newest[series], summary.LastTimestamp)
			}
		}
		dst[group].Merge(&prefix.summaries[series])
	}
	return nil
}
