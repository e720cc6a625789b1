package aggregate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// maxBinCount bounds the non-empty bins of one series.
	maxBinCount = 100_000
	// maxBinNumber keeps the centers of bins distinct in the digits of ComputeBinCenter.
	maxBinNumber = 1e13
	// edgeTolerance exceeds the relative rounding error of a quotient of decimals. 0.3 / 0.2 is just below the edge 1.5.
	edgeTolerance = 0x1p-50
	// recentBinCount is the size of the table that saves most lookups in binner.indexes.
	recentBinCount = 1024
)

// ComputeBinCenter returns the center of the bin with the given Bucket.Start, without the rounding error of a width such as 0.1.
func (a *Analysis) ComputeBinCenter(start int64) float64 {
	center, _ := strconv.ParseFloat(strconv.FormatFloat(float64(start)*a.BinWidth, 'e', 14, 64), 64) // An overflow gives an infinity.
	return min(max(center, -math.MaxFloat64), math.MaxFloat64)
}

// binner puts the readings of a series, or its means, into bins of another sensor.
type binner struct {
	*Evaluator
	means, sensorMeans meanReader
	memory             peakReservation
	// directions matches the series that are directions in directionsSnapshot.
	directions         *scope.Scope
	directionsSnapshot *store.Snapshot

	// The bins of the current series, in order of their first reading.
	bins        []Bucket
	indexes     map[int64]int32 // By Bucket.Start.
	recent      [recentBinCount]int32
	sketchBytes int

	// Scratch memory to sort a chunk by bin. offsets has one element per bin, which is 0 between chunks.
	rowBins, offsets, touched []int32
	sortedTimestamps          []int64
	sortedValues              codec.Column
}

func newBinner(e *Evaluator) *binner {
	return &binner{
		Evaluator: e, indexes: map[int64]int32{},
		means: meanReader{evaluator: e, locator: e.plan.newLocator()}, sensorMeans: meanReader{evaluator: e, locator: e.plan.newLocator()},
	}
}

func (b *binner) hasSteps() bool { return b.locator.Bucketing != Bucketing{} }

func (b *binner) usesRollups() bool { return b.hasSteps() && len(b.plan.aggregation.Conditions) == 0 }

func (b *binner) isDirection(series catalog.Selection) (bool, error) {
	if b.directionsSnapshot != b.snapshot {
		selectors, err := b.snapshot.Directions().ParseWithNames()
		if err != nil {
			return false, err
		}
		b.directions, b.directionsSnapshot = scope.New(selectors), b.snapshot
	}
	return b.directions.ContainsSeries(b.catalog.SourceKey(series.Source), b.catalog.FieldName(series.Source, series.Fields[0])), nil
}

// binSeries outputs the bins of the current series. sensor is the series of BinBy, or has no fields.
func (b *binner) binSeries(series, sensor catalog.Selection) (err error) {
	if sensor.Fields == nil {
		return nil
	}
	if b.sensorMeans.isDirection, err = b.isDirection(sensor); err != nil {
		return err
	}
	if b.means.isDirection, err = b.isDirection(series); err != nil {
		return err
	}
	var cursor *sensorCursor
	if b.hasSteps() {
		cursor = b.joiner.openCursor(0, b.locateBins, func(reader *store.Reader, visit ChunkVisitor) error {
			return b.sensorMeans.readMeans(reader, sensor, visit)
		})
	} else {
		cursor = b.joiner.openSensor(sensor, b.plan.Range, b.locateBins)
	}
	defer b.joiner.closeCursor(cursor)
	addChunk := func(timestamps []int64, values *codec.Column) error {
		numbers, err := cursor.alignResults(timestamps)
		if err != nil {
			return err
		}
		return b.addChunk(numbers, timestamps, values)
	}
	if b.hasSteps() {
		err = b.means.readMeans(b.reader, series, addChunk)
	} else {
		err = b.joiner.ReadSeries(b.reader, series, b.plan.Range, false, addChunk)
	}
	if err != nil {
		return err
	}
	return b.writeBins()
}

// locateBins is a chunkConverter that gives the number of each finite value's bin. A bin includes its lower edge.
func (b *binner) locateBins(results, _ []int64, values *codec.Column) error {
	width := b.plan.aggregation.BinWidth
	b.floats = values.AppendFloats(b.floats[:0])
	for index, number := range b.floats {
		quotient := number / width
		switch bin := math.Floor(quotient + math.Abs(quotient)*edgeTolerance + 0.5); {
		case values.Kinds[index] != row.KindString && math.Abs(bin) <= maxBinNumber:
			results[index] = int64(bin)
		case values.Kinds[index] == row.KindString || !rollup.IsFinite(number):
			results[index] = noResult
		default:
			return fmt.Errorf("%w: %.100s has the value %v, which is over %v times bin_width = %v; exclude it with a greater width",
				ErrInvalid, b.plan.aggregation.BinBy.Name, number, maxBinNumber, width)
		}
	}
	return nil
}

func (b *binner) findBin(number int64) int32 {
	index, isFound := b.indexes[number]
	if !isFound {
		index = int32(len(b.bins))
		b.indexes[number] = index
		b.bins, b.offsets = append(b.bins, Bucket{Start: number}), append(b.offsets, 0)
	}
	b.recent[uint64(number)%recentBinCount] = index
	return index
}

// addChunk sorts the readings by the numbers of their bins, so that each bin summarizes a run.
func (b *binner) addChunk(numbers, timestamps []int64, values *codec.Column) error {
	count := len(numbers)
	rowBins := slices.Grow(b.rowBins[:0], count)[:count]
	kinds, bits := values.Kinds[:count], values.Bits[:count]
	b.rowBins, b.touched = rowBins, b.touched[:0]
	for position, number := range numbers {
		if number == noResult || !rollup.IsNumeric(kinds[position], bits[position]) {
			rowBins[position] = -1
			continue
		}
		index := b.recent[uint64(number)%recentBinCount]
		if int(index) >= len(b.bins) || b.bins[index].Start != number {
			index = b.findBin(number)
		}
		if b.offsets[index] == 0 {
			b.touched = append(b.touched, index)
		}
		rowBins[position] = index
		b.offsets[index]++
	}
	if len(b.bins) > maxBinCount {
		return fmt.Errorf("%w: a series has more than %d bins; use a greater bin_width than %v", ErrLimit, maxBinCount, b.plan.aggregation.BinWidth)
	}
	offsets, start := b.offsets, int32(0)
	for _, index := range b.touched {
		offsets[index], start = start, start+offsets[index]
	}
	sortedTimestamps := slices.Grow(b.sortedTimestamps[:0], count)[:start]
	sortedKinds, sortedBits := slices.Grow(b.sortedValues.Kinds[:0], count)[:start], slices.Grow(b.sortedValues.Bits[:0], count)[:start]
	for position, index := range rowBins {
		if index >= 0 {
			target := offsets[index]
			sortedTimestamps[target], sortedKinds[target], sortedBits[target] = timestamps[position], kinds[position], bits[position]
			offsets[index]++
		}
	}
	b.sortedTimestamps, b.sortedValues = sortedTimestamps, codec.Column{Kinds: sortedKinds, Bits: sortedBits}
	b.summarizeRuns()
	return cmp.Or(b.memory.raiseTo(4*scratchBytes+len(b.bins)*bucketBytes+b.sketchBytes, b.output), b.output.ChargeWork(2*count))
}

func (b *binner) summarizeRuns() {
	needed := b.plan.statistics
	if needed&(StatisticSketch|StatisticDirection) != 0 {
		b.floats = b.sortedValues.AppendFloats(b.floats[:0])
	}
	start := 0
	for _, index := range b.touched {
		bin, end := &b.bins[index], int(b.offsets[index])
		bin.AddColumn(b.sortedTimestamps, &b.sortedValues, start, end)
		if needed&StatisticSketch != 0 {
			b.sketchBytes += bin.addToSketch(b.floats, &b.sortedValues, start, end)
		}
		for position := start; position < end && needed&StatisticDirection != 0; position++ {
			bin.addDirection(b.floats[position])
		}
		b.offsets[index], start = 0, end
	}
}

// mergeNorthBins adds a direction's bin of 360 degrees to that of 0, unless the values continue into the next bin.
// b.bins must be sorted.
func (b *binner) mergeNorthBins() {
	number := math.Round(360 / b.plan.aggregation.BinWidth)
	if !b.sensorMeans.isDirection || number > maxBinNumber || b.plan.aggregation.ComputeBinCenter(int64(number)) != 360 {
		return
	}
	northIndex, hasNorth := slices.BinarySearchFunc(b.bins, Bucket{Start: int64(number)}, compareBins)
	if _, hasNext := b.indexes[int64(number)+1]; !hasNorth || hasNext {
		return
	}
	north := b.bins[northIndex]
	north.Start, b.bins = 0, slices.Delete(b.bins, northIndex, northIndex+1)
	if index, isFound := slices.BinarySearchFunc(b.bins, north, compareBins); isFound {
		b.bins[index].mergeBucket(&north, b.plan.statistics)
	} else {
		b.bins = slices.Insert(b.bins, index, north)
	}
}

func compareBins(left, right Bucket) int { return cmp.Compare(left.Start, right.Start) }

func (b *binner) writeBins() error {
	slices.SortFunc(b.bins, compareBins)
	b.mergeNorthBins()
	for chunk := range slices.Chunk(b.bins, MaxChunkBuckets) {
		if err := b.writeBuckets(chunk); err != nil {
			return err
		}
	}
	clear(b.indexes)
	clear(b.bins)
	b.bins, b.offsets, b.sketchBytes = b.bins[:0], b.offsets[:0], 0
	return nil
}
