package rollup

import (
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// blockReader decodes the blocks of one columnar chunk into shared buffers. A malformed block fails its stream, and reads as zeros.
type blockReader struct {
	blocks   codec.Decoder
	integers []int64
	values   codec.Column
	// multiples lists the records of several readings.
	multiples []multipleRecord
}

type multipleRecord struct {
	index int
	flags byte
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// numberQueue holds the numbers of a value block that were not taken yet.
type numberQueue struct {
	kinds []row.Kind
	bits  []uint64
	next  int
}

func (q *numberQueue) takeNumber() Number {
	q.next++
	return Number{q.kinds[q.next-1], q.bits[q.next-1]}
}

// integerQueue holds the integers of a block that were not taken yet.
type integerQueue []int64

func (q *integerQueue) takeInteger() int64 {
	integer := (*q)[0]
	*q = (*q)[1:]
	return integer
}

func (b *blockReader) readIntegers(stream *numberReader, count int) integerQueue {
	if count == 0 {
		return nil
	}
	start := len(b.integers)
	var err error
	if b.integers, err = b.blocks.DecodeTimestamps(b.integers, stream.Bytes(), count); err != nil {
		stream.Fail()
		return make([]int64, count)
	}
	return b.integers[start:]
}

// readCodes reads integers that must lie in [0, limit).
func (b *blockReader) readCodes(stream *numberReader, count int, limit uint64) integerQueue {
	codes := b.readIntegers(stream, count)
	for _, code := range codes {
		if uint64(code) >= limit {
			stream.Fail()
			clear(codes)
		}
	}
	return codes
}

func (b *blockReader) readNumbers(stream *numberReader, count int) numberQueue {
	if count == 0 {
		return numberQueue{}
	}
	start := b.values.Len()
	isValid := b.blocks.DecodeValues(&b.values, stream.Bytes(), count) == nil
	if isValid {
		_, maxKind := b.values.FindKindRange(start, start+count)
		isValid = maxKind < row.KindString
	}
	if !isValid {
		stream.Fail()
		return numberQueue{kinds: make([]row.Kind, count), bits: make([]uint64, count)}
	}
	return numberQueue{kinds: b.values.Kinds[start:], bits: b.values.Bits[start:]}
}

// predictedQueue holds what a predictedColumn has written.
type predictedQueue struct {
	forms  integerQueue
	steps  [formFloat64]integerQueue
	floats numberQueue
}

func (b *blockReader) readPredicted(stream *numberReader, count int) (queue predictedQueue) {
	var counts [formFloat64 + 1]int
	queue.forms = b.readCodes(stream, count, uint64(len(counts)))
	for _, form := range queue.forms {
		counts[form]++
	}
	for form := range queue.steps {
		queue.steps[form] = b.readIntegers(stream, counts[form])
	}
	queue.floats = b.readNumbers(stream, counts[formFloat64])
	return queue
}

func (q *predictedQueue) takeValue(predicted prediction, expectedSteps int64) float64 {
	switch q.forms.takeInteger() {
	case formDecimalSteps:
		return predicted.restore(formDecimalSteps, float64(q.steps[formDecimalSteps].takeInteger()+expectedSteps))
	case formFineSteps:
		return predicted.restore(formFineSteps, float64(q.steps[formFineSteps].takeInteger()))
	}
	return q.floats.takeNumber().Float64()
}

// readColumns fills the zeroed records from the columnar layout.
func (d *chunkDecoder) readColumns(records []Record, firstTimestamp int64, times *numberReader) {
	if len(records) == 0 {
		return
	}
	b, _ := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(b)
	b.integers, b.multiples = b.integers[:0], b.multiples[:0]
	b.values.Reset()
	d.readCoreColumns(b, records, firstTimestamp, times)
	if d.streams[streamCore].Err() != nil {
		return
	}
	if d.needed&FieldSum != 0 {
		sums := b.readNumbers(&d.streams[streamSums], len(b.multiples))
		for _, multiple := range b.multiples {
			records[multiple.index].Sum = sums.takeNumber().Float64()
		}
	}
	if d.needed&FieldReadings != 0 {
		d.readReadingColumns(b, records)
	}
	var scales []int64
	if d.needed&(FieldM2|FieldIntegrals) != 0 {
		scales = b.readCodes(&d.streams[streamReadings], len(b.multiples), uint64(row.MaxScale)+1)
	}
	if d.needed&FieldM2 != 0 {
		m2 := b.readPredicted(&d.streams[streamM2], len(b.multiples))
		for i, multiple := range b.multiples {
			record := &records[multiple.index]
			var expectedSteps int64
			if m2.forms[0] == formDecimalSteps {
				expectedSteps = record.estimateM2Steps(row.Kind(scales[i]))
			}
			record.M2 = m2.takeValue(record.predictM2(row.PowersOfTen[scales[i]]), expectedSteps)
		}
	}
	if d.needed&FieldIntegrals != 0 {
		d.readIntegralColumns(b, records, scales)
	}
	if d.needed&FieldDirections != 0 {
		d.readDirectionColumns(b, records)
	}
}

func (d *chunkDecoder) readCoreColumns(b *blockReader, records []Record, end int64, times *numberReader) {
	core := &d.streams[streamCore]
	allFlags := b.readCodes(core, len(records), 1<<8)
	var typeCounts [typeMask + 1]int
	for i := range allFlags {
		if i >= flagsLag {
			allFlags[i] ^= allFlags[i-flagsLag]
		}
		typeCounts[allFlags[i]&typeMask]++
	}
	singleGapCount := typeCounts[typeSingle]
	if allFlags[0]&typeMask == typeSingle { // The first record has no gap.
		singleGapCount--
	}
	singleGaps, otherGaps := b.readIntegers(times, singleGapCount), b.readIntegers(times, len(records)-1-singleGapCount)
	staleSpans := b.readIntegers(times, typeCounts[typeStale])
	spans, counts := b.readIntegers(times, typeCounts[typeMultiple]), b.readIntegers(times, typeCounts[typeMultiple])
	singles := b.readNumbers(core, typeCounts[typeSingle])
	unit := int64(d.unit)
	for i := range records {
		record, flags := &records[i], byte(allFlags[i])
		start := end
		switch {
		case i == 0:
		case flags&typeMask == typeSingle:
			start += singleGaps.takeInteger() * unit
		default:
			start += otherGaps.takeInteger() * unit
		}
		record.decodeDepth(flags)
		record.FirstTimestamp, record.LastTimestamp = start, start
		switch flags & typeMask {
		case typeStale:
			record.IsStale = true
			record.LastTimestamp += staleSpans.takeInteger() * unit
		case typeSingle:
			record.SetSingle(start, singles.takeNumber(), d.needed&FieldDirections != 0)
		case typeMultiple:
			record.LastTimestamp += spans.takeInteger() * unit
			record.Count = uint64(counts.takeInteger())
			record.IsScaled = flags&flagScaled != 0
			b.multiples = append(b.multiples, multipleRecord{i, flags})
			if record.Count < 2 {
				core.Fail()
			}
		}
		if record.LastTimestamp < start || i > 0 && start <= end {
			core.Fail()
		}
		end = record.LastTimestamp
	}
}

func (d *chunkDecoder) readReadingColumns(b *blockReader, records []Record) {
	stream := &d.streams[streamReadings]
	sources := b.readCodes(stream, len(b.multiples), extremumSourceCount*extremumSourceCount)
	var minimumCounts, maximumCounts [extremumSourceCount]int
	for _, pair := range sources {
		minimumCounts[uint8(pair)/extremumSourceCount]++
		maximumCounts[uint8(pair)%extremumSourceCount]++
	}
	firsts, lasts := b.readNumbers(stream, len(b.multiples)), b.readNumbers(stream, len(b.multiples))
	minima, maxima := b.readNumbers(stream, minimumCounts[extremumStored]), b.readNumbers(stream, maximumCounts[extremumStored])
	for i, multiple := range b.multiples {
		record := &records[multiple.index]
		record.First, record.Last = firsts.takeNumber(), lasts.takeNumber()
		record.Min = minima.takeExtremum(uint8(sources[i])/extremumSourceCount, record)
		record.Max = maxima.takeExtremum(uint8(sources[i])%extremumSourceCount, record)
	}
}

func (q *numberQueue) takeExtremum(source uint8, record *Record) Number {
	switch source {
	case extremumIsFirst:
		return record.First
	case extremumIsLast:
		return record.Last
	}
	return q.takeNumber()
}

func (d *chunkDecoder) readIntegralColumns(b *blockReader, records []Record, scales []int64) {
	stream := &d.streams[streamIntegrals]
	count := 0
	for _, multiple := range b.multiples {
		if hasStoredIntegrals(multiple.flags) || hasScaledIntegrals(multiple.flags) {
			count++
		}
	}
	longestGaps, held, linear := b.readIntegers(stream, count), b.readPredicted(stream, count), b.readPredicted(stream, count)
	for i, multiple := range b.multiples {
		record, power := &records[multiple.index], row.PowersOfTen[scales[i]]
		record.IsIntegralScaled = hasScaledIntegrals(multiple.flags)
		record.HasIntegrals = multiple.flags&(flagIntegrals|flagRegular) != 0
		switch {
		case hasStoredIntegrals(multiple.flags) || record.IsIntegralScaled:
			record.LongestGap = longestGaps.takeInteger() * int64(d.unit)
			record.HeldIntegral = held.takeValue(record.predictHeldIntegral(power, d.unit), 0)
			record.LinearIntegral = linear.takeValue(record.predictLinearIntegral(record.HeldIntegral, power, d.unit), 0)
		case record.HasIntegrals:
			record.setRegularIntegrals()
		}
	}
}

func (d *chunkDecoder) readDirectionColumns(b *blockReader, records []Record) {
	stream := &d.streams[streamDirections]
	directions := slices.DeleteFunc(b.multiples, func(multiple multipleRecord) bool { return multiple.flags&flagDirections == 0 })
	sines, cosines := b.readNumbers(stream, len(directions)), b.readNumbers(stream, len(directions))
	for _, multiple := range directions {
		record := &records[multiple.index]
		record.HasDirections = true
		record.SineSum, record.CosineSum = sines.takeNumber().Float64(), cosines.takeNumber().Float64()
	}
}
