package rollup

import (
	"math"
	"math/big"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// MaxCanceledRatio bounds the canceled part of a plain sum, relative to the sum. It costs up to 6 of 16 digits.
const MaxCanceledRatio = 1e6

// CompensatedSum is the summation of Prometheus.
type CompensatedSum struct{ Sum, Compensation float64 }

// AddValue adds number.
func (s *CompensatedSum) AddValue(number float64) {
	s.Sum, s.Compensation = kahansum.Inc(number, s.Sum, s.Compensation)
}

// AddProduct adds left times right, including the rounding error of that product.
func (s *CompensatedSum) AddProduct(left, right float64) {
	product := float64(left * right)
	s.AddValue(product)
	s.Compensation += math.FMA(left, right, -product)
}

// Total returns the rounded sum.
func (s *CompensatedSum) Total() float64 { return s.Sum + s.Compensation }

// DecimalSum adds decimals by their mantissas, as summaries do, so that 0.1, 0.2 and -0.3 give 0. Its index is the scale.
type DecimalSum [row.MaxScale + 1]CompensatedSum

// AddNumber adds number times factor, which is a power of two.
func (s *DecimalSum) AddNumber(number Number, factor float64) {
	// The kind of a float depends on the notation in which it was written. Equal floats must add the same amount.
	isShortDecimal := number.Kind <= row.MaxScale && max(int64(number.Bits), -int64(number.Bits)) <= row.MaxShortMantissa
	if !isShortDecimal && number.Kind.Type() == row.TypeFloat {
		number.Kind, number.Bits = row.CompactFloat(number.Float64())
	}
	if number.Kind <= row.MaxScale {
		s[number.Kind].AddValue(float64(int64(number.Bits)) * factor)
	} else {
		s[0].AddValue(number.Float64() * factor)
	}
}

// ComputeTotal returns NaN if a number is not finite, or the sum overflows.
func (s *DecimalSum) ComputeTotal() float64 {
	var exact, term, operand big.Rat
	for scale, part := range s {
		if !IsFinite(part.Total()) {
			return math.NaN()
		}
		if part != (CompensatedSum{}) {
			term.Add(term.SetFloat64(part.Sum), operand.SetFloat64(part.Compensation))
			exact.Add(&exact, term.Quo(&term, operand.SetFloat64(row.PowersOfTen[scale])))
		}
	}
	total, _ := exact.Float64()
	return total
}

// maxPendingReadings bounds the memory of a recordSums.
const maxPendingReadings = 1 << 14

// recordSums computes the compensated sums of the readings of one record. Few records need them, so it only copies readings until one does.
type recordSums struct {
	pendingTimestamps []int64
	pendingKinds      []row.Kind
	pendingBits       []uint64

	count             uint64 // Of the readings in the sums.
	sum               DecimalSum
	leading, trailing CompensatedSum // See intervalSums.
	previousTimestamp int64
	previousValue     float64
}

func (s *recordSums) reset() {
	s.clearPending()
	if s.count > 0 {
		s.count, s.sum, s.leading, s.trailing = 0, DecimalSum{}, CompensatedSum{}, CompensatedSum{}
	}
}

func (s *recordSums) clearPending() {
	s.pendingTimestamps, s.pendingKinds, s.pendingBits = s.pendingTimestamps[:0], s.pendingKinds[:0], s.pendingBits[:0]
}

func (s *recordSums) addReadings(timestamps []int64, kinds []row.Kind, bits []uint64) {
	if len(s.pendingTimestamps) > maxPendingReadings {
		s.sumPending()
	}
	s.pendingTimestamps = append(s.pendingTimestamps, timestamps...)
	s.pendingKinds = append(s.pendingKinds, kinds...)
	s.pendingBits = append(s.pendingBits, bits...)
}

func (s *recordSums) sumPending() {
	for index, timestamp := range s.pendingTimestamps {
		number := Number{s.pendingKinds[index], s.pendingBits[index]}
		value := number.Float64()
		s.sum.AddNumber(number, 1)
		if s.count > 0 {
			gap := float64(timestamp - s.previousTimestamp)
			s.leading.AddProduct(s.previousValue, gap)
			s.trailing.AddProduct(value, gap)
		}
		s.count++
		s.previousTimestamp, s.previousValue = timestamp, value
	}
	s.clearPending()
}

// correctRecord replaces those sums of record in which its readings cancel, if s has all of them.
func (s *recordSums) correctRecord(record *Record) {
	minMean := min(-record.Min.Float64(), record.Max.Float64()) / MaxCanceledRatio
	if !(minMean > 0) || s.count+uint64(len(s.pendingTimestamps)) != record.Count || record.IsScaled || record.IsIntegralScaled {
		return
	}
	if math.Abs(record.Mean()) < minMean {
		s.sumPending()
		replaceIfFinite(&record.Sum, s.sum.ComputeTotal())
	}
	if record.LinearUncovered > 0 { // leading and trailing include the intervals that staleness markers end.
		return
	}
	minIntegral := minMean * float64(record.LastTimestamp-record.FirstTimestamp) / 1e9
	if math.Abs(record.HeldIntegral) < minIntegral {
		s.sumPending()
		replaceIfFinite(&record.HeldIntegral, s.leading.Total()/1e9)
	}
	if math.Abs(record.LinearIntegral) < minIntegral {
		s.sumPending()
		both := s.leading
		both.AddValue(s.trailing.Sum)
		both.AddValue(s.trailing.Compensation)
		replaceIfFinite(&record.LinearIntegral, both.Total()/2e9)
	}
}

func replaceIfFinite(target *float64, number float64) {
	if IsFinite(number) {
		*target = number
	}
}
