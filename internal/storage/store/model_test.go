package store

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

type testSeries struct{ source, field string }

type testReading struct {
	series    testSeries
	timestamp int64
	value     row.Value
}

// testEntry is a log entry and its meaning.
type testEntry struct {
	command  []byte
	readings []testReading
	// rowStarts, unless nil, holds the index in readings at which each row starts. Otherwise each reading is a row.
	rowStarts []int
	batchKey  *row.BatchKey
	deletion  *testDeletion
	floors    *Floors
	// directions, unless nil, lists the field names that replace the declared directions.
	directions []string
	// keep, unless nil, lists the selectors of keptSelectors that replace those of the kept series.
	keep []string
}

type testDeletion struct {
	series testSeries // An empty name matches all.
	times  row.TimeRange
	// dropped lists the series that leave the catalog.
	dropped []testSeries
}

// model is the reference: entries replayed into plain maps. It keeps expired readings, for the rollups.
type model struct {
	readings map[testSeries]map[int64]row.Value
	floors   Floors
	// directions lists the declared field names. directionDays holds, by field name, the days that expired while it was declared.
	directions    []string
	directionDays map[string]segment.TimeSet
	// keep lists the selectors of the kept series. seriesFloors holds the greatest readings floor that each series has had.
	keep         []string
	seriesFloors map[testSeries]int64
}

func newModel() *model {
	return &model{readings: map[testSeries]map[int64]row.Value{}, floors: Floors(segment.NoFloors), seriesFloors: map[testSeries]int64{}, directionDays: map[string]segment.TimeSet{}}
}

func replayIntoModel(entries []testEntry) *model {
	expected := newModel()
	for _, entry := range entries {
		expected.apply(entry)
	}
	return expected
}

// keptSelectors holds the series that each selector matches. An empty name matches all.
var keptSelectors = map[string]testSeries{"f0": {field: "f0"}, "f3": {field: "f3"}, `{turbine="t0"}`: {source: "t0"}, `{turbine!=""}`: {}}

// findFloor returns the readings floor of a series.
func (m *model) findFloor(series testSeries) int64 {
	for _, selector := range m.keep {
		if matched := keptSelectors[selector]; cmp.Or(matched.source, series.source) == series.source && cmp.Or(matched.field, series.field) == series.field {
			if floor, isKnown := m.seriesFloors[series]; isKnown {
				return max(floor, m.floors.Rollups)
			}
			return m.floors.Rollups
		}
	}
	return m.floors.Readings
}

func (m *model) apply(entry testEntry) {
	if entry.keep != nil {
		for series := range m.readings {
			m.seriesFloors[series] = m.findFloor(series)
		}
		m.keep = entry.keep
	}
	isRefused := map[int]bool{}
	findRow := func(index int) int {
		if entry.rowStarts == nil {
			return index
		}
		return sort.SearchInts(entry.rowStarts, index+1)
	}
	for index, reading := range entry.readings {
		if reading.timestamp < m.floors.Readings && reading.timestamp < m.findFloor(reading.series) {
			isRefused[findRow(index)] = true
		}
	}
	for index, reading := range entry.readings {
		if m.readings[reading.series] == nil {
			m.readings[reading.series] = map[int64]row.Value{}
		}
		if !isRefused[findRow(index)] {
			m.readings[reading.series][reading.timestamp] = reading.value
		}
	}
	if deletion := entry.deletion; deletion != nil {
		for series, values := range m.readings {
			if (deletion.series.source == "" || deletion.series.source == series.source) &&
				(deletion.series.field == "" || deletion.series.field == series.field) {
				maps.DeleteFunc(values, func(timestamp int64, _ row.Value) bool { return deletion.times.Contains(timestamp) })
			}
		}
	}
	if entry.deletion != nil {
		for _, series := range entry.deletion.dropped {
			readings := slices.DeleteFunc(m.listReadings(series, row.AllTime, m.floors.Rollups), func(reading testReading) bool {
				return reading.timestamp < m.findFloor(series) && !rollup.IsNumeric(reading.value.Kind, reading.value.Bits)
			})
			if len(readings) > 0 {
				panic(fmt.Sprintf("the deletion of %v drops a series with the readings %v", entry.deletion.times, readings))
			}
			delete(m.readings, series)
			delete(m.seriesFloors, series)
		}
	}
	if entry.directions != nil {
		m.directions = entry.directions
	}
	if entry.floors != nil {
		for _, field := range m.directions {
			m.directionDays[field] = m.directionDays[field].Add(segment.Intersect(segment.From(m.floors.Readings), segment.Before(entry.floors.Readings)))
		}
		m.floors = Floors{Readings: max(m.floors.Readings, entry.floors.Readings), Rollups: max(m.floors.Rollups, entry.floors.Rollups)}
	}
}

func (m *model) listReadings(series testSeries, times row.TimeRange, floor int64) (readings []testReading) {
	values := m.readings[series]
	timestamps := make([]int64, 0, len(values))
	for timestamp := range values {
		if times.Contains(timestamp) && timestamp >= floor {
			timestamps = append(timestamps, timestamp)
		}
	}
	slices.Sort(timestamps)
	readings = make([]testReading, len(timestamps))
	for i, timestamp := range timestamps {
		readings[i] = testReading{series, timestamp, values[timestamp]}
	}
	return readings
}

func makeSourceKey(source string) []byte {
	return row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: source}})
}

func nameSeries(names *catalog.Catalog, source row.SourceID, field row.FieldIndex) testSeries {
	return testSeries{string(row.FindLabel(names.SourceKey(source), "turbine")), names.FieldName(source, field)}
}

func selectAllFields(names *catalog.Catalog, source row.SourceID) catalog.Selection {
	selection := catalog.Selection{Source: source}
	for field := range row.FieldIndex(names.FieldCount(source)) {
		// A later deletion may have let another field take the same name.
		if first, found := names.LookupField(source, []byte(names.FieldName(source, field))); found && first == field {
			selection.Fields = append(selection.Fields, field)
		}
	}
	return selection
}

func cloneValue(value row.Value) row.Value {
	value.Text = slices.Clone(value.Text)
	return value
}

func compareReadings(operation string, actual, expected []testReading) error {
	for i := range min(len(actual), len(expected)) {
		if actual[i].series != expected[i].series || actual[i].timestamp != expected[i].timestamp || !actual[i].value.Equal(expected[i].value) {
			return fmt.Errorf("%s: reading %d = %v, expected %v", operation, i, actual[i], expected[i])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("%s: %d readings, expected %d", operation, len(actual), len(expected))
	}
	return nil
}

// checkReadings compares Read and Latest with the model.
func (m *model) checkReadings(reader *Reader, selection catalog.Selection, times row.TimeRange) error {
	names := reader.snapshot.Catalog()
	var expected, expectedLatest, actual, actualLatest []testReading
	for _, field := range selection.Fields {
		series := nameSeries(names, selection.Source, field)
		readings := m.listReadings(series, times, m.findFloor(series))
		expected, expectedLatest = append(expected, readings...), append(expectedLatest, readings[max(0, len(readings)-1):]...)
	}
	slices.SortFunc(expectedLatest, func(a, b testReading) int { return strings.Compare(a.series.field, b.series.field) })
	if err := reader.Read(selection, times, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		for i, timestamp := range timestamps {
			actual = append(actual, testReading{nameSeries(names, selection.Source, field), timestamp, cloneValue(values.Value(i))})
		}
		return nil
	}); err != nil {
		return err
	}
	if err := compareReadings(fmt.Sprintf("Read(%v, %v)", selection, times), actual, expected); err != nil {
		return err
	}
	if err := reader.Latest(selection, times, func(field row.FieldIndex, timestamp int64, value row.Value) error {
		actualLatest = append(actualLatest, testReading{nameSeries(names, selection.Source, field), timestamp, cloneValue(value)})
		return nil
	}); err != nil {
		return err
	}
	if err := compareReadings(fmt.Sprintf("Latest(%v, %v)", selection, times), actualLatest, expectedLatest); err != nil {
		return err
	}
	return checkLatestRow(reader, selection, times, expectedLatest)
}

func checkLatestRow(reader *Reader, selection catalog.Selection, times row.TimeRange, expected []testReading) error {
	latest, err := reader.FindLatestRow(selection, times)
	if err != nil {
		return err
	}
	names := reader.snapshot.Catalog()
	if expectedNames := names.ListNames(selection.Source, latest.Fields); latest.Names != expectedNames {
		return fmt.Errorf("FindLatestRow(%v, %v) has the names %q, expected %q", selection, times, latest.Names, expectedNames)
	}
	var actual []testReading
	for i, field := range latest.Fields {
		actual = append(actual, testReading{nameSeries(names, selection.Source, field), latest.Timestamps[i], latest.Values.Value(i)})
	}
	return compareReadings(fmt.Sprintf("FindLatestRow(%v, %v)", selection, times), actual, expected)
}

type testBucket struct {
	field   row.FieldIndex
	start   int64
	summary rollup.Summary
}

func (b testBucket) matches(other testBucket) bool {
	isClose := func(left, right float64) bool { return math.Abs(left-right) <= 1e-6*(1+math.Abs(left)) }
	left, right := b.summary, other.summary
	return b.field == other.field && b.start == other.start && left.Count == right.Count &&
		left.FirstTimestamp == right.FirstTimestamp && left.LastTimestamp == right.LastTimestamp &&
		left.First.Value().Equal(right.First.Value()) && left.Last.Value().Equal(right.Last.Value()) &&
		left.Min.Float64() == right.Min.Float64() && left.Max.Float64() == right.Max.Float64() &&
		isClose(left.Sum, right.Sum) && isClose(left.M2, right.M2)
}

// checkSummaries compares Summarize with aggregates over the model's readings.
func (m *model) checkSummaries(reader *Reader, selection catalog.Selection, times row.TimeRange, step int64) error {
	var expected, actual []testBucket
	for _, field := range selection.Fields {
		for _, reading := range m.listReadings(nameSeries(reader.snapshot.Catalog(), selection.Source, field), times, m.floors.Rollups) {
			start := times.Min
			if step > 0 {
				start = rollup.BucketStart(reading.timestamp, step)
			}
			if !rollup.IsNumeric(reading.value.Kind, reading.value.Bits) {
				continue
			}
			if last := len(expected) - 1; last < 0 || expected[last].field != field || expected[last].start != start {
				expected = append(expected, testBucket{field: field, start: start})
			}
			expected[len(expected)-1].summary.Add(reading.timestamp, reading.value)
		}
	}
	if err := reader.Summarize(selection, times, step, func(field row.FieldIndex, start int64, summary *rollup.Summary) error {
		actual = append(actual, testBucket{field, start, *summary})
		return nil
	}); err != nil {
		return err
	}
	for i := range min(len(actual), len(expected)) {
		if !actual[i].matches(expected[i]) {
			return fmt.Errorf("Summarize(%v, %v, %d): bucket %d = %+v, expected %+v", selection, times, step, i, actual[i], expected[i])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("Summarize(%v, %v, %d): %d buckets, expected %d", selection, times, step, len(actual), len(expected))
	}
	return nil
}

// checkAll compares every series with the model, over all time.
func (m *model) checkAll(snapshot *Snapshot) error {
	names, reader := snapshot.Catalog(), snapshot.NewReader()
	for series := range m.readings {
		source, isSourceKnown := names.LookupSource(makeSourceKey(series.source))
		if _, isFieldKnown := names.LookupField(source, []byte(series.field)); !isSourceKnown || !isFieldKnown {
			return fmt.Errorf("the catalog lacks %v", series)
		}
	}
	if names.SeriesCount() < len(m.readings) || snapshot.Floors() != m.floors {
		return fmt.Errorf("%d series and floors %v, expected %d and %v", names.SeriesCount(), snapshot.Floors(), len(m.readings), m.floors)
	}
	for source := range names.Sources() {
		if err := m.checkReadings(reader, selectAllFields(names, source), row.AllTime); err != nil {
			return err
		}
		if err := m.checkSummaries(reader, selectAllFields(names, source), row.AllTime, segment.Day); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) requireEqual(t testing.TB, store *Store) {
	t.Helper()
	snapshot := store.Snapshot()
	defer snapshot.Release()
	requireNoError(t, m.checkAll(snapshot))
}

// checkRandomQueries compares a few random selections, ranges and steps with the model.
func (m *model) checkRandomQueries(snapshot *Snapshot, workload *workload, random *rand.Rand) error {
	names, reader := snapshot.Catalog(), snapshot.NewReader()
	sources := slices.Collect(names.Sources())
	for range min(6, 6*len(sources)) {
		selection := selectAllFields(names, sources[random.IntN(len(sources))])
		selection.Fields = slices.DeleteFunc(selection.Fields, func(row.FieldIndex) bool { return random.IntN(2) == 0 })
		if len(selection.Fields) > 1 && random.IntN(2) == 0 { // One field takes its own, cached paths.
			selection.Fields = selection.Fields[:1]
		}
		times := workload.drawRange(random)
		steps := []int64{0, segment.TenMinutes, segment.Hour, 9 * segment.TenMinutes, segment.Day, 7 * segment.Day, 1 + random.Int64N(segment.Day)}
		floors := Floors{Readings: m.floors.Rollups, Rollups: m.floors.Rollups}
		for _, field := range selection.Fields {
			floors.Readings = max(floors.Readings, m.findFloor(nameSeries(names, selection.Source, field)))
		}
		if len(selection.Fields) == 0 {
			floors = m.floors
		}
		if archived := floors.ClipArchived(times); archived.Min <= archived.Max {
			times = row.TimeRange{Min: segment.LocateBucket(times.Min, segment.TenMinutes).Min, Max: segment.LocateBucket(times.Max, segment.TenMinutes).Max}
			steps = steps[:len(steps)-1]
		}
		if err := m.checkReadings(reader, selection, times); err != nil {
			return err
		}
		if err := m.checkSummaries(reader, selection, times, steps[random.IntN(len(steps))]); err != nil {
			return err
		}
		if err := m.checkScannedStrings(reader, selection, times); err != nil {
			return err
		}
		if err := m.checkScan(reader, selection, times, steps[1:], rand.New(rand.NewPCG(uint64(times.Min), 0))); err != nil {
			return err
		}
	}
	return nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
