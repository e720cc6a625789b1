// Package keep holds the logged state of `retention set --keep`: which series have readings below the readings floor, and from when on.
// docs/storage.md describes how reads and merges use it.
package keep

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// MaxSelectorBytes bounds the selectors of a Declaration, which every segment and its manifest entry repeat.
const MaxSelectorBytes = 4096

var selectorParser = parser.NewParser(parser.Options{})

// Declaration lists the selectors of the kept series. A shard ignores one whose Version does not exceed that of its last.
type Declaration struct {
	Version   uint64   `json:"version"`
	Selectors []string `json:"selectors"`
}

// ParseSelectors returns the union of selectors, which must not be empty.
func ParseSelectors(selectors []string) (*scope.Scope, error) {
	sizeBytes := 0
	for _, selector := range selectors {
		sizeBytes += len(selector)
	}
	if sizeBytes > MaxSelectorBytes {
		return nil, fmt.Errorf("the selectors have %d bytes, expected at most %d; use a regular expression", sizeBytes, MaxSelectorBytes)
	}
	matchers, err := selectorParser.ParseMetricSelectors(selectors)
	if err != nil {
		return nil, err
	}
	return scope.New(matchers), nil
}

// rule is one selector that is or was declared.
type rule struct {
	selector string
	matcher  *scope.Scope
	index    topology.LogIndex // The entry that added the selector.
	// end is the readings floor at which the selector was removed, or isDeclared.
	end int64
	// starts ascend by floor, and list the series that may have lost readings before the selector was added.
	starts []start
}

const isDeclared = math.MaxInt64

// start is the readings floor that some series had when a selector was added.
type start struct {
	floor      int64
	series     series.Set
	isExamined bool // See Examination.
}

// findStart returns the timestamp from which the rule has kept all readings of a matching series.
func (r *rule) findStart(id series.ID) int64 {
	for _, current := range r.starts {
		if current.series.Contains(id.Source(), id.Field()) {
			return current.floor
		}
	}
	return math.MinInt64
}

// Rules is immutable. A nil *Rules keeps nothing.
type Rules struct {
	version uint64
	rules   []rule
	encoded string
}

// Series identifies a series by its ID and its names.
type Series struct {
	ID        series.ID
	SourceKey []byte
	FieldName string
}

// UndefinedID is the ID of a series that the catalog does not have yet.
const UndefinedID = series.ID(math.MaxUint64)

// NameSeries returns a series that names has not dropped.
func NameSeries(names *catalog.Catalog, source row.SourceID, field row.FieldIndex) Series {
	return Series{series.MakeID(source, field), names.SourceKey(source), names.FieldName(source, field)}
}

// Declaration returns the declaration in force.
func (r *Rules) Declaration() (declared Declaration) {
	if r == nil {
		return declared
	}
	declared.Version = r.version
	for _, current := range r.rules {
		if current.end == isDeclared {
			declared.Selectors = append(declared.Selectors, current.selector)
		}
	}
	return declared
}

// HasSelectors reports whether any selector is declared.
func (r *Rules) HasSelectors() bool {
	return r != nil && slices.ContainsFunc(r.rules, func(current rule) bool { return current.end == isDeclared })
}

// IsEmpty reports whether no series has stored readings below the readings floor.
func (r *Rules) IsEmpty() bool { return r == nil || len(r.rules) == 0 }

// MayMatchSource reports whether a declared or a removed selector can match a field of the source with the given key.
func (r *Rules) MayMatchSource(sourceKey []byte) bool {
	return r != nil && slices.ContainsFunc(r.rules, func(current rule) bool { return current.matcher.OverlapsSource(sourceKey) })
}

// HaveEqualFloors reports whether all series of the sources with the given keys have always had one floor, as far as it matters above the rollups floor.
func (r *Rules) HaveEqualFloors(firstKey, secondKey []byte) bool {
	return r == nil || !slices.ContainsFunc(r.rules, func(current rule) bool {
		isMatched := current.matcher.OverlapsSource(firstKey)
		return isMatched != current.matcher.OverlapsSource(secondKey) || isMatched && (current.matcher.HasFieldMatchers() || len(current.starts) > 0)
	})
}

// FindFloor returns the least timestamp at which a series is readable and writable.
func (r *Rules) FindFloor(floors segment.Floors, subject Series) int64 {
	floor := floors.Readings
	for index := 0; r != nil && index < len(r.rules); index++ {
		if current := &r.rules[index]; current.end == isDeclared && current.matcher.ContainsSeries(subject.SourceKey, subject.FieldName) {
			floor = min(floor, max(floors.Rollups, current.findStart(subject.ID)))
		}
	}
	return floor
}

// ListLateSeries returns the series whose floor can exceed the rollups floor although a declared selector matches them.
func (r *Rules) ListLateSeries() (late series.Set) {
	for index := 0; r != nil && index < len(r.rules); index++ {
		for _, listed := range r.rules[index].starts {
			if r.rules[index].end == isDeclared {
				late = late.Union(listed.series)
			}
		}
	}
	return late
}

// AppendStoredTimes adds the times between the floors at which segments retain a series' readings to the empty dst.
// Its rollup files may be outdated there. The times below FindFloor are those of removed selectors, and are read as rollups only.
func (r *Rules) AppendStoredTimes(dst segment.TimeSet, floors segment.Floors, subject Series) segment.TimeSet {
	for index := 0; r != nil && index < len(r.rules); index++ {
		if current := &r.rules[index]; current.matcher.ContainsSeries(subject.SourceKey, subject.FieldName) {
			first := max(floors.Rollups, current.findStart(subject.ID))
			dst = dst.Add(segment.Intersect(segment.From(first), segment.Before(min(floors.Readings, current.end))))
		}
	}
	return dst
}

// Replace returns the rules after a shard with the catalog names and the given floors has applied declared at logIndex.
// It returns r if that is outdated or has an invalid selector.
func (r *Rules) Replace(declared Declaration, logIndex topology.LogIndex, floors segment.Floors, names *catalog.Catalog) *Rules {
	if declared.Version <= r.Declaration().Version {
		return r
	}
	next := &Rules{version: declared.Version}
	added := slices.Compact(slices.Sorted(slices.Values(declared.Selectors)))
	for index := 0; r != nil && index < len(r.rules); index++ {
		current := r.rules[index]
		if rank, isListed := slices.BinarySearch(added, current.selector); isListed && current.end == isDeclared {
			added = slices.Delete(added, rank, rank+1)
		} else {
			current.end = min(current.end, floors.Readings)
		}
		if current.end > floors.Rollups {
			current.starts = slices.DeleteFunc(slices.Clone(current.starts), func(old start) bool { return old.floor <= floors.Rollups })
			next.rules = append(next.rules, current)
		}
	}
	for _, selector := range added {
		matcher, err := ParseSelectors([]string{selector})
		if err != nil {
			return r
		}
		next.rules = append(next.rules, rule{selector: selector, matcher: matcher, index: logIndex, end: isDeclared, starts: r.listStarts(matcher, floors, names)})
	}
	next.encoded = next.encode()
	return next
}

// listStarts groups the series of matcher by their present floor. Replicas have removed different parts of what lies below it.
func (r *Rules) listStarts(matcher *scope.Scope, floors segment.Floors, names *catalog.Catalog) (starts []start) {
	if floors.Readings == floors.Rollups {
		return nil
	}
	idsByFloor := map[int64][]series.ID{}
	names.Select(matcher.Selectors(), func(selection catalog.Selection) bool {
		for _, field := range selection.Fields {
			subject := NameSeries(names, selection.Source, field)
			if floor := r.FindFloor(floors, subject); floor > floors.Rollups {
				idsByFloor[floor] = append(idsByFloor[floor], subject.ID)
			}
		}
		return true
	})
	for _, floor := range slices.Sorted(maps.Keys(idsByFloor)) {
		added := start{floor: floor}
		for _, id := range slices.Sorted(slices.Values(idsByFloor[floor])) {
			added.series = added.series.Add(series.Range{First: id, Last: id})
		}
		starts = append(starts, added)
	}
	return starts
}

// Encoded returns the argument of Decode, which is empty for nil.
func (r *Rules) Encoded() string {
	if r == nil {
		return ""
	}
	return r.encoded
}

func (r *Rules) encode() string {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, r.version), uint64(len(r.rules)))
	for _, current := range r.rules {
		encoded = binary.AppendVarint(segment.AppendBytes(encoded, []byte(current.selector)), current.end)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(current.index)), uint64(len(current.starts)))
		for _, listed := range current.starts {
			encoded = segment.AppendBytes(binary.AppendVarint(encoded, listed.floor), listed.series.Append(nil))
			encoded = wire.AppendBool(encoded, listed.isExamined)
		}
	}
	return string(encoded)
}

// Decode reverses Rules.Encoded.
func Decode(encoded string) (*Rules, error) {
	if encoded == "" {
		return nil, nil
	}
	fields := segment.NewParser([]byte(encoded))
	decoded := &Rules{version: fields.Uvarint(), encoded: encoded}
	for range fields.Count() {
		current := rule{selector: string(fields.Bytes()), end: fields.Varint(), index: fields.LogIndex()}
		for range fields.Count() {
			current.starts = append(current.starts, start{floor: fields.Varint(), series: fields.SeriesSet(), isExamined: fields.Bounded(1) == 1})
		}
		var err error
		if current.matcher, err = ParseSelectors([]string{current.selector}); err != nil {
			return nil, fmt.Errorf("%w: the selector %.100q of kept series: %w", segment.ErrCorruption, current.selector, err)
		}
		decoded.rules = append(decoded.rules, current)
	}
	return decoded, fields.Finish("rules of kept series")
}
