package codec

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	splitPrinted        func(mantissas, corrections []uint64, floats []float64, model floatModel) (union uint64)
	expandPrinted       func(words []uint64, kinds []row.Kind, model floatModel)
	findFittingScale    func(sample []float64, first floatModel, endScale row.Kind) (scale row.Kind, missCount int)
	sampleWindows       func(values []uint64) (center, drift uint64, centerBits, deltaBits, driftBits int)
	divideResiduals     func(quotients, codes []uint64, divisor *exactDivisor) (count int)
	listPositions       func(positions []uint16, bitmap []uint64) (count int)
	extractBits         func(dst, words, masks []uint64) (bitCount int)
	listGaps            func(gaps []uint64, positions []uint16)
	accumulateGaps      func(positions []uint16, gaps []uint64) (total, union uint64)
	writeUnaryCodes     func(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool)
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
	splitPrinted: splitPrinted, expandPrinted: expandPrinted, findFittingScale: findFittingScale, sampleWindows: sampleWindows,
	divideResiduals: divideResiduals, listPositions: listPositions, listGaps: listGaps, accumulateGaps: accumulateGaps,
	writeUnaryCodes: writeUnaryCodes, extractBits: extractBits,
}

const (
	// vectorLanes is the number of 64-bit elements in the widest vector.
	vectorLanes = 8
	// symbolPadding is the spare capacity of every array of quotients or symbols.
	symbolPadding = 2 * 8 * vectorLanes
	// positionPadding is the spare capacity of an array of positions that a kernel fills.
	positionPadding = 4 * vectorLanes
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

// convertFloats applies row.ToFloat64. As a kernel it gets no string.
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

// splitPrinted is floatModel.splitFloats for the printed forms.
func splitPrinted(mantissas, corrections []uint64, floats []float64, model floatModel) (union uint64) {
	for index, value := range floats {
		mantissas[index] = roundProduct(value, row.PowersOfTen[model.scale])
		corrections[index] = math.Float64bits(value) - math.Float64bits(row.ToFloat64(model.expandPrinted(mantissas[index])))
		union |= corrections[index]
	}
	return union
}

// expandPrinted replaces mantissas of a printed form with decimals.
func expandPrinted(words []uint64, kinds []row.Kind, model floatModel) {
	for index, mantissa := range words {
		kinds[index], words[index] = model.expandPrinted(mantissa)
	}
}

// findFittingScale returns the least scale from that of first on at which its form misses at most a quarter of
// the sample, and the number of those misses. Without one it returns endScale.
func findFittingScale(sample []float64, first floatModel, endScale row.Kind) (scale row.Kind, missCount int) {
	for model := first; model.scale < endScale; model.scale++ {
		missCount = 0
		for index := 0; index < len(sample) && 4*missCount <= len(sample); index++ {
			if !isSmallCorrection(model.computeCorrection(sample[index])) {
				missCount++
			}
		}
		if 4*missCount <= len(sample) {
			return model.scale, missCount
		}
	}
	return endScale, 0
}

// sampleWindows examines vectorLanes values at the start, the middle and the end of more than that many. It returns
// a median of the values and one of their deltas, and the sum of the residuals' bit lengths under each fixed predictor.
func sampleWindows(values []uint64) (center, drift uint64, centerBits, deltaBits, driftBits int) {
	windows := locateWindows(values)
	center, drift = windows.computeMedians()
	for _, window := range windows {
		for lane := range vectorLanes {
			delta := window[lane+1] - window[lane]
			centerBits += measureResidual(window[lane+1] - center)
			deltaBits += measureResidual(delta)
			driftBits += measureResidual(delta - drift)
		}
	}
	return center, drift, centerBits, deltaBits, driftBits
}

// sampledWindows holds the values of sampleWindows, each window with the value before it.
type sampledWindows [3]*[vectorLanes + 1]uint64

func locateWindows(values []uint64) sampledWindows {
	last := len(values) - vectorLanes - 1
	return sampledWindows{(*[vectorLanes + 1]uint64)(values), (*[vectorLanes + 1]uint64)(values[last/2:]), (*[vectorLanes + 1]uint64)(values[last:])}
}

// computeMedians returns the median of three medians of three values, and that of their deltas.
func (w *sampledWindows) computeMedians() (center, drift uint64) {
	a, b, c := w[0], w[1], w[2]
	center = computeMedian(computeMedian(a[1], b[1], c[1]), computeMedian(a[4], b[4], c[4]), computeMedian(a[7], b[7], c[7]))
	drift = computeMedian(computeMedian(a[1]-a[0], b[1]-b[0], c[1]-c[0]), computeMedian(a[4]-a[3], b[4]-b[3], c[4]-c[3]),
		computeMedian(a[7]-a[6], b[7]-b[6], c[7]-c[6]))
	return center, drift
}

// divideResiduals sets quotients to the signed values of the zigzag codes, divided by the divisor. It returns the index
// of the first that is not a multiple, or else the number of codes.
func divideResiduals(quotients, codes []uint64, divisor *exactDivisor) (count int) {
	quotients = quotients[:len(codes)]
	for index, code := range codes {
		quotient := bits.RotateLeft64((code>>1+code&1)*divisor.inverse, -int(divisor.shift))
		if quotient > divisor.maxQuotient {
			return index
		}
		quotients[index] = quotient ^ -(code & 1) + code&1
	}
	return len(codes)
}

// listPositions stores the indexes of the set bits, and returns their number. positions has positionPadding spare capacity after them.
func listPositions(positions []uint16, bitmap []uint64) (count int) {
	for index, word := range bitmap {
		for ; word != 0; word &= word - 1 {
			positions[count] = uint16(64*index + bits.TrailingZeros64(word))
			count++
		}
	}
	return count
}

// extractBits concatenates the bits of words that masks select, and returns their number. No other bit of words is set.
// dst has one more element than words.
func extractBits(dst, words, masks []uint64) (bitCount int) {
	clear(dst)
	for index, mask := range masks {
		// The loop visits the zeros or the ones, whichever are fewer.
		visited, count := words[index], bits.OnesCount64(mask)
		var extracted uint64
		if 2*bits.OnesCount64(visited) > count {
			visited, extracted = mask&^visited, 1<<count-1
		}
		for ; visited != 0; visited &= visited - 1 {
			extracted ^= 1 << (bits.OnesCount64(mask&(visited-1)&^visited) & 63)
		}
		dst[bitCount/64] |= extracted << (bitCount % 64)
		dst[bitCount/64+1] = extracted >> (64 - bitCount%64)
		bitCount += count
	}
	return bitCount
}

// listGaps sets each gaps[i] to the number of positions between positions[i] and positions[i+1], modulo 2^16.
// gaps has vectorLanes and positions has positionPadding spare capacity.
func listGaps(gaps []uint64, positions []uint16) {
	positions = positions[:len(gaps)+1]
	for index := range gaps {
		gaps[index] = uint64(positions[index+1] - positions[index] - 1)
	}
}

// accumulateGaps sets the positions that have the given gaps before them. It returns the position after the last, and
// the union of the gaps' bits. positions has positionPadding spare capacity.
func accumulateGaps(positions []uint16, gaps []uint64) (total, union uint64) {
	positions = positions[:len(gaps)]
	for index, gap := range gaps {
		total += gap + 1
		union |= gap
		positions[index] = uint16(total - 1)
	}
	return total, union
}

// writeUnaryCodes writes the unary code word of each min(code>>shift, riceEscape) to buffer, which has paddingBytes spare bytes.
// codes belongs to an arena.
func writeUnaryCodes(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool) {
	var writer bitWriter
	var union uint64
	shift &= 63
	for ; len(codes) >= 4; codes = codes[4:] {
		q0, q1, q2, q3 := min(codes[0]>>shift, riceEscape), min(codes[1]>>shift, riceEscape), min(codes[2]>>shift, riceEscape), min(codes[3]>>shift, riceEscape)
		union |= (q0 + 3) | (q1 + 3) | (q2 + 3) | (q3 + 3)
		field := (((uint64(1)<<(q3&63)<<1|1)<<(q2&63)<<1|1)<<(q1&63)<<1 | 1) << (q0 & 63)
		writer = writer.writeField(buffer, field, q0+q1+q2+q3+4)
	}
	for _, code := range codes {
		quotient := min(code>>shift, riceEscape)
		union |= quotient + 3
		writer = writer.writeField(buffer, 1<<quotient, quotient+1)
	}
	return writer.offset + int(writer.pendingCount+7)/8, union >= riceEscape+3 // That sum is a power of two.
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
	if len(predictions) == 0 {
		return
	}
	// This is predictValue, with a running sum of the older values.
	olderSum := history[0] + history[1] + history[2]
	for index := range predictions {
		window := (*[historyLength]uint64)(history[index : index+historyLength])
		olderSum += window[3]
		sum := filter.constant + filter.olderTap*olderSum +
			filter.recentTaps[0]*window[4] + filter.recentTaps[1]*window[5] + filter.recentTaps[2]*window[6] + filter.recentTaps[3]*window[7]
		predictions[index] = window[7] + uint64(int64(sum)>>coefficientFractionBits)
		olderSum -= window[0]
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
// paddingBytes spare bytes.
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

// unaryByte describes a byte of unary code words.
type unaryByte struct {
	runs      uint64 // One byte per one: the number of zeros before it.
	oneCount  uint8
	zeroCount uint8 // After the last one.
	runMask   uint8 // 0xff if the byte continues the previous run to its end.
}

var unaryBytes = func() (table [256]unaryByte) {
	for value := range table {
		entry := &table[value]
		for bit := range 8 {
			entry.zeroCount++
			if value>>bit&1 != 0 {
				entry.runs |= uint64(entry.zeroCount-1) << (8 * entry.oneCount)
				entry.oneCount++
				entry.zeroCount = 0
			}
		}
	}
	table[0].runMask = math.MaxUint8
	return table
}()

// readUnaryCodes fills the non-empty symbols with the lengths of the runs of zeros before the ones in data, which are
// unspecified around a run of over 200. If data has too few ones, byteCount exceeds len(data). data has paddingBytes and
// symbols has symbolPadding spare capacity.
func readUnaryCodes(symbols, data []byte) (byteCount int) {
	var count int
	var pendingZeros uint8
	for offset, value := range data {
		entry := &unaryBytes[value]
		binary.LittleEndian.PutUint64(symbols[count:count+8], entry.runs+uint64(pendingZeros))
		pendingZeros = pendingZeros&entry.runMask + entry.zeroCount
		count += int(entry.oneCount)
		if count >= len(symbols) {
			return offset + 1
		}
	}
	return len(data) + 1
}

// joinResiduals sets residuals to the signed values of the zigzag codes quotient<<shift|remainder.
// remainders has paddingBytes spare capacity.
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
