package importer

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxCachedIndexes bounds the cache of row layouts.
const maxCachedIndexes = 8 << 20

// seriesIndex numbers the series of an import.
type seriesIndex struct {
	series      []importedSeries
	indexByHash map[xxh3.Uint128]uint32
	// layouts maps a row's key and names to its series indexes, so most rows take one lookup.
	layouts          map[xxh3.Uint128][]uint32
	cachedIndexCount int
	seriesName       []byte
}

type importedSeries struct {
	key, field unique.Handle[string]
	times      row.TimeRange // Of its readings in the files.
}

func newSeriesIndex() *seriesIndex {
	return &seriesIndex{indexByHash: map[xxh3.Uint128]uint32{}, layouts: map[xxh3.Uint128][]uint32{}}
}

func (s *seriesIndex) hashName(key, field []byte) xxh3.Uint128 {
	s.seriesName = append(row.AppendName(s.seriesName[:0], field), key...)
	return xxh3.Hash128(s.seriesName)
}

// resolveRow returns the series index of each field of a row, and adds the new series.
func (s *seriesIndex) resolveRow(current row.Row) []uint32 {
	key, names := current.Names()
	layoutHash := xxh3.Hash128Seed(names, xxh3.Hash(key))
	indexes, found := s.layouts[layoutHash]
	if found {
		return indexes
	}
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		hash := s.hashName(key, name)
		index, found := s.indexByHash[hash]
		if !found {
			index = uint32(len(s.series))
			s.indexByHash[hash] = index
			s.series = append(s.series, importedSeries{
				key: unique.Make(string(key)), field: unique.Make(string(name)), times: row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64},
			})
		}
		indexes = append(indexes, index)
	}
	const entryOverhead = 16 // In indexes.
	s.cachedIndexCount += len(indexes) + entryOverhead
	if s.cachedIndexCount > maxCachedIndexes {
		clear(s.layouts)
		s.cachedIndexCount = 0
	}
	s.layouts[layoutHash] = indexes
	return indexes
}

// findStored returns the index of a series of the cluster, if the import has it.
func (s *seriesIndex) findStored(labels client.Labels) (index uint32, found bool) {
	var key []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if name != row.FieldLabel {
			key = row.AppendLabel(key, name, labels[name])
		}
	}
	index, found = s.indexByHash[s.hashName(key, []byte(labels[row.FieldLabel]))]
	return index, found
}

// parseKey returns the labels of a source key.
func parseKey(key []byte) client.Labels {
	labels := client.Labels{}
	for name, value, rest, ok := row.CutLabel(key); ok; name, value, rest, ok = row.CutLabel(rest) {
		labels[string(name)] = string(value)
	}
	return labels
}

const maxSelectorBytes = 2 * maxPatternBytes

// selection is a selector that matches the series at indexes. It may also match other combinations of their label values.
type selection struct {
	selector string
	indexes  []uint32
}

// buildSelections divides indexes, which it reorders, among selectors that the cluster accepts.
func (s *seriesIndex) buildSelections(indexes []uint32) []selection {
	slices.SortFunc(indexes, func(first, second uint32) int {
		return strings.Compare(s.series[first].key.Value(), s.series[second].key.Value())
	})
	var divide func(indexes []uint32) []selection
	divide = func(indexes []uint32) []selection {
		if selector, fits := s.buildSelector(indexes); fits {
			return []selection{{selector, indexes}}
		}
		return append(divide(indexes[:len(indexes)/2]), divide(indexes[len(indexes)/2:])...)
	}
	return divide(indexes)
}

// buildSelector takes indexes in the order of their keys. It reports false as soon as the selector of several series exceeds maxSelectorBytes.
func (s *seriesIndex) buildSelector(indexes []uint32) (selector string, fits bool) {
	countsByName := map[string]map[string]int{row.FieldLabel: {}, row.MeasurementLabel: {}, row.BucketLabel: {}}
	keyCount, valueBytes := 0, 0
	addValue := func(counts map[string]int, value string) {
		previousLength := len(counts)
		if counts[value]++; len(counts) > previousLength {
			valueBytes += len(value) + len("|")
		}
	}
	fieldCounts := countsByName[row.FieldLabel]
	for position, index := range indexes {
		series := &s.series[index]
		addValue(fieldCounts, series.field.Value())
		if position == 0 || series.key != s.series[indexes[position-1]].key {
			keyCount++
			for name, value, rest, ok := row.CutLabel([]byte(series.key.Value())); ok; name, value, rest, ok = row.CutLabel(rest) {
				if countsByName[string(name)] == nil {
					countsByName[string(name)] = map[string]int{}
				}
				addValue(countsByName[string(name)], string(value))
			}
		}
		if valueBytes > maxSelectorBytes && len(indexes) > 1 {
			return "", false
		}
	}
	var matchers []string
	for _, name := range slices.Sorted(maps.Keys(countsByName)) {
		var alternatives []string
		labeledCount := 0
		for _, value := range slices.Sorted(maps.Keys(countsByName[name])) {
			alternatives = append(alternatives, regexp.QuoteMeta(value))
			labeledCount += countsByName[name][value]
		}
		if labeledCount < keyCount { // Some source lacks the label.
			alternatives = append(alternatives, "")
		}
		matchers = append(matchers, fmt.Sprintf("%q=~%q", name, strings.Join(alternatives, "|")))
	}
	selector = formatSelector(matchers...)
	return selector, len(selector) <= maxSelectorBytes || len(indexes) == 1
}

// formatSelector escapes U+FFFD, which Prometheus's lexer does not accept literally.
func formatSelector(matchers ...string) string {
	return "{" + strings.ReplaceAll(strings.Join(matchers, ","), "\ufffd", `\ufffd`) + "}"
}
