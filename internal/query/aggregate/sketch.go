package aggregate

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"strconv"

	"github.com/DataDog/sketches-go/ddsketch/mapping"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// The Function of a percentile is firstPercentile plus its millionths of a percent.
const (
	firstPercentile      Function = 1 << 8
	percentileResolution          = 1_000_000
	lastPercentile                = firstPercentile + 100*percentileResolution
)

var percentilePattern = regexp.MustCompile(`^p\d{1,3}(\.\d{1,6})?$`)

// IsPercentile reports whether f is a function such as p99.9.
func (f Function) IsPercentile() bool { return f >= firstPercentile && f <= lastPercentile }

func parsePercentile(name string) (function Function, ok bool) {
	if !percentilePattern.MatchString(name) {
		return 0, false
	}
	percent, _ := strconv.ParseFloat(name[1:], 64) // The pattern admits only numbers.
	function = firstPercentile + Function(math.Round(percent*percentileResolution))
	return function, function.IsPercentile()
}

// sketchMapping gives bins that are less than 0.1% wide. So any number in a bin may stand for its readings, and no bin holds two numbers of three digits.
var sketchMapping, _ = mapping.NewCubicallyInterpolatedMapping(0.00049) // The accuracy is valid.

const (
	// smallestMagnitude is the least one that does not count as zero.
	smallestMagnitude = 1e-307
	// maxSketchKey exceeds the magnitude of the key of every float64.
	maxSketchKey = 1 << 20
	// maxSketchBins keeps an encoded Sketch within a frame. So many bins span over 100 orders of magnitude.
	maxSketchBins = 1 << 18
	// maxBufferedSketchBytes is the memory of sketches from which an Evaluator outputs its buckets.
	maxBufferedSketchBytes = 256 << 10
)

// Sketch counts readings in logarithmic bins, as a DDSketch does. It omits NaNs. A merge is exact, and independent of order.
type Sketch struct {
	negative, positive sketchHalf
	// The counts of the values without a bin.
	zeros, negativeInfinities, positiveInfinities uint64
}

func (s *Sketch) addNumber(number float64) {
	half := &s.positive
	if number < 0 {
		half = &s.negative
	}
	switch magnitude := math.Abs(number); {
	case magnitude >= smallestMagnitude && magnitude <= math.MaxFloat64:
		half.addKey(sketchMapping.Index(magnitude), 1)
	case magnitude < smallestMagnitude:
		s.zeros++
	case number > 0:
		s.positiveInfinities++
	case number < 0:
		s.negativeInfinities++
	}
}

func (s *Sketch) mergeSketch(other *Sketch) {
	s.zeros += other.zeros
	s.negativeInfinities += other.negativeInfinities
	s.positiveInfinities += other.positiveInfinities
	s.negative.mergeHalf(&other.negative)
	s.positive.mergeHalf(&other.positive)
}

// EstimateBytes returns an upper bound of the memory of s, which may be nil. It never decreases.
func (s *Sketch) EstimateBytes() int {
	if s == nil {
		return 0
	}
	sizeBytes := 192
	for _, half := range [...]*sketchHalf{&s.negative, &s.positive} {
		if keyCount := uint64(half.maxKey-half.minKey) + 32; half.count > 0 {
			sizeBytes += 96 + int(min(32*min(half.count, maxSketchKey), 20*keyCount))
		}
	}
	return sizeBytes
}

// AppendSketch appends the encoding of s, which may be nil; see docs/formats/query.md.
func AppendSketch(dst []byte, s *Sketch) ([]byte, error) {
	if s == nil {
		s = &Sketch{}
	}
	dst = wire.AppendUvarints(dst, s.zeros, s.negativeInfinities, s.positiveInfinities)
	binCount := 0
	for _, half := range [...]*sketchHalf{&s.negative, &s.positive} {
		previous := -maxSketchKey
		for key, count := range half.visitBins {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, count), uint64(key-previous))
			previous = key
			binCount++
		}
		dst = append(dst, 0)
	}
	if binCount > maxSketchBins {
		return dst, fmt.Errorf("%w: the readings of a percentile fill %d bins of 0.1%%, expected at most %d", ErrLimit, binCount, maxSketchBins)
	}
	return dst, nil
}

// DecodeSketch reverses AppendSketch.
func DecodeSketch(decoder *wire.Decoder) *Sketch {
	s := &Sketch{zeros: decoder.Uvarint(), negativeInfinities: decoder.Uvarint(), positiveInfinities: decoder.Uvarint()}
	for _, half := range [...]*sketchHalf{&s.negative, &s.positive} {
		key := -maxSketchKey
		for count := decoder.Uvarint(); count > 0; count = decoder.Uvarint() {
			if key += int(min(decoder.Uvarint(), 2*maxSketchKey)); key >= maxSketchKey || decoder.Err() != nil {
				decoder.Fail()
				return s
			}
			half.addKey(key, count)
		}
	}
	return s
}

// computePercentile returns the reading of nearest rank, within 0.1%. The first and the last rank are exact.
func (b *Bucket) computePercentile(function Function) rollup.Number {
	s := b.Sketch
	count := s.negativeInfinities + s.negative.count + s.zeros + s.positive.count + s.positiveInfinities
	high, low := bits.Mul64(count, uint64(function-firstPercentile))
	rank, remainder := bits.Div64(high, low, 100*percentileResolution)
	if remainder > 0 {
		rank++
	}
	var number float64
	switch negativeCount := s.negativeInfinities + s.negative.count; {
	case rank <= max(1, s.negativeInfinities):
		number = b.Min.Float64()
	case rank == count || rank > count-s.positiveInfinities:
		number = b.Max.Float64()
	case rank <= negativeCount:
		number = -s.negative.findMagnitude(negativeCount - rank)
	case rank > negativeCount+s.zeros:
		number = s.positive.findMagnitude(rank - negativeCount - s.zeros - 1)
	}
	return makeFloat(min(max(number, b.Min.Float64()), b.Max.Float64()))
}

// findMagnitude returns the number with the fewest digits in the bin of the magnitude that has smallerCount others before it.
func (h *sketchHalf) findMagnitude(smallerCount uint64) float64 {
	key := h.findKey(smallerCount)
	center := min(sketchMapping.Value(key), math.MaxFloat64)
	for decimals := 2; decimals <= 4; decimals++ {
		rounded, err := strconv.ParseFloat(strconv.FormatFloat(center, 'e', decimals, 64), 64)
		if err == nil && sketchMapping.Index(rounded) == key {
			return rounded
		}
	}
	return center
}
