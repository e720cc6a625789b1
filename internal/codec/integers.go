package codec

import (
	"encoding/binary"
	"math/bits"
)

// residualCoder is the low bits of an integer stream's header. A value up to
// maxRiceShift is the shift of Rice codes.
type residualCoder uint8

const (
	coderBits = 6

	coderZero    residualCoder = maxRiceShift + 1 // Every residual is zero.
	coderSparse  residualCoder = maxRiceShift + 2 // Indexes and values of the nonzero residuals.
	coderFactor  residualCoder = maxRiceShift + 3 // A common factor and the quotients.
	coderEntropy residualCoder = maxRiceShift + 4
	coderRaw     residualCoder = maxRiceShift + 5 // 8 bytes per zigzag code.

	// These headers have no predictor.
	headerAllZero    = maxRiceShift + 6
	headerDictionary = maxRiceShift + 7
)

// appendIntegers appends values as an integer stream inside depth other streams.
func (e *Encoder) appendIntegers(dst []byte, values []uint64, depth int) []byte {
	switch {
	case len(values) == 0:
		return dst
	case len(values) == 1:
		return appendSigned(dst, values[0])
	case !isConstant(values):
	case values[0] == 0:
		return append(dst, headerAllZero)
	default:
		return prediction{predictor: predictDelta, first: values[0]}.appendHeader(dst, coderZero)
	}
	start := len(dst)
	dst = e.appendPredicted(dst, values, depth)
	if e.Effort == Compact && depth == 0 {
		dst = e.replaceWithDictionary(dst, start, values)
	}
	return dst
}

func isConstant(values []uint64) bool {
	first := values[0]
	for _, value := range values {
		if value != first {
			return false
		}
	}
	return true
}

// appendPredicted appends at least two values as a predictor and its residuals.
func (e *Encoder) appendPredicted(dst []byte, values []uint64, depth int) []byte {
	fixed := e.choosePrediction(values)
	residuals := e.computeResiduals(values, fixed)
	if residuals.nonzeroCount == 0 {
		return fixed.appendHeader(dst, coderZero)
	}
	if depth < maxNestingDepth {
		if e.prefersSparse(residuals) {
			return e.appendSparse(fixed.appendHeader(dst, coderSparse), residuals, depth+1)
		}
		if factor := findCommonFactor(residuals); factor > 1 {
			return e.appendQuotients(fixed.appendHeader(dst, coderFactor), residuals.codes, factor, depth+1)
		}
	}
	start := len(dst)
	if model, linear, isBetter := e.tryLinearModel(values, fixed, residuals); isBetter {
		residuals = linear
		dst = prediction{predictor: predictLinear, first: values[0]}.appendHeader(dst, 0)
		for _, coefficient := range model {
			dst = appendSigned(dst, uint64(coefficient))
		}
	} else {
		dst = fixed.appendHeader(dst, 0)
	}
	dst, coder := e.appendDense(dst, residuals)
	dst[start] |= byte(coder)
	return dst
}

// tryLinearModel reports whether a fitted model has smaller residuals than the fixed prediction.
func (e *Encoder) tryLinearModel(values []uint64, fixed prediction, fixedResiduals residualCodes) (linearModel, residualCodes, bool) {
	if e.Effort != Compact || len(values) < minLinearCount {
		return linearModel{}, residualCodes{}, false
	}
	model, isPromising := fitLinearModel(values, fixed, fixedResiduals.totalBits/fixedResiduals.nonzeroCount+3)
	if !isPromising {
		return linearModel{}, residualCodes{}, false
	}
	signed := e.arena.words.allocate(len(values) - 1)
	model.subtractPredictions(signed, values)
	residuals := e.computeResiduals(signed, prediction{predictor: predictCenter})
	const coefficientBits = 2 * 8 * regressorCount
	return model, residuals, residuals.totalBits+coefficientBits < fixedResiduals.totalBits
}

// prefersSparse reports whether listing the nonzero residuals is smaller than coding all.
func (e *Encoder) prefersSparse(residuals residualCodes) bool {
	count, zeroCount := len(residuals.codes), len(residuals.codes)-residuals.nonzeroCount
	// A Rice code spends about the mean bit length of the nonzero codes on each zero.
	const headerBits = 24
	return 4*zeroCount >= 3*count+headerBits ||
		2*zeroCount*residuals.totalBits > (5*count+2*headerBits)*residuals.nonzeroCount
}

func (e *Encoder) appendSparse(dst []byte, residuals residualCodes, depth int) []byte {
	// The loop has no branch on the data, so it writes one element past the last nonzero.
	gaps, nonzeros := e.arena.words.allocate(residuals.nonzeroCount+1), e.arena.words.allocate(residuals.nonzeroCount+1)
	count := 0
	for index, code := range residuals.codes {
		gaps[count] = uint64(index)
		count += int((code | -code) >> 63)
	}
	var next uint64
	for ordinal, index := range gaps[:count] {
		nonzeros[ordinal] = decodeZigzag(residuals.codes[index])
		gaps[ordinal], next = index-next, index+1
	}
	dst = e.appendIntegers(appendCount(dst, count), gaps[:count], depth)
	return e.appendIntegers(dst, nonzeros[:count], depth)
}

func (d *Decoder) readSparse(residuals []uint64, depth int) {
	count := d.readCount(len(residuals))
	gaps, nonzeros := d.arena.words.allocate(count), d.arena.words.allocate(count)
	d.readIntegers(gaps, depth)
	d.readIntegers(nonzeros, depth)
	clear(residuals)
	for ordinal, gap := range gaps {
		if gap >= uint64(len(residuals)) {
			d.recordError("gap %d exceeds the %d remaining residuals", gap, len(residuals))
			return
		}
		residuals[gap] = nonzeros[ordinal]
		residuals = residuals[gap+1:]
	}
}

// findCommonFactor returns the greatest common divisor of the residuals, or 1
// if dividing by it would not save its own bytes.
func findCommonFactor(residuals residualCodes) uint64 {
	var factor, previous uint64
	for _, code := range residuals.codes {
		if code == previous {
			continue
		}
		previous = code
		if factor = computeGCD(factor, code>>1+code&1); factor == 1 {
			return 1
		}
	}
	if (bits.Len64(factor)-1)*(residuals.nonzeroCount-1) < 24 {
		return 1
	}
	return factor
}

func computeGCD(a, b uint64) uint64 {
	for a > 1 {
		a, b = b%a, a
	}
	if a == 1 {
		return 1
	}
	return b
}

// appendQuotients overwrites codes with the residuals divided by their common factor, and appends them.
func (e *Encoder) appendQuotients(dst []byte, codes []uint64, factor uint64, depth int) []byte {
	// An exact division is a shift and a multiplication by the inverse of the
	// odd part modulo 2^64. Each Newton step doubles the inverse's correct bits.
	shift := bits.TrailingZeros64(factor) & 63
	odd := factor >> shift
	inverse := odd
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	for index, code := range codes {
		codes[index] = uint64(int64(decodeZigzag(code))>>shift) * inverse
	}
	return e.appendIntegers(binary.AppendUvarint(dst, factor), codes, depth)
}

// appendDense appends every residual with the coder that it returns.
func (e *Encoder) appendDense(dst []byte, residuals residualCodes) ([]byte, residualCoder) {
	codes, shift := residuals.codes, residuals.estimateRiceShift()
	if shift > maxRiceShift+3 {
		for _, code := range codes {
			dst = binary.LittleEndian.AppendUint64(dst, code)
		}
		return dst, coderRaw
	}
	shift = min(shift, maxRiceShift)
	if e.Effort == Compact {
		size := measureRice(codes, shift)
		if len(codes) >= minEntropyCount {
			// Rice codes decode faster, so the entropy coder must save 2%.
			if coded, isShorter := e.appendEntropyCoded(dst, codes, size-size/50); isShorter {
				return coded, coderEntropy
			}
		}
		if shift < maxRiceShift && measureRice(codes, shift+1) < size {
			shift++
		}
	}
	return appendRice(dst, codes, shift), residualCoder(shift)
}

// estimateRiceShift derives the shift from the mean bit length, which unlike
// the mean magnitude is insensitive to outliers.
func (r residualCodes) estimateRiceShift() uint {
	switch count := len(r.codes); {
	case 10*r.totalBits < 13*count:
		return 0
	case r.totalBits >= 5*r.nonzeroCount:
		return uint(r.totalBits / r.nonzeroCount)
	default:
		return uint((10*r.totalBits + count) / (10 * count))
	}
}

// readIntegers fills values from an integer stream inside depth other streams.
// After an error their content is unspecified.
func (d *Decoder) readIntegers(values []uint64, depth int) {
	switch {
	case len(values) == 0 || d.err != nil:
		return
	case len(values) == 1:
		values[0] = d.readSigned()
		return
	case depth > maxNestingDepth:
		d.recordError("integer streams are nested deeper than %d", maxNestingDepth)
		return
	}
	header := d.readByte()
	switch header {
	case headerAllZero:
		clear(values)
		return
	case headerDictionary:
		d.readDictionary(values, depth+1)
		return
	}
	p, coder := d.readPrediction(predictor(header>>coderBits)), residualCoder(header&(1<<coderBits-1))
	if p.predictor != predictCenter {
		values[0], values = p.first, values[1:]
	}
	if p.predictor != predictLinear {
		d.readResiduals(values, coder, depth)
		p.addPredictions(values)
		return
	}
	var model linearModel
	for regressor := range model {
		model[regressor] = int64(d.readSigned())
	}
	d.readResiduals(values, coder, depth)
	model.addPredictions(values, p.first)
}

func (d *Decoder) readResiduals(residuals []uint64, coder residualCoder, depth int) {
	switch coder {
	case coderZero:
		clear(residuals)
	case coderSparse:
		d.readSparse(residuals, depth+1)
	case coderFactor:
		factor := d.readUnsigned()
		d.readIntegers(residuals, depth+1)
		for index := range residuals {
			residuals[index] *= factor
		}
	case coderEntropy:
		d.readEntropyCoded(residuals)
	case coderRaw:
		data := d.readBytes(8 * uint64(len(residuals)))
		for index := range len(data) / 8 {
			residuals[index] = decodeZigzag(binary.LittleEndian.Uint64(data[8*index:]))
		}
	default:
		if coder > maxRiceShift {
			d.recordError("unknown residual coder %d", coder)
			return
		}
		d.readRice(residuals, uint(coder))
	}
}
