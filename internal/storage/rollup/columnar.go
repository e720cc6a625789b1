package rollup

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The columnar layout of a chunk holds each field of its records as a block of package codec. This file has what its
// encoder and its decoder share; docs/formats/rollup.md has the layout.
const (
	// columnarPrefix starts a columnar chunk. A chunk in the row layout starts with a nonzero count.
	columnarPrefix = 0
	// With fewer records, the headers of the blocks cost more than the blocks save.
	minColumnarRecords = 24
	// flagsLag is the distance to the record whose flags predict a record's. Readings on the edges of buckets make types alternate.
	flagsLag = 2
)

// The sources of a record's minimum and maximum.
const (
	extremumStored = iota
	extremumIsFirst
	extremumIsLast
	extremumSourceCount
)

// findExtremumSource returns the reading that equals extremum, or extremumStored.
func findExtremumSource(extremum, first, last Number) int64 {
	switch extremum {
	case first:
		return extremumIsFirst
	case last:
		return extremumIsLast
	}
	return extremumStored
}

// roundMantissa returns value in units of 1/power, or 0 if that is too great or NaN, whose conversion depends on the processor.
func roundMantissa(value, power float64) int64 {
	if mantissa := math.RoundToEven(value * power); math.Abs(mantissa) < 1<<52 {
		return int64(mantissa)
	}
	return 0
}

// findMantissa is roundMantissa for a reading at a decimal scale. It spares a short decimal of that scale the division.
func (n Number) findMantissa(scale row.Kind) int64 {
	if n.Kind == scale && n.Bits+1<<40 < 1<<41 {
		return int64(n.Bits)
	}
	return roundMantissa(n.Float64(), row.PowersOfTen[scale])
}

// estimateM2Steps returns the sum of the squared offsets from the first reading, which predictM2 leaves to be stored, if
// the readings other than the first, the last and the extrema are equal. The arithmetic wraps.
func (r *Record) estimateM2Steps(scale row.Kind) (steps int64) {
	first := r.First.findMantissa(scale)
	last := r.Last.findMantissa(scale) - first
	otherCount := int64(r.Count) - 2
	otherOffsets := roundMantissa(r.Sum, row.PowersOfTen[scale]) - int64(r.Count)*first - last
	steps = last * last
	for _, extremum := range [...]Number{r.Min, r.Max} {
		if offset := extremum.findMantissa(scale) - first; offset != 0 && offset != last {
			steps += offset * offset
			otherOffsets -= offset
			otherCount--
		}
	}
	if otherCount > 0 {
		steps += otherOffsets * otherOffsets / otherCount
	}
	return steps
}

// findScale returns the decimal scale of readings of kind, or 0 if they have none.
func findScale(kind row.Kind) row.Kind {
	if kind <= row.MaxScale {
		return kind
	}
	return 0
}

func hasStoredIntegrals(flags byte) bool { return flags&(flagIntegrals|flagRegular) == flagIntegrals }

func hasScaledIntegrals(flags byte) bool {
	return flags&(flagIntegrals|flagRegular) == flagsScaledIntegrals
}
