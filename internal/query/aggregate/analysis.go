package aggregate

import (
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// MaxConditions bounds Analysis.Conditions, each of which reads a series with its own buffers.
const MaxConditions = 16

// Analysis holds the parts of an Aggregation that need topology.Format6, apart from percentiles.
type Analysis struct {
	// Conditions is a conjunction. A reading that fails it is dropped, and ends the value before it like a staleness marker.
	Conditions []Condition
	// BinBy, if it has a name, replaces time buckets with bins of that sensor. Bucket.Start is then the bin's center divided
	// by BinWidth. With a Bucketing, the means of each time bucket take the place of the readings.
	BinBy    Sensor
	BinWidth float64
	// CountsStates gives each value of a series its own group, with the label StateLabel. Bucket.Count is then
	// the number of entries into the state, and Bucket.CoveredNanoseconds the time in it. It requires a Grouping.
	CountsStates bool
	// EndField, unless empty, names the field of the same source that holds the time at which a state ends.
	// EndZone is the IANA zone of such times that are text without an offset.
	EndField, EndZone string
	// ShardKey and FarmKey are the labels that name a turbine and its farm. The coordinator sets them.
	ShardKey, FarmKey string
	// Scope limits the series that Conditions, BinBy and EndField may read. The coordinator sets it.
	Scope *scope.Scope
}

// IsAnalysis reports whether a has percentiles or an Analysis. Such a query bypasses the caches of dashboards.
func (a *Aggregation) IsAnalysis() bool {
	return len(a.Conditions) > 0 || a.HasBins() || a.CountsStates || a.EndField != "" || slices.ContainsFunc(a.Functions, Function.IsPercentile)
}

// HasBins reports whether bins of BinBy replace the time buckets.
func (a *Analysis) HasBins() bool { return a.BinBy.Name != "" }

func (a *Aggregation) validateAnalysis() error {
	switch {
	case len(a.Conditions) > MaxConditions:
		return fmt.Errorf("%w: where occurs %d times, expected at most %d", ErrInvalid, len(a.Conditions), MaxConditions)
	case a.HasBins() != (a.BinWidth != 0):
		return fmt.Errorf("%w: bin_by and bin_width need each other", ErrInvalid)
	case !(a.BinWidth >= 0) || math.IsInf(a.BinWidth, 0):
		return fmt.Errorf("%w: bin_width is %v, expected a positive number", ErrInvalid, a.BinWidth)
	case a.HasBins() && slices.ContainsFunc(a.Functions, Function.IsTimeWeighted):
		return fmt.Errorf("%w: bin_by does not apply to the functions time_weighted_mean, integral and coverage", ErrInvalid)
	case a.HasBins() && a.Bucketing != Bucketing{} && slices.Contains(a.Functions, FunctionCircularMean):
		return fmt.Errorf("%w: bin_by with step does not apply to circular_mean; omit step", ErrInvalid)
	case a.CountsStates && a.Grouping == nil:
		return fmt.Errorf("%w: states need a grouping", ErrInvalid)
	case a.CountsStates && a.EndField == "" && a.MaxGap <= 0:
		return fmt.Errorf("%w: states need max_gap, the longest time that one reading covers, or end_field for an event log", ErrInvalid)
	}
	_, err := loadZone(a.EndZone)
	return err
}

// analyzeSource replaces readSource for a plan whose aggregation IsAnalysis.
func (e *Evaluator) analyzeSource(selection catalog.Selection) error {
	aggregation := &e.plan.aggregation
	times := e.plan.Range
	if aggregation.EndField == "" && e.plan.statistics&StatisticIntegral != 0 {
		times = e.plan.addMargins(times)
	}
	var err error
	switch {
	case aggregation.EndField != "":
		times.Min, err = row.AllTime.Min, e.states.checkEventsRetained(selection) // An event may have begun at any time before the range.
	case e.bins != nil && e.bins.usesRollups():
		err = e.checkStepRetained()
	default:
		err = CheckReadingsRetained(e.floors, times)
	}
	if err == nil {
		err = e.joiner.SetSource(selection, times)
	}
	var binSensor catalog.Selection
	if err == nil && e.bins != nil && aggregation.EndField == "" {
		binSensor, err = e.joiner.findSeries(aggregation.BinBy, e.plan.Range, e.bins.usesRollups())
	}
	e.reader.AnnounceFields(selection)
	for index := 0; index < len(selection.Fields) && err == nil; index++ {
		series := catalog.Selection{Source: selection.Source, Fields: selection.Fields[index : index+1]}
		if err = e.switchField(series.Fields[0]); err != nil {
			break
		}
		switch {
		case aggregation.EndField != "":
			err = e.states.collectEvents(series, times)
		case aggregation.CountsStates:
			err = e.states.countSeries(series, times)
		case aggregation.HasBins():
			err = e.bins.binSeries(series, binSensor)
		default:
			err = e.joiner.ReadSeries(e.reader, series, times, e.plan.statistics&StatisticIntegral != 0, func(timestamps []int64, values *codec.Column) error {
				return e.scanner.VisitReadings(e.field, timestamps, values, 0, len(timestamps))
			})
		}
	}
	return err
}

// FinishShard outputs what depends on several sources of the shard. It must follow the last EvaluateSource of an analysis.
func (e *Evaluator) FinishShard() error {
	if e.states == nil {
		return nil
	}
	return e.states.writeEvents()
}

// peakReservation reserves the greatest size that a reused buffer has had.
type peakReservation struct{ sizeBytes int }

func (r *peakReservation) raiseTo(sizeBytes int, meter Meter) error {
	if sizeBytes <= r.sizeBytes {
		return nil
	}
	addedBytes := sizeBytes - r.sizeBytes
	r.sizeBytes = sizeBytes
	return meter.ReserveMemory(addedBytes)
}
