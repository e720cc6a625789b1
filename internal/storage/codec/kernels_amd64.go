//go:build !purego

package codec

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func init() {
	// Every processor with these extensions (Ice Lake, Zen 4 and later) runs
	// 512-bit instructions, PEXT and PDEP at full speed.
	x86 := &cpu.X86
	if !x86.HasAVX512F || !x86.HasAVX512BW || !x86.HasAVX512CD || !x86.HasAVX512DQ || !x86.HasAVX512VL ||
		!x86.HasAVX512VBMI || !x86.HasAVX512VBMI2 || !x86.HasBMI1 || !x86.HasBMI2 || !x86.HasPOPCNT {
		if x86.HasAVX2 && x86.HasBMI2 && x86.HasPOPCNT {
			kernels = avx2Kernels
		}
		return
	}
	kernels = kernelSet{
		collectKinds: collectKindsAVX512, multiplyMantissas: multiplyMantissasAVX512, convertFloats: convertFloatsAVX512,
		splitDecimals: splitDecimalsAVX512, splitFloat32s: splitFloat32sAVX512, expandFloat32s: expandFloat32sAVX512,
		subtractPredictions: subtractPredictionsAVX512, applyFilter: applyFilterAVX512, sumProducts: sumProductsAVX512,
		findNonzeros: findNonzerosAVX512, extractQuotients: extractQuotientsAVX512, packRemainders: packRemaindersAVX512,
		writePrefixCodes: writePrefixCodesAVX512, readUnaryCodes: readUnaryCodesAVX512, joinResiduals: joinResidualsAVX512,
		addOffset: addOffsetAVX512, accumulateDeltas: accumulateDeltasAVX512,
		sumIntegers: sumIntegersAVX512, sumFloats: sumFloatsAVX512,
		splitPrinted: splitPrintedAVX512, expandPrinted: expandPrintedAVX512, findFittingScale: findFittingScaleAVX512,
		sampleWindows: sampleWindowsAVX512, divideResiduals: divideResidualsAVX512, listPositions: listPositionsAVX512,
		listGaps: listGapsAVX512, accumulateGaps: accumulateGapsAVX512, writeUnaryCodes: writeUnaryCodesAVX512,
		extractBits: extractBitsAVX512,
	}
}

// These make constants visible to the assembler.
//
//nolint:unused // Used by the assembly kernels.
const (
	kindFloat64 = row.KindFloat64
	kindInt     = row.KindInt
	maxScale    = row.MaxScale
)

// decimalPowers is row.PowersOfTen, padded to three vectors.
var decimalPowers = func() (powers [3 * vectorLanes]float64) { //nolint:unused // Used by the assembly kernels.
	copy(powers[:], row.PowersOfTen[:])
	powers[kindFloat64] = 1
	return powers
}()

// ascendingBytes holds each byte's own index.
var ascendingBytes = func() (indexes [64]byte) { //nolint:unused // Used by the assembly kernels.
	for index := range indexes {
		indexes[index] = byte(index)
	}
	return indexes
}()

// remainderLayout moves vectorLanes remainders between the lanes of a vector and as many bytes as each has bits.
type remainderLayout struct { //nolint:unused // Used by the assembly kernels.
	bitOffsets [vectorLanes]uint64 // Of each remainder within its first byte.
	laneBytes  [64]byte            // By byte of the vector: the packed byte.
	// For shifts from 8 on, a packed byte has bits of at most one even and one odd lane. These hold their bytes.
	packedBytes [2][64]byte
	packedMasks [2]uint64
}

var remainderLayouts = func() (layouts [maxRiceShift + 1]remainderLayout) { //nolint:unused // Used by the assembly kernels.
	for shift := range layouts {
		layout := &layouts[shift]
		for lane := range vectorLanes {
			firstByte := lane * shift / 8
			layout.bitOffsets[lane] = uint64(lane * shift % 8)
			for offset := range 8 {
				layout.laneBytes[8*lane+offset] = byte(firstByte + offset)
				if 8*(firstByte+offset) < (lane+1)*shift {
					layout.packedBytes[lane%2][firstByte+offset] = byte(8*lane + offset)
					layout.packedMasks[lane%2] |= 1 << (firstByte + offset)
				}
			}
		}
	}
	return layouts
}()

func splitPrintedAVX512(mantissas, corrections []uint64, floats []float64, model floatModel) (union uint64)
func expandPrintedAVX512(words []uint64, kinds []row.Kind, model floatModel)
func findFittingScaleAVX512(sample []float64, first floatModel, endScale row.Kind) (scale row.Kind, missCount int)
func sampleWindowsAVX512(values []uint64) (center, drift uint64, centerBits, deltaBits, driftBits int)
func divideResidualsAVX512(quotients, codes []uint64, divisor *exactDivisor) (count int)
func listPositionsAVX512(positions []uint16, bitmap []uint64) (count int)
func extractBitsAVX512(dst, words, masks []uint64) (bitCount int)
func listGapsAVX512(gaps []uint64, positions []uint16)
func accumulateGapsAVX512(positions []uint16, gaps []uint64) (total, union uint64)
func writeUnaryCodesAVX512(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool)
func collectKindsAVX512(kinds []row.Kind) kindSet
func multiplyMantissasAVX512(products, mantissas []uint64, scales []row.Kind, maxScale row.Kind) (union uint64)
func convertFloatsAVX512(floats []float64, words []uint64, kinds []row.Kind)
func splitDecimalsAVX512(mantissas, corrections []uint64, floats []float64, power float64) (union uint64)
func splitFloat32sAVX512(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64)
func expandFloat32sAVX512(words []uint64, inversePower float64)
func subtractPredictionsAVX512(codes, values, previous []uint64, previousMask, offset uint64) (nonzeroCount, totalBits int, leastCode uint64)
func applyFilterAVX512(predictions, history []uint64, filter *linearFilter)
func sumProductsAVX512(sums *normalEquations, samples []fitSample)
func findNonzerosAVX512(indexes, codes []uint64)
func extractQuotientsAVX512(quotients []byte, codes []uint64, shift, limit uint64)
func packRemaindersAVX512(buffer []byte, codes []uint64, shift uint64)
func writePrefixCodesAVX512(buffer, symbols []byte, code *prefixCode) (byteCount int)
func readUnaryCodesAVX512(symbols, data []byte) (byteCount int)
func joinResidualsAVX512(residuals []uint64, quotients, remainders []byte, shift uint64)
func addOffsetAVX512(values []uint64, offset uint64)
func accumulateDeltasAVX512(values []uint64, previous, offset uint64)
func sumIntegersAVX512(words []uint64, origin int64) (least, greatest, offsets, squares int64)
func sumFloatsAVX512(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64)
