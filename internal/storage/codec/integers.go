package codec

import (
	"bytes"
	"encoding/binary"
	"math"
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
	coderHuffman residualCoder = maxRiceShift + 4
	coderRaw     residualCoder = maxRiceShift + 5 // 8 bytes per zigzag code.

	// These headers have no predictor.
	headerAllZero    = maxRiceShift + 6
	headerDictionary = maxRiceShift + 7
	headerVarints    = maxRiceShift + 8
	headerCompressed = 1<<coderBits | headerVarints

	// maxVarintCount is the number of values up to which a predictor rarely repays its parameters.
	maxVarintCount = 8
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
	if len(values) <= maxVarintCount {
		dst = append(dst, headerVarints)
		for _, value := range values {
			dst = appendSigned(dst, value)
		}
		if len(dst)-start <= 4+len(values) {
			return dst
		}
		dst = dst[:start]
	}
	dst = e.appendPredicted(dst, values, depth)
	if e.Effort == Compact && depth == 0 {
		dst = e.replaceWithDictionary(dst, start, values)
		dst = e.replaceWithCompressed(dst, start, values)
	}
	return dst
}

// isConstant reports whether the non-empty values are all equal.
func isConstant(values []uint64) bool {
	last := len(values) - 1
	return values[0] == values[last] && bytes.Equal(reinterpretSlice[byte](values[:last]), reinterpretSlice[byte](values[1:]))
}

// appendPredicted appends at least two values as a predictor and its residuals.
func (e *Encoder) appendPredicted(dst []byte, values []uint64, depth int) []byte {
	fixed := e.choosePrediction(values)
	residuals := new(residualCodes)
	e.computeResiduals(residuals, values, fixed)
	if residuals.nonzeroCount == 0 {
		return fixed.appendHeader(dst, coderZero)
	}
	if depth < maxNestingDepth {
		if e.prefersSparse(residuals) {
			return e.appendSparse(fixed.appendHeader(dst, coderSparse), residuals, depth+1)
		}
		if factor, quotients := e.findCommonFactor(residuals); factor > 1 {
			return e.appendIntegers(appendUnsigned(fixed.appendHeader(dst, coderFactor), factor), quotients, depth+1)
		}
	}
	start := len(dst)
	if e.Effort == Compact && e.tryLinearModel(values, fixed, residuals) {
		dst = prediction{predictor: predictLinear, first: values[0]}.appendHeader(dst, 0)
		for _, coefficient := range &e.model {
			dst = appendSigned(dst, uint64(coefficient))
		}
	} else {
		dst = fixed.appendHeader(dst, 0)
	}
	dst, coder := e.appendDense(dst, residuals)
	dst[start] |= byte(coder)
	return dst
}

// prefersSparse reports whether listing the nonzero residuals is smaller than coding all.
func (e *Encoder) prefersSparse(residuals *residualCodes) bool {
	count := len(residuals.codes)
	zeroCount := len(residuals.codes) - residuals.nonzeroCount
	// A Rice code spends about the mean bit length of the nonzero codes on each zero.
	const headerBits = 24
	if e.Effort == Compact && 5*zeroCount >= 3*count+8*headerBits {
		return true // A prefix code cannot spend less than one bit on a zero.
	}
	return 4*zeroCount >= 3*count+headerBits ||
		2*zeroCount*residuals.totalBits > (5*count+2*headerBits)*residuals.nonzeroCount
}

func (e *Encoder) appendSparse(dst []byte, residuals *residualCodes, depth int) []byte {
	count := residuals.nonzeroCount
	gaps := e.arena.words.allocate(count + vectorLanes)
	nonzeros := e.arena.words.allocate(count)
	kernels.findNonzeros(gaps, residuals.codes)
	var next uint64
	for ordinal, index := range gaps[:count] {
		nonzeros[ordinal] = decodeZigzag(residuals.codes[index])
		gaps[ordinal], next = index-next, index+1
	}
	dst = e.appendIntegers(appendCount(dst, count), gaps[:count], depth)
	return e.appendIntegers(dst, nonzeros, depth)
}

func (d *Decoder) readSparse(residuals []uint64, depth int) {
	count := d.readCount(len(residuals))
	gaps := d.arena.words.allocate(count)
	nonzeros := d.arena.words.allocate(count)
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

// findCommonFactor returns the greatest common divisor of the residuals and their quotients, or 1
// if dividing by it would not save its own bytes.
func (e *Encoder) findCommonFactor(residuals *residualCodes) (factor uint64, quotients []uint64) {
	codes := residuals.codes
	factor = residuals.leastCode>>1 + residuals.leastCode&1
	// A few residuals usually show that there is no factor.
	for _, code := range codes[:min(len(codes), 4)] {
		factor = computeGCD(factor, code>>1+code&1)
		if factor == 1 {
			return 1, nil
		}
	}
	quotients = e.arena.words.allocate(len(codes))
	for (bits.Len64(factor)-1)*(residuals.nonzeroCount-1) >= 24 {
		e.divisor = makeExactDivisor(factor)
		count := kernels.divideResiduals(quotients, codes, &e.divisor)
		if count == len(codes) {
			return factor, quotients
		}
		factor = computeGCD(factor, codes[count]>>1+codes[count]&1)
	}
	return 1, nil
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

// exactDivisor divides a number by multiplying it with inverse, modulo 2^64, and rotating that right by shift.
// The result exceeds maxQuotient unless the number is a multiple (Granlund and Montgomery).
type exactDivisor struct{ inverse, shift, maxQuotient uint64 }

func makeExactDivisor(factor uint64) exactDivisor {
	shift := uint64(bits.TrailingZeros64(factor) & 63)
	odd := factor >> shift
	inverse := odd
	for range 5 { // Each Newton step doubles the correct bits.
		inverse *= 2 - odd*inverse
	}
	return exactDivisor{inverse: inverse, shift: shift, maxQuotient: math.MaxUint64 / factor}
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
	case headerVarints:
		for index := range values {
			values[index] = d.readSigned()
		}
		return
	case headerCompressed:
		d.readCompressedVarints(values)
		return
	case headerDictionary:
		d.readDictionary(values, depth+1)
		return
	}
	p := d.readPrediction(predictor(header >> coderBits))
	coder := residualCoder(header & (1<<coderBits - 1))
	residuals := values
	if p.predictor != predictCenter {
		values[0], residuals = p.first, values[1:]
	}
	if p.predictor != predictLinear {
		d.readResiduals(residuals, coder, depth)
		p.addPredictions(residuals)
		return
	}
	var model linearModel
	for regressor := range model {
		model[regressor] = int64(d.readSigned())
	}
	d.readResiduals(residuals, coder, depth)
	model.addPredictions(values)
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
	case coderHuffman:
		d.readHuffman(residuals)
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
		d.readRice(residuals, uint64(coder))
	}
}
