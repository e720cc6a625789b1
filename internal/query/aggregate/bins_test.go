package aggregate

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A sensor with a resolution of 0.1 has half of its readings on the edges of bins of width 0.2.
func TestBinIncludesItsDecimalLowerEdge(t *testing.T) {
	for _, widthThousandths := range []int64{10, 50, 100, 200, 300, 500, 2000} {
		b := &binner{Evaluator: &Evaluator{plan: &Plan{}}}
		b.plan.aggregation.BinWidth = float64(widthThousandths) / 1000
		for expected := int64(-2000); expected <= 2000; expected++ {
			edge := float64(expected*widthThousandths-widthThousandths/2) / 1000
			var values codec.Column
			for _, number := range []float64{edge, edge - 1e-9} {
				values.Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(number)})
			}
			var actual [2]int64
			if err := b.locateBins(actual[:], nil, &values); err != nil || actual != [2]int64{expected, expected - 1} {
				t.Fatalf("with bin_width = %v, %v and the value below it have the bins %v and the error %v, expected %d and %d",
					b.plan.aggregation.BinWidth, edge, actual, err, expected, expected-1)
			}
		}
	}
}
