package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

var everySeries = [][]*labels.Matcher{nil}

func listNames(catalog *Catalog) (names []string) {
	catalog.Select(everySeries, func(selection Selection) bool {
		for _, field := range selection.Fields {
			names = append(names, fmt.Sprintf("%d/%d %q %s", selection.Source, field, catalog.SourceKey(selection.Source), catalog.FieldName(selection.Source, field)))
		}
		return true
	})
	return names
}

// One replica never compacts, one compacts between definitions, and one loads the definitions with all drops known.
func TestDropsGiveEqualIDsInEveryShape(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		plain, compacted := &recorder{Catalog: New()}, &recorder{Catalog: New()}
		defineInBoth := func() {
			roundSeed := random.Uint64()
			defineRandomSeries(plain, rand.New(rand.NewPCG(roundSeed, 0)), 400)
			defineRandomSeries(compacted, rand.New(rand.NewPCG(roundSeed, 0)), 400)
		}
		dropInBoth := func() {
			resolver := Resolver{Selectors: [][]*labels.Matcher{makeRandomSelector(random), makeRandomSelector(random)}}
			for range 2 {
				defineInBoth()
				if err := resolver.Update(t.Context(), compacted.Catalog); err != nil {
					t.Fatal(err)
				}
			}
			before, expectedCount := plain.Catalog, plain.SeriesCount()-len(listByFullScan(plain.Catalog, resolver.Selectors))
			namesBefore := listNames(before)
			dropped := compacted.WidenToSources(resolver.Matched)
			plain.Catalog, compacted.Catalog = plain.Drop(dropped), compacted.Drop(dropped)
			if plain.SeriesCount() != expectedCount || len(listSelected(plain.Catalog, resolver.Selectors)) > 0 || !slices.Equal(listNames(before), namesBefore) {
				t.Fatalf("seed %d: %d series remain after dropping %v, expected %d", seed, plain.SeriesCount(), resolver.Selectors, expectedCount)
			}
		}
		for range 4 {
			dropInBoth()
			compaction := compacted.BeginCompaction()
			dropInBoth()
			defineInBoth()
			compacted.Catalog = compaction.Finish(compacted.Catalog)
		}
		loaded := New().Drop(plain.Dropped())
		if err := loaded.LoadDefinitions(plain.encodeBetween(Mark{}, plain.Mark())); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		selectors, expected := [][]*labels.Matcher{makeRandomSelector(random)}, listNames(plain.Catalog)
		for _, other := range []*Catalog{plain.Catalog, compacted.Catalog, loaded} {
			if !slices.Equal(listNames(other), expected) || other.Mark() != plain.Mark() || other.SeriesCount() != len(expected) ||
				!slices.Equal(listSelected(other, selectors), listByFullScan(plain.Catalog, selectors)) {
				t.Fatalf("seed %d: a catalog has %d series at %+v, expected %d at %+v", seed, other.SeriesCount(), other.Mark(), len(expected), plain.Mark())
			}
		}
	}
}

func TestUniqueTagIsNamedAndItsMemoryIsFreed(t *testing.T) {
	catalog := New()
	var names []byte
	for field := range 67 {
		names = row.AppendName(names, fmt.Append(nil, "sensor_", field))
	}
	catalog.DefineFields(nil, catalog.DefineSource(makeKey("turbine", "t0")), names)
	initialBytes, estimatedBytes := catalog.SizeBytes(), int64(0)
	const sourceCount = 20000
	for number := range sourceCount {
		key := makeKey("request", fmt.Sprint(number), "turbine", fmt.Sprint("t", number%250))
		estimatedBytes += EstimateSourceBytes(key)
		catalog.DefineFields(nil, catalog.DefineSource(key), names)
	}
	if actual := catalog.FindWidestLabel(); actual != (Cardinality{"request", sourceCount}) {
		t.Fatalf("the widest label is %+v", actual)
	}
	if catalog.SizeBytes() > estimatedBytes {
		t.Fatalf("%d sources with equal fields take %d bytes, expected at most %d", sourceCount, catalog.SizeBytes(), estimatedBytes)
	}
	catalog = catalog.Drop(series.Set{{First: series.MakeID(1, 0), Last: series.MakeSourceRange(sourceCount).Last}})
	catalog = catalog.BeginCompaction().Finish(catalog)
	if catalog.SizeBytes() > initialBytes+100 || catalog.SeriesCount() != 67 || catalog.FindWidestLabel().Label != row.FieldLabel {
		t.Fatalf("%d bytes and %d series remain, expected %d and 67", catalog.SizeBytes(), catalog.SeriesCount(), initialBytes)
	}
	if source := catalog.DefineSource(makeKey("request", "0", "turbine", "t0")); source != sourceCount+1 {
		t.Fatalf("a dropped key has the ID %d, expected the unused %d", source, sourceCount+1)
	}
}
