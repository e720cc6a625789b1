package dashboard

import (
	"cmp"
	"math"
	"slices"
)

func sumValues(samples []sample) (sum float64) {
	for _, current := range samples {
		sum += current.value
	}
	return sum
}

func compareValues(a, b sample) int { return cmp.Compare(a.value, b.value) }

func computeDeviation(samples []sample) float64 {
	mean := sumValues(samples) / float64(len(samples))
	var squares float64
	for _, current := range samples {
		squares += (current.value - mean) * (current.value - mean)
	}
	return math.Sqrt(squares / float64(len(samples)))
}

// functions reduce at least one sample. Each is a function of the native API and, apart from mean, of PromQL.
var functions = map[string]func([]sample) float64{
	"count":  func(samples []sample) float64 { return float64(len(samples)) },
	"sum":    sumValues,
	"mean":   func(samples []sample) float64 { return sumValues(samples) / float64(len(samples)) },
	"min":    func(samples []sample) float64 { return slices.MinFunc(samples, compareValues).value },
	"max":    func(samples []sample) float64 { return slices.MaxFunc(samples, compareValues).value },
	"last":   func(samples []sample) float64 { return samples[len(samples)-1].value },
	"stddev": computeDeviation,
}

var (
	// weightedFunctions belong to the native API, and counterFunctions to PromQL.
	weightedFunctions = []string{"integral", "coverage", "time_weighted_mean"}
	counterFunctions  = []string{"rate", "increase", "delta"}
)

// gapFunction gives one sample per gap, whose value is the gap's end.
const gapFunction = "gaps"

// areEqual allows for the order of summation, where the query sums. NaN stands for null.
func (q *query) areEqual(a, b sample) bool {
	tolerance := 0.0
	switch q.function {
	case "sum", "mean":
		tolerance = 1e-12 * math.Abs(b.value)
	case "p5", "p50", "p99":
		tolerance = 1e-3 * math.Abs(b.value)
	case "max":
		if q.binsMeans {
			tolerance = 1e-12 * math.Abs(b.value)
		}
	case "seconds", "stddev", "integral", "coverage", "time_weighted_mean", "rate", "increase", "delta":
		tolerance = 1e-9 * math.Abs(b.value)
	}
	return a.time == b.time && (math.Abs(a.value-b.value) <= tolerance || math.IsNaN(a.value) && math.IsNaN(b.value))
}

func (q *query) computeSeries(t *turbine, field, version int, state string) (expected []sample) {
	if state != "" {
		return q.computeState(t, field, version, state)
	}
	if q.binWidth > 0 {
		return q.computeBins(t, field, version)
	}
	percent, isPercentile := percentiles[q.function]
	for _, window := range q.windows {
		switch samples := q.listMatches(t, field, version, window.timeRange); {
		case q.function == gapFunction:
			expected = q.listGaps(samples, window.timeRange)
		case slices.Contains(weightedFunctions, q.function):
			neighbors := t.listSamples(field, version, timeRange{window.start - q.maxGap, window.end + q.maxGap})
			integral, coverage := q.integrateSamples(neighbors, window.timeRange)
			if len(samples) > 0 || coverage > 0 {
				expected = append(expected, sample{window.label, q.selectWeightedResult(integral, coverage)})
			}
		case slices.Contains(counterFunctions, q.function):
			if len(samples) > 1 {
				expected = append(expected, sample{window.label, q.extrapolateChange(samples, window.timeRange)})
			}
		case len(samples) == 0:
		case isPercentile:
			expected = append(expected, sample{window.label, computePercentile(samples, percent)})
		case q.function != "":
			expected = append(expected, sample{window.label, functions[q.function](samples)})
		case q.isLatest:
			expected = samples[len(samples)-1:]
		default:
			expected = samples
		}
	}
	return expected
}

func (q *query) listGaps(samples []sample, bounds timeRange) (gaps []sample) {
	previous := bounds.start
	for _, current := range append(samples, sample{time: bounds.end}) {
		if current.time-previous > q.maxGap {
			gaps = append(gaps, sample{previous, float64(current.time)})
		}
		previous = current.time
	}
	return gaps
}

// integrateSamples returns the integral and the covered time within bounds, both in milliseconds.
func (q *query) integrateSamples(samples []sample, bounds timeRange) (integral, coverage float64) {
	for index, current := range samples {
		end := current.time + q.maxGap
		var slope float64
		if index+1 < len(samples) && samples[index+1].time <= end {
			end = samples[index+1].time
			if q.isLinear {
				slope = (samples[index+1].value - current.value) / float64(end-current.time)
			}
		} else if q.isLinear {
			continue
		}
		start := max(current.time, bounds.start)
		end = min(end, bounds.end)
		if start < end {
			integral += (current.value + slope*float64(start+end-2*current.time)/2) * float64(end-start)
			coverage += float64(end - start)
		}
	}
	return integral, coverage
}

func (q *query) selectWeightedResult(integral, coverage float64) float64 {
	switch {
	case q.function == "coverage":
		return coverage / float64(second)
	case coverage == 0:
		return math.NaN()
	case q.function == "integral":
		return integral / float64(hour)
	}
	return integral / coverage
}

func convertToSeconds(milliseconds int64) float64 { return float64(milliseconds) / float64(second) }

// extrapolateChange follows Prometheus's definitions of rate, increase and delta. bounds is the range (start-1, end-1].
func (q *query) extrapolateChange(samples []sample, bounds timeRange) float64 {
	first, last := samples[0], samples[len(samples)-1]
	isCounter := q.function != "delta"
	change := last.value - first.value
	for index, previous := range samples[:len(samples)-1] {
		if isCounter && samples[index+1].value < previous.value {
			change += previous.value
		}
	}
	// Durations are in seconds as in Prometheus, since rounding decides whether a distance of exactly 1.1 periods is covered.
	sampled := convertToSeconds(last.time - first.time)
	period := sampled / float64(len(samples)-1)
	limitExtrapolation := func(distance int64) float64 {
		if convertToSeconds(distance) >= 1.1*period {
			return period / 2
		}
		return convertToSeconds(distance)
	}
	before := limitExtrapolation(first.time - (bounds.start - 1))
	if isCounter && change > 0 {
		before = min(before, sampled*first.value/change)
	}
	change *= (before + sampled + limitExtrapolation(bounds.end-1-last.time)) / sampled
	if q.function == "rate" {
		return change / convertToSeconds(bounds.end-bounds.start)
	}
	return change
}
