package codec

import (
	"math"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxPlainScale is the greatest scale at which Fast takes decimals as they are.
// Values with more digits are often printed float32 values.
const maxPlainScale = 4

// appendFloats appends a column whose kinds are all in floatKinds.
func (e *Encoder) appendFloats(dst []byte, column *Column, kinds kindSet, depth int) []byte {
	var mantissas []uint64
	if kinds&^decimalKinds == 0 {
		mantissas = e.alignScales(column, kinds)
	}
	aligned := floatModel{form: formDecimal, scale: kinds.maxKind()}
	if mantissas != nil && (aligned.scale == 0 || aligned.scale <= maxPlainScale && e.Effort == Fast || len(mantissas) == 1) {
		if e.Effort == Fast {
			return e.appendShortDeltas(append(dst, aligned.encodeHeader()), mantissas)
		}
		return e.appendIntegers(append(dst, aligned.encodeHeader()), mantissas, 0)
	}
	model, hasModel := e.chooseFloatModel(column, mantissas != nil)
	start := len(dst)
	if mantissas != nil {
		// Without a clearly shorter model, the decimals are best as they are.
		isAligned := !hasModel || model.scale >= aligned.scale
		if isAligned || e.Effort == Compact && model.form == formDecimal {
			dst = e.appendIntegers(append(dst, aligned.encodeHeader()), mantissas, 0)
		}
		if isAligned {
			return dst
		}
	}
	if !hasModel && kinds == 1<<row.KindFloat32 {
		return e.appendFloatBits(dst, column.Bits, layoutFloat32, 31)
	}
	second := len(dst)
	floats := e.arena.floats.allocate(column.Len())
	kernels.convertFloats(floats, column.Bits, column.Kinds)
	if hasModel {
		dst = e.appendModeledFloats(dst, column, floats, model, depth)
	} else {
		dst = e.appendBinaryFloats(dst, floats)
	}
	if second > start {
		return keepShorter(dst, start, second)
	}
	return dst
}

// alignScales returns the mantissas of a column of decimals at their greatest
// scale, or nil if one may exceed row.MaxMantissa.
func (e *Encoder) alignScales(column *Column, kinds kindSet) []uint64 {
	minScale := kinds.minKind()
	maxScale := kinds.maxKind()
	if minScale == maxScale {
		return column.Bits
	}
	if int(maxScale-minScale) >= len(integerPowersOfTen) {
		return nil
	}
	mantissas := e.arena.words.allocate(column.Len())
	magnitudeLimit := kernels.multiplyMantissas(mantissas, column.Bits, column.Kinds, maxScale)
	if high, low := bits.Mul64(magnitudeLimit, integerPowersOfTen[maxScale-minScale]); high != 0 || low > row.MaxMantissa {
		return nil
	}
	return mantissas
}

// appendModeledFloats appends floats, the values of column, as mantissas of model.
// Values that the model does not fit go to the second part of a partition.
func (e *Encoder) appendModeledFloats(dst []byte, column *Column, floats []float64, model floatModel, depth int) []byte {
	mantissas := e.arena.words.allocate(len(floats))
	corrections := e.arena.words.allocate(len(floats))
	if !model.splitFloats(mantissas, corrections, floats) {
		return e.appendIntegers(append(dst, model.encodeHeader()), mantissas, 0)
	}
	classes := e.arena.words.allocate(len(floats))
	fitCount := 0
	correctionUnion := uint64(0)
	for index, correction := range corrections {
		classes[index] = 1
		if isSmallCorrection(correction) {
			classes[index], mantissas[fitCount], corrections[fitCount] = 0, mantissas[index], correction
			correctionUnion |= correction
			fitCount++
		}
	}
	hasExceptions := fitCount < len(floats)
	if hasExceptions {
		if depth == maxNestingDepth || fitCount == 0 {
			return e.appendBinaryFloats(dst, floats)
		}
		dst = e.appendIntegers(append(dst, layoutPartition), classes, 0)
	}
	if correctionUnion != 0 {
		dst = append(dst, layoutCorrected)
	}
	dst = e.appendIntegers(append(dst, model.encodeHeader()), mantissas[:fitCount], 0)
	if correctionUnion != 0 {
		dst = e.appendIntegers(dst, corrections[:fitCount], 0)
	}
	if hasExceptions {
		exceptions := e.selectClass(column, classes, 1)
		dst = e.appendValues(dst, &exceptions, depth+1)
	}
	return dst
}

func (d *Decoder) readDecimalFloats(column *Column, header byte) {
	isCorrected := header == layoutCorrected
	if isCorrected {
		header = d.readByte()
	}
	model := floatModel{form: floatForm(header >> scaleBits), scale: row.Kind(header & (1<<scaleBits - 1))}
	if model.form >= formCount || model.scale > row.MaxScale {
		d.recordError("unknown value block header %#x", header)
		return
	}
	d.readIntegers(column.Bits, 0)
	model.expandMantissas(column)
	if !isCorrected {
		return
	}
	corrections := d.arena.words.allocate(column.Len())
	d.readIntegers(corrections, 0)
	for index, correction := range corrections {
		if correction != 0 {
			column.Bits[index] = math.Float64bits(row.ToFloat64(column.Kinds[index], column.Bits[index])) + correction
			column.Kinds[index] = row.KindFloat64
		}
	}
}

// appendBinaryFloats appends the IEEE 754 bits of floats, as float32 if that is exact.
func (e *Encoder) appendBinaryFloats(dst []byte, floats []float64) []byte {
	words := e.arena.words.allocate(len(floats))
	for index, value := range floats {
		if !isFloat32(value) {
			return e.appendFloatBits(dst, reinterpretSlice[uint64](floats), layoutFloat64, 63)
		}
		words[index] = uint64(math.Float32bits(float32(value)))
	}
	return e.appendFloatBits(dst, words, layoutFloat32, 31)
}

// appendFloatBits appends words as integers. If their signs differ, the sign
// becomes the lowest bit, so that values of similar magnitude remain close.
func (e *Encoder) appendFloatBits(dst []byte, words []uint64, layout byte, signShift uint) []byte {
	signShift &= 63
	signMask := uint64(1) << signShift
	if least, greatest, _, _ := kernels.sumIntegers(words, int64(words[0])); uint64(least^greatest)&signMask == 0 {
		return e.appendIntegers(append(dst, layout), words, 0)
	}
	rotated := e.arena.words.allocate(len(words))
	for index, word := range words {
		rotated[index] = word&^signMask<<1 | word>>signShift
	}
	return e.appendIntegers(append(dst, layout+1), rotated, 0)
}

func isFloat32(value float64) bool { return float64(float32(value)) == value }

func (d *Decoder) readBinaryFloats(column *Column, layout byte) {
	kind := row.KindFloat32
	signShift := 31
	if layout >= layoutFloat64 {
		kind = row.KindFloat64
		signShift = 63
	}
	fillKinds(column.Kinds, kind)
	d.readIntegers(column.Bits, 0)
	if layout == layoutFloat32SignLast || layout == layoutFloat64SignLast {
		for index, word := range column.Bits {
			column.Bits[index] = word>>1 | word&1<<signShift
		}
	}
}
