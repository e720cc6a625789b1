package golden

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// The expired series span two days below the readings floor, so that only their rollups answer.
const (
	firstExpiredSecond = 1_600_041_600
	expiredSecondCount = 2 * 86_400
	floorSecond        = 1_650_000_000
	expiredSelector    = `{turbine="expired"}`
)

// expiredPeriods maps each field to its sample period in seconds.
var expiredPeriods = map[string]int64{"dense": 20, "sparse": 1800}

// getExpiredValue returns small integers, whose sums are exact in any order.
func getExpiredValue(second int64) float64 { return float64(second * 7919 % 1009) }

// buildExpiredLines returns the lines of one hour of the expired series.
func buildExpiredLines(startSecond int64) string {
	var lines strings.Builder
	for field, period := range expiredPeriods {
		for second := startSecond; second < startSecond+3600; second += period {
			fmt.Fprintf(&lines, "%s,turbine=expired %[1]s=%v %d\n", field, getExpiredValue(second), second*1e9)
		}
	}
	return lines.String()
}

func computeExpiredAggregate(period, stepSeconds int64) apiclient.AggregateSeries {
	var series apiclient.AggregateSeries
	for start := int64(firstExpiredSecond); start < firstExpiredSecond+expiredSecondCount; start += stepSeconds {
		var values []float64
		var sum float64
		for second := start; second < start+stepSeconds; second++ {
			if second%period == 0 {
				values = append(values, getExpiredValue(second))
				sum += getExpiredValue(second)
			}
		}
		if len(values) == 0 {
			continue
		}
		series.Timestamps = append(series.Timestamps, start*1e9)
		series.Count = append(series.Count, float64(len(values)))
		series.Sum = append(series.Sum, sum)
		series.Min = append(series.Min, slices.Min(values))
		series.Max = append(series.Max, slices.Max(values))
		series.First = append(series.First, values[0])
		series.Last = append(series.Last, values[len(values)-1])
	}
	return series
}

func requireExpiredAggregates(t *testing.T, baseURL string) {
	t.Helper()
	for _, stepSeconds := range []int64{600, 3600, 86_400} {
		parameters := url.Values{"step": {fmt.Sprintf("%ds", stepSeconds)}, "functions": {"count,sum,min,max,first,last"}}
		result, err := client.ReadAggregate(baseURL, apiclient.Query{Selector: expiredSelector, End: time.Unix(firstExpiredSecond+expiredSecondCount, 0), Parameters: parameters})
		requireNoError(t, err)
		if len(result) != len(expiredPeriods) {
			t.Fatalf("step %d s: %d expired series, expected %d", stepSeconds, len(result), len(expiredPeriods))
		}
		for _, actual := range result {
			expected := computeExpiredAggregate(expiredPeriods[actual.Labels["__name__"]], stepSeconds)
			expected.Labels = actual.Labels
			if fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("step %d s: aggregate = %v, expected %v", stepSeconds, actual, expected)
			}
		}
	}
}
