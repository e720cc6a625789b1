package aggregate

import (
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// newQuantileFunction returns quantile_over_time by selection, which is linear in the window's length, whereas
// Prometheus sorts. The quantile must lie in [0, 1]. Windows with a NaN are left to Prometheus.
func newQuantileFunction(general promql.FunctionCall) promql.FunctionCall {
	var values []float64
	return func(scalars []promql.Vector, window promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		values = values[:0]
		for _, point := range window[0].Floats {
			values = append(values, point.F)
			if math.IsNaN(point.F) {
				return general(scalars, window, arguments, helper)
			}
		}
		rank, weight := math.Modf(scalars[0][0].F * float64(len(values)-1))
		selectRank(values, int(rank))
		result := values[int(rank)]
		if weight > 0 {
			result = result*(1-weight) + slices.Min(values[int(rank)+1:])*weight
		}
		return append(helper.Out, promql.Sample{F: result}), nil
	}
}

// selectRank permutes values so that no value before the index rank is greater than the one there, and none after it is less.
func selectRank(values []float64, rank int) {
	// The bound on the rounds makes the worst case that of sorting.
	for rounds := 2 * bits.Len(uint(len(values))); rounds > 0 && len(values) > 8; rounds-- {
		first := values[0]
		middle := values[len(values)/2]
		last := values[len(values)-1]
		pivot := max(min(first, middle), min(max(first, middle), last))
		end := partitionBelow(values, pivot)
		if end == 0 { // The pivot is the minimum, so its copies go first.
			end = partitionBelow(values, math.Nextafter(pivot, math.Inf(1)))
			if rank < end {
				return
			}
		}
		if rank < end {
			values = values[:end]
		} else {
			values = values[end:]
			rank -= end
		}
	}
	slices.Sort(values)
}

// partitionBelow moves the values below pivot to the front and returns their number. It has no unpredictable branch.
func partitionBelow(values []float64, pivot float64) (count int) {
	for index, value := range values {
		values[index], values[count] = values[count], value
		increment := 0
		if value < pivot {
			increment = 1
		}
		count += increment
	}
	return count
}
