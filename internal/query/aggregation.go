package query

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// Function is an aggregate of a bucket.
type Function uint8

// The functions.
const (
	FunctionCount Function = iota
	FunctionSum
	FunctionMin
	FunctionMax
	FunctionMean
	FunctionStddev
	FunctionFirst
	FunctionLast
	FunctionCircularMean
	FunctionTimeWeightedMean
	FunctionIntegral
	FunctionCoverage
)

// statistics is a set of fields of a Bucket. Count is always present.
type statistics uint8

const (
	statisticSum statistics = 1 << iota
	statisticM2
	statisticMin
	statisticMax
	statisticFirst
	statisticLast
	statisticDirection
	statisticIntegral
)

// listOmittedFields returns the fields of a rollup record that none of the statistics needs.
func (needed statistics) listOmittedFields() rollup.Fields {
	omitted := rollup.AllFields
	for users, field := range map[statistics]rollup.Fields{
		statisticSum: rollup.FieldSum, statisticM2: rollup.FieldM2, statisticDirection: rollup.FieldDirections, statisticIntegral: rollup.FieldIntegrals,
		statisticMin | statisticMax | statisticFirst | statisticLast | statisticIntegral: rollup.FieldReadings,
	} {
		if needed&users != 0 {
			omitted &^= field
		}
	}
	return omitted
}

type functionDefinition struct {
	name       string
	statistics statistics
}

var functionDefinitions = []functionDefinition{
	FunctionCount:            {"count", 0},
	FunctionSum:              {"sum", statisticSum},
	FunctionMin:              {"min", statisticMin},
	FunctionMax:              {"max", statisticMax},
	FunctionMean:             {"mean", statisticSum},
	FunctionStddev:           {"stddev", statisticSum | statisticM2 | statisticMin | statisticMax}, // Summary.Merge reads all four.
	FunctionFirst:            {"first", statisticFirst},
	FunctionLast:             {"last", statisticLast},
	FunctionCircularMean:     {"circular_mean", statisticDirection},
	FunctionTimeWeightedMean: {"time_weighted_mean", statisticIntegral},
	FunctionIntegral:         {"integral", statisticIntegral},
	FunctionCoverage:         {"coverage", statisticIntegral},
}

func (f Function) String() string { return functionDefinitions[f].name }

// IsTimeWeighted reports whether f depends on Aggregation.MaxGap and Aggregation.Linear.
func (f Function) IsTimeWeighted() bool {
	return functionDefinitions[f].statistics == statisticIntegral
}

// ListFunctionNames returns the name of each Function, by value.
func ListFunctionNames() (names []string) {
	for _, definition := range functionDefinitions {
		names = append(names, definition.name)
	}
	return names
}

// ParseFunction returns the function with the given name.
func ParseFunction(name string) (Function, error) {
	if index := slices.IndexFunc(functionDefinitions, func(definition functionDefinition) bool { return definition.name == name }); index >= 0 {
		return Function(index), nil
	}
	return 0, fmt.Errorf("%w: unknown function %.50q, expected one of %s", ErrInvalid, name, strings.Join(ListFunctionNames(), ", "))
}

// Aggregation describes how readings become buckets.
type Aggregation struct {
	Bucketing
	// Functions decides which fields of each Bucket are filled.
	Functions []Function
	// Grouping combines the readings of several series. Nil keeps series apart.
	Grouping *Grouping
	// MaxGap bounds the time that one reading covers. The time-weighted functions require it.
	MaxGap time.Duration
	// Linear interpolates between readings that are at most MaxGap apart. Otherwise a value
	// holds until the next reading or for MaxGap, whichever is first, and never past now.
	Linear bool
	// IntegralUnit is the time unit of FunctionIntegral. Zero means one hour.
	IntegralUnit time.Duration
}

// Grouping combines the series that agree in Labels or, if Without is set, in all other labels.
// The name is an ordinary label here.
type Grouping struct {
	Labels  []string
	Without bool
}

// keepsLabel reports whether groups have the named label.
func (g *Grouping) keepsLabel(name string) bool { return slices.Contains(g.Labels, name) != g.Without }

func (a *Aggregation) neededStatistics() (needed statistics) {
	for _, function := range a.Functions {
		needed |= functionDefinitions[function].statistics
	}
	return needed
}

func (a *Aggregation) validate() error {
	for _, function := range a.Functions {
		if int(function) >= len(functionDefinitions) {
			return fmt.Errorf("%w: unknown function %d", ErrInvalid, uint8(function))
		}
		if function.IsTimeWeighted() && a.MaxGap <= 0 {
			return fmt.Errorf("%w: function %s needs max_gap, the longest time that one reading covers", ErrInvalid, function)
		}
	}
	return a.Bucketing.validate()
}

// Evaluate returns the value of function for bucket. ok is false if there is
// none: the bucket has no reading or no coverage, or its directions cancel out.
func (a *Aggregation) Evaluate(function Function, bucket *Bucket) (value rollup.Number, ok bool) {
	hasReadings := bucket.Count > 0
	switch function {
	case FunctionCount:
		return rollup.Number{Kind: row.KindInt, Bits: bucket.Count}, true
	case FunctionSum:
		return makeFloat(bucket.Total()), hasReadings
	case FunctionMin:
		return bucket.Min, hasReadings
	case FunctionMax:
		return bucket.Max, hasReadings
	case FunctionMean:
		return makeFloat(bucket.Mean()), hasReadings
	case FunctionStddev:
		return makeFloat(bucket.StandardDeviation()), hasReadings
	case FunctionFirst:
		return bucket.First, hasReadings
	case FunctionLast:
		return bucket.Last, hasReadings
	case FunctionCircularMean:
		degrees, defined := bucket.computeDirection()
		return makeFloat(degrees), defined
	case FunctionTimeWeightedMean:
		return makeFloat(bucket.divideIntegral(bucket.CoveredNanoseconds / 1e9)), bucket.CoveredNanoseconds > 0
	case FunctionIntegral:
		unit := a.IntegralUnit
		if unit == 0 {
			unit = time.Hour
		}
		return makeFloat(bucket.divideIntegral(unit.Seconds())), bucket.CoveredNanoseconds > 0
	default:
		return makeFloat(bucket.CoveredNanoseconds / 1e9), true
	}
}

func makeFloat(number float64) rollup.Number {
	return rollup.Number{Kind: row.KindFloat64, Bits: math.Float64bits(number)}
}

// Bucket holds the aggregates of one time bucket of a series or a group.
type Bucket struct {
	Start int64
	rollup.Summary
	// SineSum and CosineSum treat the readings as angles in degrees.
	SineSum, CosineSum float64
	// Integral is in value-seconds, over the CoveredNanoseconds that readings cover.
	Integral, CoveredNanoseconds float64
	// isIntegralScaled means that Integral was multiplied by rollup.OverflowScale, because it would overflow.
	isIntegralScaled bool
}

func (b *Bucket) addIntegral(integral float64, isScaled bool) {
	if !b.isIntegralScaled && (isScaled || !rollup.IsFinite(b.Integral+integral)) {
		b.Integral *= rollup.OverflowScale
		b.isIntegralScaled = true
	}
	if b.isIntegralScaled && !isScaled {
		integral *= rollup.OverflowScale
	}
	b.Integral += integral
	b.isIntegralScaled = b.isIntegralScaled && rollup.IsFinite(b.Integral)
}

// integrate adds an integral that compute returns for the readings times scale.
func (b *Bucket) integrate(compute func(scale float64) float64) {
	if integral := compute(1); rollup.IsFinite(integral) {
		b.addIntegral(integral, false)
	} else {
		b.addIntegral(compute(rollup.OverflowScale), true)
	}
}

func (b *Bucket) divideIntegral(seconds float64) float64 {
	if b.isIntegralScaled {
		return b.Integral / seconds / rollup.OverflowScale
	}
	return b.Integral / seconds
}

func (b *Bucket) mergeSummary(other *rollup.Summary, needed statistics) {
	switch {
	case needed&(statisticM2|statisticFirst|statisticLast) != 0:
		b.Merge(other)
	case needed&(statisticMin|statisticMax) != 0:
		b.MergeExtremes(other)
	default:
		b.MergeSum(other)
	}
}

func (b *Bucket) mergeBucket(other *Bucket, needed statistics) {
	b.mergeSummary(&other.Summary, needed)
	if needed&(statisticDirection|statisticIntegral) == 0 {
		return
	}
	b.SineSum += other.SineSum
	b.CosineSum += other.CosineSum
	b.addIntegral(other.Integral, other.isIntegralScaled)
	b.CoveredNanoseconds += other.CoveredNanoseconds
}

func (b *Bucket) addDirection(degrees float64) {
	sine, cosine := rollup.ComputeDirection(degrees)
	b.SineSum += sine
	b.CosineSum += cosine
}

// computeDirection returns the mean angle in [0, 360), rounded to nine decimals.
func (b *Bucket) computeDirection() (degrees float64, defined bool) {
	if math.Hypot(b.SineSum, b.CosineSum) <= 1e-9*float64(b.Count) {
		return 0, false
	}
	nanodegrees := math.Round(math.Atan2(b.SineSum, b.CosineSum) * (180e9 / math.Pi))
	return math.Mod(nanodegrees+360e9, 360e9) / 1e9, true
}
