package plan_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

func TestListOfAllTurbinesIsAccepted(t *testing.T) {
	for _, format := range []string{"WTG-%05d", "north.wtg(%d)", "é.%dè|x"} {
		var listed []string
		for index := range 33_333 {
			if index%10 != 7 {
				listed = append(listed, regexp.QuoteMeta(fmt.Sprintf(format, index)))
			}
		}
		text := formatRegexpSelector("(" + strings.Join(listed, "|") + ")")
		selectors, err := plan.ParseSelectors([]string{plan.SimplifyLiteralLists(text)})
		if err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		for index := range 34_000 {
			name := fmt.Sprintf(format, index)
			if expected := index < 33_333 && index%10 != 7; selectors[0][0].Matches(name) != expected || selectors[0][0].Matches(name[1:]) {
				t.Fatalf("the list matches %q: %t, expected %t, and no match without its first byte", name, !expected, expected)
			}
		}
	}
}

func TestSimplifiedListKeepsTheEscapeOfAReplacementCharacter(t *testing.T) {
	text := `{turbine=~"` + listTurbineNames(100) + `|t\ufffd"}`
	selectors, err := plan.ParseSelectors([]string{plan.SimplifyLiteralLists(text)})
	if err != nil || !selectors[0][0].Matches("t\ufffd") {
		t.Errorf("the selectors are %.100v and the error is %v, expected a match of U+FFFD", selectors, err)
	}
}

func TestOtherPatternsAreNotSimplified(t *testing.T) {
	list := listTurbineNames(100)
	for _, text := range []string{
		formatRegexpSelector("(" + list + ")|(a)"), formatRegexpSelector("(" + list + `|\d)`), formatRegexpSelector("(?i:" + list + ")"),
		formatRegexpSelector("(" + list + `\)`), `{turbine="(` + list + `)"}`, `label_replace(a, "b", "$1", "c", "(` + list + `)")`,
	} {
		if actual := plan.SimplifyLiteralLists(text); actual != text {
			t.Errorf("%s became %s", text, actual)
		}
	}
}
