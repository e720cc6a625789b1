package dashboard

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
)

// Times are Unix milliseconds, which PromQL and remote write represent exactly.
const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
	// timeGrid divides every timestamp and the edges of every query, so that readings lie on edges.
	timeGrid = 250
)

// The fields hold decimals, widened float32 values, and integers. The last two are rare.
var fieldNames = [...]string{"wind_speed", "power", "counter", "alarm", "service"}

const integerField = 2

// timeRange is [start, end).
type timeRange struct{ start, end int64 }

var allTime = timeRange{math.MinInt64, math.MaxInt64}

type sample struct {
	time  int64
	value float64
}

// revision is what one version wrote to a reading. A deletion writes NaN.
type revision struct {
	version int
	value   float64
}

type reading struct {
	time      int64
	revisions []revision
}

// turbine holds every version of one source.
type turbine struct {
	index                            int
	name, farmName                   string
	series                           [len(fieldNames)][]reading // Ascending by time.
	sentVersion, acknowledgedVersion int
	// shownVersion is the oldest version that explains the answer to some leader read.
	shownVersion atomic.Int64
	// isRetired marks the fields that a deletion without a response may still remove.
	isRetired [len(fieldNames)]bool
}

func (t *turbine) findReading(field int, time int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.series[field], time, func(r reading, time int64) int { return cmp.Compare(r.time, time) })
}

func (t *turbine) listReadings(field int, bounds timeRange) []reading {
	first, _ := t.findReading(field, bounds.start)
	end, _ := t.findReading(field, bounds.end)
	return t.series[field][first:end]
}

// setValue changes the version that is being sent.
func (t *turbine) setValue(field int, time int64, value float64) {
	index, isFound := t.findReading(field, time)
	if !isFound {
		t.series[field] = slices.Insert(t.series[field], index, reading{time: time})
	}
	t.series[field][index].revisions = append(t.series[field][index].revisions, revision{t.sentVersion, value})
}

func (t *turbine) listSamples(field, version int, bounds timeRange) (samples []sample) {
	for _, current := range t.listReadings(field, bounds) {
		for _, written := range slices.Backward(current.revisions) {
			if written.version <= version {
				if !math.IsNaN(written.value) {
					samples = append(samples, sample{current.time, written.value})
				}
				break
			}
		}
	}
	return samples
}

// compareVersion returns the first difference between the answer and one version of a turbine.
func (q *query) compareVersion(actual answer, t *turbine, version int) error {
	for field, key := range q.listSeries(t) {
		returned, expected := actual[key], q.computeSeries(t, field, version, key.state)
		if q.function == gapFunction && len(returned) == 0 && len(t.listSamples(field, version, allTime)) == 0 {
			continue // A series without readings may or may not be defined.
		}
		if len(returned) == 0 && q.isPastLimit(actual, expected) {
			continue
		}
		index := 0
		for index < min(len(returned), len(expected)) && q.areEqual(returned[index], expected[index]) {
			index++
		}
		if index < max(len(returned), len(expected)) {
			return fmt.Errorf("%v has %d samples, and from index %d on %v; version %d has %d, and %v", key,
				len(returned), index, returned[index:min(len(returned), index+2)], version, len(expected), expected[index:min(len(expected), index+2)])
		}
	}
	return nil
}

// listSeries yields the field and the key of each series that the answer may have for t.
func (q *query) listSeries(t *turbine) iter.Seq2[int, seriesKey] {
	states := q.states
	if states == nil {
		states = []string{""}
	}
	return func(yield func(int, seriesKey) bool) {
		for _, field := range q.fields {
			for _, state := range states {
				if !yield(field, seriesKey{t.name, fieldNames[field], state}) {
					return
				}
			}
		}
	}
}

// requireVersion returns nil if the answer shows a version of t from first to last.
// If isLeaderRead, no later leader read may show an earlier version.
func (q *query) requireVersion(actual answer, t *turbine, first, last int, isLeaderRead bool) error {
	for distance := range last - first + 1 {
		version := last - distance
		if isLeaderRead {
			version = first + distance
		}
		if q.compareVersion(actual, t, version) != nil {
			continue
		}
		for shown := t.shownVersion.Load(); isLeaderRead && shown < int64(version); shown = t.shownVersion.Load() {
			t.shownVersion.CompareAndSwap(shown, int64(version))
		}
		return nil
	}
	return fmt.Errorf("turbine %s shows no version from %d to %d: %w; %w", t.name, first, last, q.compareVersion(actual, t, first), q.compareVersion(actual, t, last))
}

// compareAnswer returns nil if the answer shows one version from first to last of each turbine, and nothing else.
func (q *query) compareAnswer(actual answer, first, last Versions, isLeaderRead bool) error {
	if q.isCombined {
		return q.compareCombined(actual, first, last)
	}
	for _, t := range q.turbines {
		if err := q.requireVersion(actual, t, first[t.index], last[t.index], isLeaderRead); err != nil {
			return err
		}
		for _, key := range q.listSeries(t) {
			delete(actual, key)
		}
	}
	delete(actual, cutoffKey)
	for key := range actual {
		return fmt.Errorf("unexpected series %v", key)
	}
	return nil
}

// fraction is a mean whose parts can be added.
type fraction struct{ numerator, denominator float64 }

// maxStateCount bounds the combinations of the turbines' versions that are tried for one mean.
const maxStateCount = 4096

var errUnchecked = errors.New("too many writes, or a new retention floor, overlap the query")

// listMeans returns the mean of a window over all turbines, for each combination of their versions.
func (q *query) listMeans(bounds timeRange, first, last Versions) ([]fraction, error) {
	means := []fraction{{}}
	for _, t := range q.turbines {
		var parts, next []fraction
		for version := first[t.index]; version <= last[t.index]; version++ {
			samples := t.listSamples(q.fields[0], version, bounds)
			part := fraction{sumValues(samples), float64(len(samples))}
			if q.usesPromQL && len(samples) > 0 { // The mean of the series' means.
				part = fraction{part.numerator / part.denominator, 1}
			}
			parts = append(parts, part)
		}
		parts = slices.Compact(parts)
		if len(parts)*len(means) > maxStateCount {
			return nil, errUnchecked
		}
		for _, part := range parts {
			for _, mean := range means {
				next = append(next, fraction{mean.numerator + part.numerator, mean.denominator + part.denominator})
			}
		}
		means = next
	}
	return means, nil
}

func (q *query) compareCombined(actual answer, first, last Versions) (skipped error) {
	remaining := actual[seriesKey{}]
	for _, window := range q.windows {
		var returned []sample
		if len(remaining) > 0 && remaining[0].time == window.label {
			returned, remaining = remaining[:1], remaining[1:]
		}
		means, err := q.listMeans(window.timeRange, first, last)
		if err != nil {
			skipped = err
			continue
		}
		if !slices.ContainsFunc(means, func(mean fraction) bool {
			if len(returned) == 0 {
				return mean.denominator == 0
			}
			return q.areEqual(returned[0], sample{window.label, mean.numerator / mean.denominator})
		}) {
			return fmt.Errorf("the mean of %v is %v, expected one of %d, such as %v = %v, for versions from %v to %v",
				window, returned, len(means), means[0], means[0].numerator/means[0].denominator, first, last)
		}
	}
	delete(actual, seriesKey{})
	if len(remaining) > 0 || len(actual) > 0 {
		return fmt.Errorf("unexpected samples %v and series %v", remaining, actual)
	}
	return skipped
}
