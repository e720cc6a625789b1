package aggregate

import (
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

const (
	histogramBits = 16
	// bandPoints is the size of a new band, unless all its values are equal. As the window slides, it may grow to twice that.
	bandPoints = 32 << 10
	// selectorBytes covers the histogram, the band with its spare capacity, and the copy of its values.
	selectorBytes = 8<<histogramBits + 2*bandPoints*(16+8)
)

// rankFunction evaluates quantile_over_time and mad_over_time exactly.
type rankFunction struct {
	values     rankSelector
	deviations rankSelector // From the median, for mad_over_time.
}

func newRankFunction(owner *callEvaluator) *rankFunction {
	return &rankFunction{rankSelector{callEvaluator: owner}, rankSelector{callEvaluator: owner, measuresDeviation: true}}
}

func (f *rankFunction) resetSeries() { f.values.hasBand, f.deviations.hasBand = false, false }

func (f *rankFunction) evaluateWindow(start, end int64) (result float64, isDefined bool, err error) {
	call := f.values.plan.windows.Call
	if call.Name == "quantile_over_time" {
		return f.values.computeQuantile(call.Argument, start, end)
	}
	median, isDefined, err := f.values.computeQuantile(0.5, start, end)
	if err != nil || !isDefined || f.values.nanCount > 0 {
		return math.NaN(), isDefined, err
	}
	if median != f.deviations.center {
		f.deviations.center, f.deviations.hasBand = median, false
	}
	return f.deviations.computeQuantile(0.5, start, end)
}

// encodeOrder returns a key that sorts like number in Prometheus, where NaN is the least.
func encodeOrder(number float64) uint64 {
	if math.IsNaN(number) {
		return 0
	}
	encoded := math.Float64bits(number)
	return encoded ^ (uint64(int64(encoded)>>63) | 1<<63)
}

func decodeOrder(key uint64) float64 {
	return math.Float64frombits(key ^ (uint64(int64(^key)>>63) | 1<<63))
}

// rankSelector finds the values of given ranks in a sliding window. Passes with a histogram narrow the keys down to a band around
// the rank, whose points fit in memory. While the rank stays within the band, only the points that enter or leave the window are read.
type rankSelector struct {
	*callEvaluator
	measuresDeviation bool // Each value is replaced with its distance from center.
	center            float64

	start, end int64 // The current window.
	// The band is the closed range of keys from least to greatest. It has NaN only if it has nothing else.
	hasBand                                     bool
	least, greatest                             uint64
	totalCount, nanCount, belowCount, bandCount int
	band                                        []promql.FPoint // Ascending by time. Empty if least equals greatest.

	histogram []int
	selection []float64
}

func (s *rankSelector) computeQuantile(quantile float64, start, end int64) (result float64, isDefined bool, err error) {
	if s.histogram == nil {
		if err := s.output.ReserveMemory(selectorBytes); err != nil {
			return 0, false, err
		}
		s.histogram, s.band, s.selection = make([]int, 1<<histogramBits), make([]promql.FPoint, 0, 2*bandPoints), make([]float64, 0, 2*bandPoints)
	}
	if err := s.slideWindow(start, end); err != nil {
		return 0, false, err
	}
	// The rank depends on the count, which only the first pass over a window determines.
	locateRank := func() (rank, weight float64) { return math.Modf(quantile * float64(s.totalCount-1)) }
	result, err = s.selectValue(func() int { rank, _ := locateRank(); return int(rank) })
	if err != nil || s.totalCount == 0 {
		return 0, false, err
	}
	if rank, weight := locateRank(); weight > 0 {
		next, err := s.selectValue(func() int { return int(rank) + 1 })
		return result*(1-weight) + next*weight, true, err
	}
	return result, true, nil
}

func (s *rankSelector) scanValues(start, end int64, visit func([]promql.FPoint)) error {
	return s.scanPoints(start, end, func(points []promql.FPoint) error {
		if s.measuresDeviation {
			for index := range points {
				points[index].F = math.Abs(points[index].F - s.center)
			}
		}
		visit(points)
		return nil
	})
}

func (s *rankSelector) slideWindow(start, end int64) error {
	previousStart, previousEnd := s.start, s.end
	s.start, s.end = start, end
	if !s.hasBand {
		return nil
	}
	if start >= previousEnd { // The band of the previous window is still the best guess.
		return s.fillBand(s.least, s.greatest)
	}
	s.band = slices.Delete(s.band, 0, countPointsThrough(s.band, start))
	if err := s.scanValues(previousStart, start, func(points []promql.FPoint) { s.countPoints(points, -1) }); err != nil {
		return err
	}
	return s.scanValues(previousEnd, end, func(points []promql.FPoint) { s.countPoints(points, 1) })
}

func (s *rankSelector) fillBand(least, greatest uint64) error {
	s.hasBand, s.least, s.greatest, s.band = true, least, greatest, s.band[:0]
	s.totalCount, s.nanCount, s.belowCount, s.bandCount = 0, 0, 0, 0
	return s.scanValues(s.start, s.end, func(points []promql.FPoint) { s.countPoints(points, 1) })
}

// countPoints takes points that enter the window, with an increment of 1, or leave it, with -1.
func (s *rankSelector) countPoints(points []promql.FPoint, increment int) {
	least, width := s.least, s.greatest-s.least
	belowCount := 0
	for _, point := range points {
		key := encodeOrder(point.F)
		offset, isBelow := bits.Sub64(key, least, 0) // Near the median, a branch would be unpredictable.
		belowCount += int(isBelow)
		if key == 0 {
			s.nanCount += increment
		}
		if offset > width {
			continue
		}
		s.bandCount += increment
		switch {
		case increment < 0 || width == 0:
		case len(s.band) < cap(s.band):
			s.band = append(s.band, point)
		default:
			s.hasBand = false
		}
	}
	s.belowCount += increment * belowCount
	s.totalCount += increment * len(points)
}

// selectValue returns the value with the rank that locateRank derives from totalCount, unless that is 0.
func (s *rankSelector) selectValue(locateRank func() int) (float64, error) {
	if rank := locateRank() - s.belowCount; !s.hasBand || s.totalCount > 0 && (rank < 0 || rank >= s.bandCount) {
		if err := s.findBand(locateRank); err != nil {
			return 0, err
		}
	}
	if s.totalCount == 0 || s.least == s.greatest {
		return decodeOrder(s.least), nil
	}
	s.selection = s.selection[:0]
	for _, point := range s.band {
		s.selection = append(s.selection, point.F)
	}
	rank := locateRank() - s.belowCount
	selectRank(s.selection, rank)
	return s.selection[rank], s.output.ChargeWork(len(s.selection))
}

// findBand takes at most 64/histogramBits passes over the window to choose a band, and one to fill it.
func (s *rankSelector) findBand(locateRank func() int) error {
	least, greatest := uint64(0), uint64(math.MaxUint64)
	for least < greatest {
		shift := max(0, bits.Len64(greatest-least)-histogramBits)
		belowCount, seenLeast, seenGreatest, err := s.fillHistogram(least, greatest, shift)
		if err != nil || s.totalCount == 0 {
			s.hasBand, s.least, s.greatest, s.band = true, 0, 0, s.band[:0]
			s.nanCount, s.belowCount, s.bandCount = 0, 0, 0
			return err
		}
		if seenLeast == seenGreatest {
			return s.fillBand(seenLeast, seenGreatest)
		}
		index := 0
		for rank := locateRank() - belowCount; rank >= s.histogram[index]; index++ {
			rank -= s.histogram[index]
		}
		if index == 0 && least == 0 { // NaN is alone in the first bucket of the first pass.
			return s.fillBand(0, 0)
		}
		low, high := index, index
		isSmall := s.histogram[index] <= bandPoints
		if isSmall {
			low, high = s.widenBand(index, least == 0)
		}
		greatest = least + min(greatest-least, uint64(high)<<shift|(1<<shift-1))
		least += uint64(low) << shift
		if isSmall {
			break
		}
	}
	return s.fillBand(least, greatest)
}

// fillHistogram sets totalCount, and counts the keys from least to greatest in buckets of 1<<shift keys.
// It also returns the extremes of those keys.
func (s *rankSelector) fillHistogram(least, greatest uint64, shift int) (belowCount int, seenLeast, seenGreatest uint64, err error) {
	clear(s.histogram)
	s.totalCount, seenLeast = 0, math.MaxUint64
	err = s.scanValues(s.start, s.end, func(points []promql.FPoint) {
		histogram, count, low, high := s.histogram, 0, seenLeast, seenGreatest
		for _, point := range points {
			key := encodeOrder(point.F)
			offset, isBelow := bits.Sub64(key, least, 0)
			count += int(isBelow)
			if offset <= greatest-least {
				histogram[offset>>shift]++
				low, high = min(low, key), max(high, key)
			}
		}
		belowCount, seenLeast, seenGreatest = belowCount+count, low, high
		s.totalCount += len(points)
	})
	return belowCount, seenLeast, seenGreatest, err
}

// widenBand returns the buckets around index that have at most bandPoints together.
func (s *rankSelector) widenBand(index int, excludesFirst bool) (low, high int) {
	margin := (bandPoints - s.histogram[index]) / 2
	low, high = index, index
	for rest := margin; low > 0 && (low > 1 || !excludesFirst) && s.histogram[low-1] <= rest; low-- {
		rest -= s.histogram[low-1]
	}
	for rest := margin; high+1 < len(s.histogram) && s.histogram[high+1] <= rest; high++ {
		rest -= s.histogram[high+1]
	}
	return low, high
}
