package aggregate

import (
	"maps"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
)

// Where the sums of a group's series cancel, their rounding errors dominate the result. For the buckets in
// Aggregation.RemainderFilter, each series therefore also reports its remainders: the exact sums minus the rounded ones.

// cancelingBucketBytes estimates the heap use of one of CancelingBuckets.
const cancelingBucketBytes = 160

// Remainders returns the rounding errors of Sum and Integral, or NaN for one that is unknown.
func (b *Bucket) Remainders() (sum, integral float64) {
	if !b.hasRemainders {
		return math.NaN(), math.NaN()
	}
	return b.compensation, b.integralCompensation
}

// HasRemainders reports whether SetRemainders was called.
func (b *Bucket) HasRemainders() bool { return b.hasRemainders }

// SetRemainders sets the results of Remainders.
func (b *Bucket) SetRemainders(sum, integral float64) {
	b.hasRemainders, b.compensation, b.integralCompensation = true, sum, integral
}

// markFilteredBuckets gives unknown remainders to those buckets of the current series that are in filter.
func (e *Evaluator) markFilteredBuckets(buckets []Bucket, filter *BucketFilter) {
	groupHash := hashGroup(filter.Grouping.FindGroup(e.catalog.SourceKey(e.source), []byte(e.catalog.FieldName(e.source, e.field))))
	for index := range buckets {
		if bucket := &buckets[index]; filter.mayContain(bucketID{groupHash, bucket.Start}) {
			bucket.SetRemainders(math.NaN(), math.NaN())
		}
	}
}

// seriesTotal adds the sums, or the integrals, of the series in one bucket of a group.
type seriesTotal struct {
	rounded, remainders rollup.CompensatedSum
	maxMagnitude        float64 // Among the rounded terms.
	maxError            float64 // From the rounding of the remainders.
}

func (t *seriesTotal) addTerm(rounded, remainder float64) {
	t.rounded.AddValue(rounded)
	t.remainders.AddValue(remainder)
	t.maxMagnitude = max(t.maxMagnitude, math.Abs(rounded))
	t.maxError += math.Abs(remainder) * 0x1p-51
}

func (t *seriesTotal) hasCancellation() bool {
	return math.Abs(t.rounded.Total()) < t.maxMagnitude/rollup.MaxCanceledRatio
}

// correctTotal returns the total with the remainders, or uncorrected if one of them is unknown.
func (t *seriesTotal) correctTotal(uncorrected float64) float64 {
	var exact rollup.CompensatedSum
	for _, term := range [...]float64{t.rounded.Sum, t.rounded.Compensation, t.remainders.Sum, t.remainders.Compensation} {
		exact.AddValue(term)
	}
	switch total := exact.Total(); {
	case !rollup.IsFinite(total) || math.Abs(total-uncorrected) <= t.maxError:
		return uncorrected
	case math.Abs(total) <= t.maxError: // The remainders of decimals such as 0.1, 0.2 and -0.3 are not exact.
		return 0
	default:
		return total
	}
}

type bucketTotals struct{ sum, integral seriesTotal }

// CancelingBuckets adds up, from single series, the buckets of groups whose readings cancel.
type CancelingBuckets struct {
	// ReadingCount is that of the buckets that FindCancelingBuckets found.
	ReadingCount uint64
	aggregation  *Aggregation
	totals       map[bucketID]*bucketTotals
}

// FindCancelingBuckets returns the buckets of groups for which aggregation.HasCancellation is true, or nil if there is none.
func FindCancelingBuckets(aggregation *Aggregation, groups []*Group) (found *CancelingBuckets) {
	for _, group := range groups {
		for index := range group.Buckets {
			if bucket := &group.Buckets[index]; aggregation.HasCancellation(bucket) {
				if found == nil {
					found = &CancelingBuckets{aggregation: aggregation, totals: map[bucketID]*bucketTotals{}}
				}
				found.totals[bucketID{hashGroup(group.Key, group.Name), bucket.Start}] = new(bucketTotals)
				found.ReadingCount += bucket.Count
			}
		}
	}
	return found
}

// SizeBytes estimates the heap use of c.
func (c *CancelingBuckets) SizeBytes() int { return len(c.totals) * cancelingBucketBytes }

// AddSeries takes buckets of one series of the group with key and name, and removes their remainders.
func (c *CancelingBuckets) AddSeries(key, name []byte, buckets []Bucket) {
	groupHash := hashGroup(key, name)
	for index := range buckets {
		bucket := &buckets[index]
		if totals := c.totals[bucketID{groupHash, bucket.Start}]; totals != nil {
			sumRemainder, integralRemainder := bucket.Remainders()
			if bucket.Count > 0 {
				totals.sum.addTerm(bucket.Sum, sumRemainder)
			}
			totals.integral.addTerm(bucket.Integral, integralRemainder)
		}
		bucket.hasRemainders, bucket.compensation, bucket.integralCompensation = false, 0, 0
	}
}

// KeepCancelingSeries keeps only the buckets in which the sums from AddSeries cancel, empties them, and reports whether there is one.
// Noise around 0 cancels within each series, so its buckets are dropped.
func (c *CancelingBuckets) KeepCancelingSeries() bool {
	maps.DeleteFunc(c.totals, func(_ bucketID, totals *bucketTotals) bool {
		hasCancellation := totals.sum.hasCancellation() || totals.integral.hasCancellation()
		*totals = bucketTotals{}
		return !hasCancellation
	})
	return len(c.totals) > 0
}

// BuildFilter returns a filter with the buckets of c, which must not be empty.
func (c *CancelingBuckets) BuildFilter() *BucketFilter {
	filter := newBucketFilter(c.aggregation.Grouping, len(c.totals))
	for id := range c.totals {
		filter.addBucket(id)
	}
	return filter
}

// CorrectGroups adds the remainders to groups, which are merged from the series that AddSeries has taken.
func (c *CancelingBuckets) CorrectGroups(groups []*Group) {
	for _, group := range groups {
		groupHash := hashGroup(group.Key, group.Name)
		for index := range group.Buckets {
			bucket := &group.Buckets[index]
			totals := c.totals[bucketID{groupHash, bucket.Start}]
			if totals != nil && !bucket.IsScaled {
				bucket.Sum = totals.sum.correctTotal(bucket.Sum)
			}
			if totals != nil && !bucket.IsIntegralScaled {
				bucket.Integral = totals.integral.correctTotal(bucket.Integral)
			}
		}
	}
}
