package aggregate

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Readings of one sign have no cancellation, so only splitAtEdge protects the window after a large edge reading.
func TestDominantEdgeReadingIsNotSubtractedFromASum(t *testing.T) {
	for first, expected := range map[float64]bool{9e8: false, 9e18: false, 2e-8: true} {
		for _, function := range []WindowFunction{WindowSum, WindowMean} {
			windows := Windows{Step: 600_000, Length: 600_000, Count: 2, Function: function}
			plan, err := NewPlan(Aggregation{}, windows, convertWindow(-600_000, 600_000), 0)
			if err != nil {
				t.Fatal(err)
			}
			var summary rollup.Summary
			summary.Add(0, row.FloatValue(first))
			summary.Add(1e9, row.FloatValue(1e-8))
			w := NewEvaluator(plan, nil).windower
			if actual := w.splitAtEdge(w.openPane(0), &summary); actual != expected {
				t.Errorf("splitAtEdge returned %v for the edge reading %v, expected %v", actual, first, expected)
			}
		}
	}
}

func TestCancelingDecimalsSumToZero(t *testing.T) {
	var sum rollup.DecimalSum
	for _, number := range []float64{0.1, 0.2, -0.25, -0.05} {
		kind, bits := row.CompactFloat(number)
		sum.AddNumber(rollup.Number{Kind: kind, Bits: bits}, 1)
	}
	if actual := sum.ComputeTotal(); actual != 0 {
		t.Errorf("the sum is %v, expected 0", actual)
	}
}
