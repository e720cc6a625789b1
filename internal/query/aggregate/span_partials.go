package aggregate

// The receiver of a group's partial buckets detects cancellation from their extremes and time-weighted means.
// A record lacks Bucket.integratedSpan, so its bounds are sent as the means of further partial buckets, in pairs that add up to 0.

// spanPartialNanoseconds is the coverage of such a bucket. Adding it to a coverage of 1 ns or more has no effect.
const spanPartialNanoseconds = 0x1p-60

// ListSpanPartials returns a pair for each bound of an integratedSpan that is over twice what the record of its bucket shows.
// The receiver must merge them after buckets.
func ListSpanPartials(buckets []Bucket, needed Statistics) (partials []Bucket) {
	if required := functionDefinitions[FunctionIntegral].statistics; needed&required != required {
		return nil
	}
	for index := range buckets {
		bucket := &buckets[index]
		var recorded valueSpan
		if bucket.Count > 0 {
			recorded = findSpan(&bucket.Summary)
		}
		recorded.addValue(bucket.computeTimeWeightedMean())
		if bucket.integratedSpan.negative > 2*recorded.negative {
			partials = appendPartialPair(partials, bucket.Start, -bucket.integratedSpan.negative)
		}
		if bucket.integratedSpan.positive > 2*recorded.positive {
			partials = appendPartialPair(partials, bucket.Start, bucket.integratedSpan.positive)
		}
	}
	return partials
}

func appendPartialPair(partials []Bucket, start int64, mean float64) []Bucket {
	integral := mean * (spanPartialNanoseconds / 1e9)
	return append(partials,
		Bucket{Start: start, Integral: integral, CoveredNanoseconds: spanPartialNanoseconds},
		Bucket{Start: start, Integral: -integral, CoveredNanoseconds: -spanPartialNanoseconds})
}
