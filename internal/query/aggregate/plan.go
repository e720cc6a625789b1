// Package aggregate turns the readings of a shard's series into time buckets, or into the results of PromQL's
// windows, and merges those by group. It reads rollups where they are exact. It knows nothing of nodes, pages or limits.
package aggregate

import (
	"errors"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// ErrInvalid marks a query that cannot be answered as it is written.
var ErrInvalid = errors.New("invalid query")

// ErrLimit marks a query whose result is too large.
var ErrLimit = errors.New("query limit exceeded")

// Plan is a validated Aggregation of a range, or of Windows. It is immutable.
type Plan struct {
	Range       row.TimeRange
	aggregation Aggregation
	windows     Windows
	statistics  Statistics
	location    *time.Location
	now         int64
	isAnalysis  bool
	endLocation *time.Location // Nil without Analysis.EndZone.
}

// NewPlan returns the plan for the buckets within times or, unless windows.Count is 0, for windows whose ComputeRange
// is times. A held value covers no time after the timestamp now.
func NewPlan(aggregation Aggregation, windows Windows, times row.TimeRange, now int64) (*Plan, error) {
	if err := aggregation.Validate(); err != nil {
		return nil, err
	}
	if windows.Count > 0 && windows.Function == WindowReadings && aggregation.Grouping != nil {
		return nil, fmt.Errorf("%w: windows %+v select readings, which cannot be grouped", ErrInvalid, windows)
	}
	location, err := loadZone(aggregation.Zone)
	if err != nil {
		return nil, err
	}
	p := &Plan{Range: times, aggregation: aggregation, windows: windows, statistics: aggregation.listStatistics(), location: location, now: now}
	if p.isAnalysis = aggregation.IsAnalysis(); p.isAnalysis && p.HasWindows() {
		return nil, fmt.Errorf("%w: windows %+v cannot have percentiles, conditions, bins or states", ErrInvalid, windows)
	}
	if aggregation.EndZone != "" {
		p.endLocation, err = loadZone(aggregation.EndZone)
	}
	return p, err
}

// HasWindows reports whether the plan evaluates Windows in place of buckets.
func (p *Plan) HasWindows() bool { return p.windows.Count > 0 }

// Statistics returns the fields of each Bucket that the plan fills.
func (p *Plan) Statistics() Statistics { return p.statistics }

// SuitsWindowCache reports whether Evaluator.SummarizeRecent may serve the plan.
func (p *Plan) SuitsWindowCache() bool {
	if p.statistics&(StatisticDirection|StatisticIntegral) != 0 || p.isAnalysis {
		return false
	}
	return !p.HasWindows() || p.windows.Count == 1 && p.windows.Function >= WindowCount && p.windows.Function <= WindowLast
}

// needsSum reports whether the result of a series derives from the sum of its readings.
func (p *Plan) needsSum() bool {
	if p.HasWindows() {
		return p.windows.Function == WindowSum || p.windows.Function == WindowMean
	}
	return p.aggregation.HasSum()
}

func (p *Plan) newLocator() bucketLocator {
	return bucketLocator{Bucketing: p.aggregation.Bucketing, location: p.location}
}
