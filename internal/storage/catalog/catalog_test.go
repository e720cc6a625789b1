package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

func makeKey(namesAndValues ...string) []byte {
	var sorted []row.Label
	for pair := range slices.Chunk(namesAndValues, 2) {
		sorted = append(sorted, row.Label{Name: pair[0], Value: pair[1]})
	}
	return row.AppendSourceKey(nil, sorted)
}

func defineField(catalog *Catalog, source row.SourceID, name []byte) row.FieldIndex {
	return catalog.DefineFields(nil, source, row.AppendName(nil, name))[0]
}

// recorder lists the series of a catalog in the order of their definition, as memtables do.
type recorder struct {
	*Catalog
	fields []series.Range
}

func (r *recorder) encodeBetween(from, to Mark) []byte {
	return r.AppendDefinitions(nil, from, to, r.fields[from.Series:to.Series])
}

// defineRandomSeries interleaves definitions. The first sources outgrow scannedFieldCount.
func defineRandomSeries(catalog *recorder, random *rand.Rand, count int) {
	for range count {
		turbine, nameCount := random.IntN(60), 12
		if random.IntN(2) == 0 {
			turbine, nameCount = random.IntN(2), 300
		}
		key := makeKey("farm", fmt.Sprint("f", turbine/10), "turbine", fmt.Sprint("t", turbine))
		if turbine%7 == 6 {
			key = makeKey("turbine", fmt.Sprint("t", turbine))
		}
		source := catalog.DefineSource(key)
		id := series.MakeID(source, defineField(catalog.Catalog, source, fmt.Append(nil, "s", random.IntN(nameCount))))
		if int(catalog.Mark().Series) > len(catalog.fields) {
			catalog.fields = append(catalog.fields, series.Range{First: id, Last: id})
		}
	}
}

func makeRandomSelector(random *rand.Rand) (matchers []*labels.Matcher) {
	for range random.IntN(4) {
		name := []string{row.FieldLabel, "farm", "turbine", "absent"}[random.IntN(4)]
		prefix := map[string]string{row.FieldLabel: "s", "farm": "f", "turbine": "t"}[name]
		values := []string{"", ".*", ".+", prefix + "1", prefix + "200", prefix + "1.*", prefix + "0|" + prefix + "3|" + prefix + "0", prefix + "2|"}
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(random.IntN(4)), name, values[random.IntN(len(values))]))
	}
	return matchers
}

func listSelected(catalog *Catalog, selectors [][]*labels.Matcher) (series [][2]int) {
	catalog.Select(selectors, func(selection Selection) bool {
		for _, field := range selection.Fields {
			series = append(series, [2]int{int(selection.Source), int(field)})
		}
		return true
	})
	return series
}

func listByFullScan(catalog *Catalog, selectors [][]*labels.Matcher) (series [][2]int) {
	for source := range catalog.Sources() {
		values := map[string]string{}
		_ = row.VisitLabels(catalog.SourceKey(source), func(name, value []byte) { values[string(name)] = string(value) })
		for field := range catalog.FieldCount(source) {
			values[row.FieldLabel] = catalog.FieldName(source, row.FieldIndex(field))
			if !catalog.Dropped().Contains(source, row.FieldIndex(field)) && slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
				return !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(values[matcher.Name]) })
			}) {
				series = append(series, [2]int{int(source), field})
			}
		}
	}
	return series
}

func TestDefinitionsMatchMap(t *testing.T) {
	random, catalog := rand.New(rand.NewPCG(1, 0)), New()
	expected := map[row.SourceID][]string{}
	for range 20000 {
		source := catalog.DefineSource(makeKey("turbine", fmt.Sprint(random.IntN(30))))
		name := fmt.Sprint("s", random.IntN(400))
		index := slices.Index(expected[source], name)
		if _, ok := catalog.LookupField(source, []byte(name)); ok != (index >= 0) {
			t.Fatalf("LookupField(%d, %q) found = %v, expected index %d", source, name, ok, index)
		}
		if index < 0 {
			index, expected[source] = len(expected[source]), append(expected[source], name)
		}
		if actual := defineField(catalog, source, []byte(name)); int(actual) != index || catalog.FieldName(source, actual) != name {
			t.Fatalf("DefineField(%d, %q) = %d, expected %d", source, name, actual, index)
		}
	}
	var values []string
	catalog.VisitLabelValues("turbine", func(value string) { values = append(values, value) })
	catalog.VisitLabelNames(func(name string) { values = append(values, name) })
	if catalog.SourceCount() != 30 || len(values) != 32 {
		t.Fatalf("%d sources with label values and names %q, expected 30 and 32", catalog.SourceCount(), values)
	}
}

func TestDefineFieldsMatchesDefineField(t *testing.T) {
	random, catalog, reference := rand.New(rand.NewPCG(1, 0)), New(), New()
	for range 3000 {
		// The longest keys exceed a text chunk.
		key := makeKey("turbine", fmt.Sprintf("%0*d", random.IntN(8)*maxTextChunkBytes/5, random.IntN(10)))
		source := catalog.DefineSource(key)
		if expected := reference.DefineSource(key); source != expected || !slices.Equal(catalog.SourceKey(source), key) {
			t.Fatalf("source %d has a key of %d bytes, expected source %d with %d", source, len(catalog.SourceKey(source)), expected, len(key))
		}
		var names []byte
		var expected []row.FieldIndex
		for number := random.IntN(3); number < 200; number += random.IntN(9) - 1 { // With gaps, repeats and reversals.
			name := fmt.Append(nil, "s", number)
			names, expected = row.AppendName(names, name), append(expected, defineField(reference, source, name))
		}
		if actual := catalog.DefineFields(nil, source, names); !slices.Equal(actual, expected) {
			t.Fatalf("DefineFields(%q) = %v, expected %v", names, actual, expected)
		}
	}
}

func TestSelectMatchesFullScan(t *testing.T) {
	for seed := range uint64(40) {
		random, catalog := rand.New(rand.NewPCG(seed, 0)), New()
		defineRandomSeries(&recorder{Catalog: catalog}, random, random.IntN(1500))
		for range 100 {
			selectors := make([][]*labels.Matcher, 1+random.IntN(2)*random.IntN(4))
			for index := range selectors {
				selectors[index] = makeRandomSelector(random)
			}
			if actual, expected := listSelected(catalog, selectors), listByFullScan(catalog, selectors); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: Select(%v) = %v, expected %v", seed, selectors, actual, expected)
			}
		}
	}
}

func TestOverlappingDefinitionsRebuildCatalog(t *testing.T) {
	random, original := rand.New(rand.NewPCG(2, 0)), &recorder{Catalog: New()}
	marks := []Mark{{}}
	var parts [][]byte
	for range 8 {
		defineRandomSeries(original, random, 100)
		parts = append(parts, original.encodeBetween(marks[max(0, len(marks)-1-random.IntN(2))], original.Mark()))
		marks = append(marks, original.Mark())
	}
	expected, loaded := original.encodeBetween(Mark{}, original.Mark()), New()
	if err := loaded.LoadDefinitions(parts[4]); !errors.Is(err, ErrInvalidDefinitions) {
		t.Fatalf("loading past a gap returned %v", err)
	}
	for _, part := range slices.Concat(parts, parts) {
		if err := loaded.LoadDefinitions(part); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := MergeDefinitions(parts)
	if err != nil || !bytes.Equal(merged, expected) || !slices.Equal(listNames(loaded), listNames(original.Catalog)) {
		t.Fatalf("merged or loaded definitions differ from the original; error %v", err)
	}
	if from, to, err := DefinitionsRange(merged); err != nil || from != (Mark{}) || to != original.Mark() {
		t.Fatalf("DefinitionsRange = %v, %v, %v, expected the whole catalog %v", from, to, err, original.Mark())
	}
	if _, err := MergeDefinitions([][]byte{parts[0], parts[5]}); !errors.Is(err, ErrInvalidDefinitions) {
		t.Fatalf("merging across a gap returned %v", err)
	}
	other := New()
	other.DefineSource(makeKey("other", "source"))
	if err := other.LoadDefinitions(merged); !errors.Is(err, ErrInvalidDefinitions) || other.Mark() != (Mark{Sources: 1}) {
		t.Fatalf("loading a conflict returned %v and left %+v", err, other.Mark())
	}
}

func TestReadersSeeEarlierDefinitionsDuringWrites(t *testing.T) {
	catalog, complete := New(), &recorder{Catalog: New()}
	defineRandomSeries(complete, rand.New(rand.NewPCG(3, 0)), 20000)
	var readers sync.WaitGroup
	for seed := range uint64(2) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 200 {
				prefix, selectors := New(), [][]*labels.Matcher{makeRandomSelector(random)}
				if err := prefix.LoadDefinitions(complete.encodeBetween(Mark{}, catalog.Mark())); err != nil {
					t.Error(err)
				}
				actual := listSelected(catalog, selectors)
				for _, series := range listSelected(prefix, selectors) {
					if !slices.Contains(actual, series) {
						t.Errorf("Select(%v) omits series %v", selectors, series)
					}
				}
			}
		})
	}
	defineRandomSeries(&recorder{Catalog: catalog}, rand.New(rand.NewPCG(3, 0)), 20000)
	readers.Wait()
}

func FuzzLoadDefinitions(f *testing.F) {
	original := &recorder{Catalog: New()}
	defineRandomSeries(original, rand.New(rand.NewPCG(4, 0)), 10)
	f.Add(original.encodeBetween(Mark{}, original.Mark()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		catalog := New()
		_, _ = MergeDefinitions([][]byte{encoded, encoded})
		if catalog.LoadDefinitions(encoded) == nil && len(listSelected(catalog, [][]*labels.Matcher{nil})) != catalog.SeriesCount() {
			t.Fatalf("an empty selector does not select all %d series", catalog.SeriesCount())
		}
	})
}

func BenchmarkDefine(b *testing.B) {
	for _, shape := range [][2]int{{250, 67}, {170000, 1}, {4, 4000}} {
		keys := make([][]byte, shape[0])
		var names []byte
		var fields []row.FieldIndex
		for index := range keys {
			keys[index] = makeKey("_measurement", "turbine", "farm", fmt.Sprint("f", index/100), "turbine", fmt.Sprint("t", index))
		}
		for index := range shape[1] {
			names = row.AppendName(names, fmt.Append(nil, "sensor_", index))
		}
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				catalog := New()
				for _, key := range keys {
					source := catalog.DefineSource(key)
					fields = catalog.DefineFields(fields[:0], source, names)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shape[0]*shape[1]), "ns/series")
		})
	}
}
