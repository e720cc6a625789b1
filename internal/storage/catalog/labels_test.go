package catalog

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

func TestLabelListsOmitDroppedSeriesBeforeACompaction(t *testing.T) {
	names := New()
	define := func(field string, labels ...row.Label) row.SourceID {
		source := names.DefineSource(row.AppendSourceKey(nil, labels))
		names.DefineFields(nil, source, row.AppendName(row.AppendName(nil, "power"), field))
		return source
	}
	farm := row.Label{Name: "farm", Value: "a"}
	kept := define("pitch", farm, row.Label{Name: "turbine", Value: "t1"})
	dropped := define("yaw", farm, row.Label{Name: "mast", Value: "m"}, row.Label{Name: "turbine", Value: "t2"})
	emptied := define("yaw", farm, row.Label{Name: "turbine", Value: "t3"})
	names = names.Drop(series.Set{}.AddFields(kept, []row.FieldIndex{1}).Add(series.MakeSourceRange(dropped)).AddFields(emptied, []row.FieldIndex{0, 1}))

	var actual []string
	collect := func(text string) { actual = append(actual, text) }
	names.VisitLabelNames(collect)
	for _, label := range []string{row.FieldLabel, "farm", "mast", "turbine"} {
		names.VisitLabelValues(label, collect)
	}
	if expected := []string{row.FieldLabel, "farm", "turbine", "power", "a", "t1"}; !slices.Equal(actual, expected) {
		t.Fatalf("the lists have %v, expected %v", actual, expected)
	}
}
