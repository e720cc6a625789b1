package rollup

import "math"

// The loops of this file touch every reading. Their vector versions differ only in rounding.

const vectorLanes = 4

// intervalSums describes the intervals between neighboring readings.
type intervalSums struct {
	longestGap        int64
	leading, trailing float64 // Of each interval's first and last value, in value-nanoseconds.
}

// sumIntervals sets sums from the leading readings, at least one, and returns their number. It stops before a
// timestamp above limit, a gap above maxGap or a NaN.
func sumIntervals(sums *intervalSums, timestamps []int64, floats []float64, limit, maxGap int64) (count int) {
	*sums = intervalSums{}
	floats = floats[:len(timestamps)]
	count = 1
	if hasVectorKernels && len(timestamps) > vectorLanes {
		count = sumIntervalsAVX2(sums, timestamps, floats, limit, maxGap)
	}
	longestGap, leading, trailing := sums.longestGap, sums.leading, sums.trailing
	for ; count < len(timestamps); count++ {
		gap := timestamps[count] - timestamps[count-1]
		if timestamps[count] > limit || gap > maxGap || math.IsNaN(floats[count]) {
			break
		}
		longestGap = max(longestGap, gap)
		leading += floats[count-1] * float64(gap)
		trailing += floats[count] * float64(gap)
	}
	*sums = intervalSums{longestGap: longestGap, leading: leading, trailing: trailing}
	return count
}

// sumDirections returns the sums of ComputeDirection.
func sumDirections(degrees []float64) (sineSum, cosineSum float64) {
	if count := len(degrees) &^ (vectorLanes - 1); hasVectorKernels && count > 0 {
		if sines, cosines, isExact := sumDirectionsAVX2(degrees[:count]); isExact {
			sineSum = sines
			cosineSum = cosines
			degrees = degrees[count:]
		}
	}
	for _, angle := range degrees {
		sine, cosine := ComputeDirection(angle)
		sineSum += sine
		cosineSum += cosine
	}
	return sineSum, cosineSum
}
