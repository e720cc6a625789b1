package influxapi

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// sampleBytes is the size of a sample, with the slack of its list.
const sampleBytes = 24

// sample is a point in a third of the memory, for the functions that hold all readings of a bucket.
type sample struct {
	number    float64
	timestamp int64
}

func (r *reducer) addToDistribution(input *frame, reading value) {
	if r.count == 1 {
		r.sampleKind = reading.kind
	}
	number := reading.toFloat()
	isExact := reading.kind == kindFloat && !math.IsNaN(number) || reading.isNumber() && math.Abs(number) < maxExactInteger
	if isExact && reading.kind == r.sampleKind && len(r.points) == 0 && !r.hasPlainFields {
		r.samples = append(r.samples, sample{number, input.timestamp})
		r.sizeBytes += sampleBytes
		return
	}
	if len(r.points) == 0 { // findRank will turn the samples into points.
		r.sizeBytes += len(r.samples) * pointBytes
	}
	r.addToList(input, reading)
}

func (r *reducer) convertSample(stored sample) point {
	return point{timestamp: stored.timestamp, value: makeFloat(stored.number).castTo(r.sampleKind)}
}

func compareSamples(a, b sample) int {
	switch {
	case a.number < b.number:
		return -1
	case a.number > b.number:
		return 1
	}
	return cmp.Compare(a.timestamp, b.timestamp)
}

func comparePointValues(a, b point) int {
	return cmp.Or(compareValues(a.value, b.value), cmp.Compare(a.timestamp, b.timestamp))
}

// findRank returns the reading with rank lesser ones, and moves those before it.
func (r *reducer) findRank(rank int) point {
	if len(r.points) == 0 {
		return r.convertSample(selectRank(r.samples, rank, compareSamples))
	}
	for _, stored := range r.samples {
		r.points = append(r.points, r.convertSample(stored))
	}
	r.samples = r.samples[:0]
	return selectRank(r.points, rank, comparePointValues)
}

func (r *reducer) computeMedian() float64 {
	middle := int(r.count / 2)
	upper := r.findRank(middle).value.toFloat()
	var lower float64
	switch {
	case r.count%2 == 1:
		return upper
	case len(r.points) == 0:
		lower = slices.MaxFunc(r.samples[:middle], compareSamples).number
	default:
		lower = slices.MaxFunc(r.points[:middle], comparePointValues).value.toFloat()
	}
	return lower + (upper-lower)/2
}

// selectRank returns the item that sorting would put at rank, and moves the lesser items before it.
// It is a quickselect with random pivots, so no input takes quadratic time.
func selectRank[Item any](items []Item, rank int, compare func(a, b Item) int) Item {
	for low, high := 0, len(items)-1; low < high; {
		pivot := items[low+rand.IntN(high-low+1)]
		left, right := low, high
		for left <= right {
			for compare(items[left], pivot) < 0 {
				left++
			}
			for compare(items[right], pivot) > 0 {
				right--
			}
			if left <= right {
				items[left], items[right] = items[right], items[left]
				left, right = left+1, right-1
			}
		}
		if rank <= right {
			high = right
		} else if rank >= left {
			low = left
		} else {
			break
		}
	}
	return items[rank]
}
