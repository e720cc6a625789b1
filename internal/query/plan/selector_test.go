package plan

import (
	"reflect"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
)

func FuzzPlainSelectorEqualsParser(f *testing.F) {
	for _, text := range []string{
		`{turbine="t00412",_bucket=""}`, `power{farm="f 1,=}"}`, `power{__name__="a"}`, `{a=""}`, `{a="1",}`, `{}`, `{a="\""}`, `{a=~"b"}`,
		`{a="b"}}`, `{1a="b"}`, `{a="é"}`, `{a="b"c="d"}`, `{a="b"`, `inf{a="b"}`, `NaN{a="b"}`, `bool{a="b"}`, `{on="b",inf="c"}`, `a:b{a="b"}`,
	} {
		f.Add(text)
	}
	for _, keyword := range parser.Keywords() {
		f.Add(keyword + `{a="b"}`)
		f.Add(`{` + keyword + `="b"}`)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual := parsePlainSelector(text)
		if actual == nil {
			return
		}
		expected, err := selectorParser.ParseMetricSelector(text)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%q gives %v, expected %v and error %v", text, actual, expected, err)
		}
	})
}

func TestDashboardSelectorsArePlain(t *testing.T) {
	for _, text := range []string{`{turbine="t00412",_bucket=""}`, `wind_speed{farm="f003"}`} {
		if matchers := parsePlainSelector(text); len(matchers) != 2 {
			t.Errorf("%s gives %v, expected 2 matchers", text, matchers)
		}
	}
}
