package importer

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// maxPatternBytes keeps a regular expression of a selector far below the limit of a query.
const maxPatternBytes = 4 << 10

// maxCachedLayouts is the number of row layouts that addBlock remembers beyond one per series.
const maxCachedLayouts = 1 << 16

// seriesHash identifies a series apart from its measurement.
type seriesHash = xxh3.Uint128

func hashSeries(sourceHash uint64, field string) seriesHash {
	return xxh3.HashString128Seed(field, sourceHash)
}

// hashLabels hashes the values that labels has for names.
func hashLabels(labels client.Labels, names []string) uint64 {
	var key []byte
	for _, name := range names {
		key = row.AppendLabel(key, name, labels[name])
	}
	return xxh3.Hash(key)
}

// listTagNames returns the names of the tags in ascending order.
func listTagNames(labels client.Labels) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(labels)), func(name string) bool {
		return name == row.FieldLabel || name == row.MeasurementLabel || name == row.BucketLabel
	})
}

// hashSource hashes the bucket and the tags.
func hashSource(labels client.Labels) uint64 {
	return hashLabels(labels, append(listTagNames(labels), row.BucketLabel))
}

// fileSource is a source of a file.
type fileSource struct {
	labels client.Labels
	hash   uint64 // The result of hashSource.
}

// sourceGroup holds the sources of a file that have the same tag names.
type sourceGroup struct {
	tagNames []string
	sources  []*fileSource
	// indexes maps a joined subset of tagNames to the sources by their hashLabels for that subset.
	indexes map[string]map[uint64][]*fileSource
}

// seriesSet holds all series of a file that has one measurement.
type seriesSet struct {
	sourceByKey map[string]*fileSource
	groups      map[string]*sourceGroup // By their joined tag names.
	fields      map[string]string       // Maps each name to itself, so that all series share one string.
	series      map[seriesHash]string   // The field of each series.
	layouts     map[uint64]bool         // Of the keys and names of added rows.
}

func newSeriesSet() *seriesSet {
	return &seriesSet{
		sourceByKey: map[string]*fileSource{}, groups: map[string]*sourceGroup{},
		fields: map[string]string{}, series: map[seriesHash]string{}, layouts: map[uint64]bool{},
	}
}

func (s *seriesSet) addBlock(b *reader.Block) {
	for _, current := range b.AllRows() {
		key, names := current.Names()
		if len(s.layouts) > len(s.series)+maxCachedLayouts {
			clear(s.layouts)
		}
		if hash := xxh3.HashSeed(names, xxh3.Hash(key)); !s.layouts[hash] {
			s.layouts[hash] = true
			s.addSeries(s.defineSource(key), names)
		}
	}
}

func (s *seriesSet) defineSource(key []byte) *fileSource {
	if source := s.sourceByKey[string(key)]; source != nil {
		return source
	}
	labels := parseKey(key)
	source := &fileSource{labels: labels, hash: hashSource(labels)}
	s.sourceByKey[string(key)] = source
	tagNames := listTagNames(labels)
	groupName := fmt.Sprintf("%q", tagNames)
	if s.groups[groupName] == nil {
		s.groups[groupName] = &sourceGroup{tagNames: tagNames, indexes: map[string]map[uint64][]*fileSource{}}
	}
	s.groups[groupName].sources = append(s.groups[groupName].sources, source)
	return source
}

func (s *seriesSet) addSeries(source *fileSource, names []byte) {
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		field, found := s.fields[string(name)]
		if !found {
			field = string(name)
			s.fields[field] = field
		}
		s.series[hashSeries(source.hash, field)] = field
	}
}

// listRelatedSeries returns the series of the file that may be the same sensor as a stored series: those with its
// bucket and field, if neither has tags, or if they share a tag and agree on all that they share.
func (s *seriesSet) listRelatedSeries(stored client.Labels) (related []seriesHash) {
	for _, group := range s.groups {
		sharedNames := slices.DeleteFunc(slices.Clone(group.tagNames), func(name string) bool { return stored[name] == "" })
		if len(sharedNames) == 0 && len(group.tagNames)+len(listTagNames(stored)) > 0 {
			continue
		}
		sharedNames = append(sharedNames, row.BucketLabel)
		for _, source := range group.indexSources(sharedNames)[hashLabels(stored, sharedNames)] {
			hash := hashSeries(source.hash, stored[row.FieldLabel])
			if s.series[hash] != "" {
				related = append(related, hash)
			}
		}
	}
	return related
}

func (g *sourceGroup) indexSources(names []string) map[uint64][]*fileSource {
	indexName := strings.Join(names, "\xff")
	if g.indexes[indexName] == nil {
		index := map[uint64][]*fileSource{}
		for _, source := range g.sources {
			hash := hashLabels(source.labels, names)
			index[hash] = append(index[hash], source)
		}
		g.indexes[indexName] = index
	}
	return g.indexes[indexName]
}

// listSelectors returns disjoint selectors, one per query, that cover the related series of all measurements.
func (s *seriesSet) listSelectors() (selectors []string) {
	valuesByName := map[string]map[string]bool{row.BucketLabel: {}}
	for _, source := range s.sourceByKey {
		for name, value := range source.labels {
			if valuesByName[name] == nil {
				valuesByName[name] = map[string]bool{}
			}
			valuesByName[name][value] = true
		}
	}
	matchers := row.MeasurementLabel + `=~".*"`
	for _, name := range slices.Sorted(maps.Keys(valuesByName)) {
		if len(s.groups) > 1 && name != row.BucketLabel {
			continue // A source without this tag is related to series with any value for it.
		}
		patterns := joinPatterns(append(slices.Sorted(maps.Keys(valuesByName[name])), ""))
		if name != row.MeasurementLabel && len(patterns) == 1 && len(matchers) < 2*maxPatternBytes {
			matchers += fmt.Sprintf(",%q=~%q", name, patterns[0])
		}
	}
	for _, pattern := range joinPatterns(slices.Sorted(maps.Keys(s.fields))) {
		selectors = append(selectors, formatSelector(fmt.Sprintf("%s=~%q", row.FieldLabel, pattern), matchers))
	}
	return selectors
}

// joinPatterns returns regular expressions of about maxPatternBytes that together match exactly texts.
func joinPatterns(texts []string) (patterns []string) {
	for _, text := range texts {
		if len(patterns) == 0 || len(patterns[len(patterns)-1]) > maxPatternBytes {
			patterns = append(patterns, regexp.QuoteMeta(text))
		} else {
			patterns[len(patterns)-1] += "|" + regexp.QuoteMeta(text)
		}
	}
	return patterns
}
