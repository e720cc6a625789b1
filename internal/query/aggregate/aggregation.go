package aggregate

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Function is an aggregate of a bucket.
type Function uint32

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

// Statistics is a set of fields of a Bucket. Count is always present.
type Statistics uint16

// The statistics.
const (
	StatisticSum Statistics = 1 << iota
	StatisticM2
	StatisticMin
	StatisticMax
	StatisticFirst
	StatisticLast
	StatisticDirection
	StatisticIntegral
	StatisticSketch
)

// listOmittedFields returns the fields of a rollup record that none of the statistics needs.
func (needed Statistics) listOmittedFields() rollup.Fields {
	omitted := rollup.AllFields
	for users, field := range map[Statistics]rollup.Fields{
		StatisticSum: rollup.FieldSum, StatisticM2: rollup.FieldM2, StatisticDirection: rollup.FieldDirections, StatisticIntegral: rollup.FieldIntegrals,
		StatisticMin | StatisticMax | StatisticFirst | StatisticLast | StatisticIntegral: rollup.FieldReadings,
	} {
		if needed&users != 0 {
			omitted &^= field
		}
	}
	return omitted
}

type functionDefinition struct {
	name       string
	statistics Statistics
}

var functionDefinitions = []functionDefinition{
	FunctionCount:            {"count", 0},
	FunctionSum:              {"sum", StatisticSum | StatisticMin | StatisticMax}, // The extremes show cancellation.
	FunctionMin:              {"min", StatisticMin},
	FunctionMax:              {"max", StatisticMax},
	FunctionMean:             {"mean", StatisticSum | StatisticMin | StatisticMax},
	FunctionStddev:           {"stddev", StatisticSum | StatisticM2 | StatisticMin | StatisticMax}, // Summary.Merge reads all four.
	FunctionFirst:            {"first", StatisticFirst},
	FunctionLast:             {"last", StatisticLast},
	FunctionCircularMean:     {"circular_mean", StatisticDirection},
	FunctionTimeWeightedMean: {"time_weighted_mean", StatisticIntegral | StatisticMin | StatisticMax},
	FunctionIntegral:         {"integral", StatisticIntegral | StatisticMin | StatisticMax},
	FunctionCoverage:         {"coverage", StatisticIntegral},
}

func (f Function) String() string {
	if f.IsPercentile() {
		return "p" + strconv.FormatFloat(float64(f-firstPercentile)/percentileResolution, 'f', -1, 64)
	}
	return functionDefinitions[f].name
}

// IsTimeWeighted reports whether f depends on Aggregation.MaxGap and Aggregation.Linear.
func (f Function) IsTimeWeighted() bool {
	return int(f) < len(functionDefinitions) && functionDefinitions[f].statistics&StatisticIntegral != 0
}

// ListFunctionNames returns the name of each Function but the percentiles, by value.
func ListFunctionNames() (names []string) {
	for _, definition := range functionDefinitions {
		names = append(names, definition.name)
	}
	return names
}

// ParseFunction returns the function with the given name.
func ParseFunction(name string) (Function, error) {
	index := slices.IndexFunc(functionDefinitions, func(definition functionDefinition) bool { return definition.name == name })
	if index >= 0 {
		return Function(index), nil
	}
	if function, ok := parsePercentile(name); ok {
		return function, nil
	}
	return 0, fmt.Errorf("%w: unknown function %.50q, expected one of %s, or a percentile such as p99.9", ErrInvalid, name, strings.Join(ListFunctionNames(), ", "))
}

// Aggregation describes how readings become buckets.
type Aggregation struct {
	Bucketing
	Analysis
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

func (a *Aggregation) listStatistics() (needed Statistics) {
	for _, function := range a.Functions {
		if function.IsPercentile() {
			needed |= StatisticSketch | StatisticMin | StatisticMax
		} else {
			needed |= functionDefinitions[function].statistics
		}
	}
	return needed
}

// HasSum reports whether Functions has the sum or the mean.
func (a *Aggregation) HasSum() bool {
	return slices.Contains(a.Functions, FunctionSum) || slices.Contains(a.Functions, FunctionMean)
}

// HasIntegral reports whether Functions has the integral or the time-weighted mean.
func (a *Aggregation) HasIntegral() bool {
	return slices.Contains(a.Functions, FunctionIntegral) || slices.Contains(a.Functions, FunctionTimeWeightedMean)
}

// Validate reports whether the fields of a agree with each other.
func (a *Aggregation) Validate() error {
	for _, function := range a.Functions {
		if int(function) >= len(functionDefinitions) && !function.IsPercentile() {
			return fmt.Errorf("%w: unknown function %d", ErrInvalid, uint32(function))
		}
		if function.IsTimeWeighted() && a.MaxGap <= 0 && !a.CountsStates {
			return fmt.Errorf("%w: function %s needs max_gap, the longest time that one reading covers", ErrInvalid, function)
		}
	}
	if err := a.validateAnalysis(); err != nil {
		return err
	}
	return a.validate()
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
		return makeFloat(bucket.computeTimeWeightedMean()), bucket.CoveredNanoseconds > 0
	case FunctionIntegral:
		unit := a.IntegralUnit
		if unit == 0 {
			unit = time.Hour
		}
		return makeFloat(bucket.divideIntegral(unit.Seconds())), bucket.CoveredNanoseconds > 0
	case FunctionCoverage:
		return makeFloat(bucket.CoveredNanoseconds / 1e9), true
	default:
		if !hasReadings {
			return value, false
		}
		return bucket.computePercentile(function), true
	}
}

func makeFloat(number float64) rollup.Number {
	return rollup.Number{Kind: row.KindFloat64, Bits: math.Float64bits(number)}
}
