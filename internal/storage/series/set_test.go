package series

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const testSourceCount, testFieldCount = 6, 5

func drawSet(random *rand.Rand, members map[ID]bool) (set Set) {
	for source := range row.SourceID(testSourceCount) {
		isWhole := random.IntN(4) == 0
		var fields []row.FieldIndex
		for field := range row.FieldIndex(testFieldCount) {
			if isWhole || random.IntN(4) == 0 {
				fields = append(fields, field)
				members[MakeID(source, field)] = true
			}
		}
		set = set.AddFields(source, fields)
		if isWhole {
			set = set.Union(Set{MakeSourceRange(source)})
			members[MakeID(source, testFieldCount)] = true
		}
	}
	return set
}

func TestUnionMatchesMap(t *testing.T) {
	for seed := range uint64(500) {
		random, members := rand.New(rand.NewPCG(seed, 0)), map[ID]bool{}
		set := drawSet(random, members).Union(drawSet(random, members))
		if decoded, isValid := Decode(set.Append(nil)); !isValid || !slices.Equal(decoded, set) {
			t.Fatalf("seed %d: decoded %v, expected %v", seed, decoded, set)
		}
		for source := range row.SourceID(testSourceCount) {
			var expected []row.FieldIndex
			for field := range row.FieldIndex(testFieldCount) {
				if members[MakeID(source, field)] {
					expected = append(expected, field)
				}
				if set.Contains(source, field) != members[MakeID(source, field)] {
					t.Fatalf("seed %d: %v is wrong about field %d of source %d", seed, set, field, source)
				}
			}
			actual, coverage := set.AppendFields(nil, source, testFieldCount), set.FindCoverage(source)
			if !slices.Equal(actual, expected) || (coverage == NoField) != (expected == nil) || (coverage == AllFields) != members[MakeID(source, testFieldCount)] {
				t.Fatalf("seed %d: source %d has fields %v and coverage %d, expected fields %v", seed, source, actual, coverage, expected)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(drawSet(rand.New(rand.NewPCG(1, 0)), map[ID]bool{}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		set, isValid := Decode(encoded)
		var rebuilt Set
		for _, ids := range set {
			rebuilt = rebuilt.Add(ids)
		}
		if isValid && !slices.Equal(rebuilt, set) {
			t.Fatalf("decoded %v, whose ranges overlap or adjoin", set)
		}
	})
}
