package codec

import (
	"math"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// kernelSet holds the loops that touch every value. The portable functions define
// them; a vectorized set must give identical results. Array arguments have equal
// lengths unless a function says otherwise.
type kernelSet struct {
	collectKinds        func(kinds []row.Kind) kindSet
	multiplyMantissas   func(products, mantissas []uint64, scales []row.Kind, maxScale row.Kind) (union uint64)
	convertFloats       func(floats []float64, words []uint64, kinds []row.Kind)
	splitDecimals       func(mantissas, corrections []uint64, floats []float64, power float64) (union uint64)
	splitFloat32s       func(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64)
	expandFloat32s      func(words []uint64, inversePower float64)
	subtractPredictions func(codes, values, previous []uint64, previousMask, offset uint64) (nonzeroCount, totalBits int, leastCode uint64)
	applyFilter         func(predictions, history []uint64, filter *linearFilter)
	sumProducts         func(sums *normalEquations, samples []fitSample)
	findNonzeros        func(indexes, codes []uint64)
	extractQuotients    func(quotients []byte, codes []uint64, shift, limit uint64)
	packRemainders      func(buffer []byte, codes []uint64, shift uint64)
	writePrefixCodes    func(buffer, symbols []byte, code *prefixCode) (byteCount int)
	readUnaryCodes      func(symbols, data []byte) (byteCount int)
	joinResiduals       func(residuals []uint64, quotients, remainders []byte, shift uint64)
	addOffset           func(values []uint64, offset uint64)
	accumulateDeltas    func(values []uint64, previous, offset uint64)
	sumIntegers         func(words []uint64, origin int64) (least, greatest, offsets, squares int64)
	sumFloats           func(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64)
}

var portableKernels = kernelSet{
	collectKinds: collectKinds, multiplyMantissas: multiplyMantissas, convertFloats: convertFloats,
	splitDecimals: splitDecimals, splitFloat32s: splitFloat32s, expandFloat32s: expandFloat32s,
	subtractPredictions: subtractPredictions, applyFilter: applyFilter, sumProducts: sumProducts,
	findNonzeros: findNonzeros, extractQuotients: extractQuotients, packRemainders: packRemainders,
	writePrefixCodes: writePrefixCodes, readUnaryCodes: readUnaryCodes, joinResiduals: joinResiduals,
	addOffset: addOffset, accumulateDeltas: accumulateDeltas, sumIntegers: sumIntegers, sumFloats: sumFloats,
}

const (
	// vectorLanes is the number of 64-bit elements in the widest vector.
	vectorLanes = 8
	// symbolPadding is the spare capacity of every array of quotients or symbols.
	symbolPadding = 2 * 8 * vectorLanes
	// maxKernelShift is the widest remainder that kernels handle: eight fit a word.
	maxKernelShift = 8
)

// kernels is the fastest set that the processor supports.
var kernels = portableKernels

func collectKinds(kinds []row.Kind) (set kindSet) {
	for _, kind := range kinds {
		set |= 1 << (kind & 31)
	}
	return set
}

var integerPowersOfTen = [16]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// multiplyMantissas converts decimals to maxScale, which exceeds each scale by
// less than 16. The union is at least the greatest magnitude in mantissas.
func multiplyMantissas(products, mantissas []uint64, scales []row.Kind, maxScale row.Kind) (union uint64) {
	products = products[:len(mantissas)]
	scales = scales[:len(mantissas)]
	for index, mantissa := range mantissas {
		products[index] = mantissa * integerPowersOfTen[(maxScale-scales[index])&15]
		union |= mantissa ^ mantissa<<1
	}
	return union
}

// convertFloats applies row.ToFloat64. As a kernel it gets only floatKinds.
func convertFloats(floats []float64, words []uint64, kinds []row.Kind) {
	floats = floats[:len(kinds)]
	words = words[:len(kinds)]
	for index, kind := range kinds {
		floats[index] = row.ToFloat64(kind, words[index])
	}
}

// splitDecimals is floatModel.splitFloats for formDecimal.
func splitDecimals(mantissas, corrections []uint64, floats []float64, power float64) (union uint64) {
	mantissas = mantissas[:len(floats)]
	corrections = corrections[:len(floats)]
	for index, value := range floats {
		mantissa := roundProduct(value, power)
		correction := math.Float64bits(value) - math.Float64bits(float64(int64(mantissa))/power)
		mantissas[index], corrections[index] = mantissa, correction
		union |= correction
	}
	return union
}

// splitFloat32s is floatModel.splitFloats for formFloat32.
func splitFloat32s(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64) {
	mantissas = mantissas[:len(floats)]
	corrections = corrections[:len(floats)]
	for index, value := range floats {
		mantissa := roundProduct(value, power)
		correction := math.Float64bits(value) - math.Float64bits(float64(convertToFloat32(mantissa, inversePower)))
		mantissas[index], corrections[index] = mantissa, correction
		union |= correction
	}
	return union
}

// expandFloat32s replaces mantissas of formFloat32 with float32 bits.
func expandFloat32s(words []uint64, inversePower float64) {
	for index, mantissa := range words {
		words[index] = uint64(math.Float32bits(convertToFloat32(mantissa, inversePower)))
	}
}

// subtractPredictions sets codes to the zigzag codes of values - previous&previousMask - offset,
// and returns how many are nonzero, the sum of their bit lengths, and the least of them, if any.
// codes may be previous.
func subtractPredictions(codes, values, previous []uint64, previousMask, offset uint64) (nonzeroCount, totalBits int, leastCode uint64) {
	leastCode = math.MaxUint64
	codes = codes[:len(values)]
	previous = previous[:len(values)]
	for index, value := range values {
		code := encodeZigzag(value - previous[index]&previousMask - offset)
		codes[index] = code
		length := bits.Len64(code)
		totalBits += length
		nonzeroCount += (length + 63) >> 6
		leastCode = min(leastCode, code-1)
	}
	return nonzeroCount, totalBits, leastCode + 1
}

// applyFilter sets each predictions[i] from history[i:i+historyLength].
func applyFilter(predictions, history []uint64, filter *linearFilter) {
	for index := range predictions {
		predictions[index] = filter.predictValue((*[historyLength]uint64)(history[index:]))
	}
}

// sumProducts sets sums to the sum of the samples' outer products.
func sumProducts(sums *normalEquations, samples []fitSample) {
	*sums = normalEquations{}
	for index := range samples {
		sample := &samples[index]
		for row := range sums {
			for column := range sample {
				sums[row][column] += float64(sample[row] * sample[column]) // The conversion prevents fusing.
			}
		}
	}
}

// findNonzeros lists the indexes of the nonzero codes. indexes has vectorLanes spare elements after them.
func findNonzeros(indexes, codes []uint64) {
	count := 0
	for index, code := range codes {
		indexes[count] = uint64(index)
		count += int((code | -code) >> 63)
	}
}

// extractQuotients sets quotients to min(code>>shift, limit).
func extractQuotients(quotients []byte, codes []uint64, shift, limit uint64) {
	quotients = quotients[:len(codes)]
	for index, code := range codes {
		quotients[index] = byte(min(code>>(shift&63), limit))
	}
}

// packRemainders writes the low shift bits of each code to buffer, which has
// paddingBytes spare bytes. As a kernel it gets only shifts up to maxKernelShift.
func packRemainders(buffer []byte, codes []uint64, shift uint64) {
	var writer bitWriter
	mask := uint64(1)<<shift - 1
	if shift <= maxFieldBits/4 {
		for shift &= 15; len(codes) >= 4; codes = codes[4:] {
			field := ((codes[3]&mask<<shift|codes[2]&mask)<<shift|codes[1]&mask)<<shift | codes[0]&mask
			writer = writer.writeField(buffer, field, 4*shift)
		}
	}
	for _, code := range codes {
		writer = writer.writeField(buffer, code&mask, shift)
	}
}

// writePrefixCodes writes the code words of symbols to buffer, which has paddingBytes spare bytes.
func writePrefixCodes(buffer, symbols []byte, code *prefixCode) (byteCount int) {
	var writer bitWriter
	for ; len(symbols) >= 4; symbols = symbols[4:] {
		field, width := code.prependWord(0, 0, symbols[3])
		field, width = code.prependWord(field, width, symbols[2])
		field, width = code.prependWord(field, width, symbols[1])
		field, width = code.prependWord(field, width, symbols[0])
		writer = writer.writeField(buffer, field, width)
	}
	for _, symbol := range symbols {
		field, width := code.prependWord(0, 0, symbol)
		writer = writer.writeField(buffer, field, width)
	}
	return writer.offset + int(writer.pendingCount+7)/8
}

// readUnaryCodes fills the non-empty symbols with the lengths, modulo 256, of the
// runs of zeros before the ones in data. If data has too few ones, byteCount
// exceeds len(data). data has paddingBytes and symbols has symbolPadding spare capacity.
func readUnaryCodes(symbols, data []byte) (byteCount int) {
	count := 0
	next := 0
	for offset := 0; offset < len(data); offset += 8 {
		for word := loadBits(data, 8*uint64(offset)); word != 0; word &= word - 1 {
			position := 8*offset + bits.TrailingZeros64(word)
			symbols[count], next = byte(position-next), position+1
			count++
			if count == len(symbols) {
				return position/8 + 1
			}
		}
	}
	return len(data) + 1
}

// joinResiduals sets residuals to the signed values of the zigzag codes quotient<<shift|remainder.
// remainders has paddingBytes spare capacity. As a kernel it gets only shifts up to maxKernelShift.
func joinResiduals(residuals []uint64, quotients, remainders []byte, shift uint64) {
	shift &= 63
	quotients = quotients[:len(residuals)]
	mask := uint64(1)<<shift - 1
	bitOffset := uint64(0)
	for index, quotient := range quotients {
		residuals[index] = decodeZigzag(uint64(quotient)<<shift | loadBits(remainders, bitOffset)&mask)
		bitOffset += shift
	}
}

func addOffset(values []uint64, offset uint64) {
	for index := range values {
		values[index] += offset
	}
}

// accumulateDeltas adds to each value offset and the preceding result, starting with previous.
func accumulateDeltas(values []uint64, previous, offset uint64) {
	for index, delta := range values {
		previous += delta + offset
		values[index] = previous
	}
}
