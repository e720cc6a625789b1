package rollup

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestSumIsInfiniteOnlyBeyondTheGreatestFloat(t *testing.T) {
	for signs, expected := range map[string]float64{"+----++++": math.MaxFloat64, "-++++----": -math.MaxFloat64, "+----+++++": math.Inf(1)} {
		var summary Summary
		for index, sign := range signs {
			summary.Add(int64(index), row.FloatValue(map[rune]float64{'+': math.MaxFloat64, '-': -math.MaxFloat64}[sign]))
		}
		if actual := summary.Total(); actual != expected {
			t.Errorf("the sum of the greatest floats with the signs %s is %v, expected %v", signs, actual, expected)
		}
	}
}
