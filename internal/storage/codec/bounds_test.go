package codec

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func TestKernelsStayWithinTheirPadding(t *testing.T) {
	for _, count := range []int{1, 2, 7, 8, 9, 15, 16, 17, 31, 33, 63, 64, 65, 127, 129, 1000, MaxBlockValues} {
		actual := runGuardedKernels(t, &kernels, count)
		if expected := runGuardedKernels(t, &portableKernels, count); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the kernels' results for %d values differ from the portable ones", count)
		}
	}
}

// runGuardedKernels calls each kernel with arrays that have exactly the padding of their allocation, and with the input that gives
// the longest output. It returns the results.
func runGuardedKernels(t *testing.T, set *kernelSet, count int) (results []any) {
	random := rand.New(rand.NewPCG(1, uint64(count)))
	// Callers allocate these arrays from the arena.
	allocateWords := func(length int) []uint64 { return guardtest.Allocate[uint64](t, length, arenaPadding) }
	allocateSymbols := func() []byte { return guardtest.Allocate[byte](t, count, symbolPadding) }
	// These may belong to a Column, which has no padding.
	values, floats := guardtest.Allocate[uint64](t, count, 0), guardtest.Allocate[float64](t, count, 0)
	kinds := guardtest.Clone(t, slices.Repeat([]row.Kind{2}, count), 0)
	for index := range values {
		values[index] = 1 + random.Uint64N(1<<20)
	}
	model := floatModel{form: formPrinted8, scale: 2}
	record := func(added ...any) { results = append(results, added...) }

	record(set.collectKinds(kinds))
	set.convertFloats(floats, values, kinds)
	record(set.sumIntegers(values, 1))
	record(set.sumFloats(values, kinds, 1))
	record(set.findFittingScale(floats[:min(count, vectorLanes)], model, 5))
	if count > vectorLanes {
		record(set.sampleWindows(values))
	}
	divisor := makeExactDivisor(1)
	for _, run := range []func(first, second []uint64){
		func(first, _ []uint64) { set.multiplyMantissas(first, values, kinds, 3) },
		func(first, second []uint64) { set.splitDecimals(first, second, floats, 100) },
		func(first, second []uint64) { set.splitFloat32s(first, second, floats, 100, 0.01) },
		func(first, second []uint64) { set.splitPrinted(first, second, floats, model) },
		func(first, _ []uint64) { set.divideResiduals(first, values, &divisor) },
		func(first, _ []uint64) { set.subtractPredictions(first, values, values, math.MaxUint64, 1) },
		func(first, _ []uint64) { set.applyFilter(first[min(count, historyLength):], values, new(linearFilter)) },
	} {
		first, second := allocateWords(count), allocateWords(count)
		run(first, second)
		record(first, second)
	}
	for _, run := range []func(words []uint64){
		func(words []uint64) { set.expandFloat32s(words, 0.01) },
		func(words []uint64) { set.expandPrinted(words, guardtest.Allocate[row.Kind](t, count, 0), model) },
		func(words []uint64) { set.addOffset(words, 1) },
		func(words []uint64) { set.accumulateDeltas(words, 1, 1) },
	} {
		words := guardtest.Clone(t, values, 0)
		run(words)
		record(words)
	}

	bitmap := guardtest.Clone(t, MakeBitmap(nil, listFirstPositions(count), count), 0)
	positions := guardtest.Allocate[uint16](t, count, positionPadding)
	record(set.listPositions(positions, bitmap), positions)
	record(set.extractBits(guardtest.Allocate[uint64](t, len(bitmap)+1, 0), bitmap, bitmap))
	gaps := guardtest.Allocate[uint64](t, count-1, vectorLanes)
	set.listGaps(gaps, positions)
	record(set.accumulateGaps(guardtest.Allocate[uint16](t, count-1, positionPadding), gaps))

	codes := guardtest.Clone(t, values, arenaPadding)
	indexes := guardtest.Allocate[uint64](t, count+vectorLanes, 0)
	set.findNonzeros(indexes, codes)
	quotients := allocateSymbols()
	set.extractQuotients(quotients, codes, 0, riceEscape)
	record(indexes[:count], quotients)
	allocateOutput := func() []byte { return guardtest.Allocate[byte](t, count*maxWordBits/8+paddingBytes, 0) }
	var code prefixCode
	for symbol := range code.lengths {
		code.lengths[symbol] = maxWordBits
	}
	record(set.writePrefixCodes(allocateOutput(), quotients, &code))
	unary := allocateOutput()
	byteCount, _ := set.writeUnaryCodes(unary, codes, 0)
	symbols := allocateSymbols()
	record(set.readUnaryCodes(symbols, guardtest.Clone(t, unary[:byteCount], paddingBytes)), symbols)
	record(set.readUnaryCodes(allocateSymbols(), guardtest.Clone(t, slices.Repeat([]byte{0xff}, count), paddingBytes)) <= count)
	for _, shift := range []int{1, 8, 9, maxRiceShift} {
		remainders := guardtest.Allocate[byte](t, (count*shift+7)/8, paddingBytes)
		set.packRemainders(remainders[:cap(remainders)], codes, uint64(shift))
		residuals := guardtest.Allocate[uint64](t, count, 0)
		set.joinResiduals(residuals, quotients, remainders, uint64(shift))
		record(residuals)
	}
	return results
}

func listFirstPositions(count int) []uint16 {
	positions := make([]uint16, count)
	for index := range positions {
		positions[index] = uint16(index)
	}
	return positions
}
