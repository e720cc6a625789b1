package codec

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// floatForm is what happened to a short decimal before it was written.
type floatForm uint8

const (
	formDecimal  floatForm = iota // Nothing: 642.78.
	formFloat32                   // Rounded to float32: 642.780029296875.
	formPrinted8                  // Then printed with 8 significant digits: 642.78003.
	formPrinted9                  // Or with 9: 642.780029.
	formCount
)

// floatModel maps an integer mantissa to a float64. A value is a mantissa and a
// correction: the difference of its bits from those of the mapped mantissa, as
// in 7.119999900000001.
//
// The mapping is part of the format. It never adds to a product, so fused
// multiply-add instructions cannot change it.
type floatModel struct {
	form  floatForm
	scale row.Kind
}

const (
	// maxCorrection is the greatest magnitude of a correction that the encoder uses.
	maxCorrection = 16
	// maxModelMantissa keeps mantissas exact, and rounding by roundingOffset correct.
	maxModelMantissa = 1 << 50
	// roundingOffset has the unit 1 in its last place, so adding it rounds to an integer.
	roundingOffset = 3 << 51
)

var inversePowersOfTen = [row.MaxScale + 1]float64{
	1e0, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-8, 1e-9, 1e-10, 1e-11,
	1e-12, 1e-13, 1e-14, 1e-15, 1e-16, 1e-17, 1e-18, 1e-19, 1e-20, 1e-21, 1e-22,
}

func (m floatModel) encodeHeader() byte { return byte(m.form)<<scaleBits | byte(m.scale) }

func isSmallCorrection(correction uint64) bool { return correction+maxCorrection <= 2*maxCorrection }

// roundProduct returns value*power rounded to an integer, or 0 if its magnitude
// exceeds maxModelMantissa or it is NaN.
func roundProduct(value, power float64) uint64 {
	// The conversion prevents fusing the multiplication with the addition.
	rounded := math.Float64bits(float64(value*power)+roundingOffset) - math.Float64bits(roundingOffset)
	if rounded+maxModelMantissa > 2*maxModelMantissa {
		return 0
	}
	return rounded
}

func convertToFloat32(mantissa uint64, inversePower float64) float32 {
	return float32(float64(int64(mantissa)) * inversePower)
}

// expandPrinted returns the decimal that mantissa maps to in a printed form.
func (m floatModel) expandPrinted(mantissa uint64) (row.Kind, uint64) {
	narrow := convertToFloat32(mantissa, inversePowersOfTen[m.scale])
	// The printed scale is the greatest that leaves at most digitCount digits.
	// 1233/4096 approximates log10(2), so the estimate is exact or one too great.
	digitCount := 8 + int(m.form-formPrinted8)
	exponent := int(math.Float32bits(narrow)>>23&0xff) - 127
	scale := min(max(digitCount-1-exponent*1233>>12, 0), int(row.MaxScale))
	if scale > 0 && math.Abs(float64(narrow))*row.PowersOfTen[scale] >= row.PowersOfTen[digitCount] {
		scale--
	}
	return row.Kind(scale), roundProduct(float64(narrow), row.PowersOfTen[scale])
}

// expandMantissas replaces the mantissas in column.Bits with the values that they map to.
func (m floatModel) expandMantissas(column *Column) {
	switch words := column.Bits; m.form {
	case formDecimal:
		fillKinds(column.Kinds, m.scale)
	case formFloat32:
		fillKinds(column.Kinds, row.KindFloat32)
		kernels.expandFloat32s(words, inversePowersOfTen[m.scale])
	default:
		kernels.expandPrinted(words, column.Kinds, m)
	}
}

// computeCorrection returns the correction of one value.
func (m floatModel) computeCorrection(value float64) uint64 {
	mantissa := roundProduct(value, row.PowersOfTen[m.scale])
	switch m.form {
	case formDecimal:
		return math.Float64bits(value) - math.Float64bits(row.ToFloat64(m.scale, mantissa))
	case formFloat32:
		return math.Float64bits(value) - math.Float64bits(float64(convertToFloat32(mantissa, inversePowersOfTen[m.scale])))
	default:
		return math.Float64bits(value) - math.Float64bits(row.ToFloat64(m.expandPrinted(mantissa)))
	}
}

// splitFloats computes the mantissas and corrections of floats, and reports whether any correction is nonzero.
func (m floatModel) splitFloats(mantissas, corrections []uint64, floats []float64) bool {
	power := row.PowersOfTen[m.scale]
	switch m.form {
	case formDecimal:
		return kernels.splitDecimals(mantissas, corrections, floats, power) != 0
	case formFloat32:
		return kernels.splitFloat32s(mantissas, corrections, floats, power, inversePowersOfTen[m.scale]) != 0
	default:
		return kernels.splitPrinted(mantissas, corrections, floats, m) != 0
	}
}

const (
	minFloatSamples = 8
	maxFloatSamples = 64
	bitsPerDigit    = 3.32
	// exceptionBits estimates what a value outside the model costs in addition to its binary form.
	exceptionBits = 8
)

// chooseFloatModel returns the model with the least estimated size for a sample
// of column, or false if the binary form is smaller.
//
// The size of every form grows with the resolution, that is, with the number of
// bits after the binary point, so the estimates compare only that.
func (e *Encoder) chooseFloatModel(column *Column, hasOnlyDecimals bool) (floatModel, bool) {
	sampleLimit := minFloatSamples
	if e.Effort == Compact {
		sampleLimit = min(max(column.Len()/16, minFloatSamples), maxFloatSamples)
	}
	sample := e.arena.floats.allocate(sampleLimit)[:0]
	var exponentSum, float32Count int
	for index, stride := 0, (column.Len()+sampleLimit-1)/sampleLimit; index < column.Len(); index += stride {
		// Every model fits zero, and none fits NaN or an infinity.
		value := row.ToFloat64(column.Kinds[index], column.Bits[index])
		if exponent := int(math.Float64bits(value) >> 52 & 0x7ff); exponent != 0 && exponent != 0x7ff {
			sample = append(sample, value)
			exponentSum += exponent - 1023
			if isFloat32(value) {
				float32Count++
			}
		}
	}
	if len(sample) == 0 {
		return floatModel{}, false
	}
	meanExponent := float64(exponentSum) / float64(len(sample))
	search := modelSearch{sample: sample, binaryBits: 52 - meanExponent}
	// With few spare bits, any value is within maxCorrection of some decimal.
	search.bestBits = search.binaryBits - 8
	// Short decimals such as 0.5 are float32 values by coincidence.
	if 4*float32Count >= 3*len(sample) && !hasOnlyDecimals {
		search.binaryBits = 23 - meanExponent
		search.bestBits = search.binaryBits - 1
		search.tryForm(formFloat32)
		return search.best, search.hasModel
	}
	search.tryForm(formDecimal)
	if search.hasModel && search.bestBits+meanExponent > 5.5*bitsPerDigit {
		search.tryForm(formPrinted8)
		search.tryForm(formPrinted9)
	}
	return search.best, search.hasModel
}

// modelSearch holds the best model so far. Sizes are in bits per value.
type modelSearch struct {
	sample     []float64
	binaryBits float64
	best       floatModel
	bestBits   float64
	hasModel   bool
}

// tryForm tries every scale of form that can be better than the best model.
func (s *modelSearch) tryForm(form floatForm) {
	for model := (floatModel{form: form}); float64(model.scale)*bitsPerDigit < s.bestBits; model.scale++ {
		endScale := row.Kind(min(int(s.bestBits*(1/bitsPerDigit)), int(row.MaxScale)) + 1)
		var missCount int
		model.scale, missCount = kernels.findFittingScale(s.sample, model, endScale)
		if model.scale == endScale {
			return
		}
		size := float64(model.scale) * bitsPerDigit
		size += float64(missCount) / float64(len(s.sample)) * (s.binaryBits + exceptionBits - size)
		if size < s.bestBits {
			s.best = model
			s.bestBits = size
			s.hasModel = true
		}
	}
}
