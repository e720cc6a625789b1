package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// fieldModel assigns the field indexes of source 0 without a catalog.
type fieldModel struct {
	indexByName map[string]row.FieldIndex
	fieldCount  int
}

func (m *fieldModel) defineFields(t *testing.T, catalog *Catalog, random *rand.Rand) {
	var names []byte
	var expected []row.FieldIndex
	for number := range 400 {
		if random.IntN(4) > 0 {
			continue
		}
		name := fmt.Sprint("field", number)
		if _, exists := m.indexByName[name]; !exists {
			m.indexByName[name] = row.FieldIndex(m.fieldCount)
			m.fieldCount++
		}
		names = row.AppendName(names, []byte(name))
		expected = append(expected, m.indexByName[name])
	}
	if actual := catalog.DefineFields(nil, 0, names); !slices.Equal(actual, expected) {
		t.Fatalf("DefineFields returned %v, expected %v", actual, expected)
	}
}

func (m *fieldModel) dropFields(catalog *Catalog, random *rand.Rand) *Catalog {
	var fields []row.FieldIndex
	percentage := random.IntN(100)
	for _, name := range slices.Sorted(maps.Keys(m.indexByName)) {
		if random.IntN(100) < percentage {
			fields = append(fields, m.indexByName[name])
			delete(m.indexByName, name)
		}
	}
	slices.Sort(fields)
	return catalog.Drop(series.Set{}.AddFields(0, fields))
}

func (m *fieldModel) requireEqual(t *testing.T, catalog *Catalog) {
	t.Helper()
	var selected, visited []row.FieldIndex
	catalog.Select(everySeries, func(selection Selection) bool { selected = slices.Clone(selection.Fields); return true })
	catalog.VisitSet(series.Set{series.MakeSourceRange(0)}, func(selection Selection) bool { visited = slices.Clone(selection.Fields); return true })
	expected := slices.Sorted(maps.Values(m.indexByName))
	if !slices.Equal(selected, expected) || !slices.Equal(visited, expected) || catalog.SeriesCount() != len(expected) ||
		catalog.FieldCount(0) != m.fieldCount || catalog.MaxFieldCount() != m.fieldCount {
		t.Fatalf("the catalog has %d series with %d indexes, selects %v and visits %v; expected %v of %d indexes",
			catalog.SeriesCount(), catalog.FieldCount(0), selected, visited, expected, m.fieldCount)
	}
	sourceHash := row.HashSource(0, row.HashName(catalog.SourceKey(0)))
	for number := range 400 {
		name := fmt.Sprint("field", number)
		expected, exists := m.indexByName[name]
		if actual, found := catalog.LookupField(0, []byte(name)); found != exists || exists && actual != expected {
			t.Fatalf("LookupField of %s returned %d and %t, expected %d and %t", name, actual, found, expected, exists)
		}
		if !exists {
			continue
		}
		named := row.AppendNamedRow(nil, catalog.SourceKey(0), 1, row.NamedField{Name: name, Value: row.IntValue(1)})
		checksum, _ := catalog.ChecksumRow(row.AppendResolvedRow(nil, named, 0, []row.FieldIndex{expected}))
		if actual := catalog.FieldName(0, expected); actual != name || checksum != sourceHash.ChecksumField(expected, row.HashName([]byte(name))) {
			t.Fatalf("field %d has the name %q and the checksum %x, expected those of %s", expected, actual, checksum, name)
		}
	}
}

func TestFieldsKeepTheirIndexesWhenOthersAreRemoved(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		model := &fieldModel{indexByName: map[string]row.FieldIndex{}}
		catalog := New()
		catalog.DefineSource(makeKey("turbine", "t0"))
		var blocks [][]byte
		var previous Mark
		defineFields := func() {
			first := row.FieldIndex(model.fieldCount)
			model.defineFields(t, catalog, random)
			added := series.Range{First: series.MakeID(0, first), Last: series.MakeID(0, row.FieldIndex(model.fieldCount-1))}
			blocks = append(blocks, catalog.AppendDefinitions(nil, previous, catalog.Mark(), []series.Range{added}))
			previous = catalog.Mark()
			model.requireEqual(t, catalog)
		}
		for range 10 {
			defineFields()
			defineFields()
			catalog = model.dropFields(catalog, random)
			compaction := catalog.BeginCompaction()
			defineFields()
			if random.IntN(2) == 0 {
				catalog = model.dropFields(catalog, random)
			}
			catalog = compaction.Finish(catalog)
			model.requireEqual(t, catalog)
		}
		loaded := New().Drop(catalog.Dropped())
		for _, block := range blocks {
			if err := loaded.LoadDefinitions(block); err != nil {
				t.Fatal(err)
			}
			if random.IntN(3) == 0 {
				loaded = loaded.BeginCompaction().Finish(loaded)
			}
		}
		model.requireEqual(t, loaded)
		model.defineFields(t, loaded, random)
	}
}
