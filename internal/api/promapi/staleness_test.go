package promapi

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

func TestStalenessMarkerEndsAValue(t *testing.T) {
	const minute = int64(time.Minute)
	// The marker follows 1,200 kW after one minute, in the same bucket, in the next one of each level, or on a day of its own.
	for _, start := range []int64{minute, 9 * minute, 59*minute + 1e9, segment.Day - minute} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		sumModel{{{start, 1200}, {start + minute, stalenessMarker}}}.writeReadings(cluster)
		writeReading(cluster, labels.FromStrings("__name__", "resumed"), start, row.FloatValue(1200))
		writeReading(cluster, labels.FromStrings("__name__", "resumed"), start+minute, row.FloatValue(stalenessMarker))
		for _, offset := range []int64{3 * minute, 4 * minute} {
			writeReading(cluster, labels.FromStrings("__name__", "resumed"), start+offset, row.FloatValue(0))
		}
		for stage, advance := range []func(){func() {}, cluster.Compact, func() { expireReadings(cluster, 2) }} {
			advance()
			for _, test := range []struct {
				name     string
				function aggregate.Function
				isLinear bool
				expected float64
			}{
				{"power", aggregate.FunctionIntegral, false, 20 * 3600}, {"power", aggregate.FunctionCoverage, false, 60},
				{"resumed", aggregate.FunctionTimeWeightedMean, false, 100},
				{"resumed", aggregate.FunctionIntegral, true, 0}, {"resumed", aggregate.FunctionCoverage, true, 60},
			} {
				aggregation := aggregate.Aggregation{Functions: []aggregate.Function{test.function}, MaxGap: 10 * time.Minute, Linear: test.isLinear}
				if err := checkNativeAggregate(t, cluster, test.name, row.TimeRange{Max: 2*segment.Day - 1}, aggregation, test.expected); err != nil {
					t.Errorf("start %d, stage %d: %v", start, stage, err)
				}
			}
		}
	}
}
