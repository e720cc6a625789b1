package rollup

import (
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// numberWriter appends numbers, each relative to the previous one if they have the same kind.
type numberWriter struct {
	data     []byte
	previous Number
}

func zigzag(number int64) uint64 { return uint64(number<<1) ^ uint64(number>>63) }

func unzigzag(number uint64) int64 { return int64(number>>1) ^ -int64(number&1) }

func (w *numberWriter) putUvarint(number uint64) { w.data = binary.AppendUvarint(w.data, number) }

func (w *numberWriter) putFloat(number float64) {
	w.putNumber(Number{row.KindFloat64, math.Float64bits(number)})
}

// putNumber keeps the type and the value of number. A float may change to a shorter kind.
func (w *numberWriter) putNumber(number Number) {
	number = compactNumber(number, w.previous.Kind)
	delta := zigzag(int64(number.Bits - w.previous.Bits))
	switch {
	case number.Kind == w.previous.Kind && delta < 1<<55:
		w.putUvarint(delta << 1)
	case number.Kind == row.KindFloat64:
		w.data = binary.LittleEndian.AppendUint64(append(w.data, byte(number.Kind)<<1|1), number.Bits)
	default:
		w.data = binary.AppendUvarint(append(w.data, byte(number.Kind)<<1|1), zigzag(int64(number.Bits)))
	}
	w.previous = number
}

// compactNumber returns an equal number. A float has the preferred kind if that is exact, and otherwise a compact one.
func compactNumber(number Number, preferred row.Kind) Number {
	if number.Kind == row.KindFloat64 || number.Kind != preferred && number.Kind.Type() == row.TypeFloat {
		return convertFloat(number.Float64(), preferred)
	}
	return number
}

// convertFloat returns a compact form of value, in the preferred kind if that is exact.
func convertFloat(value float64, preferred row.Kind) Number {
	if preferred <= row.MaxScale {
		mantissa := math.RoundToEven(value * row.PowersOfTen[preferred])
		decimal := Number{preferred, uint64(int64(mantissa))}
		if math.Abs(mantissa) <= 1e12 && math.Float64bits(decimal.Float64()) == math.Float64bits(value) {
			return decimal
		}
	}
	kind, bits := row.CompactFloat(value)
	return Number{kind, bits}
}

// numberReader reads what a numberWriter wrote.
type numberReader struct {
	wire.Decoder
	previous Number
}

func (r *numberReader) readNumber() Number {
	header := r.Uvarint()
	switch kind := row.Kind(header >> 1); {
	case header&1 == 0:
		r.previous.Bits += uint64(unzigzag(header >> 1))
	case header>>1 >= uint64(row.KindString):
		r.Fail()
	case kind == row.KindFloat64:
		r.previous = Number{kind, r.Uint64()}
	default:
		r.previous = Number{kind, uint64(unzigzag(r.Uvarint()))}
	}
	return r.previous
}

func (r *numberReader) readFloat() float64 { return r.readNumber().Float64() }

// maxDerivationError bounds the relative difference between M2 or an integral and its stored form. It is below the
// rounding error that a sum of a few hundred terms may have.
const maxDerivationError = 2e-14

// prediction is an estimate of a value from the other fields of its record. The value of decimal readings differs
// from it by a whole number of steps. The conversions to float64 in its formulas forbid fused operations, so that all
// processors agree.
type prediction struct{ value, step float64 }

// The low bits of a predicted value's first number.
const (
	formDecimalSteps = iota
	formFineSteps
	formFloat64
	formBits = 2
)

func (p prediction) restore(form uint64, stepCount float64) float64 {
	return p.value + float64(stepCount*p.findStep(form))
}

func (p prediction) findStep(form uint64) float64 {
	if form == formDecimalSteps {
		return p.step
	}
	return math.Abs(p.value) * 0x1p-46
}

// quantize returns the first form that is precise enough for value, its number of steps, and what a reader gets.
func (p prediction) quantize(value float64) (form uint64, stepCount int64, restored float64) {
	for form := range uint64(formFloat64) {
		steps := math.Round((value - p.value) / p.findStep(form))
		if value == p.value {
			steps = 0
		}
		restored := p.restore(form, steps)
		if math.Abs(steps) < 1<<52 && math.Abs(restored-value) <= maxDerivationError*math.Abs(value) {
			return form, int64(steps), restored
		}
	}
	return formFloat64, 0, value
}

// putPredicted appends a number of steps from the prediction, or else value itself. It returns what a reader gets.
func (w *numberWriter) putPredicted(value float64, predicted prediction) float64 {
	form, stepCount, restored := predicted.quantize(value)
	w.putUvarint(zigzag(stepCount)<<formBits | form)
	if form == formFloat64 {
		w.data = binary.LittleEndian.AppendUint64(w.data, math.Float64bits(value))
	}
	return restored
}

func (r *numberReader) readPredicted(predicted prediction) float64 {
	header := r.Uvarint()
	form := header & (1<<formBits - 1)
	if form >= formFloat64 {
		return math.Float64frombits(r.Uint64())
	}
	return predicted.restore(form, float64(unzigzag(header>>formBits)))
}

// findDecimalPower returns the factor that makes readings of kind whole numbers, if any does.
func findDecimalPower(kind row.Kind) float64 {
	if kind <= row.MaxScale {
		return row.PowersOfTen[kind]
	}
	return 1
}

// predictM2 leaves the sum of the squared offsets from the first reading to be stored.
func (r *Record) predictM2(power float64) prediction {
	count := float64(r.Count)
	offsets := math.Round(r.Sum*power) - float64(count*math.Round(r.First.Float64()*power))
	return prediction{value: -offsets * offsets / count / (power * power), step: 1 / (power * power)}
}

// predictHeldIntegral multiplies the mean of the held readings by the span.
func (r *Record) predictHeldIntegral(power float64, unit uint64) prediction {
	mean := (r.Sum - r.Last.Float64()) / float64(r.Count-1)
	return snapPrediction(mean*float64(r.LastTimestamp-r.FirstTimestamp)/1e9, float64(unit)/1e9/power)
}

// predictLinearIntegral adds what equal gaps would add to the held integral.
func (r *Record) predictLinearIntegral(held, power float64, unit uint64) prediction {
	seconds := float64(r.LastTimestamp-r.FirstTimestamp) / 1e9 / float64(r.Count-1)
	return snapPrediction(held+float64((r.Last.Float64()-r.First.Float64())*seconds/2), float64(unit)/2e9/power)
}

func snapPrediction(value, step float64) prediction {
	return prediction{value: float64(math.Round(value/step) * step), step: step}
}
