package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestLongListsRestrictATag(t *testing.T) {
	var names []string
	for index := range 1000 {
		names = append(names, fmt.Sprint("t", index))
	}
	list := strings.Join(names, "|")
	for pattern, expected := range map[string][]string{
		list:                  names,
		"(" + list + `|a\.b)`: append(slices.Clone(names), "a.b"),
		list + "|a.b":         nil,
		list + `|a\|b`:        nil,
		list + `|\d`:          nil,
		"(?i)" + list:         nil,
		"(" + list + ")|(a)":  nil,
	} {
		if actual := findLabelValues([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "turbine", pattern)}, "turbine"); !slices.Equal(actual, expected) {
			t.Errorf("%.10s...%s gave %d values, expected %d", pattern, pattern[len(pattern)-10:], len(actual), len(expected))
		}
	}
}
