package scope

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestMergedSelectorsHaveTheSameSeries(t *testing.T) {
	values := []string{"", "a", "A", "b", "ab", "a|b", ".", ".*", "a\n", "(", `\`, "é", "\ufffd", "\xff"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		selectors := make([][]*labels.Matcher, 1+random.IntN(12))
		for index := range selectors {
			for range 1 + random.IntN(2) {
				matchType := []labels.MatchType{labels.MatchEqual, labels.MatchEqual, labels.MatchEqual, labels.MatchNotEqual}[random.IntN(4)]
				name := []string{"farm", row.FieldLabel}[random.IntN(2)]
				selectors[index] = append(selectors[index], labels.MustNewMatcher(matchType, name, values[random.IntN(len(values))]))
			}
		}
		original := New(selectors)
		merged := original.MergeSelectors()
		if actual := string(AppendSelectors(nil, original.Selectors())); actual != original.Key() {
			t.Fatalf("the scope has changed to %q, expected %q", actual, original.Key())
		}
		for _, farm := range values {
			for _, field := range values {
				key := row.AppendLabel(nil, "farm", farm)
				if actual, expected := merged.ContainsSeries(key, field), original.ContainsSeries(key, field); actual != expected {
					t.Fatalf("%v contains farm %q and field %q: %t, expected %t as in %v", merged.Selectors(), farm, field, actual, expected, selectors)
				}
			}
		}
	}
}

func TestListsOfFarmsAndOfTurbinesMergeIntoOneSelectorEach(t *testing.T) {
	var selectors [][]*labels.Matcher
	for index := range 50 {
		name := fmt.Sprint("n", index)
		selectors = append(selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "farm", name)},
			[]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "farm", "other"), labels.MustNewMatcher(labels.MatchEqual, "turbine", name)})
	}
	if merged := New(selectors).MergeSelectors().Selectors(); len(merged) != 2 {
		t.Errorf("the merged selectors are %v, expected 2", merged)
	}
}
